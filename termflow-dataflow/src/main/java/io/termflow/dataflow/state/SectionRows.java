package io.termflow.dataflow.state;

import java.util.HashSet;
import java.util.Set;

/**
 * Selects the rows of a checkpoint section by the size of their values. A section stores each long
 * value once, so a full section still takes the rows that mostly repeat its values.
 */
final class SectionRows {
  private static final int TARGET_BYTES = Thresholds.selectValue(512 << 10, 256);
  private static final int MAX_ADDED_BYTES = TARGET_BYTES;

  private SectionRows() {}

  /**
   * Moves the selected rows, which include the first, to the start of {@code rows[0..count)} in
   * their order, and returns their number. Only the columns from {@code firstColumn} on count.
   */
  static int selectRows(RowStore store, int firstColumn, int[] rows, int count) {
    if (store.getMaxValueBytes() * count <= TARGET_BYTES) {
      return count;
    }
    Set<Long> longValueIds = new HashSet<>();
    int selectedCount = 0;
    for (long byteCount = 0; selectedCount < count && byteCount < TARGET_BYTES; selectedCount++) {
      byteCount += addValues(store, firstColumn, rows[selectedCount], longValueIds);
    }
    long addedBytes = 0;
    for (int index = selectedCount;
        index < count && !longValueIds.isEmpty() && addedBytes < MAX_ADDED_BYTES;
        index++) {
      if (repeatsValues(store, firstColumn, rows[index], longValueIds)) {
        addedBytes += addValues(store, firstColumn, rows[index], longValueIds);
        rows[selectedCount++] = rows[index];
      }
    }
    return selectedCount;
  }

  /** Adds the long values of {@code row} to {@code longValueIds}, and returns its new bytes. */
  private static long addValues(RowStore store, int firstColumn, int row, Set<Long> longValueIds) {
    long byteCount = 0;
    for (int column : store.bytesColumns) {
      if (column >= firstColumn) {
        long id = store.getWord(row, column);
        int length = store.getValueLength(id);
        if (length <= BytesPool.MAX_REPEATED_VALUE_BYTES || longValueIds.add(id)) {
          byteCount += length;
        }
      }
    }
    return byteCount;
  }

  /** Returns whether {@code longValueIds} has at least half of the bytes of {@code row}. */
  private static boolean repeatsValues(
      RowStore store, int firstColumn, int row, Set<Long> longValueIds) {
    long repeatedBytes = 0;
    for (int column : store.bytesColumns) {
      if (column >= firstColumn && longValueIds.contains(store.getWord(row, column))) {
        repeatedBytes += store.getValueLength(store.getWord(row, column));
      }
    }
    return repeatedBytes > 0
        && 2 * repeatedBytes >= addValues(store, firstColumn, row, new HashSet<>());
  }
}
