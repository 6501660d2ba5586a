package io.termflow.protocol.runtime;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;

/**
 * When the coordinator leader moves a view that makes no progress; see
 * journal/failover-by-progress.md.
 *
 * @param lateMillis the least age of an open barrier from which its view's workers are probed
 * @param roundTripMillis the part of a probe's round trip that does not count as delay
 * @param suspicionMillis the accumulated delay, beyond that of other workers, from which a worker
 *     is degraded
 * @param linkTimeoutMillis for how long two responsive workers may fail to reach each other
 * @param avoidanceMillis for how long a degraded worker gets no tasks and checkpoint copies
 */
public record FailoverSettings(
    int lateMillis,
    int roundTripMillis,
    int suspicionMillis,
    int linkTimeoutMillis,
    int avoidanceMillis) {
  public static final FailoverSettings DEFAULT = new FailoverSettings(200, 50, 600, 1600, 60_000);

  private static final int MIN_MILLIS = 25;
  private static final int MAX_MILLIS = 3_600_000;

  public FailoverSettings {
    if (linkTimeoutMillis <= 4 * roundTripMillis) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "termflow.failover.link.timeout.ms is "
              + linkTimeoutMillis
              + ", but must exceed 4 times termflow.failover.round.trip.ms, which is "
              + roundTripMillis);
    }
  }

  /** Reads the system properties {@code termflow.failover.*.ms}. */
  public static FailoverSettings readProperties() {
    return new FailoverSettings(
        readMillis("late", DEFAULT.lateMillis),
        readMillis("round.trip", DEFAULT.roundTripMillis),
        readMillis("suspicion", DEFAULT.suspicionMillis),
        readMillis("link.timeout", DEFAULT.linkTimeoutMillis),
        readMillis("avoidance", DEFAULT.avoidanceMillis));
  }

  private static int readMillis(String name, int defaultMillis) {
    return SchedulingSettings.readInteger(
        "termflow.failover." + name + ".ms", defaultMillis, MIN_MILLIS, MAX_MILLIS);
  }
}
