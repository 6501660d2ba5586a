package io.termflow.dataflow.function;

import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.ValueOrder;
import java.util.Arrays;
import java.util.List;

/** The kernel of IN with a list of literals that are not NULL. */
public final class InList implements Kernel {
  private static final int MAX_SCANNED_ITEMS = 8;

  private final ValueOrder order;
  private final List<Value> items;
  private final long[] sortKeys;

  public InList(DataType type, List<Value> items) {
    order = ValueOrder.of(type);
    this.items = items.stream().sorted(order::compareValues).toList();
    sortKeys =
        type.isLong()
            ? this.items.stream().mapToLong(item -> order.toSortKey(item.getLong())).toArray()
            : new long[0];
  }

  @Override
  public Vector apply(Arguments arguments) {
    if (!arguments.getType(0).isLong()) {
      return RowKernels.computeLongs(arguments, this::matchBytes);
    }
    long[] keys = Comparisons.getSortKeys(arguments, 0, order);
    long[] result = new long[arguments.getRowCount()];
    if (sortKeys.length > MAX_SCANNED_ITEMS) {
      for (int row = 0; row < result.length; row++) {
        result[row] = ~(long) Arrays.binarySearch(sortKeys, keys[row]) >>> 63;
      }
    } else {
      for (long item : sortKeys) {
        for (int row = 0; row < result.length; row++) {
          long difference = keys[row] ^ item;
          result[row] |= (~difference & (difference - 1)) >>> 63;
        }
      }
    }
    return new LongVector(result, null);
  }

  private long matchBytes(Arguments row) {
    int low = 0;
    int high = items.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      byte[] item = items.get(middle).getBytes();
      int sign =
          order.compareBytes(row.getData(0), row.getStart(0), row.getEnd(0), item, 0, item.length);
      if (sign == 0) {
        return 1;
      }
      low = sign > 0 ? middle + 1 : low;
      high = sign > 0 ? high : middle;
    }
    return 0;
  }
}
