package io.termflow.dataflow.state;

/** The loops of {@link DirectKeyCache}. A negative code stands for a key outside the ranges. */
final class KeyKernels {
  private KeyKernels() {}

  /** Starts each code with the word's offset among the values {@code base + i * stride}. */
  static void storeOffsets(
      long[] words, int count, long base, Stride stride, int bitCount, long[] codes) {
    long inverse = stride.inverse();
    int shift = stride.shift();
    for (int index = 0; index < count; index++) {
      long offset = Long.rotateRight((words[index] - base) * inverse, shift);
      codes[index] = offset | (-(offset >>> bitCount) >> 63);
    }
  }

  static void appendOffsets(
      long[] words, int count, long base, Stride stride, int bitCount, long[] codes) {
    long inverse = stride.inverse();
    int shift = stride.shift();
    for (int index = 0; index < count; index++) {
      long offset = Long.rotateRight((words[index] - base) * inverse, shift);
      long code = codes[index];
      codes[index] = (code << bitCount) | offset | ((code | -(offset >>> bitCount)) >> 63);
    }
  }

  /** Like {@link #appendOffsets} with a stride of 1. */
  static void appendUnitOffsets(long[] words, int count, long base, int bitCount, long[] codes) {
    for (int index = 0; index < count; index++) {
      long offset = words[index] - base;
      long code = codes[index];
      codes[index] = (code << bitCount) | offset | ((code | -(offset >>> bitCount)) >> 63);
    }
  }

  /** Stores the row, or -1, of each code and the positions of the misses; returns their number. */
  static int findUntaggedRows(
      int[] slots, long[] codes, int count, int[] rows, int[] missedPositions) {
    int mask = slots.length - 1;
    int signs = 0;
    for (int index = 0; index < count; index++) {
      long code = codes[index];
      int row = (slots[(int) code & mask] - 1) | (int) (code >> 63);
      rows[index] = row;
      signs |= row;
    }
    return signs < 0 ? selectMisses(rows, count, missedPositions) : 0;
  }

  /** Like {@link #findUntaggedRows}, for slots that end with the code's bits beyond the index. */
  static int findTaggedRows(
      int[] slots, int tagBitCount, long[] codes, int count, int[] rows, int[] missedPositions) {
    int mask = slots.length - 1;
    // A short loop of its own lets more cache misses overlap.
    for (int index = 0; index < count; index++) {
      rows[index] = slots[(int) codes[index] & mask];
    }
    int indexBitCount = Integer.bitCount(mask);
    int tagMask = (1 << tagBitCount) - 1;
    for (int index = 0; index < count; index++) {
      int entry = rows[index];
      long tagDifference = (codes[index] >>> indexBitCount) ^ (entry & tagMask);
      rows[index] = ((entry >>> tagBitCount) - 1) | (int) (-tagDifference >> 63);
    }
    return selectMisses(rows, count, missedPositions);
  }

  /** Skips groups of eight rows without a miss, which most are. */
  private static int selectMisses(int[] rows, int count, int[] positions) {
    int missCount = 0;
    for (int start = 0; start < count; start += 8) {
      int end = Math.min(count, start + 8);
      if (end - start < 8
          || (rows[start]
                  | rows[start + 1]
                  | rows[start + 2]
                  | rows[start + 3]
                  | rows[start + 4]
                  | rows[start + 5]
                  | rows[start + 6]
                  | rows[start + 7])
              < 0) {
        for (int index = start; index < end; index++) {
          positions[missCount] = index;
          missCount += rows[index] >>> 31;
        }
      }
    }
    return missCount;
  }
}
