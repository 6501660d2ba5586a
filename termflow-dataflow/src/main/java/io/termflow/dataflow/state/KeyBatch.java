package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reusable scratch space for the words and hashes of the keys that a table is processing. */
final class KeyBatch {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  final int[] hashes = new int[Batch.TARGET_ROW_COUNT];
  final int[] insertedRows = new int[Batch.TARGET_ROW_COUNT];
  final int[] pendingKeys = new int[Batch.TARGET_ROW_COUNT];
  final int[] pendingHashes = new int[Batch.TARGET_ROW_COUNT];
  final int[] positions = new int[Batch.TARGET_ROW_COUNT];
  final int[] selectedRows = new int[Batch.TARGET_ROW_COUNT];
  final long[] wideScratch = new long[Batch.TARGET_ROW_COUNT];
  long[][] words = new long[0][];
  int count;
  private final List<boolean @Nullable []> nullsByColumn = new ArrayList<>();
  private final List<long[]> buffers = new ArrayList<>();
  private boolean isSelection;

  /** Loads the first {@code columnCount} columns of a batch. */
  void loadBatch(Batch batch, int columnCount, BytesPool pool, boolean shouldIntern) {
    resetColumns(columnCount, batch.rowCount());
    for (int column = 0; column < columnCount; column++) {
      Vector vector = batch.getColumn(column);
      boolean[] columnNulls = vector.nulls();
      nullsByColumn.add(columnNulls);
      if (vector instanceof BytesVector bytes) {
        words[column] = getBuffer(column);
        pool.findIds(bytes, count, shouldIntern, words[column]);
      } else if (columnNulls == null) {
        words[column] = ((LongVector) vector).values();
      } else {
        long[] values = ((LongVector) vector).values();
        long[] buffer = getBuffer(column);
        words[column] = buffer;
        for (int index = 0; index < count; index++) {
          buffer[index] = columnNulls[index] ? RowStore.NULL_WORD : values[index];
        }
      }
    }
  }

  void loadRows(RowStore store, int[] columns, int[] rows, int rowCount) {
    resetColumns(columns.length, rowCount);
    for (int column = 0; column < columns.length; column++) {
      words[column] = getBuffer(column);
      store.gatherWords(columns[column], rows, count, words[column]);
      nullsByColumn.add(store.findNulls(columns[column], rows, count, words[column]));
    }
  }

  /**
   * Keeps only the keys at the ascending {@code positions[0..selectedCount)}; at most once per
   * load.
   */
  void selectPositions(int selectedCount) {
    for (int column = 0; column < nullsByColumn.size(); column++) {
      long[] source = words[column];
      long[] buffer = getBuffer(column);
      words[column] = buffer;
      for (int index = 0; index < selectedCount; index++) {
        buffer[index] = source[positions[index]];
      }
    }
    count = selectedCount;
    isSelection = true;
  }

  /** Returns the position in the loaded batch of the key {@code index}. */
  int getPosition(int index) {
    return isSelection ? positions[index] : index;
  }

  void computeHashes() {
    int rowCount = count;
    long[] wide = wideScratch;
    Arrays.fill(wide, 0, rowCount, 0);
    for (int column = 0; column < nullsByColumn.size(); column++) {
      long[] values = words[column];
      for (int index = 0; index < rowCount; index++) {
        long mixed = (wide[index] ^ values[index]) * MULTIPLIER;
        wide[index] = mixed ^ (mixed >>> 32);
      }
    }
    for (int index = 0; index < rowCount; index++) {
      hashes[index] = (int) ((wide[index] * MULTIPLIER) >>> 32);
    }
  }

  boolean isNull(int column, int index) {
    boolean[] columnNulls = nullsByColumn.get(column);
    return columnNulls != null && columnNulls[getPosition(index)];
  }

  private void resetColumns(int columnCount, int rowCount) {
    count = rowCount;
    isSelection = false;
    nullsByColumn.clear();
    if (words.length < columnCount) {
      words = new long[columnCount][];
    }
  }

  private long[] getBuffer(int column) {
    while (buffers.size() <= column) {
      buffers.add(new long[Batch.TARGET_ROW_COUNT]);
    }
    return buffers.get(column);
  }
}
