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
  LOG_FREEZE;

  /** Returns the name on the command line and in reports. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Returns whether the fault hits a coordinator or log server, and so needs replicas. */
  public boolean needsReplicas() {
    return compareTo(COORDINATOR_KILL) >= 0;
  }

  /** Returns whether the fault is one kill or silent failure, which an operator can cause. */
  public boolean isSingleLoss() {
    return this == KILL || this == FREEZE || needsReplicas();
  }

  @Override
  public String toString() {
    return getName();
  }
}
