package io.termflow.sql.binder;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Expression.Literal;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The set-returning functions on jsonb. Each is a projection of one of two table functions, which
 * yield an array for each row: [element] or [key, value].
 */
final class JsonSetFunctions {
  /** For each function, the operator that extracts each of its columns from that array. */
  private static final Map<String, List<String>> OPERATORS =
      Map.of(
          "jsonb_array_elements",
          List.of("->"),
          "jsonb_array_elements_text",
          List.of("->>"),
          "jsonb_object_keys",
          List.of("->>"),
          "jsonb_each",
          List.of("->>", "->"),
          "jsonb_each_text",
          List.of("->>", "->>"));

  private JsonSetFunctions() {}

  static boolean isDefined(String name) {
    return OPERATORS.containsKey(name);
  }

  /** Returns the table function that computes the set-returning function {@code name}. */
  static String getSourceName(String name) {
    return !isDefined(name)
        ? name
        : name.startsWith("jsonb_array") ? "jsonb_array_elements" : "jsonb_each";
  }

  /** Returns the result columns of {@code name}, given the {@code source} of its table function. */
  static List<Expression> listValues(String name, Column source, BindContext context) {
    List<String> operators = OPERATORS.get(name);
    return operators == null
        ? List.of(source)
        : IntStream.range(0, operators.size())
            .mapToObj(
                index ->
                    context.resolveCall(
                        operators.get(index),
                        source,
                        new Literal(Value.of(index), DataType.INTEGER)))
            .toList();
  }

  static List<String> listColumnNames(String name, String alias) {
    return name.startsWith("jsonb_each")
        ? List.of("key", "value")
        : List.of(name.startsWith("jsonb_array") ? "value" : alias);
  }

  static SetFunction bindCall(String name, List<Expression> arguments, BindContext context) {
    if (arguments.size() != 1
        || !FunctionResolver.canCast(
            arguments.getFirst().type(), DataType.JSONB, CastContext.IMPLICIT)) {
      throw SetFunction.createUndefined(name, arguments);
    }
    return new SetFunction(
        List.of(context.coerceTo(arguments.getFirst(), DataType.JSONB, CastContext.IMPLICIT)),
        DataType.JSONB);
  }
}
