package io.termflow.dataflow.state;

import io.termflow.dataflow.paging.BytePages;
import io.termflow.dataflow.paging.PageSpace;
import java.util.Arrays;

/**
 * Byte strings that are appended to pages. A location has the page index in its high half and the
 * start in its low half. The owner compacts the arena by storing the strings of sparse pages again.
 */
final class ByteArena {
  static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MIN_PAGE_BYTES = 256;

  private final BytePages pages;
  private final IntList freePageIndexes = new IntList();
  private int[] pageLiveBytes = new int[1];
  private int pageLimit = 1;
  private int activePageIndex;
  private int activePageLength;
  private long liveBytes;

  ByteArena(PageSpace space) {
    pages = new BytePages(space);
    pages.allocatePage(0, MIN_PAGE_BYTES / Long.BYTES);
  }

  /** Returns the location of a copy of the bytes; {@code length} is positive. */
  long storeBytes(byte[] data, int start, int length) {
    liveBytes += length;
    if (length > getPageLength(activePageIndex) - activePageLength) {
      addPage(length);
    }
    pages.writeBytes(activePageIndex, activePageLength, data, start, length);
    long location = (long) activePageIndex << Integer.SIZE | activePageLength;
    activePageLength += length;
    pageLiveBytes[activePageIndex] += length;
    return location;
  }

  void releaseBytes(long location, int length) {
    liveBytes -= length;
    pageLiveBytes[getPageIndex(location)] -= length;
    freePageIfEmpty(getPageIndex(location));
  }

  /** Returns an array that has the string at {@link #getStart}, which is valid for one step. */
  byte[] getData(long location, int length) {
    byte[] page = pages.getResidentPage(getPageIndex(location));
    return page != null
        ? page
        : pages.copySpilledBytes(getPageIndex(location), (int) location, length);
  }

  int getStart(long location) {
    return pages.getResidentPage(getPageIndex(location)) != null ? (int) location : 0;
  }

  void copyBytes(long location, byte[] target, int targetStart, int length) {
    pages.readBytes(getPageIndex(location), (int) location, target, targetStart, length);
  }

  /** Starts loading a string from memory or disk; the caller must use the meaningless result. */
  int prefetchBytes(long location) {
    byte[] page = pages.getResidentPage(getPageIndex(location));
    if (page != null) {
      return page[(int) location];
    }
    pages.prefetchWord(getPageIndex(location), (int) location / Long.BYTES);
    return 0;
  }

  /** Returns the bytes of the pages that neither hold a string nor await one. */
  long getUnusedBytes() {
    return pages.getByteCount() - liveBytes - (getPageLength(activePageIndex) - activePageLength);
  }

  /** Returns whether the unused bytes pay for a compaction that also costs {@code scanBytes}. */
  boolean shouldCompact(long scanBytes) {
    return pages.getByteCount() - getPageLength(activePageIndex) > 5 * liveBytes / 2 + scanBytes;
  }

  /** Returns whether the page of {@code location} is complete and under half full. */
  boolean isInSparsePage(long location) {
    int pageIndex = getPageIndex(location);
    return pageIndex != activePageIndex && pageLiveBytes[pageIndex] < getPageLength(pageIndex) / 2;
  }

  void freePages() {
    pages.freeAllPages();
  }

  private static int getPageIndex(long location) {
    return (int) (location >>> Integer.SIZE);
  }

  private int getPageLength(int pageIndex) {
    return pages.getWordCount(pageIndex) * Long.BYTES;
  }

  private void addPage(int minimumBytes) {
    int previousIndex = activePageIndex;
    activePageIndex = freePageIndexes.isEmpty() ? pageLimit++ : freePageIndexes.removeLast();
    if (activePageIndex == pageLiveBytes.length) {
      pageLiveBytes = Arrays.copyOf(pageLiveBytes, 2 * activePageIndex);
    }
    int length = Math.max(minimumBytes, Math.clamp(liveBytes / 4, MIN_PAGE_BYTES, MAX_PAGE_BYTES));
    pages.allocatePage(activePageIndex, Math.ceilDiv(length, Long.BYTES));
    activePageLength = 0;
    freePageIfEmpty(previousIndex);
  }

  private void freePageIfEmpty(int pageIndex) {
    if (pageLiveBytes[pageIndex] == 0 && pageIndex != activePageIndex) {
      pages.freePage(pageIndex);
      freePageIndexes.add(pageIndex);
    }
  }
}
