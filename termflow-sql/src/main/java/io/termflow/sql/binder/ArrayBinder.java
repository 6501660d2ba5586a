package io.termflow.sql.binder;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.ArrayValue;
import io.termflow.sql.ast.ExpressionNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds array constructors and subscripts. */
final class ArrayBinder {
  private final ExpressionBinder binder;
  private final BindContext context;

  ArrayBinder(ExpressionBinder binder) {
    this.binder = binder;
    this.context = binder.getContext();
  }

  static Expression createEmptyArray(DataType arrayType) {
    return new Expression.Literal(ArrayValue.toValue(List.of(), arrayType), arrayType);
  }

  /** {@code castType} is the element type of a cast that encloses the constructor. */
  Expression bindConstructor(ExpressionNode.ArrayConstructor node, @Nullable DataType castType) {
    List<Expression> values = binder.bindAll(node.elements());
    List<Expression> elements =
        castType == null ? context.getCatalogTypes().convertAlternatives(values) : values;
    if (elements.isEmpty() && castType == null) {
      throw Errors.createError(
          SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array");
    }
    if (elements.stream().anyMatch(element -> element.type().kind().isArray())) {
      throw TermflowException.createUnsupported("a multidimensional array");
    }
    DataType type = castType == null ? BindContext.findCommonType("ARRAY", elements) : castType;
    CastContext castContext = castType == null ? CastContext.IMPLICIT : CastContext.EXPLICIT;
    Expression array =
        elements.isEmpty()
            ? createEmptyArray(type.getArrayType())
            : new Expression.Call(
                Expressions.ARRAY,
                elements.stream()
                    .map(element -> context.coerceTo(element, type, castContext))
                    .toList(),
                type.getArrayType());
    return castType == null ? context.getCatalogTypes().inheritType(array, elements) : array;
  }

  Expression bindSubscript(ExpressionNode.Subscript node) {
    Expression operand = binder.bindExpression(node.operand());
    Expression lower = binder.bindExpression(node.lower());
    DataType type = operand.type();
    if (type.equals(DataType.JSONB) && node.upper() == null) {
      return context.resolveCall(
          "jsonb_extract_path", operand, context.resolveCast(lower, DataType.TEXT));
    }
    if (node.isChained()) {
      throw TermflowException.createUnsupported("a subscript for a multidimensional array");
    }
    if (!type.kind().isArray()) {
      throw Errors.createError(
          SqlState.DATATYPE_MISMATCH, "type " + type + " does not support this subscript");
    }
    Expression result =
        node.upper() == null
            ? Expressions.createCall(
                Expressions.SUBSCRIPT, type.getElementType(), operand, coerceSubscript(lower))
            : Expressions.createCall(
                Expressions.SUBSCRIPT,
                type,
                operand,
                coerceSubscript(lower),
                coerceSubscript(binder.bindExpression(node.upper())));
    return context.getCatalogTypes().inheritType(result, List.of(operand));
  }

  /** Returns the elements of a constructor or a constant, and null for any other array. */
  static @Nullable List<Expression> findElements(Expression array) {
    if (array instanceof Expression.Literal(Value.BytesValue value, DataType type)) {
      return ArrayValue.fromValue(value).stream()
          .<Expression>map(element -> new Expression.Literal(element, type.getElementType()))
          .toList();
    }
    if (Expressions.isCall(array, Expressions.CAST) && array.type().precision() < 0) {
      Expression operand = Expressions.getArguments(array).getFirst();
      List<Expression> elements = operand.type().kind().isArray() ? findElements(operand) : null;
      return elements == null
          ? null
          : elements.stream()
              .map(element -> Expressions.createCast(element, array.type().getElementType()))
              .toList();
    }
    return Expressions.isCall(array, Expressions.ARRAY) ? Expressions.getArguments(array) : null;
  }

  private Expression coerceSubscript(Expression subscript) {
    return context.coerceArgument(subscript, DataType.INTEGER, "an array subscript");
  }
}
