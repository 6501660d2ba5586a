package io.termflow.dataflow.expression;

import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import java.util.List;

/**
 * A sum of bigints or numerics has the type numeric, without a precision. But its digits are
 * bounded if those of its argument are, which proves that an average or a variance of it cannot
 * overflow.
 */
public final class SumBounds {
  /** The digits of the largest bigint, and so of the most rows of a sum. */
  private static final int LONG_DIGIT_COUNT = 19;

  private static final int MAX_ARGUMENT_PRECISION = 38;

  private SumBounds() {}

  /** Like {@link Expressions#canFail}, for an expression on the output of {@code node}. */
  public static boolean canFail(Expression expression, PlanNode node) {
    return Expressions.canFail(expression)
        && Expressions.canFail(
            Expressions.substituteColumns(
                expression,
                column ->
                    column.type().equals(DataType.NUMERIC)
                        ? new Expression.Column(column.index(), findType(node, column.index()))
                        : column));
  }

  /** Returns a type that has all values of an output column of type numeric. */
  private static DataType findType(PlanNode node, int column) {
    return switch (node) {
      case PlanNode.Aggregate aggregate ->
          findSumType(aggregate.input(), aggregate.calls(), column - aggregate.groupKeys().size());
      case PlanNode.SlidingAggregate aggregate ->
          findSumType(aggregate.input(), aggregate.calls(), column - aggregate.groupKeys().size());
      case PlanNode.Project project
          when project.expressions().get(column) instanceof Expression.Column input ->
          findType(project.input(), input.index());
      case PlanNode.Filter _, PlanNode.Exchange _, PlanNode.KeyedTable _ ->
          findType(node.getInputs().getFirst(), column);
      case PlanNode.LookupJoin join -> {
        int leftWidth = join.left().node().getOutputTypes().size();
        yield column < leftWidth
            ? findType(join.left().node(), column)
            : findType(join.right().node(), column - leftWidth);
      }
      default -> DataType.NUMERIC;
    };
  }

  private static DataType findSumType(PlanNode input, List<AggregateCall> calls, int index) {
    // A partial sum can be the marker of an overflow.
    if (index < 0
        || calls.get(index).kind() != AggregateCall.Kind.SUM
        || calls.get(index).isPartialSum()) {
      return DataType.NUMERIC;
    }
    DataType argument = input.getOutputTypes().get(calls.get(index).argumentColumn());
    if (argument.kind() == TypeKind.BIGINT) {
      return DataType.ofNumeric(2 * LONG_DIGIT_COUNT, 0);
    }
    return argument.kind() == TypeKind.NUMERIC
            && argument.scale() >= 0
            && argument.scale() <= argument.precision()
            && argument.precision() <= MAX_ARGUMENT_PRECISION
        ? DataType.ofNumeric(argument.precision() + LONG_DIGIT_COUNT, argument.scale())
        : DataType.NUMERIC;
  }
}
