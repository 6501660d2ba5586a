package io.termflow.connector.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.type.DataType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.avro.Schema;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AvroTranscoderTest {
  @ParameterizedTest
  @CsvSource({
    "DOUBLE, 0x1p60, 1152921504606846976",
    "DOUBLE, -0x1p63, -9223372036854775808",
    "FLOAT, 0x1p30, 1073741824",
    "FLOAT, 0.1, 0.1",
    "DOUBLE, 80, 80.0",
    "DOUBLE, -0.0, -0.0",
    "DOUBLE, 1e300, 1.0E300",
    "DOUBLE, NaN, '\"NaN\"'"
  })
  void integralFloatingPointValueKeepsAllDigits(Schema.Type type, double value, String expected) {
    boolean isFloat = type == Schema.Type.FLOAT;
    ByteBuffer record = ByteBuffer.allocate(isFloat ? 9 : 13).order(ByteOrder.LITTLE_ENDIAN);
    byte[] bytes =
        (isFloat ? record.putFloat(5, (float) value) : record.putDouble(5, value)).array();
    assertEquals("{\"id\":" + expected + "}", convertRecord(bytes, type, false, "id"));
  }

  @ParameterizedTest
  @CsvSource({
    "false, label, 1.0737418E9",
    "false, document.id, 1.0737418E9",
    "false, after.id, 1.0737418E9",
    "true, id, 1073741824",
    "true, before.id, 1073741824",
    "true, after.id, 1073741824",
    "true, after.label, 1.0737418E9",
    "true, after.document.id, 1.0737418E9"
  })
  void onlyIntegerColumnGetsAllDigits(boolean isDebezium, String path, String expected) {
    byte[] bytes =
        ByteBuffer.allocate(9).order(ByteOrder.LITTLE_ENDIAN).putFloat(5, 0x1p30f).array();
    String json = convertRecord(bytes, Schema.Type.FLOAT, isDebezium, path);
    assertEquals(expected, json.replaceAll(".*:|}", ""));
  }

  /** The record has one value at the dotted {@code path}, and only the column id is an integer. */
  private static String convertRecord(
      byte[] bytes, Schema.Type type, boolean isDebezium, String path) {
    Schema schema = Schema.create(type);
    for (String name : List.of(path.split("\\.", -1)).reversed()) {
      schema =
          Schema.createRecord(name, null, null, false, List.of(new Schema.Field(name, schema)));
    }
    return new String(
        AvroTranscoder.convertRecord(
            bytes, 5, schema, isDebezium, member -> member.equals("id") ? DataType.BIGINT : null),
        StandardCharsets.UTF_8);
  }
}
