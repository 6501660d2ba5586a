package io.termflow.dataflow.paging;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The pages of one task, standby or loaded result. */
public final class PageSpace {
  private static final int POOL_BYTES_PER_MERGE_BUFFER_BYTE = 32;

  /** The sets that have a page. */
  private final Set<PageSet> pageSets = new LinkedHashSet<>();

  private @Nullable BufferPool pool;
  private @Nullable TermflowException readFailure;
  private int referenceCount = 1;
  private long pageBytes;
  private long temporaryBytes;
  private long residentBytes;
  private long directoryBytes;
  private long unpagedBytes;

  /** Counted by the pool, but no part of the state. */
  long scratchBytes;

  /** The memory that this space has taken since the pool's writes began to fail. */
  private long excessBytes;

  PageSpace(@Nullable BufferPool pool) {
    this.pool = pool;
  }

  /** Returns a space whose pages are never spilled, and which need not be released. */
  public static PageSpace createResidentSpace() {
    return new PageSpace(null);
  }

  /** Returns the size of all pages, resident or spilled. */
  public long getPageBytes() {
    return pageBytes;
  }

  /** Returns the part of {@link #getPageBytes} that has {@link PageSet.Access#TEMPORARY}. */
  public long getTemporaryBytes() {
    return temporaryBytes;
  }

  /** Frees the work arrays of operators that were abandoned within an epoch. */
  public void freeTemporaryPages() {
    pageSets.stream()
        .filter(pages -> pages.access == PageSet.Access.TEMPORARY)
        .toList()
        .forEach(PageSet::freeAllPages);
  }

  /** Returns whether a block was unreadable, which destroys the space's content. */
  public boolean hasFailed() {
    return readFailure != null;
  }

  public long getSpilledBytes() {
    return pageBytes - residentBytes;
  }

  /** Returns the memory that cannot be spilled, as of the last {@link #enforceLimit}. */
  public long getUnpagedBytes() {
    return unpagedBytes;
  }

  /**
   * Brings the pool within its limit, or loads a page if memory has become free. No caller may hold
   * the array of a page of any of its spaces.
   *
   * @param otherBytes the memory of the owner's structures that are not in pages
   * @throws TermflowException if a block of this space was unreadable, or the space keeps growing
   *     while the spill file cannot be written
   */
  public void enforceLimit(long otherBytes) {
    if (readFailure != null) {
      throw readFailure;
    }
    long unpagedChange = otherBytes + directoryBytes - unpagedBytes;
    unpagedBytes += unpagedChange;
    if (pool == null) {
      return;
    }
    pool.addBytes(0, 0, unpagedChange);
    if (pageBytes != residentBytes && pool.canLoadAllPages()) {
      pageSets.stream().filter(PageSet::hasSpilledPages).findFirst().orElseThrow().loadNextPage();
    }
    pool.enforceLimit();
    TermflowException failure = pool.getWriteFailure();
    if (failure == null) {
      excessBytes = 0;
    } else if (excessBytes > pool.getMaxExcessBytes()) {
      throw failure;
    }
  }

  /** Keeps the pages for a further user, such as a cursor, who must call {@link #releaseSpace}. */
  public void retainSpace() {
    referenceCount++;
  }

  /** The last user's call frees the spilled pages; an access to one then fails with 40001. */
  public void releaseSpace() {
    BufferPool owner = pool;
    if (--referenceCount == 0 && owner != null) {
      List.copyOf(pageSets).forEach(PageSet::freeSpilledPages);
      pool = null;
      owner.addBytes(-pageBytes, -residentBytes, -unpagedBytes);
      owner.removeSpace(this);
    }
  }

  /** Returns the memory limit of the buffer pool, or 0 if this space has none. */
  public long getPoolLimitBytes() {
    return pool == null ? 0 : pool.limitBytes;
  }

  /**
   * Returns the memory that one operator may use to merge more of an epoch's rows than its minimum
   * buffer holds; 0 without a buffer pool, and while pages of this space are spilled.
   */
  public long getMergeBufferBytes() {
    return getSpilledBytes() > 0 ? 0 : getPoolLimitBytes() / POOL_BYTES_PER_MERGE_BUFFER_BYTE;
  }

  boolean isPoolFull() {
    return pool != null && pool.isFull();
  }

  BufferPool getPool() {
    return requireNonNull(pool);
  }

  Frame loadBlock(SpilledPage page, int blockIndex) {
    try {
      return getPool().loadBlock(page, blockIndex);
    } catch (TermflowException failure) {
      // The interrupted operation leaves the pages inconsistent, so readers must not see them.
      readFailure =
          new TermflowException(
              SqlState.IO_ERROR, "cannot read spilled state: " + failure.getMessage(), failure);
      List.copyOf(pageSets).forEach(PageSet::freeAllPages);
      throw readFailure;
    }
  }

  TermflowException createMissingPageError() {
    return readFailure != null
        ? readFailure
        : new TermflowException(
            pool == null ? SqlState.SERIALIZATION_FAILURE : SqlState.INTERNAL_ERROR,
            "a page of the view's state was released while it was being read");
  }

  void addBytes(PageSet pages, long pageChange, long residentChange, long directoryChange) {
    if (pages.getByteCount() == 0) {
      pageSets.remove(pages);
    } else {
      pageSets.add(pages);
    }
    pageBytes += pageChange;
    temporaryBytes += pages.access == PageSet.Access.TEMPORARY ? pageChange : 0;
    residentBytes += residentChange;
    directoryBytes += directoryChange;
    recordGrowth(residentChange);
    if (pool != null) {
      pool.addBytes(pageChange, residentChange, 0);
    }
  }

  void recordGrowth(long byteCount) {
    excessBytes += byteCount;
  }

  /** Returns the matching set that has the most resident bytes; null if none has any. */
  @Nullable PageSet findSpillablePages(Predicate<PageSet> filter) {
    PageSet largest = null;
    for (PageSet pages : pageSets) {
      if (filter.test(pages)
          && pages.getResidentBytes() > (largest == null ? 0 : largest.getResidentBytes())) {
        largest = pages;
      }
    }
    return largest;
  }
}
