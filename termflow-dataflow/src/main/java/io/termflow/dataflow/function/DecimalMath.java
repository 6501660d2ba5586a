package io.termflow.dataflow.function;

import io.termflow.core.budget.CancellationScope;
import io.termflow.dataflow.value.Numerics;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Numeric operations whose result scale PostgreSQL chooses to give 16 significant digits. */
final class DecimalMath {
  private static final int SIGNIFICANT_DIGITS = 16;

  private static final int GUARD_DIGITS = 25;
  private static final double LOG10_OF_E = 0.434294481903252;

  private DecimalMath() {}

  static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    return dividend.divide(divisor, chooseQuotientScale(dividend, divisor), RoundingMode.HALF_UP);
  }

  private static int chooseQuotientScale(BigDecimal dividend, BigDecimal divisor) {
    checkDivisor(divisor);
    int weight =
        getWeight(dividend)
            - getWeight(divisor)
            - (getFirstGroup(dividend) <= getFirstGroup(divisor) ? 1 : 0);
    return chooseScale(4 * weight, Math.max(dividend.scale(), divisor.scale()));
  }

  static BigDecimal divideTruncating(BigDecimal dividend, BigDecimal divisor) {
    checkDivisor(divisor);
    return dividend.divide(divisor, 0, RoundingMode.DOWN);
  }

  static BigDecimal computeSquareRoot(BigDecimal value) {
    TranscendentalFunctions.checkPower(
        value.signum() >= 0, "cannot take square root of a negative number");
    return computeSquareRoot(value, chooseScale(2 * getWeight(value) + 1, value.scale()));
  }

  /** Requires a {@code value} that is not negative. */
  static BigDecimal computeSquareRoot(BigDecimal value, int scale) {
    return new BigDecimal(value.movePointRight(2 * scale + 2).toBigInteger().sqrt(), scale + 1)
        .setScale(scale, RoundingMode.HALF_UP);
  }

  /** Returns null for too few values. As in PostgreSQL, a variance of zero has the scale 0. */
  static @Nullable BigDecimal computeVariance(
      long count, BigDecimal sum, BigDecimal squareSum, boolean isPopulation) {
    long freedomCount = isPopulation ? count : count - 1;
    if (freedomCount <= 0) {
      return null;
    }
    BigDecimal moment = squareSum.multiply(BigDecimal.valueOf(count)).subtract(sum.multiply(sum));
    return moment.signum() <= 0
        ? BigDecimal.ZERO
        : divide(moment, BigDecimal.valueOf(count).multiply(BigDecimal.valueOf(freedomCount)));
  }

  static BigDecimal computeExponential(BigDecimal exponent) {
    double digits = checkDigits(exponent.doubleValue() * LOG10_OF_E);
    int scale = chooseScale((int) digits, exponent.scale());
    return roundExponential(exponent, digits, scale);
  }

  static BigDecimal computeLogarithm(BigDecimal value) {
    int scale = chooseScale(estimateLogarithmExponent(value), value.scale());
    return approximateLogarithm(value, scale + GUARD_DIGITS).setScale(scale, RoundingMode.HALF_UP);
  }

  static BigDecimal computeLogarithm(BigDecimal base, BigDecimal value) {
    int baseExponent = estimateLogarithmExponent(base);
    int scale =
        chooseScale(
            estimateLogarithmExponent(value) - baseExponent, Math.max(base.scale(), value.scale()));
    checkDivisor(base.subtract(BigDecimal.ONE));
    int precision = scale + GUARD_DIGITS + 2 * Math.abs(baseExponent);
    return approximateLogarithm(value, precision)
        .divide(approximateLogarithm(base, precision), scale, RoundingMode.HALF_UP);
  }

  static BigDecimal computePower(BigDecimal base, BigDecimal exponent) {
    boolean isInteger = exponent.stripTrailingZeros().scale() <= 0;
    TranscendentalFunctions.checkPowerOperands(base.signum(), exponent.signum(), isInteger);
    boolean isSmallInteger = isInteger && exponent.toBigInteger().bitLength() < Integer.SIZE;
    int scale = chooseScale(0, isSmallInteger ? base.scale() : 0);
    if (isSmallInteger
        && Math.abs(exponent.longValue()) * base.precision() <= 4 * Numerics.MAX_DIGITS) {
      BigDecimal power = base.pow(Math.abs(exponent.intValue()));
      return exponent.signum() < 0
          ? BigDecimal.ONE.divide(power, scale, RoundingMode.HALF_UP)
          : power.setScale(scale, RoundingMode.HALF_UP);
    }
    if (base.signum() == 0) {
      return BigDecimal.valueOf(0, scale);
    }
    int precision = GUARD_DIGITS + exponent.precision();
    double digits =
        checkDigits(
            approximateLogarithm(base.abs(), precision).multiply(exponent).doubleValue()
                * LOG10_OF_E);
    scale =
        isSmallInteger
            ? scale
            : chooseScale((int) digits, Math.max(base.scale(), exponent.scale()));
    BigDecimal power =
        roundExponential(
            approximateLogarithm(base.abs(), precision + scale + Math.max(0, (int) digits))
                .multiply(exponent),
            digits,
            scale);
    return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? power.negate() : power;
  }

  /** Bounds the decimal exponent of a result. */
  private static double checkDigits(double digits) {
    if (digits > Numerics.MAX_DIGITS) {
      throw Numerics.createOverflow();
    }
    return Math.max(digits, -2 * Numerics.MAX_DIGITS);
  }

  /**
   * Returns e^{@code exponent}, which is near 10^{@code digits}, with {@code scale} fraction
   * digits.
   */
  private static BigDecimal roundExponential(BigDecimal exponent, double digits, int scale) {
    if (digits + scale < -2) {
      return BigDecimal.valueOf(0, scale);
    }
    // The series converges fast for a small exponent, and squaring undoes each halving.
    MathContext context = new MathContext((int) digits + scale + GUARD_DIGITS);
    int halvingCount = exponent.toBigInteger().bitLength() + 4;
    BigDecimal reduced = exponent.divide(BigDecimal.TWO.pow(halvingCount), context);
    BigDecimal sum = BigDecimal.ONE;
    BigDecimal term = BigDecimal.ONE;
    for (int index = 1;
        term.signum() != 0 && getExponent(term) > -context.getPrecision();
        index++) {
      CancellationScope.checkCurrent();
      term = term.multiply(reduced).divide(BigDecimal.valueOf(index), context);
      sum = sum.add(term, context);
    }
    for (int index = 0; index < halvingCount; index++) {
      sum = sum.multiply(sum, context);
    }
    return sum.setScale(scale, RoundingMode.HALF_UP);
  }

  /** Refines a double estimate by Halley's method, which triples the correct digits per step. */
  private static BigDecimal approximateLogarithm(BigDecimal value, int scale) {
    double digits = estimateLogarithm(value) * LOG10_OF_E;
    BigDecimal result = new BigDecimal(estimateLogarithm(value));
    for (int correctDigits = 10; correctDigits < scale; correctDigits *= 3) {
      BigDecimal power = roundExponential(result, digits, scale + 2 - (int) digits);
      result =
          result.add(
              value
                  .subtract(power)
                  .multiply(BigDecimal.TWO)
                  .divide(value.add(power), scale, RoundingMode.HALF_UP));
    }
    return result;
  }

  private static double estimateLogarithm(BigDecimal value) {
    int exponent = getExponent(value);
    return StrictMath.log(value.scaleByPowerOfTen(-exponent).doubleValue())
        + exponent * StrictMath.log(10);
  }

  /** Estimates the decimal exponent of the logarithm as PostgreSQL does. */
  private static int estimateLogarithmExponent(BigDecimal value) {
    TranscendentalFunctions.checkLogarithm(value.signum());
    BigDecimal distance = value.subtract(BigDecimal.ONE).abs();
    if (distance.compareTo(BigDecimal.valueOf(1, 1)) <= 0) {
      return distance.signum() == 0 ? 0 : getExponent(distance);
    }
    return (int) StrictMath.log10(Math.abs(estimateLogarithm(value)));
  }

  private static int getExponent(BigDecimal value) {
    return value.precision() - value.scale() - 1;
  }

  private static void checkDivisor(BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw LongKernels.createDivisionByZero();
    }
  }

  /** Returns the scale of a result whose first digit is near 10^{@code exponent}. */
  private static int chooseScale(int exponent, int minScale) {
    return Math.min(Math.max(SIGNIFICANT_DIGITS - exponent, minScale), Numerics.MAX_DIGITS);
  }

  /** Returns the exponent of the first digit in base 10000. */
  private static int getWeight(BigDecimal value) {
    return value.signum() == 0 ? 0 : Math.floorDiv(getExponent(value), 4);
  }

  private static int getFirstGroup(BigDecimal value) {
    return Math.abs(value.scaleByPowerOfTen(-4 * getWeight(value)).intValue());
  }
}
