package io.termflow.dataflow.failure;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The failing rows of a task, or of all tasks, at the end of an epoch.
 *
 * @param rowCount the sum of all weights. Over all tasks, it is 0 exactly if no row fails
 * @param rows at most {@link #MAX_ROW_COUNT} per task, those with a negative weight first
 */
public record FailureReport(long rowCount, List<FailedRow> rows) {
  public static final int MAX_ROW_COUNT = 256;
  public static final FailureReport EMPTY = new FailureReport(0, List.of());

  private record Key(int nodeIndex, List<String> values) {}

  /** Combines the reports of all tasks. If any row fails, the result lists at least one. */
  public static FailureReport mergeReports(List<FailureReport> reports) {
    long rowCount = reports.stream().mapToLong(FailureReport::rowCount).sum();
    if (rowCount == 0) {
      return EMPTY;
    }
    Map<Key, FailedRow> merged = new LinkedHashMap<>();
    for (FailureReport report : reports) {
      for (FailedRow row : report.rows) {
        merged.merge(
            new Key(row.nodeIndex(), row.values()),
            row,
            (first, second) ->
                new FailedRow(
                    first.nodeIndex(),
                    first.values(),
                    first.sqlState(),
                    first.message(),
                    first.weight() + second.weight()));
      }
    }
    List<FailedRow> rows = merged.values().stream().filter(row -> row.weight() > 0).toList();
    if (rows.isEmpty() || reports.stream().anyMatch(FailureReport::mayOmitRetractions)) {
      FailedRow sample = merged.values().iterator().next();
      rows =
          List.of(
              new FailedRow(
                  sample.nodeIndex(), List.of(), sample.sqlState(), sample.message(), rowCount));
    }
    return new FailureReport(rowCount, rows);
  }

  /** An omitted retraction could cancel a listed row, so no row may be named then. */
  private boolean mayOmitRetractions() {
    return rows.size() == MAX_ROW_COUNT && rows.getLast().weight() < 0;
  }
}
