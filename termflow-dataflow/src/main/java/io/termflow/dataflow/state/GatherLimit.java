package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import java.util.HashSet;
import java.util.Set;

/**
 * Limits the bytes that one step copies from the state into batches, which the buffer pool cannot
 * spill. A step adds rows until {@link #isReached}, so it always takes at least one.
 */
public final class GatherLimit {
  private static final int MIN_LIMIT_BYTES = 2 << 20;
  private static final int SMALL_LIMIT_BYTES = 256;
  private static final int POOL_BYTES_PER_LIMIT_BYTE = 64;

  private final Set<Long> longValueIds = new HashSet<>();
  private final boolean isReachable;
  private long remainingBytes;

  /** Creates a limit for a batch of rows of {@code store}, and of their images. */
  public GatherLimit(RowStore store) {
    remainingBytes =
        Thresholds.ARE_SMALL
            ? SMALL_LIMIT_BYTES
            : Math.max(
                MIN_LIMIT_BYTES, store.getSpace().getPoolLimitBytes() / POOL_BYTES_PER_LIMIT_BYTE);
    isReachable = store.getMaxValueBytes() * Batch.TARGET_ROW_COUNT > remainingBytes;
  }

  /** Returns how many of the live {@code rows[0..count)} one step may gather. */
  public static int limitRowCount(RowStore store, int[] rows, int count) {
    GatherLimit limit = new GatherLimit(store);
    int addedCount = limit.isReachable ? 0 : count;
    while (addedCount < count && !limit.isReached()) {
      limit.addRow(store, rows[addedCount++]);
    }
    return addedCount;
  }

  /** Counts the values of a live row or image. A long value counts once, as a vector stores it. */
  public void addRow(RowStore store, int row) {
    if (!isReachable) {
      return;
    }
    for (int column : store.bytesColumns) {
      long id = store.getWord(row, column);
      int length = store.getValueLength(id);
      if (length <= BytesPool.MAX_REPEATED_VALUE_BYTES || longValueIds.add(id)) {
        remainingBytes -= length;
      }
    }
  }

  /**
   * Returns false if {@link #addRow} counts nothing, because no batch of rows reaches the limit.
   */
  public boolean isReachable() {
    return isReachable;
  }

  /** Counts a value that the step has computed. */
  public void addBytes(int byteCount) {
    remainingBytes -= byteCount;
  }

  public boolean isReached() {
    return remainingBytes <= 0;
  }
}
