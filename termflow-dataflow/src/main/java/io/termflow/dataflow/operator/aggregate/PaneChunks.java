package io.termflow.dataflow.operator.aggregate;

import io.termflow.dataflow.state.StateTable;

/**
 * The encoding of several panes in one table row. A pane is an expiry second and some unsigned
 * fields. The row has the group keys, the second of its first pane, a header, and a payload in
 * which all panes have the same bit widths. The header holds the range of valid indexes and the
 * widths. A second is stored by its low bits.
 */
final class PaneChunks {
  static final int MAX_FIELD_COUNT = 6;
  static final int MAX_PANE_COUNT = 127;
  private static final int SLOT_BITS = 7;
  private static final int START_SLOT = 0;
  private static final int END_SLOT = 1;
  private static final int WIDTH_SLOT = 2;

  /** The lowest bit of each of four pairs of slots. */
  private static final long SLOT_PAIR_UNITS = 0x400_1000_4001L;

  private final StateTable table;
  private final int expiryColumn;
  private final int headerColumn;
  private final int fieldCount;
  private final int payloadBitCount;

  PaneChunks(StateTable table, int keyCount, int fieldCount) {
    this.table = table;
    this.fieldCount = fieldCount;
    expiryColumn = keyCount;
    headerColumn = keyCount + 1;
    payloadBitCount = (fieldCount + 1) * Long.SIZE;
  }

  /** Returns the number of words after the keys. They hold at least one pane of any widths. */
  static int countWords(int fieldCount) {
    return fieldCount + 3;
  }

  /** Maps values of a small magnitude to fields of few bits. */
  static long encodeSigned(long value) {
    return (value << 1) ^ (value >> 63);
  }

  static long decodeSigned(long field) {
    return (field >>> 1) ^ -(field & 1);
  }

  long getFirstSecond(int chunk) {
    return table.getWord(chunk, expiryColumn);
  }

  int getStart(int chunk) {
    return getSlot(table.getWord(chunk, headerColumn), START_SLOT);
  }

  int getEnd(int chunk) {
    return getSlot(table.getWord(chunk, headerColumn), END_SLOT);
  }

  /** Stores the second and then the fields of a pane in {@code pane}. */
  void readPane(int chunk, int index, long[] pane) {
    long[] page = table.getPage(chunk);
    int offset = table.getOffset(chunk) + headerColumn;
    long header = page[offset];
    int bitIndex = index * getPaneWidth(header);
    for (int field = 0; field <= fieldCount; field++) {
      int width = getSlot(header, WIDTH_SLOT + field);
      pane[field] = readBits(page, offset + 1, bitIndex, width);
      bitIndex += width;
    }
    long firstSecond = page[offset - 1];
    pane[0] = firstSecond + ((pane[0] - firstSecond) & getMask(getSlot(header, WIDTH_SLOT)));
  }

  /**
   * Writes a pane, and makes {@code end} the end of the valid indexes. Returns false, without any
   * effect, if the pane does not fit the widths or the payload.
   */
  boolean tryWritePane(int chunk, int index, long[] pane, int end) {
    long header = table.getWord(chunk, headerColumn);
    long excessBits = (pane[0] - getFirstSecond(chunk)) & ~getMask(getSlot(header, WIDTH_SLOT));
    for (int field = 1; field <= fieldCount; field++) {
      excessBits |= pane[field] & ~getMask(getSlot(header, WIDTH_SLOT + field));
    }
    if (excessBits != 0 || !canHold(header, end)) {
      return false;
    }
    table.markUpdated(chunk);
    table.setWord(chunk, headerColumn, replaceSlot(header, END_SLOT, end));
    if (index == getSlot(header, START_SLOT)) {
      table.setWord(chunk, expiryColumn, pane[0]);
    }
    writePane(chunk, index, pane);
    return true;
  }

