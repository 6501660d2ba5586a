package io.termflow.protocol.model;

import java.util.List;

/**
 * One committed epoch of a view. The first is epoch 1.
 *
 * @param term the term that committed it
 * @param offsets the input that it contains, for every partition of every input, and of the tables
 *     that its input views read
 * @param checkpoints by task index
 * @param owners the id of the worker that ran each task
 */
public record CommittedEpoch(
    long term,
    long epoch,
    long timeMicros,
    List<PartitionRange> offsets,
    List<Checkpoint> checkpoints,
    List<String> owners) {
  /** For how long a transaction can read an epoch after it has pinned it. */
  public static final long PIN_MILLIS = 30_000;

  /** Returns the state that task {@code taskIndex} of {@code taskCount} has after a restore. */
  public long estimateTaskBytes(int taskIndex, int taskCount) {
    return checkpoints.size() == taskCount
        ? checkpoints.get(taskIndex).stateBytes()
        : checkpoints.stream().mapToLong(Checkpoint::stateBytes).sum() / taskCount;
  }
}
