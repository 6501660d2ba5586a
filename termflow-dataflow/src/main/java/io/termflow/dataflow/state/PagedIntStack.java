package io.termflow.dataflow.state;

import io.termflow.dataflow.paging.PageSet;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.paging.WordPages;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** A stack of integers whose top is an array, and whose other values are in pages. */
public final class PagedIntStack {
  private static final int MIN_TOP_LENGTH = 8;
  private static final int PAGE_VALUE_COUNT = 1022;

  /** The word of a page with the index of the page below it; those before hold two values each. */
  private static final int LINK_WORD = PAGE_VALUE_COUNT / 2;

  /** The pages of any number of stacks. */
  static final class Storage {
    private final WordPages pages;
    private final IntList freePageIndexes = new IntList();
    private int pageLimit;
    private long topBytes;

    Storage(PageSpace space) {
      pages = new WordPages(space, PageSet.Access.CLUSTERED, 1);
    }

    long getUnpagedBytes() {
      return topBytes;
    }

    long getPageBytes() {
      return pages.getByteCount();
    }

    void freePages() {
      pages.freeAllPages();
    }
  }

  private final Storage storage;
  private int[] top = {};
  private int topSize;
  private int topPageIndex = -1;

  PagedIntStack(Storage storage) {
    this.storage = storage;
  }

  public PagedIntStack(PageSpace space) {
    this(new Storage(space));
  }

  public boolean isEmpty() {
    return topSize == 0 && topPageIndex < 0;
  }

  public void add(int value) {
    if (topSize == top.length) {
      growStack();
    }
    top[topSize++] = value;
  }

  int removeLast() {
    if (topSize == 0) {
      loadTopPage();
    }
    return top[--topSize];
  }

  /** Moves as many of the last values as fit to {@code target}, and returns their number. */
  public int removeInto(int[] target) {
    int start = target.length;
    while (start > 0 && !isEmpty()) {
      target[--start] = removeLast();
    }
    System.arraycopy(target, start, target, 0, target.length - start);
    return target.length - start;
  }

  /** For a stack of pairs, adds the second value of each pair that starts with {@code key}. */
  void findPairs(int key, IntList values) {
    for (int index = 0; index < topSize; index += 2) {
      if (top[index] == key) {
        values.add(top[index + 1]);
      }
    }
    for (int pageIndex = topPageIndex;
        pageIndex >= 0;
        pageIndex = (int) storage.pages.getWord(pageIndex, LINK_WORD)) {
      for (int offset = 0; offset < LINK_WORD; offset++) {
        long pair = storage.pages.getWord(pageIndex, offset);
        if ((int) (pair >>> Integer.SIZE) == key) {
          values.add((int) pair);
        }
      }
    }
  }

  /** For a stack of pairs, visits each as a word with the first value in its high half. */
  void visitPairs(LongConsumer visitor) {
    for (int index = 0; index < topSize; index += 2) {
      visitor.accept((long) top[index] << Integer.SIZE | Integer.toUnsignedLong(top[index + 1]));
    }
    for (int pageIndex = topPageIndex;
        pageIndex >= 0;
        pageIndex = (int) storage.pages.getWord(pageIndex, LINK_WORD)) {
      for (int offset = 0; offset < LINK_WORD; offset++) {
        visitor.accept(storage.pages.getWord(pageIndex, offset));
      }
    }
  }

  /** Removes all values, and releases their memory. */
  void clear() {
    while (topPageIndex >= 0) {
      freeTopPage();
    }
    topSize = 0;
    releaseMemory();
  }

  /** Releases the memory of an empty stack. */
  void releaseMemory() {
    resizeTop(0);
  }

  private void growStack() {
    if (topSize < PAGE_VALUE_COUNT) {
      resizeTop(Math.clamp(2L * topSize, MIN_TOP_LENGTH, PAGE_VALUE_COUNT));
      return;
    }
    int pageIndex =
        storage.freePageIndexes.isEmpty()
            ? storage.pageLimit++
            : storage.freePageIndexes.removeLast();
    storage.pages.allocatePage(pageIndex, LINK_WORD + 1);
    for (int offset = 0; offset < LINK_WORD; offset++) {
      long pair =
          (long) top[2 * offset] << Integer.SIZE | Integer.toUnsignedLong(top[2 * offset + 1]);
      storage.pages.setWord(pageIndex, offset, pair);
    }
    storage.pages.setWord(pageIndex, LINK_WORD, topPageIndex);
    topPageIndex = pageIndex;
    topSize = 0;
  }

  private void resizeTop(int length) {
    storage.topBytes += (long) Integer.BYTES * (length - top.length);
    top = Arrays.copyOf(top, length);
  }

  private void loadTopPage() {
    int pageIndex = topPageIndex;
    for (int offset = 0; offset < LINK_WORD; offset++) {
      long pair = storage.pages.getWord(pageIndex, offset);
      top[topSize++] = (int) (pair >>> Integer.SIZE);
      top[topSize++] = (int) pair;
    }
    freeTopPage();
  }

  private void freeTopPage() {
    int pageIndex = topPageIndex;
    topPageIndex = (int) storage.pages.getWord(pageIndex, LINK_WORD);
    storage.pages.freePage(pageIndex);
    storage.freePageIndexes.add(pageIndex);
  }
}
