package io.termflow.formats;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.value.Utf8;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RecordDecoderTest {
  private static final List<Relation.ColumnDefinition> COLUMNS =
      List.of(
          new Relation.ColumnDefinition("id", DataType.BIGINT, true, null),
          new Relation.ColumnDefinition("note", DataType.TEXT, false, null),
          new Relation.ColumnDefinition("extra", DataType.of(TypeKind.JSONB), false, null));

  @Test
  void jsonMembersMapToColumnsByName() {
    assertEquals(
        List.of(
            "1|a|\"b\"",
            "2|é\n|{\"k\": [1, \"}\"]}",
            "3|null|null",
            "4|[1, 2]|\"x\\ty\"",
            "6|true|-15"),
        decodeRecords(
            KafkaSource.Format.JSON,
            0,
            "{\"id\":1,\"note\":\"a\",\"extra\":\"b\"}",
            " { \"extra\" : {\"k\":[1,\"}\"]} , \"other\":[{}], \"n\\u006fte\":\"\\u00e9\\n\", \"id\":\"2\" }\n",
            "{\"id\":3,\"note\":null,\"idx\":7}",
            "{\"id\":4,\"note\":[1, 2],\"extra\":\"x\\ty\"}",
            "{\"id\":5,\"id\":6,\"note\":true,\"extra\":-1.5e1}"));
  }

  @Test
  void memberNamesFoldLikeUnquotedIdentifiers() {
    assertEquals(
        List.of("1|a|null", "2|null|[]", "3|null|null", "4|null|null"),
        decodeRecords(
            KafkaSource.Format.JSON,
            0,
            "{\"Id\":1,\"NOTE\":\"a\"}",
            "{\"iD\":2,\"Extra\":[]}",
            "{\"id\":3,\"note\":null,\"Note\":\"x\"}",
            "{\"ID\":0,\"id\":4}"));
  }

  @Test
  void recordWithoutAnyColumnIsMalformed() {
    for (String text :
        List.of("{}", "{\"other\":1}", "{\"before\":null,\"after\":{\"id\":1},\"op\":\"c\"}")) {
      byte[] data = Utf8.encode(text);
      assertThrows(
          TermflowException.class,
          () -> new JsonRecordSplitter(COLUMNS, false).splitRecord(data, 0, data.length),
          text);
    }
  }

  @Test
  void malformedJsonLeavesOtherRowsIntact() {
    assertEquals(
        List.of("1|null|null", "9|z|null"),
        decodeRecords(
            KafkaSource.Format.JSON,
            11,
            "{\"id\":1}",
            "",
            "[]",
            "{}",
            "{\"id\":1.5}",
            "{\"id\":01}",
            "{\"id\":2} {}",
            "{\"id\":2,",
            "{\"id\":2,\"note\":\"\\u0000\"}",
            "{\"id\":2,\"note\":\"\\ud800\"}",
            "{\"id\":2,\"note\":\"a\",\"extra\":\"\\u0000\"}",
            "{\"id\":2,\"x\":" + "[".repeat(5000),
            "{\"id\":9,\"note\":\"z\"}"));
  }

  @Test
  void csvRecordIsExactlyOneLine() {
    String longNote = "n".repeat(200_000);
    assertEquals(
        List.of("1|a,b|null", "2|x\ny|7", "3||null", "4|" + longNote + "|null", "9|null|null"),
        decodeRecords(
            KafkaSource.Format.CSV,
            7,
            "1,\"a,b\",",
            "2,\"x\ny\",7\r\n",
            "3,\"\",\n",
            "4," + longNote + ",",
            "",
            "5,a",
            "5,a,1,1,1",
            "5,\"open,",
            "5,a,\n6,b,",
            "\\.",
            "5,a,{",
            "9,,"));
  }

  @Test
  void byteOrderMarkOfEachCsvRecordIsSkipped() {
    assertEquals(
        List.of("1|a|null", "2|\uFEFFb|null", "3|c|null"),
        decodeRecords(
            KafkaSource.Format.CSV, 1, "\uFEFF1,a,", "2,\uFEFFb,", "\uFEFF", "\uFEFF\"3\",c,"));
  }

  @Test
  void scanAgreesWithJacksonOnMutatedRecords() {
    var random = new Random(1);
    var splitter = new JsonRecordSplitter(COLUMNS, false);
    String alphabet = "{}[]\":,\\ \t\n0123456789-+.eEntrufalsid";
    int scannedCount = 0;
    for (int iteration = 0; iteration < 200_000; iteration++) {
      var text =
          new StringBuilder(
              "{\"id\":-10.5e3, \"x\":false,\"note\":\"a b\",\"y\":null,\"extra\":\"c\",\"z\":0}");
      for (int count = random.nextInt(4); count > 0; count--) {
        int index = random.nextInt(text.length());
        text.replace(
            index,
            index + random.nextInt(3),
            random.nextBoolean()
                ? ""
                : String.valueOf(alphabet.charAt(random.nextInt(alphabet.length()))));
      }
      byte[] data =
          Utf8.encode(
              text.substring(
                  0, random.nextInt(8) == 0 ? random.nextInt(text.length()) : text.length()));
      if (splitter.scanObject(data, 0, data.length)) {
        scannedCount++;
        List<String> scanned = listFields(splitter);
        assertDoesNotThrow(() -> splitter.parseObject(data, 0, data.length), text::toString);
        assertEquals(listFields(splitter), scanned, text::toString);
      }
    }
    assertTrue(scannedCount > 50_000);
  }

  private static List<String> listFields(RecordSplitter splitter) {
    return IntStream.range(0, COLUMNS.size())
        .mapToObj(
            column ->
                splitter.fieldStarts[column] < 0
                    ? null
                    : Utf8.decode(
                        splitter.fieldData,
                        splitter.fieldStarts[column],
                        splitter.fieldEnds[column]))
        .toList();
  }

  private static List<String> decodeRecords(
      KafkaSource.Format format, int expectedErrorCount, String... records) {
    var source =
        new KafkaSource(
            "topic",
            null,
            "connection",
            format,
            ',',
            1,
            "UTC",
            false,
            null,
            List.of(),
            1_000_000,
            null,
            null);
    var decoder =
        new RecordDecoder(
            new Relation.Table(1, "events", COLUMNS, List.of(), 1, -1, source), source);
    decoder.beginBatch(1);
    int errorCount = 0;
    for (String record : records) {
      byte[] padded = Utf8.encode("\"{1" + record + "1\"}");
      try {
        decoder.appendRecord(padded, 3, padded.length - 3);
      } catch (TermflowException failure) {
        assertNotEquals(SqlState.INTERNAL_ERROR, failure.getSqlState(), record);
        errorCount++;
      }
    }
    assertEquals(expectedErrorCount, errorCount);
    Batch batch = decoder.finishBatch();
    return IntStream.range(0, batch.rowCount())
        .mapToObj(batch::getRow)
        .map(
            row ->
                IntStream.range(0, row.size())
                    .mapToObj(
                        column ->
                            row.get(column).isNull()
                                ? "null"
                                : ValueFormat.create(
                                        COLUMNS.get(column).type(), java.time.ZoneOffset.UTC)
                                    .formatValue(row.get(column)))
                    .collect(Collectors.joining("|")))
        .toList();
  }
}
