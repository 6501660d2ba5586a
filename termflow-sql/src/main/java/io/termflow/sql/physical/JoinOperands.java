package io.termflow.sql.physical;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.expression.Inequality;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.EquiCondition;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Computes the costly operands of a join's residual condition once per row of their input, instead
 * of once per pair. So it does with the operands of inequalities, by which the join can then
 * search.
 */
final class JoinOperands {
  Dataflow left;
  Dataflow right;
  final LogicalPlan.Join join;

  private final PlannerContext context;
  private final List<Assignment> leftOperands = new ArrayList<>();
  private final List<Assignment> rightOperands = new ArrayList<>();

  /** {@code left} and {@code right} plan the inputs of {@code original}. */
  JoinOperands(PlannerContext context, Dataflow left, Dataflow right, LogicalPlan.Join original) {
    this.context = context;
    this.left = left;
    this.right = right;
    BitSet leftIds = Columns.getOutputIds(original.left());
    List<Expression> conjuncts =
        Lists.mapList(
            addImpliedBounds(Expressions.splitConjuncts(original.condition()), leftIds),
            conjunct ->
                EquiCondition.matchJoinKey(conjunct, leftIds) == null
                    ? extractOperands(conjunct, leftIds, false)
                    : conjunct);
    join =
        new LogicalPlan.Join(
            original.kind(),
            Plans.addColumns(original.left(), leftOperands),
            Plans.addColumns(original.right(), rightOperands),
            Expressions.joinConjuncts(conjuncts),
            original.markColumn());
  }

  /**
   * Prepends {@code a BETWEEN b - c AND b + c} for each {@code abs(a - b) < c} on doubles, and the
   * {@link ShapeBounds}.
   */
  private List<Expression> addImpliedBounds(List<Expression> conjuncts, BitSet leftIds) {
    List<Expression> bounds = new ArrayList<>();
    ShapeBounds shapeBounds =
        new ShapeBounds(leftIds, context, operand -> canFail(operand, leftIds));
    for (Expression conjunct : conjuncts) {
      bounds.addAll(shapeBounds.deriveBounds(conjunct));
      if (conjunct instanceof Expression.Call comparison
          && Set.of("<", "<=").contains(comparison.name())
          && comparison.arguments().getLast()
              instanceof Expression.Literal(Value.LongValue(long bits), DataType type)
          && type.equals(DataType.DOUBLE)
          && comparison.arguments().getFirst() instanceof Expression.Call distance
          && distance.name().equals("abs")
          && distance.arguments().getFirst() instanceof Expression.Call difference
          && difference.name().equals("-")
          && difference.arguments().size() == 2
          && difference.arguments().stream()
              .allMatch(
                  operand -> operand instanceof Expression.Column && operand.type().equals(type))) {
        // The exact distance is below the next double, and rounding preserves each inequality.
        Expression radius =
            new Expression.Literal(
                Value.of(Double.doubleToLongBits(Math.nextUp(Double.longBitsToDouble(bits)))),
                type);
        List<Expression> operands =
            Columns.readsAny(difference.arguments().getFirst(), leftIds)
                ? difference.arguments()
                : difference.arguments().reversed();
        bounds.add(
            context.createCall(
                ">=", operands.getFirst(), context.createCall("-", operands.getLast(), radius)));
        bounds.add(
            context.createCall(
                "<=", operands.getFirst(), context.createCall("+", operands.getLast(), radius)));
      }
    }
    // The bounds precede the conjuncts that may guard their operands.
    bounds.removeIf(bound -> canFail(bound, leftIds));
    return Lists.concatenate(bounds, conjuncts);
  }

  private boolean canFail(Expression expression, BitSet leftIds) {
    return Expressions.canFail(
        Expressions.substituteColumns(
            expression,
            column -> (leftIds.get(column.index()) ? left : right).resolveColumns(column)));
  }

  private Expression extractOperands(Expression expression, BitSet leftIds, boolean isBound) {
    if (!(expression instanceof Expression.Call call) || Columns.readsNone(call)) {
      return expression;
    }
    boolean isLeft = Columns.readsAny(call, leftIds);
    if (!isLeft || Columns.readsOnly(call, leftIds)) {
      Expression resolved = (isLeft ? left : right).resolveColumns(call);
      if (Inequality.removeWidening(resolved) instanceof Expression.Column) {
        return expression;
      }
      if ((isBound && isShiftedTime(resolved))
          || ((isBound || !Expressions.isCheap(resolved)) && !Failures.canFailInRange(resolved))) {
        Assignment operand = context.createAssignment(call);
        (isLeft ? leftOperands : rightOperands).add(operand);
        if (isLeft) {
          left = left.addDefinition(operand.column(), resolved);
        } else {
          right = right.addDefinition(operand.column(), resolved);
        }
        return operand.column();
      }
    }
    boolean isInequality =
        isLeft
            && !Columns.readsOnly(call, leftIds)
            && Set.of("<", "<=", ">", ">=").contains(call.name());
    return new Expression.Call(
        call.name(),
        Lists.mapList(
            call.arguments(), argument -> extractOperands(argument, leftIds, isInequality)),
        call.type());
  }

  /** As in a predicate on now(), the overflow of a timestamp does not count as a failure. */
  static boolean isShiftedTime(Expression expression) {
    List<Expression> operands = Expressions.getArguments(expression);
    return (Expressions.isCall(expression, "+") || Expressions.isCall(expression, "-"))
        && operands.getFirst() instanceof Expression.Column
        && operands.getFirst().type().equals(expression.type())
        && Set.of(TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ).contains(expression.type().kind())
        && operands.getLast() instanceof Expression.Literal;
  }
}
