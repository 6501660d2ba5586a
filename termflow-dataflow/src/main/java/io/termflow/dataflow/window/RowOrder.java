package io.termflow.dataflow.window;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.value.ValueOrder;
import java.util.List;

/** Compares the rows of one batch by sort keys. */
final class RowOrder {
  private final Batch batch;
  private final List<SortKey> keys;
  private final List<ValueOrder> valueOrders;

  RowOrder(Batch batch, List<DataType> types, List<SortKey> keys) {
    this.batch = batch;
    this.keys = keys;
    valueOrders = keys.stream().map(key -> ValueOrder.of(types.get(key.column()))).toList();
  }

  int compareRows(int left, int right) {
    for (int index = 0; index < keys.size(); index++) {
      Vector column = batch.getColumn(keys.get(index).column());
      int comparison =
          compareValues(keys.get(index), valueOrders.get(index), column, left, column, right);
      if (comparison != 0) {
        return comparison;
      }
    }
    return 0;
  }

  static int compareValues(
      SortKey key, ValueOrder order, Vector left, int leftRow, Vector right, int rightRow) {
    if (left.isNull(leftRow) || right.isNull(rightRow)) {
      int comparison = Boolean.compare(left.isNull(leftRow), right.isNull(rightRow));
      return key.areNullsFirst() ? -comparison : comparison;
    }
    return key.isDescending()
        ? order.compareRows(right, rightRow, left, leftRow)
        : order.compareRows(left, leftRow, right, rightRow);
  }
}
