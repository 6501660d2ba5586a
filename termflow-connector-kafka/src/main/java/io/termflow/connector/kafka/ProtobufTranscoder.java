package io.termflow.connector.kafka;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.value.Limits;
import io.termflow.formats.MemberHistory;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts Protobuf messages to JSON, with bytes, times and durations in SQL's text formats. */
final class ProtobufTranscoder {
  private static final JsonFactory JSON = new JsonFactory();
  private static final long MIN_TIMESTAMP_SECONDS =
      Instant.parse("0001-01-01T00:00:00Z").getEpochSecond();
  private static final long MAX_TIMESTAMP_SECONDS =
      Instant.parse("9999-12-31T23:59:59Z").getEpochSecond();

  private final @Nullable MemberHistory columns;

  /** A row has the fields that fill {@code columns}, or all of its fields if that is null. */
  ProtobufTranscoder(@Nullable MemberHistory columns) {
    this.columns = columns;
  }

  byte[] convertRow(Message row) {
    var output =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int start, int length) {
            Limits.checkValueLength((long) size() + length);
            super.write(bytes, start, length);
          }
        };
    try (JsonGenerator json = JSON.createGenerator(output)) {
      checkUnknownFields(row, true);
      json.writeStartObject();
      for (FieldDescriptor field : row.getDescriptorForType().getFields()) {
        if (isStored(field)) {
          json.writeFieldName(
              columns == null ? field.getName() : columns.resolveAlias(field.getName()));
          writeField(row, field, json);
        }
      }
      json.writeEndObject();
    } catch (IOException | ClassCastException failure) {
      // A schema can define a well-known type with other fields.
      throw createError(failure.toString());
    }
    return output.toByteArray();
  }

  private boolean isStored(FieldDescriptor field) {
    return columns == null || columns.findColumn(field.getName()) >= 0;
  }

  /**
   * The parser keeps data that does not match the schema as unknown, and its field has the default.
   */
  private void checkUnknownFields(Message message, boolean isRow) {
    Descriptor type = message.getDescriptorForType();
    for (int number : message.getUnknownFields().asMap().keySet()) {
      FieldDescriptor field = type.findFieldByNumber(number);
      if (!isRow || (field == null ? columns == null : isStored(field))) {
        throw createError(
            "field number "
                + number
                + " does not match the registry's definition of "
                + type.getFullName());
      }
    }
  }

  private void writeField(Message message, FieldDescriptor field, JsonGenerator json)
      throws IOException {
    if (field.isMapField()) {
      json.writeStartObject();
      for (Object element : (List<?>) message.getField(field)) {
        Message entry = (Message) element;
        checkUnknownFields(entry, false);
        json.writeFieldName(formatScalar(getField(entry, 1), entry.getField(getField(entry, 1))));
        writeValue(getField(entry, 2), entry.getField(getField(entry, 2)), json);
      }
      json.writeEndObject();
    } else if (field.isRepeated()) {
      json.writeStartArray();
      for (Object element : (List<?>) message.getField(field)) {
        writeValue(field, element, json);
      }
      json.writeEndArray();
    } else if (field.hasPresence()
        && !message.hasField(field)
        && (!field.hasDefaultValue() || field.getContainingOneof() != null)) {
      json.writeNull();
    } else {
      writeValue(field, message.getField(field), json);
    }
  }

  private void writeValue(FieldDescriptor field, Object value, JsonGenerator json)
      throws IOException {
    switch (value) {
      case Message message -> writeMessage(message, json);
      case String text -> json.writeString(text);
      case Boolean flag -> json.writeBoolean(flag);
      case ByteString bytes ->
          json.writeString("\\x" + HexFormat.of().formatHex(bytes.toByteArray()));
      case EnumValueDescriptor constant
          when constant.getType().getFullName().equals("google.protobuf.NullValue") ->
          json.writeNull();
      // A proto3 enum can have a number that its definition lacks.
      case EnumValueDescriptor constant when constant.getIndex() < 0 ->
          json.writeNumber(constant.getNumber());
      case EnumValueDescriptor constant -> json.writeString(constant.getName());
      case Float number when !isLargeInteger(number) -> json.writeNumber(number);
      case Double number when !isLargeInteger(number) -> json.writeNumber(number);
      default -> json.writeNumber(formatScalar(field, value));
    }
  }

  /**
   * The shortest decimal of such a value can be another integer, so it is written with all digits.
   */
  private static boolean isLargeInteger(double number) {
    return number == Math.rint(number) && Math.abs(number) > 0x1p23 && Math.abs(number) <= 0x1p63;
  }

  private static String formatScalar(FieldDescriptor field, Object value) {
    return switch (field.getType()) {
      case UINT32, FIXED32 -> Integer.toUnsignedString((Integer) value);
      case UINT64, FIXED64 -> Long.toUnsignedString((Long) value);
      case FLOAT, DOUBLE -> new BigDecimal(((Number) value).doubleValue()).toPlainString();
      default -> value.toString();
    };
  }

  private void writeMessage(Message message, JsonGenerator json) throws IOException {
    checkUnknownFields(message, false);
    Descriptor type = message.getDescriptorForType();
    switch (type.getFile().getPackage().equals("google.protobuf") ? type.getName() : "") {
      case "Timestamp" -> json.writeString(formatTimestamp(message));
      case "Duration" ->
          json.writeString(
              BigDecimal.valueOf(getNanos(message), 9)
                      .add(BigDecimal.valueOf(getSeconds(message)))
                      .toPlainString()
                  + " seconds");
      case "BoolValue",
          "BytesValue",
          "DoubleValue",
          "FloatValue",
          "Int32Value",
          "Int64Value",
          "StringValue",
          "UInt32Value",
          "UInt64Value",
          "ListValue",
          "Struct" ->
          writeField(message, getField(message, 1), json);
      case "Value" ->
          writeField(
              message,
              message.getAllFields().keySet().stream().findFirst().orElse(getField(message, 1)),
              json);
      default -> {
        json.writeStartObject();
        for (FieldDescriptor field : type.getFields()) {
          json.writeFieldName(field.getName());
          writeField(message, field, json);
        }
        json.writeEndObject();
      }
    }
  }

  private static String formatTimestamp(Message timestamp) {
    long seconds = getSeconds(timestamp);
    if (seconds < MIN_TIMESTAMP_SECONDS || seconds > MAX_TIMESTAMP_SECONDS) {
      throw createError("a Timestamp of " + seconds + " seconds is not in the years 1 to 9999");
    }
    return Instant.ofEpochSecond(seconds, getNanos(timestamp)).toString();
  }

  private static long getSeconds(Message time) {
    return (Long) time.getField(getField(time, 1));
  }

  private static int getNanos(Message time) {
    return (Integer) time.getField(getField(time, 2));
  }

  private static FieldDescriptor getField(Message message, int number) {
    Descriptor type = message.getDescriptorForType();
    return Objects.requireNonNullElseGet(
        type.findFieldByNumber(number),
        () -> {
          throw createError(type.getFullName() + " lacks field number " + number);
        });
  }

  static TermflowException createError(String problem) {
    return new TermflowException(
        SqlState.INVALID_BINARY_REPRESENTATION, "invalid Protobuf record: " + problem);
  }
}
