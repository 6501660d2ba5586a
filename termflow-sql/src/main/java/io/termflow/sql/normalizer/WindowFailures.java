package io.termflow.sql.normalizer;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.value.DateTimes;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PartialAggregation;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.analysis.TemporalBounds;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.TopN;
import io.termflow.sql.logical.LogicalPlan.Union;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Plans one aggregate of {@link WindowedCalls}. It omits each row while that is inside the window
 * of another call that fails on it, so a skipped row counts in no call.
 */
final class WindowFailures {
  private static final Expression MIN_TIME =
      new Literal(Value.of(-DateTimes.INFINITE_MICROS), DataType.TIMESTAMPTZ);
  private static final Expression MAX_TIME =
      new Literal(Value.of(DateTimes.INFINITE_MICROS), DataType.TIMESTAMPTZ);

  /** A window of other calls, with those of their {@code operands} that can fail. */
  private record FallibleWindow(
      Expression predicate, TemporalBounds bounds, List<Expression> operands) {
    Expression createIsFailing() {
      return Failures.createIsFailing(operands);
    }
  }

  private final PlannerContext context;
  private final LogicalPlan input;
  private final List<Expression> ownWindow;
  private final List<FallibleWindow> windows = new ArrayList<>();

  WindowFailures(
      PlannerContext context,
      LogicalPlan input,
      List<Expression> ownWindow,
      Map<List<Expression>, List<AggregateFunction>> callsByWindow) {
    this.context = context;
    this.input = input;
    this.ownWindow = ownWindow;
    callsByWindow.forEach(this::addWindow);
  }

  /** Returns whether {@code conjunct} only delays rows for this class, and expires none. */
  static boolean isDelay(Expression conjunct) {
    return Expressions.isCall(conjunct, Expressions.GREATER_OR_EQUAL)
        && Expressions.getArguments(Expressions.getArguments(conjunct).getLast())
            .contains(MIN_TIME);
  }

  private void addWindow(List<Expression> window, List<AggregateFunction> calls) {
    List<Expression> operands =
        AggregateNormalizer.listOperands(calls, context).stream()
            .distinct()
            .filter(
                operand ->
                    !Expressions.containsNow(operand) && Failures.canFailInside(operand, input))
            .toList();
    if (window.equals(ownWindow) || operands.isEmpty()) {
      return;
    }
    TemporalBounds bounds =
        window.stream()
            .map(conjunct -> requireNonNull(TemporalBounds.solvePredicate(conjunct, context)))
            .reduce(new TemporalBounds(null, null), TemporalBounds::intersectBounds);
    windows.add(new FallibleWindow(Expressions.joinConjuncts(window), bounds, operands));
    if (operands.stream().anyMatch(operand -> Failures.hasPartialFunctionInside(operand, input))) {
      context.avoidedDefects().add(PlanDefect.SKIPPED_ROW_COUNTED);
    }
  }

  LogicalPlan normalizeAggregate(List<Assignment> keys, List<AggregateFunction> calls) {
    List<LogicalPlan> parts =
        Lists.mapList(
            windows.isEmpty() ? List.of(List.<Expression>of()) : listPartConditions(),
            conjuncts -> Plans.addFilter(input, Lists.concatenate(conjuncts, ownWindow)));
    LogicalPlan rows = parts.size() == 1 ? parts.getFirst() : createUnion(parts);
    LogicalPlan plan =
        new AggregateNormalizer(context).normalizeAggregate(new Aggregate(rows, keys, calls));
    return parts.size() == 1
        ? plan
        : Plans.rewriteNodes(
            plan,
            node ->
                node instanceof Aggregate aggregate
                        && skipFilters(aggregate.input()).equals(rows)
                        && aggregate.functions().stream().allMatch(PartialAggregation::isMergeable)
                    ? aggregateEachPart(aggregate, rows)
                    : node);
  }

