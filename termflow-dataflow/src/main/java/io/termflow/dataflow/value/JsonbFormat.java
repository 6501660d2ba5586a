package io.termflow.dataflow.value;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;

final class JsonbFormat extends ValueFormat {
  private static final int BINARY_VERSION = 1;

  private final boolean isStrict;

  JsonbFormat(boolean isStrict) {
    super(DataType.JSONB);
    this.isStrict = isStrict;
  }

  @Override
  public void parseText(byte[] source, int start, int end, VectorBuilder builder) {
    Utf8.validate(source, start, end);
    if (isStrict) {
      JsonText.checkEscapes(source, start, end);
    }
    ((BytesVectorBuilder) builder)
        .appendBytes(Utf8.encode(Json.format(Json.parse(source, start, end))));
  }

  @Override
  public void parseBinary(byte[] source, int start, int end, VectorBuilder builder) {
    if (start == end || source[start] != BINARY_VERSION) {
      throw new TermflowException(
          SqlState.INVALID_BINARY_REPRESENTATION,
          "binary jsonb must start with version " + BINARY_VERSION);
    }
    parseText(source, start + 1, end, builder);
  }

  @Override
  public void formatText(Vector vector, int row, ByteWriter output) {
    copyBytes(vector, row, output);
  }

  @Override
  public void formatBinary(Vector vector, int row, ByteWriter output) {
    output.writeByte(BINARY_VERSION);
    copyBytes(vector, row, output);
  }
}
