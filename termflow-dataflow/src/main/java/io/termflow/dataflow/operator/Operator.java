package io.termflow.dataflow.operator;

import io.termflow.core.batch.Batch;

/**
 * One incremental operator of a task. It passes its output to {@link OperatorContext#emitBatch},
 * and keeps its state in the tables of {@link OperatorContext#state}, which are checkpointed and
 * restored for it.
 *
 * <p>Every call does bounded work: about one batch of input or output. Longer work, such as expiry,
 * the matches of a join or the final flush, is reported by {@link #hasPendingWork} and done in
 * {@link #runStep}; until then the operator receives no other call. Its epoch ends when all inputs
 * are finished and no work is pending. Inputs arrive interleaved in any order, and a retraction may
 * precede the insertion that it cancels.
 */
public interface Operator {
  /**
   * Rebuilds derived structures from the restored tables; called until it returns true, and before
   * the first epoch even if nothing was restored. It must not emit rows, and may change columns
   * only after {@code StateStore.beginConversion}.
   */
  default boolean finishRestore(long epoch, long timeMicros) {
    return true;
  }

  default void beginEpoch(long epoch, long timeMicros) {}

  /** Processes 1 to {@link Batch#TARGET_ROW_COUNT} rows of input {@code inputIndex}. */
  void addInput(int inputIndex, Batch batch);

  /** Returns whether the time of {@link #addInput} depends on expressions that can be slow. */
  default boolean hasSlowExpressions() {
    return false;
  }

  /** Called once per epoch, after the last batch of all inputs. */
  default void finishInputs() {}

  /** Returns true to receive no call until a receiver outside the task has capacity again. */
  default boolean isBlocked() {
    return false;
  }

  default boolean hasPendingWork() {
    return false;
  }

  /** Requires {@link #hasPendingWork}. */
  default void runStep() {}
}
