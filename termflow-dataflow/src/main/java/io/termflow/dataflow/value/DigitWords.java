package io.termflow.dataflow.value;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Converts short unsigned numbers eight bytes at a time, with no branch on their digits. A method
 * that parses an array returns {@link #NO_VALUE} for any other text, and near the array's end.
 */
public final class DigitWords {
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

  static long getUnscaled(long decimal) {
    return decimal >>> SCALE_BITS;
  }

  static int getScale(long decimal) {
    return (int) decimal & ((1 << SCALE_BITS) - 1);
  }

  /** Returns how many of the last bytes of a little-endian word are digits. */
  public static int countLastDigits(long word) {
    long digits = word ^ ('0' * ONES);
    return Long.numberOfLeadingZeros(
            (digits | ((digits & ~HIGH_BITS) + (0x7F - 9) * ONES)) & HIGH_BITS)
        >>> 3;
  }

  /** Parses the last 1 to 8 bytes of a little-endian word, which are digits. */
  public static long parseLastDigits(long word, int length) {
    return combineDigits((word ^ ('0' * ONES)) & (-1L << (Long.SIZE - Byte.SIZE * length)));
  }

  /** Returns a little-endian word that starts with the 1 to 8 digits of {@code number}. */
  public static long formatDigits(long number, int length) {
    long high = (number * 109_951_163) >>> 40;
    long quads = high | (number - high * 10_000) << 32;
    long hundreds = ((quads * 10_486) >>> 20) & 0x0000007F0000007FL;
    long pairs = hundreds | (quads - hundreds * 100) << 16;
    long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
    return (tens | (pairs - tens * 10) << 8 | '0' * ONES) >>> (Long.SIZE - Byte.SIZE * length);
  }

  /** Parses 1 to 8 digits. */
  private static long parseWord(byte[] source, int start, int length) {
    long digits =
        ((long) LONGS.get(source, start) ^ ('0' * ONES)) << (Long.SIZE - Byte.SIZE * length);
    if (((digits | (digits + (0x7F - 9) * ONES)) & HIGH_BITS) != 0) {
      return NO_VALUE;
    }
    return combineDigits(digits);
  }

  /** Combines adjacent digits, then pairs, then groups of four. */
  private static long combineDigits(long digits) {
    long pairs = ((digits * (1 + (10 << 8))) >>> 8) & 0x00FF00FF00FF00FFL;
    long quads = ((pairs * (1 + (100 << 16))) >>> 16) & 0x0000FFFF0000FFFFL;
    return (quads * (1 + (10_000L << 32))) >>> 32;
  }
}
