package io.termflow.sql.physical;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Literal;
import java.util.ArrayList;
import java.util.List;

/** Derives comparisons that an index can serve from the constant prefix of a LIKE pattern. */
final class PatternBounds {
  private static final String LIKE = "~~";

  private PatternBounds() {}

  /** Returns conditions that {@code conjuncts} imply. */
  static List<Expression> deriveBounds(List<Expression> conjuncts) {
    List<Expression> bounds = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      List<Expression> operands = Expressions.getArguments(conjunct);
      if (Expressions.isCall(conjunct, LIKE)
          && operands.getFirst() instanceof Expression.Column column
          && (column.type().kind() == TypeKind.TEXT || column.type().kind() == TypeKind.VARCHAR)
          && operands.getLast() instanceof Literal(Value.BytesValue pattern, DataType _)) {
        addBounds(column, pattern.getString().split("[%_\\\\]", 2)[0], bounds);
      }
    }
    return bounds;
  }

  private static void addBounds(Expression column, String prefix, List<Expression> bounds) {
    if (prefix.isEmpty()) {
      return;
    }
    bounds.add(createComparison(Expressions.GREATER_OR_EQUAL, column, prefix));
    int last = prefix.codePointBefore(prefix.length());
    if (last < Character.MAX_CODE_POINT && last + 1 != Character.MIN_SURROGATE) {
      String start = prefix.substring(0, prefix.length() - Character.charCount(last));
      bounds.add(createComparison(Expressions.LESS, column, start + Character.toString(last + 1)));
    }
  }

  private static Expression createComparison(String operator, Expression column, String text) {
    return Expressions.createCall(operator, DataType.BOOLEAN, column, Expressions.createText(text));
  }
}
