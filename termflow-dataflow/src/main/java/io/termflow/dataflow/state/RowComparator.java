package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.value.ValueOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * A total order of stored rows: by sort keys, then by the remaining columns, and last by the
 * physical representation of values that SQL considers equal.
 */
public final class RowComparator {
  private final int[] columns;
  private final int[] signs;
  private final int[] nullSigns;
  private final ValueOrder[] orders;
  private final boolean[] isBytes;

  /**
   * Compares the columns of {@code types} from {@code firstColumn} on, and those of {@code order}.
   */
  public RowComparator(List<DataType> types, int firstColumn, List<SortKey> order) {
    List<SortKey> keys = new ArrayList<>(order);
    for (int column = firstColumn; column < types.size(); column++) {
      int candidate = column;
      if (order.stream().noneMatch(key -> key.column() == candidate)) {
        keys.add(new SortKey(column, false, false));
      }
    }
    int logicalKeyCount = keys.size();
    for (int column = firstColumn; column < types.size(); column++) {
      if (!ValueOrder.isCanonical(types.get(column))) {
        keys.add(new SortKey(column, false, false));
      }
    }
    columns = keys.stream().mapToInt(SortKey::column).toArray();
    signs = keys.stream().mapToInt(key -> key.isDescending() ? -1 : 1).toArray();
    nullSigns = keys.stream().mapToInt(key -> key.areNullsFirst() ? -1 : 1).toArray();
    orders = new ValueOrder[columns.length];
    isBytes = new boolean[columns.length];
    for (int index = 0; index < columns.length; index++) {
      DataType type = types.get(columns[index]);
      isBytes[index] = !type.isLong();
      ValueOrder physicalOrder = type.isLong() ? ValueOrder.INTEGER : ValueOrder.BYTES;
      orders[index] = index < logicalKeyCount ? ValueOrder.of(type) : physicalOrder;
    }
  }

  public int compareRows(RowStore store, int left, int right) {
    for (int index = 0; index < columns.length; index++) {
      int column = columns[index];
      long leftWord = store.getWord(left, column);
      long rightWord = store.getWord(right, column);
      int result;
      if ((leftWord == RowStore.NULL_WORD || rightWord == RowStore.NULL_WORD)
          && (store.isNull(left, column) || store.isNull(right, column))) {
        result =
            nullSigns[index]
                * Integer.signum(
                    Boolean.compare(store.isNull(left, column), store.isNull(right, column)));
      } else if (leftWord == rightWord) {
        continue;
      } else if (isBytes[index]) {
        BytesPool pool = store.pool;
        result =
            signs[index]
                * orders[index].compareBytes(
                    pool.getData(leftWord),
                    pool.getStart(leftWord),
                    pool.getEnd(leftWord),
                    pool.getData(rightWord),
                    pool.getStart(rightWord),
                    pool.getEnd(rightWord));
      } else {
        result = signs[index] * orders[index].compareLongs(leftWord, rightWord);
      }
      if (result != 0) {
        return result;
      }
    }
    return 0;
  }

  /** Compares row {@code position} of a batch that has the store's columns with a stored row. */
  public int compareBatchRow(Batch batch, int position, RowStore store, int row) {
    for (int index = 0; index < columns.length; index++) {
      int column = columns[index];
      Vector vector = batch.getColumn(column);
      long word = store.getWord(row, column);
      int result;
      if (vector.isNull(position) || store.isNull(row, column)) {
        result =
            nullSigns[index]
                * Integer.signum(
                    Boolean.compare(vector.isNull(position), store.isNull(row, column)));
      } else if (vector instanceof LongVector longs) {
        result = signs[index] * orders[index].compareLongs(longs.values()[position], word);
      } else {
        BytesDictionary dictionary = ((BytesVector) vector).dictionary();
        int code = ((BytesVector) vector).codes()[position];
        BytesPool pool = store.pool;
        result =
            signs[index]
                * orders[index].compareBytes(
                    dictionary.data(),
                    dictionary.getStart(code),
                    dictionary.getEnd(code),
                    pool.getData(word),
                    pool.getStart(word),
                    pool.getEnd(word));
      }
      if (result != 0) {
        return result;
      }
    }
    return 0;
  }
}
