package io.termflow.worker.runtime;

import com.sun.management.ThreadMXBean;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a few slow evaluations at a time, in time slices. These go alternately to the evaluation
 * that has waited longest and to the one that has run least. Each has its own thread, which keeps
 * its progress while it waits.
 */
public final class EvaluationScheduler {
  private static final int MAX_RUNNING_COUNT = 4;
  private static final long MIN_SLICE_NANOS = 10_000_000;
  private static final long MAX_SLICE_NANOS = 50_000_000;

  /** For this long after a full timeout, the shared thread applies the short timeout. */
  private static final long SHORT_TIMEOUT_PERIOD_NANOS = 500_000_000;

  private static final long FULL_TIMEOUT_NANOS = 60_000_000;
  private static final long SHORT_TIMEOUT_NANOS = 1_000_000;

  /** Eight values of the maximum size. Further allocations of an evaluation count as garbage. */
  private static final long MAX_RETAINED_BYTES = 128L << 20;

  private static final ThreadMXBean THREAD_BEAN =
      (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private static final class RestartException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RestartException() {
      super(null, null, false, false);
    }
  }

  private final Executor threads;
  private final BooleanSupplier hasFreeMemory;
  private final long maxPreemptedBytes;

  /** Only the shared thread accesses this. */
  private long lastFullTimeoutNanos = System.nanoTime() - SHORT_TIMEOUT_PERIOD_NANOS;

  // Guarded by this.
  private final List<Evaluation> runningEvaluations = new ArrayList<>();
  private final SequencedSet<Evaluation> waitingEvaluations = new LinkedHashSet<>();
  private long preemptedBytes;
  private int sliceCount;

  /**
   * A preempted evaluation retains its intermediate values, so none is preempted while {@code
   * hasFreeMemory} is false, or if all preempted ones could then exceed {@code maxPreemptedBytes}.
   */
  EvaluationScheduler(Executor threads, BooleanSupplier hasFreeMemory, long maxPreemptedBytes) {
    this.threads = threads;
    this.hasFreeMemory = hasFreeMemory;
    this.maxPreemptedBytes = maxPreemptedBytes;
  }

  /** Returns null if {@code environment} has no threads for evaluations. */
  public static @Nullable EvaluationScheduler createScheduler(NodeEnvironment environment) {
    Executor threads = environment.getEvaluationExecutor();
    long maxLiveBytes = HeapPressure.getMaxLiveBytes(environment.getMemoryBytes());
    return threads == null
        ? null
        : new EvaluationScheduler(
            threads,
            () -> environment.getLiveHeapBytes() <= maxLiveBytes,
            environment.getMemoryBytes() / 8);
  }

  /**
   * Returns how long an evaluation may run on the shared thread. It is short after a timeout, so
   * that the timeouts of many tasks do not add up.
   */
  public long getTimeoutNanos() {
    return hasRecentTimeout() ? SHORT_TIMEOUT_NANOS : FULL_TIMEOUT_NANOS;
  }

  private boolean hasRecentTimeout() {
    return System.nanoTime() - lastFullTimeoutNanos < SHORT_TIMEOUT_PERIOD_NANOS;
  }

  /**
   * Takes over a {@code computation} that has timed out on the shared thread. It must be
   * repeatable, and must often call its argument, which blocks between two time slices or throws.
   */
  public <T> CompletableFuture<T> startEvaluation(Function<Runnable, T> computation) {
    if (!hasRecentTimeout()) {
      lastFullTimeoutNanos = System.nanoTime();
    }
    return CompletableFuture.supplyAsync(() -> new Evaluation().runAttempts(computation), threads);
  }

  private synchronized void enqueueEvaluation(Evaluation evaluation) {
    waitingEvaluations.add(evaluation);
    assignSlices();
  }

  private synchronized void endSlice(Evaluation evaluation) {
    runningEvaluations.remove(evaluation);
    assignSlices();
  }

  private void assignSlices() {
    while (runningEvaluations.size() < MAX_RUNNING_COUNT && !waitingEvaluations.isEmpty()) {
      Evaluation next =
          ++sliceCount % 2 == 0 ? waitingEvaluations.getFirst() : findShortestWaiting();
      waitingEvaluations.remove(next);
      runningEvaluations.add(next);
      preemptedBytes -= next.reservedBytes;
      next.reservedBytes = 0;
      next.slicePermit.release();
    }
  }

  private Evaluation findShortestWaiting() {
    return Collections.min(
        waitingEvaluations, Comparator.comparingLong(evaluation -> evaluation.totalNanos));
  }

  /**
   * Returns whether {@code evaluation} must wait for its next slice. If its values do not fit in
   * memory, it is restarted for a much shorter one instead. Only the running evaluation with the
   * least progress is restarted, so the others always end.
   */
  private synchronized boolean tryPreempt(
      Evaluation evaluation, long sliceNanos, long retainedBytes) {
    evaluation.totalNanos += sliceNanos;
    evaluation.attemptNanos += sliceNanos;
    if (waitingEvaluations.isEmpty()) {
      return false;
    }
    if (preemptedBytes + retainedBytes <= maxPreemptedBytes && hasFreeMemory.getAsBoolean()) {
      preemptedBytes += retainedBytes;
      evaluation.reservedBytes = retainedBytes;
      endSlice(evaluation);
      return true;
    }
    if (evaluation.totalNanos > 2 * (findShortestWaiting().totalNanos + MAX_SLICE_NANOS)
        && runningEvaluations.stream()
            .allMatch(other -> other.attemptNanos >= evaluation.attemptNanos)) {
      evaluation.attemptNanos = 0;
      throw new RestartException();
    }
    return false;
  }

  private final class Evaluation {
    final Semaphore slicePermit = new Semaphore(0);

    /** The running time of all attempts. */
    long totalNanos;

    long attemptNanos;
    long reservedBytes;
    private long startAllocatedBytes;
    private long sliceStartNanos;

    <T> T runAttempts(Function<Runnable, T> computation) {
      while (true) {
        try {
          awaitSlice();
          startAllocatedBytes = THREAD_BEAN.getCurrentThreadAllocatedBytes();
          return computation.apply(this::checkPreemption);
        } catch (RestartException _) {
          // The intermediate values of the attempt are now garbage.
        } finally {
          endSlice(this);
        }
      }
    }

    private void awaitSlice() {
      enqueueEvaluation(this);
      slicePermit.acquireUninterruptibly();
      sliceStartNanos = System.nanoTime();
    }

    private void checkPreemption() {
      long sliceNanos = System.nanoTime() - sliceStartNanos;
      if (sliceNanos >= Math.clamp(totalNanos, MIN_SLICE_NANOS, MAX_SLICE_NANOS)) {
        sliceStartNanos += sliceNanos;
        long allocatedBytes = THREAD_BEAN.getCurrentThreadAllocatedBytes() - startAllocatedBytes;
        if (tryPreempt(this, sliceNanos, Math.min(allocatedBytes, MAX_RETAINED_BYTES))) {
          awaitSlice();
        }
      }
    }
  }
}
