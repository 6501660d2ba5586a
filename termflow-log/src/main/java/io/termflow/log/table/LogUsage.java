package io.termflow.log.table;

import io.termflow.core.batch.Value;
import io.termflow.log.limits.LogLimits;

/**
 * Compares what a table has logged since its last base with its current rows. Sizes are those of
 * {@link KeyedRows#estimateBytes}.
 */
final class LogUsage {
  private final LogLimits limits;
  private long changeCount;
  private long liveBytes;

  /** Includes the state rows. */
  private long rowCount;

  /** Each removed row is in the log twice. */
  private long deadBytes;

  /** Every new reader would have to fetch that row, which may not fit in a message. */
  private boolean hasOversizedDeadRow;

  private long loggedBytes;
  private long encodedBytes;

  LogUsage(LogLimits limits) {
    this.limits = limits;
  }

  void recordAddition(Value[] row) {
    liveBytes += recordChange(row);
    rowCount++;
  }

  void recordRemoval(Value[] row) {
    long rowBytes = recordChange(row);
    liveBytes -= rowBytes;
    rowCount--;
    deadBytes += 2 * rowBytes;
    hasOversizedDeadRow |= rowBytes > LogLimits.MAX_ROW_BYTES;
  }

  /** Records that the current rows have grown by an added column. */
  void recordGrowth(long byteCount) {
    liveBytes += byteCount;
  }

  /** Records the encoded size of the recorded rows. */
  void recordEncodedBytes(long byteCount) {
    encodedBytes += byteCount;
  }

  void setChangeCount(long count) {
    changeCount = count;
  }

  boolean hasOversizedDeadRow() {
    return hasOversizedDeadRow;
  }

  void recordBase() {
    changeCount = 0;
    deadBytes = 0;
    hasOversizedDeadRow = false;
  }

  boolean isCompactionDue(boolean isDiskNearlyFull) {
    return hasOversizedDeadRow
        || changeCount >= Math.max(limits.minCompactionRowCount(), 2 * rowCount)
        || deadBytes
            >= Math.max(
                limits.getMinCompactionBytes(), isDiskNearlyFull ? liveBytes / 2 : 2 * liveBytes);
  }

  /** Returns the encoded size of the current rows, if they compress like the logged ones. */
  long estimateBaseBytes() {
    return (long) ((double) liveBytes * (double) encodedBytes / (double) Math.max(1, loggedBytes));
  }

  private long recordChange(Value[] row) {
    long rowBytes = KeyedRows.estimateBytes(row);
    changeCount++;
    loggedBytes += rowBytes;
    return rowBytes;
  }
}
