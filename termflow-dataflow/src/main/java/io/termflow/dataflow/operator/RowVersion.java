package io.termflow.dataflow.operator;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.batch.Batches;
import java.util.List;

/** The output rows of one epoch, of which only those with a non-zero weight exist. */
public record RowVersion(List<Vector> columns, long[] weights) {
  /** Moves each weight of {@code other} to the equal row at the same position, if there is one. */
  public void mergeEqualRows(RowVersion other) {
    int[] positions = new int[weights.length];
    int count = 0;
    for (int position = 0; position < weights.length; position++) {
      positions[count] = position;
      count += weights[position] != 0 && other.weights[position] != 0 ? 1 : 0;
    }
    for (int column = columns.size() - 1; column >= 0; column--) {
      count = retainEqualValues(columns.get(column), other.columns.get(column), positions, count);
    }
    for (int index = 0; index < count; index++) {
      weights[positions[index]] += other.weights[positions[index]];
      other.weights[positions[index]] = 0;
    }
  }

  public Batch toBatch() {
    int[] positions = new int[weights.length];
    int count = 0;
    for (int position = 0; position < weights.length; position++) {
      positions[count] = position;
      count += weights[position] != 0 ? 1 : 0;
    }
    Batch batch = new Batch(weights.length, columns, weights);
    return count == weights.length ? batch : batch.gather(positions, count);
  }

  @SuppressWarnings("ReferenceEquality")
  private static int retainEqualValues(Vector left, Vector right, int[] positions, int count) {
    if (left == right) {
      return count;
    }
    int equalCount = 0;
    for (int index = 0; index < count; index++) {
      int position = positions[index];
      positions[equalCount] = position;
      equalCount += Batches.areValuesIdentical(left, position, right, position) ? 1 : 0;
    }
    return equalCount;
  }
}
