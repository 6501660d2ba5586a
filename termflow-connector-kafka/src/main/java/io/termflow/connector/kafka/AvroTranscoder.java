package io.termflow.connector.kafka;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonStreamContext;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.formats.JsonNumbers;
import io.termflow.formats.TemporalNumbers;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.util.HexFormat;
import java.util.Objects;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Converts Avro data to JSON, with logical types in SQL's text formats. Unlike Avro's generic
 * reader, it allocates nothing for a length that the record merely declares.
 */
final class AvroTranscoder {
  private static final int MAX_JSON_BYTES = 16 << 20;
  private static final JsonFactory JSON = new JsonFactory();

  /** The table's columns, by the names of a row's fields. */
  interface Columns {
    /** Returns null for a field without a column. */
    @Nullable DataType findType(String field);

    /** Returns whether the table stores {@code field}, by itself or within a whole key or value. */
    default boolean isStored(String field) {
      return findType(field) != null;
    }

    /** Returns the name under which the table knows {@code field}. */
    default String resolveAlias(String field) {
      return field;
    }
  }

  private final BinaryDecoder input;
  private final int recordBytes;
  private final boolean isDebezium;
  private final Columns columns;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  private AvroTranscoder(byte[] record, int start, boolean isDebezium, Columns columns) {
    this.isDebezium = isDebezium;
    this.columns = columns;
    recordBytes = record.length;
    input = DecoderFactory.get().binaryDecoder(record, start, record.length - start, null);
  }

  /** Converts the data from {@code start} on. */
  static byte[] convertRecord(
      byte[] record, int start, Schema schema, boolean isDebezium, Columns columns) {
    return new AvroTranscoder(record, start, isDebezium, columns).convertToJson(schema);
  }

  /** Returns the name of {@code field} in a row, which is an alias if only that names a column. */
  static String getMemberName(Schema.Field field, Schema row, Columns columns) {
    return field.aliases().isEmpty() || columns.findType(field.name()) != null
        ? columns.resolveAlias(field.name())
        : field.aliases().stream()
            .filter(alias -> row.getField(alias) == null && columns.findType(alias) != null)
            .findFirst()
            .orElse(field.name());
  }

  private byte[] convertToJson(Schema schema) {
    try (JsonGenerator json = JSON.createGenerator(output)) {
      writeValue(schema, json);
      if (!input.isEnd()) {
        throw createError("more data follows the value");
      }
    } catch (IOException
        | AvroRuntimeException
        | IndexOutOfBoundsException
        | UnsupportedOperationException
        | NumberFormatException
        | ArithmeticException
        | DateTimeException failure) {
      throw createError(failure.toString());
    }
    return output.toByteArray();
  }

  private void writeValue(Schema schema, JsonGenerator json) throws IOException {
    if (output.size() > MAX_JSON_BYTES) {
      throw createError("its values exceed " + MAX_JSON_BYTES + " bytes");
    }
    switch (schema.getType()) {
      case NULL -> json.writeNull();
      case BOOLEAN -> json.writeBoolean(input.readBoolean());
      case INT, LONG -> writeInteger(schema, input.readLong(), json);
      case FLOAT -> writeFloatingPoint(input.readFloat(), json);
      case DOUBLE -> writeFloatingPoint(input.readDouble(), json);
      case ENUM -> json.writeString(schema.getEnumSymbols().get(input.readEnum()));
      case UNION -> writeValue(schema.getTypes().get(input.readIndex()), json);
      case STRING -> {
        byte[] text = readBytes(input.readLong());
        json.writeUTF8String(text, 0, text.length);
      }
      case BYTES -> writeBytes(schema, readBytes(input.readLong()), json);
      case FIXED -> writeBytes(schema, readBytes(schema.getFixedSize()), json);
      case RECORD -> {
        json.writeStartObject();
        boolean isRow = isRow(json.getOutputContext());
        for (Schema.Field field : schema.getFields()) {
          json.writeFieldName(isRow ? getMemberName(field, schema, columns) : field.name());
          writeValue(field.schema(), json);
        }
        json.writeEndObject();
      }
      case ARRAY -> {
        json.writeStartArray();
        for (long count = input.readArrayStart();
            count > 0;
            count = count > 1 ? count - 1 : input.arrayNext()) {
          writeValue(schema.getElementType(), json);
        }
        json.writeEndArray();
      }
      case MAP -> {
        json.writeStartObject();
        for (long count = input.readMapStart();
            count > 0;
            count = count > 1 ? count - 1 : input.mapNext()) {
          json.writeFieldName(new String(readBytes(input.readLong()), StandardCharsets.UTF_8));
          writeValue(schema.getValueType(), json);
        }
        json.writeEndObject();
      }
    }
  }

