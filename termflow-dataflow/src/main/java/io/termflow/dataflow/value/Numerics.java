package io.termflow.dataflow.value;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;

/**
 * The BYTES encoding of numeric values: a sign byte; unless the value is zero, the count of digits
 * before the decimal point (2 bytes, biased), the significant digits in pairs (each plus 1) and a
 * zero byte, all inverted for a negative value; then the display scale (2 bytes). A value of a type
 * with a scale has exactly that display scale. NaN and the infinities have no encoding.
 */
public final class Numerics {
  /** The limit on the digits before the decimal point, and on those after it. */
  public static final int MAX_DIGITS = 1000;

  static final int SCALE_LENGTH = 2;

  /** An unscaled value of this many bits has at most 35 digits, and needs no BigInteger. */
  static final int MAX_COMPACT_BITS = 116;

  private static final int MAX_COMPACT_DIGITS = 34;
  private static final byte NEGATIVE = 1;
  private static final byte ZERO = 2;
  private static final byte POSITIVE = 3;
  private static final int EXPONENT_BIAS = 0x4000;
  private static final int HEADER_LENGTH = 3;
  private static final long BILLION = 1_000_000_000;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(19).toArray();

  private Numerics() {}

  /** Returns 10 to the power of {@code exponent}, which is from 0 to 18. */
  public static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** Returns the count of decimal digits of {@code magnitude}, which is not negative; 0 for 0. */
  public static int countDigits(long magnitude) {
    int estimate = ((64 - Long.numberOfLeadingZeros(magnitude)) * 1233) >>> 12;
    return magnitude >= POWERS_OF_TEN[estimate] ? estimate + 1 : estimate;
  }

  /** Appends the encoding of {@code unscaled} / 10^{@code scale}. */
  public static void encode(long unscaled, int scale, ByteWriter output) {
    long magnitude = Math.abs(unscaled);
    if (magnitude < 0 || magnitude >= POWERS_OF_TEN[18]) {
      encodeCompact(unscaled >> 63, unscaled, scale, output);
      return;
    }
    if (magnitude == 0) {
      output.writeByte(ZERO);
    } else {
      int digitCount = countDigits(magnitude);
      int pairCount = (digitCount + 1) / 2;
      magnitude *= 1 + 9 * (digitCount & 1);
      for (; magnitude % 100 == 0; magnitude /= 100) {
        pairCount--;
      }
      int mask = (int) (unscaled >> 63);
      int start = writeFrame(mask, digitCount - scale, pairCount, output);
      writePairs(magnitude, mask, output.getBuffer(), start, pairCount);
    }
    BigEndian.writeInteger(scale, SCALE_LENGTH, output);
  }

  /** Appends the encoding of a two's complement 128-bit unscaled value with {@code scale}. */
  public static void encode(long high, long low, int scale, ByteWriter output) {
    if (high == low >> 63) {
      encode(low, scale, output);
    } else if (countBits(high, low) <= MAX_COMPACT_BITS) {
      encodeCompact(high, low, scale, output);
    } else {
      encodeDigits(toDecimal(high, low, scale), output);
    }
  }

  /** Appends the encoding of {@code value}; a negative scale becomes 0. */
  public static void encode(BigDecimal value, ByteWriter output) {
    BigDecimal checked = checkRange(value);
    if (checked.precision() <= DataType.MAX_LONG_PRECISION) {
      encode(checked.scaleByPowerOfTen(checked.scale()).longValue(), checked.scale(), output);
    } else if (checked.precision() <= MAX_COMPACT_DIGITS) {
      BigInteger unscaled = checked.unscaledValue();
      encodeCompact(
          unscaled.shiftRight(Long.SIZE).longValue(),
          unscaled.longValue(),
          checked.scale(),
          output);
    } else {
      encodeDigits(checked, output);
    }
  }

  public static byte[] encode(BigDecimal value) {
    ByteWriter output = new ByteWriter(24);
    encode(value, output);
    return output.toByteArray();
  }

  /** Returns the display scale of the encoded value that ends at {@code end}. */
  public static int getScale(byte[] source, int end) {
    return BigEndian.getShort(source, end - SCALE_LENGTH);
  }

  public static BigDecimal decode(byte[] source, int start, int end) {
    int scale = getScale(source, end);
    if (source[start] == ZERO || getExponent(source, start) + scale < DataType.MAX_LONG_PRECISION) {
      return BigDecimal.valueOf(decodeLong(source, start, end, scale), scale);
    }
    long[] halves = new long[2];
    if (tryDecodeUnscaled(source, start, end, scale, halves)) {
      return toDecimal(halves[0], halves[1], scale);
    }
    int mask = source[start] == NEGATIVE ? -1 : 0;
    char[] digits = new char[2 * (end - start - HEADER_LENGTH - 1 - SCALE_LENGTH)];
    for (int index = 0; index < digits.length; index += 2) {
      int pair = (source[start + HEADER_LENGTH + index / 2] ^ mask) - 1;
      digits[index] = (char) ('0' + pair / 10);
      digits[index + 1] = (char) ('0' + pair % 10);
    }
    BigDecimal magnitude =
        new BigDecimal(digits)
            .scaleByPowerOfTen(getExponent(source, start) - digits.length)
            .setScale(scale, RoundingMode.UNNECESSARY);
    return mask == 0 ? magnitude : magnitude.negate();
  }

