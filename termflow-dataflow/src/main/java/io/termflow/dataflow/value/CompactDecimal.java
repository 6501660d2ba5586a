package io.termflow.dataflow.value;

import io.termflow.core.codec.ByteWriter;

/**
 * A mutable decimal of up to 34 digits, for arithmetic without allocation. A method returns false,
 * and leaves an unspecified value, if its result might not fit; the caller then uses BigDecimal.
 */
public final class CompactDecimal {
  /** The largest exponent of a power of ten that fits a long. */
  private static final int MAX_STEP_DIGITS = 18;

  /** The two's complement unscaled value: its high and its low half. */
  private final long[] halves = new long[2];

  private int scale;

  public void setValue(long unscaled, int newScale) {
    halves[0] = unscaled >> 63;
    halves[1] = unscaled;
    scale = newScale;
  }

  /** Sets the value to one in the encoding of {@link Numerics}. */
  public boolean tryDecode(byte[] source, int start, int end) {
    scale = Numerics.getScale(source, end);
    return Numerics.tryDecodeUnscaled(source, start, end, scale, halves);
  }

  public void encodeValue(ByteWriter output) {
    Numerics.encode(halves[0], halves[1], scale, output);
  }

  public int getScale() {
    return scale;
  }

  /** Returns the absolute unscaled value if it has fewer than 18 digits, and otherwise -1. */
  public long getSmallMagnitude() {
    long magnitude = Math.abs(halves[1]);
    return countBits() < Long.SIZE - 1 && magnitude < Numerics.getPowerOfTen(MAX_STEP_DIGITS - 1)
        ? magnitude
        : -1;
  }

  /** Adds {@code sign} times {@code other}, which it overwrites. */
  public boolean tryAdd(CompactDecimal other, int sign) {
    int sumScale = Math.max(scale, other.scale);
    if (!tryRaiseScale(sumScale) || !other.tryRaiseScale(sumScale)) {
      return false;
    }
    Numerics.multiplyAndAdd(other.halves, sign, 0);
    halves[1] += other.halves[1];
    halves[0] += other.halves[0] + (Long.compareUnsigned(halves[1], other.halves[1]) < 0 ? 1 : 0);
    return true;
  }

  public boolean tryMultiply(CompactDecimal other) {
    scale += other.scale;
    if (countBits() + other.countBits() > Numerics.MAX_COMPACT_BITS
        || scale > Numerics.MAX_DIGITS) {
      return false;
    }
    long factor = other.halves[1];
    if (other.countBits() > countBits()) {
      factor = halves[1];
      System.arraycopy(other.halves, 0, halves, 0, halves.length);
    }
    Numerics.multiplyAndAdd(halves, factor, 0);
    return true;
  }

  /**
   * Divides and rounds half up. Both operands have a {@link #getSmallMagnitude}, the divisor is not
   * 0, and {@code quotientScale} is at least the scale of the dividend.
   */
  public boolean tryDivide(CompactDecimal other, int quotientScale) {
    long divisor = Math.abs(other.halves[1]);
    long sign = ((halves[1] ^ other.halves[1]) >> 63) | 1;
    long remainder = Math.abs(halves[1]) % divisor;
    int remainingDigits = quotientScale - scale + other.scale;
    setValue(Math.abs(halves[1]) / divisor, quotientScale);
    if (!canAppendDigits(remainingDigits)) {
      return false;
    }
    int stepDigits = MAX_STEP_DIGITS - Numerics.countDigits(divisor);
    for (; remainingDigits > 0; remainingDigits -= stepDigits) {
      long power = Numerics.getPowerOfTen(Math.min(stepDigits, remainingDigits));
      Numerics.multiplyAndAdd(halves, power, remainder * power / divisor);
      remainder = remainder * power % divisor;
    }
    Numerics.multiplyAndAdd(halves, sign, 2 * remainder >= divisor ? sign : 0);
    return true;
  }

  private boolean tryRaiseScale(int newScale) {
    if (!canAppendDigits(newScale - scale)) {
      return false;
    }
    Numerics.appendZeros(halves, newScale - scale);
    scale = newScale;
    return true;
  }

  private boolean canAppendDigits(int digitCount) {
    return countBits() + digitCount * 10 / 3 < Numerics.MAX_COMPACT_BITS;
  }

  private int countBits() {
    return Numerics.countBits(halves[0], halves[1]);
  }
}
