package io.termflow.dataflow.join;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.LongVectorBuilder;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.value.DateTimes;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.ValueOrder;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** The values of one call of generate_series. */
@FunctionalInterface
interface Series {
  /** Appends the next value, or returns false at the end of the series. */
  boolean appendNextValue(VectorBuilder output);

  /** Creates the series for {@code arguments}: start, stop and step, of the types {@code types}. */
  static Series create(
      List<Value> arguments, List<DataType> types, DataType resultType, ZoneId zone) {
    if (arguments.contains(Value.NULL)) {
      return _ -> false;
    }
    Value step = arguments.get(2);
    if (resultType.kind() == TypeKind.NUMERIC) {
      BigDecimal stop = Numerics.fromValue(arguments.get(1), types.get(1));
      BigDecimal increment = Numerics.fromValue(step, types.get(2));
      int direction = checkDirection(increment.signum());
      return fromValues(
          Stream.iterate(
                  Numerics.fromValue(arguments.get(0), types.get(0)),
                  value -> value.compareTo(stop) != direction,
                  increment::add)
              .map(value -> Numerics.toValue(value, resultType))
              .iterator());
    }
    long start = arguments.get(0).getLong();
    long stop = arguments.get(1).getLong();
    if (types.get(2).kind() != TypeKind.INTERVAL) {
      long increment = step.getLong();
      return new LongSeries(
          start, stop, checkDirection(Long.signum(increment)), value -> value + increment);
    }
    Interval increment = Intervals.fromValue(step);
    int direction =
        checkDirection(
            Integer.signum(
                ValueOrder.INTERVAL.compareValues(step, Intervals.toValue(new Interval(0, 0, 0)))));
    ZoneId stepZone = resultType.kind() == TypeKind.TIMESTAMPTZ ? zone : ZoneOffset.UTC;
    return new LongSeries(
        start, stop, direction, value -> DateTimes.addInterval(value, increment, stepZone));
  }

  private static Series fromValues(Iterator<Value> values) {
    return output -> {
      boolean hasValue = values.hasNext();
      if (hasValue) {
        output.appendValue(values.next());
      }
      return hasValue;
    };
  }

  private static int checkDirection(int direction) {
    if (direction == 0) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE, "step size of generate_series cannot equal zero");
    }
    return direction;
  }

  /** Integers or timestamps. It ends where a step overflows or does not advance. */
  final class LongSeries implements Series {
    private final long stop;
    private final int direction;
    private final LongUnaryOperator successor;
    private long value;
    private boolean isExhausted;

    LongSeries(long start, long stop, int direction, LongUnaryOperator successor) {
      this.stop = stop;
      this.direction = direction;
      this.successor = successor;
      value = start;
    }

    @Override
    public boolean appendNextValue(VectorBuilder output) {
      if (isExhausted || Long.compare(value, stop) == direction) {
        return false;
      }
      ((LongVectorBuilder) output).appendLong(value);
      long next = successor.applyAsLong(value);
      isExhausted = Long.compare(next, value) != direction;
      value = next;
      return true;
    }
  }
}
