package io.termflow.sql.optimizer;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates the rows of one join input before the join, when each of them matches at most one row
 * of the other input. The join then stores a row per group instead of one per event, and a hot key
 * is reduced before it is exchanged.
 */
final class EagerAggregation {
  private final PlannerContext context;

  EagerAggregation(PlannerContext context) {
    this.context = context;
  }

  LogicalPlan optimizePlan(LogicalPlan plan) {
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
    if (!(aggregate.input() instanceof Join join) || join.kind() == JoinKind.FULL) {
      return null;
    }
    LogicalPlan plan = pushToLeft(aggregate, join);
    return plan != null || join.kind() != JoinKind.INNER
        ? plan
        : pushToLeft(
            aggregate,
            new Join(
                JoinKind.INNER,
                /* left= */ join.right(),
                /* right= */ join.left(),
                join.condition()));
  }

  private @Nullable LogicalPlan pushToLeft(Aggregate aggregate, Join join) {
    if (!PlanProperties.hasAtMostOneMatch(join.right(), join.condition())) {
      return null;
    }
    BitSet leftIds = Columns.getOutputIds(join.left());
    Map<Expression, Assignment> lowerKeys = new LinkedHashMap<>();
    UnaryOperator<Expression> addKey =
        key -> lowerKeys.computeIfAbsent(key, context::createAssignment).column();
    List<Expression> condition = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
      EquiCondition equality = EquiCondition.matchJoinKey(conjunct, leftIds);
      if (equality == null) {
        return null;
      }
      condition.add(
          Expressions.createCall(
              ((Expression.Call) conjunct).name(),
              DataType.BOOLEAN,
              addKey.apply(equality.inside()),
              equality.outside()));
    }
    List<Assignment> upperKeys = new ArrayList<>();
    for (Assignment key : aggregate.keys()) {
      boolean readsLeft = Columns.readsAny(key.expression(), leftIds);
      if (readsLeft && !canEvaluateEarly(key.expression(), leftIds)) {
        return null;
      }
      upperKeys.add(readsLeft ? new Assignment(key.column(), addKey.apply(key.expression())) : key);
    }
    List<AggregateFunction> upperFunctions = new ArrayList<>(aggregate.functions());
    List<AggregateFunction> pushed =
        Lists.extractItems(
            upperFunctions,
            function ->
                function.arguments().stream()
                    .allMatch(argument -> canEvaluateEarly(argument, leftIds)));
    if (lowerKeys.isEmpty()
        || !upperFunctions.stream().allMatch(function -> ignoresDuplicates(function, leftIds))
        || PlanProperties.isUnique(join.left(), List.copyOf(lowerKeys.keySet()))) {
      return null;
    }
    PartialAggregation levels = PartialAggregation.split(pushed, context);
    LogicalPlan lower =
        optimizePlan(
            new Aggregate(join.left(), List.copyOf(lowerKeys.values()), levels.partials()));
    return levels.createAggregate(
        new Join(
            join.kind(),
            lower,
            optimizePlan(join.right()),
            Expressions.joinConjuncts(condition),
            join.markColumn()),
        upperKeys,
        upperFunctions);
  }

  /** Rows without a match must not raise an error. */
  private static boolean canEvaluateEarly(Expression expression, BitSet ids) {
    return Columns.readsOnly(expression, ids)
        && !Expressions.canFail(expression)
        && !Expressions.containsNow(expression);
  }

  private static boolean ignoresDuplicates(AggregateFunction function, BitSet leftIds) {
    return (function.name().equals("min") || function.name().equals("max"))
        && !Columns.readsAny(function.arguments().getFirst(), leftIds);
  }
}
