package io.termflow.sql.physical;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.PlannerContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Derives from a spatial join condition that the boxes of its two shapes overlap. The join can
 * search by these inequalities. The box of a geography has three axes, so neither the antimeridian
 * nor a pole divides it.
 */
final class ShapeBounds {
  /** Each needs a common point. */
  private static final Set<String> PREDICATES =
      Set.of(
          "st_contains",
          "st_covers",
          "st_intersects",
          "st_touches",
          "st_crosses",
          "st_overlaps",
          "&&");

  private static final Expression NO_DISTANCE =
      new Expression.Literal(Value.of(0), DataType.DOUBLE);

  private ShapeBounds() {}

  /** Returns conditions that {@code conjunct} implies; none unless it is spatial. */
  static List<Expression> deriveBounds(
      Expression conjunct, BitSet leftIds, PlannerContext context) {
    if (!(conjunct instanceof Expression.Call call)) {
      return List.of();
    }
    List<Expression> arguments = call.arguments();
    if (PREDICATES.contains(call.name()) && arguments.getFirst().type().kind().isShape()) {
      return createBounds(arguments, NO_DISTANCE, leftIds, context);
    } else if (call.name().equals("st_dwithin")) {
      return createBounds(arguments, arguments.get(2), leftIds, context);
    } else if (Set.of("<", "<=", ">", ">=").contains(call.name())) {
      List<Expression> operands = call.name().startsWith("<") ? arguments : arguments.reversed();
      // Any distance is below NaN, which only a constant can be shown not to be.
      if ((Expressions.isCall(operands.getFirst(), "st_distance")
              || Expressions.isCall(operands.getFirst(), "<->"))
          && operands.getLast()
              instanceof Expression.Literal(Value.LongValue(long bits), DataType type)
          && type.equals(DataType.DOUBLE)
          && !Double.isNaN(Double.longBitsToDouble(bits))) {
        return createBounds(
            Expressions.getArguments(operands.getFirst()), operands.getLast(), leftIds, context);
      }
    }
    return List.of();
  }

  /**
   * Makes the bounds in {@code condition} unlimited where they fail. Such a row is then paired with
   * every other, and the join's own condition raises its error.
   */
  static Expression guardFailures(Expression condition, Predicate<Expression> canFail) {
    Expression.Call comparison = (Expression.Call) condition;
    List<Expression> operands = new ArrayList<>();
    for (Expression bound : comparison.arguments()) {
      boolean isUpper = Expressions.getArguments(bound).get(2).equals(Expressions.TRUE);
      double limit = isUpper ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
      operands.add(
          canFail.test(bound)
              ? Expressions.createIf(
                  Failures.createIsFailing(List.of(bound)),
                  new Expression.Literal(Value.of(Double.doubleToLongBits(limit)), DataType.DOUBLE),
                  bound)
              : bound);
    }
    return new Expression.Call(comparison.name(), operands, comparison.type());
  }

  private static List<Expression> createBounds(
      List<Expression> arguments, Expression distance, BitSet leftIds, PlannerContext context) {
    boolean isFirstLeft = Columns.readsAny(arguments.get(0), leftIds);
    Expression left = arguments.get(isFirstLeft ? 0 : 1);
    Expression right = arguments.get(isFirstLeft ? 1 : 0);
    boolean isDistanceLeft = Columns.readsAny(distance, leftIds);
    if (Columns.readsNone(left)
        || Columns.readsNone(right)
        || !Columns.readsOnly(left, leftIds)
        || Columns.readsAny(right, leftIds)
        || (isDistanceLeft && !Columns.readsOnly(distance, leftIds))
        || arguments.stream().anyMatch(Expressions::containsNow)) {
      return List.of();
    }
    int axisCount = left.type().kind() == TypeKind.GEOGRAPHY ? 3 : 2;
    List<Expression> bounds = new ArrayList<>();
    for (boolean isUpper : List.of(false, true)) {
      for (int axis = 0; axis < axisCount; axis++) {
        bounds.add(
            context.createCall(
                isUpper ? ">=" : "<=",
                createBound(left, axis, isUpper, isDistanceLeft ? distance : NO_DISTANCE),
                createBound(right, axis, !isUpper, isDistanceLeft ? NO_DISTANCE : distance)));
      }
    }
    return bounds;
  }

  private static Expression createBound(
      Expression shape, int axis, boolean isUpper, Expression distance) {
    return Expressions.createCall(
        Expressions.SHAPE_BOUND,
        DataType.DOUBLE,
        shape,
        new Expression.Literal(Value.of(axis), DataType.INTEGER),
        isUpper ? Expressions.TRUE : Expressions.FALSE,
        distance);
  }
}
