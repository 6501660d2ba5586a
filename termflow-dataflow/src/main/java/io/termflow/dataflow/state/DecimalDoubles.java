package io.termflow.dataflow.state;

import io.termflow.dataflow.value.Numerics;

/**
 * Converts words that are doubles with few decimal digits, as parsed measurements are, to small
 * integers and back. It checks each word's round trip, so it is exact for a column of any type.
 */
final class DecimalDoubles {
  /** The scale of words that are stored unchanged. */
  static final int NO_SCALE = -1;

  private static final int MAX_SCALE = 9;

  /** Larger integers would save too few bits. */
  private static final double MAX_UNSCALED_VALUE = 1e12;

  private DecimalDoubles() {}

  /** Returns the least scale that represents all of {@code words[0..count)}, or NO_SCALE. */
  static int findScale(long[] words, int count) {
    int scale = 0;
    double factor = 1;
    long allBits = 0;
    for (int index = 0; index < count; index++) {
      allBits |= words[index];
      if (!isExact(words[index], factor)) {
        // Any word that is an integer of ordinary size is a far smaller double.
        if (++scale > MAX_SCALE || !(Math.abs(Double.longBitsToDouble(words[index])) > 1e-10)) {
          return NO_SCALE;
        }
        factor = getFactor(scale);
        index = -1;
      }
    }
    return allBits == 0 ? NO_SCALE : scale;
  }

  /** Replaces doubles by their digits. */
  static void encodeWords(long[] words, int count, int scale) {
    double factor = getFactor(scale);
    for (int index = 0; index < count; index++) {
      words[index] = (long) Math.rint(Double.longBitsToDouble(words[index]) * factor);
    }
  }

  static void decodeWords(long[] words, int start, int end, int scale) {
    double factor = getFactor(scale);
    for (int index = start; index < end; index++) {
      words[index] = Double.doubleToRawLongBits((double) words[index] / factor);
    }
  }

  private static boolean isExact(long word, double factor) {
    double digits = Math.rint(Double.longBitsToDouble(word) * factor);
    return Math.abs(digits) < MAX_UNSCALED_VALUE
        && Double.doubleToRawLongBits((double) (long) digits / factor) == word;
  }

  private static double getFactor(int scale) {
    return (double) Numerics.getPowerOfTen(scale);
  }
}
