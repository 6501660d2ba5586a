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
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A call of a set-returning function, with the arguments that {@link LogicalPlan.TableFunction}
 * takes.
 */
record SetFunction(List<Expression> arguments, DataType type) {
  static boolean isSetFunction(String name) {
    return name.equals("generate_series")
        || name.equals("unnest")
        || JsonSetFunctions.isDefined(name);
  }

  static SetFunction bindCall(String name, List<ExpressionNode> nodes, ExpressionBinder binder) {
    if (JsonSetFunctions.isDefined(name)) {
      return JsonSetFunctions.bindCall(name, binder.bindAll(nodes), binder.getContext());
    }
    return name.equals("unnest")
        ? bindUnnest(nodes, binder)
        : bindSeries(binder.bindAll(nodes), binder.getContext());
  }

  private static SetFunction bindUnnest(List<ExpressionNode> nodes, ExpressionBinder binder) {
    if (nodes.size() != 1) {
      throw TermflowException.createUnsupported("unnest of anything but one array");
    }
    ArrayBinder array = new ArrayBinder(binder);
    List<Expression> elements = array.bindElements(nodes.getFirst());
    if (elements == null || elements.isEmpty()) {
      return new SetFunction(List.of(), array.getEmptyArrayType(nodes.getFirst()));
    }
    DataType type = BindContext.findCommonType("unnest", elements);
    return new SetFunction(
        elements.stream()
            .map(element -> binder.getContext().coerceTo(element, type, CastContext.IMPLICIT))
            .toList(),
        type);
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
        IntStream.range(0, 3)
            .mapToObj(
                index ->
                    context.coerceTo(arguments.get(index), types.get(index), CastContext.IMPLICIT))
            .toList(),
        type);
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
