package io.termflow.dataflow.function;

import io.termflow.dataflow.value.Numerics;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Numeric operations whose result scale PostgreSQL chooses to give 16 significant digits. */
final class DecimalMath {
  private static final int SIGNIFICANT_DIGITS = 16;

  private DecimalMath() {}

  static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    checkDivisor(divisor);
    int weight =
        getWeight(dividend)
            - getWeight(divisor)
            - (getFirstGroup(dividend) <= getFirstGroup(divisor) ? 1 : 0);
    return dividend.divide(
        divisor,
        chooseScale(4 * weight, Math.max(dividend.scale(), divisor.scale())),
        RoundingMode.HALF_UP);
  }

  static BigDecimal divideTruncating(BigDecimal dividend, BigDecimal divisor) {
    checkDivisor(divisor);
    return dividend.divide(divisor, 0, RoundingMode.DOWN);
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
    return value.signum() == 0 ? 0 : Math.floorDiv(value.precision() - value.scale() - 1, 4);
  }

  private static int getFirstGroup(BigDecimal value) {
    return Math.abs(value.scaleByPowerOfTen(-4 * getWeight(value)).intValue());
  }
}
