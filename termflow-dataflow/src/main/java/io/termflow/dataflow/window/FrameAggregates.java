package io.termflow.dataflow.window;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.plan.WindowCall;
import io.termflow.dataflow.value.ArrayValue;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.Limits;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.dataflow.window.SliceMemory.WordList;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Evaluates an aggregate over the frame of each row. */
final class FrameAggregates {
  private final WindowCall call;
  private final SortedRows rows;

  /** The result for the rows that precede {@code rows}, which are in every frame. */
  private final Value prefixResult;

  private final int[] ranges = new int[SortedRows.MAX_RANGE_BOUND_COUNT];

  /** The last minimum or maximum, which consecutive results and their prefixes share. */
  private Value selectedValue = Value.NULL;

  private int selectedPosition = -1;

  private FrameAggregates(WindowCall call, SortedRows rows, Value prefixResult) {
    this.prefixResult = prefixResult;
    this.call = call;
    this.rows = rows;
  }

  static IntFunction<Value> createEvaluator(WindowCall call, SortedRows rows, Value prefixResult) {
    FrameAggregates frames = new FrameAggregates(call, rows, prefixResult);
    return switch (call.kind()) {
      case COUNT -> frames.countValues();
      case SUM -> frames.addValues();
      case MIN -> frames.selectValues(false);
      case MAX -> frames.selectValues(true);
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
    WordList counts = accumulateCounts();
    long prefixCount = prefixResult.isNull() ? 0 : prefixResult.getLong();
    return position -> {
      rows.findFrame(call.frame(), position, ranges);
      return Value.of(prefixCount + sumRanges(counts));
    };
  }

  /** Returns the number of values before each position. */
  private WordList accumulateCounts() {
    WordList counts = rows.createCumulativeSums();
    for (int position = 0; position < rows.getRowCount(); position++) {
      boolean isCounted =
          call.argumentColumns().isEmpty()
              || !rows.isNull(call.argumentColumns().getFirst(), position);
      counts.addWord(
          counts.getWord(position) + (isCounted ? rows.getWeight(call.frame(), position) : 0));
    }
    return counts;
  }

  private long sumRanges(WordList cumulativeSums) {
    long sum = 0;
    for (int range = 0; range < ranges.length; range += 2) {
      sum += cumulativeSums.getWord(ranges[range + 1]) - cumulativeSums.getWord(ranges[range]);
    }
    return sum;
  }

  /** Sums integers or scaled integers in constant time per frame; null if a sum could overflow. */
  private @Nullable IntFunction<Value> addSmallIntegers(DataType argumentType) {
    int column = call.argumentColumns().getFirst();
    WordList sums = rows.createCumulativeSums();
    double limit = 0x1p62 / (rows.getRowCount() + 1);
    for (int position = 0; position < rows.getRowCount(); position++) {
      long value = rows.isNull(column, position) ? 0 : rows.getLong(column, position);
      long weight = rows.getWeight(call.frame(), position);
      if (Math.abs((double) value * (double) weight) > limit) {
        return null;
      }
      sums.addWord(sums.getWord(position) + value * weight);
    }
    WordList counts = accumulateCounts();
    boolean isNumeric = call.type().kind() == TypeKind.NUMERIC;
    BigDecimal prefixSum =
        prefixResult.isNull() ? BigDecimal.ZERO : Numerics.fromValue(prefixResult, call.type());
    return position -> {
      rows.findFrame(call.frame(), position, ranges);
      if (sumRanges(counts) == 0) {
        return prefixResult;
      }
      long sum = sumRanges(sums);
      return isNumeric
          ? Numerics.toValue(
              Numerics.fromValue(Value.of(sum), argumentType).add(prefixSum), call.type())
          : Value.of(prefixSum.longValue() + sum);
    };
  }

  private IntFunction<Value> addValues() {
    DataType argumentType = rows.getType(call.argumentColumns().getFirst());
    IntFunction<Value> integerSums =
        ValueOrder.of(argumentType) == ValueOrder.INTEGER ? addSmallIntegers(argumentType) : null;
    if (integerSums != null) {
      return integerSums;
    }
    return switch (call.type().kind()) {
      case REAL, DOUBLE ->
          reduceValues(
              value -> Double.longBitsToDouble(value.getLong()),
              this::addFloats,
              WindowFunctions::createDouble);
      case INTERVAL ->
          reduceValues(Intervals::fromValue, FrameAggregates::addIntervals, Intervals::toValue);
      default ->
          reduceRows(
              position -> readWeightedDecimal(position, argumentType),
              BigDecimal::add,
              this::encodeDecimalSum);
    };
  }

  private BigDecimal readWeightedDecimal(int position, DataType type) {
    return Numerics.fromValue(rows.getValue(call.argumentColumns().getFirst(), position), type)
        .multiply(BigDecimal.valueOf(rows.getWeight(call.frame(), position)));
  }

  private Value encodeDecimalSum(BigDecimal frameSum) {
    BigDecimal sum =
        prefixResult.isNull()
            ? frameSum
            : frameSum.add(Numerics.fromValue(prefixResult, call.type()));
    if (call.type().kind() == TypeKind.NUMERIC) {
      return Numerics.toValue(sum, call.type());
    }
    if (sum.toBigInteger().bitLength() >= Long.SIZE) {
      throw new TermflowException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
    }
    return Value.of(sum.longValue());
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

  /** Reduces positions, so that the values stay in the spillable state. */
  private IntFunction<Value> selectValues(boolean isMaximum) {
    SortKey key = new SortKey(call.argumentColumns().getFirst(), isMaximum, false);
    Comparator<Value> order = ValueOrder.of(call.type())::compareValues;
    BinaryOperator<Value> selector =
        isMaximum ? BinaryOperator.maxBy(order) : BinaryOperator.minBy(order);
    return this.<Integer>reduceRows(
        position -> position,
        (left, right) -> rows.comparePositions(key, left, right) <= 0 ? left : right,
        position -> {
          if (position != selectedPosition) {
            Value value = rows.getValue(key.column(), position);
            selectedValue = prefixResult.isNull() ? value : selector.apply(prefixResult, value);
            selectedPosition = position;
          }
          return selectedValue;
        });
  }

  private IntFunction<Value> reduceLongs(BinaryOperator<Long> combiner) {
    return reduceValues(Value::getLong, combiner, result -> Value.of(result.longValue()));
  }

  private <T> IntFunction<Value> reduceValues(
      Function<Value, T> decoder, BinaryOperator<T> combiner, Function<T, Value> encoder) {
    int column = call.argumentColumns().getFirst();
    return reduceRows(
        position -> decoder.apply(rows.getValue(column, position)), combiner, encoder);
  }

  /** {@code reader} takes a position whose argument is not NULL. */
  private <T> IntFunction<Value> reduceRows(
      IntFunction<T> reader, BinaryOperator<T> combiner, Function<T, Value> encoder) {
    int column = call.argumentColumns().getFirst();
    if (call.frame().hasSmallRowOffsets()) {
      // A fold in row order rounds alike in every slice that contains the frame; a tree does not.
      return position -> {
        rows.findFrame(call.frame(), position, ranges);
        T result = null;
        for (int range = 0; range < ranges.length; range += 2) {
          for (int member = ranges[range]; member < ranges[range + 1]; member++) {
            if (!rows.isNull(column, member)) {
              T value = reader.apply(member);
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
            position -> rows.isNull(column, position) ? null : reader.apply(position),
            combiner);
    return position -> {
      rows.findFrame(call.frame(), position, ranges);
      T result = tree.combineRanges(ranges);
      return result == null ? prefixResult : encoder.apply(result);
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
