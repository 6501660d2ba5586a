package io.termflow.benchmark.fault;

import java.util.Locale;

/** A kind of fault. docs/benchmark.md describes each one and its criteria. */
public enum Scenario {
  KILL,
  FREEZE,
  STORM,
  OVERLAP,
  STALL,
  CATCH_UP,
  SLOW,
  COORDINATOR_KILL,
  COORDINATOR_FREEZE,
  LOG_KILL,
  LOG_FREEZE,
  LOSS,
  LEADER_LOSS,
  DEGRADED,
  PLANNED;

  /** Returns the name on the command line and in reports. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Returns whether the fault hits a coordinator or log server, and so needs replicas. */
  public boolean needsReplicas() {
    return compareTo(COORDINATOR_KILL) >= 0 && isInjectable();
  }

  /** Returns false if only an operator can cause the fault. */
  public boolean isInjectable() {
    return compareTo(LOSS) < 0;
  }

  @Override
  public String toString() {
    return getName();
  }
}
