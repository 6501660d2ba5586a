package io.termflow.sql.normalizer;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.EquiCondition;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PartialAggregation;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.ast.WindowNode.BoundKind;
import io.termflow.sql.ast.WindowNode.Exclusion;
import io.termflow.sql.ast.WindowNode.Unit;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Window;
import io.termflow.sql.logical.OrderKey;
import io.termflow.sql.logical.WindowFunction;
import io.termflow.sql.physical.WindowPlanner;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Replaces the aggregates and the first and last values of whole window partitions by a join with
 * their groups. A change then updates one group, and a filter on the result becomes the condition
 * of that join.
 */
public final class PartitionAggregates {
  /** The rewrite copies the input, so nested windows would multiply the size of the plan. */
  private static final int MAX_COPIED_NODE_COUNT = 32;

  private static final String FIRST_VALUE = "first_value";
  private static final String LAST_VALUE = "last_value";

  private final PlannerContext context;

  public PartitionAggregates(PlannerContext context) {
    this.context = context;
  }

  public LogicalPlan optimizePlan(LogicalPlan plan) {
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
      case Aggregate distinct when distinct.functions().isEmpty() && !distinct.keys().isEmpty() ->
          new Aggregate(
              removeDuplicates(
                  distinct.input(), Columns.collectIds(Plans.getExpressions(distinct))),
              distinct.keys(),
              List.of());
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

  /** Only the set of values of {@code ids} counts, so a partition joins each of them once. */
  private LogicalPlan removeDuplicates(LogicalPlan plan, BitSet ids) {
    return switch (plan) {
      case LogicalPlan.Project project -> {
        List<Assignment> outputs =
            project.assignments().stream()
                .filter(output -> ids.get(output.column().index()))
                .toList();
        yield new LogicalPlan.Project(
            removeDuplicates(
                project.input(),
                Columns.collectIds(Lists.mapList(outputs, Assignment::expression))),
            outputs);
      }
      case Window window ->
          rewriteWindow(
              window,
              new ArrayList<>(),
              rows -> selectDistinct(rows, Columns.addIds(ids, window.partitionKeys())));
      default -> optimizePlan(plan);
    };
  }

  private static LogicalPlan selectDistinct(LogicalPlan rows, BitSet ids) {
    List<Column> columns =
        rows.getColumns().stream().filter(column -> ids.get(column.index())).toList();
    return rows instanceof Window
            || columns.isEmpty()
            || !columns.stream().allMatch(column -> ValueOrder.isCanonical(column.type()))
        ? rows
        : new Aggregate(rows, Assignment.createIdentities(columns), List.of());
  }

  /** Applies {@code topN} to {@code plan}; before a join, if it reads none of the aggregates. */
  private LogicalPlan limitRows(LogicalPlan plan, LogicalPlan.TopN topN) {
    BitSet ids = Columns.collectIds(Plans.getExpressions(topN));
    if (plan instanceof Window window
        && Columns.containsAll(Columns.getOutputIds(window.input()), ids)) {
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
    LogicalPlan input = TieBreaking.makeDeterministic(window.input(), context::isUsed);
    LogicalPlan copy = skipWindows(input, Columns.collectIds(Plans.getExpressions(window)));
    // Another function of the window could break ties differently.
    List<WindowFunction> endValues =
        remaining.stream()
                .allMatch(
                    function ->
                        readsPartitionEnd(function, window) && !hasLazyArgument(function, window))
            ? List.copyOf(remaining)
            : List.of();
    remaining = endValues.isEmpty() ? remaining : List.of();
    if ((functions.isEmpty() && endValues.isEmpty())
        || Plans.countNodes(copy) > MAX_COPIED_NODE_COUNT
        || dependsOnArrivalOrder(copy)) {
      return Plans.addFilter(limiter.apply(Plans.mapInputs(window, this::optimizePlan)), conjuncts);
    }
    List<Expression> operands = listEagerOperands(window);
    input = Failures.dropFailingRows(input, operands, context);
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
    LogicalPlan partitions = optimizePlan(Failures.dropFailingRows(copy, operands, context));
    for (String name : List.of(FIRST_VALUE, LAST_VALUE)) {
      if (endValues.stream().anyMatch(function -> function.name().equals(name))) {
        rows =
            joinPartitions(
                rows, window, keys -> selectEndValues(partitions, window, keys, endValues, name));
      }
    }
    if (!functions.isEmpty()) {
      rows = joinPartitions(rows, window, keys -> new Aggregate(partitions, keys, functions));
    }
    Join join = (Join) rows;
    List<Expression> residuals =
        conjuncts.stream().takeWhile(conjunct -> !Expressions.containsNow(conjunct)).toList();
    return Plans.addFilter(
        new Join(
            JoinKind.INNER,
            join.left(),
            join.right(),
            Expressions.joinConjuncts(
                Lists.concatenate(Expressions.splitConjuncts(join.condition()), residuals))),
        conjuncts.subList(residuals.size(), conjuncts.size()));
  }

  /** Returns what the window operator evaluates on each input row. */
  private static List<Expression> listEagerOperands(Window window) {
    return Plans.getExpressions(
        new Window(
            window.input(),
            window.partitionKeys(),
            window.order(),
            window.functions().stream().filter(call -> !hasLazyArgument(call, window)).toList(),
            window.tieBreakers()));
  }

  private static boolean hasLazyArgument(WindowFunction function, Window window) {
    return WindowPlanner.VALUE_FUNCTIONS.contains(function.name())
        && function.arguments().stream()
            .anyMatch(argument -> Failures.hasPartialFunctionInside(argument, window.input()));
  }

  /** {@code createGroups} returns a plan with one row per partition, and the given key columns. */
  private Join joinPartitions(
      LogicalPlan rows, Window window, Function<List<Assignment>, LogicalPlan> createGroups) {
    List<Assignment> keys = Lists.mapList(window.partitionKeys(), context::createAssignment);
    return new Join(
        JoinKind.INNER,
        rows,
        createGroups.apply(keys),
        Expressions.joinConjuncts(
            EquiCondition.createNotDistinct(window.partitionKeys(), Assignment.getColumns(keys))));
  }

  /**
   * Computes the {@code endValues} called {@code name}. Both ends use one total order of all
   * values.
   */
  private static LogicalPlan selectEndValues(
      LogicalPlan input,
      Window window,
      List<Assignment> keys,
      List<WindowFunction> endValues,
      String name) {
    boolean isReversed = name.equals(LAST_VALUE);
    List<OrderKey> order = new ArrayList<>(Lists.concatenate(window.order(), window.tieBreakers()));
    List<Assignment> outputs = new ArrayList<>(keys);
    for (WindowFunction function : endValues) {
      Expression value = function.arguments().getFirst();
      if (order.stream().noneMatch(key -> key.expression().equals(value))) {
        order.add(new OrderKey(value, false, false));
      }
      if (function.name().equals(name)) {
        outputs.add(new Assignment(function.column(), value));
      }
    }
    order.replaceAll(
        key ->
            new OrderKey(
                key.expression(),
                key.isDescending() != isReversed,
                key.areNullsFirst() != isReversed));
    return new LogicalPlan.Project(
        new LogicalPlan.TopN(input, window.partitionKeys(), order, 0, 1, null), outputs);
  }

  /** Returns whether every row of a partition gets the value of its first, or of its last row. */
  private static boolean readsPartitionEnd(WindowFunction function, Window window) {
    return function.name().equals(FIRST_VALUE)
        ? coversPartition(function.frame(), window)
            || function.frame().equals(WindowFunction.Frame.DEFAULT)
        : function.name().equals(LAST_VALUE) && coversPartition(function.frame(), window);
  }

  /** Returns a plan with the same values of the columns {@code ids}, without earlier windows. */
  private static LogicalPlan skipWindows(LogicalPlan plan, BitSet ids) {
    return passesColumns(plan, ids) ? skipWindows(Plans.getInputs(plan).getFirst(), ids) : plan;
  }

  /**
   * Returns whether {@code plan} has the rows of its input, with the same values of {@code ids}.
   */
  private static boolean passesColumns(LogicalPlan plan, BitSet ids) {
    return ((plan instanceof Window window
                && Plans.getExpressions(window).stream()
                    .allMatch(operand -> Failures.isSafeInside(operand, window.input())))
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
