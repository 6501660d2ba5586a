package io.termflow.dataflow.window;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.plan.WindowCall;
import java.util.List;
import java.util.function.IntFunction;

/** Evaluates the ranking and navigation functions, and dispatches the aggregates. */
final class WindowFunctions {
  private WindowFunctions() {}

  /**
   * Returns the value of {@code call} at each position of {@code rows}, given that for the row
   * before them.
   */
  static IntFunction<Value> createEvaluator(WindowCall call, SortedRows rows, Value prefixResult) {
    GroupPrefix prefix = rows.prefix;
    int rowCount = rows.getRowCount();
    int[] ranges = new int[SortedRows.MAX_RANGE_BOUND_COUNT];
    return switch (call.kind()) {
      case ROW_NUMBER -> position -> Value.of(prefix.rowCount() + position + 1);
      case RANK -> position -> Value.of(prefix.rowCount() + rows.getPeerStart(position) + 1);
      case DENSE_RANK ->
          position -> Value.of(prefix.peerGroupCount() + rows.getPeerGroup(position) + 1);
      case PERCENT_RANK ->
          position ->
              createDouble(rowCount == 1 ? 0 : rows.getPeerStart(position) / (rowCount - 1.0));
      case CUME_DIST -> position -> createDouble(rows.getPeerEnd(position) / (double) rowCount);
      case NTILE ->
          position ->
              findTile(rows.getValue(call.argumentColumns().getFirst(), 0), position, rowCount);
      case LAG -> position -> findShiftedValue(call, rows, position, -1);
      case LEAD -> position -> findShiftedValue(call, rows, position, 1);
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE ->
          position ->
              prefix.rowCount() > 0 ? prefixResult : findFrameValue(call, rows, position, ranges);
      case COUNT, SUM, MIN, MAX, BIT_AND, BIT_OR, BIT_XOR, STRING_AGG, ARRAY_AGG ->
          FrameAggregates.createEvaluator(call, rows, prefixResult);
      case PERCENTILE_CONT, PERCENTILE_DISC, MODE ->
          _ -> OrderedSetAggregates.evaluateCall(call, rows);
    };
  }

  static Value createDouble(double value) {
    return Value.of(Double.doubleToLongBits(value));
  }

  private static Value findTile(Value argument, int position, int rowCount) {
    if (argument.isNull()) {
      return argument;
    }
    long tileCount = argument.getLong();
    if (tileCount <= 0) {
      throw new TermflowException(
          SqlState.INVALID_ARGUMENT_FOR_NTILE_FUNCTION,
          "argument of ntile must be greater than zero, but is " + tileCount);
    }
    // The first tiles have one row more than the others.
    long tileSize = rowCount / tileCount;
    long largeTileCount = rowCount % tileCount;
    return Value.of(
        1
            + (position < largeTileCount * (tileSize + 1)
                ? position / (tileSize + 1)
                : (position - largeTileCount) / tileSize));
  }

  private static Value findShiftedValue(
      WindowCall call, SortedRows rows, int position, int direction) {
    List<Integer> arguments = call.argumentColumns();
    Value offset = arguments.size() > 1 ? rows.getValue(arguments.get(1), position) : Value.of(1);
    if (offset.isNull()) {
      return offset;
    }
    long target = position + direction * offset.getLong();
    if (target >= 0 && target < rows.getRowCount()) {
      return rows.getValue(arguments.getFirst(), (int) target);
    }
    return arguments.size() > 2 ? rows.getValue(arguments.get(2), position) : Value.NULL;
  }

  private static Value findFrameValue(
      WindowCall call, SortedRows rows, int position, int[] ranges) {
    rows.findFrame(call.frame(), position, ranges);
    long remaining = 0;
    if (call.kind() == WindowCall.Kind.NTH_VALUE) {
      Value number = rows.getValue(call.argumentColumns().getLast(), position);
      if (number.isNull()) {
        return number;
      }
      if (number.getLong() <= 0) {
        throw new TermflowException(
            SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION,
            "argument of nth_value must be greater than zero, but is " + number.getLong());
      }
      remaining = number.getLong() - 1;
    }
    boolean isLast = call.kind() == WindowCall.Kind.LAST_VALUE;
    for (int step = 0; step < ranges.length; step += 2) {
      int range = isLast ? ranges.length - 2 - step : step;
      int length = ranges[range + 1] - ranges[range];
      if (remaining < length) {
        return rows.getValue(
            call.argumentColumns().getFirst(),
            isLast ? ranges[range + 1] - 1 : ranges[range] + (int) remaining);
      }
      remaining -= length;
    }
    return Value.NULL;
  }
}
