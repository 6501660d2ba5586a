package io.termflow.testkit.simulation;

import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.LogEntry;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Applies the coordinators' log to a state of its own, and records commits and holder changes. */
final class CommitObserver implements ConsensusGroup.Factory {
  private final ConsensusGroup.Factory consensus;
  private final History history;
  private final ClusterState state = new ClusterState();
  private long appliedIndex = -1;

  CommitObserver(ConsensusGroup.Factory consensus, History history) {
    this.consensus = consensus;
    this.history = history;
  }

  @Override
  public ConsensusGroup joinGroup(
      NodeEnvironment environment,
      EventLoop loop,
      List<Address> members,
      ConsensusGroup.StateMachine machine) {
    return consensus.joinGroup(
        environment,
        loop,
        members,
        new ConsensusGroup.StateMachine() {
          @Override
          public void applyEntry(long index, byte[] entry) {
            if (index > appliedIndex) {
              appliedIndex = index;
              observeEntry(index, LogEntry.decodeEntry(entry));
            }
            machine.applyEntry(index, entry);
          }

          @Override
          public CompletableFuture<byte[]> takeSnapshot() {
            return machine.takeSnapshot();
          }

          @Override
          public CompletableFuture<?> restoreSnapshot(long index, byte[] snapshot) {
            return machine.restoreSnapshot(index, snapshot);
          }

          @Override
          public void handleLeadership(long term) {
            machine.handleLeadership(term);
          }

          @Override
          public void handleStepDown() {
            machine.handleStepDown();
          }
        });
  }

  private void observeEntry(long index, LogEntry entry) {
    for (Change change : entry.changes()) {
      if (!state.applyChange(change, index, entry.wallMicros()).isApplied()) {
        continue;
      }
      switch (change) {
        case Change.CommitEpoch commit ->
            history.addCommit(
                commit.viewId(),
                state.findView(commit.viewId()).committed(),
                commit.failedRow() != null);
        case Change.CommitIdleEpochs commit ->
            commit.viewIds().stream()
                .map(state::findView)
                .filter(view -> view != null && view.state() == ViewState.RUNNING)
                .forEach(view -> history.addIdleCommit(view.viewId(), view.committed()));
        case Change.AddHolder addition ->
            history
                .getHolderChanges()
                .addCopy(
                    addition.epoch(),
                    addition.writer(),
                    addition.firstSequence(),
                    addition.holder().nodeId());
        case Change.RegisterNode registration ->
            history
                .getHolderChanges()
                .addRegistration(registration.node().nodeId(), registration.node().storageId());
        default -> {}
      }
    }
  }
}
