package io.termflow.coordinator.state;

import io.termflow.protocol.model.PartitionRange;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes the offsets of the epochs of one {@link Change.CommitIdleEpochs}. Views with equal
 * offsets get one shared list, so that the next record takes constant time for each of them.
 */
final class IdleOffsets {
  private record PartitionId(long relationId, int partition) {}

  private final Map<PartitionId, Long> endOffsets = new HashMap<>();
  private final IdentityHashMap<List<PartitionRange>, List<PartitionRange>> results =
      new IdentityHashMap<>();
  private final Map<List<PartitionRange>, List<PartitionRange>> sharedLists = new HashMap<>();

  IdleOffsets(List<PartitionRange> ends) {
    ends.forEach(end -> endOffsets.put(getId(end), end.endOffset()));
  }

  /** Returns {@code offsets}, with each end offset raised to at least that of the record. */
  List<PartitionRange> advanceOffsets(List<PartitionRange> offsets) {
    return results.computeIfAbsent(
        offsets,
        _ -> {
          List<PartitionRange> advanced = offsets.stream().map(this::advanceRange).toList();
          return sharedLists.computeIfAbsent(
              advanced, _ -> advanced.equals(offsets) ? offsets : advanced);
        });
  }

  private PartitionRange advanceRange(PartitionRange range) {
    return new PartitionRange(
        range.relationId(),
        range.partition(),
        range.startOffset(),
        Math.max(range.endOffset(), endOffsets.getOrDefault(getId(range), 0L)));
  }

  private static PartitionId getId(PartitionRange range) {
    return new PartitionId(range.relationId(), range.partition());
  }
}
