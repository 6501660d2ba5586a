package io.termflow.dataflow.value;

import io.termflow.core.batch.LongVectorBuilder;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import java.util.Locale;

final class BooleanFormat extends ValueFormat {
  BooleanFormat() {
    super(DataType.BOOLEAN);
  }

  @Override
  public void parseText(byte[] source, int start, int end, VectorBuilder builder) {
    boolean value;
    if (end - start == 1 && (source[start] == 't' || source[start] == 'f')) {
      value = source[start] == 't';
    } else {
      value =
          switch (Utf8.decode(source, start, end).trim().toLowerCase(Locale.ROOT)) {
            case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
            case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
            default -> throw createSyntaxError(source, start, end);
          };
    }
    ((LongVectorBuilder) builder).appendLong(value ? 1 : 0);
  }

  @Override
  public void parseBinary(byte[] source, int start, int end, VectorBuilder builder) {
    ((LongVectorBuilder) builder)
        .appendLong(BigEndian.readInteger(source, start, end, 1, type) == 0 ? 0 : 1);
  }

  @Override
  public void formatText(Vector vector, int row, ByteWriter output) {
    output.writeByte(getLong(vector, row) == 0 ? 'f' : 't');
  }

  @Override
  public void formatBinary(Vector vector, int row, ByteWriter output) {
    output.writeByte((int) getLong(vector, row));
  }
}
