package io.termflow.log.index;

import static io.termflow.log.index.PackedValues.INTS;
import static io.termflow.log.index.PackedValues.LONGS;

import java.util.Arrays;

/**
 * The layout of a node of a {@link RowTree}, which is the same in memory and on disk. The header is
 * followed by a slot for each entry, in key order, with its {@link KeyOrder#computePrefix prefix}
 * and its position. The entries, each after its length, fill the array from its end. That of a leaf
 * is a packed row. That of a branch is the {@link PageAddress} of a child and the child's lowest
 * key, which is ignored for the first child.
 */
final class Page {
  /** A page with more is split, unless it has too few entries. */
  static final int MAX_BYTES = 8192;

  private static final int COUNT_POSITION = PageFile.HEADER_BYTES;
  private static final int HEAP_START_POSITION = COUNT_POSITION + 4;
  private static final int USED_BYTES_POSITION = HEAP_START_POSITION + 4;
  private static final int KEY_OFFSET_POSITION = USED_BYTES_POSITION + 4;
  private static final int HEADER_BYTES = KEY_OFFSET_POSITION + 4;
  private static final int SLOT_BYTES = 12;
  private static final int MIN_FREE_BYTES = 128;
  private static final int MAX_FREE_BYTES = 768;

  private Page() {}

  /** Returns an empty page with room for entries of a little more than {@code usedBytes}. */
  static byte[] createPage(boolean isLeaf, int usedBytes) {
    int capacity = usedBytes + Math.clamp(usedBytes / 2, MIN_FREE_BYTES, MAX_FREE_BYTES);
    byte[] page = new byte[usedBytes <= MAX_BYTES ? Math.min(capacity, MAX_BYTES) : capacity];
    INTS.set(page, HEAP_START_POSITION, page.length);
    INTS.set(page, USED_BYTES_POSITION, HEADER_BYTES);
    INTS.set(page, KEY_OFFSET_POSITION, isLeaf ? 0 : PageAddress.BYTES);
    return page;
  }

  static boolean isLeaf(byte[] page) {
    return getKeyOffset(page) == 0;
  }

  static int getCount(byte[] page) {
    return (int) INTS.get(page, COUNT_POSITION);
  }

  /** Includes the header and the slots. */
  static int getUsedBytes(byte[] page) {
    return (int) INTS.get(page, USED_BYTES_POSITION);
  }

  static long getPrefix(byte[] page, int index) {
    return (long) LONGS.get(page, HEADER_BYTES + SLOT_BYTES * index);
  }

  /** Returns the position of the entry's length. */
  static int getPosition(byte[] page, int index) {
    return (int) INTS.get(page, HEADER_BYTES + SLOT_BYTES * index + Long.BYTES);
  }

  static int getEntryStart(byte[] page, int index) {
    int position = getPosition(page, index);
    return position + PackedValues.countHeaderBytes(PackedValues.readLength(page, position));
  }

  /** Returns the row of a leaf's entry, or the key of a branch's. */
  static byte[] copyRowOrKey(byte[] page, int index) {
    return Arrays.copyOfRange(
        page, getEntryStart(page, index) + getKeyOffset(page), getEntryEnd(page, index));
  }

  /** Returns the last entry after the first whose key is not above that of {@code probe}, or 0. */
  static int findEntry(byte[] page, KeyOrder order, RowChange probe) {
    int index = 0;
    for (int length = getCount(page); length > 1; length -= length >>> 1) {
      int middle = index + (length >>> 1);
      index = compareEntry(page, middle, order, probe) <= 0 ? middle : index;
    }
    return index;
  }

  static int compareEntry(byte[] page, int index, KeyOrder order, RowChange probe) {
    long prefix = getPrefix(page, index);
    return prefix != probe.prefix
        ? Long.compare(prefix, probe.prefix)
        : order.compareKeys(
            page,
            getEntryStart(page, index) + getKeyOffset(page),
            getEntryEnd(page, index),
            probe.key);
  }

  /** Returns {@code page}, or a copy if that has no room. */
  static byte[] insertEntry(byte[] page, int index, long prefix, byte[] entry) {
    int length = PackedValues.countHeaderBytes(entry.length) + entry.length;
    int count = getCount(page);
    byte[] target =
        getHeapStart(page) - length >= HEADER_BYTES + SLOT_BYTES * (count + 1)
            ? page
            : copyEntries(page, 0, count, SLOT_BYTES + length);
    int slot = HEADER_BYTES + SLOT_BYTES * index;
    System.arraycopy(target, slot, target, slot + SLOT_BYTES, SLOT_BYTES * (count - index));
    int position = allocateEntry(target, index, prefix, length);
    int start = PackedValues.writeHeader(target, position, entry.length);
    System.arraycopy(entry, 0, target, start, entry.length);
    return target;
  }

