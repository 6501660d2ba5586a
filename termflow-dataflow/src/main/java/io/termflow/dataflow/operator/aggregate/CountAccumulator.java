package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the rows whose argument is not NULL; all rows if the argument is -1. */
final class CountAccumulator extends Accumulator {
  CountAccumulator(int column, int argument) {
    super(column, argument);
  }

  @Override
  List<DataType> getStateTypes() {
    return List.of(TableSpec.WORD);
  }

  @Override
  void addRows(StateTable table, int[] rows, Batch batch) {
    addCounts(
        table,
        rows,
        batch.rowCount(),
        batch.weights(),
        argument < 0 ? null : batch.getColumn(argument).nulls());
  }

  @Override
  boolean bufferRows(long[] buffer, int[] rows, Batch batch) {
    boolean[] nulls = argument < 0 ? null : batch.getColumn(argument).nulls();
    if (nulls == null) {
      AggregateKernels.countRows(rows, batch.rowCount(), buffer);
    } else {
      AggregateKernels.countValues(rows, batch.rowCount(), nulls, buffer);
    }
    return true;
  }

  @Override
  void flushBuffer(StateTable table, long[] buffer, int groupCount) {
    for (int row = 0; row < groupCount; row++) {
      if (buffer[row] != 0) {
        table.addToWord(row, column, buffer[row]);
      }
    }
  }

  @Override
  void mergeStates(StateTable table, int[] rows, Batch states) {
    addCounts(table, rows, states.rowCount(), getWords(states, column), null);
  }

  @Override
  Vector readOutput(RowStore store, int[] rows, int count) {
    return store.gatherColumn(column, rows, count);
  }

  @Override
  boolean hasSameOutput(RowStore store, int row, RowStore otherStore, int otherRow) {
    return store.getWord(row, column) == otherStore.getWord(otherRow, column);
  }

  private void addCounts(
      StateTable table,
      int[] rows,
      int count,
      long @Nullable [] weights,
      boolean @Nullable [] nulls) {
    if (weights == null && nulls == null) {
      table.incrementWords(column, rows, count);
      return;
    }
    for (int position = 0; position < count; position++) {
      long weight = weights == null ? 1 : weights[position];
      table.addToWord(rows[position], column, nulls != null && nulls[position] ? 0 : weight);
    }
  }
}
