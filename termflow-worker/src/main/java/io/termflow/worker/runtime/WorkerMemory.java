package io.termflow.worker.runtime;

import io.termflow.core.budget.Budget;
import io.termflow.dataflow.paging.BufferPool;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.paging.SpillFile;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.MemoryShares;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.protocol.timing.WorkerTiming;

/** A worker's memory budget, its limits for state, and its credits for input. */
public final class WorkerMemory {

  /** The work arrays and buffers of a typical task's operators, measured in heap dumps. */
  private static final long TASK_SCRATCH_BYTES = 512 << 10;

  private final EventLoop loop;
  private final Budget budget;
  private final NodeEnvironment environment;
  private final HeapPressure heapPressure;
  private long lastHeapCheckMillis;
  private final long memoryBytes;

  private final BufferPool bufferPool;
  private final long bufferPoolBytes;
  private final CreditPool credits;

  public WorkerMemory(EventLoop loop, NodeEnvironment environment, SpillFile spillFile) {
    this.loop = loop;
    budget = environment.getMemoryBudget();
    memoryBytes = environment.getMemoryBytes();
    bufferPoolBytes = environment.getBufferPoolBytes();
    this.environment = environment;
    credits = new CreditPool(loop, budget, memoryBytes / 3);
    heapPressure = new HeapPressure(memoryBytes, bufferPoolBytes);
    bufferPool =
        new BufferPool(spillFile, bufferPoolBytes, budget.createReservation("state pages"));
  }

  /** Returns the space of a task or standby, which the caller must release. */
  public PageSpace createTaskSpace() {
    return bufferPool.createSpace(Math.min(TASK_SCRATCH_BYTES, bufferPoolBytes / 64));
  }

  /** Spills state if the heap is fuller than the reservations say. No step may be in progress. */
  public void adaptPoolToHeap() {
    long nowMillis = loop.getMonotonicMillis();
    if (nowMillis - lastHeapCheckMillis >= WorkerTiming.MEMORY_POLL_INTERVAL.getMillis()) {
      lastHeapCheckMillis = nowMillis;
      bufferPool.setWithheldBytes(
          heapPressure.computeWithheldBytes(
              environment.getLiveHeapBytes(), bufferPool.getUsedBytes(), nowMillis));
    }
  }

  public BufferPool getBufferPool() {
    return bufferPool;
  }

  /** Returns the used share of the buffer pool with {@code addedBytes} more; it spills near 1. */
  public double getPoolUtilization(long addedBytes) {
    return (double) (bufferPool.getUsedBytes() + addedBytes) / bufferPoolBytes;
  }

  public CreditPool getCredits() {
    return credits;
  }

  /** Returns the expected size above which the changes of an input view are read in parts. */
  public long getMaxPartBytes() {
    return memoryBytes / 64;
  }

  public Budget getBudget() {
    return budget;
  }

  /** Returns the size of a task's unstored deltas above which it waits for their holders. */
  public long getMaxUploadBytes() {
    return memoryBytes / 32;
  }

  public long getStateLimitBytes() {
    return MemoryShares.getStateLimitBytes(memoryBytes);
  }

  public long getAdmissionLimitBytes() {
    return MemoryShares.getAdmissionLimitBytes(memoryBytes);
  }

  /** Returns how much of its result's old rows a task keeps for a change log that lags. */
  public long getUnrecordedLimitBytes() {
    return getBudget().getCapacityBytes() / 4;
  }
}
