package io.termflow.frontend.changefeed;

import io.termflow.frontend.cluster.Cancellation;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An optional value that the first of several subscribers computes while the others wait. */
final class SharedValue<T> {
  private final Lock lock = new ReentrantLock();
  private @Nullable T value;
  private volatile boolean isComputed;

  /** If {@code computation} throws, the next caller runs its own. */
  @Nullable T computeOnce(Supplier<@Nullable T> computation, Cancellation cancellation) {
    if (!isComputed) {
      cancellation.acquireLock(lock);
      try {
        if (!isComputed) {
          value = computation.get();
          isComputed = true;
        }
      } finally {
        lock.unlock();
      }
    }
    return value;
  }
}
