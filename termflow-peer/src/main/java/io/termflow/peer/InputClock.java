package io.termflow.peer;

import io.termflow.cli.cluster.Waiting;
import io.termflow.peer.events.Counters;
import java.time.Duration;

/** Advances the clock that releases input to Flink's sources, until it is closed. */
final class InputClock implements AutoCloseable {
  private static final double RAMP_SPEED = 0.1;

  private final Thread thread;
  private volatile boolean isClosed;

  /**
   * Starts at {@code firstNanos} and stops at {@code lastNanos}. During {@code ramp} it runs at a
   * tenth of real time, because a cold JVM at the full rate starves its compiler threads.
   */
  InputClock(Counters counters, long firstNanos, long lastNanos, Duration ramp) {
    long startNanos = System.nanoTime();
    thread =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  while (!isClosed) {
                    long elapsedNanos = System.nanoTime() - startNanos;
                    long rampNanos = Math.min(elapsedNanos, ramp.toNanos());
                    counters.setClockNanos(
                        Math.min(
                            lastNanos,
                            firstNanos
                                + (long) (rampNanos * RAMP_SPEED)
                                + elapsedNanos
                                - rampNanos));
                    Waiting.sleepFor(Duration.ofMillis(5));
                  }
                });
  }

  @Override
  public void close() {
    isClosed = true;
    Waiting.waitUntil(Duration.ofSeconds(10), Duration.ofMillis(1), () -> !thread.isAlive());
  }
}
