package io.termflow.sql.normalizer;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.sql.analysis.EquiCondition;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PartialAggregation;
import io.termflow.sql.analysis.PlanProperties;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.TemporalBounds;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.AggregateSignatures;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Join;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Moves a predicate on now() out of the calls of an aggregate, where it would need a join of every
 * row with the clock. The calls of each window get an aggregate of their own, whose rows expire.
 */
public final class WindowedCalls {
  private final PlannerContext context;
  private final Aggregate aggregate;
  private final List<AggregateFunction> plainCalls = new ArrayList<>();
  private final Map<List<Expression>, List<AggregateFunction>> callsByWindow =
      new LinkedHashMap<>();

  /** The results that are 0 for a group without a row in their window. */
  private final List<Column> zeroColumns = new ArrayList<>();

  WindowedCalls(PlannerContext context, Aggregate aggregate) {
    this.context = context;
    this.aggregate = aggregate;
  }

  LogicalPlan normalizeAggregate() {
    aggregate.functions().forEach(this::classifyCall);
    LogicalPlan input =
        callsByWindow.isEmpty()
            ? aggregate.input()
            : Failures.dropFailingRows(
                TieBreaking.makeDeterministic(aggregate.input(), context::isUsed),
                AggregateNormalizer.listOperands(plainCalls, context),
                context);
    LogicalPlan plan =
        new WindowFailures(context, input, List.of(), callsByWindow)
            .normalizeAggregate(aggregate.keys(), plainCalls);
    for (Map.Entry<List<Expression>, List<AggregateFunction>> window : callsByWindow.entrySet()) {
      context.appliedRules().add(WindowedCalls.class);
      List<Assignment> keys =
          Lists.mapList(Assignment.getExpressions(aggregate.keys()), context::createAssignment);
      plan =
          new Join(
              JoinKind.LEFT,
              plan,
              new WindowFailures(context, input, window.getKey(), callsByWindow)
                  .normalizeAggregate(keys, window.getValue()),
              Expressions.joinConjuncts(
                  EquiCondition.createNotDistinct(
                      Assignment.getColumns(aggregate.keys()), Assignment.getColumns(keys))));
    }
    return PartialAggregation.replaceNullCounts(plan, zeroColumns);
  }

  private void classifyCall(AggregateFunction call) {
    List<Expression> conjuncts =
        new ArrayList<>(
            Expressions.splitConjuncts(
                Objects.requireNonNullElse(call.filter(), Expressions.TRUE)));
    List<Expression> arguments = call.arguments();
    boolean isZeroWithoutRows = Set.of("count", "regr_count").contains(call.name());
    if (arguments.size() == 1
        && call.order().isEmpty()
        && !AggregateSignatures.JSON_AGGREGATES.contains(call.name())
        && arguments.getFirst() instanceof Call choice
        && choice.name().equals(Expressions.CASE)
        && choice.arguments().size() == 3) {
      List<Expression> operands = choice.arguments();
      boolean addsZero = addsZeroOtherwise(call, operands);
      if (addsZero || operands.getLast().equals(Expressions.createNull(choice.type()))) {
        conjuncts.addAll(Expressions.splitConjuncts(operands.getFirst()));
        arguments = List.of(operands.get(1));
        isZeroWithoutRows |= addsZero;
      }
    }
    List<Expression> window = Lists.extractItems(conjuncts, this::isWindow);
    if (window.isEmpty()) {
      plainCalls.add(call);
      return;
    }
    callsByWindow
        .computeIfAbsent(window, _ -> new ArrayList<>())
        .add(
            new AggregateFunction(
                call.column(),
                call.name(),
                arguments,
                call.isDistinct(),
                conjuncts.isEmpty() ? null : Expressions.joinConjuncts(conjuncts),
                call.order()));
    if (isZeroWithoutRows) {
      zeroColumns.add(call.column());
    }
  }

  /** Returns whether {@code call} sums integers that are never NULL, with 0 as the ELSE operand. */
  private boolean addsZeroOtherwise(AggregateFunction call, List<Expression> operands) {
    return call.name().equals("sum")
        && call.filter() == null
        && call.column().type().equals(DataType.BIGINT)
        && !aggregate.keys().isEmpty()
        && operands.getLast() instanceof Literal(Value.LongValue(long value), _)
        && value == 0
        && PlanProperties.isNotNull(
            operands.get(1), PlanProperties.getNotNullIds(aggregate.input()));
  }

  private boolean isWindow(Expression conjunct) {
    return context.isEnabled(WindowedCalls.class)
        && TemporalBounds.solvePredicate(conjunct, context) != null
        && Streams.hasRowPerEvent(aggregate.input())
        && Failures.isSafeInside(conjunct, aggregate.input());
  }
}
