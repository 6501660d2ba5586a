package io.termflow.core.batch;

import io.termflow.core.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Immutable weighted rows in columns. A positive weight adds that many copies of the row, and a
 * negative one retracts them.
 *
 * @param weights a non-zero weight per row, or null if every weight is 1
 */
public record Batch(int rowCount, List<Vector> columns, long @Nullable [] weights) {
  /** The size that producers aim for; consumers accept any size. */
  public static final int TARGET_ROW_COUNT = 4096;

  public static Batch fromRows(List<DataType> types, List<List<Value>> rows) {
    List<Vector> columns = new ArrayList<>(types.size());
    for (int column = 0; column < types.size(); column++) {
      VectorBuilder builder = VectorBuilder.create(types.get(column), rows.size());
      for (List<Value> row : rows) {
        builder.appendValue(row.get(column));
      }
      columns.add(builder.build());
    }
    return new Batch(rows.size(), columns, null);
  }

  /** Concatenates one or more batches that have the same column types. */
  public static Batch concatenate(List<Batch> batches) {
    Batch first = batches.getFirst();
    if (batches.size() == 1) {
      return first;
    }
    int rowCount = 0;
    boolean hasWeights = false;
    for (Batch batch : batches) {
      rowCount += batch.rowCount;
      hasWeights |= batch.weights != null;
    }
    List<Vector> columns = new ArrayList<>(first.columns.size());
    for (int column = 0; column < first.columns.size(); column++) {
      VectorBuilder builder =
          first.getColumn(column) instanceof LongVector
              ? new LongVectorBuilder(rowCount)
              : new BytesVectorBuilder(rowCount);
      for (Batch batch : batches) {
        builder.appendRange(batch.getColumn(column), 0, batch.rowCount);
      }
      columns.add(builder.build());
    }
    if (!hasWeights) {
      return new Batch(rowCount, columns, null);
    }
    long[] weights = new long[rowCount];
    int position = 0;
    for (Batch batch : batches) {
      for (int row = 0; row < batch.rowCount; row++) {
        weights[position++] = batch.getWeight(row);
      }
    }
    return new Batch(rowCount, columns, weights);
  }

  public Vector getColumn(int column) {
    return columns.get(column);
  }

  public long getWeight(int row) {
    return weights == null ? 1 : weights[row];
  }

  public List<Value> getRow(int row) {
    return columns.stream().map(column -> column.getValue(row)).toList();
  }

  /** Returns the rows {@code rows[0..count)}, with their weights. */
  public Batch gather(int[] rows, int count) {
    List<Vector> gathered = new ArrayList<>(columns.size());
    for (Vector column : columns) {
      gathered.add(column.gather(rows, count));
    }
    return new Batch(
        count, gathered, weights == null ? null : Gather.gatherLongs(weights, rows, count));
  }

  /** Returns the rows {@code [startRow, endRow)}, with their weights. */
  public Batch slice(int startRow, int endRow) {
    if (startRow == 0) {
      return new Batch(endRow, columns, weights);
    }
    List<Vector> sliced = new ArrayList<>(columns.size());
    for (Vector column : columns) {
      boolean[] allNulls = column.nulls();
      boolean[] nulls = allNulls == null ? null : Arrays.copyOfRange(allNulls, startRow, endRow);
      sliced.add(
          switch (column) {
            case LongVector longs ->
                new LongVector(Arrays.copyOfRange(longs.values(), startRow, endRow), nulls);
            case BytesVector bytes ->
                new BytesVector(
                    Arrays.copyOfRange(bytes.codes(), startRow, endRow), bytes.dictionary(), nulls);
          });
    }
    return new Batch(
        endRow - startRow,
        sliced,
        weights == null ? null : Arrays.copyOfRange(weights, startRow, endRow));
  }

  /** Returns the same rows with the opposite weights. */
  public Batch negateWeights() {
    long[] negated = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      negated[row] = -getWeight(row);
    }
    return new Batch(rowCount, columns, negated);
  }

  public Batch selectColumns(List<Integer> columnIndexes) {
    List<Vector> selected = new ArrayList<>(columnIndexes.size());
    for (int column : columnIndexes) {
      selected.add(columns.get(column));
    }
    return new Batch(rowCount, selected, weights);
  }

  /** Returns the approximate memory use of the rows. */
  public long estimateBytes() {
    long byteCount = 64L + (weights == null ? 0 : 8L * rowCount);
    for (Vector column : columns) {
      byteCount += 8L * rowCount;
      if (column instanceof BytesVector(_, BytesDictionary dictionary, _)
          && dictionary.entryCount() > 0) {
        long dataLength = dictionary.getStart(dictionary.entryCount());
        byteCount += Math.min(dataLength, dataLength * rowCount / dictionary.entryCount());
      }
    }
    return byteCount;
  }
}
