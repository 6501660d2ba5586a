package io.termflow.dataflow.paging;

import io.termflow.core.TermflowException;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The numbered pages of one data structure. Each is absent, resident or spilled. */
public abstract sealed class PageSet permits WordPages, BytePages {
  /** How the accesses of a period are distributed over the pages. */
  public enum Access {
    /** Some pages are used much more than others, as with rows in order of insertion. */
    CLUSTERED,
    /** Work arrays, which one step can allocate in any size. They are no part of the state. */
    TEMPORARY,
    /** All pages are used equally, as with a hash table. */
    UNIFORM,
    /** All pages are in constant use, so they are spilled last. */
    CONSTANT
  }

  final PageSpace space;
  final Access access;
  final int blockWordCount;
  private @Nullable SpilledPage[] spilledPages = {};
  private long byteCount;
  private long residentBytes;
  private int nextSpillIndex;
  private int nextLoadIndex;
  private IntConsumer loadListener = _ -> {};

  PageSet(PageSpace space, Access access, int blockWordCount) {
    this.space = space;
    this.access = access;
    this.blockWordCount = blockWordCount;
  }

  /** Returns the size of all pages, resident or spilled. */
  public final long getByteCount() {
    return byteCount;
  }

  /** Names an action that receives the index of a spilled page before it becomes resident. */
  public final void setLoadListener(IntConsumer listener) {
    loadListener = listener;
  }

  /**
   * Creates or replaces a page, with {@code wordCount} words of zeros. It is resident, unless the
   * access is clustered or temporary and the pool is full.
   */
  public final void allocatePage(int pageIndex, int wordCount) {
    if (pageIndex >= spilledPages.length) {
      spilledPages = Arrays.copyOf(spilledPages, Math.max(pageIndex + 1, 2 * spilledPages.length));
      resizeDirectory(spilledPages.length);
    }
    // A resident page would soon be spilled too, and leave garbage in the old generation.
    boolean startsSpilled =
        (access == Access.TEMPORARY || (access == Access.CLUSTERED && hasSpilledPages()))
            && space.isPoolFull();
    freePage(pageIndex);
    if (startsSpilled) {
      addSpilledPage(pageIndex, new SpilledPage(space, wordCount, blockWordCount));
    } else {
      allocateResidentPage(pageIndex, wordCount);
      addWords(wordCount, wordCount, 0);
    }
  }

  public final void freePage(int pageIndex) {
    SpilledPage page = spilledPages[pageIndex];
    if (page == null) {
      int wordCount = getResidentWordCount(pageIndex);
      removeResidentPage(pageIndex);
      addWords(-wordCount, -wordCount, 0);
    } else {
      spilledPages[pageIndex] = null;
      space.getPool().cache.freePage(page);
      addWords(-page.wordCount, 0, -page.getDirectoryBytes());
    }
  }

  public final void freeAllPages() {
    for (int pageIndex = 0; pageIndex < spilledPages.length; pageIndex++) {
      freePage(pageIndex);
    }
  }

  /** Returns the size of a page, or 0 if it is absent. */
  public final int getWordCount(int pageIndex) {
    SpilledPage page = spilledPages[pageIndex];
    return page == null ? getResidentWordCount(pageIndex) : page.wordCount;
  }

  /** Returns whether every allocated page is resident. */
  public final boolean isResident() {
    return byteCount == residentBytes && !space.hasFailed();
  }

  final boolean hasSpilledPages() {
    return byteCount != residentBytes;
  }

  /**
   * Starts reading the block of a word if it is only in the file, so that a batch's reads overlap.
   */
  public final void prefetchWord(int pageIndex, int offset) {
    SpilledPage page = spilledPages[pageIndex];
    int blockIndex = offset / blockWordCount;
    if (page != null
        && page.frames[blockIndex] == null
        && page.checksums[blockIndex] != SpilledPage.UNWRITTEN) {
      space.getPool().file.prefetchBlock(page, blockIndex);
    }
  }

  final long getResidentBytes() {
    return residentBytes;
  }

  final void freeSpilledPages() {
    for (int pageIndex = 0; hasSpilledPages(); pageIndex++) {
      if (spilledPages[pageIndex] != null) {
        freePage(pageIndex);
      }
    }
  }

  /** Spills one resident page, in cyclic order, which starts with the oldest. */
  final void spillNextPage(BufferPool pool) {
    while (getResidentWordCount(nextSpillIndex) == 0) {
      nextSpillIndex = (nextSpillIndex + 1) % spilledPages.length;
    }
    SpilledPage page = new SpilledPage(space, getResidentWordCount(nextSpillIndex), blockWordCount);
    try {
      pool.file.writePage(page, getResidentWords(nextSpillIndex));
    } catch (TermflowException failure) {
      pool.file.freePage(page);
      throw failure;
    }
    freePage(nextSpillIndex);
    addSpilledPage(nextSpillIndex, page);
  }

  /** Makes one spilled page resident. */
  final void loadNextPage() {
    while (spilledPages[nextLoadIndex] == null) {
      nextLoadIndex = (nextLoadIndex + 1) % spilledPages.length;
    }
    loadListener.accept(nextLoadIndex);
    long[] words = new long[getWordCount(nextLoadIndex)];
    for (int start = 0; start < words.length; start += blockWordCount) {
      long[] block = getFrame(nextLoadIndex, start / blockWordCount).words;
      System.arraycopy(block, 0, words, start, Math.min(blockWordCount, words.length - start));
    }
    freePage(nextLoadIndex);
    setResidentWords(nextLoadIndex, words);
    addWords(words.length, words.length, 0);
  }

  /** Returns the frame of a block of a page that is not resident. */
  final Frame getFrame(int pageIndex, int blockIndex) {
    SpilledPage page = spilledPages[pageIndex];
    if (page == null) {
      throw space.createMissingPageError();
    }
    return page.getFrame(blockIndex);
  }

  abstract void resizeDirectory(int pageCount);

  abstract void allocateResidentPage(int pageIndex, int wordCount);

  abstract void removeResidentPage(int pageIndex);

  /** Returns 0 unless the page is resident. */
  abstract int getResidentWordCount(int pageIndex);

  abstract long[] getResidentWords(int pageIndex);

  abstract void setResidentWords(int pageIndex, long[] words);

  private void addSpilledPage(int pageIndex, SpilledPage page) {
    spilledPages[pageIndex] = page;
    addWords(page.wordCount, 0, page.getDirectoryBytes());
  }

  private void addWords(long wordCount, long residentWordCount, long directoryBytes) {
    byteCount += wordCount * Long.BYTES;
    residentBytes += residentWordCount * Long.BYTES;
    space.addBytes(this, wordCount * Long.BYTES, residentWordCount * Long.BYTES, directoryBytes);
  }
}
