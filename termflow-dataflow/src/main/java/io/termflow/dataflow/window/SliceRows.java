package io.termflow.dataflow.window;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.window.SliceMemory.WordList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows of some slices. They stay in the state; only the fixed-size columns that the
 * calls read are copied, in the order of the slices. The rows must stay live while this is in use.
 */
final class SliceRows {
  private record LongColumn(WordList values, BitSet nulls) {}

  private final RowStore store;
  private final SliceMemory memory;
  private final StoredRowOrder storedOrder;
  private final WordList rowIds;
  private final @Nullable LongColumn[] longColumns;

  SliceRows(RowStore store, StoredRowOrder storedOrder, WordList rowIds, SliceMemory memory) {
    this.memory = memory;
    this.store = store;
    this.storedOrder = storedOrder;
    this.rowIds = rowIds;
    longColumns = new LongColumn[store.getTypes().size()];
  }

  SliceMemory getMemory() {
    return memory;
  }

  RowStore store() {
    return store;
  }

  WordList rowIds() {
    return rowIds;
  }

  boolean isNull(int column, int index) {
    return storedOrder.isLong(column)
        ? getLongColumn(column).nulls().get(index)
        : store.isNull(rowIds.getInt(index), column);
  }

  Value getValue(int column, int index) {
    if (isNull(column, index)) {
      return Value.NULL;
    }
    return storedOrder.isLong(column)
        ? Value.of(getLong(column, index))
        : Value.of(store.getBytes(rowIds.getInt(index), column));
  }

  long getLong(int column, int index) {
    return getLongColumn(column).values().getWord(index);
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
            key, rowIds.getInt(leftIndex), leftColumn, rowIds.getInt(rightIndex), rightColumn);
  }

  /** Returns {@code columns} of the rows at {@code indexes[0..count)} of {@code rowIds}. */
  Batch gatherRows(List<Integer> columns, int[] indexes, int count) {
    int[] rows = new int[count];
    Arrays.setAll(rows, position -> rowIds.getInt(indexes[position]));
    return new Batch(
        count,
        columns.stream().map(column -> store.gatherColumn(column, rows, count)).toList(),
        null);
  }

  private LongColumn getLongColumn(int column) {
    LongColumn copy = longColumns[column];
    if (copy == null) {
      copy = copyColumn(column);
      longColumns[column] = copy;
    }
    return copy;
  }

  private LongColumn copyColumn(int column) {
    LongColumn copy = new LongColumn(memory.createList(rowIds.getSize()), new BitSet());
    for (int start = 0; start < rowIds.getSize(); start += Batch.TARGET_ROW_COUNT) {
      int[] rows = new int[Math.min(Batch.TARGET_ROW_COUNT, rowIds.getSize() - start)];
      for (int offset = 0; offset < rows.length; offset++) {
        rows[offset] = rowIds.getInt(start + offset);
      }
      LongVector vector = (LongVector) store.gatherColumn(column, rows, rows.length);
      for (int offset = 0; offset < rows.length; offset++) {
        copy.values().addWord(vector.values()[offset]);
        if (vector.isNull(offset)) {
          copy.nulls().set(start + offset);
        }
      }
    }
    return copy;
  }
}
