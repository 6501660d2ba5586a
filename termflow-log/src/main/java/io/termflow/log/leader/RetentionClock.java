package io.termflow.log.leader;

import io.termflow.protocol.message.CatalogMessage.Retention;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Checks the age of rows against the monotonic clock, so that no error of a wall clock makes them
 * expire early. It covers the rows of one term; all others are older than that term.
 */
final class RetentionClock {
  /** Rows were stamped {@code offsetMicros} ahead of the monotonic clock at {@code lastMillis}. */
  private record Stamp(long offsetMicros, long lastMillis) {}

  private static final long RESOLUTION_MICROS = 100_000;

  private final EventLoop loop;
  private final long termStartMillis;

  /** Both fields increase. An earlier stamp with a higher offset would never be the minimum. */
  private final Deque<Stamp> stamps = new ArrayDeque<>();

  RetentionClock(EventLoop loop) {
    this.loop = loop;
    termStartMillis = loop.getMonotonicMillis();
  }

  /** Records that rows get the time {@code timeMicros} now. */
  void recordStamp(long timeMicros) {
    long nowMillis = loop.getMonotonicMillis();
    long offsetMicros = timeMicros - nowMillis * 1000;
    long lowestMicros = offsetMicros;
    while (!stamps.isEmpty()
        && stamps.getLast().offsetMicros() > offsetMicros - RESOLUTION_MICROS) {
      lowestMicros = Math.min(lowestMicros, stamps.removeLast().offsetMicros());
    }
    stamps.add(new Stamp(lowestMicros, nowMillis));
  }

  /**
   * Returns the time before which rows are older than {@code retentionMillis}, which may be none.
   */
  long getCutoffMicros(Retention retention, long retentionMillis) {
    long nowMillis = loop.getMonotonicMillis();
    if (retentionMillis < 0
        || retentionMillis >= retention.timeMicros() / 1000
        || (!retention.isTimeConfirmed() && nowMillis - termStartMillis < retentionMillis)) {
      return Long.MIN_VALUE;
    }
    long nowMicros = retention.timeMicros();
    for (Stamp stamp : stamps) {
      if (nowMillis - stamp.lastMillis() < retentionMillis) {
        nowMicros = Math.min(nowMicros, nowMillis * 1000 + stamp.offsetMicros());
      }
    }
    return nowMicros - retentionMillis * 1000;
  }
}
