package io.termflow.protocol.model;

import java.util.List;

/**
 * The last epoch of the view that a view has replaced.
 *
 * @param firstViewId the id of the first view in the series of replacements
 * @param lastEpoch as clients saw it; they see it added to the successor's epochs
 */
public record Predecessor(
    long firstViewId, long lastEpoch, long timeMicros, List<PartitionRange> offsets) {
  /** Returns whether a reader of {@code epoch} would see the time or an offset decrease. */
  public boolean isAheadOf(CommittedEpoch epoch) {
    // Both lists are sorted by relation and partition.
    int index = 0;
    for (PartitionRange range : epoch.offsets()) {
      while (index < offsets.size() && comparePartitions(offsets.get(index), range) < 0) {
        index++;
      }
      if (index < offsets.size()
          && comparePartitions(offsets.get(index), range) == 0
          && offsets.get(index).endOffset() > range.endOffset()) {
        return true;
      }
    }
    return timeMicros > epoch.timeMicros();
  }

  private static int comparePartitions(PartitionRange left, PartitionRange right) {
    int order = Long.compare(left.relationId(), right.relationId());
    return order != 0 ? order : Integer.compare(left.partition(), right.partition());
  }
}
