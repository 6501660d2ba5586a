package io.termflow.worker.task;

import io.termflow.core.budget.Reservation;
import io.termflow.worker.runtime.WorkerMemory;

/** The memory of one task's fetch in flight, and of the input that it has yet to process. */
final class FetchMemory {
  /** About the log's largest response. */
  private static final long FIRST_RESPONSE_BYTES = 4 << 20;

  /** Fetches of this size never wait, so that views which catch up do not delay light views. */
  private static final long SMALL_RESPONSE_BYTES = 256 << 10;

  private final WorkerMemory memory;
  private final Reservation reservation;
  private long expectedResponseBytes;
  private long bufferedBytes;

  FetchMemory(WorkerMemory memory) {
    this.memory = memory;
    reservation = memory.getBudget().createReservation("fetches");
    expectedResponseBytes =
        Math.min(FIRST_RESPONSE_BYTES, memory.getBudget().getCapacityBytes() / 32);
  }

  /** Returns whether a fetch that is not needed yet leaves memory for those that are. */
  boolean canFetchAhead() {
    return memory.getBudget().ensureAvailableBytes(4 * expectedResponseBytes);
  }

  /** Runs {@code fetch} when memory for a response as large as the previous one is reserved. */
  void reserveResponse(Runnable fetch) {
    if (expectedResponseBytes <= SMALL_RESPONSE_BYTES) {
      reservation.setReservedBytes(bufferedBytes + expectedResponseBytes);
      fetch.run();
    } else {
      reservation.setReservedBytes(bufferedBytes);
      memory.awaitBytes(reservation, expectedResponseBytes, fetch);
    }
  }

  void recordResponse(long byteCount) {
    expectedResponseBytes = byteCount;
    bufferedBytes += byteCount;
    reservation.setReservedBytes(bufferedBytes);
  }

  void releaseInput(long byteCount) {
    bufferedBytes -= byteCount;
    reservation.releaseBytes(byteCount);
  }

  void close() {
    memory.cancelRequests(reservation);
    reservation.close();
  }
}