  /**
   * Stores the value times 10^{@code scale} in {@code result[0]} (high half) and {@code result[1]}.
   * {@code scale} is at least the value's own. Fails if the result needs more than 128 bits.
   */
  public static void decodeUnscaled(byte[] source, int start, int end, int scale, long[] result) {
    if (tryDecodeUnscaled(source, start, end, scale, result)) {
      return;
    }
    BigInteger unscaled =
        decode(source, start, end).setScale(scale, RoundingMode.UNNECESSARY).unscaledValue();
    if (unscaled.bitLength() > 127) {
      throw createOverflow();
    }
    result[0] = unscaled.shiftRight(64).longValue();
    result[1] = unscaled.longValue();
  }

  /** Like {@link #decodeUnscaled}, but returns false for a result of over 34 digits. */
  static boolean tryDecodeUnscaled(byte[] source, int start, int end, int scale, long[] result) {
    int remainingDigits = source[start] == ZERO ? 0 : getExponent(source, start) + scale;
    if (remainingDigits < DataType.MAX_LONG_PRECISION) {
      result[1] = decodeLong(source, start, end, scale);
      result[0] = result[1] >> 63;
      return true;
    }
    if (remainingDigits > MAX_COMPACT_DIGITS) {
      return false;
    }
    int mask = source[start] == NEGATIVE ? -1 : 0;
    result[0] = result[1] = 0;
    for (int position = start + HEADER_LENGTH;
        position < end - SCALE_LENGTH - 1;
        position++, remainingDigits -= 2) {
      int pair = ((source[position] ^ mask) - 1) * (mask | 1);
      multiplyAndAdd(
          result, remainingDigits > 1 ? 100 : 10, remainingDigits > 1 ? pair : pair / 10);
    }
    appendZeros(result, remainingDigits);
    return true;
  }

  /** Updates the high and the low half of a two's complement 128-bit value. */
  static void multiplyAndAdd(long[] halves, long factor, long addend) {
    long low = halves[1] * factor;
    long high = (halves[0] + (halves[1] >>> 63)) * factor + Math.multiplyHigh(halves[1], factor);
    halves[1] = low + addend;
    halves[0] = high + (addend >> 63) + (Long.compareUnsigned(halves[1], low) < 0 ? 1 : 0);
  }

  /** Multiplies a 128-bit value by 10^{@code digitCount}, if that count is positive. */
  static void appendZeros(long[] halves, int digitCount) {
    int maxStep = POWERS_OF_TEN.length - 1;
    for (int remaining = digitCount; remaining > 0; remaining -= maxStep) {
      multiplyAndAdd(halves, POWERS_OF_TEN[Math.min(remaining, maxStep)], 0);
    }
  }

  /** Returns the length of a two's complement 128-bit value without its sign bit. */
  static int countBits(long high, long low) {
    long sign = high >> 63;
    return high == sign
        ? Long.SIZE - Long.numberOfLeadingZeros(low ^ sign)
        : 2 * Long.SIZE - Long.numberOfLeadingZeros(high ^ sign);
  }

  /** Returns a value of an integer or numeric {@code type}. */
  public static BigDecimal fromValue(Value value, DataType type) {
    return type.isLong()
        ? BigDecimal.valueOf(value.getLong(), Math.max(0, type.scale()))
        : decode(value.getBytes(), 0, value.getBytes().length);
  }

  /** Returns {@code value} as a value of the numeric {@code type}; see {@link #fitType}. */
  public static Value toValue(BigDecimal value, DataType type) {
    BigDecimal fitted = fitType(value, type);
    return type.isLong()
        ? Value.of(fitted.scaleByPowerOfTen(fitted.scale()).longValue())
        : Value.of(encode(fitted));
  }

