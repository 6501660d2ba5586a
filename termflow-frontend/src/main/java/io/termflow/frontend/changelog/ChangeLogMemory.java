package io.termflow.frontend.changelog;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Divides a frontend's memory among the tasks of its change logs. Each may hold a few small
 * buffers. Only two at a time read larger changes, and the others wait for a permit. A recorder
 * never waits for a sink's target, so neither do those. It is thread-safe.
 */
public final class ChangeLogMemory {
  static final String CONSUMER = "change_logs";
  private static final int PERMIT_COUNT = 2;
  private static final int FRAMES_PER_BUDGET = 5;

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
   * Fails with 53200 if one row, or both versions of it, cannot be stored and delivered. Each step
   * copies them, and no part of a row can be written by itself.
   */
  void checkFrameBytes(long byteCount) {
    long maxBytes = budget.getCapacityBytes() / FRAMES_PER_BUDGET;
    if (byteCount > maxBytes) {
      throw new TermflowException(
          SqlState.OUT_OF_MEMORY,
          "the change of one row has about %s MB, but the frontend's memory suffices for %s MB; raise its --memory"
              .formatted(byteCount / 1_000_000, maxBytes / 1_000_000));
    }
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
