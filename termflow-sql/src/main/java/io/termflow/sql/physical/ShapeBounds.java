package io.termflow.sql.physical;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.ShapeModifier;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.spatial.ShapeKind;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.PlannerContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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

  /** Omits the margin for rounding errors, which the other shape's bound has. */
  private static final Expression NO_MARGIN =
      new Expression.Literal(Value.of(Double.doubleToLongBits(-1)), DataType.DOUBLE);

  private final BitSet leftIds;
  private final PlannerContext context;
  private final Predicate<Expression> canFail;

  /** {@code canFail} includes the definitions of the inputs' columns. */
  ShapeBounds(BitSet leftIds, PlannerContext context, Predicate<Expression> canFail) {
    this.leftIds = leftIds;
    this.context = context;
    this.canFail = canFail;
  }

  /** Returns conditions that {@code conjunct} implies; none unless it is spatial. */
  List<Expression> deriveBounds(Expression conjunct) {
    if (!(conjunct instanceof Expression.Call call)) {
      return List.of();
    }
    List<Expression> arguments = call.arguments();
    if (PREDICATES.contains(call.name()) && arguments.getFirst().type().kind().isShape()) {
      return createBounds(arguments, NO_DISTANCE);
    } else if (call.name().equals("st_dwithin")) {
      return createBounds(arguments, arguments.get(2));
    } else if (Set.of("<", "<=", ">", ">=").contains(call.name())) {
      List<Expression> operands = call.name().startsWith("<") ? arguments : arguments.reversed();
      // Any distance is below NaN, which only a constant can be shown not to be.
      if ((Expressions.isCall(operands.getFirst(), "st_distance")
              || Expressions.isCall(operands.getFirst(), "<->"))
          && operands.getLast()
              instanceof Expression.Literal(Value.LongValue(long bits), DataType type)
          && type.equals(DataType.DOUBLE)
          && !Double.isNaN(Double.longBitsToDouble(bits))) {
        return createBounds(Expressions.getArguments(operands.getFirst()), operands.getLast());
      }
    }
    return List.of();
  }

  private List<Expression> createBounds(List<Expression> arguments, Expression distance) {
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
    // The distance widens the side that has it. A constant one leaves a point's two bounds equal.
    boolean widensLeft = Columns.readsNone(distance) ? !isPoint(left) : isDistanceLeft;
    int axisCount = left.type().kind() == TypeKind.GEOGRAPHY ? 3 : 2;
    List<Expression> bounds = new ArrayList<>();
    for (boolean isUpper : List.of(false, true)) {
      for (int axis = 0; axis < axisCount; axis++) {
        bounds.add(
            context.createCall(
                isUpper ? ">=" : "<=",
                createBound(left, axis, isUpper, widensLeft ? distance : null),
                createBound(right, axis, !isUpper, widensLeft ? null : distance)));
      }
    }
    return bounds;
  }

  /**
   * A bound is unlimited where it fails. Such a row is then paired with every other, and the join's
   * own condition raises its error.
   */
  private Expression createBound(
      Expression shape, int axis, boolean isUpper, @Nullable Expression distance) {
    if (distance == null && isPoint(shape) && !canFail.test(shape)) {
      Expression point = removeConversions(shape);
      return shape.type().kind() == TypeKind.GEOMETRY && point instanceof Expression.Call call
          ? call.arguments().get(axis)
          : createCall(shape, axis, false, NO_MARGIN);
    }
    Expression bound = createCall(shape, axis, isUpper, distance == null ? NO_DISTANCE : distance);
    double limit = isUpper ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
    return canFail.test(bound)
        ? Expressions.createIf(
            Failures.createIsFailing(List.of(bound)),
            new Expression.Literal(Value.of(Double.doubleToLongBits(limit)), DataType.DOUBLE),
            bound)
        : bound;
  }

  private static boolean isPoint(Expression shape) {
    Expression value = removeConversions(shape);
    return Expressions.isCall(value, "st_point")
        || Expressions.isCall(value, "st_makepoint")
        || (value instanceof Expression.Column
            && value.type().precision() >= 0
            && ShapeModifier.decode(value.type().precision()).kindCode()
                == ShapeKind.POINT.getCode());
  }

  /** A cast to geography can move a point, so only the result's kind is that of {@code shape}. */
  private static Expression removeConversions(Expression shape) {
    return Expressions.isCall(shape, "st_setsrid")
            || (Expressions.isCall(shape, Expressions.CAST)
                && shape.type().kind() == TypeKind.GEOGRAPHY)
        ? removeConversions(Expressions.getArguments(shape).getFirst())
        : shape;
  }

  private static Expression createCall(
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
