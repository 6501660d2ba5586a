package io.termflow.frontend.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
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
    byte[] json = AvroTranscoder.createConverter(_ -> Schema.create(type)).apply(bytes);
    assertEquals(expected, new String(json, StandardCharsets.UTF_8));
  }
}
