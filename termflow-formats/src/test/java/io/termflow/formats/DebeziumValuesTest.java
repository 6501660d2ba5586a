package io.termflow.formats;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.value.Utf8;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each case has a column's type, a setting of its table, the connector, the schema and the value.
 */
final class DebeziumValuesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          NUMERIC 8 2   |                              |         |                   | 2.2549               | would round
          NUMERIC 8 2   |                              |         |                   | "2.2549"             | would round
          NUMERIC 8 2   |                              |         |                   | {"scale":3,"value":"AQ=="} | would round
          NUMERIC 8 0   |                              |         |                   | 1e-999999999         | would round
          NUMERIC       |                              |         |                   | "0.111111111111111111111111111111111111111" | would round
          REAL          |                              |         |                   | 0.123456789012       | would round
          TIMESTAMPTZ 3 |                              |         |                   | "2024-03-01T12:00:00.1234Z" | would round
          TIMESTAMP 0   | timestamp_unit:v=microseconds |        |                   | 1709294400000001     | would round
          NUMERIC 12 2  |                              |         |                   | "1234"               | base64
          BIGINT        |                              |         |                   | "12e3"               | base64
          INTERVAL      |                              |         |                   | 2629800000000        | months
          INTERVAL      |                              |         |                   | "-730:30:00"         | months
          NUMERIC 20 0  |                              | mysql   | {"type":"int64"}  | -1                   | UNSIGNED
          BIGINT        |                              | mariadb | {"parameters":{"__debezium.source.column.type":"BIGINT UNSIGNED"}} | -1 | UNSIGNED
          TIMESTAMP     |                              |         |                   | 157766400000000      | 1971 to 2200
          TIMESTAMP     |                              |         |                   | 1709294000           | 1971 to 2200
          TIMESTAMP 0   | timestamp_unit:microseconds  |         |                   | 1709294000000        | COLUMN = UNIT
          TIMESTAMP 3   | timestamp_unit:nanoseconds   |         |                   | -1000000             | COLUMN = UNIT
          """)
  void changedOrAmbiguousValueIsRefused(
      String type, String setting, String connector, String schema, String value, String expected) {
    String message =
        assertThrows(
                TermflowException.class, () -> decodeValue(type, setting, connector, schema, value))
            .getMessage();
    assertTrue(String.valueOf(message).contains(expected), message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          NUMERIC 8 2   |                               |            |                   | 2.2500           | 2.25
          NUMERIC 8 2   |                               |            |                   | "0.000"          | 0.00
          NUMERIC 8 2   | allow_rounding:true           |            |                   | 2.2549           | 2.25
          NUMERIC 8 2   |                               |            |                   | "12.34"          | 12.34
          NUMERIC       |                               |            |                   | "12345"          | 12345
          NUMERIC       | decimal_mode:string           |            |                   | "1234"           | 1234
          NUMERIC       |                               |            | {"type":"string"} | "1234"           | 1234
          REAL          |                               |            |                   | 1.1              | 1.1
          REAL          |                               |            |                   | "NaN"            | NaN
          INTERVAL      |                               |            |                   | 93601000000      | 26:00:01
          INTERVAL      |                               |            |                   | "P1Y2M3DT800H"   | 1 year 2 mons 3 days 800:00:00
          INTERVAL      |                               | mysql      |                   | 2880000000000    | 800:00:00
          NUMERIC 20 0  |                               | postgresql |                   | -1               | -1
          BIGINT        |                               | mysql      |                   | -1               | -1
          TIMESTAMP     |                               |            |                   | 1709294400000    | 2024-03-01 12:00:00
          TIMESTAMP     |                               |            |                   | 0                | 1970-01-01 00:00:00
          TIMESTAMP     | timestamp_unit:milliseconds   |            |                   | -86400000        | 1969-12-31 00:00:00
          TIMESTAMP 0   | timestamp_unit:microseconds   |            |                   | 1709294400000000 | 2024-03-01 12:00:00
          TIMESTAMP 0   | timestamp_unit:v=microseconds |            |                   | 1709294000000    | 1970-01-20 18:48:14
          TIMESTAMP 0   | timestamp_unit:v=milliseconds |            |                   | 1709294000000    | 2024-03-01 11:53:20
          """)
  void exactValueIsStored(
      String type, String setting, String connector, String schema, String value, String expected) {
    assertEquals(expected, decodeValue(type, setting, connector, schema, value));
  }

  private static String decodeValue(
      String typeText, String setting, String connector, String schema, String value) {
    String[] words = typeText.split(" ", -1);
    DataType type =
        switch (words.length) {
          case 1 -> DataType.of(TypeKind.valueOf(words[0]));
          case 2 -> DataType.fromModifier(TypeKind.valueOf(words[0]), Integer.parseInt(words[1]));
          default -> DataType.ofNumeric(Integer.parseInt(words[1]), Integer.parseInt(words[2]));
        };
    var source =
        new KafkaSource(
                "topic",
                null,
                "connection",
                KafkaSource.Format.JSON,
                ',',
                1,
                "UTC",
                true,
                null,
                List.of(),
                1_000_000,
                null,
                null)
            .withSettings(
                setting == null
                    ? Map.of()
                    : Map.of(setting.split(":", -1)[0], setting.split(":", -1)[1]),
                List.of());
    var table =
        new Relation.Table(
            1,
            "events",
            List.of(new Relation.ColumnDefinition("v", type, false, null)),
            List.of(),
            1,
            -1,
            source);
    JsonNode event =
        DebeziumDecoder.parseRecord(
            Utf8.encode(
                "{\"value\":%s,\"source\":{\"connector\":\"%s\"}%s}"
                    .formatted(value, connector, schema == null ? "" : ",\"schema\":" + schema)));
    byte[] row =
        Utf8.encode(
            "{\"v\":"
                + new DebeziumValues(source)
                    .convertValue(
                        event.path("value"), event.path("schema"), type, event.path("source"))
                + "}");
    var rows = new RecordDecoder(table, source);
    rows.beginBatch(1);
    rows.appendRecord(row, 0, row.length);
    return ValueFormat.create(type, ZoneOffset.UTC)
        .formatValue(rows.finishBatch().getRow(0).getFirst());
  }
}
