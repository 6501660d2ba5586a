package io.termflow.dataflow.state;

/**
 * Selects the sizes at which an operator or a table changes its algorithm. No result depends on
 * them. Tests set the system property {@code termflow.smallThresholds}, so that a few rows cross
 * all of them.
 */
public final class Thresholds {
  public static final boolean ARE_SMALL = Boolean.getBoolean("termflow.smallThresholds");

  private Thresholds() {}

  public static int selectValue(int defaultValue, int smallValue) {
    return ARE_SMALL ? smallValue : defaultValue;
  }
}
