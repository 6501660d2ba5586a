package io.termflow.protocol.model;

import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import java.util.Collection;
import java.util.List;

/**
 * The ranges at which some tables of a {@link Source} equal their external tables at one commit.
 * The log can have later rows, which no view or query reads until a later commit includes them.
 *
 * <p>An epoch has {@code number} among its offsets, as the end of partition 0 of the source's id.
 * Views on views thereby match epochs that read different tables of the source.
 *
 * @param freshMicros a wall time up to which it has every transaction of the database; 0 if unknown
 */
public record SourceCommit(
    long sourceId,
    long number,
    List<PartitionRange> ranges,
    @Added @Since(value = 2, isOptional = true) long freshMicros) {
  public SourceCommit withFreshMicros(long newFreshMicros) {
    return new SourceCommit(sourceId, number, ranges, newFreshMicros);
  }

  public boolean hasTables(Collection<Long> tableIds) {
    return tableIds.stream().allMatch(id -> PartitionRange.findRange(ranges, id, 0) != null);
  }

  public PartitionRange getNumberRange() {
    return new PartitionRange(sourceId, 0, 0, number);
  }

  public List<PartitionRange> selectRanges(Collection<Long> tableIds) {
    return ranges.stream().filter(range -> tableIds.contains(range.relationId())).toList();
  }
}
