package io.termflow.formats;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.binder.CopyOptions;
import java.io.ByteArrayInputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CopyCodecTest {
  private static final List<String> NAMES = List.of("a", "b");
  private static final List<DataType> TYPES = List.of(DataType.TEXT, DataType.TEXT);

  /** {@code options} alternates names and values. */
  private static CopyOptions createFormat(String... options) {
    Map<String, String> map = new HashMap<>();
    for (int index = 0; index < options.length; index += 2) {
      map.put(options[index], options[index + 1]);
    }
    CopyOptions.Format format =
        CopyOptions.Format.valueOf(map.getOrDefault("format", "text").toUpperCase(Locale.ROOT));
    boolean isCsv = format == CopyOptions.Format.CSV;
    Function<String, List<Integer>> columns =
        name -> map.containsKey(name) ? List.of(NAMES.indexOf(map.get(name))) : List.of();
    return new CopyOptions(
        format,
        (byte) map.getOrDefault("delimiter", isCsv ? "," : "\t").charAt(0),
        map.getOrDefault("null", isCsv ? "" : "\\N"),
        CopyOptions.Header.valueOf(map.getOrDefault("header", "absent").toUpperCase(Locale.ROOT)),
        (byte) map.getOrDefault("quote", "\"").charAt(0),
        (byte) map.getOrDefault("escape", "\"").charAt(0),
        map.get("encoding"),
        List.of(),
        columns.apply("force_not_null"),
        columns.apply("force_null"));
  }

  /** Delivers {@code data} in pieces of random length. */
  private static List<List<Value>> decode(
      byte[] data, CopyOptions format, List<DataType> types, Random random) {
    ByteBuffer remaining = ByteBuffer.wrap(data);
    int maxPieceLength = 1 << random.nextInt(18);
    CopyInput input =
        (target, offset, maxLength) -> {
          int length =
              Math.min(
                  Math.min(maxLength, remaining.remaining()), 1 + random.nextInt(maxPieceLength));
          remaining.get(target, offset, length);
          return length == 0 ? -1 : length;
        };
    List<Relation.ColumnDefinition> columns =
        List.of(
            new Relation.ColumnDefinition("a", types.get(0), types.get(0).isLong(), null),
            new Relation.ColumnDefinition("b", types.get(1), false, null));
    CopyDecoder decoder = new CopyDecoder("t", columns, format, ZoneOffset.UTC, input);
    List<List<Value>> rows = new ArrayList<>();
    for (Batch batch = decoder.readBatch(); batch != null; batch = decoder.readBatch()) {
      IntStream.range(0, batch.rowCount()).mapToObj(batch::getRow).forEach(rows::add);
    }
    assertFalse(remaining.hasRemaining());
    return rows;
  }

  private static void assertRows(String expected, String data, String... options) {
    CopyOptions format = createFormat(options);
    for (int seed = 0; seed < 20; seed++) {
      List<List<Value>> rows =
          decode(
              data.getBytes(Encodings.findEncoding(format.encoding())),
              format,
              TYPES,
              new Random(seed * 7919L));
      assertEquals(
          expected,
          rows.stream()
              .map(
                  row ->
                      row.stream()
                          .map(value -> value.isNull() ? "NULL" : value.getString())
                          .collect(Collectors.joining("|")))
              .collect(Collectors.joining(";")));
    }
  }

  private static void assertError(SqlState state, String location, String data, String... options) {
    TermflowException failure =
        assertThrows(
            TermflowException.class,
            () ->
                decode(
                    data.getBytes(StandardCharsets.ISO_8859_1),
                    createFormat(options),
                    List.of(DataType.INTEGER, DataType.TEXT),
                    new Random(1)));
    assertEquals(state, failure.getSqlState(), failure.getMessage());
    assertTrue(failure.getMessage().endsWith("(COPY t, " + location + ")"), failure.getMessage());
  }

  @Test
  void decodesFilesAsPeopleSaveThem() {
    assertRows("1|x;2|NULL;3|", "\uFEFF1,x\r\n2,\r\n3,\"\"", "format", "csv");
    assertRows(
        "1|x;a,b|;ab,c|de;\"|f",
        "1,x\n\"a,b\",\"\"\na\"b,c\",\"d\"e\n\"\"\"\",f\n",
        "format",
        "csv");
    assertRows("1|x;2|y", "1,x\r2,y\r", "format", "csv");
    assertRows(
        "1|a\r\n\"b\";2|y",
        "a;b\n1;\"a\r\n\"\"b\"\"\"\n2;y\n\\.\n",
        "format",
        "csv",
        "delimiter",
        ";",
        "header",
        "match");
    assertRows("é|€", "é,€\n", "format", "csv", "encoding", "WIN1252");
    assertRows("é|x", "é,x\r\n", "format", "csv", "encoding", "UTF-16");
    assertRows("NULL|\\N;\tAA|x", "\\N\t\\\\N\n\\t\\101\\x41\t\\x\n");
    assertRows(
        "|NULL;|NULL", ",\"\"\n,\n", "format", "csv", "force_not_null", "a", "force_null", "b");
    assertRows("", "", "format", "csv", "header", "present");
  }

  @Test
  void namesTheLineAndColumnOfAnError() {
    assertError(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "line 3, column a",
        "1,\"x\ny\"\nz,x\n",
        "format",
        "csv");
    assertError(SqlState.NOT_NULL_VIOLATION, "line 2, column a", "1,x\n,x\n", "format", "csv");
    assertError(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE, "line 2, column b", "1,x\n2,é\n", "format", "csv");
    assertError(SqlState.BAD_COPY_FILE_FORMAT, "line 2", "1,x\n2,x,,,,\n", "format", "csv");
    assertError(SqlState.BAD_COPY_FILE_FORMAT, "line 2", "1,x\n2\n", "format", "csv");
    assertError(SqlState.BAD_COPY_FILE_FORMAT, "line 1", "1,\"x\n", "format", "csv");
    assertError(SqlState.BAD_COPY_FILE_FORMAT, "line 2", "1,x\n2,x\r3,y\n", "format", "csv");
    assertError(SqlState.BAD_COPY_FILE_FORMAT, "line 2", "1\tx\n\\.\n2\tx\n");
    assertError(
        SqlState.BAD_COPY_FILE_FORMAT, "line 1", "b,a\n", "format", "csv", "header", "match");
    assertError(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "line 1",
        "1\t" + "x".repeat(InputLimits.MAX_COPY_ROW_BYTES));
  }

  @Test
  void decodesWhatItEncodesAndRefusesCorruptionCleanly() {
    List<CopyOptions> formats =
        List.of(
            createFormat(),
            createFormat("format", "csv"),
            createFormat("format", "binary"),
            createFormat("delimiter", ",", "null", "NULL", "encoding", "LATIN1"),
            createFormat(
                "format", "csv", "quote", "'", "escape", "\\", "null", "N", "header", "match"));
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      CopyOptions format = formats.get(seed % formats.size());
      List<List<Value>> rows =
          Stream.generate(() -> List.of(createValue(random), createValue(random)))
              .limit(seed < 10 ? 20_000 : random.nextInt(50))
              .toList();
      Batch batch = Batch.fromRows(TYPES, rows);
      CopyEncoder encoder = new CopyEncoder(NAMES, TYPES, format, ZoneOffset.UTC);
      ByteWriter output = new ByteWriter(16);
      encoder.writeHeader(output);
      IntStream.range(0, rows.size()).forEach(row -> encoder.writeRow(batch, row, output));
      encoder.writeTrailer(output);
      byte[] data = output.toByteArray();
      assertEquals(rows, decode(data, format, TYPES, random), "seed " + seed);
      for (int count = 0; count < 3 && data.length > 0; count++) {
        data[random.nextInt(data.length)] = (byte) random.nextInt();
      }
      try {
        decode(data, format, TYPES, random);
      } catch (TermflowException failure) {
        assertNotEquals(SqlState.INTERNAL_ERROR, failure.getSqlState(), "seed " + seed);
      }
    }
  }

  /** Data that arrives at once is parsed by column, and data that arrives byte by byte by row. */
  @Test
  void parsingByColumnAgreesWithParsingByRow() {
    List<DataType> types =
        List.of(
            DataType.BIGINT,
            DataType.of(TypeKind.SMALLINT),
            DataType.DOUBLE,
            new DataType(TypeKind.NUMERIC, 12, 3),
            DataType.TEXT);
    List<Relation.ColumnDefinition> columns =
        IntStream.range(0, types.size())
            .mapToObj(
                index ->
                    new Relation.ColumnDefinition("c" + index, types.get(index), index == 0, null))
            .toList();
    List<String> insertions =
        List.of(
            ",", "\t", "\n", "\r", "\r\n", "\"", "\"\"", "\\", "\\.\n", "\n\\.\n", "\\N", "-", ".",
            " ", "x", "é", "99999", ":", "/");
    int errorCount = 0;
    for (int seed = 0; seed < 600; seed++) {
      Random random = new Random(seed);
      boolean isCsv = random.nextBoolean();
      String nullText = List.of("", "NULL", "0").get(random.nextInt(3));
      StringBuilder data = new StringBuilder();
      for (int row = random.nextInt(seed % 50 == 0 ? 20_000 : 400); row > 0; row--) {
        StringJoiner line =
            new StringJoiner(isCsv ? "," : "\t", "", "\n")
                .add(String.valueOf(1 | random.nextLong() >> random.nextInt(64)));
        for (Object value :
            List.of(
                random.nextInt(32_768) >> random.nextInt(15),
                BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(12))
                    .toPlainString(),
                BigDecimal.valueOf(random.nextInt() >> random.nextInt(2, 32), random.nextInt(1, 5))
                    .toPlainString(),
                "é".repeat(random.nextInt(4)))) {
          line.add(random.nextInt(8) == 0 ? nullText : value.toString());
        }
        data.append(line);
      }
      for (int count = random.nextInt(3); count > 0; count--) {
        data.insert(
            random.nextInt(data.length() + 1), insertions.get(random.nextInt(insertions.size())));
      }
      CopyOptions options = createFormat("format", isCsv ? "csv" : "text", "null", nullText);
      byte[] bytes = data.toString().getBytes(StandardCharsets.UTF_8);
      Object expected = decodeOrDescribeError(columns, options, bytes, 1);
      assertEquals(
          expected,
          decodeOrDescribeError(columns, options, bytes, random.nextInt(500, 100_000)),
          "seed " + seed);
      errorCount += expected instanceof String ? 1 : 0;
    }
    assertTrue(errorCount > 100 && errorCount < 450, errorCount + " inputs were invalid");
  }

  private static Object decodeOrDescribeError(
      List<Relation.ColumnDefinition> columns, CopyOptions options, byte[] data, int pieceLength) {
    ByteArrayInputStream input = new ByteArrayInputStream(data);
    CopyDecoder decoder =
        new CopyDecoder(
            "t",
            columns,
            options,
            ZoneOffset.UTC,
            (target, offset, maxLength) ->
                input.read(target, offset, Math.min(maxLength, pieceLength)));
    decoder.setExpectedRowCount(pieceLength % 300);
    List<List<Value>> rows = new ArrayList<>();
    try {
      for (Batch batch = decoder.readBatch(); batch != null; batch = decoder.readBatch()) {
        IntStream.range(0, batch.rowCount()).mapToObj(batch::getRow).forEach(rows::add);
      }
      return rows;
    } catch (TermflowException failure) {
      return failure.getSqlState() + ": " + failure.getMessage();
    }
  }

  private static Value createValue(Random random) {
    String alphabet = random.nextBoolean() ? "abc" : "aé,\t\n\r\"'\\.N ";
    return random.nextInt(8) == 0
        ? Value.NULL
        : Value.of(
            random
                .ints(random.nextInt(12), 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(Collectors.joining()));
  }
}
