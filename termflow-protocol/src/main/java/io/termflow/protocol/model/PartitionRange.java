package io.termflow.protocol.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The offsets {@code [startOffset, endOffset)} of one partition. An offset counts logged rows from
 * 0, and {@code endOffset} is always the end of a statement.
 */
public record PartitionRange(long relationId, int partition, long startOffset, long endOffset) {
  /**
   * Returns null if {@code ranges} lacks the whole relation. A partition that it lacks was added
   * later, so its range is empty.
   */
  public static @Nullable PartitionRange findRange(
      List<PartitionRange> ranges, long relationId, int partition) {
    boolean hasRelation = false;
    for (PartitionRange range : ranges) {
      if (range.relationId == relationId) {
        if (range.partition == partition) {
          return range;
        }
        hasRelation = true;
      }
    }
    return hasRelation ? new PartitionRange(relationId, partition, 0, 0) : null;
  }

  /** Returns false if {@code ranges} lacks the whole relation. */
  public boolean isAheadOf(List<PartitionRange> ranges) {
    PartitionRange other = findRange(ranges, relationId, partition);
    return other != null && endOffset > other.endOffset;
  }
}
