package io.termflow.dataflow.value;

import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;

/** The formats of json, which keeps valid text unchanged. */
final class JsonFormat extends ValueFormat {
  JsonFormat() {
    super(DataType.JSON);
  }

  @Override
  public void parseText(byte[] source, int start, int end, VectorBuilder builder) {
    Utf8.validate(source, start, end);
    JsonText.checkSyntax(Utf8.decode(source, start, end));
    ((BytesVectorBuilder) builder).appendBytes(source, start, end);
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
