package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.ExpressionNode.ArrayConstructor;
import io.termflow.sql.ast.ExpressionNode.Cast;
import io.termflow.sql.ast.ExpressionNode.StringConstant;
import io.termflow.sql.ast.TypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Binds the elements of an array that is written in the statement or is a parameter. There are no
 * array values.
 */
final class ArrayBinder {
  private final ExpressionBinder binder;
  private final BindContext context;

  ArrayBinder(ExpressionBinder binder) {
    this.binder = binder;
    this.context = binder.getContext();
  }

  /** Returns the element type of an array that is empty or NULL. */
  DataType getEmptyArrayType(ExpressionNode node) {
    return switch (node) {
      case Cast(_, TypeName name) ->
          TypeBinder.bindType(new TypeName(name.name(), name.modifiers(), false));
      case ExpressionNode.ParameterReference(int number) ->
          context.getParameters().getParameterTypes().get(number - 1);
      default -> DataType.TEXT;
    };
  }

  /** Returns the elements, or null for NULL. Those of a string constant are untyped. */
  @Nullable List<Expression> bindElements(ExpressionNode node) {
    return switch (node) {
      case ArrayConstructor(List<ExpressionNode> nodes) -> {
        if (nodes.isEmpty()) {
          throw createError(
              SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array");
        }
        List<Expression> elements = binder.bindAll(nodes);
        DataType type = BindContext.findCommonType("ARRAY", elements);
        yield elements.stream()
            .map(element -> context.coerceTo(element, type, CastContext.IMPLICIT))
            .toList();
      }
      case StringConstant(String text) ->
          text == null
              ? null
              : binder.bindAll(
                  ArrayText.parseElements(text).stream()
                      .<ExpressionNode>map(StringConstant::new)
                      .toList());
      case ExpressionNode.ParameterReference(int number) ->
          context.getParameters().createArrayElements(number);
      case Cast(ExpressionNode operand, TypeName name) when name.isArray() -> {
        DataType type = TypeBinder.bindType(new TypeName(name.name(), name.modifiers(), false));
        List<Expression> elements =
            operand instanceof ArrayConstructor(List<ExpressionNode> nodes)
                ? binder.bindAll(nodes)
                : bindElements(operand);
        yield elements == null
            ? null
            : elements.stream().map(element -> context.resolveCast(element, type)).toList();
      }
      default ->
          throw TermflowException.createUnsupported(
              "an array that is not ARRAY[...], a string constant or a parameter");
    };
  }
}
