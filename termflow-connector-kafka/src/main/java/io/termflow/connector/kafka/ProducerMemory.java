package io.termflow.connector.kafka;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;

/**
 * Bounds the records that a producer has not sent. A producer keeps every buffer that it has used,
 * and its own limit must also admit the largest record, so the writer flushes at a smaller one.
 */
final class ProducerMemory implements AutoCloseable {
  private static final String CONSUMER = "sink_buffers";
  private static final int MIN_BATCH_BYTES = 8 << 10;
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final long MAX_WINDOW_BYTES = 8 << 20;

  /** What Kafka's format and the header add to a record. */
  private static final int RECORD_OVERHEAD_BYTES = 48;

  private final Budget budget;
  private final Reservation reservation;
  private final int batchBytes;
  private long windowBytes;
  private long unflushedBytes;

  /** Fails with 53200 if the frontend's sinks already take a quarter of its memory. */
  ProducerMemory(Budget budget, int partitionCount) {
    this.budget = budget;
    windowBytes = Math.clamp(budget.getCapacityBytes() / 2048, 256 << 10, 1 << 20);
    batchBytes = Math.clamp(windowBytes / partitionCount, MIN_BATCH_BYTES, MAX_BATCH_BYTES);
    long initialBytes = windowBytes + (long) batchBytes * partitionCount;
    if (budget.getUsedBytes(CONSUMER) + initialBytes > budget.getCapacityBytes() / 4) {
      throw new TermflowException(
          SqlState.OUT_OF_MEMORY,
          "the buffers of other sinks take a quarter of the frontend's memory; add a frontend, or raise its --memory");
    }
    reservation = budget.createReservation(CONSUMER);
    reservation.reserveBytes(initialBytes);
  }

  int getBatchBytes() {
    return batchBytes;
  }

  /** Returns false if the producer must be flushed before the next record. */
  boolean tryAddRecord(long byteCount) {
    unflushedBytes += byteCount + RECORD_OVERHEAD_BYTES;
    if (unflushedBytes > windowBytes
        && windowBytes < MAX_WINDOW_BYTES
        && budget.getUsedBytes(CONSUMER) + windowBytes <= budget.getCapacityBytes() / 16
        && reservation.tryReserveFreeBytes(windowBytes)) {
      windowBytes *= 2;
    }
    return unflushedBytes <= windowBytes;
  }

  void recordFlush() {
    unflushedBytes = 0;
  }

  @Override
  public void close() {
    reservation.close();
  }
}
