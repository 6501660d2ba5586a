package io.termflow.dataflow.value;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import ch.randelshofer.fastdoubleparser.JavaFloatParser;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.LongVectorBuilder;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;

/** Parses with correct rounding, and prints the shortest text that parses to the same value. */
final class FloatFormat extends ValueFormat {
  /** Integers with this many digits and their powers of ten are exact doubles. */
  private static final int EXACT_DIGITS = 15;

  private final boolean isReal;

  FloatFormat(DataType type) {
    super(type);
    isReal = type.kind() == TypeKind.REAL;
  }

  @Override
  public void parseText(byte[] source, int start, int end, VectorBuilder builder) {
    boolean isNegative = start < end && source[start] == '-';
    int firstDigit = isNegative ? start + 1 : start;
    long decimal = isReal ? DigitWords.NO_VALUE : DigitWords.parseDecimal(source, firstDigit, end);
    if (decimal != DigitWords.NO_VALUE) {
      double magnitude =
          (double) DigitWords.getUnscaled(decimal)
              / Numerics.getPowerOfTen(DigitWords.getScale(decimal));
      ((LongVectorBuilder) builder)
          .appendLong(Double.doubleToRawLongBits(isNegative ? -magnitude : magnitude));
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
    double value;
    if (position < end || digitCount == 0 || digitCount > 30) {
      value = parseGeneral(source, start, end);
    } else if (isReal || digitCount > EXACT_DIGITS) {
      value = parseNumber(source, start, end);
    } else {
      value = (double) digits / Numerics.getPowerOfTen(point < 0 ? 0 : end - point - 1);
      value = isNegative ? -value : value;
    }
    ((LongVectorBuilder) builder).appendLong(Double.doubleToRawLongBits(value));
  }

  /** Most values of a column are unsigned and have as many decimals as the one before. */
  @Override
  public int parseTexts(byte[] source, int[] starts, int[] ends, int count, VectorBuilder builder) {
    if (isReal) {
      return super.parseTexts(source, starts, ends, count, builder);
    }
    LongVectorBuilder longs = (LongVectorBuilder) builder;
    int nullCount = 0;
    int scale = 0;
    for (int index = 0; index < count; index++) {
      if (starts[index] < 0) {
        longs.appendNull();
        nullCount++;
        continue;
      }
      long unscaled = DigitWords.parseFixedPoint(source, starts[index], ends[index], scale);
      if (unscaled == DigitWords.NO_VALUE) {
        long decimal = DigitWords.parseDecimal(source, starts[index], ends[index]);
        if (decimal == DigitWords.NO_VALUE) {
          parseText(source, starts[index], ends[index], longs);
          continue;
        }
        unscaled = DigitWords.getUnscaled(decimal);
        scale = DigitWords.getScale(decimal);
      }
      longs.appendLong(
          Double.doubleToRawLongBits((double) unscaled / Numerics.getPowerOfTen(scale)));
    }
    return nullCount;
  }

  @Override
  public void parseBinary(byte[] source, int start, int end, VectorBuilder builder) {
    long bits =
        BigEndian.readInteger(source, start, end, isReal ? Float.BYTES : Double.BYTES, type);
    ((LongVectorBuilder) builder)
        .appendLong(
            isReal
                ? Double.doubleToRawLongBits(Float.intBitsToFloat((int) bits))
                : bits == SumOverflows.FLOAT_BITS ? Double.doubleToLongBits(Double.NaN) : bits);
  }

  @Override
  public void formatText(Vector vector, int row, ByteWriter output) {
    double value = Double.longBitsToDouble(getLong(vector, row));
    double magnitude = Math.abs(value);
    String text = isReal ? Float.toString((float) value) : Double.toString(value);
    if (magnitude == 0 || !Double.isFinite(value) || (magnitude >= 1e-3 && magnitude < 1e6)) {
      Utf8.write(text.endsWith(".0") ? text.substring(0, text.length() - 2) : text, output);
      return;
    }
    // Java prints at least two digits, and accepts a decimal halfway between two values.
    boolean isJavaExact =
        isReal
            ? magnitude >= Float.MIN_NORMAL && magnitude < 0x1p24
            : magnitude >= Double.MIN_NORMAL && magnitude < 0x1p53;
    BigDecimal decimal =
        (isJavaExact ? new BigDecimal(text).abs() : findShortest(magnitude)).stripTrailingZeros();
    int exponent = decimal.precision() - decimal.scale() - 1;
    if (value < 0) {
      output.writeByte('-');
    }
    if (exponent >= -4 && exponent < (isReal ? 6 : EXACT_DIGITS)) {
      Utf8.write(decimal.toPlainString(), output);
    } else {
      Utf8.write(
          decimal.scaleByPowerOfTen(-exponent).toPlainString() + (exponent < 0 ? "e-" : "e+"),
          output);
      writeDigits(Math.abs(exponent), 2, output);
    }
  }

  @Override
  public void formatBinary(Vector vector, int row, ByteWriter output) {
    long bits = getLong(vector, row);
    BigEndian.writeInteger(
        isReal ? Float.floatToRawIntBits((float) Double.longBitsToDouble(bits)) : bits,
        isReal ? Float.BYTES : Double.BYTES,
        output);
  }

  /**
   * Returns the shortest decimal that is strictly nearer to {@code magnitude} than to its
   * neighbors.
   */
  private BigDecimal findShortest(double magnitude) {
    BigDecimal exact = new BigDecimal(magnitude);
    double below = isReal ? Math.nextDown((float) magnitude) : Math.nextDown(magnitude);
    BigDecimal gapBelow = new BigDecimal(magnitude - below);
    BigDecimal gapAbove =
        new BigDecimal(isReal ? Math.ulp((float) magnitude) : Math.ulp(magnitude));
    for (int precision = 1; ; precision++) {
      for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
        BigDecimal candidate = exact.round(new MathContext(precision, mode));
        BigDecimal error = candidate.subtract(exact).multiply(BigDecimal.TWO);
        if (error.abs().compareTo(error.signum() < 0 ? gapBelow : gapAbove) < 0) {
          return candidate;
        }
      }
    }
  }

  private double parseNumber(byte[] source, int start, int end) {
    return isReal
        ? JavaFloatParser.parseFloat(source, start, end - start)
        : JavaDoubleParser.parseDouble(source, start, end - start);
  }

  private double parseGeneral(byte[] source, int start, int end) {
    String text = Utf8.decode(source, start, end).trim().toLowerCase(Locale.ROOT);
    switch (text) {
      case "nan", "+nan", "-nan" -> {
        return Double.NaN;
      }
      case "inf", "+inf", "infinity", "+infinity" -> {
        return Double.POSITIVE_INFINITY;
      }
      case "-inf", "-infinity" -> {
        return Double.NEGATIVE_INFINITY;
      }
      default -> {}
    }
    // Java's grammar also has hexadecimal numbers and type suffixes.
    if (!text.chars().allMatch(character -> "0123456789.e+-".indexOf(character) >= 0)) {
      throw createSyntaxError(source, start, end);
    }
    double value;
    try {
      value = parseNumber(source, start, end);
    } catch (NumberFormatException _) {
      throw createSyntaxError(source, start, end);
    }
    if (Double.isInfinite(value) || (value == 0 && text.matches("[-+0.]*[1-9].*"))) {
      throw new TermflowException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          quoteInput(text) + " is out of range for type " + type);
    }
    return value;
  }
}
