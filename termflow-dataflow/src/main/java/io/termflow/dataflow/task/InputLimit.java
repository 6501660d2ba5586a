package io.termflow.dataflow.task;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.Vector;

/**
 * Adapts the size of an operator's input to the time that its expressions take, so that few calls
 * are aborted. The limit starts low, and soon exceeds any batch unless calls are slow.
 */
final class InputLimit {
  private static final long ROW_BYTES = 64;
  private static final long FIRST_LIMIT_BYTES = 8 << 10;
  private static final int GROWTH_FACTOR = 4;
  private static final long TARGET_NANOS = 20_000_000;

  /** A single call below this may have been slow from a collection or from cold code. */
  private static final long MAX_PAUSE_NANOS = 250_000_000;

  private long limitBytes = FIRST_LIMIT_BYTES;
  private long admittedBytes;
  private boolean wasSlow;

  /** Returns the end of the rows in {@code [startRow, endRow)} that the next call gets. */
  int admitRows(Batch batch, int startRow, int endRow) {
    admittedBytes = ROW_BYTES * batch.rowCount() + batch.estimateBytes();
    if (admittedBytes <= limitBytes && endRow - startRow == batch.rowCount()) {
      return endRow;
    }
    int row = startRow;
    for (admittedBytes = 0; row < endRow && admittedBytes < limitBytes; row++) {
      admittedBytes += ROW_BYTES;
      for (Vector column : batch.columns()) {
        admittedBytes +=
            column instanceof BytesVector text && !text.isNull(row)
                ? text.getEnd(row) - text.getStart(row)
                : Long.BYTES;
      }
    }
    return row;
  }

  /** Records the duration of the call with the rows of the last {@link #admitRows}. */
  void recordCall(long elapsedNanos) {
    boolean isSlow = elapsedNanos > 2 * TARGET_NANOS;
    if (isSlow && (wasSlow || elapsedNanos > MAX_PAUSE_NANOS)) {
      limitBytes = Math.max(1, admittedBytes * TARGET_NANOS / elapsedNanos);
    } else if (!isSlow) {
      limitBytes = Math.max(limitBytes, GROWTH_FACTOR * admittedBytes);
    }
    wasSlow = isSlow;
  }
}
