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
import java.util.function.UnaryOperator;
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
      case Window window -> rewriteWindow(window, new ArrayList<>(), UnaryOperator.identity());
      case LogicalPlan.Filter(Window window, Expression predicate) -> {
        List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(predicate));
        yield rewriteWindow(
            window,
            conjuncts,
            rows ->
                rows instanceof Window ranks && !ranks.functions().equals(window.functions())
                    ? RankLimits.limitWindow(ranks, conjuncts)
                    : rows);
      }
      case LogicalPlan.TopN topN -> limitRows(topN.input(), topN);
      default -> Plans.mapInputs(plan, this::optimizePlan);
    };
  }

  /** Returns the calls of {@code window} that the rewrite can move to an aggregate. */
  static List<AggregateFunction> listAggregates(Window window) {
    return window.functions().stream()
        .filter(function -> coversPartition(function.frame(), window))
        .map(PartitionAggregates::toAggregate)
        .filter(PartialAggregation::isMergeable)
        .toList();
  }

  /** Applies {@code topN} to {@code plan}; before a join, if it reads none of the aggregates. */
  private LogicalPlan limitRows(LogicalPlan plan, LogicalPlan.TopN topN) {
    BitSet ids = Columns.collectIds(Plans.getExpressions(topN));
    if (plan instanceof Window window && passesColumns(window, ids)) {
      return rewriteWindow(window, new ArrayList<>(), rows -> Plans.mapInputs(topN, _ -> rows));
    }
    if (plan instanceof LogicalPlan.Project(Window window, List<Assignment> assignments)
        && passesColumns(plan, ids)) {
      return new LogicalPlan.Project(
          limitRows(window, topN),
          Lists.concatenate(
              assignments,
              Assignment.createIdentities(
                  topN.rowNumber() == null ? List.of() : List.of(topN.rowNumber()))));
    }
    return Plans.mapInputs(topN, _ -> optimizePlan(plan));
  }

  /**
   * {@code limiter} selects rows of its argument, and removes the {@code conjuncts} that it
   * applies.
   */
  private LogicalPlan rewriteWindow(
      Window window, List<Expression> conjuncts, UnaryOperator<LogicalPlan> limiter) {
    List<AggregateFunction> functions = listAggregates(window);
    List<WindowFunction> remaining =
        window.functions().stream()
            .filter(function -> !functions.contains(toAggregate(function)))
            .toList();
    LogicalPlan input = TieBreaking.makeDeterministic(window.input());
    LogicalPlan copy = skipWindows(input, Columns.collectIds(Plans.getExpressions(window)));
    if (functions.isEmpty()
        || Plans.countNodes(copy) > MAX_COPIED_NODE_COUNT
        || dependsOnArrivalOrder(copy)) {
      return Plans.addFilter(limiter.apply(Plans.mapInputs(window, this::optimizePlan)), conjuncts);
    }
    LogicalPlan rows =
        limiter.apply(
            optimizePlan(
                remaining.isEmpty()
                    ? input
                    : new Window(
                        input,
                        window.partitionKeys(),
                        window.order(),
                        remaining,
                        window.tieBreakers())));
    List<Assignment> keys = Lists.mapList(window.partitionKeys(), context::createAssignment);
    List<Expression> residuals =
        conjuncts.stream().takeWhile(conjunct -> !Expressions.containsNow(conjunct)).toList();
    return Plans.addFilter(
        new Join(
            JoinKind.INNER,
            rows,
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
    return passesColumns(plan, ids) ? skipWindows(Plans.getInputs(plan).getFirst(), ids) : plan;
  }

  /**
   * Returns whether {@code plan} has the rows of its input, with the same values of {@code ids}.
   */
  private static boolean passesColumns(LogicalPlan plan, BitSet ids) {
    return (plan instanceof Window
            || (plan instanceof LogicalPlan.Project project
                && project.assignments().stream()
                    .allMatch(
                        output ->
                            !ids.get(output.column().index())
                                || output.column().equals(output.expression()))))
        && Columns.containsAll(Columns.getOutputIds(Plans.getInputs(plan).getFirst()), ids);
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
