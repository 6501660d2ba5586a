package io.termflow.protocol.model;

/** What is known about the cluster's time at one instant. */
public record TimeBounds(long earliestMicros, long latestMicros) {
  /** As {@code latestMicros}: the hosts have not agreed on the time yet. */
  public static final long UNBOUNDED = Long.MAX_VALUE / 2;

  public static final TimeBounds NONE = new TimeBounds(0, UNBOUNDED);
}
