package io.termflow.dataflow.task;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.value.BatchTooLargeException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Feeds one operator from its input queues, while its consumer keeps up. */
final class OperatorDriver {
  private record InputCall(BatchQueue input, Batch batch, long startNanos) {}

  final Operator operator;
  final BatchQueue output;
  private final List<BatchQueue> inputs;
  private final @Nullable InputLimit limit;
  private @Nullable InputCall pendingCall;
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
    if (output.isFinished
        || !output.batches.isEmpty()
        || operator.isBlocked()
        || output.evaluations.isBlocked()) {
      return false;
    }
    if (hasPendingWork()) {
      long startNanos = System.nanoTime();
      runPendingWork();
      busyNanos += System.nanoTime() - startNanos;
    } else if (!areInputsFinished && !feedInput()) {
      return false;
    }
    output.isFinished = areInputsFinished && !hasPendingWork();
    return true;
  }

  private boolean hasPendingWork() {
    return !output.evaluations.isEmpty() || operator.hasPendingWork();
  }

  private void runPendingWork() {
    if (pendingCall != null) {
      runInputCall(pendingCall, output.evaluations::runStep);
    } else if (output.evaluations.isEmpty()) {
      operator.runStep();
    } else {
      output.evaluations.runStep();
    }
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
        Batch batch = input.takeBatch(limit);
        runInputCall(
            new InputCall(input, batch, startNanos), () -> operator.addInput(inputIndex, batch));
        busyNanos += System.nanoTime() - startNanos;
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

  /** Runs {@code step} of {@code call}, which ends once its evaluations have. */
  private void runInputCall(InputCall call, Runnable step) {
    try {
      step.run();
    } catch (BatchTooLargeException failure) {
      // Only a projection computes large results, and it has neither state nor partial output.
      if (call.batch().rowCount() == 1) {
        throw failure;
      }
      call.input().requeueInSlices(call.batch());
    }
    pendingCall = output.evaluations.isEmpty() ? null : call;
    if (limit != null && pendingCall == null) {
      limit.recordCall(System.nanoTime() - call.startNanos());
    }
  }
}
