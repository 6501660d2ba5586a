package io.termflow.dataflow.operator.topn;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.state.GatherLimit;
import io.termflow.dataflow.state.StateTable;
import java.util.Arrays;

/** Converts changes of the positions of a top-N's rows to output batches. */
final class TopNOutput {
  private final OperatorContext context;
  private final StateTable table;
  private final TopNLayout layout;
  private final long offset;
  private final boolean hasRowNumber;
  private final boolean dropsRetractions;
  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  private final long[] weights = new long[Batch.TARGET_ROW_COUNT];
  private final long[] rowNumbers = new long[Batch.TARGET_ROW_COUNT];
  private GatherLimit limit;
  private int count;

  TopNOutput(
      OperatorContext context,
      StateTable table,
      TopNLayout layout,
      long offset,
      boolean hasRowNumber,
      boolean dropsRetractions) {
    this.context = context;
    this.table = table;
    limit = new GatherLimit(table);
    this.layout = layout;
    this.offset = offset;
    this.hasRowNumber = hasRowNumber;
    this.dropsRetractions = dropsRetractions;
  }

  /** Records that the copies of a row moved from one range of positions to another. */
  void addChange(int row, long oldStart, long oldLength, long newStart, long newLength) {
    long oldLow = Math.max(offset, oldStart - 1);
    long oldHigh = Math.max(oldLow, oldStart - 1 + oldLength);
    long newLow = Math.max(offset, newStart - 1);
    long newHigh = Math.max(newLow, newStart - 1 + newLength);
    if (hasRowNumber) {
      addPositions(row, oldLow, Math.min(oldHigh, newLow), -1);
      addPositions(row, Math.max(oldLow, newHigh), oldHigh, -1);
      addPositions(row, newLow, Math.min(newHigh, oldLow), 1);
      addPositions(row, Math.max(newLow, oldHigh), newHigh, 1);
      return;
    }
    long weight = (newHigh - newLow) - (oldHigh - oldLow);
    if (weight > 0 || (weight < 0 && !dropsRetractions)) {
      addRow(row, weight, 0);
    }
  }

  /** Returns whether the step must end because of the size of its rows. */
  boolean isLimitReached() {
    return limit.isReached();
  }

  void beginStep() {
    limit = new GatherLimit(table);
  }

  /** Emits the recorded changes; their rows must not have been deleted yet. */
  void emitRows() {
    if (count > 0) {
      Batch batch =
          table
              .gatherRows(layout.types.size(), rows, count, Arrays.copyOf(weights, count))
              .selectColumns(layout.tableColumns);
      context.emitBatch(
          hasRowNumber ? Batches.appendColumn(batch, Arrays.copyOf(rowNumbers, count)) : batch);
      count = 0;
    }
  }

  /** Adds the positions {@code (low, high]}. */
  private void addPositions(int row, long low, long high, long weight) {
    for (long position = low; position < high; position++) {
      addRow(row, weight, position + 1);
    }
  }

  private void addRow(int row, long weight, long rowNumber) {
    limit.addRow(table, row);
    rows[count] = row;
    weights[count] = weight;
    rowNumbers[count++] = rowNumber;
    if (count == rows.length) {
      emitRows();
    }
  }
}
