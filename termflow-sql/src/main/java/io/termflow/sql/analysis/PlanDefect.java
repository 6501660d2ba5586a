package io.termflow.sql.analysis;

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
  TEXT_MATCHING(3, "a regular expression or initcap can have matched other characters"),
  ASCII_CLASSES(3, "a class or word boundary of a regular expression has matched only ASCII"),
  MIXED_GREEDINESS(
      3, "a regular expression with greedy and non-greedy quantifiers has chosen other matches"),
  SIMILAR_BRACKET(3, "SIMILAR TO ends a bracket expression at a leading ]"),
  REAL_DIGITS(3, "to_char can show more than 6 digits of a real"),
  LAST_BIT(3, "a power, logarithm or trigonometric function of doubles can differ in its last bit"),

  ZONE_HISTORY(3, "a time before 1970 can have had the offset of another zone"),
  RARE_ARGUMENT(
      3,
      "to_char, to_timestamp or a json path operator can differ for a rare template or an empty path"),
  PADDED_ELEMENTS(3, "ANY or ALL over an array of char does not ignore trailing spaces"),
  CATALOG_TYPE_RANGE(3, "a cast to name or \"char\" can exceed the range of that type"),
  SHARED_CONSTANT_KEY(
      3, "a constant of the select list can be NULL in the grouping sets that lack an equal key"),
  SHIFTED_NULLIF(3, "nullif moves a local time that the time zone skips"),
  NARROWED_DEFAULT(3, "lag or lead converts its default to the column's scale or length"),
  NARROWED_ELEMENTS(3, "ANY or ALL converts the elements of an array to real or char"),
  UNPAIRED_SET_TYPES(
      3, "a chain of set operations converts its first inputs directly to a later type"),
  ROUNDED_STATISTICS(3, "a variance or regression rounds its arguments to 15 digits"),
  STALE_WINDOW_PREFIX(3, "identical rows can have the rank or running total of an expired row"),
  SKIPPED_ROW_RANKED(3, Effect.FAILING_ROWS, "a skipped row can displace other rows from a top-N"),
  SKIPPED_ROW_COUNTED(
      3, Effect.FAILING_ROWS, "a skipped row can count in some aggregates of its group"),
  SKIPPED_OVERFLOW(
      3,
      Effect.OVERFLOWING_ROWS,
      "a row that is skipped for an overflow can still affect other rows"),
  DISTINCT_ON_ELEMENTS(3, "DISTINCT ON keeps only one row of a set-returning function"),
  UNION_WITHOUT_COLUMNS(
      3, "UNION or DISTINCT without columns has a row although its input has none"),
  PERCENTILE_OF_ABSENT_KEY(
      3, "a percentile takes its fraction from a key that its grouping set lacks"),
  NULL_EXTREME(3, "a comparison with the NULL maximum or minimum of an empty subquery loses rows"),
  ROUNDED_NOW(3, "a predicate on a rounded now() changes up to a second early or late"),
  GROUPING_SET_TIES(3, "each grouping set can choose other rows among ties"),
  CORRELATED_COPIES(
      3, "two floating-point sums of the same rows can differ where the query compares them"),
  IGNORED_ELEMENT_ORDER(3, "LIMIT, a window or an aggregate ignores the order of an array"),
  OPPOSITE_OFFSET(3, "SET TIME ZONE INTERVAL can have given the time zone the opposite sign"),
  UNRECORDED_REBUILD(
      3, "a view on views can lack rows if it was rebuilt during a change of leader"),
  KEY_MATCHED_BY_VALUE(
      4, "an expression that equals a key of grouping sets can be NULL in the wrong sets"),
  CATALOG_TYPE_CONVERSION(
      4, "a cast to or from oid, \"char\" or an array of name does not convert the value"),
  HYPERBOLIC_LAST_BIT(4, "a cube root or hyperbolic function can differ in its last bit"),
  TYPE_MODIFIER(4, "format_type can show a modifier that the type lacks"),
  NEEDLESS_SKIP(
      3,
      Effect.FAILING_ROWS,
      "a row can be skipped for a subquery or window argument whose value it does not use"),
  NEEDLESS_EVALUATION(
      3,
      Effect.FAILING_ROWS,
      "an expression can fail on a row for which PostgreSQL does not evaluate it"),
  NEEDLESS_OVERFLOW(
      3,
      Effect.LATENT,
      "an expiry, or an expression that PostgreSQL does not evaluate, can overflow");

  /** The errors of the rows that currently fail in a view. */
  public enum RowErrors {
    NONE,
    WITHOUT_OVERFLOW,
    WITH_OVERFLOW
  }

  /** When the rows of a view with the defect can differ from those of a new view. */
  private enum Effect {
    WRONG_ROWS,
    /** Only while the view skips a failing row. */
    FAILING_ROWS,
    /** Only while the view skips a row for an overflow. */
    OVERFLOWING_ROWS,
    /** Only by a reported overflow. Most plans have it, so it needs no replacement until then. */
    LATENT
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

  public boolean needsReplacement(RowErrors errors) {
    return effect != Effect.LATENT || errors == RowErrors.WITH_OVERFLOW;
  }

  /** Returns false if a view with this defect keeps serving reads while it is not replaced. */
  public boolean preventsReads(RowErrors skippedErrors) {
    return switch (effect) {
      case WRONG_ROWS -> true;
      case FAILING_ROWS -> skippedErrors != RowErrors.NONE;
      case OVERFLOWING_ROWS -> skippedErrors == RowErrors.WITH_OVERFLOW;
      case LATENT -> false;
    };
  }

  /** Returns whether a plan without this defect equals one with it, and only its rows differ. */
  public boolean isInEvaluation() {
    return this == TEXT_MATCHING
        || this == ASCII_CLASSES
        || this == MIXED_GREEDINESS
        || this == ZONE_HISTORY
        || this == TYPE_MODIFIER
        || this == OPPOSITE_OFFSET
        || this == UNRECORDED_REBUILD;
  }

  public boolean isPresentIn(int plannerVersion) {
    return plannerVersion < correctedVersion;
  }
}
