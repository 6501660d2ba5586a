package io.termflow.dataflow.state;

import java.util.Arrays;

/** A bitmap of row ids. Unlike {@code BitSet}, it exposes its words and maintains nothing else. */
final class RowSet {
  /** A sequence in which every pattern of 6 bits occurs once. */
  private static final long DE_BRUIJN_SEQUENCE = 0x03F7_9D71_B4CB_0A89L;

  private static final byte[] BIT_INDEXES = new byte[Long.SIZE];

  static {
    for (int bit = 0; bit < Long.SIZE; bit++) {
      BIT_INDEXES[(int) (DE_BRUIJN_SEQUENCE << bit >>> 58)] = (byte) bit;
    }
  }

  private long[] words = new long[16];

  /** False only if all words are 0, so that large idle tables skip a pass in each epoch. */
  private boolean isUsed;

  boolean isUsed() {
    return isUsed;
  }

  boolean contains(int row) {
    return (getWord(row >>> 6) & 1L << row) != 0;
  }

  void add(int row) {
    if (row >>> 6 >= words.length) {
      growWords(row >>> 6);
    }
    words[row >>> 6] |= 1L << row;
    isUsed = true;
  }

  /**
   * Adds ids below {@code rowLimit} without branching; stores the new ones and returns their
   * number.
   */
  int addRows(int[] rows, int count, int rowLimit, int[] addedRows) {
    setWord(rowLimit >>> 6, getWord(rowLimit >>> 6));
    long[] bitmap = words;
    isUsed |= count > 0;
    int addedCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      long word = bitmap[row >>> 6];
      bitmap[row >>> 6] = word | 1L << row;
      addedRows[addedCount] = row;
      addedCount += (int) (~word >>> row) & 1;
    }
    return addedCount;
  }

  void remove(int row) {
    setWord(row >>> 6, getWord(row >>> 6) & ~(1L << row));
  }

  long getWord(int index) {
    return index < words.length ? words[index] : 0;
  }

  void setWord(int index, long word) {
    if (index >= words.length) {
      growWords(index);
    }
    words[index] = word;
    isUsed |= word != 0;
  }

  /** Returns the lowest row id from {@code startRow} on that is not in the set. */
  int findAbsent(int startRow) {
    int index = startRow >>> 6;
    long absent = ~getWord(index) & -1L << startRow;
    while (absent == 0) {
      absent = ~getWord(++index);
    }
    return index * Long.SIZE + findLowestBit(absent);
  }

  /** Stores the lowest ids from {@code startRow} on in {@code rows}, and returns their number. */
  int collectRows(int startRow, int[] rows) {
    int count = 0;
    long mask = -1L << startRow;
    for (int index = startRow >>> 6;
        isUsed && index < words.length && count < rows.length;
        index++, mask = -1L) {
      for (long word = words[index] & mask; word != 0 && count < rows.length; word &= word - 1) {
        rows[count++] = index * Long.SIZE + findLowestBit(word);
      }
    }
    return count;
  }

  int countRows() {
    int count = 0;
    for (long word : words) {
      count += Long.bitCount(word);
    }
    return count;
  }

  void clear() {
    if (isUsed) {
      Arrays.fill(words, 0);
      isUsed = false;
    }
  }

  private void growWords(int index) {
    words = Arrays.copyOf(words, Math.max(index + 1, words.length * 2));
  }

  /** The quick compiler turns {@link Long#numberOfTrailingZeros} into unpredictable branches. */
  private static int findLowestBit(long word) {
    return BIT_INDEXES[(int) (((word & -word) * DE_BRUIJN_SEQUENCE) >>> 58)];
  }
}
