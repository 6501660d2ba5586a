package io.termflow.sql.analysis;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.logical.LogicalPlan;
import org.jspecify.annotations.Nullable;

/**
 * The evaluated OFFSET and LIMIT of a query.
 *
 * @param limit -1 for no limit
 */
public record RowLimit(long offset, long limit) {
  /** No result has this many rows, and the sum of two such counts does not overflow. */
  private static final long MAX_ROW_COUNT = Long.MAX_VALUE / 4;

  public static RowLimit evaluate(LogicalPlan.Sort sort, PlannerContext context) {
    return new RowLimit(
        Math.max(0, evaluateCount(sort.offset(), "OFFSET", context)),
        evaluateCount(sort.limit(), "LIMIT", context));
  }

  private static long evaluateCount(
      @Nullable Expression count, String clause, PlannerContext context) {
    Value value = count == null ? Value.NULL : context.evaluateConstant(count, clause);
    if (value.isNull()) {
      return -1;
    }
    if (value.getLong() < 0) {
      throw new TermflowException(
          clause.equals("LIMIT")
              ? SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE
              : SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE,
          clause + " must not be negative, but is " + value.getLong());
    }
    return Math.min(value.getLong(), MAX_ROW_COUNT);
  }
}
