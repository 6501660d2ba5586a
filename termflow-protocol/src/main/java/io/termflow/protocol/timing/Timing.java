package io.termflow.protocol.timing;

import java.util.Locale;

/**
 * A duration that a system property can set. Durations on which correctness depends, such as leases
 * and pins, are fixed constants instead.
 */
public sealed interface Timing permits CoordinatorTiming, WorkerTiming {
  String PROPERTY_PREFIX = "termflow.timing.";

  String name();

  long getMillis();

  default String getPropertyName() {
    return PROPERTY_PREFIX + name().toLowerCase(Locale.ROOT).replace('_', '.') + ".ms";
  }
}
