package io.termflow.connector.postgres.sink;

import static java.util.stream.Collectors.joining;

import java.math.BigInteger;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The number of some rows, and the sum of the hashes of the sink's columns in them. */
record RowChecksum(long rowCount, long hashSum) {
  static final RowChecksum EMPTY = new RowChecksum(0, 0);

  private static final Pattern PREFIX =
      Pattern.compile("rows=(-?\\d{1,18}) hash=(\\p{XDigit}{16}) ");

  /**
   * Returns the two aggregates that {@link #fromResult} takes. A value keeps its hash when its
   * column is widened. {@code getColumn} maps an index of {@code types} to a column reference.
   */
  static String formatAggregates(
      List<TargetTable.ColumnType> types, IntFunction<String> getColumn) {
    return IntStream.range(0, types.size())
        .mapToObj(
            index ->
                switch (types.get(index).name()) {
                  case "numeric" -> "trim_scale(" + getColumn.apply(index) + ")";
                  case "bpchar" -> getColumn.apply(index) + "::text";
                  case "timestamptz" -> getColumn.apply(index) + " AT TIME ZONE 'UTC'";
                  default -> getColumn.apply(index);
                })
        .collect(
            joining(
                ", ",
                "count(*), coalesce(sum(hashtextextended(ROW(",
                ")::text COLLATE \"C\", 0)), 0)"));
  }

  static RowChecksum fromResult(List<String> row) {
    return new RowChecksum(Long.parseLong(row.get(0)), new BigInteger(row.get(1)).longValue());
  }

  /** Returns null if {@code text} does not begin with a {@link #formatPrefix}. */
  static @Nullable RowChecksum parsePrefix(String text) {
    Matcher fields = PREFIX.matcher(text);
    return fields.lookingAt()
        ? new RowChecksum(
            Long.parseLong(fields.group(1)), HexFormat.fromHexDigitsToLong(fields.group(2)))
        : null;
  }

  static String removePrefix(String text) {
    return PREFIX.matcher(text).replaceFirst("");
  }

  String formatPrefix() {
    return "rows=" + rowCount + " hash=" + HexFormat.of().toHexDigits(hashSum) + " ";
  }

  /** With a {@code weight} of -1, it removes the rows of {@code other}. */
  RowChecksum addRows(RowChecksum other, int weight) {
    return new RowChecksum(rowCount + weight * other.rowCount, hashSum + weight * other.hashSum);
  }
}
