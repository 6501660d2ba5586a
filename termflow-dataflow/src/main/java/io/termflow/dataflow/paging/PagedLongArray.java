package io.termflow.dataflow.paging;

import org.jspecify.annotations.Nullable;

/** A growing array of words in pages, initially 0. */
public final class PagedLongArray {
  private static final int PAGE_BITS = 12;
  private static final int PAGE_WORD_COUNT = 1 << PAGE_BITS;
  private static final int OFFSET_MASK = PAGE_WORD_COUNT - 1;
  private static final int MIN_CAPACITY = 32;

  private final WordPages pages;
  private long[] @Nullable [] residentPages = {};
  private long capacity;

  public PagedLongArray(PageSpace space) {
    this(space, PageSet.Access.CLUSTERED);
  }

  public PagedLongArray(PageSpace space, PageSet.Access access) {
    pages = new WordPages(space, access, 1);
  }

  public long getCapacity() {
    return capacity;
  }

  /** {@code index} is unsigned. */
  public long getWord(int index) {
    long[] page = residentPages[index >>> PAGE_BITS];
    if (page != null) {
      return page[index & OFFSET_MASK];
    }
    return getSpilledWord(index);
  }

  public void setWord(int index, long word) {
    long[] page = residentPages[index >>> PAGE_BITS];
    if (page != null) {
      page[index & OFFSET_MASK] = word;
    } else {
      setSpilledWord(index, word);
    }
  }

  /** Returns the sum. */
  public long addToWord(int index, long addend) {
    long[] page = residentPages[index >>> PAGE_BITS];
    if (page != null) {
      return page[index & OFFSET_MASK] += addend;
    }
    return addToSpilledWord(index, addend);
  }

  /** See {@link PageSet#prefetchWord}. */
  public void prefetchWord(int index) {
    pages.prefetchWord(index >>> PAGE_BITS, index & OFFSET_MASK);
  }

  public void ensureCapacity(long wordCount) {
    while (capacity < wordCount) {
      if (capacity < PAGE_WORD_COUNT) {
        growFirstPage();
      } else {
        pages.allocatePage((int) (capacity >>> PAGE_BITS), PAGE_WORD_COUNT);
        residentPages = pages.getResidentPages();
        capacity += PAGE_WORD_COUNT;
      }
    }
  }

  public void freePages() {
    pages.freeAllPages();
    capacity = 0;
  }

  private void growFirstPage() {
    long[] words = new long[(int) capacity];
    for (int index = 0; index < words.length; index++) {
      words[index] = getWord(index);
    }
    capacity = Math.max(MIN_CAPACITY, 2 * capacity);
    pages.allocatePage(0, (int) capacity);
    residentPages = pages.getResidentPages();
    for (int index = 0; index < words.length; index++) {
      setWord(index, words[index]);
    }
  }

  private long addToSpilledWord(int index, long addend) {
    long sum = getSpilledWord(index) + addend;
    setSpilledWord(index, sum);
    return sum;
  }

  private long getSpilledWord(int index) {
    return pages.getSpilledWord(index >>> PAGE_BITS, index & OFFSET_MASK);
  }

  private void setSpilledWord(int index, long word) {
    pages.setSpilledWord(index >>> PAGE_BITS, index & OFFSET_MASK, word);
  }
}
