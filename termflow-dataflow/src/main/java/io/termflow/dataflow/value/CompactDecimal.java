package io.termflow.dataflow.value;

import io.termflow.core.codec.ByteWriter;
import java.math.RoundingMode;

/**
 * A mutable decimal with an unscaled value of 128 bits, for arithmetic without allocation. A method
 * returns false, and leaves an unspecified value, if the operation would fail or its result might
 * not fit; the caller then uses BigDecimal.
 */
public final class CompactDecimal {
  /** The largest exponent of a power of ten that fits a long. */
  private static final int MAX_LONG_DIGITS = 18;

  /** Leaves room for the sum of two values, and for the square of a rounded root. */
  private static final int MAX_BITS = 124;

  private static final int QUOTIENT_DIGITS = 16;
  private static final int DOUBLE_DIGITS = 15;
  private static final int FRACTION_BITS = 52;

  /** The two's complement unscaled value: its high and its low half. */
  private final long[] halves = new long[2];

  private int scale;

  public void setValue(long unscaled, int newScale) {
    halves[0] = unscaled >> 63;
    halves[1] = unscaled;
    scale = newScale;
  }

  public void setValue(CompactDecimal other) {
    halves[0] = other.halves[0];
    halves[1] = other.halves[1];
    scale = other.scale;
  }

  /** Sets the value to one in the encoding of {@link Numerics}. */
  public boolean tryDecode(byte[] source, int start, int end) {
    scale = Numerics.getScale(source, end);
    return Numerics.tryDecodeUnscaled(source, start, end, scale, halves);
  }

  /** Sets the value to 15 significant digits of {@code value}, without trailing zeros. */
  public boolean tryConvertDouble(double value) {
    double magnitude = Math.abs(value);
    if (!(magnitude >= 1e-5 && magnitude < 1e14)) {
      setValue(0, 0);
      return value == 0;
    }
    int shift = FRACTION_BITS - Math.getExponent(magnitude);
    setValue(
        (long) Math.scalb(magnitude, shift),
        DOUBLE_DIGITS - 1 - (int) Math.floor(Math.log10(magnitude)));
    Numerics.appendZeros(halves, scale);
    long droppedBits =
        divideMagnitude(1L << (shift / 2)) | divideMagnitude(1L << ((shift - 1) / 2));
    long digits = halves[1] >> 1;
    long increment = halves[1] & (droppedBits == 0 ? digits : 1) & 1;
    setValue(value < 0 ? -(digits + increment) : digits + increment, scale);
    return Numerics.countDigits(digits) == DOUBLE_DIGITS && tryStripZeros();
  }

  public void encodeValue(ByteWriter output) {
    Numerics.encode(halves[0], halves[1], scale, output);
  }

  public int getScale() {
    return scale;
  }

  public int getSign() {
    return halves[0] < 0 ? -1 : (halves[0] | halves[1]) == 0 ? 0 : 1;
  }

  /** Returns the value with an error of a few units in the last place. */
  public double estimateValue() {
    return estimateExcess(0, 0) * Math.pow(10, -scale);
  }

  /** Returns the low half of the unscaled value. */
  public long getUnscaledLong() {
    return halves[1];
  }

  /** Returns the length of the unscaled value without its sign bit. */
  public int countBits() {
    return Numerics.countBits(halves[0], halves[1]);
  }

  /** Returns true only if the unscaled value has at most {@code precision} digits. */
  public boolean fitsPrecision(int precision) {
    return precision > MAX_LONG_DIGITS
        ? countBits() <= precision * 33 / 10
        : countBits() < Long.SIZE - 1 && Math.abs(halves[1]) < Numerics.getPowerOfTen(precision);
  }

  /** Multiplies by -1, 0 or 1. */
  public void multiplyBySign(int sign) {
    if (sign != 1) {
      Numerics.multiplyAndAdd(halves, sign, 0);
    }
  }

  /** Adds {@code sign} times {@code other}, which it overwrites. */
  public boolean tryAdd(CompactDecimal other, int sign) {
    int sumScale = Math.max(scale, other.scale);
    if (!tryRaiseScale(sumScale) || !other.tryRaiseScale(sumScale)) {
      return false;
    }
    other.multiplyBySign(sign);
    halves[1] += other.halves[1];
    halves[0] += other.halves[0] + (Long.compareUnsigned(halves[1], other.halves[1]) < 0 ? 1 : 0);
    return true;
  }

  /** {@code other} may be this object. */
  public boolean tryMultiply(CompactDecimal other) {
    scale += other.scale;
    if (countBits() + other.countBits() > MAX_BITS || scale > Numerics.MAX_DIGITS) {
      return false;
    }
    long factor = other.halves[1];
    if (other.countBits() > countBits()) {
      factor = halves[1];
      halves[0] = other.halves[0];
      halves[1] = other.halves[1];
    }
    Numerics.multiplyAndAdd(halves, factor, 0);
    return true;
  }

  /** Divides, with the scale that PostgreSQL chooses. */
  public boolean tryDivide(CompactDecimal other) {
    if (!other.fitsPrecision(MAX_LONG_DIGITS) || other.halves[1] == 0) {
      return false;
    }
    long divisor = Math.abs(other.halves[1]);
    int sign = getSign() * other.getSign();
    multiplyBySign(getSign());
    int quotientScale = chooseQuotientScale(divisor, other.scale);
    if (quotientScale > Numerics.MAX_DIGITS || !tryRaiseScale(quotientScale + other.scale)) {
      return false;
    }
    scale = quotientScale;
    long remainder = divideMagnitude(divisor);
    Numerics.multiplyAndAdd(halves, sign, 2 * remainder >= divisor ? sign : 0);
    return true;
  }

