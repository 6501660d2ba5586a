package io.termflow.dataflow.result;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.plan.ScanSpec;
import org.jspecify.annotations.Nullable;

/**
 * One task's share of a view's rows, readable at its recently completed epochs while later ones are
 * computed. It is used on the task's thread, and stays readable after its program is discarded.
 */
public interface ResultStore {
  /** Reads one epoch in short steps, and retains that epoch until it is closed. */
  interface Cursor extends AutoCloseable {
    /** Returns more rows, possibly none; null at the end. */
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
  }

  boolean hasEpoch(long epoch);

  /**
   * Returns an upper bound on the size of any epoch's rows, in values of 8 bytes; a costly value
   * counts as several.
   */
  long getMaxValueCount();

  /** Reads all columns of all rows. */
  Cursor openWholeCursor(long epoch);

  /** Uses an index if the filter has an equality on the first column or on the unique key. */
  Cursor openCursor(long epoch, ScanSpec scan, RowSlice slice);

  default Cursor openCursor(long epoch, ScanSpec scan) {
    return openCursor(epoch, scan, RowSlice.ALL);
  }

  /**
   * Retracts the rows that changed after {@code fromEpoch}, and then inserts their versions of
   * {@code toEpoch}. The cost is proportional to the changes.
   */
  Cursor openChangeCursor(long fromEpoch, long toEpoch, ScanSpec scan, RowSlice slice);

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
