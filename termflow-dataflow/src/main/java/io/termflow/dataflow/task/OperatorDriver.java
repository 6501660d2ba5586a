package io.termflow.dataflow.task;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.value.BatchTooLargeException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Feeds one operator from its input queues, while its consumer keeps up. */
final class OperatorDriver {
  final Operator operator;
  final BatchQueue output;
  private final List<BatchQueue> inputs;
  private final @Nullable InputLimit limit;
  private boolean areInputsFinished;
  private int nextInputIndex;
  long busyNanos;

  OperatorDriver(Operator operator, List<BatchQueue> inputs, BatchQueue output) {
    this.operator = operator;
    this.inputs = inputs;
    this.output = output;
    limit = operator.hasSlowExpressions() ? new InputLimit() : null;
  }

  void beginEpoch(long epoch, long timeMicros) {
    areInputsFinished = output.isFinished = false;
    operator.beginEpoch(epoch, timeMicros);
  }

  /** Makes at most one call that does work; returns whether there was progress. */
  boolean runStep() {
    if (output.isFinished || !output.batches.isEmpty() || operator.isBlocked()) {
      return false;
    }
    if (operator.hasPendingWork()) {
      long startNanos = System.nanoTime();
      operator.runStep();
      busyNanos += System.nanoTime() - startNanos;
    } else if (!areInputsFinished && !feedInput()) {
      return false;
    }
    output.isFinished = areInputsFinished && !operator.hasPendingWork();
    return true;
  }

  /** Takes the inputs in turn, so that none is starved. */
  private boolean feedInput() {
    boolean areAllFinished = true;
    for (int attempt = 0; attempt < inputs.size(); attempt++) {
      int inputIndex = nextInputIndex;
      nextInputIndex = (inputIndex + 1) % inputs.size();
      BatchQueue input = inputs.get(inputIndex);
      if (!input.batches.isEmpty()) {
        long startNanos = System.nanoTime();
        feedBatch(inputIndex, input);
        long elapsedNanos = System.nanoTime() - startNanos;
        busyNanos += elapsedNanos;
        if (limit != null) {
          limit.recordCall(elapsedNanos);
        }
        return true;
      }
      areAllFinished &= input.isFinished;
    }
    if (areAllFinished) {
      areInputsFinished = true;
      long startNanos = System.nanoTime();
      operator.finishInputs();
      busyNanos += System.nanoTime() - startNanos;
    }
    return areAllFinished;
  }

  private void feedBatch(int inputIndex, BatchQueue input) {
    Batch batch = input.takeBatch(limit);
    try {
      operator.addInput(inputIndex, batch);
    } catch (BatchTooLargeException failure) {
      // Only a projection computes large results, and it has neither state nor partial output.
      if (batch.rowCount() == 1) {
        throw failure;
      }
      input.requeueInSlices(batch);
    }
  }
}
