package io.termflow.dataflow.expression;

import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.plan.Expression;
import java.util.List;

/** A CASE that yields a column or a literal where its one condition holds, and otherwise NULL. */
record MaskEvaluator(Evaluator condition, Evaluator value) implements Evaluator {
  static boolean canEvaluate(Expression.Call call) {
    List<Expression> operands = call.arguments();
    return operands.size() == 3
        && !(operands.get(1) instanceof Expression.Call)
        && operands.get(2) instanceof Expression.Literal literal
        && literal.value().isNull();
  }

  @Override
  public Vector evaluate(Rows rows) {
    Vector vector = value.evaluate(rows);
    int[] matches = new int[rows.getCount()];
    int matchCount =
        Selections.removeNulls(
            vector.nulls(), matches, condition.selectRows(rows, null, matches.length, matches));
    boolean[] nulls =
        matchCount == matches.length
            ? null
            : Selections.markUnselected(matches, matchCount, matches.length);
    return switch (vector) {
      case LongVector longs -> new LongVector(longs.values(), nulls);
      case BytesVector bytes -> new BytesVector(bytes.codes(), bytes.dictionary(), nulls);
    };
  }
}
