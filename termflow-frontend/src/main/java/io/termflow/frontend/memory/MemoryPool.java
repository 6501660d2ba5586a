package io.termflow.frontend.memory;

import io.termflow.client.read.MemoryAccount;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.budget.Budget;
import io.termflow.core.budget.CancellationScope;
import io.termflow.core.budget.TemporaryMemory;
import io.termflow.formats.InputLimits;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The part of a frontend's memory budget that statements and sessions hold. It is thread-safe. */
public final class MemoryPool {
  private static final String CONSUMER = "statements";

  public static final int WRITTEN_ROW_COPY_COUNT = InputLimits.WRITTEN_ROW_COPY_COUNT;

  private final Budget budget;

  /** Creates a pool with a budget of its own. */
  public MemoryPool(long capacityBytes) {
    this(Budget.createMemoryBudget("the frontend", capacityBytes));
  }

  public MemoryPool(Budget budget) {
    this.budget = budget;
  }

  public Reservation createReservation() {
    return createReservation(() -> {});
  }

  /** {@code cancellationCheck} throws to end a step. */
  public Reservation createReservation(Runnable cancellationCheck) {
    return new Reservation(CONSUMER, cancellationCheck);
  }

  /** For what a session keeps between statements; {@link #getUsedBytes} excludes it. */
  public Reservation createSessionReservation() {
    return new Reservation("prepared_statements", () -> {});
  }

  /** Returns the memory for {@code sqlLength} characters of SQL with their syntax tree and plan. */
  public static long estimateStatementBytes(int sqlLength) {
    // The limit on tokens bounds the tree of a longer text.
    return 4L * sqlLength + 64L * Math.min(sqlLength, 1 << 20);
  }

  public long getUsedBytes() {
    return budget.getUsedBytesByConsumer().getOrDefault(CONSUMER, 0L);
  }

  /** The share of one statement, portal or transaction: at most half of the budget. */
  public final class Reservation implements MemoryAccount, AutoCloseable {
    private final io.termflow.core.budget.Reservation share;

    private final Runnable cancellationCheck;

    /** Completes when no abandoned request refers to the reserved memory. */
    private CompletableFuture<?> abandonedRequests = CompletableFuture.completedFuture(null);

    private Reservation(String consumer, Runnable cancellationCheck) {
      this.cancellationCheck = cancellationCheck;
      share = budget.createReservation(consumer);
    }

    /**
     * Adds {@code byteCount}, which is negative to release memory. A refusal changes nothing, and
     * neither does a call after {@link #close}.
     */
    @Override
    public void reserveBytes(long byteCount) {
      if (byteCount == 0) {
        return;
      }
      synchronized (this) {
        long reservedBytes = share.getReservedBytes();
        if (byteCount > 0 && reservedBytes + byteCount > getLimitBytes()) {
          throw new TermflowException(
              SqlState.OUT_OF_MEMORY,
              "statement exceeds its memory limit of "
                  + (getLimitBytes() >> 20)
                  + " MiB on the frontend; write fewer rows at once, add a filter or LIMIT, or create a materialized view");
        }
        // An abandoned read can release its rows after releaseAll.
        share.reserveBytes(Math.max(byteCount, -reservedBytes));
      }
    }

    /** Reserves what it takes to hold {@code rows} and to send them to the log. */
    public void reserveWrittenRows(Batch rows) {
      reserveBytes(WRITTEN_ROW_COPY_COUNT * rows.estimateBytes());
    }

    /**
     * Runs {@code step}, which a cancellation can end, and holds the memory of its intermediate
     * values meanwhile.
     */
    public <T extends @Nullable Object> T runStep(Supplier<T> step) {
      return CancellationScope.<T>runComputation(
          cancellationCheck, () -> TemporaryMemory.runStep(this::reserveBytes, step));
    }

    /** Delays the effect of {@link #close} until {@code request} has ended. */
    public synchronized void retainUntil(CompletableFuture<?> request) {
      abandonedRequests = CompletableFuture.allOf(abandonedRequests, request);
    }

    @Override
    public synchronized void close() {
      if (abandonedRequests.isDone()) {
        share.close();
      } else {
        var _ = abandonedRequests.whenComplete((_, _) -> close());
      }
    }

    public long getLimitBytes() {
      return budget.getCapacityBytes() / 2;
    }

    public long getReservedBytes() {
      return share.getReservedBytes();
    }

    public synchronized void releaseAll() {
      share.setReservedBytes(0);
    }
  }
}
