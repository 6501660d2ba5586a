package io.termflow.sql.binder;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The arguments of a call that PostgreSQL resolves to one element type, which a result of that kind
 * has too.
 *
 * @param indexes those arguments, in the order of resolution
 * @param arrayIndex the only one of them that is an array, or -1 if they all have one shape
 */
record PolymorphicCall(List<Integer> indexes, int arrayIndex) {
  static PolymorphicCall create(String name, List<Expression> arguments) {
    int count = arguments.size();
    return switch (name) {
      case Expressions.COALESCE,
          Expressions.GREATEST,
          Expressions.LEAST,
          "array_cat",
          "@>",
          "<@",
          "&&" ->
          create(IntStream.range(0, count), count, -1);
      case Expressions.CASE ->
          create(
              IntStream.concat(
                  IntStream.of(count - 1), IntStream.range(0, count / 2).map(pair -> 2 * pair + 1)),
              count,
              -1);
      case "||" ->
          arguments.stream().anyMatch(argument -> argument.type().kind().isArray())
              ? create(IntStream.of(0, 1), count, -1)
              : create(IntStream.empty(), count, -1);
      case "array_append", "array_remove", "array_replace" ->
          create(IntStream.range(0, count), count, 0);
      case "array_position", "array_positions" -> create(IntStream.of(0, 1), count, 0);
      case "array_prepend" -> create(IntStream.of(0, 1), count, 1);
      case "lag", "lead" -> create(IntStream.of(0, 2), count, -1);
      case "percentile_disc" -> create(IntStream.of(count - 1), count, -1);
      case Expressions.NULLIF,
          "any_value",
          "array_agg",
          "first_value",
          "last_value",
          "max",
          "min",
          "mode",
          "nth_value",
          "trim_array" ->
          create(IntStream.of(0), count, -1);
      default -> create(IntStream.empty(), count, -1);
    };
  }

  private static PolymorphicCall create(IntStream indexes, int argumentCount, int arrayIndex) {
    return new PolymorphicCall(
        indexes.filter(index -> index >= 0 && index < argumentCount).boxed().toList(), arrayIndex);
  }

  /** Returns whether an untyped argument at {@code index} is an array. */
  boolean isArray(int index, boolean hasArrayArgument) {
    return arrayIndex < 0 ? hasArrayArgument : index == arrayIndex;
  }
}
