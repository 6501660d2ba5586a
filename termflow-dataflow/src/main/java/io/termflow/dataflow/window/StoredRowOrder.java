package io.termflow.dataflow.window;

import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.BytesPool;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.value.ValueOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A strict total order of the rows of a table. Copies of one row are in the order of their ids. */
final class StoredRowOrder {
  private final RowStore store;
  private final SortKey[] keys;
  private final ValueOrder[] valueOrders;
  private final boolean[] isLong;

  /** Orders by {@code order}, and then by the first {@code columnCount} columns. */
  StoredRowOrder(RowStore store, List<SortKey> order, int columnCount) {
    this.store = store;
    keys =
        Stream.concat(
                order.stream(),
                IntStream.range(0, columnCount)
                    .mapToObj(column -> new SortKey(column, false, false)))
            .toArray(SortKey[]::new);
    valueOrders =
        store.getTypes().stream().limit(columnCount).map(ValueOrder::of).toArray(ValueOrder[]::new);
    isLong = new boolean[columnCount];
    for (int column = 0; column < columnCount; column++) {
      isLong[column] = store.getTypes().get(column).isLong();
    }
  }

  int compareRows(int left, int right) {
    for (SortKey key : keys) {
      int comparison = compareCells(key, left, key.column(), right, key.column());
      if (comparison != 0) {
        return comparison;
      }
    }
    // The rows are equal as SQL values but not physically, such as 1.0 and 1.00.
    for (int column = 0; column < isLong.length; column++) {
      if (store.getWord(left, column) != store.getWord(right, column)) {
        return isLong[column]
            ? Long.compare(store.getWord(left, column), store.getWord(right, column))
            : Arrays.compare(store.getBytes(left, column), store.getBytes(right, column));
      }
    }
    // A table with a partial key can store one row several times.
    return Integer.compare(left, right);
  }

  /** Compares two values of one representation in the direction of {@code key}. */
  int compareCells(SortKey key, int leftRow, int leftColumn, int rightRow, int rightColumn) {
    int comparison =
        Boolean.compare(store.isNull(leftRow, leftColumn), store.isNull(rightRow, rightColumn));
    if (comparison != 0) {
      return key.areNullsFirst() ? -comparison : comparison;
    }
    return compareWords(
        key, leftColumn, store.getWord(leftRow, leftColumn), store.getWord(rightRow, rightColumn));
  }

  boolean isLong(int column) {
    return isLong[column];
  }

  /** Like {@link #compareCells}, for the words of two values that are not NULL. */
  int compareWords(SortKey key, int column, long left, long right) {
    int comparison = compareValues(column, left, right);
    return key.isDescending() ? -comparison : comparison;
  }

  private int compareValues(int column, long left, long right) {
    if (left == right) {
      return 0;
    }
    BytesPool pool = store.getPool();
    return isLong[column]
        ? valueOrders[column].compareLongs(left, right)
        : valueOrders[column].compareBytes(
            pool.getData(left),
            pool.getStart(left),
            pool.getEnd(left),
            pool.getData(right),
            pool.getStart(right),
            pool.getEnd(right));
  }
}
