package io.termflow.frontend.memory;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.read.MemoryAccount;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory that the statements of all connections hold together. It is thread-safe. */
public final class MemoryPool {
  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryPool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public Reservation createReservation() {
    return new Reservation();
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** The share of one statement, portal or transaction: at most half of the pool. */
  public final class Reservation implements MemoryAccount, AutoCloseable {
    private long reservedBytes;
    private boolean isClosed;

    private Reservation() {}

    /** Adds {@code byteCount}, which is negative to release memory. Has no effect once closed. */
    @Override
    public synchronized void reserveBytes(long byteCount) {
      if (isClosed) {
        return;
      }
      reservedBytes += byteCount;
      long totalBytes = usedBytes.addAndGet(byteCount);
      if (byteCount > 0 && reservedBytes > getLimitBytes()) {
        throw new TermflowException(
            SqlState.OUT_OF_MEMORY,
            "statement exceeds its memory limit of "
                + (capacityBytes >> 21)
                + " MiB on the frontend; add a filter or LIMIT, or create a materialized view");
      }
      if (byteCount > 0 && totalBytes > capacityBytes) {
        throw new TermflowException(
            SqlState.OUT_OF_MEMORY,
            "concurrent statements exceed the frontend's memory limit of "
                + (capacityBytes >> 20)
                + " MiB");
      }
    }

    @Override
    public synchronized void close() {
      releaseAll();
      isClosed = true;
    }

    public long getLimitBytes() {
      return capacityBytes / 2;
    }

    public synchronized long getReservedBytes() {
      return reservedBytes;
    }

    public synchronized void releaseAll() {
      reserveBytes(-reservedBytes);
    }
  }
}
