package io.termflow.benchmark.fault;

/**
 * A measured value and its limit.
 *
 * @param isPerformance whether the value depends on the machine and the load; other criteria hold
 *     on any machine
 */
public record Criterion(
    String name,
    double value,
    String comparison,
    double limit,
    boolean isMet,
    boolean isPerformance) {
  public static Criterion createMaximum(String name, double value, double limit) {
    return new Criterion(name, value, "<=", limit, value <= limit, true);
  }

  public static Criterion createMinimum(String name, double value, double limit) {
    return new Criterion(name, value, ">=", limit, value >= limit, true);
  }

  /** Creates the criterion that something never happens, on any machine. */
  public static Criterion createInvariant(String name, long occurrenceCount) {
    return new Criterion(name, (double) occurrenceCount, "<=", 0, occurrenceCount == 0, false);
  }
}
