package io.termflow.dataflow.batch;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.NumberedText;
import io.termflow.core.batch.ShortBytes;
import io.termflow.core.batch.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Operations on batches that several operators share. */
public final class Batches {
  private Batches() {}

  public static Batch negateWeights(Batch batch) {
    long[] weights = new long[batch.rowCount()];
    for (int row = 0; row < weights.length; row++) {
      weights[row] = -batch.getWeight(row);
    }
    return new Batch(weights.length, batch.columns(), weights);
  }

  /** Returns batches that add up to {@code batch}, without a weight above {@code maxWeight}. */
  public static List<Batch> splitWeights(Batch batch, long maxWeight) {
    long[] weights = batch.weights();
    int rowCount = batch.rowCount();
    if (weights == null
        || Arrays.stream(weights, 0, rowCount).allMatch(weight -> weight <= maxWeight)) {
      return List.of(batch);
    }
    int[] positions =
        IntStream.range(0, rowCount).filter(row -> weights[row] > maxWeight).toArray();
    long[] firstWeights =
        Arrays.stream(weights).map(weight -> Math.min(weight, maxWeight)).toArray();
    long[] excessWeights = Arrays.stream(weights).map(weight -> weight - maxWeight).toArray();
    Batch excess =
        new Batch(rowCount, batch.columns(), excessWeights).gather(positions, positions.length);
    List<Batch> parts = new ArrayList<>(splitWeights(excess, maxWeight));
    parts.add(new Batch(rowCount, batch.columns(), firstWeights));
    return parts;
  }

  public static Batch selectFirstColumns(Batch batch, int columnCount) {
    return new Batch(batch.rowCount(), batch.columns().subList(0, columnCount), batch.weights());
  }

  /** Returns the rows in which {@code column} is not NULL. */
  public static Batch dropNulls(Batch batch, int column) {
    boolean[] nulls = batch.getColumn(column).nulls();
    if (nulls == null) {
      return batch;
    }
    int[] positions = new int[batch.rowCount()];
    int count = 0;
    for (int row = 0; row < positions.length; row++) {
      positions[count] = row;
      count += nulls[row] ? 0 : 1;
    }
    return batch.gather(positions, count);
  }

  public static Batch appendColumn(Batch batch, long[] values) {
    List<Vector> columns = new ArrayList<>(batch.columns());
    columns.add(new LongVector(values, null));
    return new Batch(batch.rowCount(), columns, batch.weights());
  }

  /** Returns an upper bound of the total length of the distinct BYTES values in {@code batch}. */
  public static long countValueBytes(Batch batch) {
    long byteCount = 0;
    for (Vector column : batch.columns()) {
      if (column instanceof BytesVector bytes) {
        int dictionaryBytes = bytes.dictionary().getStart(bytes.dictionary().entryCount());
        byteCount +=
            Math.min(countRowBytes(bytes, batch.rowCount(), dictionaryBytes), dictionaryBytes);
      }
    }
    return byteCount;
  }

  /**
   * Returns the total length of the first {@code rowCount} values, or at least {@code maxBytes}.
   */
  private static long countRowBytes(BytesVector vector, int rowCount, int maxBytes) {
    if (vector.dictionary().getFormat() instanceof NumberedText format) {
      return (long) rowCount * format.getLength();
    }
    long rowBytes = 0;
    for (int row = 0; row < rowCount && rowBytes < maxBytes; row++) {
      rowBytes += vector.getEnd(row) - vector.getStart(row);
    }
    return rowBytes;
  }

  /** Returns whether two rows have the same physical values, with NULL equal to NULL. */
  public static boolean areRowsIdentical(Batch left, int leftRow, Batch right, int rightRow) {
    for (int column = 0; column < left.columns().size(); column++) {
      if (!areValuesIdentical(left.getColumn(column), leftRow, right.getColumn(column), rightRow)) {
        return false;
      }
    }
    return true;
  }

  public static boolean areValuesIdentical(Vector left, int leftRow, Vector right, int rightRow) {
    if (left.isNull(leftRow) || right.isNull(rightRow)) {
      return left.isNull(leftRow) == right.isNull(rightRow);
    }
    if (left instanceof LongVector longs) {
      return longs.values()[leftRow] == ((LongVector) right).values()[rightRow];
    }
    BytesVector first = (BytesVector) left;
    BytesVector second = (BytesVector) right;
    int length = first.getEnd(leftRow) - first.getStart(leftRow);
    return length == second.getEnd(rightRow) - second.getStart(rightRow)
        && ShortBytes.areEqual(
            first.dictionary().data(),
            first.getStart(leftRow),
            second.dictionary().data(),
            second.getStart(rightRow),
            length);
  }

  /** Makes each value NULL whose mark is 0. */
  public static Vector setNullUnless(Vector vector, long[] marks) {
    boolean[] nulls = new boolean[marks.length];
    boolean hasNull = false;
    for (int position = 0; position < marks.length; position++) {
      nulls[position] = marks[position] == 0 || vector.isNull(position);
      hasNull |= nulls[position];
    }
    return !hasNull
        ? vector
        : switch (vector) {
          case LongVector longs -> new LongVector(longs.values(), nulls);
          case BytesVector bytes -> new BytesVector(bytes.codes(), bytes.dictionary(), nulls);
        };
  }
}
