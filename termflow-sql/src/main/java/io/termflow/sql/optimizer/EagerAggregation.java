package io.termflow.sql.optimizer;

import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.JoinCondition;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PartialAggregation;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlanProperties;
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
import io.termflow.sql.normalizer.Streams;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates the rows of one join input before the join, when each of them matches at most one row
 * of the other input, or when they are events and it is a table. The join then stores a row per
 * group instead of one per event, and a hot key is reduced before it is exchanged.
 */
public final class EagerAggregation {
  /** Partial groups take a row per epoch, and sliding ones a smaller pane per second. */
  private static final long MAX_PACKED_WINDOW_MICROS = 600_000_000;

  private final PlannerContext context;
  private final boolean isOneOff;

  public EagerAggregation(PlannerContext context, boolean isOneOff) {
    this.context = context;
    this.isOneOff = isOneOff;
  }

  public LogicalPlan optimizePlan(LogicalPlan plan) {
    LogicalPlan rewritten = plan instanceof Aggregate aggregate ? pushAggregate(aggregate) : null;
    return rewritten == null ? Plans.mapInputs(plan, this::optimizePlan) : rewritten;
  }

  private @Nullable LogicalPlan pushAggregate(Aggregate aggregate) {
    if (!aggregate.functions().stream().allMatch(PartialAggregation::isMergeable)) {
      return null;
    }
    if (aggregate.input() instanceof Project project) {
      Aggregate inlined =
          (Aggregate)
              Plans.mapExpressions(
                  new Aggregate(project.input(), aggregate.keys(), aggregate.functions()),
                  Columns.createInliner(project.assignments()));
      return Plans.getExpressions(inlined).stream()
              .allMatch(
                  expression -> Columns.countNodes(expression) <= Columns.MAX_INLINED_NODE_COUNT)
          ? pushAggregate(inlined)
          : null;
    }
    Filter filter =
        aggregate.input() instanceof Filter node
            ? node
            : new Filter(aggregate.input(), Expressions.TRUE);
    if (!(filter.input() instanceof Join join)) {
      return null;
    }
    LogicalPlan plan = pushOperands(aggregate, filter.predicate(), join);
    if (plan != null) {
      context.avoidedDefects().add(PlanDefect.NEEDLESS_EVALUATION);
      return plan;
    }
    if (Streams.usesNow(join) && swapTables(join) instanceof Join swapped) {
      // Joining a table first whose columns the calls combine with the stream's spares operand
      // keys.
      plan = pushToInput(aggregate, filter.predicate(), join, true, false);
      plan = plan != null ? plan : pushToInput(aggregate, filter.predicate(), swapped, true, false);
    }
    plan = plan != null ? plan : pushToInput(aggregate, filter.predicate(), join, true, true);
    return plan != null || !join.kind().hasRightColumns()
        ? plan
        : pushToInput(aggregate, filter.predicate(), join, false, true);
  }

  /**
   * Moves the columns of an inner join's input that can fail into the aggregate, which then does
   * not evaluate them for rows without a match. Returns null if there are none, or if no aggregate
   * can be pushed then.
   */
  private @Nullable LogicalPlan pushOperands(Aggregate aggregate, Expression predicate, Join join) {
    for (boolean isLeft : List.of(true, false)) {
      if (join.kind() == JoinKind.INNER
          && (isLeft ? join.left() : join.right()) instanceof Project project) {
        List<Assignment> kept = new ArrayList<>(project.assignments());
        List<Assignment> moved =
            Lists.extractItems(
                kept,
                output ->
                    Failures.hasPartialFunction(output.expression())
                        && !Columns.readsAny(
                            join.condition(), Expressions.collectColumns(output.column())));
        if (!Columns.collectIds(Plans.getExpressions(aggregate))
            .intersects(Columns.collectIds(Assignment.getColumns(moved)))) {
          continue;
        }
        BitSet operandIds = Columns.collectIds(Assignment.getExpressions(moved));
        operandIds.andNot(Columns.collectIds(Assignment.getColumns(kept)));
        kept.addAll(
            Assignment.createIdentities(
                project.input().getColumns().stream()
                    .filter(column -> operandIds.get(column.index()))
                    .toList()));
        LogicalPlan operands = new Project(project.input(), kept);
        LogicalPlan pairs =
            new Join(
                JoinKind.INNER,
                isLeft ? operands : join.left(),
                isLeft ? join.right() : operands,
                join.condition());
        UnaryOperator<Expression> inliner = Columns.createInliner(moved);
        return pushAggregate(
            (Aggregate)
                Plans.mapExpressions(
                    new Aggregate(
                        Plans.addFilter(pairs, List.of(inliner.apply(predicate))),
                        aggregate.keys(),
                        aggregate.functions()),
                    inliner));
      }
    }
    return null;
  }

