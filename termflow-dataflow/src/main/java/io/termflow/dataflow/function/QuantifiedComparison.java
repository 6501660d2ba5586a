package io.termflow.dataflow.function;

import static io.termflow.dataflow.function.Overload.ANY;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.ArrayValue;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** ANY and ALL over an array whose elements are not known to the planner. */
final class QuantifiedComparison {
  private QuantifiedComparison() {}

  static void defineOverloads(String name, Functions functions) {
    if (name.equals(Expressions.ANY_ELEMENT) || name.equals(Expressions.ALL_ELEMENTS)) {
      functions
          .define(TypeKind.BOOLEAN, ANY, ANY, TypeKind.TEXT)
          .markNonStrict()
          .markInfallibleIf(QuantifiedComparison::isInfallible)
          .computeVector(
              arguments -> compareElements(arguments, name.equals(Expressions.ALL_ELEMENTS)));
    }
  }

  private static boolean isInfallible(Expression.Call call) {
    List<Expression> arguments = call.arguments();
    return arguments.get(2) instanceof Expression.Literal symbol
        && !Expressions.canFail(
            resolveOperator(
                symbol.value().getString(), arguments.get(0).type(), arguments.get(1).type()));
  }

  /** The value is column 0 of the result, and the element is column 1. */
  private static Expression resolveOperator(String symbol, DataType valueType, DataType arrayType) {
    return new FunctionResolver(ZoneOffset.UTC)
        .resolveCall(
            symbol,
            new Expression.Column(0, valueType),
            new Expression.Column(1, arrayType.getElementType()));
  }

  private static Vector compareElements(Arguments arguments, boolean isAll) {
    DataType elementType = arguments.getType(1).getElementType();
    Function<String, CompiledExpression> compiler =
        symbol ->
            ExpressionCompiler.compile(
                resolveOperator(symbol, arguments.getType(0), arguments.getType(1)),
                arguments.getZone());
    Vector values = arguments.getVector(0);
    return RowKernels.computeObjects(
        arguments,
        row -> {
          if (row.isNull(1) || row.getArray(1).isEmpty()) {
            return row.isNull(1) ? Value.NULL : Value.of(isAll);
          }
          ArrayValue array = row.getArray(1);
          int[] rows = new int[array.size()];
          Arrays.fill(rows, row.getRow());
          Batch pairs =
              new Batch(
                  rows.length,
                  List.of(values.gather(rows, rows.length), array.toVector(elementType)),
                  null);
          return combineResults(
              row.parseString(2, CompiledExpression.class, compiler).evaluate(pairs, 0),
              rows.length,
              isAll);
        });
  }

  private static Value combineResults(Vector results, int count, boolean isAll) {
    Value undecided = Value.of(isAll);
    for (int index = 0; index < count; index++) {
      if (results.isNull(index)) {
        undecided = Value.NULL;
      } else if ((((LongVector) results).values()[index] != 0) != isAll) {
        return Value.of(!isAll);
      }
    }
    return undecided;
  }
}
