package io.termflow.log.limits;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;

/** What one write statement has reserved from the log server's budget. It is thread-safe. */
public final class StatementMemory implements AutoCloseable {
  /** The leader holds the rows, and their encoding or their copies in the followers' sockets. */
  private static final int ROW_COPY_COUNT = 2;

  /** The budget's consumer for the outcomes of the producers' latest writes. */
  public static final String STORED_OUTCOMES = "stored_outcomes";

  private final Reservation reservation;
  private final long limitBytes;
  private final long outcomeBytes;

  public StatementMemory(Budget budget, LogLimits limits) {
    reservation = budget.createReservation("statements");
    outcomeBytes = budget.getUsedBytes(STORED_OUTCOMES);
    limitBytes =
        budget.getCapacityBytes()
            - limits.getBlockCacheBytes()
            - limits.keyedTableBytes()
            - outcomeBytes;
  }

  /** Returns the most memory that stored outcomes may take from the statements: half of it. */
  public long getMaxOutcomeBytes() {
    return (limitBytes + outcomeBytes) / 2;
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
    if (reservation.getReservedBytes() + byteCount > limitBytes) {
      throw new TermflowException(
          SqlState.OUT_OF_MEMORY,
          "statement exceeds its memory limit of "
              + (Math.max(0, limitBytes) >> 20)
              + " MiB on the log server; "
              + (outcomeBytes > limitBytes
                  ? "the row counts of the producers' latest batches take "
                      + (outcomeBytes >> 20)
                      + " MiB, so drop a table with many producers, or raise the server's --memory"
                  : "split it into statements of fewer rows"));
    }
    if (!reservation.tryReserveBytes(byteCount)) {
      throw new TermflowException(
          SqlState.CANNOT_CONNECT_NOW,
          "concurrent statements fill the log server's " + (limitBytes >> 20) + " MiB for writes");
    }
  }

  /** Releases everything, between the pieces of a statement. */
  public void releaseBytes() {
    reservation.setReservedBytes(0);
  }

  @Override
  public void close() {
    reservation.close();
  }
}
