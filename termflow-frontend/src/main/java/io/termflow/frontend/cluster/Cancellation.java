package io.termflow.frontend.cluster;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.CancellationScope;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends the running statement of one connection, on a cancel request or a timeout, or when its
 * client disconnects during a wait.
 */
public final class Cancellation {
  private static final long POLL_MILLIS = 200;

  /** Thousands of subscribers wait at all times, and their writes also detect a closed socket. */
  private static final long STREAM_POLL_MILLIS = 1000;

  private static final long TIME_SLICE_NANOS = 10_000_000;

  private final BooleanSupplier disconnectCheck;
  private volatile boolean isRequested;
  private volatile @Nullable String terminationReason;
  private volatile @Nullable CompletableFuture<?> awaitedFuture;
  private @Nullable CompletableFuture<?> precondition;
  private long timeoutMillis;
  private long startNanos;
  private long lastCheckNanos = System.nanoTime();
  private long lastYieldNanos = lastCheckNanos;
  private boolean isClientDisconnected;

  /** For work that has no client, or that must outlast its client. */
  public Cancellation() {
    this(() -> false);
  }

  /** The waiting thread calls {@code disconnectCheck} every {@link #POLL_MILLIS}. */
  public Cancellation(BooleanSupplier disconnectCheck) {
    this.disconnectCheck = disconnectCheck;
  }

  public boolean isClientDisconnected() {
    return isClientDisconnected;
  }

  /** Discards earlier requests. {@code timeoutMillis} is 0 for no timeout. */
  public void beginStatement(long timeoutMillis) {
    this.timeoutMillis = timeoutMillis;
    startNanos = System.nanoTime();
    lastCheckNanos = startNanos;
    lastYieldNanos = startNanos;
    isRequested = false;
  }

  /** Gives the commit of a batch the timeout of a statement. It keeps a request. */
  public void restartTimeout() {
    startNanos = System.nanoTime();
  }

  /** May be called from any thread. */
  public void requestCancel() {
    isRequested = true;
    CompletableFuture<?> future = awaitedFuture;
    if (future != null) {
      future.completeExceptionally(createCanceled("user request"));
    }
  }

  /** Cancels this statement and every later one. May be called from any thread. */
  public void requestTermination(String reason) {
    terminationReason = reason;
    requestCancel();
  }

  /** Returns the error with which the session has to end, or null. */
  public @Nullable TermflowException findTermination() {
    String reason = terminationReason;
    return reason == null ? null : new TermflowException(SqlState.ADMIN_SHUTDOWN, reason);
  }

  /** Reports a request that {@link #beginStatement} would discard. Ignores the timeout. */
  public void throwIfRequested() {
    if (isRequested || terminationReason != null) {
      throw createCanceled("user request");
    }
  }

  public void throwIfCanceled() {
    throwIfRequested();
    if (isClientDisconnected) {
      throw createCanceled("a closed connection");
    }
    if (timeoutMillis > 0 && getRemainingMillis() <= 0) {
      throw createCanceled("statement timeout");
    }
    if (precondition != null && precondition.isCompletedExceptionally()) {
      throw TermflowException.from(precondition.exceptionNow());
    }
    yieldIfDue();
  }

  /**
   * A virtual thread is not preempted. Parking lets all others run, whereas Thread.yield can prefer
   * those of the same carrier thread.
   */
  private void yieldIfDue() {
    if (Thread.currentThread().isVirtual()
        && System.nanoTime() - lastYieldNanos > TIME_SLICE_NANOS) {
      LockSupport.parkNanos(1);
      lastYieldNanos = System.nanoTime();
    }
  }

  /** Runs {@code computation}, in which the planner and the functions notice the cancellation. */
  public <T extends @Nullable Object> T runComputation(Supplier<T> computation) {
    return CancellationScope.runComputation(this::throwIfCanceled, computation);
  }

  /**
   * Returns the result of {@code operation} once {@code newPrecondition} has succeeded. Its failure
   * ends the operation like a cancellation. Each {@link #await} of the operation also waits for it,
   * so the thread parks once for both.
   */
  public <T> T runWithPrecondition(CompletableFuture<?> newPrecondition, Supplier<T> operation) {
    T result;
    precondition = newPrecondition;
    try {
      result = operation.get();
    } finally {
      precondition = null;
    }
    await(newPrecondition);
    return result;
  }

  /** Blocks until {@code future} completes or the statement is canceled. */
  public <T> T await(CompletableFuture<T> future) {
    return await(
        precondition == null ? future : precondition.thenCompose(_ -> future), POLL_MILLIS);
  }

  /** Like {@link #await}, after a write to the client. {@code future} is left running. */
  public <T> T awaitInStream(CompletableFuture<T> future) {
    lastCheckNanos = System.nanoTime();
    return await(future.copy(), STREAM_POLL_MILLIS);
  }

  private <T> T await(CompletableFuture<T> future, long pollMillis) {
    awaitedFuture = future;
    try {
      while (true) {
        if (!future.isDone()) {
          // The thread is about to park.
          lastYieldNanos = System.nanoTime();
        }
        checkWaitingStatement();
        try {
          return future.get(
              timeoutMillis > 0 ? Math.min(pollMillis, getRemainingMillis()) : pollMillis,
              TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          // The next iteration reports an expired statement timeout.
        }
      }
    } catch (ExecutionException | InterruptedException failure) {
      throw TermflowException.from(failure);
    } finally {
      awaitedFuture = null;
      lastYieldNanos = System.nanoTime();
    }
  }

  /**
   * Like {@link #await}, but the timeout starts now, and {@code future} is left running. This is
   * for work that can be deferred beyond the end of its statement.
   */
  public <T> T awaitDeferred(CompletableFuture<T> future) {
    long statementStartNanos = startNanos;
    restartTimeout();
    try {
      return await(future.copy());
    } finally {
      startNanos = statementStartNanos;
    }
  }

  /** Blocks until it holds {@code lock} or the statement is canceled. */
  public void acquireLock(Lock lock) {
    try {
      while (!lock.tryLock(POLL_MILLIS, TimeUnit.MILLISECONDS)) {
        checkWaitingStatement();
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw TermflowException.from(interruption);
    }
  }

  private void checkWaitingStatement() {
    if (!isClientDisconnected && (System.nanoTime() - lastCheckNanos) / 1_000_000 >= POLL_MILLIS) {
      lastCheckNanos = System.nanoTime();
      isClientDisconnected = disconnectCheck.getAsBoolean();
    }
    throwIfCanceled();
  }

  private long getRemainingMillis() {
    return timeoutMillis - (System.nanoTime() - startNanos) / 1_000_000;
  }

  private static TermflowException createCanceled(String cause) {
    return new TermflowException(SqlState.QUERY_CANCELED, "canceling statement due to " + cause);
  }
}
