package io.termflow.connector.kafka;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonStreamContext;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.formats.JsonConverter;
import io.termflow.formats.TemporalNumbers;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/**
 * Converts an Avro record in Confluent's framing to JSON, with logical types in SQL's text formats.
 * Unlike Avro's generic reader, it allocates nothing for a length that the record merely declares.
 */
final class AvroTranscoder {
  private static final int MAX_JSON_BYTES = 16 << 20;
  private static final JsonFactory JSON = new JsonFactory();

  private final BinaryDecoder input;
  private final int recordBytes;
  private final boolean isDebezium;
  private final Predicate<String> isIntegerMember;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  private AvroTranscoder(
      byte[] record, int start, boolean isDebezium, Predicate<String> isIntegerMember) {
    this.isDebezium = isDebezium;
    this.isIntegerMember = isIntegerMember;
    recordBytes = record.length;
    input = DecoderFactory.get().binaryDecoder(record, start, record.length - start, null);
  }

  static JsonConverter createConverter(
      Function<SchemaId, Schema> schemas, boolean isDebezium, Predicate<String> isIntegerMember) {
    return new JsonConverter() {
      @Override
      public byte[] apply(byte[] record) {
        return convertRecord(record, false);
      }

      @Override
      public byte[] convertKey(byte[] key) {
        return convertRecord(key, true);
      }

      @Override
      public boolean isEncoded(ByteBuffer key) {
        return SchemaId.parsePrefix(key, true) != null;
      }

      private byte[] convertRecord(byte[] record, boolean isKey) {
        SchemaId id = parseSchemaId(record, isKey);
        return new AvroTranscoder(record, id.getPrefixLength(), isDebezium, isIntegerMember)
            .convertToJson(schemas.apply(id));
      }

      @Override
      public Map<String, FieldType> mapFieldTypes(byte[] record, String member) {
        Map<String, FieldType> fieldTypes = new HashMap<>();
        listFields(schemas.apply(parseSchemaId(record, false))).stream()
            .filter(row -> row.name().equals(member))
            .flatMap(row -> listFields(row.schema()).stream())
            .forEach(
                field ->
                    fieldTypes.put(field.name(), getFieldType(unwrapOptional(field.schema()))));
        return fieldTypes;
      }
    };
  }

  private static JsonConverter.FieldType getFieldType(Schema schema) {
    return new JsonConverter.FieldType(
        getTypeName(schema),
        schema.getLogicalType() instanceof LogicalTypes.Decimal decimal
            ? decimal.getScale()
            : null);
  }

  private static List<Schema.Field> listFields(Schema schema) {
    Schema type = unwrapOptional(schema);
    return type.getType() == Schema.Type.RECORD ? type.getFields() : List.of();
  }

  private static Schema unwrapOptional(Schema schema) {
    return schema.isUnion()
        ? schema.getTypes().stream().filter(type -> !type.isNullable()).findFirst().orElse(schema)
        : schema;
  }

  private static SchemaId parseSchemaId(byte[] record, boolean isKey) {
    if (SchemaId.parsePrefix(ByteBuffer.wrap(record), isKey) instanceof SchemaId id) {
      return id;
    }
    throw createError("it has no schema id at its start or in a header");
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
        for (Schema.Field field : schema.getFields()) {
          json.writeFieldName(field.name());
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
  private static String getTypeName(Schema schema) {
    return schema.getLogicalType() != null
        ? schema.getLogicalType().getName()
        : Objects.requireNonNullElse(schema.getProp("connect.name"), "");
  }

  private static void writeInteger(Schema schema, long value, JsonGenerator json)
      throws IOException {
    String text = TemporalNumbers.formatNumber(getTypeName(schema), value);
    if (text == null) {
      json.writeNumber(value);
    } else {
      json.writeString(text);
    }
  }

  /** Returns whether the value that is written in {@code context} fills an integer column. */
  private boolean isIntegerValue(JsonStreamContext context) {
    if (context.inArray()) {
      return isIntegerValue(context.getParent());
    }
    int depth = context.getNestingDepth();
    boolean isRow =
        depth == 1
            || (depth == 2
                && isDebezium
                && context.getParent().getCurrentName() instanceof String member
                && (member.equals("before") || member.equals("after")));
    return isRow && isIntegerMember.test(context.getCurrentName());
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

  private static void writeBytes(Schema schema, byte[] bytes, JsonGenerator json)
      throws IOException {
    if (schema.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
      json.writeNumber(new BigDecimal(new BigInteger(bytes), decimal.getScale()));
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

  private static TermflowException createError(String problem) {
    return new TermflowException(
        SqlState.INVALID_BINARY_REPRESENTATION, "invalid Avro record: " + problem);
  }
}
