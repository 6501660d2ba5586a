package io.termflow.dataflow.operator;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.state.StateStore;
import java.util.ArrayDeque;

/**
 * What an operator receives from its task.
 *
 * @param output the batches that the operator has emitted and its consumer has yet to take
 */
public record OperatorContext(
    StateStore state, int taskIndex, String timeZone, ArrayDeque<Batch> output) {
  private static final long MICROS_PER_SECOND = 1_000_000;

  /** Emits a batch of any size, possibly empty. */
  public void emitBatch(Batch batch) {
    if (batch.rowCount() > 0) {
      output.add(batch);
    }
  }

  /** Returns the second of an epoch's time. */
  public static long getEpochSecond(long timeMicros) {
    return Math.floorDiv(timeMicros, MICROS_PER_SECOND);
  }

  /** Returns the first second at which the time is not before {@code expiryMicros}. */
  public static long getExpirySecond(long expiryMicros) {
    return Math.ceilDiv(expiryMicros, MICROS_PER_SECOND);
  }
}
