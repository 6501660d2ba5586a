package io.termflow.formats;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.type.DataType;
import io.termflow.protocol.model.TimestampUnit;
import org.junit.jupiter.api.Test;

final class JsonNumbersTest {
  @Test
  void storedTableWithoutAUnitStillReadsDigitsAsADate() {
    assertEquals("20270102", convertTimestamp(0));
    assertEquals("1970-01-01T05:37:50.102Z", convertTimestamp(1_000_000));
  }

  private static String convertTimestamp(long unitNanos) {
    return JsonNumbers.convertNumber(
        DataType.TIMESTAMPTZ,
        "20270102",
        false,
        new TimestampUnit(unitNanos, TimestampUnit.Certainty.DECLARED));
  }
}
