package io.termflow.sql.optimizer;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.sql.ast.WindowNode.BoundKind;
import io.termflow.sql.ast.WindowNode.Exclusion;
import io.termflow.sql.ast.WindowNode.Unit;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Window;
import io.termflow.sql.logical.WindowFunction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Replaces the aggregates of a window over whole partitions by a join with their groups. A change
 * then updates one group, and a filter on the result becomes the condition of that join.
 */
final class PartitionAggregates {
  /** The rewrite copies the input, so nested windows would multiply the size of the plan. */
  private static final int MAX_COPIED_NODE_COUNT = 32;

  private final PlannerContext context;

  PartitionAggregates(PlannerContext context) {
    this.context = context;
  }

  LogicalPlan optimizePlan(LogicalPlan plan) {
    return switch (plan) {
      case Window window -> rewriteWindow(window, Expressions.TRUE);
      case LogicalPlan.Filter(Window window, Expression predicate) ->
          rewriteWindow(window, predicate);
      default -> Plans.mapInputs(plan, this::optimizePlan);
    };
  }

  private LogicalPlan rewriteWindow(Window window, Expression predicate) {
    List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
    List<WindowFunction> remaining = new ArrayList<>(window.functions());
    List<AggregateFunction> functions =
        Lists.mapList(
            Lists.extractItems(
                remaining,
                function ->
                    coversPartition(function.frame(), window)
                        && PartialAggregation.isMergeable(toAggregate(function))),
            PartitionAggregates::toAggregate);
    LogicalPlan input = TieBreaking.makeDeterministic(window.input());
    LogicalPlan copy = skipWindows(input, Columns.collectIds(Plans.getExpressions(window)));
    if (functions.isEmpty()
        || Plans.countNodes(copy) > MAX_COPIED_NODE_COUNT
        || dependsOnArrivalOrder(copy)) {
      return Plans.addFilter(Plans.mapInputs(window, this::optimizePlan), conjuncts);
    }
    List<Assignment> keys = Lists.mapList(window.partitionKeys(), context::createAssignment);
    List<Expression> residuals =
        conjuncts.stream().takeWhile(conjunct -> !Expressions.containsNow(conjunct)).toList();
    return Plans.addFilter(
        new Join(
            JoinKind.INNER,
            optimizePlan(
                remaining.isEmpty()
                    ? input
                    : new Window(
                        input,
                        window.partitionKeys(),
                        window.order(),
                        remaining,
                        window.tieBreakers())),
            new Aggregate(optimizePlan(copy), keys, functions),
            Expressions.joinConjuncts(
                Lists.concatenate(
                    EquiCondition.createNotDistinct(
                        window.partitionKeys(), Assignment.getColumns(keys)),
                    residuals))),
        conjuncts.subList(residuals.size(), conjuncts.size()));
  }

  /** Returns a plan with the same values of the columns {@code ids}, without earlier windows. */
  private static LogicalPlan skipWindows(LogicalPlan plan, BitSet ids) {
    if (plan instanceof Window
        || (plan instanceof LogicalPlan.Project project
            && project.assignments().stream()
                .allMatch(
                    output ->
                        !ids.get(output.column().index())
                            || output.column().equals(output.expression())))) {
      LogicalPlan input = Plans.getInputs(plan).getFirst();
      if (Columns.containsAll(Columns.getOutputIds(input), ids)) {
        return skipWindows(input, ids);
      }
    }
    return plan;
  }

  /** Returns whether two copies of {@code plan} can round or concatenate differently. */
  private static boolean dependsOnArrivalOrder(LogicalPlan plan) {
    return (plan instanceof Aggregate aggregate
            && aggregate.functions().stream()
                .anyMatch(
                    call ->
                        call.name().endsWith("_agg")
                            || (call.name().equals("sum")
                                && ValueOrder.of(call.column().type()) == ValueOrder.FLOAT)))
        || Plans.getInputs(plan).stream().anyMatch(PartitionAggregates::dependsOnArrivalOrder);
  }

  private static boolean coversPartition(WindowFunction.Frame frame, Window window) {
    boolean areAllPeers = window.order().isEmpty() && frame.unit() != Unit.ROWS;
    return frame.exclusion() == Exclusion.NO_OTHERS
        && Stream.of(frame.start(), frame.end())
            .allMatch(
                bound ->
                    bound.offset() == null
                        && (areAllPeers || bound.kind() != BoundKind.CURRENT_ROW));
  }

  private static AggregateFunction toAggregate(WindowFunction function) {
    return new AggregateFunction(function.column(), function.name(), function.arguments());
  }
}
