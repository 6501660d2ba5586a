package io.termflow.formats;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.Utf8;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ChangeDecoderTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          abc            | "abc"                | abc
          "abc"          | "abc"                | abc
          "abc"          | "\\"abc\\""          | "abc"
          "abc           | "\\"abc"             | "abc
          {6B-0A}        | "{6B-0A}"            | {6B-0A}
          {"id":"x"}     | "x"                  | x
          ` {"id":"x"}`  | "x"                  | x
          {"id":"x"}     | "{\\"id\\":\\"x\\"}" | {"id":"x"}
          {"a":1}        | "{\\"a\\":1}"        | {"a":1}
          null           | "null"               | null
          """)
  void tombstoneDeletesTheRowThatItsKeyStored(String key, String jsonId, String expectedId) {
    assertEquals(
        expectedId, decodeLastValue(DataType.TEXT, false, key, "{\"id\":" + jsonId + "}", null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          JSONB       |                                 | "null"                     | null
          JSONB       |                                 | "\\"a\\""                  | "a"
          JSON        |                                 | " [1,  2] "                | ` [1,  2] `
          JSONB       |                                 | {"a":1.50,"b":[null,true]} | {"a": 1.50, "b": [null, true]}
          DOUBLE      |                                 | -0.0                       | -0
          DOUBLE      |                                 | 4.9E-324                   | 5e-324
          DATE        |                                 | 2932897                    | 10000-01-01
          DATE        |                                 | -719529                    | 0002-12-31 BC
          TIMESTAMP   | io.debezium.time.MicroTimestamp | -62167219200000000         | 0001-01-01 00:00:00 BC
          TIMESTAMP   | io.debezium.time.Timestamp      | 253402300800000            | 10000-01-01 00:00:00
          TIMESTAMPTZ | io.debezium.time.Timestamp      | 0                          | 1969-12-31 15:00:00+00
          TIMESTAMPTZ | io.debezium.time.ZonedTimestamp | "+10000-01-01T00:00:00Z"   | 10000-01-01 00:00:00+00
          TIMESTAMPTZ | io.debezium.time.ZonedTimestamp | "-0001-03-01T00:00:00Z"    | 0002-03-01 00:00:00+00 BC
          """)
  void debeziumValueEqualsItsSource(
      String typeName, String schemaName, String json, String expected)
      throws ReflectiveOperationException {
    String event =
        """
        {"schema":{"fields":[{"field":"after","fields":[{"field":"id","name":"%s"}]}]},
        "payload":{"op":"c","after":{"id":%s}}}"""
            .formatted(schemaName, json);
    DataType type = (DataType) DataType.class.getField(typeName).get(null);
    assertEquals(expected, decodeLastValue(type, true, "key", event));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          JSONB       | "a"           | "a"
          JSONB       | a             | "a"
          JSONB       | 5             | 5
          JSONB       | 5             | "5"
          JSONB       | [1,2]         | [1, 2]
          JSONB       | {"id":1}      | {"id":1}
          JSONB       | {"id":1}      | 1
          JSONB       | {"id": 1}     | {"id":1}
          JSONB       | {"a":1,"b":2} | {"b":2,"a":1}
          JSONB       | {"id":{"a":1}} | {"a":1}
          INTEGER     | 80.0          | 80.0
          INTEGER     | 007           | "007"
          TIMESTAMPTZ | 1700000000    | 1700000000
          DATE        | 20240115      | "20240115"
          """)
  void tombstoneHasTheKeyOfItsRowInEachType(String typeName, String key, String jsonId)
      throws ReflectiveOperationException {
    DataType type = (DataType) DataType.class.getField(typeName).get(null);
    String value = "{\"id\":" + jsonId + "}";
    assertEquals(
        decodeLastValue(type, false, key, value), decodeLastValue(type, false, key, value, null));
  }

  /** Returns the only column of the last record's row. The table's time zone is Asia/Tokyo. */
  private static String decodeLastValue(
      DataType type, boolean isDebezium, String key, String... values) {
    var source =
        new KafkaSource(
                "topic",
                null,
                "connection",
                KafkaSource.Format.JSON,
                ',',
                1,
                "Asia/Tokyo",
                isDebezium,
                null,
                List.of(),
                1_000_000,
                null,
                null)
            .withSettings(Map.of(KafkaSource.TIMESTAMP_UNIT, "milliseconds"), List.of());
    var column = new Relation.ColumnDefinition("id", type, true, null);
    var table = new Relation.Table(1, "events", List.of(column), List.of(0), 1, -1, source);
    var rows = new RecordDecoder(table, source);
    var decoder = new ChangeDecoder(table, rows, null);
    rows.beginBatch(values.length);
    for (String value : values) {
      ByteBuffer keyBytes = ByteBuffer.wrap(Utf8.encode(key));
      ByteBuffer valueBytes = value == null ? null : ByteBuffer.wrap(Utf8.encode(value));
      if (isDebezium) {
        new DebeziumChangeDecoder(table, rows, null).appendRecord(0, keyBytes, valueBytes);
      } else {
        decoder.appendRecord(keyBytes, valueBytes);
      }
    }
    Batch batch = rows.finishBatch();
    Value last = batch.getRow(values.length - 1).getFirst();
    return ValueFormat.create(type, ZoneOffset.UTC).formatValue(last);
  }
}