  /** Debezium names its temporal types in the property connect.name. */
  static String getTypeName(Schema schema) {
    return schema.getLogicalType() != null
        ? schema.getLogicalType().getName()
        : Objects.requireNonNullElse(schema.getProp("connect.name"), "");
  }

  private void writeInteger(Schema schema, long value, JsonGenerator json) throws IOException {
    String text;
    try {
      text = TemporalNumbers.formatNumber(getTypeName(schema), value);
    } catch (ArithmeticException | DateTimeException failure) {
      skipInvalidValue(failure.toString(), json);
      return;
    }
    if (text == null) {
      json.writeNumber(value);
    } else {
      json.writeString(text);
    }
  }

  /** A value that is invalid for its logical type only matters if it fills a column. */
  private void skipInvalidValue(String problem, JsonGenerator json) throws IOException {
    JsonStreamContext context = json.getOutputContext();
    while (!context.inRoot() && !isRow(context)) {
      context = context.getParent();
    }
    if (context.inRoot() || columns.isStored(context.getCurrentName())) {
      throw createError(
          (context.inRoot() ? "" : "field \"" + context.getCurrentName() + "\": ") + problem);
    }
    json.writeNull();
  }

  /**
   * Returns whether the members of {@code context} fill columns. A Debezium key is such a row too.
   */
  private boolean isRow(JsonStreamContext context) {
    int depth = context.getNestingDepth();
    return context.inObject()
        && (depth == 1
            || (depth == 2
                && isDebezium
                && context.getParent().getCurrentName() instanceof String member
                && (member.equals("before") || member.equals("after"))));
  }

  /** Returns whether the value that is written in {@code context} fills an integer column. */
  private boolean isIntegerValue(JsonStreamContext context) {
    if (context.inArray()) {
      return isIntegerValue(context.getParent());
    }
    return isRow(context)
        && columns.findType(context.getCurrentName()) instanceof DataType type
        && JsonNumbers.isInteger(type.kind().isArray() ? type.getElementType() : type);
  }

  /**
   * The shortest decimal of a large value is another integer, so an integer column gets all digits.
   * Other columns get the shortest decimal, which their stored keys have.
   */
  private void writeFloatingPoint(Number number, JsonGenerator json) throws IOException {
    double value = number.doubleValue();
    if (value == Math.rint(value)
        && Math.abs(value) <= 0x1p63
        && new BigDecimal(value).compareTo(new BigDecimal(number.toString())) != 0
        && isIntegerValue(json.getOutputContext())) {
      json.writeNumber(new BigDecimal(value));
    } else if (number instanceof Float single) {
      json.writeNumber(single);
    } else {
      json.writeNumber(value);
    }
  }

  private void writeBytes(Schema schema, byte[] bytes, JsonGenerator json) throws IOException {
    if (schema.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
      if (bytes.length == 0) {
        skipInvalidValue("a decimal has no bytes", json);
      } else {
        json.writeNumber(new BigDecimal(new BigInteger(bytes), decimal.getScale()));
      }
    } else {
      json.writeString(
          (LogicalTypes.uuid().equals(schema.getLogicalType()) ? "" : "\\x")
              + HexFormat.of().formatHex(bytes));
    }
  }

  private byte[] readBytes(long length) throws IOException {
    if (length < 0 || length > recordBytes) {
      throw createError("a value has the length " + length);
    }
    byte[] bytes = new byte[(int) length];
    input.readFixed(bytes);
    return bytes;
  }

  static TermflowException createError(String problem) {
    return new TermflowException(
        SqlState.INVALID_BINARY_REPRESENTATION, "invalid Avro record: " + problem);
  }
}
