package io.termflow.dataflow.paging;

import io.termflow.core.TermflowException;
import io.termflow.core.budget.Reservation;
import io.termflow.dataflow.paging.PageSet.Access;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the state of one worker within a memory limit. One thread uses it and all of its spaces.
 *
 * <p>A page starts <em>resident</em>: one array, which operators access directly. Near the limit,
 * pages of the largest space become <em>spilled</em>: they move to a file, and their blocks of 4
 * KiB are cached separately. Pages are spilled only between steps; blocks are evicted at any time.
 * See journal/state-larger-than-memory.md.
 */
public final class BufferPool {
  private static final long MAX_HEADROOM_BYTES = 2 << 20;
  private static final long MIN_CACHE_BYTES = 16L * BlockFile.SLOT_BYTES;

  /** Counts since the pool's creation, except for the current {@code fileBytes}. */
  public record Statistics(long fileBytes, long readBlockCount, long writtenBlockCount) {}

  final BlockFile file;
  final BlockCache cache;
  final long limitBytes;

  /** Pages are spilled above this size, so that the cache can grow during the next step. */
  private final long spillThresholdBytes;

  private final Reservation reservation;
  private final List<PageSpace> spaces = new ArrayList<>();
  private long pageBytes;
  private long residentBytes;
  private long unpagedBytes;
  private long withheldBytes;
  private @Nullable TermflowException writeFailure;

  /**
   * Creates an empty pool.
   *
   * @param limitBytes the memory for pages, cached blocks and the spaces' unpaged bytes
   * @param reservation is set to the size of the resident pages and cached blocks
   */
  public BufferPool(SpillFile spillFile, long limitBytes, Reservation reservation) {
    file = new BlockFile(spillFile);
    cache = new BlockCache(file);
    this.limitBytes = limitBytes;
    spillThresholdBytes = limitBytes - Math.min(limitBytes / 16, MAX_HEADROOM_BYTES);
    this.reservation = reservation;
  }

  /** Returns a space that the caller must release. */
  public PageSpace createSpace() {
    return createSpace(0);
  }

  /**
   * The pool leaves {@code scratchBytes} to the owner's work arrays until the space is released.
   */
  public PageSpace createSpace(long scratchBytes) {
    PageSpace space = new PageSpace(this);
    space.scratchBytes = scratchBytes;
    unpagedBytes += scratchBytes;
    spaces.add(space);
    return space;
  }

  /** Lowers the limit by {@code byteCount} until the next call, for memory outside the pool. */
  public void setWithheldBytes(long byteCount) {
    long addedBytes = byteCount - withheldBytes;
    withheldBytes = byteCount;
    unpagedBytes += addedBytes;
    if (addedBytes > 0 && !spaces.isEmpty()) {
      enforceLimit();
    }
  }

  public Statistics getStatistics() {
    return new Statistics(
        file.getFileBytes(), file.getReadBlockCount(), file.getWrittenBlockCount());
  }

  void addBytes(long pageChange, long residentChange, long unpagedChange) {
    pageBytes += pageChange;
    residentBytes += residentChange;
    unpagedBytes += unpagedChange;
  }

  boolean isFull() {
    return getUsedBytes() > spillThresholdBytes - (limitBytes - spillThresholdBytes);
  }

  /** Returns whether all spilled pages fit in memory, with room to grow. */
  boolean canLoadAllPages() {
    return pageBytes + unpagedBytes < spillThresholdBytes / 8 * 7;
  }

  /** Returns the last write error, until the pool is within its limit again. */
  @Nullable TermflowException getWriteFailure() {
    return writeFailure;
  }

  /** Returns how much one space may grow while the spill file cannot be written. */
  long getMaxExcessBytes() {
    return limitBytes / 32;
  }

  Frame loadBlock(SpilledPage page, int blockIndex) {
    Frame evicted = null;
    if (getUsedBytes() + BlockFile.SLOT_BYTES > limitBytes && canShrinkCache()) {
      try {
        evicted = cache.evictFrame();
      } catch (TermflowException failure) {
        // An operator cannot stop within a step, so the cache exceeds the limit until its end.
        writeFailure = failure;
        page.space.recordGrowth(BlockFile.SLOT_BYTES);
      }
    }
    return cache.loadBlock(page, blockIndex, evicted);
  }

  /** Spills and evicts until the pool is within its limit, or a write fails. */
  void enforceLimit() {
    try {
      boolean hasProgress = true;
      while (hasProgress && getUsedBytes() > spillThresholdBytes) {
        // The blocks of an index are too many to cache, and a small table is not worth slowing
        // down.
        long smallBytes = limitBytes / 128;
        hasProgress =
            spillPage(
                    pages ->
                        (pages.access == Access.CLUSTERED || pages.access == Access.TEMPORARY)
                            && pages.getByteCount() > smallBytes)
                || (cache.getByteCount() < limitBytes / 2
                    && spillPage(
                        pages ->
                            pages.access == Access.UNIFORM && pages.getByteCount() > smallBytes))
                || (cache.getByteCount() < limitBytes / 8 + MIN_CACHE_BYTES
                    && (spillPage(pages -> pages.access != Access.CONSTANT)
                        || spillPage(_ -> true)))
                || (getUsedBytes() > limitBytes && canShrinkCache() && cache.evictFrame() != null);
      }
      writeFailure = null;
    } catch (TermflowException failure) {
      writeFailure = failure;
    }
    updateReservation();
  }

  void removeSpace(PageSpace space) {
    spaces.remove(space);
    unpagedBytes -= space.scratchBytes;
    updateReservation();
    try {
      file.truncateFile();
    } catch (TermflowException failure) {
      writeFailure = failure;
    }
  }

  private void updateReservation() {
    reservation.setReservedBytes(residentBytes + cache.getByteCount());
  }

  /** Returns the memory of all spaces. */
  public long getUsedBytes() {
    return residentBytes + unpagedBytes + cache.getByteCount();
  }

  /** The minimum size keeps a step from thrashing when its other allocations exceed the limit. */
  private boolean canShrinkCache() {
    return cache.getByteCount() > limitBytes / 16;
  }

  /** Spills a page of the largest space that has one and exceeds an equal share of the memory. */
  private boolean spillPage(Predicate<PageSet> filter) {
    PageSet largest = null;
    long largestBytes = (spillThresholdBytes - unpagedBytes) / spaces.size();
    for (PageSpace space : spaces) {
      PageSet pages = space.getPageBytes() > largestBytes ? space.findSpillablePages(filter) : null;
      if (pages != null) {
        largest = pages;
        largestBytes = space.getPageBytes();
      }
    }
    if (largest != null) {
      largest.spillNextPage(this);
    }
    return largest != null;
  }
}
