package io.termflow.benchmark.history;

import io.termflow.cli.cluster.Waiting;
import java.time.Duration;
import java.time.Instant;

/** The time base of a run: every recorded time is in nanoseconds since {@code start}. */
public record LoadClock(Instant start, long startNanos) {
  public static LoadClock startAfter(Duration delay) {
    return new LoadClock(Instant.now().plus(delay), System.nanoTime() + delay.toNanos());
  }

  public long getNanos() {
    return System.nanoTime() - startNanos;
  }

  public void sleepUntil(long nanos) {
    Waiting.sleepUntil(startNanos + nanos);
  }
}
