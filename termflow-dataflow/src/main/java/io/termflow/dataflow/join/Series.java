package io.termflow.dataflow.join;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.LongVectorBuilder;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.value.ArrayValue;
import io.termflow.dataflow.value.DateTimes;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.Json;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.ValueOrder;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** The values of one call of a set-returning function. */
@FunctionalInterface
interface Series {
  /** Appends the next value, or returns false at the end of the series. */
  boolean appendNextValue(VectorBuilder output);

  /**
   * Returns the series of each row of {@code arguments}, whose columns are the start, stop and
   * step, of the types {@code types}. A series is valid until the next one is requested.
   */
  static IntFunction<Series> createFactory(
      Batch arguments, List<DataType> types, DataType resultType, ZoneId zone) {
    IntFunction<Series> factory =
        resultType.kind() == TypeKind.NUMERIC
            ? row -> createNumericSeries(arguments.getRow(row), types, resultType)
            : new LongSeries(
                    arguments, resultType.kind() == TypeKind.TIMESTAMPTZ ? zone : ZoneOffset.UTC)
                ::startRow;
    Vector starts = arguments.getColumn(0);
    Vector stops = arguments.getColumn(1);
    Vector steps = arguments.getColumn(2);
    return row ->
        starts.isNull(row) || stops.isNull(row) || steps.isNull(row)
            ? _ -> false
            : factory.apply(row);
  }

  static Series expandArray(Value array) {
    return array.isNull() ? _ -> false : fromValues(ArrayValue.fromValue(array).iterator());
  }

  /** Returns [key, value] for each member of a jsonb object, or [element] for those of an array. */
  static Series expandDocument(Value value, boolean expectsObject) {
    if (value.isNull()) {
      return _ -> false;
    }
    Json document = Json.parse(value.getBytes(), 0, value.getBytes().length);
    Stream<List<Json>> rows =
        switch (document) {
          case Json.JsonObject object when expectsObject ->
              object.members().entrySet().stream()
                  .map(member -> List.of(new Json.JsonString(member.getKey()), member.getValue()));
          case Json.JsonArray array when !expectsObject -> array.elements().stream().map(List::of);
          default ->
              throw new TermflowException(
                  SqlState.INVALID_PARAMETER_VALUE,
                  "cannot extract "
                      + (expectsObject ? "members" : "elements")
                      + " from a jsonb "
                      + document.getTypeName());
        };
    return fromValues(rows.map(row -> Value.of(Json.format(new Json.JsonArray(row)))).iterator());
  }

  private static Series createNumericSeries(
      List<Value> arguments, List<DataType> types, DataType resultType) {
    BigDecimal stop = Numerics.fromValue(arguments.get(1), types.get(1));
    BigDecimal increment = Numerics.fromValue(arguments.get(2), types.get(2));
    int direction = checkDirection(increment.signum());
    return fromValues(
        Stream.iterate(
                Numerics.fromValue(arguments.get(0), types.get(0)),
                value -> value.compareTo(stop) != direction,
                increment::add)
            .map(value -> Numerics.toValue(value, resultType))
            .iterator());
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
    private final long[] starts;
    private final long[] stops;
    private final Vector steps;
    private final ZoneId zone;
    private LongUnaryOperator successor = LongUnaryOperator.identity();

    /** The value or dictionary code of the step that {@code successor} adds. */
    private long stepKey;

    /** The sign of the step, or 0 before the first row. */
    private int direction;

    private long value;
    private long stop;
    private boolean isExhausted;

    LongSeries(Batch arguments, ZoneId zone) {
      starts = ((LongVector) arguments.getColumn(0)).values();
      stops = ((LongVector) arguments.getColumn(1)).values();
      steps = arguments.getColumn(2);
      this.zone = zone;
    }

    Series startRow(int row) {
      long key =
          steps instanceof BytesVector intervals
              ? intervals.codes()[row]
              : ((LongVector) steps).values()[row];
      if (direction == 0 || key != stepKey) {
        decodeStep(steps.getValue(row));
        stepKey = key;
      }
      value = starts[row];
      stop = stops[row];
      isExhausted = false;
      return this;
    }

    private void decodeStep(Value step) {
      if (steps instanceof LongVector) {
        long increment = step.getLong();
        direction = checkDirection(Long.signum(increment));
        successor = current -> current + increment;
      } else {
        Interval increment = Intervals.fromValue(step);
        direction =
            checkDirection(
                Integer.signum(
                    ValueOrder.INTERVAL.compareValues(
                        step, Intervals.toValue(new Interval(0, 0, 0)))));
        successor = current -> DateTimes.addInterval(current, increment, zone);
      }
    }

    @Override
    public boolean appendNextValue(VectorBuilder output) {
      if (isExhausted || Long.compare(value, stop) == direction) {
        return false;
      }
      long next = successor.applyAsLong(value);
      ((LongVectorBuilder) output).appendLong(value);
      isExhausted = Long.compare(next, value) != direction;
      value = next;
      return true;
    }
  }
}
