package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.ast.ExpressionNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A call of a set-returning function, as a {@link LogicalPlan.TableFunction} and a projection.
 *
 * @param sourceName the name of that table function
 * @param projection computes the result columns from the table function's column of {@code type}
 */
record SetFunction(
    String sourceName,
    List<Expression> arguments,
    DataType type,
    Function<Expression, List<Expression>> projection) {
  /** The functions that yield the elements of another function's array. */
  private static final Map<String, String> ARRAY_FUNCTIONS =
      Map.of(
          "string_to_table", "string_to_array", "regexp_split_to_table", "regexp_split_to_array");

  static boolean isSetFunction(String name) {
    return Set.of("generate_series", "generate_subscripts", "regexp_matches", "unnest")
            .contains(name)
        || ARRAY_FUNCTIONS.containsKey(name)
        || JsonSetFunctions.isDefined(name);
  }

  static SetFunction bindCall(String name, List<ExpressionNode> nodes, ExpressionBinder binder) {
    List<Expression> arguments = binder.bindAll(nodes);
    BindContext context = binder.getContext();
    String arrayFunction = ARRAY_FUNCTIONS.get(name);
    if (arrayFunction != null) {
      return expandArray(context.resolveCall(arrayFunction, arguments));
    }
    return switch (name) {
      case "generate_series" -> bindSeries(arguments, context);
      case "generate_subscripts" -> bindSubscripts(arguments, context);
      case "regexp_matches" -> bindMatches(arguments, context);
      case "unnest" -> bindUnnest(arguments, context);
      default -> JsonSetFunctions.bindCall(name, arguments, context);
    };
  }

  static SetFunction expandArray(Expression array) {
    List<Expression> elements = Expressions.getArguments(array);
    return Expressions.isCall(array, Expressions.ARRAY)
        ? new SetFunction("unnest", elements, elements.getFirst().type(), List::of)
        : new SetFunction(
            "array_elements", List.of(array), array.type().getElementType(), List::of);
  }

  SetFunction withProjection(Function<Expression, List<Expression>> newProjection) {
    return new SetFunction(sourceName, arguments, type, newProjection);
  }

  /** Arrays have one dimension, so each match is an element in its text form. */
  private static SetFunction bindMatches(List<Expression> arguments, BindContext context) {
    if (arguments.size() < 2
        || arguments.size() > 3
        || !arguments.stream()
            .allMatch(
                argument ->
                    FunctionResolver.canCast(
                        argument.type(), DataType.TEXT, CastContext.IMPLICIT))) {
      throw createUndefined("regexp_matches", arguments);
    }
    Expression flags = arguments.size() == 3 ? arguments.getLast() : Expressions.createText("");
    return expandArray(
            context.resolveCall(Expressions.ALL_MATCHES, arguments.get(0), arguments.get(1), flags))
        .withProjection(match -> List.of(context.resolveCast(match, DataType.TEXT_ARRAY)));
  }

  private static SetFunction bindSubscripts(List<Expression> arguments, BindContext context) {
    if (arguments.size() == 3) {
      throw TermflowException.createUnsupported("generate_subscripts with three arguments");
    }
    return bindSeries(
        List.of(Expressions.createNumber("1"), context.resolveCall("array_upper", arguments)),
        context);
  }

  /** Several arrays are padded with NULLs to the length of the longest. */
  private static SetFunction bindUnnest(List<Expression> arrays, BindContext context) {
    if (arrays.stream().anyMatch(BindContext::isUntyped)) {
      return bindUnnest(
          arrays.stream()
              .map(
                  array ->
                      BindContext.isUntyped(array)
                          ? context.resolveCast(array, DataType.TEXT_ARRAY)
                          : array)
              .toList(),
          context);
    }
    if (arrays.isEmpty() || !arrays.stream().allMatch(array -> array.type().kind().isArray())) {
      throw createUndefined("unnest", arrays);
    }
    if (arrays.size() == 1) {
      return expandArray(arrays.getFirst())
          .withProjection(
              element -> List.of(context.getCatalogTypes().inheritType(element, arrays)));
    }
    Expression length =
        context.resolveCall(
            Expressions.GREATEST,
            arrays.stream().map(array -> context.resolveCall("cardinality", array)).toList());
    return bindSeries(List.of(Expressions.createNumber("1"), length), context)
        .withProjection(
            index ->
                arrays.stream()
                    .<Expression>map(
                        array ->
                            context
                                .getCatalogTypes()
                                .inheritType(
                                    Expressions.createCall(
                                        Expressions.SUBSCRIPT,
                                        array.type().getElementType(),
                                        array,
                                        index),
                                    List.of(array)))
                    .toList());
  }

  private static SetFunction bindSeries(List<Expression> given, BindContext context) {
    Set<TypeKind> kinds =
        given.stream().map(argument -> argument.type().kind()).collect(Collectors.toSet());
    DataType type =
        kinds.contains(TypeKind.TIMESTAMP) && !kinds.contains(TypeKind.TIMESTAMPTZ)
            ? DataType.TIMESTAMP
            : kinds.contains(TypeKind.TIMESTAMPTZ)
                    || kinds.contains(TypeKind.DATE)
                    || kinds.contains(TypeKind.INTERVAL)
                ? DataType.TIMESTAMPTZ
                : kinds.contains(TypeKind.NUMERIC)
                    ? DataType.NUMERIC
                    : kinds.contains(TypeKind.BIGINT) ? DataType.BIGINT : DataType.INTEGER;
    boolean isTemporal = type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ;
    List<Expression> arguments = new ArrayList<>(given);
    if (arguments.size() == 2 && !isTemporal) {
      arguments.add(Expressions.createNumber("1"));
    }
    List<DataType> types = List.of(type, type, isTemporal ? DataType.INTERVAL : type);
    if (arguments.size() != 3
        || !IntStream.range(0, 3)
            .allMatch(
                index ->
                    FunctionResolver.canCast(
                        arguments.get(index).type(), types.get(index), CastContext.IMPLICIT))) {
      throw createUndefined("generate_series", given);
    }
    return new SetFunction(
        "generate_series",
        IntStream.range(0, 3)
            .mapToObj(
                index ->
                    context.coerceTo(arguments.get(index), types.get(index), CastContext.IMPLICIT))
            .toList(),
        type,
        List::of);
  }

  static TermflowException createUndefined(String name, List<Expression> arguments) {
    String typeNames =
        arguments.stream()
            .map(argument -> argument.type().kind().getSqlName())
            .collect(Collectors.joining(", "));
    return createError(
        SqlState.UNDEFINED_FUNCTION, "function " + name + "(" + typeNames + ") does not exist");
  }
}
