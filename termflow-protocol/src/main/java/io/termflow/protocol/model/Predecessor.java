package io.termflow.protocol.model;

import java.util.List;

/**
 * The last epoch of the view that a view has replaced, or whose name it has taken.
 *
 * @param firstViewId the id of the first view in the series of replacements
 * @param lastEpoch as clients saw it; they see it added to the successor's epochs
 */
public record Predecessor(
    long firstViewId, long lastEpoch, long timeMicros, List<PartitionRange> offsets) {
  /** Returns whether a reader of {@code epoch} would see the time or an offset decrease. */
  public boolean isAheadOf(CommittedEpoch epoch) {
    return timeMicros > epoch.timeMicros()
        || offsets.stream().anyMatch(range -> range.isAheadOf(epoch.offsets()));
  }
}
