package io.termflow.sql.optimizer;

import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.value.SumOverflows;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.EquiCondition;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PartialAggregation;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlanProperties;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The aggregate that {@link EagerAggregation} puts below a join. It collects its keys and partial
 * results while the expressions above it are rewritten to read them.
 */
final class LowerAggregate {
  /** A numeric of more digits is assumed to differ in most rows of a group. */
  private static final int MAX_KEY_PRECISION = 6;

  /** A long holds the sum of the most rows of a {@code PartialAggregate} with so many digits. */
  private static final int MAX_SUMMED_PRECISION = 12;

  private final PlannerContext context;
  private final LogicalPlan input;
  private final BitSet inputIds;

  /** Whether the join also emits rows in which all columns of this input are NULL. */
  private final boolean isPadded;

  /** Whether a value that is neither a join key nor a group key may become a key. */
  private final boolean allowsOperandKeys;

  /** Whether the plan may have several rows for one group; see {@link #canSplitGroups}. */
  private final boolean splitsGroups;

  private final Map<Expression, Assignment> keys = new LinkedHashMap<>();
  private final List<AggregateFunction> partials = new ArrayList<>();
  private boolean hasUnsuitableKey;
  private boolean multipliesIntervals;
  private boolean hasWideSum;

  LowerAggregate(
      PlannerContext context,
      LogicalPlan input,
      boolean isPadded,
      boolean allowsOperandKeys,
      boolean splitsGroups) {
    this.splitsGroups = splitsGroups;
    this.allowsOperandKeys = allowsOperandKeys;
    this.context = context;
    this.input = input;
    this.isPadded = isPadded;
    inputIds = Columns.getOutputIds(input);
  }

  /** Returns whether the groups are expected to be fewer than the input rows. */
  boolean reducesRows() {
    return !keys.isEmpty()
        && !hasUnsuitableKey
        && !PlanProperties.isUnique(input, List.copyOf(keys.keySet()));
  }

  /** Returns whether a {@code PartialAggregate} can compute the calls, and one of them adds up. */
  boolean canSplitGroups() {
    return !hasWideSum
        && partials.stream().anyMatch(call -> Set.of("count", "sum").contains(call.name()))
        && partials.stream()
            .allMatch(
                call ->
                    call.column().type().isLong() && ValueOrder.isCanonical(call.column().type()));
  }

  Aggregate createPlan() {
    if (multipliesIntervals) {
      context.avoidedDefects().add(PlanDefect.ROUNDED_INTERVAL_SUM);
    }
    List<Assignment> allKeys = new ArrayList<>(keys.values());
    if (splitsGroups) {
      allKeys.add(context.createAssignment(Expressions.TRUE));
      context.partialSums().addSubsetKey(allKeys.getLast().column());
    }
    return new Aggregate(input, allKeys, partials);
  }

  Expression rewriteJoinConjunct(Expression conjunct) {
    EquiCondition equality = EquiCondition.matchJoinKey(conjunct, inputIds);
    return equality == null
        ? rewriteExpression(conjunct)
        : Expressions.createCall(
            ((Call) conjunct).name(),
            DataType.BOOLEAN,
            addKey(equality.inside()),
            equality.outside());
  }

  Expression rewriteGroupKey(Expression key) {
    return canComputeBelow(key) ? addKey(key) : rewriteExpression(key);
  }

  /** Makes a key of each largest part of {@code expression} that the input can compute. */
  Expression rewriteExpression(Expression expression) {
    if (canComputeBelow(expression)) {
      // A group would merge equal values that the rest of the expression can distinguish.
      hasUnsuitableKey |=
          !ValueOrder.isCanonical(expression.type())
              || !(keys.containsKey(expression)
                  || (hasFewValues(expression.type()) && allowsOperandKeys));
      return addKey(expression);
    }
    return expression instanceof Call call
        ? new Call(
            call.name(), Lists.mapList(call.arguments(), this::rewriteExpression), call.type())
        : expression;
  }

