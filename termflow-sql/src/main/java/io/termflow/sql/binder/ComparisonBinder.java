package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.createSyntaxError;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.ExpressionNode.ArrayComparison;
import io.termflow.sql.ast.ExpressionNode.Between;
import io.termflow.sql.ast.ExpressionNode.InList;
import io.termflow.sql.ast.ExpressionNode.NullTest;
import io.termflow.sql.ast.ExpressionNode.RowConstructor;
import io.termflow.sql.parser.SqlLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds infix operators and the predicates that can take rows or lists. */
final class ComparisonBinder {
  private static final int MAX_ORDERED_FIELD_COUNT = 32;

  private final ExpressionBinder binder;
  private final BindContext context;

  ComparisonBinder(ExpressionBinder binder) {
    this.binder = binder;
    this.context = binder.getContext();
  }

  /** Returns the fields of a row constructor, or any other node as the only field. */
  static List<ExpressionNode> getFields(ExpressionNode node) {
    return node instanceof RowConstructor(List<ExpressionNode> fields) ? fields : List.of(node);
  }

  Expression bindOperator(String symbol, ExpressionNode left, ExpressionNode right) {
    if (left instanceof RowConstructor && right instanceof RowConstructor) {
      return compareRows(symbol, binder.bindAll(getFields(left)), binder.bindAll(getFields(right)));
    }
    return context.resolveCall(symbol, binder.bindExpression(left), binder.bindExpression(right));
  }

  Expression compareRows(String symbol, List<Expression> left, List<Expression> right) {
    if (left.size() != right.size()) {
      throw createSyntaxError("unequal number of entries in row expressions");
    }
    if (left.size() == 1) {
      return compareValues(symbol, left.getFirst(), right.getFirst());
    }
    if (left.isEmpty()
        || !(Expressions.isComparison(symbol) || symbol.equals(Expressions.IS_NOT_DISTINCT))) {
      throw TermflowException.createUnsupported(
          "operator " + symbol + " on rows of " + left.size() + " fields");
    }
    if (symbol.equals(Expressions.EQUAL)
        || symbol.equals(Expressions.NOT_EQUAL)
        || symbol.equals(Expressions.IS_NOT_DISTINCT)) {
      List<Expression> pairs =
          IntStream.range(0, left.size())
              .mapToObj(index -> compareValues(symbol, left.get(index), right.get(index)))
              .toList();
      return joinConditions(!symbol.equals(Expressions.NOT_EQUAL), pairs);
    }
    if (left.size() > MAX_ORDERED_FIELD_COUNT) {
      throw SqlLimits.createTooComplex(
          MAX_ORDERED_FIELD_COUNT, "fields in an ordering comparison of rows");
    }
    Expression result = compareValues(symbol, left.getLast(), right.getLast());
    for (int index = left.size() - 2; index >= 0; index--) {
      context.getComplexity().countTree(left.get(index));
      context.getComplexity().countTree(right.get(index));
      Expression isDecided =
          compareValues(symbol.substring(0, 1), left.get(index), right.get(index));
      Expression isEqual = compareValues(Expressions.EQUAL, left.get(index), right.get(index));
      result =
          joinConditions(false, List.of(isDecided, joinConditions(true, List.of(isEqual, result))));
    }
    return result;
  }

  Expression bindNullTest(NullTest test) {
    List<Expression> tests = new ArrayList<>();
    for (ExpressionNode field : getFields(test.operand())) {
      Expression value = binder.bindExpression(field);
      // An untyped parameter stays undecided, as in "$1 IS NULL OR id = $1".
      Expression isNull =
          Expressions.createIsNull(
              value instanceof Expression.Parameter ? value : context.resolveUnknown(value));
      tests.add(test.isNegated() ? Expressions.createNot(isNull) : isNull);
    }
    return joinConditions(true, tests);
  }

  Expression bindBetween(Between between) {
    Expression range = bindRange(between.operand(), between.low(), between.high());
    return between.isSymmetric()
        ? joinConditions(
            false, List.of(range, bindRange(between.operand(), between.high(), between.low())))
        : range;
  }

  Expression bindInList(InList in) {
    if (in.operand() instanceof RowConstructor) {
      return joinConditions(
          false,
          in.items().stream()
              .map(item -> bindOperator(Expressions.EQUAL, in.operand(), item))
              .toList());
    }
    return resolveIn(binder.bindExpression(in.operand()), binder.bindAll(in.items()));
  }

