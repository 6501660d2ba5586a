package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.operator.PreReduction;
import io.termflow.dataflow.state.TableSpec;
import java.util.Arrays;

/**
 * Aggregates rows before an exchange. Accumulators that can do so collect their input in a buffer
 * with one word per group, which fits the first-level cache where the table's rows do not. Emitted
 * groups keep their keys, so that the next epoch need not insert them again.
 */
final class AggregatePreReduction extends PreReduction {
  /** The keys are dropped when the table has this many times the groups that it emitted. */
  private static final int MAX_GROUPS_PER_EMITTED_GROUP = 8;

  private final AggregateLayout layout;
  private final long[][] buffers;
  private boolean[] hasInput = {};
  private int bufferedRowCount;

  AggregatePreReduction(OperatorContext context, AggregateLayout layout) {
    super(context, new TableSpec(layout.types).setKeyCount(layout.keyCount));
    this.layout = layout;
    buffers = new long[layout.accumulators.size()][0];
  }

  @Override
  protected void reduceRows(Batch batch) {
    Batch input = batch.selectColumns(layout.inputColumns);
    table.findOrInsertRows(Batches.selectFirstColumns(input, layout.keyCount), rows);
    if (hasInput.length < table.getRowCount()) {
      hasInput = Arrays.copyOf(hasInput, table.getRowCount() * 3 / 2);
    }
    AggregateKernels.markGroups(rows, input.rowCount(), hasInput);
    if (input.weights() != null) {
      layout.accumulateRows(table, rows, input, false);
      return;
    }
    if (bufferedRowCount + input.rowCount() > Accumulator.MAX_BUFFERED_ROW_COUNT) {
      flushBuffers();
    }
    bufferedRowCount += input.rowCount();
    for (int index = 0; index < buffers.length; index++) {
      if (buffers[index].length < table.getRowCount()) {
        buffers[index] = Arrays.copyOf(buffers[index], table.getRowCount() * 3 / 2);
      }
      Accumulator accumulator = layout.accumulators.get(index);
      if (!accumulator.bufferRows(buffers[index], rows, input)) {
        accumulator.addRows(table, rows, input);
      }
    }
  }

  @Override
  protected Batch readReducedRows(int count) {
    flushBuffers();
    int usedCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      rows[usedCount] = row;
      usedCount += hasInput[row] ? 1 : 0;
      hasInput[row] = false;
    }
    Batch states = layout.readStates(table, rows, usedCount);
    table.resetColumns(layout.keyCount, rows, usedCount);
    return states;
  }

  @Override
  protected void resetTable(long rowCount) {
    if (table.getRowCount()
        > Math.min(MAX_ROW_COUNT / 2, MAX_GROUPS_PER_EMITTED_GROUP * rowCount)) {
      table.clear();
    }
  }

  @Override
  protected Batch bypassRows(Batch batch) {
    return batch.selectColumns(layout.inputColumns);
  }

  private void flushBuffers() {
    for (int index = 0; bufferedRowCount > 0 && index < buffers.length; index++) {
      int groupCount = Math.min(buffers[index].length, table.getRowCount());
      layout.accumulators.get(index).flushBuffer(table, buffers[index], groupCount);
      Arrays.fill(buffers[index], 0, groupCount, 0);
    }
    bufferedRowCount = 0;
  }
}
