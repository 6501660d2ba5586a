package io.termflow.protocol.model;

import java.util.List;

/**
 * The state of one task at one epoch: a chain of immutable chunks, to be applied in order.
 *
 * @param ranges oldest first; none if the task has no state
 * @param stateBytes the memory that the restored state occupies
 */
public record Checkpoint(List<ChunkRange> ranges, long stateBytes) {
  /** The number of failure domains that store each chunk, if that many are alive. */
  public static final int COPY_COUNT = 3;

  /**
   * The chunks {@code [firstSequence, endSequence)} that the task wrote in {@code term}.
   *
   * @param holders ids of workers that synced all of these chunks; the first one runs the task
   */
  public record ChunkRange(long term, long firstSequence, long endSequence, List<String> holders) {}
}
