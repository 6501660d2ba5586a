package io.termflow.worker.task;

import io.termflow.core.budget.Reservation;
import io.termflow.worker.runtime.ResponseAdmission;
import io.termflow.worker.runtime.WorkerMemory;

/** The memory of one task's fetch in flight, and of the input that it has yet to process. */
final class FetchMemory {
  /** About the log's largest response. */
  private static final long FIRST_RESPONSE_BYTES = 4 << 20;

  /** Fetches of this size never wait, so that views which catch up do not delay light views. */
  private static final long SMALL_RESPONSE_BYTES = 256 << 10;

  private final WorkerMemory memory;
  private final Reservation reservation;
  private final ResponseAdmission.Account admission;
  private long expectedResponseBytes;
  private long bufferedBytes;

  FetchMemory(WorkerMemory memory) {
    this.memory = memory;
    reservation = memory.createFetchReservation();
    admission = memory.getResponseAdmission().openAccount();
    expectedResponseBytes =
        Math.min(FIRST_RESPONSE_BYTES, memory.getBudget().getCapacityBytes() / 32);
  }

  /** Returns whether a fetch that is not needed yet leaves memory for those that are. */
  boolean canFetchAhead() {
    return memory.hasFetchMemory(4 * expectedResponseBytes);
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

  /**
   * If this returns false, the caller must discard the response, and {@code repeatFetch} runs
   * later. Only a response far above its reservation, or one of large rows, can be refused: the
   * budget has no reserve for the copies that operators make of such rows.
   */
  boolean tryRetainResponse(long byteCount, long rowCount, Runnable repeatFetch) {
    boolean isLimited =
        byteCount > SMALL_RESPONSE_BYTES
            && (admission.isAdmitted()
                || byteCount > 2 * expectedResponseBytes
                || byteCount > SMALL_RESPONSE_BYTES * rowCount);
    boolean isRetained = !isLimited || admission.retainOrAwait(byteCount, repeatFetch);
    if (!isLimited) {
      admission.cancelAdmission();
    }
    expectedResponseBytes = byteCount;
    bufferedBytes += isRetained ? byteCount : 0;
    reservation.setReservedBytes(bufferedBytes);
    return isRetained;
  }

  void releaseInput(long byteCount) {
    bufferedBytes -= byteCount;
    reservation.releaseBytes(byteCount);
    admission.releaseBytes(byteCount);
  }

  void close() {
    memory.cancelRequests(reservation);
    admission.close();
    reservation.close();
  }
}
