package io.termflow.dataflow.join;

import io.termflow.core.batch.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a join input in the previous and in the current epoch, read in bounded steps. */
interface VersionedInput {
  /**
   * Receives deletions, insertions, or updates whose two versions have equal positions and keys.
   */
  interface ChangeConsumer {
    void accept(@Nullable Batch oldRows, @Nullable Batch newRows);
  }

  void beginEpoch(long timeMicros);

  default void addRows(Batch batch) {
    throw new IllegalStateException("a shared table emits no rows");
  }

  default void finishInput() {}

  /** Passes some changes to {@code consumer}; returns false if none was left. */
  boolean readChanges(ChangeConsumer consumer);

  /**
   * Starts to read the unchanged rows that have one of {@code keys} and are in its {@code ranges}.
   */
  void startLookup(Batch keys, List<ValueRange> ranges);

  /** Returns more rows of the lookup, possibly none; null at its end. */
  @Nullable Batch readUnchangedRows();

  /** After the last lookup, returns more insertions that {@link #readChanges} omitted, or null. */
  default @Nullable Batch readRemainingInsertions() {
    return null;
  }
}
