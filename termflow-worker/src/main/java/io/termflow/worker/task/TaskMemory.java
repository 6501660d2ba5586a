package io.termflow.worker.task;

import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import io.termflow.protocol.runtime.EventLoop;

/** The reservation for one task's state, and how much that has grown recently. */
final class TaskMemory {
  private static final double GROWTH_DECAY_MILLIS = 20_000;

  private final EventLoop loop;
  private final Reservation reservation;
  private double growthBytes;
  private long growthMillis;
  private boolean isNewView;

  TaskMemory(EventLoop loop, Budget budget, long expectedBytes, boolean isNewView) {
    this.loop = loop;
    this.isNewView = isNewView;
    growthMillis = loop.getMonotonicMillis();
    reservation = budget.createReservation("tasks");
    reservation.setReservedBytes(expectedBytes);
  }

  long getReservedBytes() {
    return reservation.getReservedBytes();
  }

  /** Returns whether the view is still reading the input from before its creation. */
  boolean isNewView() {
    return isNewView;
  }

  /** Returns the net growth, in which each change counts less as it ages. */
  double getGrowthBytes() {
    return growthBytes * Math.exp((growthMillis - loop.getMonotonicMillis()) / GROWTH_DECAY_MILLIS);
  }

  /** While {@code isRestoring}, the expected size stays reserved. */
  void recordSize(long byteCount, boolean isRestoring) {
    long changeBytes = byteCount - reservation.getReservedBytes();
    if (changeBytes > 0 || (changeBytes < 0 && !isRestoring)) {
      growthBytes = Math.max(0, getGrowthBytes() + changeBytes);
      growthMillis = loop.getMonotonicMillis();
      reservation.setReservedBytes(byteCount);
    }
  }

  /** A new view's initial state has fitted, so it cannot be the cause of a later shortage. */
  void recordCatchUp() {
    if (isNewView) {
      isNewView = false;
      resetGrowth();
    }
  }

  void resetGrowth() {
    growthBytes = 0;
  }

  void close() {
    reservation.close();
  }
}
