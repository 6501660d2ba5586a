package io.termflow.dataflow.value;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVectorBuilder;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/** The binary format is a digit count, weight, sign, display scale and digits in base 10000. */
final class NumericFormat extends ValueFormat {
  private static final int NEGATIVE_SIGN = 0x4000;
  private static final int HEADER_LENGTH = 8;

  /** This many digits fit a long also when they are padded to whole groups. */
  private static final int MAX_SHORT_PRECISION = 15;

  private final boolean isLong;
  private final int scale;

  NumericFormat(DataType type) {
    super(type);
    isLong = type.isLong();
    scale = Math.max(0, type.scale());
  }

  @Override
  public void parseText(byte[] source, int start, int end, VectorBuilder builder) {
    boolean isNegative = start < end && source[start] == '-';
    int firstDigit = isNegative ? start + 1 : start;
    long decimal = DigitWords.parseDecimal(source, firstDigit, end);
    if (decimal != DigitWords.NO_VALUE) {
      long unscaled = DigitWords.getUnscaled(decimal);
      appendUnscaled(isNegative ? -unscaled : unscaled, DigitWords.getScale(decimal), builder);
      return;
    }
    int position = firstDigit;
    int point = -1;
    long digits = 0;
    for (; position < end; position++) {
      int digit = source[position] - '0';
      if (digit >= 0 && digit <= 9) {
        digits = digits * 10 + digit;
      } else if (digit == '.' - '0' && point < 0) {
        point = position;
      } else {
        break;
      }
    }
    int digitCount = end - firstDigit - (point < 0 ? 0 : 1);
    if (position == end && digitCount > 0 && digitCount <= DataType.MAX_LONG_PRECISION) {
      appendUnscaled(isNegative ? -digits : digits, point < 0 ? 0 : end - point - 1, builder);
    } else {
      builder.appendValue(
          Numerics.toValue(Numerics.parseDecimal(Utf8.decode(source, start, end)), type));
    }
  }

  /** Most values of a column are unsigned and have the type's scale. */
  @Override
  public int parseTexts(byte[] source, int[] starts, int[] ends, int count, VectorBuilder builder) {
    if (!(builder instanceof LongVectorBuilder longs)) {
      return super.parseTexts(source, starts, ends, count, builder);
    }
    long limit = Numerics.getPowerOfTen(type.precision());
    int nullCount = 0;
    for (int index = 0; index < count; index++) {
      if (starts[index] < 0) {
        longs.appendNull();
        nullCount++;
        continue;
      }
      long unscaled = DigitWords.parseFixedPoint(source, starts[index], ends[index], scale);
      if (unscaled != DigitWords.NO_VALUE && unscaled < limit) {
        longs.appendLong(unscaled);
      } else {
        parseText(source, starts[index], ends[index], longs);
      }
    }
    return nullCount;
  }

  @Override
  public void parseBinary(byte[] source, int start, int end, VectorBuilder builder) {
    int groupCount = end - start < HEADER_LENGTH ? 0 : BigEndian.getShort(source, start) & 0xFFFF;
    BigEndian.checkLength(end - start, HEADER_LENGTH + 2 * groupCount, type);
    int groupScale = 4 * (groupCount - 1 - BigEndian.getShort(source, start + 2));
    int sign = BigEndian.getShort(source, start + 4);
    int displayScale = BigEndian.getShort(source, start + 6);
    if (sign != 0 && sign != NEGATIVE_SIGN) {
      throw TermflowException.createUnsupported("numeric NaN or infinity");
    }
    if (displayScale < 0
        || displayScale > Numerics.MAX_DIGITS
        || groupCount > Numerics.MAX_DIGITS
        || Math.abs(groupScale) > 2 * Numerics.MAX_DIGITS) {
      throw Numerics.createOverflow();
    }
    if (isLong
        && groupCount <= 4
        && groupScale >= 0
        && groupScale <= 16
        && groupScale - displayScale < 4) {
      long digits = 0;
      for (int position = start + HEADER_LENGTH; position < end; position += 2) {
        digits = digits * 10_000 + readGroup(source, position);
      }
      int hiddenCount = Math.max(0, groupScale - displayScale);
      appendUnscaled(
          (sign == 0 ? digits : -digits) / Numerics.getPowerOfTen(hiddenCount),
          groupScale - hiddenCount,
          builder);
      return;
    }
    BigInteger digits = BigInteger.ZERO;
    for (int position = start + HEADER_LENGTH; position < end; position += 2) {
      digits =
          digits
              .multiply(BigInteger.valueOf(10_000))
              .add(BigInteger.valueOf(readGroup(source, position)));
    }
    builder.appendValue(
        Numerics.toValue(
            new BigDecimal(sign == 0 ? digits : digits.negate(), groupScale)
                .setScale(displayScale, RoundingMode.DOWN),
            type));
  }