  /**
   * {@code mode} is HALF_UP, DOWN, FLOOR or CEILING. A negative scale rounds, and then becomes 0.
   */
  public boolean tryRound(int newScale, RoundingMode mode) {
    int sign = getSign();
    multiplyBySign(sign);
    boolean isInexact = false;
    boolean isUpperHalf = false;
    while (scale > newScale) {
      int digitCount = Math.min(scale - newScale, MAX_LONG_DIGITS);
      long remainder = divideMagnitude(Numerics.getPowerOfTen(digitCount));
      isInexact |= remainder != 0;
      isUpperHalf = 2 * remainder >= Numerics.getPowerOfTen(digitCount);
      scale -= digitCount;
    }
    boolean roundsUp =
        mode == RoundingMode.HALF_UP
            ? isUpperHalf
            : isInexact && mode == (sign < 0 ? RoundingMode.FLOOR : RoundingMode.CEILING);
    Numerics.multiplyAndAdd(halves, sign, roundsUp ? sign : 0);
    return tryRaiseScale(Math.max(0, newScale));
  }

  /** Removes the trailing zeros after the decimal point. */
  public boolean tryStripZeros() {
    if (countBits() >= Long.SIZE) {
      return false;
    }
    while (scale > 0 && halves[1] % 10 == 0) {
      setValue(halves[1] / 10, scale - 1);
    }
    return true;
  }

  /** Takes the square root, rounded to the current scale. */
  public boolean tryTakeSquareRoot() {
    int rootScale = scale;
    if (halves[0] < 0 || !tryRaiseScale(2 * scale)) {
      return false;
    }
    long root = (long) Math.sqrt(estimateExcess(0, 0));
    root += (long) (estimateExcess(root, root) / (2.0 * root + 1));
    // The nearest root has root * (root - 1) < value <= root * (root + 1).
    while (estimateExcess(root, root + 1) > 0) {
      root++;
    }
    while (root > 0 && estimateExcess(root, root - 1) <= 0) {
      root--;
    }
    setValue(root, rootScale);
    return true;
  }

  /** Returns the unscaled value minus a product; the sign of the result is exact. */
  private double estimateExcess(long left, long right) {
    long product = left * right;
    long low = halves[1] - product;
    long borrow = Long.compareUnsigned(halves[1], product) < 0 ? 1 : 0;
    return (halves[0] - Math.multiplyHigh(left, right) - borrow + (low >>> 63)) * 0x1p64 + low;
  }

  /** PostgreSQL estimates the quotient from the operands' first digits in base 10,000. */
  private int chooseQuotientScale(long divisor, int divisorScale) {
    long high = halves[0];
    long low = halves[1];
    int leadingScale = scale;
    for (; !fitsPrecision(MAX_LONG_DIGITS); leadingScale -= 12) {
      divideMagnitude(Numerics.getPowerOfTen(12));
    }
    long leading = halves[1];
    halves[0] = high;
    halves[1] = low;
    int weight =
        getWeight(leading, leadingScale)
            - getWeight(divisor, divisorScale)
            - (getFirstGroup(leading, leadingScale) <= getFirstGroup(divisor, divisorScale)
                ? 1
                : 0);
    return Math.max(QUOTIENT_DIGITS - 4 * weight, Math.max(scale, divisorScale));
  }

  private static int getWeight(long magnitude, int valueScale) {
    return magnitude == 0 ? 0 : (Numerics.countDigits(magnitude) - valueScale - 1) >> 2;
  }

  private static long getFirstGroup(long magnitude, int valueScale) {
    int droppedDigits = magnitude == 0 ? 0 : valueScale + 4 * getWeight(magnitude, valueScale);
    return droppedDigits <= 0
        ? magnitude * Numerics.getPowerOfTen(-droppedDigits)
        : magnitude / Numerics.getPowerOfTen(droppedDigits);
  }

  private boolean tryRaiseScale(int newScale) {
    if (countBits() + (newScale - scale) * 10 / 3 >= MAX_BITS) {
      return false;
    }
    Numerics.appendZeros(halves, newScale - scale);
    scale = newScale;
    return true;
  }

  /** Divides an unscaled value that is not negative by a positive one; returns the remainder. */
  private long divideMagnitude(long divisor) {
    long low = halves[1];
    if (halves[0] == 0 && low >= 0) {
      halves[1] = low / divisor;
    } else {
      halves[1] = divideWide(halves[0] % divisor, low, divisor);
      halves[0] /= divisor;
    }
    return low - halves[1] * divisor;
  }

  /** Returns an unsigned quotient, by long division in base 2^32; {@code high < divisor}. */
  private static long divideWide(long high, long low, long divisor) {
    int shift = Long.numberOfLeadingZeros(divisor);
    long normalized = divisor << shift;
    long remainder = high << shift | low >>> -shift;
    long quotient = 0;
    for (int digitShift = Integer.SIZE; digitShift >= 0; digitShift -= Integer.SIZE) {
      long digit =
          Math.min(Long.divideUnsigned(remainder, normalized >>> Integer.SIZE), 0xFFFF_FFFFL);
      long upper = (remainder >>> Integer.SIZE) - Math.unsignedMultiplyHigh(digit, normalized);
      long lower = remainder << Integer.SIZE | ((low << shift >>> digitShift) & 0xFFFF_FFFFL);
      upper -= Long.compareUnsigned(lower, digit * normalized) < 0 ? 1 : 0;
      // The estimate of the digit is at most 2 too large.
      for (remainder = lower - digit * normalized; upper < 0; digit--) {
        remainder += normalized;
        upper += Long.compareUnsigned(remainder, normalized) < 0 ? 1 : 0;
      }
      quotient = quotient << Integer.SIZE | digit;
    }
    return quotient;
  }
}
