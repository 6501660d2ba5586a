package io.termflow.sql.binder;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Literal;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The set-returning functions on json and jsonb. Each is a projection of one of two table
 * functions, which yield an array for each row: [element] or [key, value].
 */
final class JsonSetFunctions {
  /** For each function, the operator that extracts each of its columns from that array. */
  private static final Map<String, List<String>> OPERATORS =
      Map.of(
          "array_elements",
          List.of("->"),
          "array_elements_text",
          List.of("->>"),
          "object_keys",
          List.of("->>"),
          "each",
          List.of("->>", "->"),
          "each_text",
          List.of("->>", "->>"));

  private JsonSetFunctions() {}

  static boolean isDefined(String name) {
    return name.matches("jsonb?_.*") && OPERATORS.containsKey(removePrefix(name));
  }

  /** Returns the names of the {@code columnCount} columns of any set-returning function. */
  static List<String> listColumnNames(String name, String alias, int columnCount) {
    if (columnCount > 1) {
      return isDefined(name) ? List.of("key", "value") : Collections.nCopies(columnCount, name);
    }
    return List.of(name.contains("_array_elements") ? "value" : alias);
  }

  static SetFunction bindCall(String name, List<Expression> arguments, BindContext context) {
    DataType type = name.startsWith("jsonb") ? DataType.JSONB : DataType.JSON;
    if (arguments.size() != 1
        || !FunctionResolver.canCast(arguments.getFirst().type(), type, CastContext.IMPLICIT)) {
      throw SetFunction.createUndefined(name, arguments);
    }
    Expression document = context.coerceTo(arguments.getFirst(), type, CastContext.IMPLICIT);
    boolean isArray = name.contains("_array_");
    SetFunction source =
        type.equals(DataType.JSONB)
            ? new SetFunction(
                isArray ? "jsonb_array_elements" : "jsonb_each", List.of(document), type, List::of)
            : SetFunction.expandArray(
                context.resolveCall(
                    isArray ? Expressions.JSON_ELEMENTS : Expressions.JSON_MEMBERS, document));
    List<String> operators = requireNonNull(OPERATORS.get(removePrefix(name)));
    return source.withProjection(
        row ->
            IntStream.range(0, operators.size())
                .mapToObj(
                    index ->
                        context.resolveCall(
                            operators.get(index),
                            row,
                            new Literal(Value.of(index), DataType.INTEGER)))
                .toList());
  }

  private static String removePrefix(String name) {
    return name.substring(name.indexOf('_') + 1);
  }
}
