package io.termflow.dataflow.window;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.RowStore;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;

/**
 * The stored rows of some slices, which stay in the spillable state except for the columns that the
 * calls read. The rows must stay live while this is in use.
 */
record SliceRows(RowStore store, int columnCount, IntList rowIds) {
  /** Returns all rows as a batch that gathers each column at its first access. */
  Batch createLazyBatch() {
    Vector[] columns = new Vector[columnCount];
    return new Batch(
        rowIds.size(),
        new AbstractList<>() {
          @Override
          public Vector get(int column) {
            if (columns[column] == null) {
              columns[column] = store.gatherColumn(column, rowIds.getArray(), rowIds.size());
            }
            return columns[column];
          }

          @Override
          public int size() {
            return columns.length;
          }
        },
        null);
  }

  /** Returns {@code columns} of the rows at {@code indexes[0..count)} of {@code rowIds}. */
  Batch gatherRows(List<Integer> columns, int[] indexes, int count) {
    int[] rows = new int[count];
    Arrays.setAll(rows, position -> rowIds.get(indexes[position]));
    return new Batch(
        count,
        columns.stream().map(column -> store.gatherColumn(column, rows, count)).toList(),
        null);
  }
}