  Expression bindArrayComparison(ArrayComparison comparison) {
    Expression operand = binder.bindExpression(comparison.left());
    Expression array = bindComparedArray(comparison, operand);
    Expression left =
        Expressions.isComparison(comparison.symbol())
            ? context.getCatalogTypes().convertOperand(operand, /* isArray= */ false, array)
            : operand;
    List<Expression> elements = ArrayBinder.findElements(array);
    if (elements == null || elements.isEmpty()) {
      Expression element = Expressions.createNull(array.type().getElementType());
      Expression value =
          BindContext.isUntyped(left) ? context.resolveCast(left, element.type()) : left;
      compareValues(comparison.symbol(), value, element);
      return elements != null
          ? joinConditions(comparison.isAll(), elements)
          : Expressions.createCall(
              comparison.isAll() ? Expressions.ALL_ELEMENTS : Expressions.ANY_ELEMENT,
              DataType.BOOLEAN,
              value,
              array,
              Expressions.createText(comparison.symbol()));
    }
    if (comparison
        .symbol()
        .equals(comparison.isAll() ? Expressions.NOT_EQUAL : Expressions.EQUAL)) {
      if (left.type().kind() != TypeKind.VARCHAR
          || elements.getFirst().type().kind() != TypeKind.CHAR) {
        Expression in = resolveElementList(left, elements);
        return comparison.isAll() ? Expressions.createNot(in) : in;
      }
      // The operator = compares these types as char, but IN would compare them as varchar.
      context.getAvoidedDefects().add(PlanDefect.PADDED_ELEMENTS);
    }
    List<Expression> conditions = new ArrayList<>();
    for (Expression element : elements) {
      context.getComplexity().countTree(left);
      conditions.add(compareValues(comparison.symbol(), left, element));
    }
    return joinConditions(comparison.isAll(), conditions);
  }

  /** IN would convert the elements to real or char, but the operator = widens such a value. */
  private Expression resolveElementList(Expression value, List<Expression> elements) {
    TypeKind kind = value.type().kind();
    TypeKind elementKind = elements.getFirst().type().kind();
    boolean isNarrowing =
        kind == TypeKind.CHAR
            ? elementKind == TypeKind.TEXT
            : kind == TypeKind.REAL && elementKind != kind && elementKind != TypeKind.DOUBLE;
    if (!isNarrowing) {
      return resolveIn(value, elements);
    }
    DataType wideType = kind == TypeKind.CHAR ? DataType.TEXT : DataType.DOUBLE;
    for (Expression element : elements) {
      if (!FunctionDefects.convertsExactly(
          element, DataType.of(kind), wideType, context.getZone())) {
        context.getAvoidedDefects().add(PlanDefect.NARROWED_ELEMENTS);
      }
    }
    return resolveIn(context.resolveCast(value, wideType), elements);
  }

  /** An untyped array takes the element type that the operator expects. */
  private Expression bindComparedArray(ArrayComparison comparison, Expression left) {
    DataType leftType = left.type();
    ExpressionNode node = comparison.array();
    if ((node instanceof ExpressionNode.Cast cast ? cast.operand() : node)
        instanceof ExpressionNode.ParameterReference(int number)) {
      context.markInlined(number);
    }
    Expression array = binder.bindExpression(node);
    if (Expressions.isComparison(comparison.symbol())) {
      array = context.getCatalogTypes().convertOperand(array, /* isArray= */ true, left);
    }
    if (BindContext.isUntyped(array)) {
      DataType elementType =
          Expressions.isComparison(comparison.symbol()) && leftType.kind() != TypeKind.VARCHAR
              ? leftType
              : Expressions.getArguments(
                      compareValues(
                          comparison.symbol(),
                          Expressions.createNull(leftType),
                          Expressions.createNull(DataType.UNKNOWN)))
                  .getLast()
                  .type();
      return context.resolveCast(array, elementType.getArrayType());
    }
    if (!array.type().kind().isArray()) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          "ANY and ALL require an array or a subquery, not type " + array.type());
    }
    return array;
  }

  private Expression resolveIn(Expression value, List<Expression> items) {
    // An item with a column becomes a comparison of its own, which repeats the value.
    items.stream()
        .filter(item -> Expressions.containsNode(item, node -> node instanceof Expression.Column))
        .forEach(_ -> context.getComplexity().countTree(value));
    return context.resolveCall(
        Expressions.IN, Stream.concat(Stream.of(value), items.stream()).toList());
  }

  private Expression bindRange(ExpressionNode operand, ExpressionNode low, ExpressionNode high) {
    return joinConditions(
        true,
        List.of(
            bindOperator(Expressions.GREATER_OR_EQUAL, operand, low),
            bindOperator(Expressions.LESS_OR_EQUAL, operand, high)));
  }

  private Expression compareValues(String symbol, Expression left, Expression right) {
    Expression result = context.resolveCall(symbol, left, right);
    if (!result.type().equals(DataType.BOOLEAN)) {
      throw createError(
          SqlState.DATATYPE_MISMATCH,
          "operator " + symbol + " must yield type boolean, not type " + result.type());
    }
    return result;
  }

  private static Expression joinConditions(boolean isAnd, List<Expression> conditions) {
    return isAnd ? Expressions.joinConjuncts(conditions) : Expressions.joinDisjuncts(conditions);
  }
}
