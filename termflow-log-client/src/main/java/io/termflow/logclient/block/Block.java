package io.termflow.logclient.block;

import io.termflow.core.batch.Value;
import io.termflow.core.codec.EncodedVector;
import io.termflow.dataflow.plan.Expression;
import io.termflow.logclient.EncodedBatches;
import io.termflow.logclient.MixedBatches;
import io.termflow.protocol.message.LogMessage.StoredBlock;
import java.util.Arrays;
import java.util.List;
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
public final class Block implements ColumnSource {
  /** Remembered selections hold about this many row indexes per row of the block at most. */
  private static final int SELECTION_INDEXES_PER_ROW = 4;

  private static final int SELECTION_OVERHEAD_INDEXES = 16;

  /**
   * Subsets hold at most this many copies of the block's rows, such as one for each of two columns
   * that views filter on.
   */
  private static final int SUBSET_COPY_COUNT = 2;

  /** A smaller subset would consist mostly of object headers. */
  private static final int MIN_SUBSET_ROW_COUNT = 32;

  /** A selection of more than one in this many rows is already dense. */
  private static final int MIN_SUBSET_DIVISOR = 4;

  /** A smaller block takes less time to filter than to sort. */
  private static final int MIN_SORTED_ROW_COUNT = 256;

  /** A vector has a copy of its dictionary, which {@link #estimateBytes} does not count. */
  private static final int MAX_CACHED_VECTOR_BYTES = 4 << 20;

  private final StoredBlock stored;
  private final long logBytes;

  /** The encoded size of each column. Reading it from the column's array would miss the cache. */
  private final int[] columnBytes;

  private final AtomicReferenceArray<@Nullable EncodedVector> columns;
  private final AtomicReferenceArray<@Nullable SortedBlock> sortedByColumn;
  private final Map<Long, Selection> selections = new ConcurrentHashMap<>();
  private final AtomicInteger selectionCapacity;
  private final AtomicInteger subsetRowCapacity = new AtomicInteger();

  /** Null unless the block has state rows. */
  private final @Nullable Block tablePart;

  public Block(StoredBlock stored) {
    this(stored, EncodedBatches.countBytes(stored.rows()));
  }

  /** {@code logBytes} is the size of the rows in the log, where they may have more columns. */
  public Block(StoredBlock stored, long logBytes) {
    this.stored = stored;
    this.logBytes = logBytes;
    columns = new AtomicReferenceArray<>(stored.rows().columns().size());
    sortedByColumn = new AtomicReferenceArray<>(columns.length());
    columnBytes = new int[columns.length()];
    Arrays.setAll(columnBytes, column -> stored.rows().columns().get(column).length);
    selectionCapacity = new AtomicInteger(SELECTION_INDEXES_PER_ROW * getRowCount());
    tablePart = stored.rows().state() == null ? null : createPart(stored, false);
  }

  /**
   * Returns only the state rows, or only the table's. {@link MixedBatches#countPartRows} gives
   * their indexes.
   */
  Block selectPart(boolean isState) {
    return isState ? createPart(stored, true) : tablePart == null ? this : tablePart;
  }

  private static Block createPart(StoredBlock stored, boolean isState) {
    return new Block(
        new StoredBlock(
            stored.startOffset(),
            MixedBatches.selectPart(stored.rows(), isState),
            stored.isStatementEnd(),
            stored.timeMicros()));
  }

  public StoredBlock getStored() {
    return stored;
  }

  /** Returns this block, or a temporary copy if it was written before a column was added. */
  public Block addMissingColumns(List<Expression.Literal> missingValues) {
    return columns.length() >= missingValues.size()
        ? this
        : new Block(
            new StoredBlock(
                stored.startOffset(),
                EncodedBatches.addMissingColumns(stored.rows(), missingValues),
                stored.isStatementEnd(),
                stored.timeMicros()));
  }

  long getLogBytes() {
    return logBytes;
  }

  int getColumnBytes(int column) {
    return columnBytes[column];
  }

