package io.termflow.frontend.changelog;

import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Divides a frontend's memory among the tasks of its change logs. Each may hold a few small
 * buffers. Only two at a time read larger changes, and the others wait for a permit. A recorder
 * never waits for a sink's target, so neither do those. It is thread-safe.
 */
public final class ChangeLogMemory {
  static final String CONSUMER = "change_logs";
  private static final String FRAME_CONSUMER = "sink_frames";
  private static final int PERMIT_COUNT = 2;

  /** A fetch is held as a response and as frames, and one frame also as rows. */
  private static final int FETCH_COPY_COUNT = 3;

  /** A frame of one row is also copied into a buffer, a record and the connector's client. */
  private static final int WIDE_ROW_COPY_COUNT = 6;

  private final Budget budget;
  private final Queue<CompletableFuture<Boolean>> waiters = new ArrayDeque<>();
  private int freeCount = PERMIT_COUNT;

  public ChangeLogMemory(Budget budget) {
    this.budget = budget;
  }

  /** Returns the size of a write to a change log, and so of a fetch from it. */
  public long getWriteBytes() {
    return Math.clamp(budget.getCapacityBytes() / 1024, 128 << 10, 2 << 20);
  }

  /** Returns the size of one read from the workers, with a permit. */
  long getMaxPartBytes() {
    return budget.getCapacityBytes() / 64;
  }

  /** Returns the size of net changes, with a permit. Arranging them takes twice as much again. */
  long getMaxShareBytes() {
    return budget.getCapacityBytes() / 16;
  }

  /**
   * Reserves what it takes to deliver the frames from {@code offset} on, one write at a time.
   * Returns null while other sinks take half of the memory for that.
   */
  public synchronized @Nullable Reservation tryReserveFrames(
      long offset, RecorderPosition position) {
    long byteCount =
        offset < position.largeWrites().endOffset()
            ? Math.min(
                WIDE_ROW_COPY_COUNT * position.largeWrites().maxBytes(),
                budget.getCapacityBytes() / 2)
            : FETCH_COPY_COUNT * getWriteBytes();
    long usedBytes = budget.getUsedBytes(FRAME_CONSUMER);
    Reservation frames = budget.createReservation(FRAME_CONSUMER);
    return (usedBytes == 0 || usedBytes + byteCount <= budget.getCapacityBytes() / 2)
            && frames.tryReserveBytes(byteCount)
        ? frames
        : null;
  }

  Reservation createReservation() {
    return budget.createReservation(CONSUMER);
  }

  /** The result completes when the caller has a permit. Either way, it must be released. */
  synchronized CompletableFuture<Boolean> requestPermit() {
    CompletableFuture<Boolean> permit = new CompletableFuture<>();
    if (freeCount > 0) {
      freeCount--;
      permit.complete(true);
    } else {
      waiters.add(permit);
    }
    return permit;
  }

  void releasePermit(CompletableFuture<Boolean> permit) {
    CompletableFuture<Boolean> next;
    synchronized (this) {
      if (waiters.remove(permit)) {
        return;
      }
      next = waiters.poll();
      freeCount += next == null ? 1 : 0;
    }
    if (next != null) {
      next.complete(true);
    }
  }
}
