package io.termflow.frontend.copy;

import java.util.Map;
import java.util.function.UnaryOperator;

/** Converts the records of a binary format to JSON, with temporal types in SQL's text formats. */
public interface JsonConverter extends UnaryOperator<byte[]> {
  /**
   * Returns, by field, the type names of the row in {@code member} of {@code record}. See {@link
   * TemporalNumbers#formatNumber}.
   */
  Map<String, String> mapTypeNames(byte[] record, String member);
}
