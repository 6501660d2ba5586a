package io.termflow.worker.runtime;

import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import io.termflow.dataflow.paging.BufferPool;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.paging.SpillFile;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.MemoryShares;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.protocol.timing.WorkerTiming;
import java.util.ArrayDeque;
import java.util.Queue;

/** A worker's memory budget, its limits for state, and the fetches that wait for memory. */
public final class WorkerMemory {

  /** The work arrays and buffers of a typical task's operators, measured in heap dumps. */
  private static final long TASK_SCRATCH_BYTES = 512 << 10;

  private static final String FETCH_CONSUMER = "fetches";

  private record Waiter(Reservation reservation, long byteCount, Runnable onReserved) {}

  private final EventLoop loop;
  private final Budget budget;
  private final NodeEnvironment environment;
  private final HeapPressure heapPressure;
  private long lastHeapCheckMillis;
  private final long memoryBytes;

  /** The budget alone is too large a limit: tasks that process input also use unreserved memory. */
  private final long maxFetchBytes;

  private final BufferPool bufferPool;
  private final long bufferPoolBytes;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private final ViewInputMemory viewInputs;
  private final EvaluationInputMemory evaluationInputs;
  private final ResponseAdmission responseAdmission;
  private long lastGrantMillis;
  private boolean isPolling;

  public WorkerMemory(EventLoop loop, NodeEnvironment environment, SpillFile spillFile) {
    this.loop = loop;
    budget = environment.getMemoryBudget();
    memoryBytes = environment.getMemoryBytes();
    maxFetchBytes = memoryBytes / 4;
    bufferPoolBytes = environment.getBufferPoolBytes();
    this.environment = environment;
    viewInputs = new ViewInputMemory(loop, budget, memoryBytes);
    evaluationInputs = new EvaluationInputMemory(loop, memoryBytes / 5);
    responseAdmission = new ResponseAdmission(loop, memoryBytes / 8);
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

  public ViewInputMemory getViewInputs() {
    return viewInputs;
  }

  public EvaluationInputMemory getEvaluationInputs() {
    return evaluationInputs;
  }

  public ResponseAdmission getResponseAdmission() {
    return responseAdmission;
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

  public Reservation createFetchReservation() {
    return budget.createReservation(FETCH_CONSUMER);
  }

  /** Returns whether {@code byteCount} fits in both the limit for fetches and the budget. */
  public boolean hasFetchMemory(long byteCount) {
    return budget.getUsedBytes(FETCH_CONSUMER) + byteCount <= maxFetchBytes
        && budget.ensureAvailableBytes(byteCount);
  }

  /**
   * Grows the fetch {@code reservation} and runs {@code onReserved}, after the earlier requests. It
   * waits until fetches are below their limit and {@code byteCount} fits in the budget, but at most
   * for {@code MAX_MEMORY_GRANT_INTERVAL} after the previous grant.
   */
  public void awaitBytes(Reservation reservation, long byteCount, Runnable onReserved) {
    waiters.add(new Waiter(reservation, byteCount, onReserved));
    if (!isPolling) {
      grantRequests();
    }
  }

  public void cancelRequests(Reservation reservation) {
    waiters.removeIf(waiter -> waiter.reservation == reservation);
  }

  private void grantRequests() {
    isPolling = true;
    while (!waiters.isEmpty() && tryGrant(waiters.element())) {
      lastGrantMillis = loop.getMonotonicMillis();
      waiters.remove().onReserved.run();
    }
    isPolling = !waiters.isEmpty();
    if (isPolling) {
      loop.schedule(WorkerTiming.MEMORY_POLL_INTERVAL.getMillis(), this::grantRequests);
    }
  }

  private boolean tryGrant(Waiter waiter) {
    if (budget.getUsedBytes(FETCH_CONSUMER) < maxFetchBytes
        && waiter.reservation.tryReserveBytes(waiter.byteCount)) {
      return true;
    }
    if (loop.getMonotonicMillis() - lastGrantMillis
        < WorkerTiming.MAX_MEMORY_GRANT_INTERVAL.getMillis()) {
      return false;
    }
    waiter.reservation.setReservedBytes(waiter.reservation.getReservedBytes() + waiter.byteCount);
    return true;
  }
}
