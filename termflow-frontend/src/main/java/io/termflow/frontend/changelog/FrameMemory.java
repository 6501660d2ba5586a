package io.termflow.frontend.changelog;

import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import io.termflow.frontend.cluster.Cancellation;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The memory for the one write that a reader of a change log holds. A target or client can keep it
 * for any time, so sinks and subscribers have separate shares of the budget, for ordinary writes
 * and for those of wide rows.
 */
public final class FrameMemory implements AutoCloseable {
  /** A fetch is held as a response and as frames, and one frame also as rows. */
  private static final int FETCH_COPY_COUNT = 3;

  /** A frame of one row is also copied into a buffer, a record and the connector's client. */
  private static final int WIDE_ROW_COPY_COUNT = 6;

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int POLLS_PER_REPORT = 100;
  private static final Object SHARE_LOCK = new Object();

  private final Budget budget;
  private final ChangeLogMemory limits;
  private final String consumer;
  private final Runnable reportWait;
  private @Nullable Reservation reservation;
  private int copyCount;
  private boolean isRetrying;

  /**
   * {@code reportWait} runs every 5 s while the other readers of {@code consumer} hold its share.
   */
  public FrameMemory(Budget budget, String consumer, Runnable reportWait) {
    this.budget = budget;
    this.consumer = consumer;
    this.reportWait = reportWait;
    limits = new ChangeLogMemory(budget);
  }

  /** The readers whose targets have failed have a share of their own too. */
  public void setRetrying(boolean isRetrying) {
    this.isRetrying = isRetrying;
  }

  /** Releases the previous write, and waits for the memory of the one at {@code offset}. */
  void reserveWrite(long offset, RecorderPosition position, Cancellation cancellation) {
    close();
    boolean isWide = offset < position.largeWrites().endOffset();
    long writeBytes = isWide ? position.largeWrites().maxBytes() : limits.getWriteBytes();
    limits.checkFrameBytes(writeBytes - 2 * limits.getWriteBytes());
    copyCount = isWide ? WIDE_ROW_COPY_COUNT : FETCH_COPY_COUNT;
    long shareBytes = budget.getCapacityBytes() / (isWide ? 2 : 4);
    String share = consumer + (isWide ? "_wide" : isRetrying ? "_retried" : "");
    for (int pollCount = 1;
        !tryReserveBytes(share, Math.min(copyCount * writeBytes, shareBytes), shareBytes);
        pollCount++) {
      cancellation.throwIfCanceled();
      if (pollCount % POLLS_PER_REPORT == 0) {
        reportWait.run();
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  private boolean tryReserveBytes(String share, long byteCount, long shareBytes) {
    if (budget.getUsedBytes(share) + byteCount > shareBytes
        || !budget.ensureAvailableBytes(byteCount)) {
      return false;
    }
    synchronized (SHARE_LOCK) {
      reservation = budget.createReservation(share);
      return budget.getUsedBytes(share) + byteCount <= shareBytes
          && reservation.tryReserveFreeBytes(byteCount);
    }
  }

  /** Most writes are much smaller than their limit. */
  void shrinkTo(long fetchedBytes) {
    if (reservation != null) {
      reservation.setReservedBytes(
          Math.min(reservation.getReservedBytes(), copyCount * fetchedBytes));
    }
  }

  @Override
  public void close() {
    if (reservation != null) {
      reservation.close();
      reservation = null;
    }
  }
}
