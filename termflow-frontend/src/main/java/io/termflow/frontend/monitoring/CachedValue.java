package io.termflow.frontend.monitoring;

import io.termflow.core.TermflowException;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares one computation, or its failure, among the callers of an interval, which bounds the load
 * on the cluster.
 */
final class CachedValue<T> {
  private final long lifetimeNanos;
  private final Supplier<T> computation;
  private @Nullable Supplier<T> outcome;
  private long computedNanos;

  CachedValue(Duration lifetime, Supplier<T> computation) {
    lifetimeNanos = lifetime.toNanos();
    this.computation = computation;
  }

  synchronized T getValue() {
    if (outcome == null || System.nanoTime() - computedNanos >= lifetimeNanos) {
      try {
        T value = computation.get();
        outcome = () -> value;
      } catch (TermflowException failure) {
        outcome =
            () -> {
              throw failure;
            };
      }
      computedNanos = System.nanoTime();
    }
    return outcome.get();
  }
}
