package io.termflow.coordinator.view;

import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where the chunks of a view's committed epoch can be found. */
public final class CheckpointLocations {
  /** {@code isPermanent} if every holder has lost its disk. */
  record Loss(String message, boolean isPermanent) {}

  private CheckpointLocations() {}

  /** Returns the workers that have every chunk of the task, whether or not they are alive. */
  static List<String> listHolders(NodeTable nodes, ViewRecord view, int taskIndex) {
    CommittedEpoch committed = view.committed();
    if (committed == null
        || taskIndex >= committed.checkpoints().size()
        || committed.checkpoints().get(taskIndex).ranges().isEmpty()) {
      return List.of();
    }
    List<Checkpoint.ChunkRange> ranges = committed.checkpoints().get(taskIndex).ranges();
    return ranges.getLast().holders().stream()
        .filter(
            nodeId ->
                nodes.hasKeptStorage(nodeId, view.holderIndex())
                    && ranges.stream().allMatch(range -> range.holders().contains(nodeId)))
        .toList();
  }

  /** Returns why the committed epoch cannot be restored now, or null if it can. */
  static @Nullable Loss findLoss(ClusterState state, ViewRecord view) {
    NodeTable nodes = state.getNodes();
    CommittedEpoch committed = view.committed();
    if (committed == null) {
      return null;
    }
    long clientEpoch = state.getClientEpoch(view.viewId(), committed.epoch());
    Loss loss = null;
    for (Checkpoint checkpoint : committed.checkpoints()) {
      for (Checkpoint.ChunkRange range : checkpoint.ranges()) {
        List<String> holderIds =
            range.holders().stream()
                .filter(nodeId -> nodes.hasKeptStorage(nodeId, view.holderIndex()))
                .toList();
        if (holderIds.isEmpty()) {
          return new Loss(
              "the checkpoint of epoch "
                  + clientEpoch
                  + " is lost, because the workers "
                  + range.holders()
                  + " returned without some of its chunks",
              true);
        } else if (holderIds.stream().noneMatch(nodeId -> nodes.getNode(nodeId).isAlive())) {
          loss = new Loss(describeWait(clientEpoch, holderIds), false);
        }
      }
    }
    return loss;
  }

  static String describeWait(long epoch, List<String> holderIds) {
    return "the checkpoint of epoch "
        + epoch
        + " is unavailable; waiting for one of the workers "
        + holderIds
        + " to return";
  }

  /** Returns whether the committed epoch is lost; it then stays so until the next commit. */
  static boolean isLost(NodeTable nodes, ViewRecord view) {
    return view.committed() != null && nodes.isLost(view.committed(), view.holderIndex());
  }

  /** Returns whether an input epoch is lost that {@code epoch} of the view contains. */
  public static boolean isInputLost(ClusterState state, ViewRecord view, long epoch) {
    List<PinnedEpoch> inputs = state.getRetainedEpochs().findInputs(view, epoch);
    return inputs != null
        && inputs.stream()
            .anyMatch(input -> state.getNodes().isLost(input.epoch(), input.holderIndex()));
  }

  /**
   * Returns whether the next epoch must read all input again: the committed state is lost, or an
   * input epoch from which the changes would be computed.
   */
  static boolean needsRebuild(ClusterState state, ViewRecord view) {
    return isLost(state.getNodes(), view) || isInputLost(state, view, view.getCommittedEpoch());
  }
}
