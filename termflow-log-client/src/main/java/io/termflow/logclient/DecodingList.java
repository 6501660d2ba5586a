package io.termflow.logclient;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.EncodedVector;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.SharedRows;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes fetched rows on access, in batches of at most {@link Batch#TARGET_ROW_COUNT} rows. They
 * are then still in the processor's cache when they are used, and operators take them without a
 * copy. Not thread-safe.
 */
public final class DecodingList extends AbstractList<Batch> {
  private record Slice(EncodedBatch batch, int startRow, int rowCount) {}

  private final List<Slice> slices = new ArrayList<>();

  /** The batch that {@code columns} belong to; its slices share their dictionaries. */
  private @Nullable EncodedBatch openBatch;

  private final List<EncodedVector> columns = new ArrayList<>();

  private long encodedBytes;

  /** The rows of the only batch that belong to this list; null for all rows of all batches. */
  private @Nullable BitSet rowMask;

  /**
   * Lists what scan {@code scanIndex}, which reads {@code columnIndexes}, selects of {@code
   * shared}.
   */
  DecodingList(SharedRows shared, int scanIndex, List<Integer> columnIndexes) {
    EncodedBatch rows = shared.rows();
    EncodedBatch batch =
        new EncodedBatch(
            rows.rowCount(),
            columnIndexes.stream().map(rows.columns()::get).toList(),
            rows.weights());
    rowMask = BitSet.valueOf(shared.rowMasks().get(scanIndex));
    addSlices(batch, rowMask.cardinality());
    encodedBytes = Math.ceilDiv(EncodedBatches.countBytes(rows), shared.rowMasks().size());
  }

  DecodingList(List<EncodedBatch> batches) {
    for (EncodedBatch batch : batches) {
      for (byte[] column : batch.columns()) {
        encodedBytes += column.length;
      }
      addSlices(batch, batch.rowCount());
    }
  }

  private void addSlices(EncodedBatch batch, int rowCount) {
    for (int row = 0; row < rowCount; row += Batch.TARGET_ROW_COUNT) {
      slices.add(new Slice(batch, row, Math.min(Batch.TARGET_ROW_COUNT, rowCount - row)));
    }
  }

  /** Returns the memory use of fetched {@code batches}, without decoding them. */
  public static long estimateBytes(List<Batch> batches) {
    return batches instanceof DecodingList list
        ? list.encodedBytes
        : batches.stream().mapToLong(Batch::estimateBytes).sum();
  }

  /** Returns the number of rows in fetched {@code batches}, without decoding them. */
  public static long countRows(List<Batch> batches) {
    return batches instanceof DecodingList list
        ? list.slices.stream().mapToLong(Slice::rowCount).sum()
        : batches.stream().mapToLong(Batch::rowCount).sum();
  }

  @Override
  public Batch get(int index) {
    Slice slice = slices.get(index);
    EncodedBatch batch = slice.batch();
    if (batch != openBatch) {
      openBatch = null;
      columns.clear();
      for (byte[] column : batch.columns()) {
        columns.add(new EncodedVector(column, batch.rowCount()));
      }
      openBatch = batch;
    }
    int[] rows =
        rowMask == null
            ? null
            : rowMask.stream().skip(slice.startRow()).limit(slice.rowCount()).toArray();
    List<Vector> vectors = new ArrayList<>(columns.size());
    for (EncodedVector column : columns) {
      vectors.add(decodeSlice(column, slice, rows));
    }
    byte[] weights = batch.weights();
    return new Batch(
        slice.rowCount(),
        vectors,
        weights == null
            ? null
            : ((LongVector) decodeSlice(new EncodedVector(weights, batch.rowCount()), slice, rows))
                .values());
  }

  @Override
  public int size() {
    return slices.size();
  }

  private static Vector decodeSlice(EncodedVector column, Slice slice, int @Nullable [] rows) {
    long[] values = new long[column.isLong() ? slice.rowCount() : 0];
    return rows == null
        ? column.readRows(slice.startRow(), slice.rowCount(), values)
        : column.gatherRows(rows, slice.rowCount(), values);
  }
}
