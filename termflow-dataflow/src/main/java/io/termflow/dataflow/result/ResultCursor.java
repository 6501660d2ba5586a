package io.termflow.dataflow.result;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.state.GatherLimit;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.UndoLog;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one version of the result table. Row ids are stable, so the cursor visits each id once and
 * resolves it to that version, however the table changes between steps. A column is read only for
 * the rows that the filter and the limit have not yet excluded.
 */
final class ResultCursor {
  private final ResultTable result;
  private final long version;
  private final ScanSpec scan;
  private final RowSlice slice;
  private final List<Integer> outputColumns;
  private final ResultTable.RowFilter filter;
  private int @Nullable [] candidateRows;
  private int candidateCount;
  private final int[] tableRows;
  private final int[] imageRows;
  private @Nullable TopRows topRows;

  /** Reads the output columns of the rows that {@link #topRows} has found. */
  private @Nullable ResultCursor topRowsCursor;

  private long remainingRowCount;
  private int nextCandidate;

  /** With {@code selectedRows}, only those row ids are read. A scan of a part has no limit. */
  ResultCursor(
      ResultTable result,
      long version,
      ScanSpec scan,
      RowSlice slice,
      int @Nullable [] selectedRows,
      ResultTable.RowFilter filter) {
    this.slice = slice;
    this.scan = scan;
    this.filter = filter;
    this.result = result;
    this.version = version;
    outputColumns = ColumnLists.selectItems(result.readerColumns(), scan.columns());
    candidateRows = selectedRows;
    candidateCount = candidateRows == null ? result.table().getRowLimit() : candidateRows.length;
    boolean isTopK = scan.limit() > 0 && scan.limit() < candidateCount && !scan.order().isEmpty();
    topRows = isTopK ? new TopRows(result, scan.order(), (int) scan.limit()) : null;
    remainingRowCount = scan.limit() < 0 || isTopK ? Long.MAX_VALUE : scan.limit();
    tableRows = new int[Math.min(candidateCount, Batch.TARGET_ROW_COUNT)];
    imageRows = new int[tableRows.length];
  }

  /** Returns whether the cursor visits all row ids, and has some left. */
  boolean isScanningTable() {
    return candidateRows == null && nextCandidate < candidateCount;
  }

  /**
   * Continues a cursor for which {@link #isScanningTable} with those of {@code sortedRows} that it
   * has not visited. They must include the rows of a complete result.
   */
  void restrictToRows(int[] sortedRows) {
    candidateRows = sortedRows;
    candidateCount = countRowsBelow(sortedRows, candidateCount);
    nextCandidate = countRowsBelow(sortedRows, nextCandidate);
  }

  private static int countRowsBelow(int[] sortedRows, int row) {
    int index = Arrays.binarySearch(sortedRows, row);
    return index < 0 ? -index - 1 : index;
  }

  /** Returns more rows, possibly none; null at the end. */
  @Nullable Batch readBatch() {
    if (topRows != null && topRows.isOverLimit()) {
      // The reader sorts in any case, and does so within its own memory budget.
      topRows = null;
      nextCandidate = 0;
    }
    if (nextCandidate == candidateCount || remainingRowCount <= 0) {
      if (topRows != null) {
        int[] rows = topRows.getRowIds();
        topRows = null;
        ScanSpec output = new ScanSpec(scan.columns(), null, List.of(), -1, scan.timeZone());
        topRowsCursor =
            new ResultCursor(result, version, output, RowSlice.ALL, rows, (_, _, count) -> count);
      }
      return topRowsCursor == null ? null : topRowsCursor.readBatch();
    }
    UndoLog undoLog = result.table().getUndoLog();
    int tableCount = 0;
    int imageCount = 0;
    int endCandidate = Math.min(candidateCount, nextCandidate + tableRows.length);
    if (candidateRows != null) {
      System.arraycopy(candidateRows, nextCandidate, tableRows, 0, endCandidate - nextCandidate);
      result.table().prefetchRows(tableRows, endCandidate - nextCandidate);
    }
    GatherLimit limit = new GatherLimit(result.table());
    for (; nextCandidate < endCandidate && !limit.isReached(); nextCandidate++) {
      int row = candidateRows == null ? nextCandidate : candidateRows[nextCandidate];
      int image = slice.containsRow(row) ? undoLog.findVersion(row, version) : UndoLog.ABSENT;
      if (image == UndoLog.CURRENT) {
        tableRows[tableCount++] = row;
        limit.addRow(result.table(), row);
      } else if (image != UndoLog.ABSENT) {
        imageRows[imageCount++] = image;
        limit.addRow(undoLog.getImages(), image);
      }
    }
    Batch batch = readRows(result.table(), tableRows, tableCount);
    if (imageCount == 0) {
      return batch;
    }
    Batch images = readRows(undoLog.getImages(), imageRows, imageCount);
    return batch.rowCount() == 0 ? images : Batch.concatenate(List.of(batch, images));
  }

  private Batch readRows(RowStore store, int[] rows, int candidateRowCount) {
    int count = filter.retainRows(store, rows, candidateRowCount);
    if (topRows != null) {
      topRows.addRows(store, rows, count);
      count = 0;
    }
    count = (int) Math.min(count, remainingRowCount);
    remainingRowCount -= count;
    return result.reader().readRows(outputColumns, store, rows, count);
  }
}
