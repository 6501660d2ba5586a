package io.termflow.dataflow.function;

/**
 * Powers and logarithms with about 90 bits of precision, rounded to the nearest double. StrictMath
 * is often one bit off that double, and the GNU C library almost never.
 */
final class RoundedMath {
  /** The unevaluated sum of two doubles, of which {@code high} is the rounded value. */
  private record DoubleDouble(double high, double low) {
    static DoubleDouble sumExactly(double first, double second) {
      double sum = first + second;
      double addend = sum - first;
      return new DoubleDouble(sum, (first - (sum - addend)) + (second - addend));
    }

    static DoubleDouble divide(double dividend, DoubleDouble divisor) {
      double quotient = dividend / divisor.high;
      return sumExactly(
          quotient,
          (Math.fma(-quotient, divisor.high, dividend) - quotient * divisor.low) / divisor.high);
    }

    DoubleDouble add(DoubleDouble other) {
      DoubleDouble sum = sumExactly(high, other.high);
      return sumExactly(sum.high, sum.low + low + other.low);
    }

    DoubleDouble multiply(DoubleDouble other) {
      double product = high * other.high;
      return sumExactly(
          product, Math.fma(high, other.high, -product) + (high * other.low + low * other.high));
    }

    DoubleDouble multiply(double factor) {
      return multiply(new DoubleDouble(factor, 0));
    }
  }

  private static final DoubleDouble LN_2 =
      new DoubleDouble(0x1.62e42fefa39efp-1, 0x1.abc9e3b39803fp-56);
  private static final int TERM_COUNT = 20;

  /** The Taylor coefficients of exp(x), and those of atanh(x) / x in the square of x. */
  private static final DoubleDouble[] EXP_COEFFICIENTS = new DoubleDouble[TERM_COUNT];

  private static final DoubleDouble[] ATANH_COEFFICIENTS = new DoubleDouble[TERM_COUNT];

  static {
    double factorial = 1;
    for (int index = 0; index < TERM_COUNT; index++) {
      factorial *= Math.max(1, index);
      EXP_COEFFICIENTS[index] = DoubleDouble.divide(1, new DoubleDouble(factorial, 0));
      ATANH_COEFFICIENTS[index] = DoubleDouble.divide(1, new DoubleDouble(2 * index + 1, 0));
    }
  }

  private RoundedMath() {}

  static double computePower(double base, double exponent) {
    double estimate = StrictMath.pow(base, exponent);
    return exponent == 2 || !isNormal(estimate) || Math.abs(base) == 1 || exponent == 0
        ? estimate
        : Math.copySign(
            roundExponential(expandLogarithm(Math.abs(base)).multiply(exponent)), estimate);
  }

  static double computeExponential(double value) {
    double estimate = StrictMath.exp(value);
    return isNormal(estimate) ? roundExponential(new DoubleDouble(value, 0)) : estimate;
  }

  /** {@code value} is positive or NaN. */
  static double computeLogarithm(double value) {
    return Double.isFinite(value) ? expandLogarithm(value).high : value;
  }

  private static boolean isNormal(double value) {
    return Math.abs(value) >= Double.MIN_NORMAL && Double.isFinite(value);
  }

  private static double roundExponential(DoubleDouble value) {
    double exponent = Math.rint(value.high / LN_2.high);
    return Math.scalb(
        evaluatePolynomial(EXP_COEFFICIENTS, value.add(LN_2.multiply(-exponent))).high,
        (int) exponent);
  }

  private static DoubleDouble expandLogarithm(double value) {
    int exponent = (int) Math.rint(StrictMath.log(value) / LN_2.high);
    double significand = Math.scalb(value, -exponent);
    DoubleDouble ratio =
        DoubleDouble.divide(significand - 1, DoubleDouble.sumExactly(significand, 1));
    return evaluatePolynomial(ATANH_COEFFICIENTS, ratio.multiply(ratio))
        .multiply(ratio)
        .multiply(2)
        .add(LN_2.multiply(exponent));
  }

  private static DoubleDouble evaluatePolynomial(
      DoubleDouble[] coefficients, DoubleDouble argument) {
    DoubleDouble result = coefficients[TERM_COUNT - 1];
    for (int index = TERM_COUNT - 2; index >= 0; index--) {
      result = result.multiply(argument).add(coefficients[index]);
    }
    return result;
  }
}
