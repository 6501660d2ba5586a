package io.termflow.worker.task;

import io.termflow.core.budget.CancellationScope;
import io.termflow.dataflow.operator.BackgroundEvaluator;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.worker.runtime.Scheduler;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** Runs the slow evaluations of one job on the worker's evaluation threads, until it is closed. */
final class JobEvaluator implements BackgroundEvaluator {
  private final WorkerServices services;
  private final Scheduler.Job job;
  private int pendingCount;
  private long busyMicros;
  private volatile boolean isClosed;

  JobEvaluator(WorkerServices services, Scheduler.Job job) {
    this.services = services;
    this.job = job;
  }

  void attachProgram(TaskProgram program) {
    if (services.evaluationScheduler() != null) {
      program.setBackgroundEvaluator(this);
    }
  }

  @Override
  public <T> Future<T> submitEvaluation(Supplier<T> evaluation) {
    long startMillis = services.loop().getMonotonicMillis();
    CompletableFuture<T> result =
        Objects.requireNonNull(services.evaluationScheduler())
            .startEvaluation(
                preemptionCheck -> {
                  Runnable check =
                      () -> {
                        checkOpen();
                        preemptionCheck.run();
                      };
                  checkOpen();
                  return CancellationScope.runComputation(check, evaluation);
                });
    var _ =
        result.whenComplete(
            (_, _) -> {
              long elapsedMillis = services.loop().getMonotonicMillis() - startMillis;
              services.loop().execute(() -> finishEvaluation(elapsedMillis));
            });
    pendingCount++;
    return result;
  }

  @Override
  public long getTimeoutNanos() {
    return Objects.requireNonNull(services.evaluationScheduler()).getTimeoutNanos();
  }

  boolean isEvaluating() {
    return pendingCount > 0;
  }

  /** Returns the duration of the evaluations that have ended since the previous call. */
  long takeBusyMicros() {
    long micros = busyMicros;
    busyMicros = 0;
    return micros;
  }

  void close() {
    isClosed = true;
  }

  private void finishEvaluation(long elapsedMillis) {
    pendingCount--;
    busyMicros += 1000 * elapsedMillis;
    if (!isClosed) {
      services.scheduler().wakeJob(job);
    }
  }

  private void checkOpen() {
    if (isClosed) {
      throw new CancellationException("the job of the evaluation has stopped");
    }
  }
}
