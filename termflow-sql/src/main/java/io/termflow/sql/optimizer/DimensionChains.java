package io.termflow.sql.optimizer;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.JoinCondition;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanProperties;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.normalizer.Streams;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Joins a keyed table with another that it refers to before it joins a stream, so that only one
 * join stores the rows of the stream.
 */
public final class DimensionChains {
  private DimensionChains() {}

  public static LogicalPlan optimizePlan(LogicalPlan plan) {
    return Plans.rewriteNodes(plan, node -> node instanceof Join join ? moveLookup(join) : node);
  }

  private static LogicalPlan moveLookup(Join upper) {
    JoinCondition condition = JoinCondition.split(upper);
    if (!(upper.left() instanceof Join lower)
        || upper.kind() != JoinKind.INNER
        || lower.kind() != JoinKind.INNER
        || condition.equalities().isEmpty()
        || !Streams.readsOnlyKeyedTables(upper.right())
        || !PlanProperties.isUnique(upper.right(), condition.listRightKeys())) {
      return upper;
    }
    boolean isTableRight = Streams.readsOnlyKeyedTables(lower.right());
    LogicalPlan table = isTableRight ? lower.right() : lower.left();
    LogicalPlan stream = isTableRight ? lower.left() : lower.right();
    List<Expression> equalities = new ArrayList<>(Expressions.splitConjuncts(upper.condition()));
    equalities.removeAll(condition.residuals());
    BitSet tableIds = Columns.addIds(Columns.getOutputIds(table), upper.right().getColumns());
    if (!Streams.readsOnlyKeyedTables(table)
        || Streams.readsOnlyKeyedTables(stream)
        || !equalities.stream()
            .allMatch(
                equality ->
                    Failures.canEvaluateEarly(equality, tableIds)
                        && Failures.isSafeInside(equality, table))) {
      return upper;
    }
    return new Join(
        JoinKind.INNER,
        stream,
        new Join(JoinKind.INNER, table, upper.right(), Expressions.joinConjuncts(equalities)),
        Expressions.joinConjuncts(
            Lists.concatenate(List.of(lower.condition()), condition.residuals())));
  }
}
