package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.message.CheckpointMessage.CopyChunks;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the lost copies of checkpoints that no task repairs: those of views that do not commit,
 * and the older epochs that a lagging or suspended dependent view has pinned. One range is copied
 * at a time.
 */
final class IdleCheckpointRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(IdleCheckpointRepair.class);

  /**
   * An epoch counts as idle in two consecutive checks; a healthy view's epochs last under a second.
   */
  private static final long CHECK_INTERVAL_MILLIS = 5000;

  /** The worker keeps what it has copied, so a longer copy continues after the next check. */
  private static final long COPY_TIMEOUT_MILLIS = 60_000;

  private record EpochId(long viewId, long epoch) {}

  private record Copy(Change.AddHolder change, CopyChunks request) {}

  private final LeaderContext context;
  private final ViewRegistry.Services services;
  private final Queue<Copy> copies = new ArrayDeque<>();
  private Set<EpochId> previousEpochIds = Set.of();
  private long nextCheckMillis;
  private boolean isCopying;

  IdleCheckpointRepair(LeaderContext context, ViewRegistry.Services services) {
    this.context = context;
    this.services = services;
  }

  /** Called once a second. */
  void startCopies() {
    if (isCopying || context.clock().getMillis() < nextCheckMillis) {
      return;
    }
    nextCheckMillis = context.clock().getMillis() + CHECK_INTERVAL_MILLIS;
    List<PinnedEpoch> epochs = context.state().getRetainedEpochs().listPins();
    for (ViewRecord view : context.state().getViews()) {
      if (view.committed() != null) {
        epochs.add(new PinnedEpoch(view.viewId(), view.committed(), view.holderIndex()));
      }
    }
    Set<EpochId> epochIds = new HashSet<>();
    for (PinnedEpoch epoch : epochs) {
      EpochId id = new EpochId(epoch.viewId(), epoch.epoch().epoch());
      if (epochIds.add(id) && previousEpochIds.contains(id)) {
        planCopies(epoch);
      }
    }
    previousEpochIds = epochIds;
    runNextCopy();
  }

  private void planCopies(PinnedEpoch pinned) {
    NodeTable nodes = context.state().getNodes();
    CommittedEpoch epoch = pinned.epoch();
    for (int taskIndex = 0; taskIndex < epoch.checkpoints().size(); taskIndex++) {
      // A new random key lets a retry avoid the worker that failed, and keeps the ranges together.
      long key = context.loop().getRandom().nextLong();
      for (Checkpoint.ChunkRange range : epoch.checkpoints().get(taskIndex).ranges()) {
        List<NodeRecord> holders =
            range.holders().stream()
                .filter(nodeId -> nodes.hasKeptStorage(nodeId, pinned.holderIndex()))
                .map(nodes::getNode)
                .filter(NodeRecord::isAlive)
                .toList();
        NodeRecord target =
            holders.isEmpty()
                ? null
                : services.getHolderSelector().findAdditionalHolder(key, holders);
        if (target != null) {
          TaskId writer = new TaskId(pinned.viewId(), range.term(), taskIndex);
          copies.add(
              new Copy(
                  new Change.AddHolder(
                      epoch.epoch(), writer, range.firstSequence(), target.toMember()),
                  new CopyChunks(
                      writer, range, holders.stream().map(NodeRecord::toEndpoint).toList())));
        }
      }
    }
  }

  private void runNextCopy() {
    copies.removeIf(copy -> !context.membership().hasSession(copy.change().holder().nodeId()));
    Copy copy = copies.poll();
    isCopying = copy != null;
    if (copy != null) {
      String targetId = copy.change().holder().nodeId();
      context
          .loop()
          .observe(
              requireNonNull(context.membership().findConnection(targetId))
                  .call(copy.request(), COPY_TIMEOUT_MILLIS),
              _ -> context.proposer().proposeChange(copy.change(), false, _ -> runNextCopy()),
              failure -> {
                LOGGER.warn(
                    "worker {} cannot copy the checkpoint of {}: {}",
                    targetId,
                    copy.change().writer(),
                    failure.getMessage());
                runNextCopy();
              });
    }
  }
}
