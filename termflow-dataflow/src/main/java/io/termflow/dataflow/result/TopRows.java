package io.termflow.dataflow.result;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Hashing;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.RowReader;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.UndoLog;
import io.termflow.dataflow.value.ValueOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ids of the first {@code limit} distinct stored rows in an order, from their sort
 * columns alone.
 */
final class TopRows {
  /** No budget covers the sort columns that a read holds. */
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 12;

  /** From this size on, the excess rows are a quarter of the limit at most. */
  private static final long EARLY_DISCARD_BYTES = 4 << 20;

  private final RowReader reader;
  private final UndoLog undoLog;
  private final List<SortKey> order;
  private final ValueOrder[] valueOrders;
  private final int limit;

  /** The reader's sort columns. */
  private final List<Integer> columns = new ArrayList<>();

  /** Each has {@code columns}, followed by the row id. */
  private final List<Batch> batches = new ArrayList<>();

  private int rowCount;
  private long byteCount;

  /** Once {@code limit} rows are known, the last of them. */
  private @Nullable Batch threshold;

  TopRows(ResultTable result, List<SortKey> order, int limit) {
    this.order = order;
    this.limit = limit;
    reader = result.reader();
    undoLog = result.table().getUndoLog();
    valueOrders = new ValueOrder[order.size()];
    for (int key = 0; key < order.size(); key++) {
      columns.add(result.readerColumns().get(order.get(key).column()));
      valueOrders[key] = ValueOrder.of(result.types().get(order.get(key).column()));
    }
  }

  /** Considers {@code rows[0..count)}, starting with a small part that establishes a threshold. */
  void addRows(RowStore store, int[] rows, int count) {
    for (int start = 0, end; start < count; start = end) {
      end = threshold == null ? (int) Math.min(count, start + 4L * limit) : count;
      int[] selected = Arrays.copyOfRange(rows, start, end);
      int selectedCount =
          threshold == null ? selected.length : selectPreceding(store, selected, threshold);
      if (selectedCount > 0) {
        long[] ids = new long[selectedCount];
        for (int index = 0; index < selectedCount; index++) {
          ids[index] =
              store == undoLog.getImages() ? undoLog.getRow(selected[index]) : selected[index];
        }
        batches.add(
            Batches.appendColumn(reader.readRows(columns, store, selected, selectedCount), ids));
        rowCount += selectedCount;
        byteCount += batches.getLast().estimateBytes();
      }
      if (rowCount - limit >= (byteCount < EARLY_DISCARD_BYTES ? limit : Math.ceilDiv(limit, 4))) {
        discardExcessRows();
      }
    }
  }

  boolean isOverLimit() {
    return byteCount > MAX_BYTES;
  }

  /** Returns the ids of the first rows in ascending order, so each spilled page is read once. */
  int[] getRowIds() {
    if (batches.isEmpty()) {
      return new int[0];
    }
    if (rowCount > limit) {
      discardExcessRows();
    }
    long[] ids = ((LongVector) Batch.concatenate(batches).getColumn(columns.size())).values();
    int[] rowIds = new int[rowCount];
    Arrays.setAll(rowIds, index -> (int) ids[index]);
    Arrays.sort(rowIds);
    return rowIds;
  }

  /** Moves the rows that precede {@code last} to the front, and returns their number. */
  private int selectPreceding(RowStore store, int[] rows, Batch last) {
    int[] tiedRows = rows.clone();
    int tiedCount = rows.length;
    int selectedCount = 0;
    for (int key = 0; key < order.size() && tiedCount > 0; key++) {
      Vector vector = reader.readColumn(columns.get(key), store, tiedRows, tiedCount);
      Vector bound = last.getColumn(key);
      int count = tiedCount;
      tiedCount = 0;
      long[] integers =
          valueOrders[key] == ValueOrder.INTEGER && vector.nulls() == null && !bound.isNull(0)
              ? ((LongVector) vector).values()
              : null;
      long mask = order.get(key).isDescending() ? -1 : 0;
      long boundKey = integers == null ? 0 : ((LongVector) bound).values()[0] ^ mask;
      for (int index = 0; index < count; index++) {
        int comparison =
            integers != null
                ? Long.compare(integers[index] ^ mask, boundKey)
                : compareValues(key, vector, index, bound, 0);
        if (comparison < 0) {
          rows[selectedCount++] = tiedRows[index];
        } else if (comparison == 0) {
          tiedRows[tiedCount++] = tiedRows[index];
        }
      }
    }
    return selectedCount;
  }

  /** Keeps the first {@code limit} rows, which it finds by quickselect. */
  private void discardExcessRows() {
    Batch batch = Batch.concatenate(batches);
    int[] positions = new int[rowCount];
    Arrays.setAll(positions, position -> position);
    int low = 0;
    int high = rowCount - 1;
    while (low < high) {
      int pivot = positions[low + Math.floorMod(Hashing.combineHash(low, high), high - low + 1)];
      int left = low;
      int right = high;
      while (left <= right) {
        while (compareRows(batch, positions[left], pivot) < 0) {
          left++;
        }
        while (compareRows(batch, positions[right], pivot) > 0) {
          right--;
        }
        if (left <= right) {
          int swapped = positions[left];
          positions[left++] = positions[right];
          positions[right--] = swapped;
        }
      }
      low = right < limit - 1 ? left : low;
      high = left > limit - 1 ? right : high;
    }
    batches.clear();
    batches.add(batch.gather(positions, limit));
    rowCount = limit;
    byteCount = batches.getFirst().estimateBytes();
    threshold = batch.gather(new int[] {positions[limit - 1]}, 1);
  }

  private int compareRows(Batch batch, int left, int right) {
    int comparison = 0;
    for (int key = 0; key < valueOrders.length && comparison == 0; key++) {
      comparison = compareValues(key, batch.getColumn(key), left, batch.getColumn(key), right);
    }
    return comparison;
  }

  private int compareValues(int key, Vector left, int leftRow, Vector right, int rightRow) {
    if (left.isNull(leftRow) || right.isNull(rightRow)) {
      int comparison = (left.isNull(leftRow) ? 1 : 0) - (right.isNull(rightRow) ? 1 : 0);
      return order.get(key).areNullsFirst() ? -comparison : comparison;
    }
    int comparison = valueOrders[key].compareRows(left, leftRow, right, rightRow);
    return order.get(key).isDescending() ? -comparison : comparison;
  }
}
