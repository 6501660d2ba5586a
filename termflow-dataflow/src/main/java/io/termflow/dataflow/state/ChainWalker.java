package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;

/** Enumerates the rows of many chains in bounded steps, as pairs of a probe position and a row. */
public final class ChainWalker {
  private static final int BATCH_SIZE = Batch.TARGET_ROW_COUNT;

  /** For each probe position, the next row of its chain or -1; the caller stores the first. */
  public final int[] cursors = new int[BATCH_SIZE];

  public final int[] pairProbes = new int[BATCH_SIZE];
  public final int[] pairRows = new int[BATCH_SIZE];

  /** The probe positions whose chains have further rows. */
  private final int[] activeProbes = new int[BATCH_SIZE];

  private int activeCount;

  /** Starts at {@code cursors[0..probeCount)}. */
  public void startChains(int probeCount) {
    activeCount = 0;
    for (int probe = 0; probe < probeCount; probe++) {
      activeProbes[activeCount] = probe;
      activeCount += ~cursors[probe] >>> 31;
    }
  }

  public boolean hasRows() {
    return activeCount > 0;
  }

  /**
   * Stores the next pairs whose row has a positive {@code weightColumn}, or all for -1, and returns
   * their number. All chains advance by one row per round, so that their cache misses overlap.
   */
  public int collectPairs(StateTable table, int weightColumn) {
    GatherLimit limit = new GatherLimit(table);
    int pairCount = 0;
    for (int visitedCount = 0;
        activeCount > 0 && visitedCount + activeCount <= BATCH_SIZE && !limit.isReached(); ) {
      visitedCount += activeCount;
      int remainingCount = 0;
      for (int index = 0; activeCount > 1 && index < activeCount && !table.isResident(); index++) {
        table.prefetchBlock(cursors[activeProbes[index]]);
      }
      for (int index = 0; index < activeCount; index++) {
        int probe = activeProbes[index];
        if (limit.isReached()) {
          activeProbes[remainingCount++] = probe;
          continue;
        }
        int row = cursors[probe];
        limit.addRow(table, row);
        pairProbes[pairCount] = probe;
        pairRows[pairCount] = row;
        pairCount += weightColumn < 0 || table.getWord(row, weightColumn) > 0 ? 1 : 0;
        int next = table.getNextInChain(row);
        cursors[probe] = next;
        activeProbes[remainingCount] = probe;
        remainingCount += ~next >>> 31;
      }
      activeCount = remainingCount;
    }
    return pairCount;
  }
}
