package io.termflow.formats;

import com.fasterxml.jackson.databind.JsonNode;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * What the schema of a Debezium field says about its source column. Positions store it.
 *
 * @param encoding the type of Kafka Connect, of the elements if {@code isArray}
 * @param logicalName without its package and in lower case, or empty
 * @param decimalScale of Kafka Connect's decimal, or {@link #UNKNOWN}
 * @param labels of an enumeration
 * @param sourceName the source's name of the type, or empty without column.propagate.source.type
 * @param sourceLength in the source, or {@link #UNKNOWN}
 * @param sourceScale in the source, or {@link #UNKNOWN}
 */
public record FieldType(
    boolean isArray,
    String encoding,
    String logicalName,
    int decimalScale,
    List<String> labels,
    String sourceName,
    int sourceLength,
    int sourceScale) {
  private static final int UNKNOWN = Integer.MIN_VALUE;
  private static final int UNLIMITED = Integer.MAX_VALUE;
  private static final String SOURCE_PREFIX = "__debezium.source.column.";

  /** PostgreSQL's driver reports this length, and scale 0, for a numeric without a precision. */
  private static final int UNCONSTRAINED_NUMERIC_LENGTH = 131_089;

  /** The arrays for which Debezium is known to have a placeholder. A domain over one has none. */
  private static final Set<String> PLACEHOLDER_ARRAYS =
      Set.of(
          "_INT4",
          "_INT8",
          "_TEXT",
          "_VARCHAR",
          "_BPCHAR",
          "_UUID",
          "_JSON",
          "_JSONB",
          "_BYTEA",
          "_DATE");

  /** The types of one kind differ only in their limits, or in the connector's handling mode. */
  private enum Kind {
    INTEGER,
    DECIMAL,
    REAL,
    DOUBLE,
    TEXT,
    JSON,
    UUID,
    BYTES,
    DATE,
    TIME,
    TIMESTAMP,
    INTERVAL,
    OTHER
  }

  /** {@code field} is a schema in the format of Kafka Connect's JSON converter. */
  static FieldType fromSchema(JsonNode field) {
    boolean isArray = field.has("items");
    JsonNode element = isArray ? field.path("items") : field;
    String name = element.path("name").asText();
    JsonNode labels = element.path("parameters").path("allowed");
    JsonNode parameters = field.path("parameters");
    return new FieldType(
        isArray,
        element.path("type").asText(),
        name.substring(name.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT),
        element.path("parameters").path("scale").asInt(UNKNOWN),
        labels.isTextual() ? List.of(labels.asText().split(",", -1)) : List.of(),
        parameters.path(SOURCE_PREFIX + "type").asText(),
        parameters.path(SOURCE_PREFIX + "length").asInt(UNKNOWN),
        parameters.path(SOURCE_PREFIX + "scale").asInt(UNKNOWN));
  }

  /** Returns false if NULL is known not to stand for a value that PostgreSQL has omitted. */
  boolean canBeOmittedAsNull() {
    if (isArray) {
      return !PLACEHOLDER_ARRAYS.contains(sourceName);
    }
    return (encoding.equals("struct") || (encoding.equals("bytes") && !logicalName.isEmpty()))
        && !logicalName.endsWith("decimal")
        && !logicalName.equals("point");
  }

  /**
   * Returns whether a change to {@code next} is known to keep every value of a column of {@code
   * columnType}. The source converts its rows without an event.
   */
  boolean keepsValues(FieldType next, DataType columnType) {
    if (isArray != next.isArray
        || (!next.labels.isEmpty() && !next.labels.containsAll(labels))
        || rewritesMysqlValues(next)) {
      return false;
    }
    TypeKind column =
        (columnType.kind().isArray() ? columnType.getElementType() : columnType).kind();
    boolean hasSourceTypes = !sourceName.isEmpty() && !next.sourceName.isEmpty();
    Kind kind = getKind(column, hasSourceTypes);
    Kind nextKind = next.getKind(column, hasSourceTypes);
    // The source's name can be that of a later type, so equal names prove nothing.
    if (kind != nextKind) {
      return canConvert(kind, nextKind, column)
          && (nextKind != Kind.TEXT
              || !hasSourceTypes
              || kind == Kind.UUID
              || next.getSourceLimit(nextKind) == UNLIMITED);
    } else if (kind == Kind.OTHER
        && !(encoding.equals(next.encoding) && logicalName.equals(next.logicalName))) {
      return false;
    } else if (hasSourceTypes) {
      // The first pads or strips its values, and the second normalizes them.
      return sourceName.endsWith("BPCHAR") == next.sourceName.endsWith("BPCHAR")
          && (!next.sourceName.endsWith("JSONB")
              || sourceName.endsWith("JSONB")
              || column == TypeKind.JSONB)
          && getSourceLimit(kind) <= next.getSourceLimit(kind);
    }
    return next.getEncodedScale() == UNKNOWN || getEncodedScale() <= next.getEncodedScale();
  }

  String describeType() {
    String name =
        !sourceName.isEmpty() ? sourceName : logicalName.isEmpty() ? encoding : logicalName;
    int scale = sourceScale == UNKNOWN ? decimalScale : sourceScale;
    return name
        + (isArray && sourceName.isEmpty() ? "[]" : "")
        + (sourceLength > 0 && sourceLength < UNCONSTRAINED_NUMERIC_LENGTH
            ? " of length " + sourceLength
            : "")
        + (scale > 0 ? " with scale " + scale : "")
        + (labels.isEmpty() ? "" : " with the labels " + labels);
  }

  /** MySQL's REAL is a DOUBLE, which Debezium encodes as a float until its next snapshot. */
  private boolean isDoubleAlias() {
    return sourceName.equals("REAL");
  }

  /** MySQL pads a BINARY, strips the spaces of a CHAR, and orders a SET by its labels. */
  private boolean rewritesMysqlValues(FieldType next) {
    if (next.logicalName.equals("enumset")) {
      return !next.labels.stream().filter(labels::contains).toList().equals(labels);
    } else if (sourceName.isEmpty()) {
      return false;
    }
    return next.sourceName.equals("BINARY")
        ? !sourceName.equals("BINARY")
            || getSourceLimit(Kind.BYTES) != next.getSourceLimit(Kind.BYTES)
        : next.sourceName.equals("CHAR")
            && (sourceName.contains("VAR") || sourceName.endsWith("TEXT"));
  }

  private boolean canConvert(Kind kind, Kind nextKind, TypeKind column) {
    return switch (kind) {
      case INTEGER ->
          nextKind == Kind.DECIMAL || (nextKind == Kind.DOUBLE && !encoding.equals("int64"));
      case DECIMAL ->
          nextKind == Kind.INTEGER
              && (decimalScale == 0 || (!sourceName.isEmpty() && getSourceLimit(kind) == 0));
      case REAL -> nextKind == Kind.DOUBLE && (column == TypeKind.REAL || isDoubleAlias());
      case DATE -> nextKind == Kind.TIMESTAMP && column == TypeKind.TIMESTAMP;
      case JSON, UUID -> nextKind == Kind.TEXT;
      case TEXT ->
          (nextKind == Kind.JSON && column == TypeKind.JSONB)
              || (nextKind == Kind.UUID && column == TypeKind.UUID);
      default -> false;
    };
  }

  /** The connector's handling modes can send numbers and binary values as text. */
  private Kind getKind(TypeKind column, boolean usesSourceName) {
    return switch (logicalName.replaceFirst("^(micro|nano|iso)|-(millis|micros)$", "")) {
      case "decimal", "variablescaledecimal" -> Kind.DECIMAL;
      case "json" -> Kind.JSON;
      case "uuid" -> Kind.UUID;
      case "date" -> Kind.DATE;
      case "time" -> Kind.TIME;
      case "timestamp" -> Kind.TIMESTAMP;
      case "interval", "duration" -> Kind.INTERVAL;
      case "enum" -> Kind.TEXT;
      case "" ->
          switch (encoding) {
            case "int8", "int16", "int32", "int64" -> Kind.INTEGER;
            case "float" -> Kind.REAL;
            case "double" -> Kind.DOUBLE;
            case "bytes" -> Kind.BYTES;
            case "string" ->
                column == TypeKind.NUMERIC
                        || (usesSourceName
                            && (sourceName.endsWith("NUMERIC") || sourceName.startsWith("DECIMAL")))
                    ? Kind.DECIMAL
                    : column == TypeKind.BYTEA ? Kind.BYTES : Kind.TEXT;
            default -> Kind.OTHER;
          };
      default -> Kind.OTHER;
    };
  }

  /** Returns the digits after the point that the encoding keeps, or {@link #UNKNOWN}. */
  private int getEncodedScale() {
    if (logicalName.equals("variablescaledecimal")) {
      return UNLIMITED;
    } else if (!logicalName.contains("time") || !encoding.startsWith("int")) {
      return decimalScale;
    }
    return logicalName.contains("micro") || logicalName.contains("nano") ? 6 : 3;
  }

  /** Returns the number of digits after the point, or of characters, that the source keeps. */
  private int getSourceLimit(Kind kind) {
    if (kind == Kind.INTEGER || !labels.isEmpty()) {
      return 0;
    } else if (kind == Kind.TIME
        || kind == Kind.TIMESTAMP
        || kind == Kind.INTERVAL
        || logicalName.contains("time")) {
      // MySQL reports the digits as the length.
      return Math.max(0, sourceScale == UNKNOWN ? sourceLength : sourceScale);
    } else if (kind == Kind.DECIMAL || kind == Kind.REAL || kind == Kind.DOUBLE) {
      return sourceLength <= 0 || sourceLength >= UNCONSTRAINED_NUMERIC_LENGTH
          ? UNLIMITED
          : Math.max(0, sourceScale);
    }
    // MySQL's binlog has the text of a statement, which can omit a length of 1.
    return sourceLength > 0
        ? sourceLength
        : sourceName.matches("N?CHAR|CHARACTER|BINARY") ? 1 : UNLIMITED;
  }
}
