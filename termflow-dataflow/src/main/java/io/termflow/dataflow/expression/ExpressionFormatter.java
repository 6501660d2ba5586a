package io.termflow.dataflow.expression;

import static io.termflow.core.type.TypeKind.BIGINT;
import static io.termflow.core.type.TypeKind.BOOLEAN;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.NUMERIC;
import static io.termflow.core.type.TypeKind.SMALLINT;
import static io.termflow.core.type.TypeKind.TEXT;
import static io.termflow.core.type.TypeKind.UNKNOWN;
import static io.termflow.core.type.TypeKind.VARCHAR;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.plan.Expression.Now;
import io.termflow.dataflow.plan.Expression.Parameter;
import io.termflow.dataflow.value.ValueFormat;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;

/** Prints expressions for EXPLAIN, with timestamps in UTC. */
final class ExpressionFormatter {
  private ExpressionFormatter() {}

  static String formatExpression(Expression expression, IntFunction<String> columnName) {
    return switch (expression) {
      case Column column -> columnName.apply(column.index());
      case Parameter parameter -> "$" + (parameter.index() + 1);
      case Now _ -> "now()";
      case Literal(Value value, DataType type) -> formatLiteral(value, type);
      case Call call ->
          formatCall(
              call,
              call.arguments().stream()
                  .map(argument -> formatExpression(argument, columnName))
                  .toList());
    };
  }

  private static String formatLiteral(Value value, DataType type) {
    if (value.isNull()) {
      return "NULL";
    }
    String text = ValueFormat.create(type, ZoneOffset.UTC).formatValue(value);
    String quoted = "'" + text.replace("'", "''") + "'";
    return switch (type.kind()) {
      case BOOLEAN -> Boolean.toString(value.getLong() != 0);
      case SMALLINT, INTEGER, BIGINT, NUMERIC -> text;
      case TEXT, VARCHAR, CHAR, UNKNOWN -> quoted;
      default -> quoted + "::" + type;
    };
  }

  private static String formatCall(Call call, List<String> operands) {
    String name = call.name();
    return switch (name) {
      case Expressions.AND, Expressions.OR ->
          "(" + String.join(" " + name.toUpperCase(Locale.ROOT) + " ", operands) + ")";
      case Expressions.ADD_SATURATING -> "(" + String.join(" + ", operands) + ")";
      case Expressions.NOT -> "(NOT " + operands.getFirst() + ")";
      case Expressions.CAST, Expressions.STRICT_CAST -> operands.getFirst() + "::" + call.type();
      case Expressions.IS_NULL -> "(" + operands.getFirst() + " IS NULL)";
      case Expressions.IS_NOT_DISTINCT ->
          "(" + String.join(" IS NOT DISTINCT FROM ", operands) + ")";
      case Expressions.IN ->
          "("
              + operands.getFirst()
              + " IN ("
              + String.join(", ", operands.subList(1, operands.size()))
              + "))";
      case Expressions.CASE -> {
        StringBuilder text = new StringBuilder("CASE");
        for (int index = 0; index + 1 < operands.size(); index += 2) {
          text.append(" WHEN ")
              .append(operands.get(index))
              .append(" THEN ")
              .append(operands.get(index + 1));
        }
        yield text + " ELSE " + operands.getLast() + " END";
      }
      default ->
          Character.isLetter(name.charAt(0))
              ? name + "(" + String.join(", ", operands) + ")"
              : "("
                  + (operands.size() > 1 ? operands.getFirst() + " " : "")
                  + name
                  + " "
                  + operands.getLast()
                  + ")";
    };
  }
}
