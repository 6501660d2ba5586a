package io.termflow.dataflow.value;

import io.termflow.core.batch.Digits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Converts short unsigned numbers eight bytes at a time, with no branch on their digits. A method
 * that parses an array returns {@link #NO_VALUE} for any other text, and near the array's end.
 */
final class DigitWords {
  static final long NO_VALUE = -1;

  /** A decimal with this many digits, and its power of ten, are exact doubles. */
  private static final int MAX_DECIMAL_DIGITS = 15;

  private static final int SCALE_BITS = 4;
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private DigitWords() {}

  /** Parses 1 to 16 digits. */
  static long parseInteger(byte[] source, int start, int end) {
    int length = end - start;
    if (length <= 0 || length > 2 * Long.BYTES || start > source.length - Long.BYTES) {
      return NO_VALUE;
    }
    if (length <= Long.BYTES) {
      return parseWord(source, start, length);
    }
    long high = parseWord(source, start, length - Long.BYTES);
    long low = parseWord(source, end - Long.BYTES, Long.BYTES);
    return (high | low) < 0 ? NO_VALUE : high * 100_000_000 + low;
  }

  /**
   * Parses 1 to 7 digits, a point and more digits; see {@link #getUnscaled} and {@link #getScale}.
   */
  static long parseDecimal(byte[] source, int start, int end) {
    if (start > source.length - Long.BYTES || end - start > MAX_DECIMAL_DIGITS + 1) {
      return NO_VALUE;
    }
    long word = (long) LONGS.get(source, start) ^ ('.' * ONES);
    int wholeLength = Long.numberOfTrailingZeros((word - ONES) & ~word & HIGH_BITS) >>> 3;
    int scale = end - start - wholeLength - 1;
    if (wholeLength == 0 || wholeLength == Long.BYTES || scale <= 0) {
      return NO_VALUE;
    }
    long whole = parseWord(source, start, wholeLength);
    long fraction = parseInteger(source, end - scale, end);
    return (whole | fraction) < 0
        ? NO_VALUE
        : (whole * Numerics.getPowerOfTen(scale) + fraction) << SCALE_BITS | scale;
  }

  /**
   * Parses 2 to 15 digits with a point before the last {@code scale}, and returns them as an
   * integer. Unlike {@link #parseDecimal}, it need not search for the point.
   */
  static long parseFixedPoint(byte[] source, int start, int end, int scale) {
    int digitCount = end - start - 1;
    if (scale <= 0
        || scale >= Math.min(digitCount, Long.BYTES)
        || digitCount > MAX_DECIMAL_DIGITS
        || start < Long.BYTES
        || source[end - scale - 1] != '.') {
      return NO_VALUE;
    }
    long wholeMask = -1L >>> (Byte.SIZE * scale);
    long lastDigits =
        ((long) LONGS.get(source, end - Long.BYTES) & ~wholeMask)
            | ((long) LONGS.get(source, end - Long.BYTES - 1) & wholeMask);
    if (digitCount <= Long.BYTES) {
      return parseDigits((lastDigits ^ ('0' * ONES)) & -1L << (Long.SIZE - Byte.SIZE * digitCount));
    }
    long high = parseWord(source, start, digitCount - Long.BYTES);
    long low = parseDigits(lastDigits ^ ('0' * ONES));
    return (high | low) < 0 ? NO_VALUE : high * 100_000_000 + low;
  }

  static long getUnscaled(long decimal) {
    return decimal >>> SCALE_BITS;
  }

  static int getScale(long decimal) {
    return (int) decimal & ((1 << SCALE_BITS) - 1);
  }

  /** Parses 1 to 8 digits. */
  private static long parseWord(byte[] source, int start, int length) {
    return parseDigits(
        ((long) LONGS.get(source, start) ^ ('0' * ONES)) << (Long.SIZE - Byte.SIZE * length));
  }

  /** Returns {@link #NO_VALUE} unless each byte of {@code digits} is at most 9. */
  private static long parseDigits(long digits) {
    return ((digits | (digits + (0x7F - 9) * ONES)) & HIGH_BITS) != 0
        ? NO_VALUE
        : Digits.combineDigits(digits);
  }
}
