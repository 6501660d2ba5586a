package io.termflow.frontend.cluster;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.CancellationScope;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Ends the running statement of one connection, on a cancel request or a timeout. */
public final class Cancellation {
  private static final long LOCK_POLL_MILLIS = 500;

  private volatile boolean isRequested;
  private volatile @Nullable CompletableFuture<?> awaitedFuture;
  private long timeoutMillis;
  private long startNanos;

  /** Discards earlier requests. {@code timeoutMillis} is 0 for no timeout. */
  public void beginStatement(long timeoutMillis) {
    this.timeoutMillis = timeoutMillis;
    startNanos = System.nanoTime();
    isRequested = false;
  }

  /** May be called from any thread. */
  public void requestCancel() {
    isRequested = true;
    CompletableFuture<?> future = awaitedFuture;
    if (future != null) {
      future.completeExceptionally(createCanceled("user request"));
    }
  }

  public void throwIfCanceled() {
    if (isRequested) {
      throw createCanceled("user request");
    }
    if (timeoutMillis > 0 && getRemainingMillis() <= 0) {
      throw createCanceled("statement timeout");
    }
  }

  /** Runs {@code computation}, in which the planner and the functions notice the cancellation. */
  public <T extends @Nullable Object> T runComputation(Supplier<T> computation) {
    return CancellationScope.runComputation(this::throwIfCanceled, computation);
  }

  /** Blocks until {@code future} completes or the statement is canceled. */
  public <T> T await(CompletableFuture<T> future) {
    awaitedFuture = future;
    try {
      throwIfCanceled();
      return timeoutMillis > 0
          ? future.get(getRemainingMillis(), TimeUnit.MILLISECONDS)
          : future.get();
    } catch (TimeoutException timeout) {
      throw createCanceled("statement timeout");
    } catch (ExecutionException | InterruptedException failure) {
      throw TermflowException.from(failure);
    } finally {
      awaitedFuture = null;
    }
  }

  /** Blocks until it holds {@code lock} or the statement is canceled. */
  public void acquireLock(Lock lock) {
    try {
      while (!lock.tryLock(LOCK_POLL_MILLIS, TimeUnit.MILLISECONDS)) {
        throwIfCanceled();
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw TermflowException.from(interruption);
    }
  }

  private long getRemainingMillis() {
    return timeoutMillis - (System.nanoTime() - startNanos) / 1_000_000;
  }

  private static TermflowException createCanceled(String cause) {
    return new TermflowException(SqlState.QUERY_CANCELED, "canceling statement due to " + cause);
  }
}
