package io.termflow.core.budget;

/**
 * One consumer's part of a {@link Budget}. It is thread-safe. Once closed, it holds nothing and
 * grants every request, so a callback that outlives its owner cannot leak.
 */
public final class Reservation implements AutoCloseable {
  private final Budget budget;
  private final String consumer;

  // Changed only under the monitor of budget.
  private volatile long reservedBytes;
  private boolean isClosed;

  Reservation(Budget budget, String consumer) {
    this.budget = budget;
    this.consumer = consumer;
  }

  /**
   * Adds {@code byteCount} if it fits after the budget's reclaimers have run, and otherwise changes
   * nothing. A negative {@code byteCount} releases, and always succeeds.
   */
  public boolean tryReserveBytes(long byteCount) {
    return tryReserveFreeBytes(byteCount)
        || (budget.ensureAvailableBytes(byteCount) && tryReserveFreeBytes(byteCount));
  }

  /** Like {@link #tryReserveBytes}, but runs no reclaimer: for caches and other optional data. */
  public boolean tryReserveFreeBytes(long byteCount) {
    synchronized (budget) {
      if (!isClosed && byteCount > 0 && byteCount > budget.getAvailableBytes()) {
        return false;
      }
      setReservedBytes(reservedBytes + byteCount);
      return true;
    }
  }

  /** Like {@link #tryReserveBytes}, but throws SQLSTATE 53200 (memory) or 53100 (disk). */
  public void reserveBytes(long byteCount) {
    if (!tryReserveBytes(byteCount)) {
      throw budget.createExhaustionError(consumer, byteCount);
    }
  }

  public void releaseBytes(long byteCount) {
    synchronized (budget) {
      setReservedBytes(reservedBytes - byteCount);
    }
  }

  /** Records the measured size of what is already allocated, even if it exceeds the budget. */
  public void setReservedBytes(long byteCount) {
    synchronized (budget) {
      if (isClosed || byteCount == reservedBytes) {
        return;
      }
      if (byteCount < 0) {
        throw new IllegalStateException("reservation for " + consumer + " would be " + byteCount);
      }
      budget.addUsedBytes(consumer, byteCount - reservedBytes);
      reservedBytes = byteCount;
    }
  }

  public long getReservedBytes() {
    return reservedBytes;
  }

  @Override
  public void close() {
    synchronized (budget) {
      setReservedBytes(0);
      isClosed = true;
    }
  }
}
