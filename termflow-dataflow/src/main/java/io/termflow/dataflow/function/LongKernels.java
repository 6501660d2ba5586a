package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BIGINT;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.SMALLINT;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;

/** Loops over integers. They collect overflow flags without branching, and check them once. */
final class LongKernels {
  /** Below this, a quotient needs only a 64-bit product, which the JIT compiler can vectorize. */
  private static final long NEARBY_LIMIT = 1L << Integer.SIZE;

  private LongKernels() {}

  static TermflowException createOverflow(DataType type) {
    return new TermflowException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, type + " out of range");
  }

  static TermflowException createDivisionByZero() {
    return new TermflowException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  static long checkWidth(long value, DataType type) {
    if (value > getMaxValue(type) || value < ~getMaxValue(type)) {
      throw createOverflow(type);
    }
    return value;
  }

  static long[] checkWidth(long[] values, int rowCount, DataType type) {
    if (type.kind() != BIGINT
        && !isWithin(values, rowCount, ~getMaxValue(type), getMaxValue(type))) {
      throw createOverflow(type);
    }
    return values;
  }

  /** Returns whether all values lie in {@code [low, high]}, whose length fits a long. */
  static boolean isWithin(long[] values, int rowCount, long low, long high) {
    long signs = 0;
    for (int row = 0; row < rowCount; row++) {
      signs |= (values[row] - low) | (high - values[row]);
    }
    return signs >= 0;
  }

  static boolean containsValue(long[] values, int rowCount, long value) {
    for (int row = 0; row < rowCount; row++) {
      if (values[row] == value) {
        return true;
      }
    }
    return false;
  }

  /** Returns {@code value * factor + addend}, wrapping on overflow. */
  static long[] transformLinear(long[] values, long factor, long addend, int rowCount) {
    long[] result = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      result[row] = values[row] * factor + addend;
    }
    return result;
  }

  /** Returns the weighted sum of two arguments, wrapping on overflow. */
  static long[] combineLinear(Arguments arguments, long leftFactor, long rightFactor) {
    int rowCount = arguments.getRowCount();
    if (arguments.isConstant(1)) {
      return transformLinear(
          arguments.getLongs(0), leftFactor, arguments.getLong(1) * rightFactor, rowCount);
    }
    if (arguments.isConstant(0)) {
      return transformLinear(
          arguments.getLongs(1), rightFactor, arguments.getLong(0) * leftFactor, rowCount);
    }
    long[] left = arguments.getLongs(0);
    long[] right = arguments.getLongs(1);
    long[] result = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      result[row] = left[row] * leftFactor + right[row] * rightFactor;
    }
    return result;
  }

  /** Returns the product of two arguments, wrapping on overflow. */
  static long[] multiplyWrapping(Arguments arguments) {
    if (arguments.isConstant(1)) {
      return transformLinear(
          arguments.getLongs(0), arguments.getLong(1), 0, arguments.getRowCount());
    }
    long[] left = arguments.getLongs(0);
    long[] right = arguments.getLongs(1);
    long[] result = new long[arguments.getRowCount()];
    for (int row = 0; row < result.length; row++) {
      result[row] = left[row] * right[row];
    }
    return result;
  }

  /**
   * Returns whether each value of both arguments has at most {@code bitCount} bits besides its
   * sign.
   */
  static boolean fitsBits(Arguments arguments, int bitCount) {
    long bound = 1L << bitCount;
    for (int index = 0; index < 2; index++) {
      if (arguments.isConstant(index)
          ? arguments.getLong(index) < -bound || arguments.getLong(index) >= bound
          : !isWithin(arguments.getLongs(index), arguments.getRowCount(), -bound, bound - 1)) {
        return false;
      }
    }
    return true;
  }

  /** Divides by a positive constant, toward zero. */
  static long[] divideTruncating(long[] values, long divisor, int rowCount) {
    return divideMagnitudes(values, divisor, 0, rowCount);
  }

  /** Divides by a positive constant, with halves away from zero. */
  static long[] divideRounding(long[] values, long divisor, int rowCount) {
    return divideMagnitudes(values, divisor, divisor / 2, rowCount);
  }

  /**
   * Rounds down to {@code origin} plus a multiple of {@code stride}. No value precedes {@code
   * origin}, and {@code stride} is positive and below 2^62.
   */
  static long[] floorToStride(long[] values, long origin, long stride, int rowCount) {
    long[] result = new long[rowCount];
    if (rowCount > 0 && stride < NEARBY_LIMIT / 2) {
      long lowest = Math.max(origin, values[0] - NEARBY_LIMIT / 4);
      if (floorNearbyValues(
          values, lowest - Long.remainderUnsigned(lowest - origin, stride), stride, result)) {
        return result;
      }
    }
    long reciprocal = Long.divideUnsigned(-1, stride);
    for (int row = 0; row < rowCount; row++) {
      long distance = values[row] - origin;
      long excess = distance - Math.unsignedMultiplyHigh(distance, reciprocal) * stride - stride;
      result[row] = values[row] - excess - (stride & (excess >> 63));
    }
    return result;
  }

  /** Returns false unless every value is less than {@link #NEARBY_LIMIT} above {@code base}. */
  private static boolean floorNearbyValues(long[] values, long base, long stride, long[] result) {
    long reciprocal = NEARBY_LIMIT / stride;
    long bits = 0;
    for (int row = 0; row < result.length; row++) {
      long distance = values[row] - base;
      long multiple = ((distance * reciprocal) >>> Integer.SIZE) * stride;
      result[row] = base + multiple + (stride & ((stride - 1 - distance + multiple) >> 63));
      bits |= distance;
    }
    return bits >>> Integer.SIZE == 0;
  }

  /** Returns false unless every value plus {@code bias} is in {@code [bias, NEARBY_LIMIT)}. */
  private static boolean divideSmallValues(long[] values, long divisor, long bias, long[] result) {
    long reciprocal = NEARBY_LIMIT / divisor;
    long bits = 0;
    for (int row = 0; row < result.length; row++) {
      long dividend = values[row] + bias;
      long quotient = (dividend * reciprocal) >>> Integer.SIZE;
      result[row] = quotient + ((divisor - 1 - dividend + quotient * divisor) >>> 63);
      bits |= dividend | values[row];
    }
    return bits >>> Integer.SIZE == 0;
  }

  /** Multiplies by the reciprocal, which gives a quotient that is exact or too small by 1. */
  private static long[] divideMagnitudes(long[] values, long divisor, long bias, int rowCount) {
    long[] result = new long[rowCount];
    if (rowCount > 0
        && values[0] >>> Integer.SIZE == 0
        && divideSmallValues(values, divisor, bias, result)) {
      return result;
    }
    long reciprocal = Long.divideUnsigned(-1, divisor);
    for (int row = 0; row < rowCount; row++) {
      long sign = values[row] >> 63;
      long magnitude = (values[row] ^ sign) - sign + bias;
      long quotient = Math.unsignedMultiplyHigh(magnitude, reciprocal);
      quotient += (divisor - 1 - (magnitude - quotient * divisor)) >>> 63;
      result[row] = (quotient ^ sign) - sign;
    }
    return result;
  }

  private static long getMaxValue(DataType type) {
    return type.kind() == SMALLINT
        ? Short.MAX_VALUE
        : type.kind() == INTEGER ? Integer.MAX_VALUE : Long.MAX_VALUE;
  }
}
