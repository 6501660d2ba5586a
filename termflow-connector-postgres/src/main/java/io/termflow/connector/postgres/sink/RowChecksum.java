package io.termflow.connector.postgres.sink;

import static java.util.stream.Collectors.joining;

import java.math.BigInteger;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The number of some rows, and the sum of the hashes of the sink's columns in them. */
record RowChecksum(long rowCount, long hashSum) {
  static final RowChecksum EMPTY = new RowChecksum(0, 0);

  /**
   * Returns the two aggregates that {@link #fromResult} takes. {@code getColumn} maps an index of
   * {@code types} to an expression.
   */
  static String formatAggregates(List<ColumnType> types, IntFunction<String> getColumn) {
    return IntStream.range(0, types.size())
        .mapToObj(
            index ->
                (types.get(index).isNumeric() ? "trim_scale(%s)" : "%s")
                    .formatted(getColumn.apply(index)))
        .collect(
            joining(
                ", ",
                "count(*), coalesce(sum(hashtextextended(ROW(",
                ")::text COLLATE \"C\", 0)), 0)"));
  }

  static RowChecksum fromResult(List<String> row) {
    return new RowChecksum(Long.parseLong(row.get(0)), new BigInteger(row.get(1)).longValue());
  }

  /** With a {@code weight} of -1, it removes the rows of {@code other}. */
  RowChecksum addRows(RowChecksum other, int weight) {
    return new RowChecksum(rowCount + weight * other.rowCount, hashSum + weight * other.hashSum);
  }
}
