package io.termflow.dataflow.window;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.RowStore;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows of some slices. They stay in the spillable state, except for the fixed-size
 * columns that the calls read. The rows must stay live while this is in use.
 */
final class SliceRows {
  private final RowStore store;
  private final StoredRowOrder storedOrder;
  private final IntList rowIds;
  private final @Nullable LongVector[] longColumns;

  SliceRows(RowStore store, StoredRowOrder storedOrder, IntList rowIds) {
    this.store = store;
    this.storedOrder = storedOrder;
    this.rowIds = rowIds;
    longColumns = new LongVector[store.getTypes().size()];
  }

  RowStore store() {
    return store;
  }

  IntList rowIds() {
    return rowIds;
  }

  boolean isNull(int column, int index) {
    return storedOrder.isLong(column)
        ? getLongColumn(column).isNull(index)
        : store.isNull(rowIds.get(index), column);
  }

  Value getValue(int column, int index) {
    if (storedOrder.isLong(column)) {
      return getLongColumn(column).getValue(index);
    }
    return isNull(column, index) ? Value.NULL : Value.of(store.getBytes(rowIds.get(index), column));
  }

  long getLong(int column, int index) {
    return getLongColumn(column).values()[index];
  }

  int compareRows(List<SortKey> keys, int leftIndex, int rightIndex) {
    for (SortKey key : keys) {
      int comparison = compareCells(key, leftIndex, key.column(), rightIndex, key.column());
      if (comparison != 0) {
        return comparison;
      }
    }
    return 0;
  }

  /** Compares two values of one representation in the direction of {@code key}. */
  int compareCells(SortKey key, int leftIndex, int leftColumn, int rightIndex, int rightColumn) {
    return storedOrder.isLong(leftColumn)
            && !isNull(leftColumn, leftIndex)
            && !isNull(rightColumn, rightIndex)
        ? storedOrder.compareWords(
            key, leftColumn, getLong(leftColumn, leftIndex), getLong(rightColumn, rightIndex))
        : storedOrder.compareCells(
            key, rowIds.get(leftIndex), leftColumn, rowIds.get(rightIndex), rightColumn);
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

  private LongVector getLongColumn(int column) {
    LongVector vector = longColumns[column];
    if (vector == null) {
      vector = (LongVector) store.gatherColumn(column, rowIds.getArray(), rowIds.size());
      longColumns[column] = vector;
    }
    return vector;
  }
}
