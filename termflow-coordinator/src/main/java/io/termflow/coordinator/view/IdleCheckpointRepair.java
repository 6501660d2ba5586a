package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.LeaderLoggers;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.message.CheckpointMessage.CopyChunks;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Replaces the lost and corrupt copies of checkpoints that no task repairs: those of views that do
 * not commit, and the older epochs that a lagging or suspended dependent view has pinned. One range
 * is copied, and one verified, at a time.
 */
final class IdleCheckpointRepair {
  private static final Logger LOGGER = LeaderLoggers.getLogger(IdleCheckpointRepair.class);

  private record EpochId(long viewId, long epoch) {}

  /** {@code change} records a new holder, and is null if {@code targetId} is one already. */
  private record Copy(String targetId, CopyChunks request, Change.@Nullable AddHolder change) {}

  private final LeaderContext context;
  private final ViewRegistry.Services services;
  private final CopyQueue additions = new CopyQueue();

  /**
   * Copies to the existing holders, which read their own chunks and fetch only those that are
   * missing or corrupt. They have their own queue, so that they delay no addition.
   */
  private final CopyQueue verifications = new CopyQueue();

  /** The epochs of the previous check, each with the time of its next verification. */
  private Map<EpochId, Long> verificationMillis = Map.of();

  private long nextCheckMillis;

  IdleCheckpointRepair(LeaderContext context, ViewRegistry.Services services) {
    this.context = context;
    this.services = services;
  }

  /** Called once a second. */
  void startCopies() {
    long nowMillis = context.clock().getMillis();
    if (additions.isRunning || nowMillis < nextCheckMillis) {
      return;
    }
    nextCheckMillis = nowMillis + CoordinatorTiming.IDLE_REPAIR_INTERVAL.getMillis();
    List<PinnedEpoch> epochs = context.state().getRetainedEpochs().listPins();
    for (ViewRecord view : context.state().getViews()) {
      if (view.committed() != null) {
        epochs.add(new PinnedEpoch(view.viewId(), view.committed(), view.holderIndex()));
      }
    }
    Map<EpochId, Long> nextVerificationMillis = new HashMap<>();
    for (PinnedEpoch epoch : epochs) {
      EpochId id = new EpochId(epoch.viewId(), epoch.epoch().epoch());
      Long dueMillis = verificationMillis.get(id);
      boolean shouldVerify =
          dueMillis != null && dueMillis <= nowMillis && !verifications.isRunning;
      long nextMillis =
          dueMillis == null || shouldVerify
              ? nowMillis + CoordinatorTiming.IDLE_VERIFICATION_INTERVAL.getMillis()
              : dueMillis;
      if (nextVerificationMillis.putIfAbsent(id, nextMillis) == null && dueMillis != null) {
        planCopies(epoch, shouldVerify);
        if (!context.state().getNodes().isLost(epoch.epoch(), epoch.holderIndex())) {
          var _ = CheckpointSurvey.surveyEpoch(context, epoch);
        }
      }
    }
    verificationMillis = nextVerificationMillis;
    additions.runNextCopy();
    if (!verifications.isRunning) {
      verifications.runNextCopy();
    }
  }

  private void planCopies(PinnedEpoch pinned, boolean shouldVerify) {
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
        if (holders.isEmpty()) {
          continue;
        }
        TaskId writer = new TaskId(pinned.viewId(), range.term(), taskIndex);
        CopyChunks request =
            new CopyChunks(writer, range, holders.stream().map(NodeRecord::toEndpoint).toList());
        NodeRecord target = services.getHolderSelector().findAdditionalHolder(key, holders);
        if (target != null) {
          additions.copies.add(
              new Copy(
                  target.getNodeId(),
                  request,
                  new Change.AddHolder(
                      epoch.epoch(), writer, range.firstSequence(), target.toMember())));
        }
        if (shouldVerify) {
          holders.forEach(
              holder -> verifications.copies.add(new Copy(holder.getNodeId(), request, null)));
        }
      }
    }
  }

  /** Runs its copies one at a time. */
  private final class CopyQueue {
    final Queue<Copy> copies = new ArrayDeque<>();
    boolean isRunning;

    void runNextCopy() {
      while (!copies.isEmpty() && !context.membership().hasSession(copies.element().targetId())) {
        copies.remove();
      }
      Copy copy = copies.poll();
      isRunning = copy != null;
      if (copy != null) {
        context
            .loop()
            .observe(
                requireNonNull(context.membership().findConnection(copy.targetId()))
                    .call(copy.request(), CoordinatorTiming.IDLE_COPY_TIMEOUT.getMillis()),
                _ -> finishCopy(copy),
                failure -> {
                  LOGGER.warn(
                      "worker {} cannot copy the checkpoint of {}: {}",
                      copy.targetId(),
                      copy.request().writer(),
                      failure.getMessage());
                  runNextCopy();
                });
      }
    }

    private void finishCopy(Copy copy) {
      Change.AddHolder change = copy.change();
      if (change == null) {
        runNextCopy();
      } else {
        context.proposer().proposeChange(change, false, _ -> runNextCopy());
      }
    }
  }
}
