package io.termflow.dataflow.state;

import org.jspecify.annotations.Nullable;

/**
 * A positive divisor that divides its multiples with one multiplication and one rotation.
 *
 * @param inverse the inverse of the divisor's odd part modulo 2^64
 * @param shift the divisor's number of trailing zeros
 */
record Stride(long divisor, long inverse, int shift) {
  static final Stride ONE = new Stride(1, 1, 0);

  static Stride of(long divisor) {
    int shift = Long.numberOfTrailingZeros(divisor);
    long odd = divisor >>> shift;
    long inverse = odd;
    // Newton's iteration doubles the number of correct bits, starting from 3.
    for (int iteration = 0; iteration < 5; iteration++) {
      inverse *= 2 - odd * inverse;
    }
    return new Stride(divisor, inverse, shift);
  }

  /** Returns a common divisor of the differences of {@code values[0..count)}; null if all are 0. */
  static @Nullable Stride findStride(long[] values, int count) {
    int index = 1;
    while (index < count && values[index] == values[0]) {
      index++;
    }
    Stride stride = null;
    long maxQuotient = 0;
    for (; index < count; index++) {
      long difference = Math.max(values[index], values[0]) - Math.min(values[index], values[0]);
      if (stride == null
          || Long.compareUnsigned(stride.divideExactly(difference), maxQuotient) > 0) {
        long divisor =
            difference < 0 ? 1 : computeGcd(difference, stride == null ? 0 : stride.divisor);
        if (divisor == 1) {
          return ONE;
        }
        stride = of(divisor);
        maxQuotient = Long.MAX_VALUE / divisor;
      }
    }
    return stride;
  }

  /**
   * Returns the unsigned quotient of a multiple of the divisor. The function is a bijection, so any
   * other value yields more than the largest quotient.
   */
  long divideExactly(long value) {
    return Long.rotateRight(value * inverse, shift);
  }

  private static long computeGcd(long left, long right) {
    return right == 0 ? left : computeGcd(right, left % right);
  }
}
