package io.termflow.log.limits;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;

/** What one write statement has reserved from the log server's budget. It is thread-safe. */
public final class StatementMemory implements AutoCloseable {
  /** The budget's consumer for the page directories of tables with a primary key. */
  public static final String DIRECTORY_CONSUMER = "page_directories";

  /** The leader holds the rows, and their encoding or their copies in the followers' sockets. */
  private static final int ROW_COPY_COUNT = 2;

  /** What a small server needs for its caches, and for the buffers of reads from disk. */
  private static final long WORKING_BYTES = 128 << 20;

  private final Budget budget;
  private final Reservation reservation;
  private final long limitBytes;
  private final long displaceablePageBytes;

  public StatementMemory(Budget budget, LogLimits limits) {
    this.budget = budget;
    displaceablePageBytes = limits.keyedTableBytes() / 2;
    reservation = budget.createReservation("statements");
    limitBytes = budget.getCapacityBytes() - limits.getBlockCacheBytes() - limits.keyedTableBytes();
  }

  /** Reserves what it takes to log {@code encodedBytes} of rows. */
  public void reserveRows(long encodedBytes) {
    reserveBytes(ROW_COPY_COUNT * encodedBytes);
  }

  /**
   * Fails with 53200 if the statement could never fit, and with 57P03, which clients retry, if
   * other statements hold the memory. A negative {@code byteCount} releases.
   */
  public void reserveBytes(long byteCount) {
    checkLimit(byteCount, limitBytes);
    if (!reservation.tryReserveBytes(byteCount)) {
      long directoryBytes = budget.getUsedBytesByConsumer().getOrDefault(DIRECTORY_CONSUMER, 0L);
      checkLimit(byteCount, limitBytes + displaceablePageBytes - directoryBytes);
      throw new TermflowException(
          SqlState.CANNOT_CONNECT_NOW,
          "concurrent statements fill the log server's " + (limitBytes >> 20) + " MiB for writes");
    }
  }

  private void checkLimit(long byteCount, long maxBytes) {
    if (reservation.getReservedBytes() + byteCount > maxBytes) {
      throw new TermflowException(
          SqlState.OUT_OF_MEMORY,
          "statement exceeds its memory limit of "
              + (maxBytes >> 20)
              + " MiB on the log server; split it into statements of fewer rows");
    }
  }

  /** Returns the limit for one kind of data that statements add and that cannot be evicted. */
  public static long getRetainedLimitBytes(Budget budget) {
    long capacityBytes = budget.getCapacityBytes();
    return Math.clamp(capacityBytes - WORKING_BYTES, capacityBytes / 5, capacityBytes / 5 * 2);
  }

  /** Fails with 53200 if {@code byteCount} exceeds {@link #getRetainedLimitBytes}. */
  public void checkRetainedBytes(long byteCount, String description, String remedy) {
    if (byteCount > getRetainedLimitBytes(budget)) {
      throw new TermflowException(
          SqlState.OUT_OF_MEMORY,
          "%s exceed their memory limit of %d MiB on the log server; %s, or raise its --memory"
              .formatted(description, getRetainedLimitBytes(budget) >> 20, remedy));
    }
  }

  @Override
  public void close() {
    reservation.close();
  }
}
