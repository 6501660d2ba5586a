package io.termflow.log.index;

import io.termflow.log.limits.LogLimits;

/**
 * Compares what a table has logged since its last base with its current rows, state rows included.
 * Sizes are those of {@link RowCodec#estimateBytes}.
 */
public final class LogUsage {
  /**
   * @param deadBytes each removed row is in the log twice
   * @param hasOversizedDeadRow every new reader would have to fetch that row, which may not fit in
   *     a message
   */
  record Counts(
      long changeCount,
      long rowCount,
      long liveBytes,
      long deadBytes,
      boolean hasOversizedDeadRow,
      long loggedBytes,
      long encodedBytes) {
    static final Counts ZERO = new Counts(0, 0, 0, 0, false, 0, 0);
  }

  private final LogLimits limits;
  private long changeCount;
  private long rowCount;
  private long liveBytes;
  private long deadBytes;
  private boolean hasOversizedDeadRow;
  private long loggedBytes;
  private long encodedBytes;

  LogUsage(LogLimits limits) {
    this.limits = limits;
  }

  Counts getCounts() {
    return new Counts(
        changeCount,
        rowCount,
        liveBytes,
        deadBytes,
        hasOversizedDeadRow,
        loggedBytes,
        encodedBytes);
  }

  void setCounts(Counts counts) {
    changeCount = counts.changeCount;
    rowCount = counts.rowCount;
    liveBytes = counts.liveBytes;
    deadBytes = counts.deadBytes;
    hasOversizedDeadRow = counts.hasOversizedDeadRow;
    loggedBytes = counts.loggedBytes;
    encodedBytes = counts.encodedBytes;
  }

  void recordAddition(byte[] row) {
    liveBytes += recordChange(row);
    rowCount++;
  }

  void recordRemoval(byte[] row) {
    long rowBytes = recordChange(row);
    liveBytes -= rowBytes;
    rowCount--;
    deadBytes += 2 * rowBytes;
    hasOversizedDeadRow |= rowBytes > LogLimits.MAX_ROW_BYTES;
  }

  /** Records that the current rows have grown by added columns. */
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

  void recordBase() {
    changeCount = 0;
    deadBytes = 0;
    hasOversizedDeadRow = false;
  }

  long getLiveBytes() {
    return liveBytes;
  }

  /** Returns the size of all recorded rows. */
  long getLoggedBytes() {
    return loggedBytes;
  }

  public boolean hasOversizedDeadRow() {
    return hasOversizedDeadRow;
  }

  public boolean isCompactionDue(boolean isDiskNearlyFull) {
    return hasOversizedDeadRow
        || changeCount >= Math.max(limits.minCompactionRowCount(), 2 * rowCount)
        || deadBytes
            >= Math.max(
                limits.getMinCompactionBytes(), isDiskNearlyFull ? liveBytes / 2 : 2 * liveBytes);
  }

  /** Returns the encoded size of the current rows, if they compress like the logged ones. */
  public long estimateBaseBytes() {
    return (long) ((double) liveBytes * (double) encodedBytes / (double) Math.max(1, loggedBytes));
  }

  private long recordChange(byte[] row) {
    long rowBytes = RowCodec.estimateBytes(row);
    changeCount++;
    loggedBytes += rowBytes;
    return rowBytes;
  }
}
