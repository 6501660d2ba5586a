package io.termflow.log.state;

import io.termflow.core.schema.Added;
import io.termflow.log.storage.PartitionId;
import io.termflow.protocol.model.RowTimes;
import java.util.List;

/**
 * The replicated description of a partition.
 *
 * @param floorOffset the rows below it are deleted
 * @param startOffset where a new reader starts; readers that began earlier may be below it
 * @param bases those at or above the floor, in order
 * @param generation how often the partition has moved between groups
 * @param rowTimes in order; see {@link RowTimeHistory}
 */
public record PartitionBounds(
    PartitionId id,
    long floorOffset,
    long startOffset,
    long endOffset,
    List<Base> bases,
    @Added int generation,
    @Added List<RowTimes> rowTimes) {
  /** The bounds of a partition whose rows' times are unknown. */
  public PartitionBounds(
      PartitionId id,
      long floorOffset,
      long startOffset,
      long endOffset,
      List<Base> bases,
      int generation) {
    this(id, floorOffset, startOffset, endOffset, bases, generation, List.of());
  }

  /**
   * A copy of the whole content of a table with a primary key, as rows whose weights sum to it. A
   * reader may start at {@code startOffset}. One that comes from below stops at the offset before
   * it, which holds no change, and continues at {@code endOffset}; an offset thus tells which kind
   * of reader it belongs to.
   */
  public record Base(long startOffset, long endOffset) {}

  public static PartitionBounds createEmpty(PartitionId id) {
    return new PartitionBounds(id, 0, 0, 0, List.of(), 0);
  }

  public PartitionBounds withGeneration(int newGeneration) {
    return new PartitionBounds(
        id, floorOffset, startOffset, endOffset, bases, newGeneration, rowTimes);
  }

  /** Returns the start of the last base that ends at or before {@code offset}; 0 without one. */
  public long findBaseStart(long offset) {
    long start = 0;
    for (Base base : bases) {
      start = base.endOffset() <= offset ? base.startOffset() : start;
    }
    return start;
  }
}
