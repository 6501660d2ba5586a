package io.termflow.frontend.changefeed;

import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * A result for which thousands of threads wait. It wakes a few at a time, so that another client's
 * statement does not queue behind all of them. Thread-safe.
 */
final class PacedResult<T> {
  /** See journal/shared-subscriptions.md. */
  private static final int WAKE_COUNT = 16;

  /** A waiter that is slow to resume delays the others by at most this. */
  private static final long RESUME_TIMEOUT_MILLIS = 5;

  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final Queue<CompletableFuture<Boolean>> waiters = new ConcurrentLinkedQueue<>();
  private final Semaphore resumptions = new Semaphore(2 * WAKE_COUNT);

  boolean isDone() {
    return result.isDone();
  }

  T await(Cancellation cancellation) {
    CompletableFuture<Boolean> wakeUp = new CompletableFuture<>();
    waiters.add(wakeUp);
    try {
      if (!result.isDone()) {
        cancellation.awaitInStream(wakeUp);
      }
    } finally {
      resumptions.release();
    }
    try {
      return result.join();
    } catch (CompletionException failure) {
      throw TermflowException.from(failure);
    }
  }

  /** Blocks until it has woken all waiters. */
  void complete(T value) {
    result.complete(value);
    wakeWaiters();
  }

  void fail(Throwable failure) {
    result.completeExceptionally(failure);
    wakeWaiters();
  }

  private void wakeWaiters() {
    int wokenCount = 0;
    for (CompletableFuture<Boolean> waiter; (waiter = waiters.poll()) != null; wokenCount++) {
      if (wokenCount % WAKE_COUNT == 0) {
        awaitResumptions();
      }
      waiter.complete(true);
    }
  }

  private void awaitResumptions() {
    try {
      var _ = resumptions.tryAcquire(WAKE_COUNT, RESUME_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }
}
