package io.termflow.sql.optimizer;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.EquiCondition;
import io.termflow.sql.analysis.JoinCondition;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanProperties;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.normalizer.Streams;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Evaluates the condition between a stream and a moving total, such as an average, once per
 * distinct value of the stream's operands instead of once per row. The stream then joins the values
 * that qualify, so a change of the total reaches only the rows whose value enters or leaves that
 * set.
 */
public final class OperandDomains {
  private final PlannerContext context;

  public OperandDomains(PlannerContext context) {
    this.context = context;
  }

  public LogicalPlan optimizePlan(LogicalPlan plan) {
    return Plans.rewriteNodes(
        plan,
        node -> {
          if (!(node instanceof Join join) || join.kind().isRightPreserved()) {
            return node;
          }
          Join oriented =
              join.kind() == JoinKind.INNER && Streams.isStream(join.right())
                  ? new Join(JoinKind.INNER, join.right(), join.left(), join.condition())
                  : join;
          return comparesWithTotal(oriented) ? joinDomain(oriented) : node;
        });
  }

  private static boolean comparesWithTotal(Join join) {
    JoinCondition condition = JoinCondition.split(join);
    List<Column> operands = listLeftColumns(join, condition.residuals());
    return Streams.isStream(join.left())
        && !operands.isEmpty()
        && operands.stream()
            .allMatch(
                column -> column.type().isLong() && LowerAggregate.hasFewValues(column.type()))
        && listLeftColumns(join, condition.listLeftKeys()).stream()
            .allMatch(column -> ValueOrder.isCanonical(column.type()))
        && !Expressions.containsNow(join.condition())
        && hasMovingTotal(join.right())
        && PlanProperties.isUnique(join.right(), condition.listRightKeys());
  }

  /** Unlike an extreme, a total changes with every row. */
  private static boolean hasMovingTotal(LogicalPlan plan) {
    return (plan instanceof Aggregate aggregate
            && !Streams.readsOnlyKeyedTables(aggregate)
            && aggregate.functions().stream()
                .anyMatch(call -> !Set.of("min", "max").contains(call.name())))
        || Plans.getInputs(plan).stream().anyMatch(OperandDomains::hasMovingTotal);
  }

  private LogicalPlan joinDomain(Join join) {
    List<Column> columns = listLeftColumns(join, List.of(join.condition()));
    List<Assignment> keys = Lists.mapList(columns, context::createAssignment);
    List<Column> values = Assignment.getColumns(keys);
    LogicalPlan qualifyingValues =
        new Join(
            JoinKind.INNER,
            new Aggregate(join.left(), keys, List.of()),
            join.right(),
            Columns.createSubstitution(columns, values).apply(join.condition()));
    return new Join(
        join.kind(),
        join.left(),
        qualifyingValues,
        Expressions.joinConjuncts(EquiCondition.createNotDistinct(columns, values)),
        join.markColumn());
  }

  private static List<Column> listLeftColumns(Join join, List<Expression> expressions) {
    BitSet ids = Columns.collectIds(expressions);
    return join.left().getColumns().stream()
        .filter(column -> ids.get(column.index()))
        .distinct()
        .toList();
  }
}
