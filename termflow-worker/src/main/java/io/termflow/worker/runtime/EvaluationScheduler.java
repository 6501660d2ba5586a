package io.termflow.worker.runtime;

import com.sun.management.ThreadMXBean;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.lang.management.ManagementFactory;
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

  /** Eight values of the maximum size. Further allocations of an evaluation count as garbage. */
  private static final long MAX_RETAINED_BYTES = 128L << 20;

  private final Semaphore permits = new Semaphore(MAX_RUNNING_COUNT, true);
  private final Executor threads;
  private final BooleanSupplier hasFreeMemory;
  private final long maxPreemptedBytes;
  private long preemptedBytes;

  /**
   * A preempted evaluation retains its intermediate values, so none is preempted while {@code
   * hasFreeMemory} is false, or if all preempted ones could then exceed {@code maxPreemptedBytes}.
   */
  private EvaluationScheduler(
      Executor threads, BooleanSupplier hasFreeMemory, long maxPreemptedBytes) {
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

  private void preemptIfWithinLimit(long retainedBytes) {
    if (tryReserveBytes(retainedBytes)) {
      permits.release();
      permits.acquireUninterruptibly();
      releaseBytes(retainedBytes);
    }
  }

  private synchronized boolean tryReserveBytes(long byteCount) {
    if (preemptedBytes + byteCount > maxPreemptedBytes) {
      return false;
    }
    preemptedBytes += byteCount;
    return true;
  }

  private synchronized void releaseBytes(long byteCount) {
    preemptedBytes -= byteCount;
  }

  private final class PreemptionCheck implements Runnable {
    private static final ThreadMXBean THREAD_BEAN =
        (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final long startAllocatedBytes = THREAD_BEAN.getCurrentThreadAllocatedBytes();
    private long sliceStartNanos = System.nanoTime();

    @Override
    public void run() {
      if (System.nanoTime() - sliceStartNanos >= SLICE_NANOS) {
        if (permits.hasQueuedThreads() && hasFreeMemory.getAsBoolean()) {
          long allocatedBytes = THREAD_BEAN.getCurrentThreadAllocatedBytes() - startAllocatedBytes;
          preemptIfWithinLimit(Math.min(allocatedBytes, MAX_RETAINED_BYTES));
        }
        sliceStartNanos = System.nanoTime();
      }
    }
  }
}
