package io.termflow.dataflow.value;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import java.util.HexFormat;

/** Reads the hex and escape formats of bytea, and writes the hex format. */
final class ByteaFormat extends ValueFormat {
  ByteaFormat() {
    super(DataType.of(TypeKind.BYTEA));
  }

  @Override
  public void parseText(byte[] source, int start, int end, VectorBuilder builder) {
    ByteWriter value = new ByteWriter(end - start + 1);
    if (end - start >= 2 && source[start] == '\\' && source[start + 1] == 'x') {
      parseHex(source, start + 2, end, value);
    } else {
      // In COPY, a single backslash before xff yields that byte instead of the hex format.
      Utf8.validate(source, start, end);
      parseEscapes(source, start, end, value);
    }
    parseBinary(value.getBuffer(), 0, value.getLength(), builder);
  }

  private static void parseHex(byte[] source, int start, int end, ByteWriter value) {
    for (int position = start; position < end; ) {
      byte high = source[position++];
      if (" \t\r\n".indexOf(high) >= 0) {
        continue;
      }
      if (position == end
          || !HexFormat.isHexDigit(high)
          || !HexFormat.isHexDigit(source[position])) {
        throw new TermflowException(
            SqlState.INVALID_PARAMETER_VALUE,
            "invalid hexadecimal data: " + quoteInput(Utf8.decode(source, start, end)));
      }
      value.writeByte(
          HexFormat.fromHexDigit(high) << 4 | HexFormat.fromHexDigit(source[position++]));
    }
  }

  private void parseEscapes(byte[] source, int start, int end, ByteWriter value) {
    for (int position = start; position < end; position++) {
      if (source[position] != '\\') {
        value.writeByte(source[position]);
      } else if (position + 1 < end && source[position + 1] == '\\') {
        value.writeByte(source[++position]);
      } else {
        String digits = Utf8.decode(source, position + 1, Math.min(end, position + 4));
        if (!digits.matches("[0-3][0-7]{2}")) {
          throw createSyntaxError(source, start, end);
        }
        value.writeByte(Integer.parseInt(digits, 8));
        position += digits.length();
      }
    }
  }

  @Override
  public void parseBinary(byte[] source, int start, int end, VectorBuilder builder) {
    ((BytesVectorBuilder) builder).appendBytes(source, start, end);
  }

  @Override
  public void formatText(Vector vector, int row, ByteWriter output) {
    Utf8.write("\\x" + HexFormat.of().formatHex(vector.getValue(row).getBytes()), output);
  }

  @Override
  public void formatBinary(Vector vector, int row, ByteWriter output) {
    copyBytes(vector, row, output);
  }
}
