package io.termflow.log.state;

import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.log.client.EncodedBatches;
import io.termflow.protocol.message.LogMessage.StoredBlock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A block in memory, shared by readers on all threads. It decodes a column on first use, and
 * remembers which rows satisfy the filters that readers have evaluated.
 */
public final class Block {
  /** Remembered selections hold at most this many row indexes per row of the block. */
  private static final int SELECTION_INDEXES_PER_ROW = 8;

  private static final int SELECTION_OVERHEAD_INDEXES = 16;

  private final StoredBlock stored;
  private final AtomicReferenceArray<@Nullable Vector> columns;
  private final Map<Long, int[]> selections = new ConcurrentHashMap<>();
  private final AtomicInteger selectionCapacity;

  public Block(StoredBlock stored) {
    this.stored = stored;
    columns = new AtomicReferenceArray<>(stored.rows().columns().size() + 1);
    selectionCapacity = new AtomicInteger(SELECTION_INDEXES_PER_ROW * getRowCount());
  }

  public StoredBlock getStored() {
    return stored;
  }

  public long getStartOffset() {
    return stored.startOffset();
  }

  public long getEndOffset() {
    return stored.getEndOffset();
  }

  public int getRowCount() {
    return stored.rows().rowCount();
  }

  public Vector getColumn(int column) {
    return decodeColumn(column + 1, stored.rows().columns().get(column));
  }

  /** Returns null if every weight is 1. */
  public long @Nullable [] getWeights() {
    byte[] weights = stored.rows().weights();
    return weights == null ? null : ((LongVector) decodeColumn(0, weights)).values();
  }

  public int @Nullable [] getSelection(Long filterId) {
    return selections.get(filterId);
  }

  /**
   * Remembers {@code rows}, of which {@code newIndexCount} occupy memory of their own, if there is
   * room.
   */
  public void putSelection(Long filterId, int[] rows, int newIndexCount) {
    if (selectionCapacity.get() > 0) {
      selectionCapacity.addAndGet(-newIndexCount - SELECTION_OVERHEAD_INDEXES);
      selections.put(filterId, rows);
    }
  }

  /** Returns the memory use with every column decoded and all selections remembered. */
  long estimateBytes() {
    long bytesPerRow =
        (long) Long.BYTES * columns.length() + Integer.BYTES * SELECTION_INDEXES_PER_ROW;
    return 128L * columns.length()
        + EncodedBatches.countBytes(stored.rows()) * 3L / 2
        + bytesPerRow * getRowCount();
  }

  private Vector decodeColumn(int slot, byte[] encoded) {
    Vector vector = columns.get(slot);
    if (vector == null) {
      vector = EncodedBatches.decodeVector(encoded, getRowCount());
      columns.set(slot, vector);
    }
    return vector;
  }
}
