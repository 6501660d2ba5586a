package io.termflow.protocol.model;

import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * One committed epoch of a view. The first is epoch 1.
 *
 * @param term the term that committed it
 * @param offsets the input that it contains, for every partition of every input, and of the tables
 *     that its input views read
 * @param checkpoints by task index
 * @param owners the id of the worker that ran each task
 * @param idleEpochCount how many of the epochs up to this one the coordinator has committed without
 *     the tasks
 * @param lagMicros it contains all input up to this long before {@code timeMicros}
 */
public record CommittedEpoch(
    long term,
    long epoch,
    long timeMicros,
    List<PartitionRange> offsets,
    List<Checkpoint> checkpoints,
    List<String> owners,
    @Added long idleEpochCount,
    @Added @Since(value = 2, isOptional = true) long lagMicros) {
  /** For how long a transaction can read an epoch after it has pinned it. */
  public static final long PIN_MILLIS = 30_000;

  /** An epoch of a view that has never been idle. */
  public CommittedEpoch(
      long term,
      long epoch,
      long timeMicros,
      List<PartitionRange> offsets,
      List<Checkpoint> checkpoints,
      List<String> owners) {
    this(term, epoch, timeMicros, offsets, checkpoints, owners, 0, 0);
  }

  /** Returns a wall time up to which the epoch contains all input. */
  public long getFreshMicros() {
    return timeMicros - lagMicros;
  }

  /**
   * Returns the number under which workers know this epoch's state. They do not count idle epochs.
   */
  public long getTaskEpoch() {
    return epoch - idleEpochCount;
  }

  /** Returns this epoch with its number for workers. */
  public CommittedEpoch toTaskEpoch() {
    return new CommittedEpoch(term, getTaskEpoch(), timeMicros, offsets, checkpoints, owners);
  }

  /**
   * Returns the next epoch, with the same input and state, and at least the time {@code
   * minTimeMicros}.
   */
  public CommittedEpoch createIdleSuccessor(long minTimeMicros) {
    return new CommittedEpoch(
        term,
        epoch + 1,
        Math.max(timeMicros, minTimeMicros),
        offsets,
        checkpoints,
        owners,
        idleEpochCount + 1,
        0);
  }

  /** Returns the state that task {@code taskIndex} of {@code taskCount} has after a restore. */
  public long estimateTaskBytes(int taskIndex, int taskCount) {
    return checkpoints.size() == taskCount
        ? checkpoints.get(taskIndex).stateBytes()
        : checkpoints.stream().mapToLong(Checkpoint::stateBytes).sum() / taskCount;
  }

  /**
   * Returns this epoch with the {@code holders} of each task index, of which the first is its
   * owner.
   */
  public CommittedEpoch withHolders(IntFunction<List<String>> holders) {
    List<Checkpoint> moved = new ArrayList<>();
    List<String> newOwners = new ArrayList<>();
    for (Checkpoint checkpoint : checkpoints) {
      List<String> nodeIds = holders.apply(moved.size());
      newOwners.add(nodeIds.getFirst());
      moved.add(checkpoint.withHolders(nodeIds));
    }
    return new CommittedEpoch(
        term, epoch, timeMicros, offsets, moved, newOwners, idleEpochCount, lagMicros);
  }

  /** Returns this epoch with chunks that no worker has. */
  public CommittedEpoch markLost() {
    return new CommittedEpoch(
        term,
        epoch,
        timeMicros,
        offsets,
        checkpoints.stream().map(checkpoint -> checkpoint.withHolders(List.of())).toList(),
        owners,
        idleEpochCount,
        lagMicros);
  }

  public boolean isMarkedLost() {
    return checkpoints.stream()
        .flatMap(checkpoint -> checkpoint.ranges().stream())
        .anyMatch(range -> range.holders().isEmpty());
  }

  public CommittedEpoch withOffsets(List<PartitionRange> newOffsets) {
    return new CommittedEpoch(
        term, epoch, timeMicros, newOffsets, checkpoints, owners, idleEpochCount, lagMicros);
  }

  /** Returns {@code offsets} without the numbers of {@link SourceCommit}s. */
  public List<PartitionRange> listRelationOffsets() {
    return offsets.isEmpty() || !Source.isSourceId(offsets.getLast().relationId())
        ? offsets
        : offsets.stream().filter(range -> !Source.isSourceId(range.relationId())).toList();
  }
}
