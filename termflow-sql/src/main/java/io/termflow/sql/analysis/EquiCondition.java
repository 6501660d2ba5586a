package io.termflow.sql.analysis;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An equality between an expression on one set of columns and an expression on none of them. */
public record EquiCondition(Expression inside, Expression outside, boolean areNullsEqual) {
  /** Returns null unless exactly one operand reads {@code ids}, and reads nothing else. */
  public static @Nullable EquiCondition match(Expression conjunct, BitSet ids) {
    boolean areNullsEqual = Expressions.isCall(conjunct, Expressions.IS_NOT_DISTINCT);
    if (conjunct instanceof Call call && (areNullsEqual || call.name().equals(Expressions.EQUAL))) {
      for (int side = 0; side < 2; side++) {
        Expression inside = call.arguments().get(side);
        Expression outside = call.arguments().get(1 - side);
        if (Columns.readsAny(inside, ids)
            && Columns.readsOnly(inside, ids)
            && !Columns.readsAny(outside, ids)) {
          return new EquiCondition(inside, outside, areNullsEqual);
        }
      }
    }
    return null;
  }

  /** Like {@link #match}, but the other operand must read a column too. */
  public static @Nullable EquiCondition matchJoinKey(Expression conjunct, BitSet ids) {
    EquiCondition condition = match(conjunct, ids);
    return condition == null || Columns.readsNone(condition.outside) ? null : condition;
  }

  /** Returns the condition that the columns are pairwise equal or both NULL. */
  public static List<Expression> createNotDistinct(
      List<? extends Expression> left, List<? extends Expression> right) {
    return IntStream.range(0, left.size())
        .<Expression>mapToObj(
            index ->
                Expressions.createCall(
                    Expressions.IS_NOT_DISTINCT,
                    DataType.BOOLEAN,
                    left.get(index),
                    right.get(index)))
        .toList();
  }
}
