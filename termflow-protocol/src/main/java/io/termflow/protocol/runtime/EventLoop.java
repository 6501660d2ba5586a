package io.termflow.protocol.runtime;

import io.termflow.core.TermflowException;
import io.termflow.protocol.model.Address;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A thread with its clock and network. A component belongs to one loop, and all of its callbacks
 * and futures complete there, so it needs no locks and runs unchanged in the simulator. Only {@link
 * #execute} and the clock may be called from other threads. An exception that escapes a callback
 * stops the node.
 */
public interface EventLoop extends Executor {
  /** A scheduled action. */
  interface Timer {
    void cancel();
  }

  /** Returns monotonic time, for timeouts and leases. It includes suspensions of the machine. */
  long getMonotonicMillis();

  /** Returns microseconds since 1970, for now(); it can jump in either direction. */
  long getWallMicros();

  RandomGenerator getRandom();

  /** With a delay of 0, the action runs after pending network events have been handled. */
  Timer schedule(long delayMillis, Runnable action);

  /** Runs disk I/O on another thread. Operations may run concurrently and in any order. */
  <T> CompletableFuture<T> runBlocking(Callable<T> operation);

  /** Returns at once; messages sent before the connection is established are queued. */
  Connection connect(Address address, Connection.Handler handler);

  /**
   * Observes a future that completes on this loop. Unlike {@code whenComplete}, this does not
   * swallow an exception that a callback throws: it stops the node.
   */
  default <T> void observe(
      CompletableFuture<T> future,
      Consumer<? super T> onSuccess,
      Consumer<TermflowException> onFailure) {
    future.whenComplete(
        (result, failure) -> {
          try {
            if (failure == null) {
              onSuccess.accept(result);
            } else {
              onFailure.accept(TermflowException.from(failure));
            }
          } catch (RuntimeException | Error unexpected) {
            execute(
                () -> {
                  throw unexpected;
                });
          }
        });
  }

  /** Returns a future that completes on this loop after {@code delayMillis}. */
  default CompletableFuture<?> createDelay(long delayMillis) {
    CompletableFuture<Boolean> delay = new CompletableFuture<>();
    schedule(delayMillis, () -> delay.complete(true));
    return delay;
  }

  /** Runs {@code action} every {@code periodMillis} until the node stops. */
  default void scheduleRepeating(long periodMillis, Runnable action) {
    schedule(
        periodMillis,
        () -> {
          scheduleRepeating(periodMillis, action);
          action.run();
        });
  }
}