  /** Replaces the content by {@code panes[start..end)}; returns false if they do not fit. */
  boolean tryWritePanes(int chunk, long[][] panes, int start, int end) {
    long header = replaceSlot(0, END_SLOT, end - start);
    // A margin for the seconds spares most appends a change of the widths.
    header = replaceSlot(header, WIDTH_SLOT, countBits((panes[end - 1][0] - panes[start][0]) | 15));
    for (int field = 1; field <= fieldCount; field++) {
      long bits = 0;
      for (int index = start; index < end; index++) {
        bits |= panes[index][field];
      }
      header = replaceSlot(header, WIDTH_SLOT + field, countBits(bits));
    }
    if (!canHold(header, end - start)) {
      return false;
    }
    table.markUpdated(chunk);
    table.setWord(chunk, expiryColumn, panes[start][0]);
    table.setWord(chunk, headerColumn, header);
    for (int index = start; index < end; index++) {
      writePane(chunk, index - start, panes[index]);
    }
    return true;
  }

  /** Keeps only the indexes {@code [start, end)}, whose first pane has {@code firstSecond}. */
  void retainPanes(int chunk, int start, int end, long firstSecond) {
    table.markUpdated(chunk);
    table.setWord(chunk, expiryColumn, firstSecond);
    table.setWord(
        chunk,
        headerColumn,
        replaceSlot(
            replaceSlot(table.getWord(chunk, headerColumn), START_SLOT, start), END_SLOT, end));
  }

  private boolean canHold(long header, int paneCount) {
    return paneCount <= MAX_PANE_COUNT && paneCount * getPaneWidth(header) <= payloadBitCount;
  }

  private void writePane(int chunk, int index, long[] pane) {
    long[] page = table.getPage(chunk);
    int offset = table.getOffset(chunk) + headerColumn;
    long header = page[offset];
    int bitIndex = index * getPaneWidth(header);
    for (int field = 0; field <= fieldCount; field++) {
      int width = getSlot(header, WIDTH_SLOT + field);
      writeBits(page, offset + 1, bitIndex, width, pane[field]);
      bitIndex += width;
    }
  }

  /** Adds the widths in parallel: in pairs, and then by one multiplication. Unused slots are 0. */
  private static int getPaneWidth(long header) {
    long widths = header >>> (WIDTH_SLOT * SLOT_BITS);
    long mask = SLOT_PAIR_UNITS * MAX_PANE_COUNT;
    long pairSums = (widths & mask) + ((widths >>> SLOT_BITS) & mask);
    return (int) ((pairSums * SLOT_PAIR_UNITS) >>> (6 * SLOT_BITS)) & ((1 << (2 * SLOT_BITS)) - 1);
  }

  private static long readBits(long[] page, int offset, int bitIndex, int width) {
    if (width == 0) {
      return 0;
    }
    int word = offset + (bitIndex >>> 6);
    int shift = bitIndex & 63;
    long bits = page[word] >>> shift;
    return (shift + width > Long.SIZE ? bits | (page[word + 1] << -shift) : bits) & getMask(width);
  }

  private static void writeBits(long[] page, int offset, int bitIndex, int width, long value) {
    if (width == 0) {
      return;
    }
    int word = offset + (bitIndex >>> 6);
    int shift = bitIndex & 63;
    long mask = getMask(width);
    page[word] = (page[word] & ~(mask << shift)) | ((value & mask) << shift);
    if (shift + width > Long.SIZE) {
      page[word + 1] = (page[word + 1] & ~(mask >>> -shift)) | ((value & mask) >>> -shift);
    }
  }

  private static long getMask(int width) {
    return width == 0 ? 0 : -1L >>> -width;
  }

  private static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  private static int getSlot(long header, int slot) {
    return (int) (header >>> (slot * SLOT_BITS)) & MAX_PANE_COUNT;
  }

  private static long replaceSlot(long header, int slot, int value) {
    return header ^ ((long) (getSlot(header, slot) ^ value) << (slot * SLOT_BITS));
  }
}
