package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.quoteName;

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
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the elements of an array that is written in the statement. There are no array values. */
final class ArrayBinder {
  private final ExpressionBinder binder;
  private final BindContext context;

  ArrayBinder(ExpressionBinder binder) {
    this.binder = binder;
    this.context = binder.getContext();
  }

  /** Returns the elements, or null for NULL. Those of a string constant are untyped. */
  @Nullable List<Expression> bindElements(ExpressionNode node) {
    switch (node) {
      case ArrayConstructor(List<ExpressionNode> nodes) -> {
        if (nodes.isEmpty()) {
          throw createError(
              SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array");
        }
        List<Expression> elements = binder.bindAll(nodes);
        DataType type = BindContext.findCommonType("ARRAY", elements);
        return elements.stream()
            .map(element -> context.coerceTo(element, type, CastContext.IMPLICIT))
            .toList();
      }
      case StringConstant(String text) -> {
        return text == null ? null : binder.bindAll(parseElements(text));
      }
      case Cast(ExpressionNode operand, TypeName name) when name.isArray() -> {
        DataType type = TypeBinder.bindType(new TypeName(name.name(), name.modifiers(), false));
        List<Expression> elements =
            operand instanceof ArrayConstructor(List<ExpressionNode> nodes)
                ? binder.bindAll(nodes)
                : bindElements(operand);
        return elements == null
            ? null
            : elements.stream().map(element -> context.resolveCast(element, type)).toList();
      }
      default ->
          throw TermflowException.createUnsupported(
              "an array that is not ARRAY[...] or a string constant");
    }
  }

  /** Parses the text form of a one-dimensional array. */
  private static List<ExpressionNode> parseElements(String text) {
    String literal = text.strip();
    if (!literal.startsWith("{") || !literal.endsWith("}")) {
      throw createMalformed(text);
    }
    List<ExpressionNode> elements = new ArrayList<>();
    int start = 1;
    boolean isInQuotes = false;
    for (int index = 1; index < literal.length(); index++) {
      char character = literal.charAt(index);
      if (character == '\\') {
        index++;
      } else if (character == '"') {
        isInQuotes = !isInQuotes;
      } else if (!isInQuotes && character == '{') {
        throw TermflowException.createUnsupported("a multidimensional array");
      } else if (!isInQuotes && (character == ',' || character == '}')) {
        String element = literal.substring(start, index).strip();
        boolean isLast = index == literal.length() - 1;
        if (element.isEmpty() && isLast && elements.isEmpty()) {
          return elements;
        }
        if (element.isEmpty() || (character == '}' && !isLast)) {
          throw createMalformed(text);
        }
        elements.add(
            new StringConstant(
                element.equalsIgnoreCase("null") ? null : decodeElement(element, text)));
        start = index + 1;
      }
    }
    if (start != literal.length()) {
      throw createMalformed(text);
    }
    return elements;
  }

  private static String decodeElement(String element, String text) {
    boolean isQuoted = element.startsWith("\"") && element.endsWith("\"");
    int end = element.length() - (isQuoted ? 1 : 0);
    StringBuilder value = new StringBuilder();
    for (int index = isQuoted ? 1 : 0; index < end; index++) {
      if (element.charAt(index) == '"' || (element.charAt(index) == '\\' && ++index == end)) {
        throw createMalformed(text);
      }
      value.append(element.charAt(index));
    }
    return value.toString();
  }

  private static TermflowException createMalformed(String text) {
    return createError(
        SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: " + quoteName(text));
  }
}
