package io.termflow.sql.binder;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Parameter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The parameters that a statement references, and the types that are inferred for them. */
final class StatementParameters {
  private final List<DataType> parameterTypes;
  private final Map<Integer, Optional<List<Value>>> arrayValues;
  private final Set<Integer> arrayIndexes = new TreeSet<>();
  private final Set<Integer> scalarIndexes = new TreeSet<>();
  private boolean hasUntypedParameter;
  private boolean hasParameter;

  StatementParameters(
      List<DataType> parameterTypes, Map<Integer, Optional<List<Value>>> arrayValues) {
    this.parameterTypes = new ArrayList<>(parameterTypes);
    this.arrayValues = arrayValues;
  }

  /** Returns whether a parameter was referenced before its type was known. */
  boolean hasUntypedParameter() {
    return hasUntypedParameter;
  }

  boolean hasParameter() {
    return hasParameter;
  }

  /**
   * Returns the elements of an array parameter, or null for NULL. Until its value is known, the
   * parameter stands for its only element, so that it takes the type of the elements.
   */
  @Nullable List<Expression> createArrayElements(int number) {
    arrayIndexes.add(number - 1);
    Parameter parameter = createReference(number);
    Optional<List<Value>> elements = arrayValues.get(number - 1);
    if (elements == null) {
      return List.of(parameter);
    }
    return elements
        .map(
            values ->
                values.stream()
                    .<Expression>map(value -> new Expression.Literal(value, parameter.type()))
                    .toList())
        .orElse(null);
  }

  List<Integer> getArrayIndexes() {
    return List.copyOf(arrayIndexes);
  }

  Parameter createParameter(int number) {
    scalarIndexes.add(number - 1);
    return createReference(number);
  }

  private Parameter createReference(int number) {
    if (arrayIndexes.contains(number - 1) && scalarIndexes.contains(number - 1)) {
      throw TermflowException.createUnsupported(
          "using the array parameter $" + number + " outside ANY, ALL and unnest");
    }
    while (parameterTypes.size() < number) {
      parameterTypes.add(DataType.UNKNOWN);
    }
    Parameter parameter = new Parameter(number - 1, parameterTypes.get(number - 1));
    hasParameter = true;
    hasUntypedParameter |= BindContext.isUntyped(parameter);
    return parameter;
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
