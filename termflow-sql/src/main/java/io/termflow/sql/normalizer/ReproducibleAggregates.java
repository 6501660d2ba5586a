package io.termflow.sql.normalizer;

import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PartialAggregation;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Window;
import io.termflow.sql.logical.OrderKey;
import io.termflow.sql.logical.WindowFunction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Makes the {@link ComparedCopies} of an aggregate call agree. A floating-point sum depends on the
 * order in which its rows arrive, and the ties of string_agg on the other calls that a copy
 * retains.
 */
public final class ReproducibleAggregates {
  private final PlannerContext context;

  /** The compared calls whose copies have equal plans; planner version 2 handled only these. */
  private final BitSet identicalIds = new BitSet();

  private final BitSet unscaledIds = new BitSet();

  public ReproducibleAggregates(PlannerContext context) {
    this.context = context;
  }

  public LogicalPlan rewritePlan(LogicalPlan plan) {
    Predicate<AggregateFunction> isTracked =
        call -> isFloatSum(call) || call.name().endsWith("_agg");
    BitSet comparedIds =
        ComparedCopies.findCalls(plan, isTracked, ComparedCopies.Scope.EQUAL_COLUMNS);
    if (!comparedIds.isEmpty()) {
      identicalIds.or(ComparedCopies.findCalls(plan, isTracked, ComparedCopies.Scope.EQUAL_PLANS));
      unscaledIds.or(ComparedCopies.findCalls(plan, isTracked, ComparedCopies.Scope.UNSCALED));
    }
    return comparedIds.isEmpty()
        ? plan
        : Plans.rewriteNodes(
            plan,
            node -> {
              if (node instanceof Window window) {
                return sumFramesAsDecimals(window, comparedIds);
              }
              if (!(node instanceof Aggregate aggregate)
                  || aggregate.functions().stream()
                      .noneMatch(call -> comparedIds.get(call.column().index()))) {
                return node;
              }
              return PartialAggregation.isMergeable(aggregate.functions().getFirst())
                  ? sumAsDecimals(aggregate, comparedIds)
                  : breakTies(aggregate, comparedIds);
            });
  }

  private static boolean isFloatSum(AggregateFunction call) {
    return call.name().equals("sum") && ValueOrder.of(call.column().type()) == ValueOrder.FLOAT;
  }

  private LogicalPlan sumAsDecimals(Aggregate aggregate, BitSet comparedIds) {
    recordDefect(aggregate, comparedIds);
    List<AggregateFunction> calls = new ArrayList<>(aggregate.functions());
    List<AggregateFunction> sums =
        Lists.extractItems(calls, call -> comparedIds.get(call.column().index()));
    AggregateReducer reducer =
        new AggregateReducer(
            context,
            new BitSet(),
            (name, arguments, type) -> {
              Column column = context.createColumn(type);
              calls.add(new AggregateFunction(column, name, arguments));
              return column;
            });
    List<Assignment> results =
        Lists.mapList(
            sums,
            sum ->
                new Assignment(
                    sum.column(),
                    reducer.reduceToDecimalSum(sum.arguments().getFirst(), sum.column().type())));
    return Plans.addColumns(new Aggregate(aggregate.input(), aggregate.keys(), calls), results);
  }

  /** {@link PartitionAggregates} can turn these sums into calls of an aggregate. */
  private LogicalPlan sumFramesAsDecimals(Window window, BitSet comparedIds) {
    List<WindowFunction> calls = new ArrayList<>(window.functions());
    List<Assignment> results = new ArrayList<>();
    for (WindowFunction sum :
        Lists.extractItems(calls, call -> comparedIds.get(call.column().index()))) {
      if (!identicalIds.get(sum.column().index())) {
        recordCorrelatedCopy(sum.column().index());
      }
      AggregateReducer reducer =
          new AggregateReducer(
              context,
              new BitSet(),
              (name, arguments, type) -> {
                Column column = context.createColumn(type);
                calls.add(new WindowFunction(column, name, arguments, null, sum.frame()));
                return column;
              });
      results.add(
          new Assignment(
              sum.column(),
              reducer.reduceToDecimalSum(sum.arguments().getFirst(), sum.column().type())));
    }
    return results.isEmpty()
        ? window
        : Plans.addColumns(
            new Window(
                window.input(),
                window.partitionKeys(),
                window.order(),
                calls,
                window.tieBreakers()),
            results);
  }

  /** The calls of {@code aggregate} share one order. */
  private LogicalPlan breakTies(Aggregate aggregate, BitSet comparedIds) {
    if (aggregate.functions().size() == 1) {
      return aggregate;
    }
    recordDefect(aggregate, comparedIds);
    List<OrderKey> tieBreakers =
        aggregate.functions().stream()
            .flatMap(call -> call.arguments().stream())
            .map(argument -> new OrderKey(argument, false, false))
            .toList();
    return new Aggregate(
        aggregate.input(),
        aggregate.keys(),
        Lists.mapList(
            aggregate.functions(),
            call ->
                new AggregateFunction(
                    call.column(),
                    call.name(),
                    call.arguments(),
                    false,
                    null,
                    Lists.concatenate(call.order(), tieBreakers))));
  }

  /** Rounding may decide the comparison of a sum with a multiple of another, also in PostgreSQL. */
  private void recordCorrelatedCopy(int id) {
    if (unscaledIds.get(id)) {
      context.avoidedDefects().add(PlanDefect.CORRELATED_COPIES);
    }
  }

  private void recordDefect(Aggregate aggregate, BitSet comparedIds) {
    for (AggregateFunction call : aggregate.functions()) {
      int id = call.column().index();
      if (comparedIds.get(id) && identicalIds.get(id)) {
        context.avoidedDefects().add(PlanDefect.DIFFERENT_COPIES);
      } else if (comparedIds.get(id)) {
        recordCorrelatedCopy(id);
      }
    }
  }
}
