package io.termflow.coordinator.view;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.message.CheckpointMessage.CopyChunks;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Replaces the lost and corrupt copies of checkpoints that no task repairs: those of views that do
 * not commit, and the older epochs that a lagging or suspended dependent view has pinned. One range
 * is copied, and one verified, at a time.
 */
final class IdleCheckpointRepair {
  private record EpochId(long viewId, long epoch) {}

  private final LeaderContext context;
  private final ViewRegistry.Services services;
  private final HistoryRepair historyRepair;
  private final ChunkCopyQueue additions;

  /**
   * Copies to the existing holders, which read their own chunks and fetch only those that are
   * missing or corrupt. They have their own queue, so that they delay no addition.
   */
  private final ChunkCopyQueue verifications;

  /** The epochs of the previous check, each with the time of its next verification. */
  private Map<EpochId, Long> verificationMillis = Map.of();

  private long nextCheckMillis;

  IdleCheckpointRepair(LeaderContext context, ViewRegistry.Services services) {
    this.context = context;
    this.services = services;
    historyRepair = new HistoryRepair(context, services);
    additions = new ChunkCopyQueue(context);
    verifications = new ChunkCopyQueue(context);
  }

  /** Called once a second. */
  void startCopies(Collection<ViewSupervisor> activeViews) {
    historyRepair.startCopies();
    long nowMillis = context.clock().getMillis();
    if (additions.isRunning() || nowMillis < nextCheckMillis) {
      return;
    }
    nextCheckMillis = nowMillis + CoordinatorTiming.IDLE_REPAIR_INTERVAL.getMillis();
    List<PinnedEpoch> epochs = context.state().getRetainedEpochs().listPins();
    for (ViewSupervisor supervisor : activeViews) {
      ViewRecord view = supervisor.getView();
      if (view.committed() != null && !services.isPausing(view.viewId())) {
        epochs.add(new PinnedEpoch(view.viewId(), view.committed(), view.holderIndex()));
      }
    }
    Map<EpochId, Long> nextVerificationMillis = new HashMap<>();
    // A new random key lets a retry avoid the worker that failed.
    long key = context.loop().getRandom().nextLong();
    boolean canVerify = !verifications.isRunning();
    // The records of one epoch can name different holders, and each must be complete.
    for (PinnedEpoch epoch : new LinkedHashSet<>(epochs)) {
      EpochId id = new EpochId(epoch.viewId(), epoch.epoch().epoch());
      Long dueMillis = verificationMillis.get(id);
      boolean isVerificationDue = dueMillis != null && dueMillis <= nowMillis && canVerify;
      long nextMillis =
          dueMillis == null || isVerificationDue
              ? nowMillis + CoordinatorTiming.IDLE_VERIFICATION_INTERVAL.getMillis()
              : dueMillis;
      boolean isFirstRecord = nextVerificationMillis.putIfAbsent(id, nextMillis) == null;
      if (dueMillis != null
          && !context.state().getNodes().isLost(epoch.epoch(), epoch.holderIndex())) {
        context
            .loop()
            .observe(
                CheckpointSurvey.collectInventory(context, epoch),
                inventory -> {
                  planCopies(epoch, inventory, key, isVerificationDue && isFirstRecord);
                  var _ = CheckpointSurvey.surveyEpoch(context, epoch, inventory);
                },
                _ -> {});
      }
    }
    verificationMillis = nextVerificationMillis;
  }

  private void planCopies(
      PinnedEpoch pinned, ChunkInventory inventory, long key, boolean shouldVerify) {
    NodeTable nodes = context.state().getNodes();
    CommittedEpoch epoch = pinned.epoch();
    for (int taskIndex = 0; taskIndex < epoch.checkpoints().size(); taskIndex++) {
      // One key per task keeps its ranges together.
      long taskKey = key + pinned.viewId() * Relation.View.MAX_PARALLELISM + taskIndex;
      for (Checkpoint.ChunkRange range : epoch.checkpoints().get(taskIndex).ranges()) {
        List<NodeRecord> holders =
            range.holders().stream()
                .filter(nodeId -> nodes.hasKeptStorage(nodeId, pinned.holderIndex()))
                .map(nodes::getNode)
                .filter(NodeRecord::isAlive)
                .toList();
        TaskId writer = new TaskId(pinned.viewId(), range.term(), taskIndex);
        List<WorkerEndpoint> sources =
            Stream.concat(
                    holders.stream().map(NodeRecord::toEndpoint),
                    inventory.listSources(writer).stream())
                .distinct()
                .toList();
        if (sources.isEmpty()) {
          continue;
        }
        CopyChunks request = new CopyChunks(writer, range, sources);
        NodeRecord target = services.getHolderSelector().findAdditionalHolder(taskKey, holders);
        if (target != null) {
          additions.addCopy(
              target.getNodeId(),
              request,
              new Change.AddHolder(
                  epoch.epoch(), writer, range.firstSequence(), target.toMember()));
        }
        for (NodeRecord holder : holders) {
          if (inventory.isMissingFrom(holder.getNodeId(), taskIndex, range)) {
            additions.addCopy(holder.getNodeId(), request, null);
          } else if (shouldVerify) {
            verifications.addCopy(holder.getNodeId(), request, null);
          }
        }
      }
    }
  }
}
