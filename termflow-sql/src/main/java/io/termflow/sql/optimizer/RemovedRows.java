package io.termflow.sql.optimizer;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.Scan;
import java.util.Set;
import java.util.function.Predicate;

/** Decides whether the result of a view shows that the rows that retention removed have expired. */
public final class RemovedRows {
  private static final Set<TypeKind> TIME_KINDS =
      Set.of(TypeKind.TIMESTAMPTZ, TypeKind.TIMESTAMP, TypeKind.DATE);

  private RemovedRows() {}

  /**
   * Returns whether a removed row of a table can affect a later result of {@code query} without
   * affecting the one at {@code nowMicros}, as below a threshold or in a join.
   *
   * @param retentionMicros the age of the removed rows; negative if it is unknown
   */
  public static boolean canBeHidden(
      LogicalPlan query, String timeZone, long tableId, long retentionMicros, long nowMicros) {
    PlannerContext context = PlannerContext.create(query, timeZone);
    boolean showsAllRows = showsAllRows(query, context);
    Expression removedTime =
        new Literal(Value.of(nowMicros - retentionMicros), DataType.TIMESTAMPTZ);
    // A window that excludes a time just before now() is one on future times, such as due dates.
    Expression recentTime = new Literal(Value.of(nowMicros - 1), DataType.TIMESTAMPTZ);
    return !hasWindows(
        Planner.optimizePlan(query, context, /* isOneOff= */ false),
        tableId,
        conjunct ->
            TemporalBounds.solvePredicate(conjunct, context) instanceof TemporalBounds bounds
                && bounds.expiry() instanceof Expression expiry
                && (showsAllRows
                    || (hasExpired(expiry, removedTime, nowMicros, context)
                        && !hasExpired(expiry, recentTime, nowMicros, context))));
  }

  private static boolean hasExpired(
      Expression expiry, Expression rowTime, long nowMicros, PlannerContext context) {
    return !Expressions.containsNode(
            expiry, node -> node instanceof Column && !TIME_KINDS.contains(node.type().kind()))
        && context.foldConstants(
                Expressions.substituteColumns(
                    expiry, column -> context.resolver().resolveCast(rowTime, column.type())))
            instanceof Literal(Value.LongValue(long expiryMicros), _)
        && expiryMicros <= nowMicros;
  }

  /** Returns whether each scan of the table is below a conjunct that satisfies {@code isWindow}. */
  private static boolean hasWindows(
      LogicalPlan plan, long tableId, Predicate<Expression> isWindow) {
    if (plan instanceof Scan scan) {
      return scan.relationId() != tableId;
    }
    return (plan instanceof Filter filter
            && Streams.isStream(filter)
            && Expressions.splitConjuncts(filter.predicate()).stream().anyMatch(isWindow))
        || Plans.getInputs(plan).stream().allMatch(input -> hasWindows(input, tableId, isWindow));
  }

  /** Returns whether a bound plan returns the rows of a stream, or their counts or sums. */
  private static boolean showsAllRows(LogicalPlan plan, PlannerContext context) {
    return switch (plan) {
      case LogicalPlan _ when Streams.isStream(plan) -> true;
      case Project project ->
          Plans.getExpressions(project).stream().allMatch(Column.class::isInstance)
              && showsAllRows(project.input(), context);
      case Aggregate aggregate ->
          Streams.isStream(aggregate.input())
              && !aggregate.functions().isEmpty()
              && aggregate.functions().stream().allMatch(call -> context.isUsed(call.column()))
              && (aggregate.functions().stream()
                      .anyMatch(
                          call ->
                              call.arguments().isEmpty()
                                  && call.filter() == null
                                  && isAdditive(call))
                  || aggregate.functions().stream().allMatch(RemovedRows::isAdditive));
      default -> false;
    };
  }

  private static boolean isAdditive(AggregateFunction call) {
    return Set.of("count", "sum").contains(call.name()) && !call.isDistinct();
  }
}
