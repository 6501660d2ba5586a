package io.termflow.dataflow.value;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;

class TextFormat extends ValueFormat {
  TextFormat(DataType type) {
    super(type);
  }

  @Override
  public void parseText(byte[] source, int start, int end, VectorBuilder builder) {
    Utf8.validate(source, start, end);
    int maxLength = type.precision();
    int keptEnd =
        maxLength < 0 || end - start <= maxLength
            ? end
            : Utf8.skipCodePoints(source, start, end, maxLength);
    for (int position = keptEnd; position < end; position++) {
      if (source[position] != ' ') {
        throw new TermflowException(
            SqlState.STRING_DATA_RIGHT_TRUNCATION,
            "value too long for type " + type + ": " + quoteInput(Utf8.decode(source, start, end)));
      }
    }
    if (type.kind() == TypeKind.CHAR && maxLength >= 0) {
      String text = Utf8.decode(source, start, keptEnd);
      builder.appendValue(
          Value.of(text + " ".repeat(maxLength - text.codePointCount(0, text.length()))));
    } else {
      ((BytesVectorBuilder) builder).appendBytes(source, start, keptEnd);
    }
  }

  /** Validates the values one by one only if a new dictionary entry is not ASCII. */
  @Override
  public int parseTexts(byte[] source, int[] starts, int[] ends, int count, VectorBuilder builder) {
    if (type.precision() >= 0) {
      return super.parseTexts(source, starts, ends, count, builder);
    }
    BytesVectorBuilder bytes = (BytesVectorBuilder) builder;
    int nullCount = bytes.appendValues(source, starts, ends, count);
    if (!bytes.areNewEntriesAscii()) {
      for (int index = 0; index < count; index++) {
        if (starts[index] >= 0) {
          Utf8.validate(source, starts[index], ends[index]);
        }
      }
    }
    return nullCount;
  }

  @Override
  public void parseBinary(byte[] source, int start, int end, VectorBuilder builder) {
    parseText(source, start, end, builder);
  }

  @Override
  public void formatText(Vector vector, int row, ByteWriter output) {
    copyBytes(vector, row, output);
  }

  @Override
  public void formatBinary(Vector vector, int row, ByteWriter output) {
    copyBytes(vector, row, output);
  }
}
