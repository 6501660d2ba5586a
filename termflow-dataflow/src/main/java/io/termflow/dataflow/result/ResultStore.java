package io.termflow.dataflow.result;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One task's share of a view's rows, readable at its recently completed epochs while later ones are
 * computed. It is used on the task's thread, and stays readable after its program is discarded.
 */
public interface ResultStore {
  /** Reads one epoch in short steps, and retains that epoch until it is closed. */
  interface Cursor extends AutoCloseable {
    /** Returns more rows; null at the end. A batch without rows may lack the columns. */
    @Nullable Batch readBatch();

    @Override
    void close();
  }

  /** Builds the result of one epoch from the result chunks of its chain, in order. */
  interface Loader {
    void loadChunk(byte[] chunk);

    /** Returns the memory that the loaded rows occupy. */
    long getStateBytes();

    /**
     * After the last chunk, does a short part of {@link #finishLoad}; returns true if none is left.
     */
    default boolean prepareResult() {
      return true;
    }

    ResultStore finishLoad(long epoch);

    /**
     * Instead of {@link #finishLoad}: does a part of making the chunks so far readable as {@code
     * epoch}, and returns null until they are. The chunks of later epochs may follow.
     */
    @Nullable ResultStore tryPublishEpoch(long epoch, long timeMicros);

    /** Applies a part of a chunk that follows a published epoch; returns false if none is left. */
    boolean runChunkStep();
  }

  boolean hasEpoch(long epoch);

  /**
   * Returns an upper bound on the size of any epoch's rows, in values of 8 bytes; a costly value
   * counts as several.
   */
  long getMaxValueCount();

  /** Reads all columns of all rows. */
  Cursor openWholeCursor(long epoch);

  /**
   * Uses the ordered index of {@code scan} once it is built, and otherwise the hash index of the
   * unique key or the first column if the filter lists their values.
   */
  Cursor openCursor(long epoch, ScanSpec scan, RowSlice slice);

  default Cursor openCursor(long epoch, ScanSpec scan) {
    return openCursor(epoch, scan, RowSlice.ALL);
  }

  /**
   * Retracts the rows that changed after {@code fromEpoch}, and then inserts their versions of
   * {@code toEpoch}. The cost is proportional to the changes.
   */
  Cursor openChangeCursor(long fromEpoch, long toEpoch, ScanSpec scan, RowSlice slice);

  /** Names the ordered indexes to keep although no read uses them. */
  void declareIndexes(List<List<SortKey>> indexes);

  /** Records a use of the ordered index on {@code keys}, and returns whether it is built. */
  boolean requestIndex(List<SortKey> keys);

  /** Returns the size of the ordered indexes that exist only because reads have used them. */
  long getUndeclaredIndexBytes();

  /** Returns whether {@link #runIndexStep} has anything to do. */
  boolean hasIndexWork();

  /** Does a part of building and updating the ordered indexes; returns false if none is left. */
  boolean runIndexStep();

  /** For a while, retains a bounded number of epochs beyond {@link #releaseEpochsBefore}. */
  void extendRetention();

  /** Like {@link #extendRetention}, but for good, and for as many epochs as a resume can need. */
  void retainForSubscribers();

  /**
   * Retains the epochs from {@code epoch} on, while their old rows need at most {@code maxBytes}. A
   * change log may skip no epoch, and could not catch up if it had to read each from a checkpoint.
   */
  void retainUnrecordedEpochs(long epoch, long maxBytes);

  /** Permits discarding the versions before {@code epoch}. */
  void releaseEpochsBefore(long epoch);
}
