package io.termflow.dataflow.value;

import io.termflow.core.batch.LongVectorBuilder;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import java.time.ZoneOffset;

/** The formats of time without time zone, from 00:00:00 to 24:00:00. */
final class TimeFormat extends ValueFormat {
  private final boolean isStrict;

  TimeFormat(DataType type, boolean isStrict) {
    super(type);
    this.isStrict = isStrict;
  }

  @Override
  public void parseText(byte[] source, int start, int end, VectorBuilder builder) {
    appendTime(
        DateTimeParser.parse(
            Utf8.decode(source, start, end), type.kind(), ZoneOffset.UTC, isStrict),
        builder);
  }

  @Override
  public void parseBinary(byte[] source, int start, int end, VectorBuilder builder) {
    appendTime(BigEndian.readInteger(source, start, end, Long.BYTES, type), builder);
  }

  @Override
  public void formatText(Vector vector, int row, ByteWriter output) {
    writeTime(getLong(vector, row), output);
  }

  @Override
  public void formatBinary(Vector vector, int row, ByteWriter output) {
    BigEndian.writeInteger(getLong(vector, row), Long.BYTES, output);
  }

  private void appendTime(long micros, VectorBuilder builder) {
    if (micros < 0 || micros > DateTimes.MICROS_PER_DAY) {
      throw DateTimes.createOverflow("time");
    }
    ((LongVectorBuilder) builder).appendLong(DateTimes.roundTime(micros, type.precision()));
  }
}
