package io.termflow.dataflow.state;

import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.paging.PagedLongArray;

/** A growing list of integers in pages that can spill. */
public final class PagedIntList {
  private final PagedLongArray words;
  private int size;

  public PagedIntList(PageSpace space) {
    words = new PagedLongArray(space);
  }

  public void add(int value) {
    words.ensureCapacity((size >>> 1) + 1);
    words.setWord(
        size >>> 1,
        (size & 1) == 0
            ? Integer.toUnsignedLong(value) | (long) get(size + 1) << Integer.SIZE
            : Integer.toUnsignedLong(get(size - 1)) | (long) value << Integer.SIZE);
    size++;
  }

  /** From the size up to the capacity, {@code index} has a removed value or 0. */
  public int get(int index) {
    return (int) (words.getWord(index >>> 1) >>> ((index & 1) * Integer.SIZE));
  }

  public int removeLast() {
    return get(--size);
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public long getCapacity() {
    return 2 * words.getCapacity();
  }

  /** Removes all values. */
  public void freePages() {
    words.freePages();
    size = 0;
  }
}
