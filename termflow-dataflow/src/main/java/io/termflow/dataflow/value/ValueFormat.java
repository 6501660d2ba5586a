package io.termflow.dataflow.value;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import java.time.ZoneId;
import java.util.UUID;

/**
 * PostgreSQL's text and binary formats of one type. Instances are immutable. Parsing applies the
 * type's precision and length as an assignment does, and appends nothing if it fails. NULL is the
 * caller's concern in both directions.
 */
public abstract class ValueFormat {
  private static final int MAX_QUOTED_LENGTH = 200;

  final DataType type;

  ValueFormat(DataType type) {
    this.type = type;
  }

  /** Returns the format of {@code type} in a session with the time zone {@code zone}. */
  public static ValueFormat create(DataType type, ZoneId zone) {
    return create(type, zone, /* isStrict= */ true);
  }

  /**
   * Without {@code isStrict}, it reads JSON, intervals and zones as the casts of stored plans
   * always have.
   */
  public static ValueFormat create(DataType type, ZoneId zone, boolean isStrict) {
    return switch (type.kind()) {
      case BOOLEAN -> new BooleanFormat();
      case SMALLINT -> new IntegerFormat(type, Short.BYTES);
      case INTEGER -> new IntegerFormat(type, Integer.BYTES);
      case BIGINT -> new IntegerFormat(type, Long.BYTES);
      case REAL, DOUBLE -> new FloatFormat(type);
      case NUMERIC -> new NumericFormat(type);
      case TEXT, VARCHAR, CHAR, UNKNOWN -> new TextFormat(type);
      case DATE, TIMESTAMP, TIMESTAMPTZ -> new DateTimeFormat(type, zone, isStrict);
      case INTERVAL -> new IntervalFormat(isStrict);
      case BYTEA -> new ByteaFormat();
      case UUID -> new UuidFormat();
      case GEOMETRY, GEOGRAPHY -> new ShapeFormat(type);
      case JSONB -> new JsonbFormat(isStrict);
      case JSON -> new JsonFormat(isStrict);
      case TIME -> new TimeFormat(type, isStrict);
      default -> new ArrayFormat(type, zone, isStrict);
    };
  }

  /** Appends the value of the text {@code source[start..end)} to a builder for this type. */
  public abstract void parseText(byte[] source, int start, int end, VectorBuilder builder);

  /**
   * Appends the values of {@code count} texts, and NULL for each negative start. Returns the number
   * of NULLs. After a failure, the builder can have some of the values.
   */
  public int parseTexts(byte[] source, int[] starts, int[] ends, int count, VectorBuilder builder) {
    int nullCount = 0;
    for (int index = 0; index < count; index++) {
      if (starts[index] < 0) {
        builder.appendNull();
        nullCount++;
      } else {
        parseText(source, starts[index], ends[index], builder);
      }
    }
    return nullCount;
  }

  public abstract void parseBinary(byte[] source, int start, int end, VectorBuilder builder);

  /** Appends the text of a row that is not NULL, without a length or terminator. */
  public abstract void formatText(Vector vector, int row, ByteWriter output);

  public abstract void formatBinary(Vector vector, int row, ByteWriter output);

  /** Parses one value, outside the inner loops. */
  public final Value parseValue(byte[] source, boolean isBinary) {
    VectorBuilder builder = VectorBuilder.create(type, 1);
    if (isBinary) {
      parseBinary(source, 0, source.length, builder);
    } else {
      parseText(source, 0, source.length, builder);
    }
    return builder.build().getValue(0);
  }

  /** Returns the text of one value that is not NULL, outside the inner loops. */
  public final String formatValue(Value value) {
    VectorBuilder builder = VectorBuilder.create(type, 1);
    builder.appendValue(value);
    ByteWriter output = new ByteWriter(32);
    formatText(builder.build(), 0, output);
    return Utf8.decode(output.getBuffer(), 0, output.getLength());
  }

  final TermflowException createSyntaxError(byte[] source, int start, int end) {
    return new TermflowException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type "
            + type.kind().getSqlName()
            + ": "
            + quoteInput(Utf8.decode(source, start, end)));
  }

  /** Quotes the start of {@code text} for an error message. */
  static String quoteInput(String text) {
    String prefix =
        text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    return '"' + prefix.replace('\0', '?') + '"';
  }

  static long getLong(Vector vector, int row) {
    return ((LongVector) vector).values()[row];
  }

  static void copyBytes(Vector vector, int row, ByteWriter output) {
    BytesVector bytes = (BytesVector) vector;
    output.writeRaw(
        bytes.dictionary().data(), bytes.getStart(row), bytes.getEnd(row) - bytes.getStart(row));
  }

  /**
   * Appends the digits of {@code magnitude}, taken as unsigned, padded with zeros to {@code width}.
   */
  static void writeDigits(long magnitude, int width, ByteWriter output) {
    if (magnitude < 0) {
      Utf8.write(Long.toUnsignedString(magnitude), output);
      return;
    }
    int digitCount = Math.max(width, Numerics.countDigits(magnitude));
    int start = output.reserveBytes(digitCount);
    byte[] target = output.getBuffer();
    long remaining = magnitude;
    for (int position = start + digitCount - 1; position >= start; position--, remaining /= 10) {
      target[position] = (byte) ('0' + remaining % 10);
    }
  }

  /** Appends {@code micros} as HH:MM:SS and a fraction without trailing zeros. */
  static void writeTime(long micros, ByteWriter output) {
    long seconds = Long.divideUnsigned(micros, DateTimes.MICROS_PER_SECOND);
    writeDigits(seconds / 3600, 2, output);
    output.writeByte(':');
    writeDigits(seconds / 60 % 60, 2, output);
    output.writeByte(':');
    writeDigits(seconds % 60, 2, output);
    long fraction = micros - seconds * DateTimes.MICROS_PER_SECOND;
    if (fraction != 0) {
      int width = 6;
      for (; fraction % 10 == 0; fraction /= 10) {
        width--;
      }
      output.writeByte('.');
      writeDigits(fraction, width, output);
    }
  }
}
