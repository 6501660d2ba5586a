package io.termflow.sql.binder;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.value.ArrayValue;
import java.util.regex.Pattern;

/** Selects the calls that need the implementation with {@link Expressions#REVISED_PREFIX}. */
final class RevisedCalls {
  /** The suffix SP of a time template, or a number template without integer digits. */
  private static final Pattern REVISED_TEMPLATE =
      Pattern.compile("SP|^(?i:FM)?[$%# (sS]*[.dD][09]");

  /** A part of an offset, or milliseconds beside another fraction. */
  private static final Pattern REVISED_INPUT_TEMPLATE =
      Pattern.compile("(?is)TZ[HM]|MS.*(US|FF)|(US|FF).*MS");

  private RevisedCalls() {}

  /** Returns whether the original implementation can differ from PostgreSQL for {@code call}. */
  static boolean needsRevision(Call call) {
    return switch (call.name()) {
      case "to_char" -> canContain(call.arguments().getLast(), REVISED_TEMPLATE);
      case "to_timestamp" ->
          call.arguments().size() == 2
              && canContain(call.arguments().getLast(), REVISED_INPUT_TEMPLATE);
      case "#>", "#>>" ->
          call.arguments().getFirst().type().kind() == TypeKind.JSON
              && canBeEmpty(call.arguments().getLast());
      default -> false;
    };
  }

  private static boolean canContain(Expression template, Pattern pattern) {
    return !(template instanceof Literal(Value text, _))
        || (!text.isNull() && pattern.matcher(text.getString()).find());
  }

  private static boolean canBeEmpty(Expression array) {
    return array instanceof Literal(Value value, DataType _)
        ? !value.isNull() && ArrayValue.fromValue(value).isEmpty()
        : !Expressions.isCall(array, Expressions.ARRAY);
  }
}
