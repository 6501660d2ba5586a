package io.termflow.dataflow.expression;

/**
 * The operations that a {@link FusedLoop} calls. None branches, and each is short enough for the
 * quick compiler to inline it. A {@code check} method returns a negative number for a failure.
 */
final class FusedKernels {
  /** Adding this to a double below 2^51 rounds it to an integer in the low mantissa bits. */
  private static final double ROUNDING_SHIFT = 0x1.8p52;

  private static final long ROUNDING_SHIFT_BITS = 0x4338_0000_0000_0000L;

  private FusedKernels() {}

  static long checkRange(long value, long low, long high) {
    return (value - low) | (high - value);
  }

  static long checkMagnitude(double value, long lowBits, long highBits) {
    return checkRange(Double.doubleToRawLongBits(value) & Long.MAX_VALUE, lowBits, highBits);
  }

  static long roundToInteger(double value) {
    return Double.doubleToRawLongBits(value + ROUNDING_SHIFT) - ROUNDING_SHIFT_BITS;
  }

  static long floorToInteger(double value) {
    return roundToInteger(value) - isLessDouble(value, value + ROUNDING_SHIFT - ROUNDING_SHIFT);
  }

  static long isLess(long left, long right) {
    long difference = left - right;
    return (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
  }

  static long isGreater(long left, long right) {
    return isLess(/* left= */ right, /* right= */ left);
  }

  static long isUnequal(long left, long right) {
    return ((left - right) | (right - left)) >>> 63;
  }

  /** Compares finite values. Adding 0 turns a difference of -0 into 0. */
  static long isLessDouble(double left, double right) {
    return Double.doubleToRawLongBits(left - right + 0.0) >>> 63;
  }

  static long isGreaterDouble(double left, double right) {
    return isLessDouble(/* left= */ right, /* right= */ left);
  }

  static long isUnequalDouble(double left, double right) {
    return isLessDouble(left, right) | isLessDouble(right, left);
  }
}