  @Override
  public void formatText(Vector vector, int row, ByteWriter output) {
    if (!isLong) {
      Utf8.write(getDecimal(vector, row).toPlainString(), output);
      return;
    }
    long value = getLong(vector, row);
    if (value < 0) {
      output.writeByte('-');
    }
    writeDigits(Math.abs(value) / Numerics.getPowerOfTen(scale), 1, output);
    if (scale > 0) {
      output.writeByte('.');
      writeDigits(Math.abs(value) % Numerics.getPowerOfTen(scale), scale, output);
    }
  }

  @Override
  public void formatBinary(Vector vector, int row, ByteWriter output) {
    BigDecimal value = getDecimal(vector, row);
    if (value.precision() <= MAX_SHORT_PRECISION && value.scale() >= 0) {
      formatShortBinary(value.scaleByPowerOfTen(value.scale()).longValue(), value.scale(), output);
      return;
    }
    BigDecimal stripped = value.abs().stripTrailingZeros();
    int fractionGroupCount = Math.ceilDiv(stripped.scale(), 4);
    String digits =
        value.signum() == 0
            ? ""
            : stripped.scaleByPowerOfTen(4 * fractionGroupCount).toPlainString();
    int groupCount = Math.ceilDiv(digits.length(), 4);
    writeHeader(groupCount, fractionGroupCount, value.signum() < 0, value.scale(), output);
    for (int end = digits.length() - 4 * (groupCount - 1); end <= digits.length(); end += 4) {
      BigEndian.writeInteger(Integer.parseInt(digits, Math.max(0, end - 4), end, 10), 2, output);
    }
  }

  private static void formatShortBinary(long unscaled, int displayScale, ByteWriter output) {
    int fractionGroupCount = Math.ceilDiv(displayScale, 4);
    long digits =
        Math.abs(unscaled) * Numerics.getPowerOfTen(4 * fractionGroupCount - displayScale);
    for (; digits != 0 && digits % 10_000 == 0; digits /= 10_000) {
      fractionGroupCount--;
    }
    int groupCount = digits == 0 ? 0 : Math.ceilDiv(Numerics.countDigits(digits), 4);
    writeHeader(groupCount, fractionGroupCount, unscaled < 0, displayScale, output);
    for (int group = groupCount - 1; group >= 0; group--) {
      BigEndian.writeInteger(digits / Numerics.getPowerOfTen(4 * group) % 10_000, 2, output);
    }
  }

  private static void writeHeader(
      int groupCount,
      int fractionGroupCount,
      boolean isNegative,
      int displayScale,
      ByteWriter output) {
    BigEndian.writeInteger(groupCount, 2, output);
    BigEndian.writeInteger(groupCount == 0 ? 0 : groupCount - fractionGroupCount - 1, 2, output);
    BigEndian.writeInteger(isNegative ? NEGATIVE_SIGN : 0, 2, output);
    BigEndian.writeInteger(displayScale, 2, output);
  }

  private static int readGroup(byte[] source, int position) {
    int group = BigEndian.getShort(source, position);
    if (group < 0 || group > 9999) {
      throw new TermflowException(
          SqlState.INVALID_BINARY_REPRESENTATION,
          "invalid digit " + group + " in external \"numeric\" value");
    }
    return group;
  }

  private void appendUnscaled(long unscaled, int inputScale, VectorBuilder builder) {
    int shift = scale - inputScale;
    if (isLong
        && shift >= 0
        && Math.abs(unscaled) < Numerics.getPowerOfTen(type.precision() - shift)) {
      ((LongVectorBuilder) builder).appendLong(unscaled * Numerics.getPowerOfTen(shift));
    } else {
      builder.appendValue(Numerics.toValue(BigDecimal.valueOf(unscaled, inputScale), type));
    }
  }

  private BigDecimal getDecimal(Vector vector, int row) {
    return vector instanceof BytesVector bytes
        ? Numerics.decode(bytes.dictionary().data(), bytes.getStart(row), bytes.getEnd(row))
        : BigDecimal.valueOf(getLong(vector, row), scale);
  }
}
