package io.termflow.sql.optimizer;

/** A corrected planner defect that gives wrong rows in the plans that older code has stored. */
public enum PlanDefect {
  SHARED_SUBQUERY_RESULT(
      1, "a subquery does not distinguish equal values such as '1 month' and '30 days'"),
  SET_OPERATION_REPRESENTATION(
      1,
      "INTERSECT or EXCEPT ALL can return an equal value of its right input, such as 1.0 for 1.00"),
  VARIANCE_SCALE(1, "a variance or standard deviation can have the wrong number of decimal digits"),
  ROUNDED_INTERVAL_SUM(2, "a sum of intervals over a join can lose microseconds"),
  DIFFERENT_COPIES(
      2,
      "two evaluations of one floating-point sum or string_agg can differ where the query compares them"),
  IGNORED_RETRACTIONS(2, "the first rank of an inequality join can count a row more than once");

  private final int correctedVersion;
  private final String description;

  PlanDefect(int correctedVersion, String description) {
    this.correctedVersion = correctedVersion;
    this.description = description;
  }

  public String getDescription() {
    return description;
  }

  boolean isPresentIn(int plannerVersion) {
    return plannerVersion < correctedVersion;
  }
}
