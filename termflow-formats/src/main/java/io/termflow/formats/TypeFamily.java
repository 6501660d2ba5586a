package io.termflow.formats;

import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import java.util.Locale;

/**
 * The source types between which a Debezium field can change and keep its values, as when a column
 * is widened or the connector gets another handling mode. Positions store the constants.
 */
public enum TypeFamily {
  NUMBER,
  TEXT,
  TIME,
  BOOLEAN,
  OTHER;

  /** {@code type} is that of Kafka Connect or Avro. {@code logicalName} is empty without one. */
  public static TypeFamily fromSchema(String type, String logicalName) {
    String name = logicalName.toLowerCase(Locale.ROOT);
    if (name.contains("decimal")) {
      return NUMBER;
    }
    if (name.contains("time") || name.contains("date")) {
      return TIME;
    }
    return switch (type) {
      case "int8", "int16", "int32", "int64", "int", "long", "float", "double" -> NUMBER;
      case "string", "enum" -> TEXT;
      case "boolean" -> BOOLEAN;
      default -> OTHER;
    };
  }

  /** The connector's handling modes can send numbers and binary values as text. */
  boolean canBecome(TypeFamily next, DataType columnType) {
    TypeKind kind = columnType.kind();
    return this == next
        || ((this == TEXT || next == TEXT) && (kind == TypeKind.NUMERIC || kind == TypeKind.BYTEA));
  }
}
