package io.termflow.log.state;

import io.termflow.core.codec.EncodedVector;
import io.termflow.log.client.EncodedBatches;
import io.termflow.protocol.message.LogMessage.StoredBlock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A block in memory, shared by readers on all threads. Its columns stay encoded, which takes a
 * third of the memory and still allows random access. It remembers which rows satisfy the filters
 * that readers have evaluated.
 */
public final class Block {
  /** Remembered selections hold about this many row indexes per row of the block at most. */
  private static final int SELECTION_INDEXES_PER_ROW = 4;

  private static final int SELECTION_OVERHEAD_INDEXES = 16;

  private final StoredBlock stored;
  private final AtomicReferenceArray<@Nullable EncodedVector> columns;
  private final Map<Long, int[]> selections = new ConcurrentHashMap<>();
  private final AtomicInteger selectionCapacity;

  public Block(StoredBlock stored) {
    this.stored = stored;
    columns = new AtomicReferenceArray<>(stored.rows().columns().size());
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

  public EncodedVector getColumn(int column) {
    EncodedVector vector = columns.get(column);
    if (vector == null) {
      vector = new EncodedVector(stored.rows().columns().get(column), getRowCount());
      columns.set(column, vector);
    }
    return vector;
  }

  /** Returns null if every weight is 1. */
  public @Nullable EncodedVector getWeights() {
    byte[] weights = stored.rows().weights();
    return weights == null ? null : new EncodedVector(weights, getRowCount());
  }

  public int @Nullable [] getSelection(Long filterId) {
    return selections.get(filterId);
  }

  /**
   * Remembers {@code rows}, of which {@code newIndexCount} occupy memory of their own, if there is
   * room. Small selections save the most work per byte, so a large one may not take the last of it.
   */
  public void putSelection(Long filterId, int[] rows, int newIndexCount) {
    if (selectionCapacity.get() > 3 * newIndexCount) {
      selectionCapacity.addAndGet(-newIndexCount - SELECTION_OVERHEAD_INDEXES);
      selections.put(filterId, rows);
    }
  }

  /**
   * Returns the memory use with as many selections as there is room for; dictionaries count once.
   */
  long estimateBytes() {
    return 256
        + 64L * columns.length()
        + EncodedBatches.countBytes(stored.rows())
        + (long) Integer.BYTES * SELECTION_INDEXES_PER_ROW * getRowCount();
  }
}
