package io.termflow.coordinator;

import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeRecord.ExitDrain;
import io.termflow.coordinator.state.Proposer;
import io.termflow.coordinator.view.ViewRegistry;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Reports the progress of drains, and ends each with a {@link ChunkHandover} of its workers. */
final class DrainRequests {
  private final EventLoop loop;
  private final ClusterState state;
  private final Proposer proposer;
  private final Membership membership;
  private final Map<WorkerEndpoint, ChunkHandover> handovers = new HashMap<>();

  DrainRequests(EventLoop loop, ClusterState state, Proposer proposer, Membership membership) {
    this.loop = loop;
    this.state = state;
    this.proposer = proposer;
    this.membership = membership;
  }

  /** A worker that was undrained or has restarted can have new chunks at its next drain. */
  void removeEndedHandovers() {
    handovers
        .keySet()
        .removeIf(
            source -> {
              NodeRecord worker = state.getNodes().getNode(source.nodeId());
              return !worker.isDraining() || worker.incarnation() != source.incarnation();
            });
  }

  /** Advances the drain of a worker that is about to exit by one step, and returns its progress. */
  CompletableFuture<CatalogMessage.MoveProgress> drainBeforeExit(
      Member worker, ViewRegistry views) {
    if (!state.getNodes().isAlive(worker)) {
      throw new TermflowException(
          SqlState.CANNOT_CONNECT_NOW,
          "incarnation " + worker.incarnation() + " of worker " + worker.nodeId() + " is dead");
    }
    CatalogMessage.MoveProgress progress = getProgress(worker.nodeId(), views::isDiskFull);
    NodeRecord node = state.getNodes().getNode(worker.nodeId());
    if (progress.destinationCount() == 0) {
      return CompletableFuture.completedFuture(progress);
    } else if (!node.isDraining()) {
      return proposer
          .commitChange(new Change.SetExitDrain(worker, ExitDrain.STARTED))
          .thenCompose(
              _ -> {
                views.handleDrainChange();
                return drainBeforeExit(worker, views);
              });
    } else if (node.exitDrain() == ExitDrain.STARTED
        && progress.taskCount() + progress.checkpointCount() == 0) {
      return proposer
          .commitChange(new Change.SetExitDrain(worker, ExitDrain.FINISHED))
          .thenCompose(_ -> drainBeforeExit(worker, views));
    }
    return CompletableFuture.completedFuture(progress);
  }

  CatalogMessage.MoveProgress getProgress(String target, Predicate<NodeRecord> isDiskFull) {
    removeEndedHandovers();
    return new DrainTarget(state, target, isDiskFull)
        .computeProgress(
            worker ->
                handovers
                    .computeIfAbsent(
                        worker.toEndpoint(),
                        source ->
                            new ChunkHandover(
                                loop, state, proposer, membership, isDiskFull, source))
                    .pollCompletion());
  }
}
