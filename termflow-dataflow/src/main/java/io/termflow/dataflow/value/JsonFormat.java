package io.termflow.dataflow.value;

import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;

/** The formats of json, which keeps valid text unchanged. */
final class JsonFormat extends TextFormat {
  private final boolean isStrict;

  JsonFormat(boolean isStrict) {
    super(DataType.JSON);
    this.isStrict = isStrict;
  }

  @Override
  public void parseText(byte[] source, int start, int end, VectorBuilder builder) {
    Utf8.validate(source, start, end);
    if (isStrict) {
      JsonText.checkEscapes(source, start, end);
    }
    JsonText.checkSyntax(Utf8.decode(source, start, end));
    ((BytesVectorBuilder) builder).appendBytes(source, start, end);
  }
}
