package io.termflow.formats;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.ByteWriter;
import io.termflow.dataflow.value.ValueFormat;
import java.util.List;
import java.util.function.IntPredicate;

/** The layout of a row that the DataRow message and binary COPY share. */
public final class RowEncoder {
  private RowEncoder() {}

  /** Appends the field count, and then each field's length and content, in network byte order. */
  public static void writeFields(
      Batch batch,
      int row,
      List<ValueFormat> formats,
      IntPredicate isBinaryColumn,
      ByteWriter output) {
    writeShort(formats.size(), output);
    for (int column = 0; column < formats.size(); column++) {
      Vector vector = batch.getColumn(column);
      int lengthPosition = output.reserveBytes(Integer.BYTES);
      int length = -1;
      if (!vector.isNull(row)) {
        if (isBinaryColumn.test(column)) {
          formats.get(column).formatBinary(vector, row, output);
        } else {
          formats.get(column).formatText(vector, row, output);
        }
        length = output.getLength() - lengthPosition - Integer.BYTES;
      }
      output.setInt(lengthPosition, Integer.reverseBytes(length));
    }
  }

  public static void writeShort(int value, ByteWriter output) {
    output.writeByte(value >> 8);
    output.writeByte(value);
  }
}
