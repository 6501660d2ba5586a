package io.termflow.dataflow.task;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.operator.EvaluationQueue;
import java.util.ArrayDeque;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The batches between a producer and an operator, which it splits to the size that operators take.
 */
final class BatchQueue {
  final ArrayDeque<Batch> batches = new ArrayDeque<>();

  /** The evaluations of the producer that have yet to add their batches. */
  final EvaluationQueue evaluations = new EvaluationQueue();

  /** The exchanges from whose rows these batches are derived, without passing another. */
  final BitSet sourceExchanges = new BitSet();

  /** Whether the producer has added the last batch of the epoch. */
  boolean isFinished;

  long takenRowCount;
  private int nextRow;
  private int maxRowCount = Batch.TARGET_ROW_COUNT;

  /** Requires a batch. */
  Batch takeBatch(@Nullable InputLimit limit) {
    Batch batch = batches.getFirst();
    int startRow = nextRow;
    nextRow = Math.min(batch.rowCount(), startRow + maxRowCount);
    if (limit != null) {
      nextRow = limit.admitRows(batch, startRow, nextRow);
    }
    Batch slice =
        startRow == 0 && nextRow == batch.rowCount() ? batch : batch.slice(startRow, nextRow);
    if (nextRow == batch.rowCount()) {
      batches.removeFirst();
      nextRow = 0;
      maxRowCount = Batch.TARGET_ROW_COUNT;
    }
    takenRowCount += slice.rowCount();
    return slice;
  }

  /** Puts back the {@code batch} that was last taken, to be taken again in smaller slices. */
  void requeueInSlices(Batch batch) {
    takenRowCount -= batch.rowCount();
    if (nextRow == 0) {
      batches.addFirst(batch);
    } else {
      nextRow -= batch.rowCount();
    }
    maxRowCount = Math.ceilDiv(batch.rowCount(), 8);
  }
}