  /**
   * Returns the call for the aggregate above the join. A count becomes a sum, NULL without rows.
   */
  AggregateFunction rewriteFunction(AggregateFunction function) {
    context.partialSums().addMerge(function);
    return new AggregateFunction(
        function.column(),
        function.name().equals("count") ? "sum" : function.name(),
        List.of(
            function.arguments().isEmpty()
                ? addRowCount()
                : rewriteArgument(function, function.arguments().getFirst())));
  }

  /** Returns the result of {@code function} over the rows that one joined row stands for. */
  private Expression rewriteArgument(AggregateFunction function, Expression argument) {
    boolean isCount = function.name().equals("count");
    if (canComputeBelow(argument)) {
      if (!isCount && !function.name().equals("sum") && keys.containsKey(argument)) {
        return addKey(argument);
      }
      boolean countsAllRows =
          isCount && PlanProperties.isNotNull(argument, PlanProperties.getNotNullIds(input));
      Column partial =
          addPartial(
              new AggregateFunction(
                  function.column(),
                  function.name(),
                  countsAllRows ? List.of() : List.of(argument)));
      return isCount && isPadded ? PartialAggregation.replaceNull(partial) : partial;
    }
    List<Expression> operands = Expressions.getArguments(argument);
    if (Expressions.isCall(argument, Expressions.CASE)
        && operands.size() == 3
        && Columns.readsAny(argument, inputIds)) {
      Expression result = rewriteArgument(function, operands.get(1));
      return Expressions.createIf(
          rewriteExpression(operands.getFirst()),
          result,
          context.foldConstants(
              Expressions.createCast(
                  rewriteArgument(function, operands.getLast()), result.type())));
    }
    Expression value = rewriteExpression(argument);
    if (isCount) {
      return Expressions.createIf(
          Expressions.createIsNull(value), Expressions.createBigint(0), addRowCount());
    }
    if (!function.name().equals("sum")) {
      return value;
    }
    DataType type = PartialAggregation.getPartialType(function);
    if (SumOverflows.hasMarker(type)) {
      // The operator * of an interval computes in double precision, which loses microseconds.
      multipliesIntervals |= type.kind() == TypeKind.INTERVAL;
      return Expressions.createCall(Expressions.PARTIAL_SUM_OF_COPIES, type, value, addRowCount());
    }
    return Expressions.createCast(
        context.createCall("*", Expressions.createCast(value, type), addRowCount()), type);
  }

  private Expression addRowCount() {
    Column count =
        addPartial(
            new AggregateFunction(context.createColumn(DataType.BIGINT), "count", List.of()));
    return isPadded
        ? Expressions.createCall(
            Expressions.COALESCE, DataType.BIGINT, count, Expressions.createBigint(1))
        : count;
  }

  private Column addPartial(AggregateFunction function) {
    if (splitsGroups && function.name().equals("sum")) {
      DataType type = function.arguments().getFirst().type();
      boolean isInteger = type.kind() == TypeKind.SMALLINT || type.kind() == TypeKind.INTEGER;
      if (isInteger
          || (type.kind() == TypeKind.NUMERIC
              && type.isLong()
              && type.precision() <= MAX_SUMMED_PRECISION)) {
        DataType sumType =
            isInteger
                ? DataType.BIGINT
                : DataType.ofNumeric(DataType.MAX_LONG_PRECISION, type.scale());
        partials.add(
            new AggregateFunction(context.createColumn(sumType), "sum", function.arguments()));
        return partials.getLast().column();
      }
      hasWideSum = true;
    }
    partials.addAll(PartialAggregation.split(List.of(function), context).partials());
    return partials.getLast().column();
  }

  private Column addKey(Expression key) {
    return keys.computeIfAbsent(key, context::createAssignment).column();
  }

  private boolean canComputeBelow(Expression expression) {
    return Columns.readsAny(expression, inputIds)
        && Failures.canEvaluateEarly(expression, inputIds)
        && (!isPadded || Columns.propagatesNulls(expression, inputIds));
  }

  static boolean hasFewValues(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN, SMALLINT, INTEGER, DATE, TEXT, VARCHAR -> true;
      case NUMERIC -> type.isLong() && type.precision() <= MAX_KEY_PRECISION;
      default -> false;
    };
  }
}
