package io.termflow.testkit.simulation;

import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The events that may change the holders of a committed epoch. Nothing else in it may change. */
final class HolderChanges {
  private record Copy(long epoch, TaskId writer, long firstSequence, String holderId) {}

  private final Set<Copy> addedCopies = new HashSet<>();
  private final Map<String, Long> firstStorageIds = new HashMap<>();
  private final Set<String> replacedDiskNodeIds = new HashSet<>();

  void addCopy(long epoch, TaskId writer, long firstSequence, String holderId) {
    addedCopies.add(new Copy(epoch, writer, firstSequence, holderId));
  }

  void addRegistration(String nodeId, long storageId) {
    if (firstStorageIds.computeIfAbsent(nodeId, _ -> storageId) != storageId) {
      replacedDiskNodeIds.add(nodeId);
    }
  }

  /**
   * Returns whether two records of one epoch are equal, except for holders that received a copy of
   * that range after the commit or lost their disk. A range must keep at least one holder.
   */
  boolean isSameEpoch(long viewId, CommittedEpoch first, CommittedEpoch second) {
    return removeChangedHolders(viewId, first).equals(removeChangedHolders(viewId, second))
        && Stream.of(first, second)
            .flatMap(epoch -> epoch.checkpoints().stream())
            .flatMap(checkpoint -> checkpoint.ranges().stream())
            .noneMatch(range -> range.holders().isEmpty());
  }

  private CommittedEpoch removeChangedHolders(long viewId, CommittedEpoch epoch) {
    if (addedCopies.stream()
        .noneMatch(copy -> copy.writer().viewId() == viewId && copy.epoch() == epoch.epoch())) {
      return epoch;
    }
    List<Checkpoint> checkpoints = new ArrayList<>();
    for (Checkpoint checkpoint : epoch.checkpoints()) {
      List<Checkpoint.ChunkRange> ranges = new ArrayList<>();
      for (Checkpoint.ChunkRange range : checkpoint.ranges()) {
        TaskId writer = new TaskId(viewId, range.term(), checkpoints.size());
        List<String> holderIds = new ArrayList<>(range.holders());
        holderIds.removeIf(
            nodeId ->
                replacedDiskNodeIds.contains(nodeId)
                    || addedCopies.contains(
                        new Copy(epoch.epoch(), writer, range.firstSequence(), nodeId)));
        ranges.add(
            new Checkpoint.ChunkRange(
                range.term(), range.firstSequence(), range.endSequence(), holderIds));
      }
      checkpoints.add(new Checkpoint(ranges, checkpoint.stateBytes()));
    }
    return new CommittedEpoch(
        epoch.term(),
        epoch.epoch(),
        epoch.timeMicros(),
        epoch.offsets(),
        checkpoints,
        epoch.owners(),
        epoch.idleEpochCount(),
        epoch.lagMicros());
  }
}
