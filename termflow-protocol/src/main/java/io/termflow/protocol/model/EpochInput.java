package io.termflow.protocol.model;

import java.util.List;
import java.util.Map;

/**
 * The input of one epoch, as far as the coordinator prescribes it. A task reads any other partition
 * to its current end.
 *
 * @param maxOffsets a task reads no further than these, and may end before them over a backlog
 * @param requiredOffsets the epoch ends exactly at these, because its input views or a {@link
 *     SourceCommit} do. They take precedence over {@code maxOffsets}, and include tables that only
 *     those views read
 * @param views the changes of each input view
 * @param workers those of the input epochs' owners and holders that were alive
 * @param partitionCounts by table id, for the tables that may have grown since the deployment
 */
public record EpochInput(
    List<PartitionRange> maxOffsets,
    List<PartitionRange> requiredOffsets,
    List<ViewInput> views,
    List<WorkerEndpoint> workers,
    Map<Long, Integer> partitionCounts) {
  public static final EpochInput UNBOUNDED = createBounded(List.of());

  /** The holders of {@code step.to()} had their copies at the log index {@code holderIndex}. */
  public record ViewInput(EpochStep step, long holderIndex) {}

  /** Returns the input of a view that reads only tables. */
  public static EpochInput createBounded(List<PartitionRange> maxOffsets) {
    return new EpochInput(maxOffsets, List.of(), List.of(), List.of(), Map.of());
  }

  public EpochInput withPartitionCounts(Map<Long, Integer> counts) {
    return new EpochInput(maxOffsets, requiredOffsets, views, workers, counts);
  }

  /** Ignores {@code partitionCounts}, which each sent barrier takes from the current catalog. */
  public boolean hasSamePlan(EpochInput other) {
    return equals(other.withPartitionCounts(partitionCounts));
  }
}