  public long getStartOffset() {
    return stored.startOffset();
  }

  public long getEndOffset() {
    return stored.getEndOffset();
  }

  @Override
  public int getRowCount() {
    return stored.rows().rowCount();
  }

  @Override
  public EncodedVector getColumn(int column) {
    EncodedVector vector = columns.get(column);
    if (vector == null) {
      byte[] bytes = stored.rows().columns().get(column);
      vector = new EncodedVector(bytes, getRowCount());
      if (bytes.length <= MAX_CACHED_VECTOR_BYTES) {
        columns.set(column, vector);
      }
    }
    return vector;
  }

  @Override
  public @Nullable EncodedVector getWeights() {
    byte[] weights = stored.rows().weights();
    return weights == null ? null : new EncodedVector(weights, getRowCount());
  }

  /**
   * Lets {@link #shareRows} and {@link #selectEqualRows} make subsets, until {@link
   * #releaseSubsets}.
   */
  public void enableSubsets() {
    subsetRowCapacity.set(SUBSET_COPY_COUNT * getRowCount());
  }

  /**
   * Frees the subsets, which {@link #estimateBytes} does not count. Readers that are behind get all
   * the room for selections.
   */
  public void releaseSubsets() {
    subsetRowCapacity.set(0);
    for (int column = 0; column < columns.length(); column++) {
      sortedByColumn.set(column, null);
    }
    selections.clear();
    selectionCapacity.set(SELECTION_INDEXES_PER_ROW * getRowCount());
  }

  /**
   * Returns {@code selection} as a subset if it is a sparse part of this block and there is
   * capacity, and otherwise unchanged.
   */
  public Selection shareRows(Selection selection) {
    int[] rows = selection.rows();
    if (rows == null
        || selection.source() != this
        || rows.length < MIN_SUBSET_ROW_COUNT
        || rows.length > getRowCount() / MIN_SUBSET_DIVISOR
        || !hasCapacity(rows.length)
        || subsetRowCapacity.get() < rows.length) {
      return selection;
    }
    subsetRowCapacity.addAndGet(-rows.length);
    return new Selection(new BlockSubset(this, rows), null);
  }

  /**
   * Returns the rows in which {@code column} has the physical {@code value}, as a subset. Returns
   * null unless the column has few values and there is capacity.
   */
  @Nullable Selection selectEqualRows(int column, Value value) {
    SortedBlock sorted = sortedByColumn.get(column);
    if (sorted == null) {
      if (getRowCount() < MIN_SORTED_ROW_COUNT
          || subsetRowCapacity.get() < getRowCount()
          || !getColumn(column).hasByteKeys()) {
        return null;
      }
      subsetRowCapacity.addAndGet(-getRowCount());
      sorted = new SortedBlock(this, getColumn(column));
      sortedByColumn.set(column, sorted);
    }
    return sorted.selectRows(value);
  }

  public @Nullable Selection getSelection(Long filterId) {
    return selections.get(filterId);
  }

  /**
   * Remembers {@code selection}, which has {@code newIndexCount} row indexes of its own, if there
   * is capacity.
   */
  public void putSelection(Long filterId, Selection selection, int newIndexCount) {
    if (hasCapacity(newIndexCount)) {
      selectionCapacity.addAndGet(-newIndexCount - SELECTION_OVERHEAD_INDEXES);
      selections.put(filterId, selection);
    }
  }

  /**
   * Small selections save the most work per byte, so a large one may not take the last of the
   * capacity.
   */
  private boolean hasCapacity(int indexCount) {
    return selectionCapacity.get() > 3 * indexCount;
  }

  /**
   * Returns the memory use with as many selections as there is capacity for; dictionaries count
   * once.
   */
  public long estimateBytes() {
    return 256
        + 64L * columns.length()
        + EncodedBatches.countBytes(stored.rows())
        + (long) Integer.BYTES * SELECTION_INDEXES_PER_ROW * getRowCount();
  }
}
