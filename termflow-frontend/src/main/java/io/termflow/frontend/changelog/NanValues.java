package io.termflow.frontend.changelog;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.value.ArrayValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Gives all NaNs the same bits. Keys are compared by their bits, but a target sees one NaN. */
final class NanValues {
  private NanValues() {}

  static Batch canonicalizeRows(Batch batch, List<DataType> types) {
    List<Vector> columns = new ArrayList<>(batch.columns());
    for (int index = 0; index < columns.size(); index++) {
      columns.set(
          index, canonicalizeVector(columns.get(index), batch.rowCount(), types.get(index)));
    }
    return new Batch(batch.rowCount(), columns, batch.weights());
  }

  private static Vector canonicalizeVector(Vector vector, int rowCount, DataType type) {
    if (isFloat(type) && vector instanceof LongVector floats) {
      long[] values = Arrays.copyOf(floats.values(), rowCount);
      Arrays.setAll(values, row -> Double.doubleToLongBits(Double.longBitsToDouble(values[row])));
      return new LongVector(values, floats.nulls());
    } else if (!type.kind().isArray() || !isFloat(type.getElementType())) {
      return vector;
    }
    VectorBuilder builder = VectorBuilder.create(type, rowCount);
    for (int row = 0; row < rowCount; row++) {
      Value value = vector.getValue(row);
      builder.appendValue(value.isNull() ? value : canonicalizeArray(value, type));
    }
    return builder.build();
  }

  private static Value canonicalizeArray(Value value, DataType type) {
    ArrayValue array = ArrayValue.fromValue(value);
    DataType elementType = type.getElementType();
    Vector elements = canonicalizeVector(array.toVector(elementType), array.size(), elementType);
    return ArrayValue.toValue(
        IntStream.range(0, array.size()).mapToObj(elements::getValue).toList(), type);
  }

  private static boolean isFloat(DataType type) {
    return type.kind() == TypeKind.DOUBLE || type.kind() == TypeKind.REAL;
  }
}