  /** Returns {@code page}, or a copy if that has no room. The key stays equal. */
  static byte[] replaceEntry(byte[] page, int index, byte[] entry) {
    int position = getPosition(page, index);
    int oldLength = getEntryEnd(page, index) - position;
    int length = PackedValues.countHeaderBytes(entry.length) + entry.length;
    if (length > oldLength) {
      if (getHeapStart(page) - length < HEADER_BYTES + SLOT_BYTES * getCount(page)) {
        long prefix = getPrefix(page, index);
        removeEntry(page, index);
        return insertEntry(page, index, prefix, entry);
      }
      position = getHeapStart(page) - length;
      INTS.set(page, HEAP_START_POSITION, position);
      INTS.set(page, HEADER_BYTES + SLOT_BYTES * index + Long.BYTES, position);
    }
    int start = PackedValues.writeHeader(page, position, entry.length);
    System.arraycopy(entry, 0, page, start, entry.length);
    INTS.set(page, USED_BYTES_POSITION, getUsedBytes(page) + length - oldLength);
    return page;
  }

  static void removeEntry(byte[] page, int index) {
    int count = getCount(page) - 1;
    INTS.set(page, USED_BYTES_POSITION, getUsedBytes(page) - countEntryBytes(page, index));
    int slot = HEADER_BYTES + SLOT_BYTES * index;
    System.arraycopy(page, slot + SLOT_BYTES, page, slot, SLOT_BYTES * (count - index));
    INTS.set(page, COUNT_POSITION, count);
  }

  /** Returns a smaller copy of {@code page} if most of it is unused, and otherwise itself. */
  static byte[] shrinkPage(byte[] page) {
    return page.length > 2 * (long) getUsedBytes(page) + MAX_FREE_BYTES
        ? copyEntries(page, 0, getCount(page), 0)
        : page;
  }

  /** Returns a page of the entries {@code [startIndex, endIndex)}, with {@code freeBytes} free. */
  static byte[] copyEntries(byte[] page, int startIndex, int endIndex, int freeBytes) {
    int usedBytes = HEADER_BYTES;
    for (int index = startIndex; index < endIndex; index++) {
      usedBytes += countEntryBytes(page, index);
    }
    byte[] copy = createPage(isLeaf(page), usedBytes + freeBytes);
    for (int index = startIndex; index < endIndex; index++) {
      int position = getPosition(page, index);
      int length = PackedValues.skipValue(page, position) - position;
      int target = allocateEntry(copy, index - startIndex, getPrefix(page, index), length);
      System.arraycopy(page, position, copy, target, length);
    }
    return copy;
  }

  /** Returns the number of leading entries that take about {@code byteCount}. */
  static int countLeadingEntries(byte[] page, int byteCount) {
    int count = 0;
    for (int usedBytes = 0; usedBytes < byteCount && count < getCount(page); count++) {
      usedBytes += countEntryBytes(page, count);
    }
    return count;
  }

  /** Fills the free slot {@code index}, and returns the position of its entry. */
  private static int allocateEntry(byte[] page, int index, long prefix, int length) {
    int position = getHeapStart(page) - length;
    LONGS.set(page, HEADER_BYTES + SLOT_BYTES * index, prefix);
    INTS.set(page, HEADER_BYTES + SLOT_BYTES * index + Long.BYTES, position);
    INTS.set(page, COUNT_POSITION, getCount(page) + 1);
    INTS.set(page, HEAP_START_POSITION, position);
    INTS.set(page, USED_BYTES_POSITION, getUsedBytes(page) + SLOT_BYTES + length);
    return position;
  }

  private static int countEntryBytes(byte[] page, int index) {
    return SLOT_BYTES + getEntryEnd(page, index) - getPosition(page, index);
  }

  private static int getEntryEnd(byte[] page, int index) {
    return PackedValues.skipValue(page, getPosition(page, index));
  }

  private static int getHeapStart(byte[] page) {
    return (int) INTS.get(page, HEAP_START_POSITION);
  }

  private static int getKeyOffset(byte[] page) {
    return (int) INTS.get(page, KEY_OFFSET_POSITION);
  }
}
