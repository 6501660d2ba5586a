package io.termflow.coordinator.state;

/**
 * The move of a partition that {@code source} has at {@code generation} to group {@code target}.
 */
public record PartitionMove(long tableId, int partition, int generation, int source, int target) {
  @Override
  public String toString() {
    return "partition %d of table %d from log group %d to %d"
        .formatted(partition, tableId, source, target);
  }
}
