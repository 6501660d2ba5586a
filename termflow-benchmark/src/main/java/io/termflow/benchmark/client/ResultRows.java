package io.termflow.benchmark.client;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Oid;
import org.postgresql.jdbc.PgResultSet;
import org.postgresql.util.PGInterval;

/** Reads the results of both engines into common types, and compares them as multisets. */
public final class ResultRows {
  /**
   * A numeric with more fractional digits comes from a division, whose precision differs between
   * engines.
   */
  private static final int MAX_EXACT_SCALE = 10;

  private ResultRows() {}

  /**
   * Returns rows of BigDecimal, Double, Float, Instant and String values. An interval is its length
   * in seconds.
   */
  public static List<Object[]> readAll(ResultSet result) throws SQLException {
    ResultSetMetaData columns = result.getMetaData();
    String[] types = new String[columns.getColumnCount()];
    for (int column = 0; column < types.length; column++) {
      types[column] = getTypeName(result, column + 1);
    }
    List<Object[]> rows = new ArrayList<>();
    while (result.next()) {
      Object[] row = new Object[types.length];
      for (int column = 0; column < types.length; column++) {
        Object value =
            types[column].equals("interval")
                ? result.getString(column + 1)
                : result.getObject(column + 1);
        if (value != null) {
          row[column] = normalizeValue(value, types[column], result, column + 1);
        }
      }
      rows.add(row);
    }
    return rows;
  }

  /**
   * Returns the column's type if it is temporal. Unlike pgJDBC's metadata, this sends no catalog
   * query.
   */
  public static String getTypeName(ResultSet result, int column) throws SQLException {
    if (!(result instanceof PgResultSet postgres)) {
      return result.getMetaData().getColumnTypeName(column).toLowerCase(Locale.ROOT);
    }
    return switch (postgres.getColumnOID(column)) {
      case Oid.TIMESTAMPTZ -> "timestamp with time zone";
      case Oid.TIMESTAMP -> "timestamp";
      case Oid.DATE -> "date";
      case Oid.INTERVAL -> "interval";
      default -> "other";
    };
  }

  /** Describes the first difference, if there is one. Sorts both lists. */
  public static Optional<String> findDifference(List<Object[]> actual, List<Object[]> expected) {
    if (actual.size() != expected.size()) {
      return Optional.of(actual.size() + " rows, expected " + expected.size());
    }
    if (actual.isEmpty()) {
      return Optional.empty();
    }
    int columnCount = expected.getFirst().length;
    if (actual.getFirst().length != columnCount) {
      return Optional.of(actual.getFirst().length + " columns, expected " + columnCount);
    }
    double[] tolerances =
        IntStream.range(0, columnCount)
            .mapToDouble(
                column ->
                    Stream.concat(actual.stream(), expected.stream())
                        .mapToDouble(row -> getTolerance(row[column]))
                        .max()
                        .orElseThrow())
            .toArray();
    // Exact columns sort first, so that rounding in the others cannot pair different rows.
    Comparator<Object[]> order = (_, _) -> 0;
    for (int column :
        IntStream.range(0, columnCount)
            .boxed()
            .sorted(Comparator.comparingDouble(index -> tolerances[index]))
            .toList()) {
      order =
          order.thenComparing(
              (left, right) -> compareValues(left[column], right[column], tolerances[column] > 0));
    }
    actual.sort(order);
    expected.sort(order);
    for (int row = 0; row < actual.size(); row++) {
      for (int column = 0; column < columnCount; column++) {
        if (!areEqual(actual.get(row)[column], expected.get(row)[column], tolerances[column])) {
          return Optional.of(
              "row "
                  + Arrays.toString(actual.get(row))
                  + ", expected "
                  + Arrays.toString(expected.get(row)));
        }
      }
    }
    return Optional.empty();
  }

  private static Object normalizeValue(Object value, String type, ResultSet result, int column)
      throws SQLException {
    return switch (type) {
      case "timestamp with time zone" -> result.getObject(column, OffsetDateTime.class).toInstant();
      case "timestamp" -> result.getObject(column, LocalDateTime.class).toInstant(ZoneOffset.UTC);
      case "date" ->
          result.getObject(column, LocalDate.class).atStartOfDay().toInstant(ZoneOffset.UTC);
      case "interval" -> getSeconds(new PGInterval(value.toString()));
      default ->
          switch (value) {
            case Double _, Float _, BigDecimal _ -> value;
            case BigInteger number -> new BigDecimal(number);
            case Number number -> BigDecimal.valueOf(number.longValue());
            default -> value.toString();
          };
    };
  }

  private static BigDecimal getSeconds(PGInterval interval) {
    long days = (interval.getYears() * 12L + interval.getMonths()) * 30 + interval.getDays();
    long minutes = (days * 24 + interval.getHours()) * 60 + interval.getMinutes();
    return BigDecimal.valueOf(minutes * 60_000_000 + Math.round(interval.getSeconds() * 1e6), 6);
  }

  private static double getTolerance(@Nullable Object value) {
    return switch (value) {
      case Float _ -> 1e-5;
      case Double _ -> 1e-9;
      case BigDecimal number when number.scale() > MAX_EXACT_SCALE -> 1e-14;
      case null, default -> 0;
    };
  }

  private static boolean areEqual(
      @Nullable Object actual, @Nullable Object expected, double tolerance) {
    if (tolerance > 0
        && actual instanceof Number left
        && expected instanceof Number right
        && Double.isFinite(right.doubleValue())) {
      return Math.abs(left.doubleValue() - right.doubleValue())
          <= tolerance * Math.max(1, Math.abs(right.doubleValue()));
    }
    return compareValues(actual, expected, tolerance > 0) == 0;
  }

  private static int compareValues(
      @Nullable Object left, @Nullable Object right, boolean isApproximate) {
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    return switch (left) {
      case Number number when isApproximate && right instanceof Number other ->
          Double.compare(number.doubleValue() + 0.0, other.doubleValue() + 0.0);
      case BigDecimal number when right instanceof BigDecimal other -> number.compareTo(other);
      case Instant time when right instanceof Instant other -> time.compareTo(other);
      default -> left.toString().compareTo(right.toString());
    };
  }
}