  /**
   * Returns the conjuncts of disjoint parts of the rows that count. Rows that have left all windows
   * form an append-only part, and only failing rows are joined with the clock. If a failure is
   * known only above a join, all rows are delayed, so that the join stores none for longer than a
   * window.
   */
  private List<List<Expression>> listPartConditions() {
    boolean delaysAllRows = !windows.stream().allMatch(this::failsInStream);
    List<Expression> times = new ArrayList<>();
    for (FallibleWindow window : windows) {
      Expression expiry = Objects.requireNonNullElse(window.bounds().expiry(), MAX_TIME);
      times.add(
          delaysAllRows
              ? expiry
              : Expressions.createIf(
                  window.createIsFailing(), expiry, Expressions.createNull(expiry.type())));
    }
    times.add(MIN_TIME);
    Expression endTime = new Call(Expressions.GREATEST, times, DataType.TIMESTAMPTZ);
    Expression isDelayed = compareNow("<", endTime);
    List<List<Expression>> parts = new ArrayList<>();
    parts.add(List.of(compareNow(Expressions.GREATER_OR_EQUAL, endTime)));
    Expression isFailing =
        Expressions.joinDisjuncts(Lists.mapList(windows, FallibleWindow::createIsFailing));
    if (delaysAllRows) {
      parts.add(List.of(isDelayed, Expressions.createNot(isFailing)));
    }
    if ((delaysAllRows && windows.size() > 1)
        || windows.stream().anyMatch(window -> window.bounds().validFrom() != null)) {
      parts.add(
          Lists.concatenate(
              List.of(isFailing, isDelayed),
              Lists.mapList(
                  windows,
                  window ->
                      Expressions.createIf(
                          Expressions.joinConjuncts(
                              List.of(window.createIsFailing(), window.predicate())),
                          Expressions.FALSE,
                          Expressions.TRUE))));
    }
    Column time = findPaddedTime();
    if (time != null) {
      // This turns the outer join into an inner one, whose input the other conjuncts then reach.
      Expression hasTime = context.createCall("=", time, time);
      parts.replaceAll(conjuncts -> Lists.concatenate(List.of(hasTime), conjuncts));
      parts.add(List.of(Expressions.createIsNull(hasTime)));
    }
    return parts;
  }

  private static Expression compareNow(String comparison, Expression time) {
    return Expressions.createCall(comparison, DataType.BOOLEAN, new Expression.Now(), time);
  }

  private boolean failsInStream(FallibleWindow window) {
    return window.operands().stream().allMatch(operand -> Failures.failsOnlyAbove(operand, input))
        && listPath(
                Expressions.joinConjuncts(List.of(window.createIsFailing(), window.predicate())),
                input)
            .stream()
            .anyMatch(Streams::isStream);
  }

  /** Returns a column that an outer join pads, and whose NULL is outside all windows, or null. */
  private @Nullable Column findPaddedTime() {
    return input.getColumns().stream()
        .filter(
            column -> windows.stream().allMatch(window -> rejectsNull(window.predicate(), column)))
        .filter(this::isPadded)
        .findFirst()
        .orElse(null);
  }

  private static boolean rejectsNull(Expression predicate, Column column) {
    return Expressions.splitConjuncts(predicate).stream()
        .anyMatch(
            conjunct -> Columns.propagatesNulls(conjunct, Expressions.collectColumns(column)));
  }

  private boolean isPadded(Column column) {
    List<LogicalPlan> path = listPath(column, input);
    for (int index = 1; index < path.size(); index++) {
      if (path.get(index - 1) instanceof Join join
          && (path.get(index).equals(join.left())
              ? join.kind().isRightPreserved()
              : join.kind().isLeftPreserved())) {
        return true;
      }
    }
    return false;
  }

  /** Returns {@code plan} and the nodes below it that can compute {@code expression}. */
  private static List<LogicalPlan> listPath(Expression expression, LogicalPlan plan) {
    Expression inlined =
        plan instanceof Project project
            ? Columns.createInliner(project.assignments()).apply(expression)
            : expression;
    if ((plan instanceof Project || plan instanceof Join || isFilterOrFence(plan))
        && (inlined.equals(expression)
            || Columns.countNodes(expression) <= Columns.MAX_INLINED_NODE_COUNT)) {
      for (LogicalPlan source : Plans.getInputs(plan)) {
        if (Columns.readsOnly(inlined, Columns.getOutputIds(source))) {
          return Lists.concatenate(List.of(plan), listPath(inlined, source));
        }
      }
    }
    return List.of(plan);
  }

  private static boolean isFilterOrFence(LogicalPlan plan) {
    return plan instanceof Filter || (plan instanceof TopN topN && topN.isFence());
  }

  private static LogicalPlan skipFilters(LogicalPlan plan) {
    return isFilterOrFence(plan) ? skipFilters(Plans.getInputs(plan).getFirst()) : plan;
  }

  /** Above {@code union}, an extreme would store every value, and a join every row. */
  private LogicalPlan aggregateEachPart(Aggregate aggregate, LogicalPlan union) {
    List<Assignment> keys =
        Lists.mapList(Assignment.getExpressions(aggregate.keys()), context::createAssignment);
    PartialAggregation levels = PartialAggregation.split(aggregate.functions(), context);
    List<LogicalPlan> groups =
        Lists.mapList(
            Plans.getInputs(union),
            part ->
                new Aggregate(
                    Plans.rewriteNodes(aggregate.input(), node -> node.equals(union) ? part : node),
                    keys,
                    levels.partials()));
    List<Assignment> upperKeys = new ArrayList<>();
    for (Assignment key : aggregate.keys()) {
      upperKeys.add(new Assignment(key.column(), keys.get(upperKeys.size()).column()));
    }
    return levels.createAggregate(createUnion(groups), upperKeys, List.of());
  }

  private static LogicalPlan createUnion(List<LogicalPlan> inputs) {
    return new Union(
        inputs, Lists.mapList(inputs, LogicalPlan::getColumns), inputs.getFirst().getColumns());
  }
}
