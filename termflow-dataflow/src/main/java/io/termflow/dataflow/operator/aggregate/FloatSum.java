package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.value.SumOverflows;
import java.util.List;

/** Sums the floating-point values of an append-only input in one double. */
final class FloatSum extends Accumulator {

  private final DataType resultType;

  FloatSum(int column, int argument, DataType resultType) {
    super(column, argument);
    this.resultType = resultType;
  }

  /** Rounds the sum of finite values to {@code type}, and fails if it is not finite. */
  static double fitType(double sum, DataType type) {
    double rounded = type.kind() == TypeKind.REAL ? (float) sum : sum;
    if (Double.isInfinite(rounded)) {
      throw SumAccumulator.createOutOfRange(type);
    }
    return rounded;
  }

  /** Returns the bits of a sum after {@code weight} more values, or the marker of an overflow. */
  static long addValue(long sumBits, long valueBits, long weight) {
    double old = Double.longBitsToDouble(sumBits);
    double value = Double.longBitsToDouble(valueBits);
    double sum = old + value * weight;
    boolean hasOverflowed =
        !Double.isFinite(sum)
            && ((Double.isFinite(old) && Double.isFinite(value))
                || sumBits == SumOverflows.FLOAT_BITS
                || valueBits == SumOverflows.FLOAT_BITS);
    return hasOverflowed ? SumOverflows.FLOAT_BITS : Double.doubleToLongBits(sum);
  }

  @Override
  List<DataType> getStateTypes() {
    return List.of(DataType.DOUBLE);
  }

  @Override
  void addRows(StateTable table, int[] rows, Batch batch) {
    addValues(table, rows, batch, argument);
  }

  @Override
  void mergeStates(StateTable table, int[] rows, Batch states) {
    addValues(table, rows, states, column);
  }

  @Override
  Vector readOutput(RowStore store, int[] rows, int count) {
    LongVector sums = (LongVector) store.gatherColumn(column, rows, count);
    for (int index = 0; index < count; index++) {
      if (sums.values()[index] == SumOverflows.FLOAT_BITS) {
        throw SumAccumulator.createOutOfRange(resultType);
      }
      double sum = Double.longBitsToDouble(sums.values()[index]);
      sums.values()[index] =
          Double.doubleToLongBits(Double.isFinite(sum) ? fitType(sum, resultType) : sum);
    }
    return sums;
  }

  @Override
  void checkOutput(RowStore store, int[] rows, int count) {
    readOutput(store, rows, count);
  }

  @Override
  boolean hasSameOutput(RowStore store, int row, RowStore otherStore, int otherRow) {
    return store.hasSameValue(row, column, otherStore, otherRow);
  }

  private void addValues(StateTable table, int[] rows, Batch batch, int valueColumn) {
    LongVector vector = (LongVector) batch.getColumn(valueColumn);
    for (int position = 0; position < batch.rowCount(); position++) {
      if (!vector.isNull(position)) {
        int row = rows[position];
        long old =
            table.isNull(row, column) ? Double.doubleToLongBits(-0.0) : table.getWord(row, column);
        table.setLong(
            row, column, addValue(old, vector.values()[position], batch.getWeight(position)));
      }
    }
  }
}
