package io.termflow.formats;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Converts the records of a binary format to JSON, with temporal types in SQL's text formats. */
public interface JsonConverter extends UnaryOperator<byte[]> {
  /**
   * See {@link TemporalNumbers#formatNumber} for {@code name}. Only a decimal has a {@code scale}.
   */
  record FieldType(String name, @Nullable Integer scale) {}

  /** Converts a record's key, whose schema can be in another context than those of the values. */
  byte[] convertKey(byte[] key);

  /** Returns whether {@code key} is in this format, and not JSON or text. */
  boolean isEncoded(ByteBuffer key);

  /** Returns, by field, the types of the row in {@code member} of {@code record}. */
  Map<String, FieldType> mapFieldTypes(byte[] record, String member);
}
