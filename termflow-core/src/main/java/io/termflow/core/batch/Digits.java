package io.termflow.core.batch;

/** Converts between numbers and the decimal digits in a word, without a branch. */
public final class Digits {
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private Digits() {}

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

  /**
   * Takes a byte of 0 to 9 per digit. Combines adjacent digits, then pairs, then groups of four.
   */
  public static long combineDigits(long digits) {
    long pairs = ((digits * (1 + (10 << 8))) >>> 8) & 0x00FF00FF00FF00FFL;
    long quads = ((pairs * (1 + (100 << 16))) >>> 16) & 0x0000FFFF0000FFFFL;
    return (quads * (1 + (10_000L << 32))) >>> 32;
  }
}
