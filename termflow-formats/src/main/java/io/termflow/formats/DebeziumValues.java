package io.termflow.formats;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.TextNode;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.protocol.model.KafkaSource;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts Debezium's encodings of values to SQL's text formats. It refuses a value that its column
 * would change, and one whose encoding can stand for several values of the source.
 */
final class DebeziumValues {
  /** The unscaled bytes of a decimal can have this base64 text, which is also a number. */
  private static final Pattern NUMERIC_BASE64 =
      Pattern.compile("(?=(?:.{4}){1,8}$)\\+?\\d+(?:[eE]\\+?\\d+)?");

  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d{1,9})?");
  private static final Pattern FRACTION = Pattern.compile("\\d\\.(\\d*[1-9])");
  private static final Pattern JAVA_ARRAY = Pattern.compile("\\[+(L[\\w.$]+;|[A-Z])@\\p{XDigit}+");
  private static final Pattern HOURS = Pattern.compile("-?(\\d{3,12}):.*");

  /** PostgreSQL's numeric has at most 147,455 digits. */
  private static final int MAX_DECIMAL_LENGTH = 150_000;

  private static final int MAX_NUMERIC_DIGIT_COUNT = 38;

  /** Java prints at most this many digits of a float. */
  private static final int MAX_REAL_DIGIT_COUNT = 9;

  private static final int MICROSECOND_PRECISION = 6;
  private static final long MONTH_HOURS = 30 * 24;

  private final boolean isJson;
  private final boolean allowsRounding;
  private final boolean allowsMissingValues;
  private final boolean canHaveBase64Decimals;

  DebeziumValues(KafkaSource source) {
    allowsRounding = source.isEnabled(KafkaSource.ALLOW_ROUNDING);
    allowsMissingValues = source.isEnabled(KafkaSource.ALLOW_MISSING_VALUES);
    isJson = source.format() == KafkaSource.Format.JSON;
    canHaveBase64Decimals = isJson && !source.settings().containsKey(KafkaSource.DECIMAL_MODE);
  }

  /**
   * @param schema missing unless the record is JSON with its schema
   * @param source that member of the event; missing for a key
   */
  JsonNode convertValue(JsonNode value, JsonNode schema, DataType type, JsonNode source) {
    if (value.isNull()) {
      return value;
    }
    if (value.isArray()
        && !allowsMissingValues
        && source.path("connector").asText().equals("postgresql")) {
      checkDimensions(value);
    }
    if (value.isArray() && type.kind().isArray()) {
      ArrayNode elements = JsonNodeFactory.instance.arrayNode();
      value.forEach(
          element ->
              elements.add(
                  convertValue(element, schema.path("items"), type.getElementType(), source)));
      return elements;
    }
    checkEncoding(value, schema, type, source.path("connector").asText());
    JsonNode converted = convertScalar(value, schema, type.kind());
    if (!allowsRounding && converted.isValueNode()) {
      if (type.kind() == TypeKind.NUMERIC
          || type.kind() == TypeKind.REAL
          || converted.isTextual()) {
        checkRounding(converted.isTextual() ? converted.asText() : converted.toString(), type);
      }
      if (type.kind() == TypeKind.INTERVAL && !schema.path("name").asText().endsWith("Time")) {
        checkMonths(converted.asText(), source.path("connector").asText());
      }
    }
    return converted;
  }

  /** Debezium sends each inner array as NULL, or as the name of its Java class. */
  private static void checkDimensions(JsonNode array) {
    if (!array.isEmpty()
        && array
            .valueStream()
            .allMatch(
                element -> element.isNull() || JAVA_ARRAY.matcher(element.asText()).matches())) {
      throw RowSplitter.createFormatError(
          "the array has no values, which is how Debezium sends one with several dimensions; drop the column, or set allow_missing_values = true");
    }
  }

  /**
   * Fails if a column of {@code type} would round {@code text}, as after the source has widened it.
   */
  static void checkRounding(String text, DataType type) {
    boolean isRounded =
        switch (type.kind()) {
          case NUMERIC ->
              parseDecimal(text) instanceof BigDecimal number
                  && (number.precision() > MAX_NUMERIC_DIGIT_COUNT
                      || (type.precision() > 0
                          && number.signum() != 0
                          && number.scale() > type.scale()));
          case REAL ->
              parseDecimal(text) instanceof BigDecimal number
                  && number.precision() > MAX_REAL_DIGIT_COUNT
                  && number.floatValue() != number.doubleValue();
          case TIMESTAMP, TIMESTAMPTZ, TIME -> {
            // No column has a finer precision than microseconds.
            if (type.precision() < 0 || type.precision() >= MICROSECOND_PRECISION) {
              yield false;
            }
            Matcher fraction = FRACTION.matcher(text);
            yield fraction.find() && fraction.group(1).length() > type.precision();
          }
          default -> false;
        };
    if (isRounded) {
      throw RowSplitter.createFormatError(
          "type "
              + type
              + " would round the value "
              + text.substring(0, Math.min(text.length(), 100))
              + "; create the table with the type of the source column, or set allow_rounding = true");
    }
  }

  /** Returns the number without trailing zeros, or null for other text, such as NaN. */
  private static @Nullable BigDecimal parseDecimal(String text) {
    if (text.length() > MAX_DECIMAL_LENGTH) {
      throw RowSplitter.createFormatError(
          "the number has more than " + MAX_DECIMAL_LENGTH + " digits");
    }
    return DECIMAL.matcher(text).matches() ? new BigDecimal(text).stripTrailingZeros() : null;
  }

  private void checkEncoding(JsonNode value, JsonNode schema, DataType type, String connector) {
    boolean isNumberColumn =
        JsonNumbers.isInteger(type)
            || type.kind() == TypeKind.NUMERIC
            || type.kind() == TypeKind.REAL
            || type.kind() == TypeKind.DOUBLE;
    if (canHaveBase64Decimals
        && isNumberColumn
        && schema.isMissingNode()
        && value.isTextual()
        && NUMERIC_BASE64.matcher(value.asText()).matches()) {
      throw RowSplitter.createFormatError(
          "the text "
              + value
              + " is both a number and the base64 of another one; enable the converter's schemas, or use decimal.handling.mode=string and set decimal_mode = 'string'");
    }
    if (value.isIntegralNumber()
        && value.canConvertToLong()
        && value.asLong() < 0
        && isUnsigned(schema, type, connector)) {
      throw RowSplitter.createFormatError(
          "the number "
              + value
              + " can be a BIGINT UNSIGNED from 2^63 on; use bigint.unsigned.handling.mode=precise, or a bigint column for a signed one");
    }
  }

  /**
   * In JSON a decimal is never an integer, so MySQL's BIGINT UNSIGNED is what needs a numeric
   * column.
   */
  private boolean isUnsigned(JsonNode schema, DataType type, String connector) {
    JsonNode sourceType = schema.at("/parameters/__debezium.source.column.type");
    return sourceType.isTextual()
        ? sourceType.asText().contains("UNSIGNED")
        : isJson && type.kind() == TypeKind.NUMERIC && isMysql(connector);
  }

  /** By default Debezium sends an interval as microseconds, with an average length of a month. */
  private static void checkMonths(String interval, String connector) {
    Matcher hours = HOURS.matcher(interval);
    // MySQL has no intervals, and a TIME of up to 838 hours.
    if (hours.matches() && Long.parseLong(hours.group(1)) >= MONTH_HOURS && !isMysql(connector)) {
      throw RowSplitter.createFormatError(
          "the interval "
              + interval
              + " can stand for months, which its microseconds only approximate; use interval.handling.mode=string, or set allow_rounding = true");
    }
  }

  private static boolean isMysql(String connector) {
    return connector.equals("mysql") || connector.equals("mariadb");
  }

  private static JsonNode convertScalar(JsonNode value, JsonNode schema, TypeKind kind) {
    String typeName = schema.path("name").asText();
    if (value.isIntegralNumber() && value.canConvertToLong()) {
      String text = formatInteger(value.asLong(), typeName, kind);
      return text == null ? value : TextNode.valueOf(text);
    }
    if (value.isTextual() && typeName.equals("org.apache.kafka.connect.data.Decimal")) {
      return convertDecimal(value, schema.path("parameters"));
    }
    if (typeName.equals("io.debezium.data.VariableScaleDecimal")
        || (kind == TypeKind.NUMERIC && value.has("scale"))) {
      return convertDecimal(value.path("value"), value);
    }
    if (kind == TypeKind.BYTEA) {
      if (!schema.isMissingNode() && !schema.path("type").asText().equals("bytes")) {
        throw RowSplitter.createFormatError("a bytea value needs binary.handling.mode=bytes");
      }
      return TextNode.valueOf(formatBytes(decodeBytes(value)));
    }
    if (value.isTextual() && (kind == TypeKind.TIMESTAMPTZ || kind == TypeKind.TIMESTAMP)) {
      return TextNode.valueOf(TemporalNumbers.convertIsoYear(value.asText()));
    }
    return value;
  }

  /** Returns null for a number that {@link RecordDecoder} interprets. */
  private static @Nullable String formatInteger(long value, String typeName, TypeKind kind) {
    String text = TemporalNumbers.formatNumber(typeName, value);
    if (text == null && kind == TypeKind.TIME) {
      throw RowSplitter.createFormatError(
          "the unit of the time " + value + " is unknown; enable the converter's schemas");
    }
    return switch (kind) {
      case DATE, TIME -> text;
      case TIMESTAMP, TIMESTAMPTZ ->
          text != null ? text : TemporalNumbers.findInfiniteTimestamp(value);
      case INTERVAL -> text != null ? text : TemporalNumbers.formatDuration(value);
      default -> null;
    };
  }

  static JsonNode convertDecimal(JsonNode unscaled, JsonNode parameters) {
    return DecimalNode.valueOf(
        new BigDecimal(
            new BigInteger(decodeBytes(unscaled)),
            Integer.parseInt(parameters.path("scale").asText())));
  }

  /** Bytes are base64 in JSON, and hexadecimal after the conversion from Avro. */
  private static byte[] decodeBytes(JsonNode value) {
    String text = value.asText();
    return text.startsWith("\\x")
        ? HexFormat.of().parseHex(text.substring(2))
        : Base64.getDecoder().decode(text);
  }

  static String formatBytes(byte[] bytes) {
    return "\\x" + HexFormat.of().formatHex(bytes);
  }
}
