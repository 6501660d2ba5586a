package io.termflow.dataflow.value;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.LongVectorBuilder;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;

final class IntegerFormat extends ValueFormat {
  private final int byteCount;
  private final long maxValue;

  IntegerFormat(DataType type, int byteCount) {
    super(type);
    this.byteCount = byteCount;
    maxValue = Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * byteCount);
  }

  @Override
  public void parseText(byte[] source, int start, int end, VectorBuilder builder) {
    ((LongVectorBuilder) builder).appendLong(parseInteger(source, start, end));
  }

  /** The same loop as the inherited one, but with {@link #parseInteger} compiled into it. */
  @Override
  public int parseTexts(byte[] source, int[] starts, int[] ends, int count, VectorBuilder builder) {
    LongVectorBuilder longs = (LongVectorBuilder) builder;
    int nullCount = 0;
    for (int index = 0; index < count; index++) {
      if (starts[index] < 0) {
        longs.appendNull();
        nullCount++;
      } else {
        longs.appendLong(parseInteger(source, starts[index], ends[index]));
      }
    }
    return nullCount;
  }

  private long parseInteger(byte[] source, int start, int end) {
    long value = DigitWords.parseInteger(source, start, end);
    return value != DigitWords.NO_VALUE && value <= maxValue
        ? value
        : parseSigned(source, start, end);
  }

  private long parseSigned(byte[] source, int start, int end) {
    boolean isNegative = start < end && source[start] == '-';
    int firstDigit = isNegative ? start + 1 : start;
    int position = firstDigit;
    long magnitude = 0;
    for (; position < end; position++) {
      int digit = source[position] - '0';
      if (digit < 0 || digit > 9) {
        break;
      }
      magnitude = magnitude * 10 + digit;
    }
    boolean isPlain =
        position == end
            && end > firstDigit
            && end - firstDigit <= 19
            && magnitude >= 0
            && magnitude <= maxValue;
    return isPlain ? (isNegative ? -magnitude : magnitude) : parseGeneral(source, start, end);
  }

  @Override
  public void parseBinary(byte[] source, int start, int end, VectorBuilder builder) {
    ((LongVectorBuilder) builder)
        .appendLong(BigEndian.readInteger(source, start, end, byteCount, type));
  }

  @Override
  public void formatText(Vector vector, int row, ByteWriter output) {
    long value = getLong(vector, row);
    if (value < 0) {
      output.writeByte('-');
    }
    writeDigits(value < 0 ? -value : value, 1, output);
  }

  @Override
  public void formatBinary(Vector vector, int row, ByteWriter output) {
    BigEndian.writeInteger(getLong(vector, row), byteCount, output);
  }

  private long parseGeneral(byte[] source, int start, int end) {
    String text = Utf8.decode(source, start, end).trim();
    if (!text.matches("[+-]?[0-9]+")) {
      throw createSyntaxError(source, start, end);
    }
    try {
      long value = Long.parseLong(text);
      if (value >= ~maxValue && value <= maxValue) {
        return value;
      }
    } catch (NumberFormatException _) {
      // The syntax is valid, so the value exceeds 64 bits.
    }
    throw new TermflowException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "value " + quoteInput(text) + " is out of range for type " + type);
  }
}
