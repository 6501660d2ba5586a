package io.termflow.dataflow.window;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.WindowCall;
import io.termflow.dataflow.value.ArrayValue;
import java.time.ZoneOffset;

/** Evaluates percentile_cont, percentile_disc and mode on rows sorted by their first argument. */
final class OrderedSetAggregates {
  /** The sorted rows of a group whose first argument is not NULL. */
  interface SortedValues {
    Value getValue(int column, long position);
  }

  private OrderedSetAggregates() {}

  static Value evaluateCall(WindowCall call, SortedRows rows) {
    int column = call.argumentColumns().getFirst();
    int start = 0;
    int end = rows.getRowCount();
    if (rows.isNull(column, start)) {
      start = rows.getPeerEnd(start);
    } else if (rows.isNull(column, end - 1)) {
      end = rows.getPeerStart(end - 1);
    }
    if (start == end) {
      return Value.NULL;
    }
    if (call.kind() == WindowCall.Kind.MODE) {
      return rows.getValue(column, findMode(rows, start, end));
    }
    int first = start;
    return computePercentile(
        call, end - start, (argument, position) -> rows.getValue(argument, first + (int) position));
  }

  static Value computePercentile(WindowCall call, long valueCount, SortedValues rows) {
    Value argument = rows.getValue(call.argumentColumns().getLast(), 0);
    return argument instanceof Value.BytesValue
        ? ArrayValue.toValue(
            ArrayValue.fromValue(argument).stream()
                .map(fraction -> computePercentile(call, valueCount, rows, fraction))
                .toList(),
            call.type())
        : computePercentile(call, valueCount, rows, argument);
  }

  private static Value computePercentile(
      WindowCall call, long valueCount, SortedValues rows, Value argument) {
    int column = call.argumentColumns().getFirst();
    if (argument.isNull()) {
      return argument;
    }
    double fraction = Double.longBitsToDouble(argument.getLong());
    if (!(fraction >= 0 && fraction <= 1)) {
      throw new TermflowException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "percentile value " + fraction + " is not between 0 and 1");
    }
    if (call.kind() == WindowCall.Kind.PERCENTILE_DISC) {
      return rows.getValue(
          column, Math.max(0, (long) Math.ceil(fraction * (double) valueCount) - 1));
    }
    double offset = fraction * (double) (valueCount - 1);
    double lowerOffset = Math.floor(offset);
    Value lower = rows.getValue(column, (long) lowerOffset);
    return offset == lowerOffset
        ? lower
        : interpolateValues(
            lower,
            rows.getValue(column, (long) lowerOffset + 1),
            offset - lowerOffset,
            call.type().getElementType());
  }

  private static int findMode(SortedRows rows, int start, int end) {
    int best = start;
    for (int position = start; position < end; position = rows.getPeerEnd(position)) {
      if (rows.getPeerEnd(position) - position > rows.getPeerEnd(best) - best) {
        best = position;
      }
    }
    return best;
  }

  private static Value interpolateValues(
      Value lower, Value upper, double proportion, DataType type) {
    if (type.kind() == TypeKind.INTERVAL) {
      Expression base = new Expression.Literal(lower, type);
      Expression distance =
          Expressions.createCall("-", type, new Expression.Literal(upper, type), base);
      Expression step =
          Expressions.createCall(
              "*",
              type,
              distance,
              new Expression.Literal(WindowFunctions.createDouble(proportion), DataType.DOUBLE));
      return ExpressionCompiler.evaluateConstant(
          Expressions.createCall("+", type, base, step), ZoneOffset.UTC, 0);
    }
    double base = Double.longBitsToDouble(lower.getLong());
    return WindowFunctions.createDouble(
        base + proportion * (Double.longBitsToDouble(upper.getLong()) - base));
  }
}
