package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.value.Numerics;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sums numerics of any size and scale. The display scale of the sum is the largest among the
 * current values, so the state, one BYTES value, holds the number of values of each scale besides
 * the sum.
 */
final class VariableScaleSum extends Accumulator {
  /** A decoded state. */
  private static final class State {
    final TreeMap<Integer, Long> countsByScale = new TreeMap<>();
    BigDecimal sum = BigDecimal.ZERO;

    void addCount(int scale, long count) {
      countsByScale.merge(scale, count, (left, right) -> left + right == 0 ? null : left + right);
    }

    State addEncoded(byte[] encoded) {
      ByteReader input = new ByteReader(encoded);
      sum = sum.add(new BigDecimal(new BigInteger(input.readBytes()), input.readVarInt()));
      while (input.getRemaining() > 0) {
        addCount(input.readVarInt(), input.readVarLong());
      }
      return this;
    }

    byte[] encodeState() {
      BigDecimal stored = sum.signum() == 0 ? BigDecimal.ZERO : sum;
      ByteWriter output = new ByteWriter(32);
      output.writeBytes(stored.unscaledValue().toByteArray());
      output.writeVarLong(stored.scale());
      countsByScale.forEach(
          (scale, count) -> {
            output.writeVarLong(scale);
            output.writeVarLong(count);
          });
      return output.toByteArray();
    }
  }

  private final DataType resultType;

  VariableScaleSum(int column, int argument, DataType resultType) {
    super(column, argument);
    this.resultType = resultType;
  }

  @Override
  List<DataType> getStateTypes() {
    return List.of(DataType.UNKNOWN);
  }

  @Override
  void addRows(StateTable table, int[] rows, Batch batch) {
    BytesVector vector = (BytesVector) batch.getColumn(argument);
    BytesDictionary dictionary = vector.dictionary();
    Map<Integer, State> states = new LinkedHashMap<>();
    for (int position = 0; position < batch.rowCount(); position++) {
      if (!vector.isNull(position)) {
        int code = vector.codes()[position];
        BigDecimal value =
            Numerics.decode(dictionary.data(), dictionary.getStart(code), dictionary.getEnd(code));
        long weight = batch.getWeight(position);
        State state = states.computeIfAbsent(rows[position], row -> readState(table, row));
        state.sum = state.sum.add(weight == 1 ? value : value.multiply(BigDecimal.valueOf(weight)));
        state.addCount(value.scale(), weight);
      }
    }
    states.forEach((row, state) -> table.setBytes(row, column, state.encodeState()));
  }

  @Override
  void mergeStates(StateTable table, int[] rows, Batch states) {
    Vector vector = states.getColumn(column);
    for (int position = 0; position < states.rowCount(); position++) {
      if (!vector.isNull(position)) {
        State state =
            readState(table, rows[position]).addEncoded(vector.getValue(position).getBytes());
        table.setBytes(rows[position], column, state.encodeState());
      }
    }
  }

  @Override
  Vector readOutput(RowStore store, int[] rows, int count) {
    VectorBuilder output = VectorBuilder.create(resultType, count);
    for (int index = 0; index < count; index++) {
      State state = readState(store, rows[index]);
      if (state.countsByScale.isEmpty()) {
        output.appendNull();
      } else {
        BigDecimal sum =
            state.sum.setScale(state.countsByScale.lastKey(), RoundingMode.UNNECESSARY);
        output.appendValue(Numerics.toValue(sum, resultType));
      }
    }
    return output.build();
  }

  @Override
  void checkOutput(RowStore store, int[] rows, int count) {
    boolean canOverflow = resultType.precision() >= 0;
    for (int index = 0; !canOverflow && index < count; index++) {
      if (!store.isNull(rows[index], column)) {
        ByteReader input = new ByteReader(store.getBytes(rows[index], column));
        // A byte of the unscaled sum holds fewer than 3 digits.
        canOverflow = 3 * input.readBytes().length - input.readVarInt() > Numerics.MAX_DIGITS;
      }
    }
    if (canOverflow) {
      readOutput(store, rows, count);
    }
  }

  @Override
  boolean hasSameOutput(RowStore store, int row, RowStore otherStore, int otherRow) {
    return store.hasSameValue(row, column, otherStore, otherRow);
  }

  private State readState(RowStore store, int row) {
    return store.isNull(row, column)
        ? new State()
        : new State().addEncoded(store.getBytes(row, column));
  }
}
