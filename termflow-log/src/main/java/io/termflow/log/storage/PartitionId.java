package io.termflow.log.storage;

/** Identifies one partition of a table. */
public record PartitionId(long tableId, int partition) implements Comparable<PartitionId> {
  @Override
  public int compareTo(PartitionId other) {
    return tableId == other.tableId
        ? Integer.compare(partition, other.partition)
        : Long.compare(tableId, other.tableId);
  }

  @Override
  public String toString() {
    return "partition " + partition + " of table " + tableId;
  }
}
