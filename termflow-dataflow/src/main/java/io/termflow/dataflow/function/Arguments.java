package io.termflow.dataflow.function;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.LongVectorBuilder;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.budget.CancellationScope;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.spatial.Shape;
import io.termflow.dataflow.spatial.Wkb;
import io.termflow.dataflow.value.ArrayValue;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.Json;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.Utf8;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.dataflow.value.ValueOrder;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The argument vectors of one call. A constant argument is a vector of one row. Vector kernels read
 * whole arrays, and row functions read the row under a cursor.
 */
public final class Arguments {
  private final Call call;
  private final ZoneId zone;
  private final Vector[] vectors;
  private final boolean[] isConstant;
  private final int rowCount;
  private final @Nullable Object[] decodedConstants;
  private final @Nullable CancellationScope cancellation = CancellationScope.findCurrent();
  private int row = -1;

  public Arguments(Call call, ZoneId zone, Vector[] vectors, boolean[] isConstant, int rowCount) {
    this.call = call;
    this.zone = zone;
    this.vectors = vectors;
    this.isConstant = isConstant;
    this.rowCount = rowCount;
    decodedConstants = new @Nullable Object[vectors.length];
  }

  int getRowCount() {
    return rowCount;
  }

  int getCount() {
    return vectors.length;
  }

  ZoneId getZone() {
    return zone;
  }

  DataType getResultType() {
    return call.type();
  }

  DataType getType(int index) {
    return call.arguments().get(index).type();
  }

  boolean isConstant(int index) {
    return isConstant[index];
  }

  /** Returns a vector with one value per row, also for a constant. */
  Vector getVector(int index) {
    return isConstant[index] ? vectors[index].gather(new int[rowCount], rowCount) : vectors[index];
  }

  long[] getLongs(int index) {
    return ((LongVector) getVector(index)).values();
  }

  /** Moves the cursor, which starts before the first row; returns false after the last. */
  boolean advanceRow() {
    if (cancellation != null) {
      cancellation.checkCanceled();
    }
    return ++row < rowCount;
  }

  int getRow() {
    return row;
  }

  boolean isNull(int index) {
    return vectors[index].isNull(getPosition(index));
  }

  long getLong(int index) {
    return ((LongVector) vectors[index]).values()[getPosition(index)];
  }

  int getInt(int index) {
    return (int) getLong(index);
  }

  double getDouble(int index) {
    return Double.longBitsToDouble(getLong(index));
  }

  byte[] getData(int index) {
    return ((BytesVector) vectors[index]).dictionary().data();
  }

  int getStart(int index) {
    return ((BytesVector) vectors[index]).getStart(getPosition(index));
  }

  int getEnd(int index) {
    return ((BytesVector) vectors[index]).getEnd(getPosition(index));
  }

  Value getValue(int index) {
    return vectors[index].getValue(getPosition(index));
  }

  String getString(int index) {
    return decodedConstants[index] instanceof String cached
        ? cached
        : cacheConstant(index, Utf8.decode(getData(index), getStart(index), getEnd(index)));
  }

  /** Returns an integer or numeric argument. */
  BigDecimal getDecimal(int index) {
    if (vectors[index] instanceof LongVector) {
      return BigDecimal.valueOf(getLong(index), Math.max(0, getType(index).scale()));
    }
    return decodedConstants[index] instanceof BigDecimal cached
        ? cached
        : cacheConstant(index, Numerics.decode(getData(index), getStart(index), getEnd(index)));
  }

  Interval getInterval(int index) {
    return Intervals.decode(getData(index), getStart(index));
  }

  ArrayValue getArray(int index) {
    return new ArrayValue(getData(index), getStart(index));
  }

  Json getJson(int index) {
    return decodedConstants[index] instanceof Json cached
        ? cached
        : cacheConstant(index, Json.parse(getData(index), getStart(index), getEnd(index)));
  }

  Shape getShape(int index) {
    return decodedConstants[index] instanceof Shape cached
        ? cached
        : cacheConstant(index, Wkb.decodeShape(getData(index), getStart(index), getEnd(index)));
  }

  /** Returns {@code parser} of a text argument; a constant is parsed once per batch. */
  <T> T parseString(int index, Class<T> resultClass, Function<String, T> parser) {
    return decodeArgument(index, resultClass, () -> parser.apply(getString(index)));
  }

  /** Returns the result of {@code decoder}, which runs once per batch for a constant argument. */
  <T> T decodeArgument(int index, Class<T> resultClass, Supplier<T> decoder) {
    Object cached = decodedConstants[index];
    return resultClass.isInstance(cached)
        ? resultClass.cast(requireNonNull(cached))
        : cacheConstant(index, decoder.get());
  }

  /** Returns the text output of an argument of any type. */
  String formatArgument(int index) {
    return TypeRules.getBaseKind(getType(index)) == TypeKind.TEXT
        ? getString(index)
        : ValueFormat.create(getType(index), zone).formatValue(getValue(index));
  }

  int compareArguments(ValueOrder order, int left, int right) {
    return order.compareRows(vectors[left], getPosition(left), vectors[right], getPosition(right));
  }

  void appendArgument(int index, VectorBuilder builder) {
    if (isNull(index)) {
      builder.appendNull();
    } else if (builder instanceof LongVectorBuilder longs) {
      longs.appendLong(getLong(index));
    } else {
      ((BytesVectorBuilder) builder).appendBytes(getData(index), getStart(index), getEnd(index));
    }
  }

  private int getPosition(int index) {
    return isConstant[index] ? 0 : row;
  }

  private <T> T cacheConstant(int index, T decoded) {
    if (isConstant[index]) {
      decodedConstants[index] = decoded;
    }
    return decoded;
  }
}
