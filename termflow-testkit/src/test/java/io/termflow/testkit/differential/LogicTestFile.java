package io.termflow.testkit.differential;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the records of a sqllogictest file that apply to PostgreSQL. */
final class LogicTestFile {
  /** A statement that should succeed if {@code columnTypes} is null, and otherwise a query. */
  record Entry(
      int lineNumber,
      String sql,
      @Nullable String columnTypes,
      String sortMode,
      List<String> expectedLines) {
    /** Returns whether {@code answer}, printed as the corpus prints it, is the expected result. */
    boolean isExpected(Answer.Table answer) {
      if (answer.typeOids().size() != columnTypes.length()) {
        return false;
      }
      Stream<List<String>> rows =
          answer.rows().stream()
              .map(
                  row ->
                      IntStream.range(0, row.size())
                          .mapToObj(
                              column -> formatValue(row.get(column), columnTypes.charAt(column)))
                          .toList());
      if (sortMode.equals("rowsort")) {
        rows = rows.sorted(Comparator.comparing(row -> String.join("\0", row)));
      }
      Stream<String> flattened = rows.flatMap(List::stream);
      List<String> values =
          (sortMode.equals("valuesort") ? flattened.sorted() : flattened).toList();
      return expectedLines.equals(values)
          || expectedLines.equals(
              List.of(values.size() + " values hashing to " + hashValues(values)));
    }
  }

  private LogicTestFile() {}

  static List<Entry> parseEntries(List<String> lines) {
    List<Entry> entries = new ArrayList<>();
    boolean isSkipped = false;
    for (int index = 0; index < lines.size(); index++) {
      List<String> words = List.of(lines.get(index).split(" +", -1));
      switch (words.getFirst()) {
        case "skipif" -> isSkipped |= words.get(1).equals("postgresql");
        case "onlyif" -> isSkipped |= !words.get(1).equals("postgresql");
        case "halt" -> {
          if (!isSkipped) {
            return entries;
          }
        }
        case "statement", "query" -> {
          List<String> body =
              lines.subList(index + 1, lines.size()).stream()
                  .takeWhile(line -> !line.isEmpty())
                  .toList();
          int separator = body.contains("----") ? body.indexOf("----") : body.size();
          boolean isQuery = words.getFirst().equals("query");
          if (!isSkipped && !words.get(1).equals("error")) {
            entries.add(
                new Entry(
                    index + 1,
                    String.join(" ", body.subList(0, separator)),
                    isQuery ? words.get(1) : null,
                    words.size() > 2 ? words.get(2) : "nosort",
                    body.subList(Math.min(separator + 1, body.size()), body.size())));
          }
          index += body.size();
        }
        case "" -> isSkipped = false;
        default -> {}
      }
    }
    return entries;
  }

  private static String formatValue(String text, char type) {
    if (text == null || text.isEmpty()) {
      return text == null ? "NULL" : "(empty)";
    }
    if (type == 'T') {
      return text.replaceAll("[^ -~]", "@");
    }
    BigDecimal number =
        text.matches("-?[\\d.]+(e.*)?")
            ? new BigDecimal(text)
            : text.equals("t") ? BigDecimal.ONE : BigDecimal.ZERO;
    return (type == 'I'
            ? number.setScale(0, RoundingMode.DOWN)
            : number.setScale(3, RoundingMode.HALF_EVEN))
        .toPlainString();
  }

  private static String hashValues(List<String> values) {
    try {
      MessageDigest digest = MessageDigest.getInstance("MD5");
      values.forEach(value -> digest.update((value + "\n").getBytes(StandardCharsets.UTF_8)));
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
