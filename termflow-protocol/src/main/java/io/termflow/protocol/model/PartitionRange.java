package io.termflow.protocol.model;

import java.util.ArrayList;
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

  /**
   * Returns a range of each partition of {@code tables}, at whose end a view continues after {@code
   * committed}, which is null before its first commit.
   */
  public static List<PartitionRange> listReaderOffsets(
      List<Relation.Table> tables, @Nullable CommittedEpoch committed) {
    List<PartitionRange> offsets = committed == null ? List.of() : committed.offsets();
    List<PartitionRange> ranges = new ArrayList<>();
    for (Relation.Table table : tables) {
      for (int partition = 0; partition < table.partitionCount(); partition++) {
        PartitionRange range = findRange(offsets, table.id(), partition);
        ranges.add(range == null ? new PartitionRange(table.id(), partition, 0, 0) : range);
      }
    }
    return ranges;
  }

  /** Returns false if {@code ranges} lacks the whole relation. */
  public boolean isAheadOf(List<PartitionRange> ranges) {
    PartitionRange other = findRange(ranges, relationId, partition);
    return other != null && endOffset > other.endOffset;
  }
}
