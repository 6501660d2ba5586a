package io.termflow.formats;

import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;

/** Converts the records of a binary format to JSON, with temporal types in SQL's text formats. */
public interface JsonConverter extends UnaryOperator<byte[]> {
  /** Converts a record's key, whose schema can be in another context than those of the values. */
  byte[] convertKey(byte[] key);

  /**
   * Converts a whole key or value, with all fields under their own names. The result does not
   * depend on the table's columns and options, so equal keys stay equal when those change.
   */
  byte[] convertDocument(byte[] data, boolean isKey);

  /** Returns whether {@code key} is in this format, and not JSON or text. */
  boolean isEncoded(ByteBuffer key);

  /** Returns whether the schema of the encoded {@code key} has named fields. */
  boolean isObjectKey(ByteBuffer key);
}
