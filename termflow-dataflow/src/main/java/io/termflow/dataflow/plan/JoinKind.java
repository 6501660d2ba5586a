package io.termflow.dataflow.plan;

/** Which rows a join emits. A left and a right row match if the join's condition is true. */
public enum JoinKind {
  INNER,
  LEFT,
  RIGHT,
  FULL,
  /** The left rows that have a match. */
  SEMI,
  /** The left rows that have no match. */
  ANTI,
  /** Every left row, followed by whether it has a match. */
  MARK;

  public boolean hasRightColumns() {
    return this == INNER || this == LEFT || this == RIGHT || this == FULL;
  }

  /** Returns whether a left row without a match is emitted. */
  public boolean isLeftPreserved() {
    return this == LEFT || this == FULL || this == ANTI || this == MARK;
  }

  /** Returns whether a right row without a match is emitted. */
  public boolean isRightPreserved() {
    return this == RIGHT || this == FULL;
  }

  /** Returns whether the result depends on which rows of that input have a match. */
  public boolean dependsOnMatches(boolean isLeft) {
    return isLeft ? isLeftPreserved() || this == SEMI : isRightPreserved();
  }
}
