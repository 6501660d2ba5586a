package io.termflow.benchmark.history;

import java.util.List;

/** All rows of a view at one epoch, kept to be checked after the run. */
public record Sample(String view, Kind kind, Epoch epoch, List<Object[]> rows) {
  /** Why the epoch was sampled, in the order in which samples are checked. */
  public enum Kind {
    AFTER_RESET,
    FINAL,
    RANDOM
  }
}
