package io.termflow.dataflow.value;

import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import java.util.HexFormat;
import java.util.UUID;

final class UuidFormat extends ValueFormat {
  private static final int LENGTH = 16;

  UuidFormat() {
    super(DataType.UUID);
  }

  /** Accepts optional braces, and a hyphen after any group of four digits. */
  @Override
  public void parseText(byte[] source, int start, int end, VectorBuilder builder) {
    int braceCount = end - start > 1 && source[start] == '{' && source[end - 1] == '}' ? 1 : 0;
    int position = start + braceCount;
    byte[] value = new byte[LENGTH];
    for (int index = 0; index < LENGTH; index++, position += 2) {
      if (index > 0 && index % 2 == 0 && position < end && source[position] == '-') {
        position++;
      }
      if (position + 2 > end
          || !HexFormat.isHexDigit(source[position])
          || !HexFormat.isHexDigit(source[position + 1])) {
        throw createSyntaxError(source, start, end);
      }
      value[index] =
          (byte)
              (HexFormat.fromHexDigit(source[position]) << 4
                  | HexFormat.fromHexDigit(source[position + 1]));
    }
    if (position != end - braceCount) {
      throw createSyntaxError(source, start, end);
    }
    ((BytesVectorBuilder) builder).appendBytes(value);
  }

  @Override
  public void parseBinary(byte[] source, int start, int end, VectorBuilder builder) {
    BigEndian.checkLength(end - start, LENGTH, type);
    ((BytesVectorBuilder) builder).appendBytes(source, start, end);
  }

  @Override
  public void formatText(Vector vector, int row, ByteWriter output) {
    byte[] value = vector.getValue(row).getBytes();
    Utf8.write(
        new UUID(BigEndian.getLong(value, 0), BigEndian.getLong(value, 8)).toString(), output);
  }

  @Override
  public void formatBinary(Vector vector, int row, ByteWriter output) {
    copyBytes(vector, row, output);
  }
}
