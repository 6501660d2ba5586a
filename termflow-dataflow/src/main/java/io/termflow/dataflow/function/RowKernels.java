package io.termflow.dataflow.function;

import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.Json;
import io.termflow.dataflow.value.Limits;
import io.termflow.dataflow.value.Numerics;
import java.math.BigDecimal;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Turns functions of one row into kernels, for calls that have no loop of their own. */
final class RowKernels {
  private RowKernels() {}

  static Vector computeLongs(Arguments arguments, ToLongFunction<Arguments> function) {
    long[] result = new long[arguments.getRowCount()];
    while (arguments.advanceRow()) {
      result[arguments.getRow()] = function.applyAsLong(arguments);
    }
    return new LongVector(result, null);
  }

  /** Runs {@code appender}, which appends exactly one value, for each row. */
  static Vector appendRows(Arguments arguments, BiConsumer<Arguments, VectorBuilder> appender) {
    VectorBuilder builder =
        VectorBuilder.create(arguments.getResultType(), arguments.getRowCount());
    while (arguments.advanceRow()) {
      appender.accept(arguments, builder);
      if (builder instanceof BytesVectorBuilder bytes) {
        Limits.checkVectorLength(bytes.getDataLength());
      }
    }
    return builder.build();
  }

  /** {@code function} returns null, a Value, String, BigDecimal, Interval or Json. */
  static Vector computeObjects(
      Arguments arguments, Function<Arguments, @Nullable Object> function) {
    DataType type = arguments.getResultType();
    return appendRows(
        arguments,
        (row, builder) -> {
          Value value =
              switch (function.apply(row)) {
                case null -> Value.NULL;
                case Value physical -> physical;
                case String text -> Value.of(text);
                case BigDecimal decimal -> Numerics.toValue(decimal, type);
                case Interval interval -> Intervals.toValue(interval);
                case Object json -> Value.of(Json.format((Json) json));
              };
          if (value instanceof Value.BytesValue(byte[] bytes)) {
            Limits.checkValueLength(bytes.length);
          }
          builder.appendValue(value);
        });
  }
}
