package io.termflow.formats;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Writes encoding-overrides.txt and encoding-checksums.csv from PostgreSQL's conversions. Run it in
 * the module's directory, with the JDBC URL of a PostgreSQL 15 database in UTF-8 as the argument.
 */
final class EncodingOverrideGenerator {
  private static final String PACKAGE_PATH = "resources/io/termflow/formats/";
  private static final String FUNCTION =
      """
      CREATE FUNCTION pg_temp.try_convert(input bigint, encoding text, is_decoding boolean)
      RETURNS bytea LANGUAGE plpgsql AS $$
      BEGIN
        IF is_decoding THEN
          RETURN int4send(ascii(convert_from(ltrim(int8send(input), '\\x00'), encoding)));
        END IF;
        RETURN convert_to(chr(input::int), encoding);
      EXCEPTION WHEN untranslatable_character OR character_not_in_repertoire THEN RETURN NULL;
      END $$""";

  private EncodingOverrideGenerator() {}

  public static void main(String[] arguments) throws Exception {
    List<String> overrides = new ArrayList<>();
    overrides.add("# Written by EncodingOverrideGenerator; see ConversionOverrides.");
    List<String> checksums = new ArrayList<>();
    checksums.add(
        "# Written by EncodingOverrideGenerator: PostgreSQL's count/checksum of conversions.");
    try (Connection connection = DriverManager.getConnection(arguments[0]);
        Statement statement = connection.createStatement()) {
      statement.execute("SET client_min_messages = error; " + FUNCTION);
      for (PostgresEncoding encoding : PostgresEncoding.values()) {
        for (Conversion conversion : Conversion.values()) {
          SortedMap<Long, Long> base = conversion.convertAll(encoding, encoding.getBaseCharset());
          SortedMap<Long, Long> expected = fetchOutputs(connection, encoding, conversion, base);
          checksums.add(encoding + "," + conversion + "," + Conversion.summarizeOutputs(expected));
          overrides.addAll(listOverrides(encoding, conversion, base, expected));
        }
      }
    }
    Files.write(Path.of("src/main", PACKAGE_PATH, "encoding-overrides.txt"), overrides);
    Files.write(Path.of("src/test", PACKAGE_PATH, "encoding-checksums.csv"), checksums);
  }

  /** An error is slow, so it omits the supplementary code points that {@code base} refuses. */
  private static SortedMap<Long, Long> fetchOutputs(
      Connection connection,
      PostgresEncoding encoding,
      Conversion conversion,
      SortedMap<Long, Long> base)
      throws SQLException {
    boolean isDecoding = conversion == Conversion.DECODE;
    SortedMap<Long, Long> outputs = new TreeMap<>();
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT input, pg_temp.try_convert(input, ?, ?) FROM unnest(?) input")) {
      query.setString(1, encoding.name());
      query.setBoolean(2, isDecoding);
      query.setObject(
          3,
          conversion
              .listInputs(encoding)
              .filter(
                  input -> isDecoding || input <= Character.MAX_VALUE || base.containsKey(input))
              .toArray());
      try (ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          if (rows.getBytes(2) instanceof byte[] output) {
            outputs.put(rows.getLong(1), Conversion.toNumber(ByteBuffer.wrap(output)));
          }
        }
      }
    }
    return outputs;
  }

  /** A refused range continues over the inputs that both sides refuse. */
  private static List<String> listOverrides(
      PostgresEncoding encoding,
      Conversion conversion,
      SortedMap<Long, Long> base,
      SortedMap<Long, Long> expected) {
    SortedMap<Long, Long> union = new TreeMap<>(base);
    union.putAll(expected);
    List<String> lines = new ArrayList<>();
    long first = -1;
    long last = -1;
    for (long input : union.keySet()) {
      Long output = expected.get(input);
      if (Objects.equals(output, base.get(input))) {
        first = -1;
        continue;
      }
      Long previous = expected.get(last);
      if (first >= 0
          && (output == null
              ? previous == null
              : previous != null && input == last + 1 && output == previous + 1)) {
        lines.removeLast();
      } else {
        first = input;
      }
      last = input;
      lines.add(
          "%s %s %x %x %s"
              .formatted(
                  encoding,
                  conversion.name().toLowerCase(Locale.ROOT),
                  first,
                  last,
                  output == null ? "-" : Long.toHexString(expected.get(first))));
    }
    return lines;
  }
}
