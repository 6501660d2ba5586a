package io.termflow.testkit.differential;

import io.termflow.core.type.TypeKind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares results by text and, failing that, by value. SQL leaves open which of several equal
 * values, such as 1.0 and 1.00, represents a group, and in which order floats are summed.
 */
final class RowComparison {
  private static final MathContext DOUBLE_PRECISION = new MathContext(12);
  private static final Pattern INTERVAL_FIELD =
      Pattern.compile("([-+]?\\d+) (year|mon|day)|([-+]?)(\\d+):(\\d+):([\\d.]+)");
  private static final int MAX_PRINTED_ROW_COUNT = 4;

  private RowComparison() {}

  static Outcome compareTables(Answer.Table expected, Answer.Table actual, boolean isOrdered) {
    if (!expected.typeOids().equals(actual.typeOids())) {
      return Outcome.WRONG;
    }
    if (areRowsEqual(expected.rows(), actual.rows(), isOrdered)) {
      return Outcome.EQUAL;
    }
    return areRowsEqual(normalizeRows(expected), normalizeRows(actual), isOrdered)
        ? Outcome.EQUAL_VALUES
        : Outcome.WRONG;
  }

  static String describeDifference(Answer expected, Answer actual) {
    if (!(expected instanceof Answer.Table first) || !(actual instanceof Answer.Table second)) {
      return Stream.of(expected, actual)
          .filter(Answer.Failure.class::isInstance)
          .map(Object::toString)
          .collect(Collectors.joining("; "));
    }
    if (!first.typeOids().equals(second.typeOids())) {
      return "expected the types " + first.typeOids() + ", got " + second.typeOids();
    }
    return "expected %d rows, got %d; missing %s, extra %s"
        .formatted(
            first.rows().size(),
            second.rows().size(),
            subtractRows(first, second),
            subtractRows(second, first));
  }

  private static List<List<String>> subtractRows(Answer.Table minuend, Answer.Table subtrahend) {
    Map<List<String>, Long> counts = countRows(subtrahend.rows());
    return minuend.rows().stream()
        .filter(row -> counts.merge(row, -1L, Long::sum) < 0)
        .limit(MAX_PRINTED_ROW_COUNT)
        .toList();
  }

  private static boolean areRowsEqual(
      List<List<String>> first, List<List<String>> second, boolean isOrdered) {
    return isOrdered ? first.equals(second) : countRows(first).equals(countRows(second));
  }

  private static Map<List<String>, Long> countRows(List<List<String>> rows) {
    return rows.stream()
        .collect(Collectors.groupingBy(row -> row, HashMap::new, Collectors.counting()));
  }

  private static List<List<String>> normalizeRows(Answer.Table table) {
    return table.rows().stream()
        .map(
            row ->
                IntStream.range(0, row.size())
                    .mapToObj(
                        column -> normalizeValue(row.get(column), table.typeOids().get(column)))
                    .toList())
        .toList();
  }

  private static String normalizeValue(String text, int typeOid) {
    if (text == null || text.equals("NaN") || text.endsWith("Infinity")) {
      return text;
    }
    if (typeOid == TypeKind.CHAR.getOid()) {
      return text.stripTrailing();
    }
    if (typeOid == TypeKind.JSONB.getOid()) {
      return text.replaceAll("(?<=\\d)\\.0+(?=[,\\]}]|$)", "");
    }
    if (typeOid == TypeKind.NUMERIC.getOid()) {
      return new BigDecimal(text).stripTrailingZeros().toString();
    }
    if (typeOid == TypeKind.DOUBLE.getOid() || typeOid == TypeKind.REAL.getOid()) {
      return new BigDecimal(text, DOUBLE_PRECISION).stripTrailingZeros().toString();
    }
    return typeOid == TypeKind.INTERVAL.getOid() ? Long.toString(parseIntervalMicros(text)) : text;
  }

  private static long parseIntervalMicros(String text) {
    long micros = 0;
    for (Matcher field = INTERVAL_FIELD.matcher(text); field.find(); ) {
      if (field.group(1) != null) {
        micros +=
            TimeUnit.DAYS.toMicros(
                Long.parseLong(field.group(1))
                    * Map.of("year", 360, "mon", 30, "day", 1).get(field.group(2)));
      } else {
        long magnitude =
            TimeUnit.MINUTES.toMicros(
                    60 * Long.parseLong(field.group(4)) + Long.parseLong(field.group(5)))
                + new BigDecimal(field.group(6)).movePointRight(6).longValueExact();
        micros += field.group(3).equals("-") ? -magnitude : magnitude;
      }
    }
    return micros;
  }
}
