package io.termflow.sql.binder;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Parameter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The parameters that a statement references, and the types that are inferred for them. */
final class StatementParameters {
  private final List<DataType> parameterTypes;
  private final Map<Integer, Value> inlinedValues;
  private final Set<Integer> inlinedIndexes = new TreeSet<>();

  private boolean hasUntypedParameter;
  private boolean hasParameter;

  StatementParameters(List<DataType> parameterTypes, Map<Integer, Value> inlinedValues) {
    this.parameterTypes = new ArrayList<>(parameterTypes);
    this.inlinedValues = inlinedValues;
  }

  /** Returns whether a parameter was referenced before its type was known. */
  boolean hasUntypedParameter() {
    return hasUntypedParameter;
  }

  boolean hasParameter() {
    return hasParameter;
  }

  /** Makes the parameter a literal once its value is known, so that the planner can use it. */
  void markInlined(int number) {
    inlinedIndexes.add(number - 1);
  }

  List<Integer> getInlinedIndexes() {
    return List.copyOf(inlinedIndexes);
  }

  Expression createParameter(int number) {
    while (parameterTypes.size() < number) {
      parameterTypes.add(DataType.UNKNOWN);
    }
    Parameter parameter = new Parameter(number - 1, parameterTypes.get(number - 1));
    hasParameter = true;
    hasUntypedParameter |= BindContext.isUntyped(parameter);
    Value value = inlinedValues.get(number - 1);
    return value == null ? parameter : new Expression.Literal(value, parameter.type());
  }

  /** Returns the parameter types; text for those that no context has decided. */
  List<DataType> getParameterTypes() {
    return parameterTypes.stream()
        .map(type -> type.kind() == TypeKind.UNKNOWN ? DataType.TEXT : type)
        .toList();
  }

  /**
   * Gives the untyped parameters among {@code arguments} their types in {@code result}, and returns
   * it.
   */
  Expression inferParameters(Expression result, List<Expression> arguments) {
    if (hasUntypedParameter
        && arguments.stream()
            .anyMatch(
                argument -> argument instanceof Parameter && BindContext.isUntyped(argument))) {
      inferParameters(result);
    }
    return result;
  }

  void inferParameters(Expression result) {
    Expressions.visitNodes(
        result,
        node -> {
          if (node instanceof Parameter(int index, DataType type)
              && parameterTypes.get(index).kind() == TypeKind.UNKNOWN) {
            parameterTypes.set(index, DataType.of(type.kind()));
          }
        });
  }
}