  /** Rounds {@code value} to the scale of {@code type}, and fails if it exceeds the precision. */
  public static BigDecimal fitType(BigDecimal value, DataType type) {
    if (type.precision() < 0) {
      return value;
    }
    BigDecimal rounded = value.setScale(Math.max(0, type.scale()), RoundingMode.HALF_UP);
    if (rounded.precision() > type.precision()) {
      throw new TermflowException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "numeric field overflow: " + value.toPlainString() + " does not fit type " + type);
    }
    return rounded;
  }

  /** Parses PostgreSQL's numeric input syntax. The result's scale is at least 0. */
  public static BigDecimal parseDecimal(String text) {
    String trimmed = text.trim();
    if (trimmed.length() > 4 * MAX_DIGITS) {
      throw createOverflow();
    }
    try {
      if (trimmed.chars().allMatch(character -> character < 128)) {
        return checkRange(new BigDecimal(trimmed));
      }
    } catch (NumberFormatException e) {
      if (trimmed.matches("(?i)nan|[+-]?inf(inity)?")) {
        throw TermflowException.createUnsupported("numeric value \"" + trimmed + "\"");
      }
    }
    throw new TermflowException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type numeric: \"" + text + "\"");
  }

  public static TermflowException createOverflow() {
    return new TermflowException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
  }

  private static BigDecimal checkRange(BigDecimal value) {
    if (value.scale() > MAX_DIGITS || (long) value.precision() - value.scale() > MAX_DIGITS) {
      throw createOverflow();
    }
    return value.scale() < 0 ? value.setScale(0, RoundingMode.UNNECESSARY) : value;
  }

  private static int getExponent(byte[] source, int start) {
    return (BigEndian.getShort(source, start + 1) ^ (source[start] == NEGATIVE ? -1 : 0))
        - EXPONENT_BIAS;
  }

  /** Returns the value times 10^{@code scale}, which has at most 17 digits. */
  private static long decodeLong(byte[] source, int start, int end, int scale) {
    if (source[start] == ZERO) {
      return 0;
    }
    int mask = source[start] == NEGATIVE ? -1 : 0;
    int shift = getExponent(source, start) + scale;
    long magnitude = 0;
    for (int position = start + HEADER_LENGTH;
        position < end - SCALE_LENGTH - 1;
        position++, shift -= 2) {
      magnitude = magnitude * 100 + (source[position] ^ mask) - 1;
    }
    magnitude = shift < 0 ? magnitude / 10 : magnitude * POWERS_OF_TEN[shift];
    return (magnitude ^ mask) - mask;
  }

  private static BigDecimal toDecimal(long high, long low, int scale) {
    return new BigDecimal(
        new BigInteger(ByteBuffer.allocate(16).putLong(high).putLong(low).array()), scale);
  }

  /** Encodes an unscaled value of 19 to 35 digits, as its last 18 digits and the others. */
  private static void encodeCompact(long high, long low, int scale, ByteWriter output) {
    int mask = (int) (high >> 63);
    long upperHigh = (high ^ mask) + (mask != 0 && low == 0 ? 1 : 0);
    long upper = (low ^ mask) - mask;
    long lower = 0;
    // Divides twice by 10^9, in steps of 32 bits.
    for (long factor = 1; factor <= BILLION; factor *= BILLION) {
      long middle = (upperHigh % BILLION) << Integer.SIZE | upper >>> Integer.SIZE;
      long last = (middle % BILLION) << Integer.SIZE | Integer.toUnsignedLong((int) upper);
      upperHigh /= BILLION;
      upper = (middle / BILLION) << Integer.SIZE | (last / BILLION);
      lower += last % BILLION * factor;
    }
    int upperDigitCount = countDigits(upper);
    if (upperDigitCount % 2 == 1) {
      upper = 10 * upper + lower / POWERS_OF_TEN[17];
      lower = lower % POWERS_OF_TEN[17] * 10;
    }
    int upperPairCount = (upperDigitCount + 1) / 2;
    int start = writeFrame(mask, upperDigitCount + 18 - scale, upperPairCount + 9, output);
    byte[] target = output.getBuffer();
    writePairs(upper, mask, target, start, upperPairCount);
    writePairs(lower, mask, target, start + upperPairCount, 9);
    int end = start + upperPairCount + 9;
    while (target[end - 1] == (byte) (1 ^ mask)) {
      end--;
    }
    output.truncate(end);
    output.writeByte(mask);
    BigEndian.writeInteger(scale, SCALE_LENGTH, output);
  }

  private static void writePairs(long digits, int mask, byte[] target, int start, int pairCount) {
    long remaining = digits;
    for (int index = pairCount - 1; index >= 0; index--, remaining /= 100) {
      target[start + index] = (byte) ((remaining % 100 + 1) ^ mask);
    }
  }

  private static void encodeDigits(BigDecimal value, ByteWriter output) {
    String digits = value.unscaledValue().abs() + "0";
    int digitCount = digits.length() - 1;
    while (digits.charAt(digitCount - 1) == '0') {
      digitCount--;
    }
    int mask = value.signum() >> 1;
    int pairCount = (digitCount + 1) / 2;
    int start = writeFrame(mask, digits.length() - 1 - value.scale(), pairCount, output);
    for (int index = 0; index < pairCount; index++) {
      int pair = (digits.charAt(2 * index) - '0') * 10 + digits.charAt(2 * index + 1) - '0';
      output.getBuffer()[start + index] = (byte) ((pair + 1) ^ mask);
    }
    BigEndian.writeInteger(value.scale(), SCALE_LENGTH, output);
  }

  /**
   * Appends the header, space for the digit pairs and the terminator; returns the first pair's
   * index.
   */
  private static int writeFrame(int mask, int exponent, int pairCount, ByteWriter output) {
    int position = output.reserveBytes(HEADER_LENGTH + pairCount + 1);
    byte[] target = output.getBuffer();
    target[position] = mask == 0 ? POSITIVE : NEGATIVE;
    target[position + 1] = (byte) (((exponent + EXPONENT_BIAS) ^ mask) >> Byte.SIZE);
    target[position + 2] = (byte) ((exponent + EXPONENT_BIAS) ^ mask);
    target[position + HEADER_LENGTH + pairCount] = (byte) mask;
    return position + HEADER_LENGTH;
  }
}
