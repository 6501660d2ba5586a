package io.termflow.connector.postgres.source;

import java.util.NavigableMap;
import java.util.TreeMap;

/** Converts a position in the server's log to the time up to which it covers every transaction. */
final class LogEndSamples {
  private static final long MIN_INTERVAL_MICROS = 100_000;

  /** By the end of the log, the latest wall time before which the log had no later transaction. */
  private final NavigableMap<Long, Long> sampleMicros = new TreeMap<>();

  void addSample(long endLsn, long wallMicros) {
    if (sampleMicros.isEmpty()
        || wallMicros - sampleMicros.lastEntry().getValue() >= MIN_INTERVAL_MICROS) {
      sampleMicros.put(endLsn, wallMicros);
    }
  }

  /** Removes the samples up to {@code lsn}, and returns the latest of their times, or 0. */
  long takeFreshMicros(long lsn) {
    NavigableMap<Long, Long> covered = sampleMicros.headMap(lsn, true);
    long freshMicros = covered.isEmpty() ? 0 : covered.lastEntry().getValue();
    covered.clear();
    return freshMicros;
  }
}
