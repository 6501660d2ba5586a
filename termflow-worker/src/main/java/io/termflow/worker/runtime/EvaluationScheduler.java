package io.termflow.worker.runtime;

import io.termflow.protocol.runtime.NodeEnvironment;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a few slow evaluations at a time, in round-robin time slices. Each has its own thread, which
 * keeps its progress while it waits.
 */
public final class EvaluationScheduler {
  private static final int MAX_RUNNING_COUNT = 4;
  private static final long SLICE_NANOS = 50_000_000;

  private final Semaphore permits = new Semaphore(MAX_RUNNING_COUNT, true);
  private final Executor threads;
  private final BooleanSupplier hasFreeMemory;

  /**
   * A preempted evaluation retains its intermediate values, so none is preempted while {@code
   * hasFreeMemory} is false.
   */
  private EvaluationScheduler(Executor threads, BooleanSupplier hasFreeMemory) {
    this.threads = threads;
    this.hasFreeMemory = hasFreeMemory;
  }

  /** Returns null if {@code environment} has no threads for evaluations. */
  public static @Nullable EvaluationScheduler createScheduler(NodeEnvironment environment) {
    Executor threads = environment.getEvaluationExecutor();
    long maxLiveBytes = HeapPressure.getMaxLiveBytes(environment.getMemoryBytes());
    return threads == null
        ? null
        : new EvaluationScheduler(threads, () -> environment.getLiveHeapBytes() <= maxLiveBytes);
  }

  /** {@code evaluation} must call its argument often, which blocks between two time slices. */
  public void startEvaluation(Consumer<Runnable> evaluation) {
    threads.execute(
        () -> {
          permits.acquireUninterruptibly();
          try {
            evaluation.accept(new PreemptionCheck());
          } finally {
            permits.release();
          }
        });
  }

  private final class PreemptionCheck implements Runnable {
    private long sliceStartNanos = System.nanoTime();

    @Override
    public void run() {
      if (System.nanoTime() - sliceStartNanos >= SLICE_NANOS) {
        if (permits.hasQueuedThreads() && hasFreeMemory.getAsBoolean()) {
          permits.release();
          permits.acquireUninterruptibly();
        }
        sliceStartNanos = System.nanoTime();
      }
    }
  }
}
