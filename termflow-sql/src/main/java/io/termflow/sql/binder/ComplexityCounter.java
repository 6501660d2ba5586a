package io.termflow.sql.binder;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.parser.SqlLimits;

/** Refuses a statement whose bound form would be too large or too deep. */
final class ComplexityCounter {

  /** Bounds the work for constructs that are bound more than once, such as a WITH query. */
  private static final int MAX_NODE_COUNT = 500_000;

  /** Bounds the depth of a plan, which later phases traverse recursively. */
  private static final int MAX_JOIN_COUNT = 500;

  private int nodeCount;
  private int joinCount;
  private int depth;

  void countNodes(int count) {
    nodeCount += count;
    if (nodeCount > MAX_NODE_COUNT) {
      throw SqlLimits.createTooComplex(MAX_NODE_COUNT, "expressions and columns");
    }
  }

  /** Accounts for one more copy of {@code expression} in the result. */
  void countTree(Expression expression) {
    Expressions.visitNodes(expression, _ -> countNodes(1));
  }

  /**
   * Like {@link #countTree}, for an inlined function, whose depth the syntax tree does not bound.
   */
  void countInlinedTree(Expression expression) {
    countSubtree(expression, 1);
  }

  private void countSubtree(Expression expression, int level) {
    SqlLimits.checkDepth(level);
    countNodes(1);
    for (Expression argument : Expressions.getArguments(expression)) {
      countSubtree(argument, level + 1);
    }
  }

  void countJoin() {
    if (++joinCount > MAX_JOIN_COUNT) {
      throw SqlLimits.createTooComplex(MAX_JOIN_COUNT, "joins, subqueries and windows");
    }
  }

  /** Accounts for {@code levelCount} more levels of recursion, or fewer if it is negative. */
  void changeDepth(int levelCount) {
    depth += levelCount;
    SqlLimits.checkDepth(depth);
  }
}
