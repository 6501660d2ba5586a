package io.termflow.coordinator.state;

import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Applies {@code addition}, which is the log entry {@code index}, to each record of its epoch. */
record HolderUpdate(NodeTable nodes, Change.AddHolder addition, long index) {
  /**
   * Also removes the holders that have lost their disks, because the result is as of {@code index}.
   */
  PinnedEpoch applyTo(PinnedEpoch pinned) {
    CommittedEpoch epoch = pinned.epoch();
    if (pinned.viewId() != addition.writer().viewId() || epoch.epoch() != addition.epoch()) {
      return pinned;
    }
    List<Checkpoint> checkpoints = new ArrayList<>();
    for (Checkpoint checkpoint : epoch.checkpoints()) {
      List<Checkpoint.ChunkRange> ranges = new ArrayList<>();
      for (Checkpoint.ChunkRange range : checkpoint.ranges()) {
        Set<String> holderIds = new LinkedHashSet<>(range.holders());
        holderIds.removeIf(nodeId -> !nodes.hasKeptStorage(nodeId, pinned.holderIndex()));
        if (holderIds.isEmpty()) {
          // A lost epoch stays lost, because a term may be rebuilding it.
          return pinned;
        }
        if (addition.writer().equals(new TaskId(pinned.viewId(), range.term(), checkpoints.size()))
            && range.firstSequence() == addition.firstSequence()) {
          holderIds.add(addition.holder().nodeId());
        }
        ranges.add(
            new Checkpoint.ChunkRange(
                range.term(), range.firstSequence(), range.endSequence(), List.copyOf(holderIds)));
      }
      checkpoints.add(new Checkpoint(ranges, checkpoint.stateBytes(), checkpoint.chainBytes()));
    }
    return new PinnedEpoch(
        pinned.viewId(),
        new CommittedEpoch(
            epoch.term(),
            epoch.epoch(),
            epoch.timeMicros(),
            epoch.offsets(),
            checkpoints,
            epoch.owners(),
            epoch.idleEpochCount(),
            epoch.lagMicros()),
        index);
  }
}
