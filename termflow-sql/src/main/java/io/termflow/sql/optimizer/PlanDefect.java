package io.termflow.sql.optimizer;

/** A corrected defect that remains in the plans, or in the state, that older code has stored. */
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
  IGNORED_RETRACTIONS(2, "the first rank of an inequality join can count a row more than once"),
  STALE_WINDOW_PREFIX(
      3, Effect.UNLIKELY, "identical rows can have the rank or running total of an expired row");

  /** When the rows of a view with the defect can differ from those of a new view. */
  private enum Effect {
    WRONG_ROWS,
    /** Only if an expression fails on a row, which suspends the view unless it skips such rows. */
    FAILING_ROWS,
    /** Only after a rare sequence of inputs, or in a choice that SQL leaves open. */
    UNLIKELY
  }

  private final int correctedVersion;
  private final Effect effect;
  private final String description;

  PlanDefect(int correctedVersion, String description) {
    this(correctedVersion, Effect.WRONG_ROWS, description);
  }

  PlanDefect(int correctedVersion, Effect effect, String description) {
    this.correctedVersion = correctedVersion;
    this.effect = effect;
    this.description = description;
  }

  public String getDescription() {
    return description;
  }

  /** Returns false if a view with this defect keeps serving reads while it is not replaced. */
  public boolean preventsReads(boolean skipsFailingRows) {
    return effect == Effect.WRONG_ROWS || (effect == Effect.FAILING_ROWS && skipsFailingRows);
  }

  boolean isPresentIn(int plannerVersion) {
    return plannerVersion < correctedVersion;
  }
}
