package io.termflow.protocol.model;

import java.util.List;

/**
 * The last epoch of the view that a view has replaced, or whose name it has taken.
 *
 * @param firstViewId the id of the first view in the series of replacements; 0 until that view has
 *     an id
 * @param lastEpoch as clients saw it; they see it added to the successor's epochs
 */
public record Predecessor(
    long firstViewId, long lastEpoch, long timeMicros, List<PartitionRange> offsets) {
  /** A view that commits 10 epochs per second needs 31 years for one range. */
  public static final long EPOCHS_PER_RANGE = 10_000_000_000L;

  /** The lowest range of epochs that a restore chooses. */
  public static final long MIN_RESTORED_RANGE = 100_000;

  Predecessor resolveFirstViewId(long viewId) {
    return firstViewId == 0 ? new Predecessor(viewId, lastEpoch, timeMicros, offsets) : this;
  }

  /** Returns whether a reader of {@code epoch} would see the time or an offset decrease. */
  public boolean isAheadOf(CommittedEpoch epoch) {
    return timeMicros > epoch.timeMicros()
        || offsets.stream().anyMatch(range -> range.isAheadOf(epoch.offsets()));
  }
}