  private boolean hasShortWindow(LogicalPlan stream) {
    if (stream instanceof Filter filter) {
      for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
        if (TemporalBounds.solvePredicate(conjunct, context) instanceof TemporalBounds bounds
            && bounds.expiresWithin(MAX_PACKED_WINDOW_MICROS)) {
          return true;
        }
      }
    }
    List<LogicalPlan> inputs = Plans.getInputs(stream);
    return !inputs.isEmpty() && inputs.stream().allMatch(this::hasShortWindow);
  }

  private static boolean readsTable(LogicalPlan plan) {
    return plan instanceof LogicalPlan.Scan
        || Plans.getInputs(plan).stream().anyMatch(EagerAggregation::readsTable);
  }

  /**
   * Exchanges the last two keyed tables that an input joins; returns null if that is not possible.
   */
  private static @Nullable Join swapTables(Join upper) {
    if (!(upper.left() instanceof Join lower)
        || !Columns.readsOnly(
            upper.condition(),
            Columns.addIds(Columns.getOutputIds(lower.left()), upper.right().getColumns()))
        || !Stream.of(upper, lower)
            .allMatch(
                join ->
                    (join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT)
                        && Streams.readsOnlyKeyedTables(join.right())
                        && Failures.isSafeInside(join.condition(), join))) {
      return null;
    }
    return new Join(
        lower.kind(),
        new Join(upper.kind(), lower.left(), upper.right(), upper.condition()),
        lower.right(),
        lower.condition());
  }

  private @Nullable LogicalPlan pushToInput(
      Aggregate aggregate,
      Expression predicate,
      Join join,
      boolean isLeft,
      boolean allowsOperandKeys) {
    return pushToInput(aggregate, predicate, join, isLeft, allowsOperandKeys, !isOneOff);
  }

  private @Nullable LogicalPlan pushToInput(
      Aggregate aggregate,
      Expression predicate,
      Join join,
      boolean isLeft,
      boolean allowsOperandKeys,
      boolean maySplitGroups) {
    LogicalPlan other = isLeft ? join.right() : join.left();
    LogicalPlan input = isLeft ? join.left() : join.right();
    if (join.kind().hasRightColumns()
        && !(Streams.hasRowPerEvent(input) && Streams.readsOnlyKeyedTables(other))
        && !PlanProperties.hasAtMostOneMatch(other, join.condition())) {
      return null;
    }

    // Packed rows cost less than sliding groups for each operand; see journal/small-state-rules.md.
    boolean canPackRows =
        (join.kind() == JoinKind.INNER
                || (!join.kind().isRightPreserved()
                    && PlanProperties.hasAtMostOneMatch(other, join.condition())))
            && Streams.isStream(input)
            && Streams.usesNow(input)
            && Streams.readsOnlyKeyedTables(other);
    // A changed sliding group costs several packed rows, and many keys rarely repeat in an epoch.
    boolean splitsGroups =
        maySplitGroups
            && canPackRows
            && (isLeft || join.kind() == JoinKind.INNER)
            && hasShortWindow(input)
            && readsTable(other)
            && !JoinCondition.split(join).listLeftKeys().isEmpty()
            && aggregate.keys().stream()
                .noneMatch(key -> key.column().type().kind() == TypeKind.TIMESTAMPTZ);
    LowerAggregate lower =
        new LowerAggregate(
            context,
            input,
            isLeft ? join.kind().isRightPreserved() : join.kind().isLeftPreserved(),
            allowsOperandKeys && Streams.hasRowPerEvent(input) && !canPackRows,
            splitsGroups);
    List<Assignment> keys =
        Lists.mapList(
            aggregate.keys(),
            key -> new Assignment(key.column(), lower.rewriteGroupKey(key.expression())));
    List<Expression> condition =
        Lists.mapList(Expressions.splitConjuncts(join.condition()), lower::rewriteJoinConjunct);
    Expression upperPredicate = lower.rewriteExpression(predicate);
    List<AggregateFunction> functions =
        Lists.mapList(aggregate.functions(), lower::rewriteFunction);
    if (!lower.reducesRows()) {
      return null;
    }
    if (splitsGroups && !lower.canSplitGroups()) {
      return pushToInput(aggregate, predicate, join, isLeft, allowsOperandKeys, false);
    }
    Aggregate partials = lower.createPlan();
    // These would fail for rows without a match too. A view without a window needs the rule to
    // bound its state.
    if ((isOneOff || Streams.usesNow(input))
        && Plans.getExpressions(partials).stream()
            .anyMatch(operand -> Failures.hasPartialFunctionInside(operand, input))) {
      context.avoidedDefects().add(PlanDefect.NEEDLESS_EVALUATION);
      return null;
    }
    LogicalPlan groups = optimizePlan(partials);
    LogicalPlan otherRows = optimizePlan(other);
    Join upperJoin =
        new Join(
            join.kind(),
            isLeft ? groups : otherRows,
            isLeft ? otherRows : groups,
            Expressions.joinConjuncts(condition),
            join.markColumn());
    return PartialAggregation.replaceNullCounts(
        new Aggregate(Plans.addFilter(upperJoin, List.of(upperPredicate)), keys, functions),
        keys.isEmpty() ? PartialAggregation.listCounts(aggregate.functions()) : List.of());
  }
}
