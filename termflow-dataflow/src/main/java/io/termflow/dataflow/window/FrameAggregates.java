package io.termflow.dataflow.window;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.WindowCall;
import io.termflow.dataflow.value.ArrayValue;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.Limits;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.ValueOrder;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Evaluates an aggregate over the frame of each row. */
final class FrameAggregates {
  private final WindowCall call;
  private final SortedRows rows;
  private final int[] ranges = new int[SortedRows.MAX_RANGE_BOUND_COUNT];

  private FrameAggregates(WindowCall call, SortedRows rows) {
    this.call = call;
    this.rows = rows;
  }

  static IntFunction<Value> createEvaluator(WindowCall call, SortedRows rows) {
    FrameAggregates frames = new FrameAggregates(call, rows);
    ValueOrder order = ValueOrder.of(call.type());
    return switch (call.kind()) {
      case COUNT -> frames.countValues();
      case SUM -> frames.addValues();
      case MIN ->
          frames.reduceValues(
              value -> value, BinaryOperator.<Value>minBy(order::compareValues), value -> value);
      case MAX ->
          frames.reduceValues(
              value -> value, BinaryOperator.<Value>maxBy(order::compareValues), value -> value);
      case BIT_AND -> frames.reduceLongs((first, second) -> first & second);
      case BIT_OR -> frames.reduceLongs((first, second) -> first | second);
      case BIT_XOR -> frames.reduceLongs((first, second) -> first ^ second);
      case STRING_AGG -> frames::concatenateValues;
      case ARRAY_AGG -> frames::collectValues;
      default ->
          throw new IllegalArgumentException(call.kind() + " is not an aggregate over a frame");
    };
  }

  private IntFunction<Value> countValues() {
    int[] prefixCounts = new int[rows.getRowCount() + 1];
    for (int position = 0; position < rows.getRowCount(); position++) {
      boolean isCounted =
          call.argumentColumns().isEmpty()
              || !rows.isNull(call.argumentColumns().getFirst(), position);
      prefixCounts[position + 1] = prefixCounts[position] + (isCounted ? 1 : 0);
    }
    return position -> {
      rows.findFrame(call.frame(), position, ranges);
      long count = 0;
      for (int range = 0; range < ranges.length; range += 2) {
        count += prefixCounts[ranges[range + 1]] - prefixCounts[ranges[range]];
      }
      return Value.of(count);
    };
  }

  private IntFunction<Value> addValues() {
    DataType argumentType = rows.getType(call.argumentColumns().getFirst());
    return switch (call.type().kind()) {
      case NUMERIC ->
          reduceValues(
              value -> Numerics.fromValue(value, argumentType),
              BigDecimal::add,
              sum -> Numerics.toValue(sum, call.type()));
      case REAL, DOUBLE ->
          reduceValues(
              value -> Double.longBitsToDouble(value.getLong()),
              this::addFloats,
              WindowFunctions::createDouble);
      case INTERVAL ->
          reduceValues(Intervals::fromValue, FrameAggregates::addIntervals, Intervals::toValue);
      // The arguments have at most 32 bits, so their sum cannot overflow.
      default -> reduceLongs(Long::sum);
    };
  }

  private static Interval addIntervals(Interval first, Interval second) {
    try {
      return new Interval(
          Math.addExact(first.months(), second.months()),
          Math.addExact(first.days(), second.days()),
          Math.addExact(first.micros(), second.micros()));
    } catch (ArithmeticException overflow) {
      throw new TermflowException(SqlState.DATETIME_FIELD_OVERFLOW, "interval out of range");
    }
  }

  private double addFloats(double first, double second) {
    double sum = call.type().kind() == TypeKind.REAL ? (float) (first + second) : first + second;
    if (Double.isInfinite(sum) && Double.isFinite(first) && Double.isFinite(second)) {
      throw new TermflowException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
    }
    return sum;
  }

  private IntFunction<Value> reduceLongs(BinaryOperator<Long> combiner) {
    return reduceValues(Value::getLong, combiner, result -> Value.of(result.longValue()));
  }

  private <T> IntFunction<Value> reduceValues(
      Function<Value, T> decoder, BinaryOperator<T> combiner, Function<T, Value> encoder) {
    int column = call.argumentColumns().getFirst();
    if (call.frame().isShort()) {
      // A fold in row order rounds alike in every slice that contains the frame; a tree does not.
      return position -> {
        rows.findFrame(call.frame(), position, ranges);
        T result = null;
        for (int range = 0; range < ranges.length; range += 2) {
          for (int member = ranges[range]; member < ranges[range + 1]; member++) {
            if (!rows.isNull(column, member)) {
              T value = decoder.apply(rows.getValue(column, member));
              result = result == null ? value : combiner.apply(result, value);
            }
          }
        }
        return result == null ? Value.NULL : encoder.apply(result);
      };
    }
    SegmentTree<T> tree =
        new SegmentTree<>(
            rows.getRowCount(),
            position ->
                rows.isNull(column, position)
                    ? null
                    : decoder.apply(rows.getValue(column, position)),
            combiner);
    return position -> {
      rows.findFrame(call.frame(), position, ranges);
      T result = tree.combineRanges(ranges);
      return result == null ? Value.NULL : encoder.apply(result);
    };
  }

  private Value concatenateValues(int currentPosition) {
    rows.findFrame(call.frame(), currentPosition, ranges);
    ByteArrayOutputStream text = null;
    for (int range = 0; range < ranges.length; range += 2) {
      for (int position = ranges[range]; position < ranges[range + 1]; position++) {
        Value value = rows.getValue(call.argumentColumns().getFirst(), position);
        if (value.isNull()) {
          continue;
        }
        Value delimiter = rows.getValue(call.argumentColumns().getLast(), position);
        if (text == null) {
          text = new ByteArrayOutputStream();
        } else if (!delimiter.isNull()) {
          text.writeBytes(delimiter.getBytes());
        }
        Limits.checkValueLength((long) text.size() + value.getBytes().length);
        text.writeBytes(value.getBytes());
      }
    }
    return text == null ? Value.NULL : Value.of(text.toByteArray());
  }

  private Value collectValues(int currentPosition) {
    rows.findFrame(call.frame(), currentPosition, ranges);
    int column = call.argumentColumns().getFirst();
    ArrayValue.Builder array = new ArrayValue.Builder(rows.getType(column));
    boolean hasRows = false;
    for (int range = 0; range < ranges.length; range += 2) {
      for (int position = ranges[range]; position < ranges[range + 1]; position++) {
        if (!rows.isNull(call.argumentColumns().getLast(), position)) {
          array.addElement(rows.getValue(column, position));
          hasRows = true;
        }
      }
    }
    return hasRows ? array.build() : Value.NULL;
  }
}
