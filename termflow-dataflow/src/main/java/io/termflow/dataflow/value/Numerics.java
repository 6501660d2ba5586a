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
  private static final byte NEGATIVE = 1;
  private static final byte ZERO = 2;
  private static final byte POSITIVE = 3;
  private static final int EXPONENT_BIAS = 0x4000;
  private static final int HEADER_LENGTH = 3;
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
      encodeDigits(BigDecimal.valueOf(unscaled, scale), output);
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
      byte[] target = output.getBuffer();
      for (int index = pairCount - 1; index >= 0; index--, magnitude /= 100) {
        target[start + index] = (byte) ((magnitude % 100 + 1) ^ mask);
      }
    }
    BigEndian.writeInteger(scale, SCALE_LENGTH, output);
  }

  /** Appends the encoding of a two's complement 128-bit unscaled value with {@code scale}. */
  public static void encode(long high, long low, int scale, ByteWriter output) {
    if (high == low >> 63) {
      encode(low, scale, output);
    } else {
      encodeDigits(
          new BigDecimal(
              new BigInteger(ByteBuffer.allocate(16).putLong(high).putLong(low).array()), scale),
          output);
    }
  }

  /** Appends the encoding of {@code value}; a negative scale becomes 0. */
  public static void encode(BigDecimal value, ByteWriter output) {
    BigDecimal checked = checkRange(value);
    if (checked.precision() <= DataType.MAX_LONG_PRECISION) {
      encode(checked.scaleByPowerOfTen(checked.scale()).longValue(), checked.scale(), output);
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
    if (source[start] == ZERO || getExponent(source, start) + scale < DataType.MAX_LONG_PRECISION) {
      result[1] = decodeLong(source, start, end, scale);
      result[0] = result[1] >> 63;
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

  /** Returns the digits of {@code magnitude}, followed by a zero. */
  private static String formatDigits(BigInteger magnitude) {
    if (magnitude.bitLength() < Long.SIZE) {
      return magnitude.longValue() + "0";
    }
    if (magnitude.bitLength() > 92) {
      return magnitude + "0";
    }
    // Divides by 10^9 in two steps of 32 bits.
    long divisor = POWERS_OF_TEN[9];
    long high = magnitude.shiftRight(Integer.SIZE).longValue();
    long low = ((high % divisor) << Integer.SIZE) | Integer.toUnsignedLong(magnitude.intValue());
    return (((high / divisor) << Integer.SIZE) + low / divisor)
        + Long.toString(10 * (divisor + low % divisor)).substring(1);
  }

  private static void encodeDigits(BigDecimal value, ByteWriter output) {
    String digits = formatDigits(value.unscaledValue().abs());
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
    output.writeByte(mask == 0 ? POSITIVE : NEGATIVE);
    BigEndian.writeInteger((exponent + EXPONENT_BIAS) ^ mask, 2, output);
    int start = output.reserveBytes(pairCount);
    output.writeByte(mask);
    return start;
  }
}
