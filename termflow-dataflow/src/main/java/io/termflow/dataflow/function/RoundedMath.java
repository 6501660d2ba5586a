package io.termflow.dataflow.function;

/**
 * Powers, roots, logarithms and trigonometry with at least 68 bits of precision, rounded to the
 * nearest double. StrictMath is often one bit off that double, and the GNU C library almost never.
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

    DoubleDouble add(double addend) {
      return add(new DoubleDouble(addend, 0));
    }

    DoubleDouble computeSquareRoot() {
      double root = Math.sqrt(high);
      return sumExactly(root, (Math.fma(-root, root, high) + low) / (2 * root));
    }

    DoubleDouble multiply(double factor) {
      return multiply(new DoubleDouble(factor, 0));
    }
  }

  private static final DoubleDouble LN_2 =
      new DoubleDouble(0x1.62e42fefa39efp-1, 0x1.abc9e3b39803fp-56);
  private static final double LOG10_E = 0x1.bcb7b1526e50ep-2;
  private static final double LOG10_2_HIGH = 0x1.34413509f6p-2;
  private static final double LOG10_2_LOW = 0x1.9fef311f12b36p-42;
  private static final double[] HALF_PI_TERMS = {
    0x1.921fb54442d18p0, 0x1.1a62633145c07p-54, -0x1.f1976b7ed8fbcp-110
  };

  /** Beyond it, a double does not determine the nearest multiple of a quarter turn. */
  private static final double MAX_ANGLE = 0x1p45;

  /** Below it, the odd hyperbolic functions and their inverses round to their argument. */
  private static final double MIN_HYPERBOLIC_ARGUMENT = 0x1p-28;

  /** Beyond it, exp(-x) does not change exp(x). */
  private static final double MAX_TWO_SIDED_EXPONENT = 40;

  /** Beyond it, 1 does not change the square. */
  private static final double MAX_SQUARED_ARGUMENT = 0x1p60;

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

  /**
   * {@code value} is positive or NaN. This is the C library's formula, which is not the nearest.
   */
  static double computeCommonLogarithm(double value) {
    if (!isNormal(value)) {
      return StrictMath.log10(value);
    }
    int exponent = Math.getExponent(value) + (value < 1 ? 1 : 0);
    double fraction =
        exponent * LOG10_2_LOW + LOG10_E * computeLogarithm(Math.scalb(value, -exponent));
    return fraction + exponent * LOG10_2_HIGH;
  }

  static double computeSine(double angle) {
    return isReducible(angle) ? expandSine(angle, 0).high : StrictMath.sin(angle);
  }

  static double computeCosine(double angle) {
    return isReducible(angle) ? expandSine(angle, 1).high : StrictMath.cos(angle);
  }

  static double computeTangent(double angle) {
    return isReducible(angle)
        ? expandSine(angle, 0).multiply(DoubleDouble.divide(1, expandSine(angle, 1))).high
        : StrictMath.tan(angle);
  }

  static double computeArcSine(double value) {
    return refineAngle(StrictMath.asin(value), new DoubleDouble(value, 0), expandComplement(value));
  }

  static double computeArcCosine(double value) {
    return refineAngle(StrictMath.acos(value), expandComplement(value), new DoubleDouble(value, 0));
  }

  static double computeArcTangent(double y, double x) {
    return refineAngle(StrictMath.atan2(y, x), new DoubleDouble(y, 0), new DoubleDouble(x, 0));
  }

  static double computeCubeRoot(double value) {
    if (value == 0 || !Double.isFinite(value)) {
      return value;
    }
    int exponent = Math.getExponent(value) / 3;
    double scaled = Math.scalb(value, -3 * exponent);
    double root = StrictMath.cbrt(scaled);
    double excess = new DoubleDouble(root, 0).multiply(root).multiply(root).add(-scaled).high;
    return Math.scalb(root - excess / (3 * root * root), exponent);
  }

  static double computeHyperbolicSine(double value) {
    return Math.abs(value) < MIN_HYPERBOLIC_ARGUMENT
        ? value
        : Math.copySign(averageExponentials(Math.abs(value), -1), value);
  }

  static double computeHyperbolicCosine(double value) {
    return averageExponentials(Math.abs(value), 1);
  }

  static double computeHyperbolicTangent(double value) {
    double magnitude = Math.abs(value);
    if (magnitude < MIN_HYPERBOLIC_ARGUMENT || Double.isNaN(value)) {
      return value;
    }
    if (magnitude > MAX_TWO_SIDED_EXPONENT) {
      return Math.signum(value);
    }
    DoubleDouble power = expandExponential(2 * value);
    return power.add(-1).multiply(DoubleDouble.divide(1, power.add(1))).high;
  }

  static double computeAreaSine(double value) {
    return Math.abs(value) < MIN_HYPERBOLIC_ARGUMENT
        ? value
        : Math.copySign(computeArea(Math.abs(value), 1), value);
  }

  /** Returns NaN outside the domain. */
  static double computeAreaCosine(double value) {
    return value < 1 ? Double.NaN : value == 1 ? 0 : computeArea(value, -1);
  }

  /** Returns NaN outside the domain. */
  static double computeAreaTangent(double value) {
    if (!(Math.abs(value) < 1)) {
      return Math.abs(value) == 1 ? value * Double.POSITIVE_INFINITY : Double.NaN;
    }
    return Math.abs(value) < MIN_HYPERBOLIC_ARGUMENT
        ? value
        : expandLogarithm(DoubleDouble.sumExactly(1, value))
                .add(expandLogarithm(DoubleDouble.sumExactly(1, -value)).multiply(-1))
                .high
            / 2;
  }

  /** Returns half of exp(magnitude) + sign * exp(-magnitude). */
  private static double averageExponentials(double magnitude, int sign) {
    if (magnitude <= MAX_TWO_SIDED_EXPONENT) {
      return expandExponential(magnitude).add(expandExponential(-magnitude).multiply(sign)).high
          / 2;
    }
    double estimate = StrictMath.cosh(magnitude);
    return Double.isFinite(estimate)
        ? roundExponential(LN_2.multiply(-1).add(magnitude))
        : estimate;
  }

  /** Returns ln(magnitude + sqrt(magnitude * magnitude + addend)). */
  private static double computeArea(double magnitude, int addend) {
    if (magnitude <= MAX_SQUARED_ARGUMENT) {
      return expandLogarithm(
              new DoubleDouble(magnitude, 0)
                  .multiply(magnitude)
                  .add(addend)
                  .computeSquareRoot()
                  .add(magnitude))
          .high;
    }
    return Double.isFinite(magnitude) ? expandLogarithm(magnitude).add(LN_2).high : magnitude;
  }

  private static DoubleDouble expandExponential(double value) {
    double exponent = Math.rint(value / LN_2.high);
    return evaluatePolynomial(EXP_COEFFICIENTS, LN_2.multiply(-exponent).add(value))
        .multiply(Math.scalb(1.0, (int) exponent));
  }

  /** Adds the angle that remains after rotating the point (x, y) back by {@code estimate}. */
  private static double refineAngle(double estimate, DoubleDouble y, DoubleDouble x) {
    if (!isReducible(estimate) || Math.abs(y.high) < 0x1p-900) {
      return estimate;
    }
    DoubleDouble sine = expandSine(estimate, 0);
    DoubleDouble cosine = expandSine(estimate, 1);
    double remainder =
        y.multiply(cosine).add(x.multiply(sine).multiply(-1)).high
            / (x.high * cosine.high + y.high * sine.high);
    return Double.isFinite(remainder) ? estimate + remainder : estimate;
  }

  /** Returns the square root of 1 - value * value, or NaN unless that is positive. */
  private static DoubleDouble expandComplement(double value) {
    return DoubleDouble.sumExactly(1, value)
        .multiply(DoubleDouble.sumExactly(1, -value))
        .computeSquareRoot();
  }

  private static boolean isReducible(double angle) {
    return isNormal(angle) && Math.abs(angle) < MAX_ANGLE;
  }

  /** Returns the sine of {@code angle} plus {@code quarterTurns}. */
  private static DoubleDouble expandSine(double angle, int quarterTurns) {
    double multiple = Math.rint(angle / HALF_PI_TERMS[0]);
    DoubleDouble reduced = new DoubleDouble(angle, 0);
    for (double term : HALF_PI_TERMS) {
      reduced = reduced.add(new DoubleDouble(term, 0).multiply(-multiple));
    }
    int quadrant = Math.floorMod((long) multiple + quarterTurns, 4);
    boolean isCosine = quadrant % 2 == 1;
    DoubleDouble negatedSquare = reduced.multiply(reduced).multiply(-1);
    DoubleDouble sum = new DoubleDouble(0, 0);
    for (int index = TERM_COUNT - (isCosine ? 2 : 1); index >= 0; index -= 2) {
      sum = sum.multiply(negatedSquare).add(EXP_COEFFICIENTS[index]);
    }
    return (isCosine ? sum : sum.multiply(reduced)).multiply(quadrant < 2 ? 1 : -1);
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

  private static DoubleDouble expandLogarithm(DoubleDouble value) {
    return expandLogarithm(value.high).add(value.low / value.high);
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
