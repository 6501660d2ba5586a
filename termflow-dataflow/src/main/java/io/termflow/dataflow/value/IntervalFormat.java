package io.termflow.dataflow.value;

import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import java.util.List;

/** The formats of interval, with IntervalStyle postgres. */
final class IntervalFormat extends ValueFormat {
  private static final List<String> UNITS = List.of(" year", " mon", " day");

  private final boolean isStrict;

  IntervalFormat(boolean isStrict) {
    super(DataType.INTERVAL);
    this.isStrict = isStrict;
  }

  @Override
  public void parseText(byte[] source, int start, int end, VectorBuilder builder) {
    builder.appendValue(
        Intervals.toValue(IntervalParser.parse(Utf8.decode(source, start, end), isStrict)));
  }

  @Override
  public void parseBinary(byte[] source, int start, int end, VectorBuilder builder) {
    BigEndian.checkLength(end - start, 16, type);
    builder.appendValue(
        Intervals.toValue(
            new Interval(
                BigEndian.getInt(source, start + 12),
                BigEndian.getInt(source, start + 8),
                BigEndian.getLong(source, start))));
  }

  @Override
  public void formatText(Vector vector, int row, ByteWriter output) {
    Interval interval = Intervals.fromValue(vector.getValue(row));
    int[] quantities = {interval.months() / 12, interval.months() % 12, interval.days()};
    int previous = 0;
    for (int index = 0; index < quantities.length; index++) {
      int quantity = quantities[index];
      if (quantity != 0) {
        Utf8.write(
            formatPrefix(previous, quantity)
                + Math.abs((long) quantity)
                + UNITS.get(index)
                + (quantity == 1 ? "" : "s"),
            output);
        previous = quantity;
      }
    }
    long micros = interval.micros();
    if (previous == 0 || micros != 0) {
      Utf8.write(formatPrefix(previous, micros), output);
      writeTime(micros < 0 ? -micros : micros, output);
    }
  }

  @Override
  public void formatBinary(Vector vector, int row, ByteWriter output) {
    Interval interval = Intervals.fromValue(vector.getValue(row));
    BigEndian.writeInteger(interval.micros(), Long.BYTES, output);
    BigEndian.writeInteger(interval.days(), Integer.BYTES, output);
    BigEndian.writeInteger(interval.months(), Integer.BYTES, output);
  }

  /** Returns the separator and sign of a field; a positive one after a negative one has a plus. */
  private static String formatPrefix(int previous, long quantity) {
    return (previous == 0 ? "" : " ") + (quantity < 0 ? "-" : previous < 0 ? "+" : "");
  }
}
