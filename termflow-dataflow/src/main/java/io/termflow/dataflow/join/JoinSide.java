package io.termflow.dataflow.join;

import io.termflow.core.batch.Batch;
import java.util.List;

/**
 * One stored input of a hash join. The row ids that {@link #applyChanges} or {@link #collectPairs}
 * returns are valid until the next call of either.
 */
interface JoinSide {
  void beginEpoch(long timeMicros);

  void addChanges(Batch batch);

  /** Starts to apply the epoch's retractions, or its insertions. */
  void startPass(boolean isRetraction);

  /** Applies some changes of the pass, and stores their rows and weights; returns -1 at its end. */
  int applyChanges(int[] rows, long[] deltas);

  /**
   * Starts to find the present rows with each of {@code keys}; it may omit those outside {@code
   * ranges}.
   */
  void startLookup(Batch keys, List<ValueRange> ranges);

  /** Stores more pairs of a key's position and a row, and returns their number; -1 at the end. */
  int collectPairs(int[] probes, int[] rows);

  long getWeight(int row);

  Batch gatherKeys(int[] rows, int count);

  Batch gatherRows(int[] rows, int count);
}
