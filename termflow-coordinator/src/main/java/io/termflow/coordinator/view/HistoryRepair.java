package io.termflow.coordinator.view;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ChunkLocations;
import io.termflow.coordinator.state.EpochHistory;
import io.termflow.coordinator.state.LeaderLoggers;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.message.ChangeMessage.ChunkSpan;
import io.termflow.protocol.message.CheckpointMessage.CopyChunks;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.Logger;

/**
 * Replaces the lost copies of the superseded epochs that are retained for subscribers, and removes
 * an epoch from the history when no copy is left. Thousands of epochs share their chunks, so this
 * works on the workers' inventories, and leaves the holders that each epoch names unchanged.
 */
final class HistoryRepair {
  private static final Logger LOGGER = LeaderLoggers.getLogger(HistoryRepair.class);

  private final LeaderContext context;
  private final ViewRegistry.Services services;
  private final ChunkCopyQueue copies;
  private long nextCheckMillis;

  HistoryRepair(LeaderContext context, ViewRegistry.Services services) {
    this.context = context;
    this.services = services;
    copies = new ChunkCopyQueue(context);
  }

  void startCopies() {
    long nowMillis = context.clock().getMillis();
    if (copies.isRunning() || nowMillis < nextCheckMillis || !context.areAllWorkersKnown()) {
      return;
    }
    nextCheckMillis = nowMillis + CoordinatorTiming.IDLE_REPAIR_INTERVAL.getMillis();
    context.state().listViewsWithHistory().forEach(this::checkHistory);
  }

  private void checkHistory(ViewRecord view) {
    EpochHistory history =
        context.state().getRetainedEpochs().getHistory(view.viewId()).createCopy();
    CommittedEpoch latest = view.committed();
    if (history.getEpochCount() == 0 || latest == null) {
      return;
    }
    Set<String> nodeIds = ChunkLocations.listPossibleHolders(context.state(), view.viewId());
    context
        .loop()
        .observe(
            ChunkInventory.collectInventory(context, view.viewId(), nodeIds),
            inventory -> {
              boolean isComplete = true;
              for (ChunkSpan span : history.listSpans(List.of())) {
                TaskId writer = new TaskId(view.viewId(), span.term(), span.taskIndex());
                for (Checkpoint.ChunkRange part : inventory.splitSpan(span)) {
                  isComplete &= !part.holders().isEmpty();
                  planCopies(writer, part, findChainStart(latest, writer), inventory);
                }
              }
              if (!isComplete && nodeIds.stream().noneMatch(id -> isAwaited(id, inventory))) {
                removeLostEpochs(view.viewId(), history, inventory);
              }
            },
            _ -> {});
  }

  /** Returns the first chunk of {@code writer} that {@code latest} contains. */
  private static long findChainStart(CommittedEpoch latest, TaskId writer) {
    return writer.taskIndex() >= latest.checkpoints().size()
        ? Long.MAX_VALUE
        : latest.checkpoints().get(writer.taskIndex()).ranges().stream()
            .filter(range -> range.term() == writer.term())
            .mapToLong(Checkpoint.ChunkRange::firstSequence)
            .min()
            .orElse(Long.MAX_VALUE);
  }

  /** The chunks from {@code chainStart} on are repaired as a part of the latest epoch. */
  private void planCopies(
      TaskId writer, Checkpoint.ChunkRange part, long chainStart, ChunkInventory inventory) {
    if (part.holders().isEmpty() || part.firstSequence() >= chainStart) {
      return;
    }
    NodeTable nodes = context.state().getNodes();
    CopyChunks request =
        new CopyChunks(
            writer,
            new Checkpoint.ChunkRange(
                part.term(),
                part.firstSequence(),
                Math.min(part.endSequence(), chainStart),
                part.holders()),
            inventory.listSources(writer));
    // The key changes with each check, so that a retry can avoid the worker that failed.
    for (NodeRecord target :
        services
            .getHolderSelector()
            .listAdditionalHolders(
                nextCheckMillis + writer.viewId(),
                part.holders().stream().map(nodes::getNode).toList())) {
      copies.addCopy(
          target.getNodeId(),
          request,
          new Change.RecordHandover(writer.viewId(), List.of(target.getNodeId())));
    }
  }

  /** Returns whether the worker has not answered, and may still return with a chunk. */
  private boolean isAwaited(String nodeId, ChunkInventory inventory) {
    NodeRecord worker = context.state().getNodes().getNode(nodeId);
    return !inventory.hasAnswered(nodeId) && (worker.isAlive() || !worker.isDraining());
  }

  private void removeLostEpochs(long viewId, EpochHistory history, ChunkInventory inventory) {
    List<Long> lostEpochs =
        history
            .streamEpochs()
            .filter(
                epoch ->
                    IntStream.range(0, epoch.checkpoints().size())
                        .anyMatch(
                            task ->
                                epoch.checkpoints().get(task).ranges().stream()
                                    .anyMatch(range -> !inventory.isAvailable(task, range))))
            .map(CommittedEpoch::epoch)
            .toList();
    LOGGER.warn(
        "{} epochs of view {} that were retained for subscribers are lost",
        lostEpochs.size(),
        viewId);
    context.proposer().proposeChange(new Change.RemoveFromHistory(viewId, lostEpochs), _ -> {});
  }
}
