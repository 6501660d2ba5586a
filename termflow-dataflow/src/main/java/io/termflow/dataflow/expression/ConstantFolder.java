package io.termflow.dataflow.expression;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Literal;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;

/** Simplifies a call whose arguments are already folded. */
final class ConstantFolder {
  /** A longer result stays a call, to keep plans small. */
  private static final int MAX_LITERAL_LENGTH = 64 << 10;

  private ConstantFolder() {}

  static Expression foldCall(Call call, ZoneId zone) {
    List<Expression> arguments = call.arguments();
    boolean areAllLiterals = true;
    boolean hasNull = false;
    for (Expression argument : arguments) {
      areAllLiterals &= argument instanceof Literal;
      hasNull |= isNull(argument);
    }
    if (areAllLiterals) {
      try {
        Value value = ExpressionCompiler.evaluateConstant(call, zone, 0);
        return value instanceof Value.BytesValue(byte[] bytes) && bytes.length > MAX_LITERAL_LENGTH
            ? call
            : new Literal(value, call.type());
      } catch (TermflowException _) {
        return call;
      }
    }
    return switch (call.name()) {
      case Expressions.AND ->
          arguments.contains(Expressions.FALSE)
              ? Expressions.FALSE
              : Expressions.joinConjuncts(arguments);
      case Expressions.OR ->
          arguments.contains(Expressions.TRUE)
              ? Expressions.TRUE
              : Expressions.joinDisjuncts(arguments);
      case Expressions.NOT -> Expressions.createNot(arguments.getFirst());
      case Expressions.CASE -> foldCase(call);
      case Expressions.COALESCE -> foldCoalesce(call);
      default -> hasNull && Expressions.isStrict(call) ? Expressions.createNull(call.type()) : call;
    };
  }

  private static boolean isNull(Expression expression) {
    return expression instanceof Literal literal && literal.value().isNull();
  }

  private static Expression foldCase(Call call) {
    List<Expression> arguments = call.arguments();
    List<Expression> kept = new ArrayList<>();
    int index = 0;
    for (;
        index + 1 < arguments.size() && !arguments.get(index).equals(Expressions.TRUE);
        index += 2) {
      if (!(arguments.get(index) instanceof Literal)) {
        kept.addAll(arguments.subList(index, index + 2));
      }
    }
    kept.add(arguments.get(Math.min(index + 1, arguments.size() - 1)));
    return kept.size() == 1 ? kept.getFirst() : new Call(call.name(), kept, call.type());
  }

  private static Expression foldCoalesce(Call call) {
    List<Expression> kept = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      if (!isNull(argument) && (kept.isEmpty() || !(kept.getLast() instanceof Literal))) {
        kept.add(argument);
      }
    }
    return kept.size() == 1 ? kept.getFirst() : new Call(call.name(), kept, call.type());
  }
}
