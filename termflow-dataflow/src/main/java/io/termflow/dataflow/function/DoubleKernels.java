package io.termflow.dataflow.function;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.Numerics;
import java.math.BigDecimal;
import java.util.Arrays;

/** Loops over doubles, which vectors hold as their bits. */
final class DoubleKernels {
  /** Adding this to a double below 2^51 rounds it to an integer in the low mantissa bits. */
  private static final double ROUNDING_SHIFT = 0x1.8p52;

  private DoubleKernels() {}

  /** Refuses an infinite or zero result unless the operands explain it. */
  static double checkResult(double result, boolean allowsInfinity, boolean allowsZero) {
    if (Double.isInfinite(result) ? !allowsInfinity : result == 0 && !allowsZero) {
      throw new TermflowException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "value out of range: " + (result == 0 ? "underflow" : "overflow"));
    }
    return result;
  }

  /** Applies +, -, * or / to one row, with every check. */
  static double computeRow(char operator, double left, double right, boolean isReal) {
    if (operator == '/' && right == 0 && !Double.isNaN(left)) {
      throw LongKernels.createDivisionByZero();
    }
    double result =
        switch (operator) {
          case '+' -> left + right;
          case '-' -> left - right;
          case '*' -> left * right;
          default -> left / right;
        };
    boolean hasInfinity = Double.isInfinite(left) || Double.isInfinite(right);
    return checkResult(
        isReal ? (float) result : result,
        hasInfinity,
        operator == '+' || operator == '-' || left == 0 || right == 0 || hasInfinity);
  }

  /** Computes without checks, and repeats with them only the rows whose result is special. */
  static Vector computeVector(char operator, Arguments arguments) {
    long[] left = arguments.getLongs(0);
    long[] result = new long[arguments.getRowCount()];
    if (arguments.isConstant(1) && operator == '*') {
      multiplyConstant(left, arguments.getDouble(1), result);
    } else if (arguments.isConstant(1) && operator != '/') {
      addConstant(left, operator == '+' ? arguments.getDouble(1) : -arguments.getDouble(1), result);
    } else if (operator == '*') {
      multiplyVectors(left, arguments.getLongs(1), result);
    } else if (operator == '/') {
      divideVectors(left, arguments.getLongs(1), result);
    } else {
      addVectors(left, arguments.getLongs(1), operator == '+' ? 0 : Long.MIN_VALUE, result);
    }
    long zeroIsSpecial = operator == '*' || operator == '/' ? 1 : 0;
    if (!hasMagnitudesWithin(result, result.length, zeroIsSpecial, Double.MAX_VALUE)) {
      long[] right = arguments.getLongs(1);
      for (int row = 0; row < result.length; row++) {
        double value = longBitsToDouble(result[row]);
        if (value == 0 || !Double.isFinite(value)) {
          result[row] =
              doubleToRawLongBits(
                  computeRow(
                      operator, longBitsToDouble(left[row]), longBitsToDouble(right[row]), false));
        }
      }
    }
    return new LongVector(result, null);
  }

  static Vector floorVector(Arguments arguments) {
    long[] values = arguments.getLongs(0);
    long[] result = new long[arguments.getRowCount()];
    for (int row = 0; row < result.length; row++) {
      result[row] = doubleToRawLongBits(Math.floor(longBitsToDouble(values[row])));
    }
    return new LongVector(result, null);
  }

  /** Converts unscaled values with correct rounding. */
  static long[] convertScaled(long[] values, int scale, int rowCount) {
    long[] result = new long[rowCount];
    if (scale == 0 || LongKernels.isWithin(values, rowCount, -(1L << 53), 1L << 53)) {
      double divisor = (double) Numerics.getPowerOfTen(scale);
      for (int row = 0; row < rowCount; row++) {
        result[row] = doubleToRawLongBits((double) values[row] / divisor);
      }
    } else {
      Arrays.setAll(
          result, row -> doubleToRawLongBits(BigDecimal.valueOf(values[row], scale).doubleValue()));
    }
    return result;
  }

  /** Rounds halves to even, and fails for a value outside the integer {@code type}. */
  static long[] roundToIntegers(long[] values, int rowCount, DataType type) {
    long[] result = new long[rowCount];
    if (hasMagnitudesWithin(values, rowCount, 0, 0x1p50)) {
      for (int row = 0; row < rowCount; row++) {
        result[row] =
            doubleToRawLongBits(longBitsToDouble(values[row]) + ROUNDING_SHIFT)
                - doubleToRawLongBits(ROUNDING_SHIFT);
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        double rounded = Math.rint(longBitsToDouble(values[row]));
        if (!(rounded >= -0x1p63 && rounded < 0x1p63)) {
          throw LongKernels.createOverflow(type);
        }
        result[row] = (long) rounded;
      }
    }
    return LongKernels.checkWidth(result, rowCount, type);
  }

  private static boolean hasMagnitudesWithin(
      long[] values, int rowCount, long lowBits, double high) {
    long highBits = doubleToRawLongBits(high);
    long signs = 0;
    for (int row = 0; row < rowCount; row++) {
      long magnitude = values[row] & Long.MAX_VALUE;
      signs |= (magnitude - lowBits) | (highBits - magnitude);
    }
    return signs >= 0;
  }

  private static void addConstant(long[] values, double addend, long[] result) {
    for (int row = 0; row < result.length; row++) {
      result[row] = doubleToRawLongBits(longBitsToDouble(values[row]) + addend);
    }
  }

  private static void multiplyConstant(long[] values, double factor, long[] result) {
    for (int row = 0; row < result.length; row++) {
      result[row] = doubleToRawLongBits(longBitsToDouble(values[row]) * factor);
    }
  }

  private static void addVectors(long[] left, long[] right, long rightSignBit, long[] result) {
    for (int row = 0; row < result.length; row++) {
      result[row] =
          doubleToRawLongBits(
              longBitsToDouble(left[row]) + longBitsToDouble(right[row] ^ rightSignBit));
    }
  }

  private static void multiplyVectors(long[] left, long[] right, long[] result) {
    for (int row = 0; row < result.length; row++) {
      result[row] = doubleToRawLongBits(longBitsToDouble(left[row]) * longBitsToDouble(right[row]));
    }
  }

  private static void divideVectors(long[] left, long[] right, long[] result) {
    for (int row = 0; row < result.length; row++) {
      result[row] = doubleToRawLongBits(longBitsToDouble(left[row]) / longBitsToDouble(right[row]));
    }
  }
}
