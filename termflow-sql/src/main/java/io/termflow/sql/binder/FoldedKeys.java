package io.termflow.sql.binder;

import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.analysis.Lists;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the key of grouping sets that an expression equals after constant folding, which PostgreSQL
 * does before it matches the two.
 */
final class FoldedKeys {
  private static final Map<String, String> NEGATED_COMPARISONS =
      Map.of("=", "<>", "<>", "=", "<", ">=", ">=", "<", ">", "<=", "<=", ">");

  private final ZoneId zone;
  private final Map<Expression, Expression> firstKeyByFolded = new HashMap<>();

  /** An expression denotes the first of the {@code keys} that it equals. */
  FoldedKeys(List<Expression> keys, ZoneId zone) {
    this.zone = zone;
    keys.forEach(key -> firstKeyByFolded.putIfAbsent(simplifyExpression(key), key));
  }

  /** Returns the key that {@code expression} may denote, or null. */
  @Nullable Expression findKey(Expression expression) {
    Expression simplified = simplifyExpression(expression);
    return simplified instanceof Expression.Literal ? null : firstKeyByFolded.get(simplified);
  }

  /**
   * Returns whether PostgreSQL is known to fold both to one expression. It keeps a coalesce of one
   * argument, and the stable calls that {@link Volatility} marks with one.
   */
  boolean areEqual(Expression key, Expression expression) {
    return !containsCoalesce(key)
        && !containsCoalesce(expression)
        && Expressions.foldConstants(key, zone).equals(Expressions.foldConstants(expression, zone));
  }

  static TermflowException createAmbiguityError() {
    return TermflowException.createUnsupported(
        "a key of grouping sets in two spellings that are equal only after simplification");
  }

  private static boolean containsCoalesce(Expression expression) {
    return Expressions.containsNode(
        expression, node -> Expressions.isCall(node, Expressions.COALESCE));
  }

  private Expression simplifyExpression(Expression expression) {
    return Expressions.rewriteNodes(
        Expressions.foldConstants(expression, zone), FoldedKeys::simplifyCondition);
  }

  /** Removes a negation, or a comparison with a boolean constant. */
  private static Expression simplifyCondition(Expression node) {
    if (!(node instanceof Expression.Call(String name, List<Expression> operands, _))) {
      return node;
    }
    if (name.equals(Expressions.NOT)) {
      return negateCondition(operands.getFirst());
    }
    if (name.equals(Expressions.EQUAL) || name.equals(Expressions.NOT_EQUAL)) {
      for (int index = 0; index < 2; index++) {
        boolean isTrue = operands.get(index).equals(Expressions.TRUE);
        if (isTrue || operands.get(index).equals(Expressions.FALSE)) {
          Expression other = operands.get(1 - index);
          return isTrue == name.equals(Expressions.EQUAL) ? other : negateCondition(other);
        }
      }
    }
    return node;
  }

  private static Expression negateCondition(Expression condition) {
    if (condition instanceof Expression.Call(String name, List<Expression> operands, _)) {
      if (NEGATED_COMPARISONS.get(name) instanceof String negated) {
        return new Expression.Call(negated, operands, DataType.BOOLEAN);
      }
      if (name.equals(Expressions.AND)) {
        return Expressions.joinDisjuncts(Lists.mapList(operands, FoldedKeys::negateCondition));
      }
      if (name.equals(Expressions.OR)) {
        return Expressions.joinConjuncts(Lists.mapList(operands, FoldedKeys::negateCondition));
      }
    }
    return Expressions.createNot(condition);
  }
}
