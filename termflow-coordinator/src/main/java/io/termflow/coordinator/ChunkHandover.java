package io.termflow.coordinator;

import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.placement.HolderSelector;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.LeaderLoggers;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.Proposer;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.ChangeMessage.ChunkSpan;
import io.termflow.protocol.message.CheckpointMessage.CopyChunks;
import io.termflow.protocol.message.CheckpointMessage.ListChunks;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;

/**
 * Copies every chunk of a draining worker to the current holders of its view. Transactions and
 * subscribers still read superseded epochs, which no task repairs and of which the coordinator has
 * no complete record; the worker's store has exactly the chunks that they may need.
 */
final class ChunkHandover {
  private static final Logger LOGGER = LeaderLoggers.getLogger(ChunkHandover.class);

  private final EventLoop loop;
  private final ClusterState state;
  private final Proposer proposer;
  private final Membership membership;
  private final Predicate<NodeRecord> isDiskFull;
  private final WorkerEndpoint source;
  private final Set<Long> finishedViewIds = new HashSet<>();
  private int failureCount;
  private boolean isRunning;
  private boolean isFinished;

  ChunkHandover(
      EventLoop loop,
      ClusterState state,
      Proposer proposer,
      Membership membership,
      Predicate<NodeRecord> isDiskFull,
      WorkerEndpoint source) {
    this.loop = loop;
    this.state = state;
    this.proposer = proposer;
    this.membership = membership;
    this.isDiskFull = isDiskFull;
    this.source = source;
  }

  /** Returns whether all chunks are copied. Otherwise starts the copies, also after a failure. */
  boolean pollCompletion() {
    if (!isRunning && !isFinished) {
      isRunning = true;
      loop.observe(
          callWorker(source.nodeId(), new ListChunks(null)),
          stored -> copyViews(new ArrayDeque<>(stored.spansByViewId().keySet())),
          this::handleFailure);
    }
    return isFinished;
  }

  private void handleFailure(TermflowException failure) {
    LOGGER.info(
        "repeating the copy of the chunks of worker {}: {}", source.nodeId(), failure.getMessage());
    failureCount++;
    isRunning = false;
  }

  /** Each view's chunks are listed again, because the worker deletes the expired ones meanwhile. */
  private void copyViews(Queue<Long> viewIds) {
    viewIds.removeAll(finishedViewIds);
    Long viewId = viewIds.poll();
    if (viewId == null) {
      isFinished = true;
      return;
    }
    loop.observe(
        callWorker(source.nodeId(), new ListChunks(viewId))
            .thenCompose(stored -> copySpans(viewId, stored.listSpans(viewId))),
        _ -> {
          finishedViewIds.add(viewId);
          copyViews(viewIds);
        },
        this::handleFailure);
  }

  private CompletableFuture<?> copySpans(long viewId, List<ChunkSpan> spans) {
    Map<String, CompletableFuture<Message.Done>> lastCopies = new TreeMap<>();
    for (ChunkSpan span : spans) {
      CopyChunks request =
          new CopyChunks(
              new TaskId(viewId, span.term(), span.taskIndex()),
              new Checkpoint.ChunkRange(
                  span.term(), span.firstSequence(), span.endSequence(), List.of(source.nodeId())),
              List.of(source));
      for (String targetId : listTargetIds(viewId, span.taskIndex())) {
        lastCopies.put(
            targetId,
            lastCopies
                .getOrDefault(targetId, CompletableFuture.completedFuture(Message.DONE))
                .thenCompose(_ -> callWorker(targetId, request)));
      }
    }
    return CompletableFuture.allOf(lastCopies.values().toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            _ -> {
              CompletableFuture<ClusterState.Outcome> applied = new CompletableFuture<>();
              proposer.proposeChange(
                  new Change.RecordHandover(viewId, List.copyOf(lastCopies.keySet())),
                  applied::complete);
              return applied;
            });
  }

  /**
   * Returns workers of distinct failure domains. The holders of the same task are preferred,
   * because they have most of its chain. A replaced view has no holders any more, but transactions
   * still read its pinned epochs.
   */
  private List<String> listTargetIds(long viewId, int writerIndex) {
    List<String> holderIds = List.of();
    if (!state.getCatalog().isReplaced(viewId)
        && state.getChangeTasks().findReplacedView(viewId) == null) {
      ViewRecord view = state.findView(viewId);
      CommittedEpoch latest = view == null ? null : view.committed();
      if (latest == null) {
        return List.of();
      }
      int taskIndex = writerIndex % latest.checkpoints().size();
      List<Checkpoint.ChunkRange> ranges = latest.checkpoints().get(taskIndex).ranges();
      holderIds = ranges.isEmpty() ? latest.owners() : ranges.getLast().holders();
    }
    // The key changes with each failure, so that a retry can avoid the worker that failed.
    return requireTargets(
        new HolderSelector(state.getNodes().listWorkers(), membership::isQuarantined, isDiskFull)
                .selectHolders(
                    viewId + failureCount,
                    holderIds.stream().map(state.getNodes()::getNode).toList())
                .stream()
                .map(NodeRecord::getNodeId)
                .toList());
  }

  private static List<String> requireTargets(List<String> targetIds) {
    if (targetIds.isEmpty()) {
      throw new TermflowException(SqlState.CONNECTION_FAILURE, "no other holder is alive");
    }
    return targetIds;
  }

  private <R extends Message> CompletableFuture<R> callWorker(String nodeId, Request<R> request) {
    Connection session = membership.findConnection(nodeId);
    return session == null
        ? CompletableFuture.failedFuture(
            new TermflowException(
                SqlState.CONNECTION_FAILURE, "worker " + nodeId + " has no session"))
        : session.call(request, CoordinatorTiming.HANDOVER_TIMEOUT.getMillis());
  }
}
