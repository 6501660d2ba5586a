package io.termflow.coordinator;

import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.LogLayout;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.Proposer;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.MembershipMessage.AdmitLogServer;
import io.termflow.protocol.message.MembershipMessage.CoordinatorPosition;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.message.MembershipMessage.RecordLogPosition;
import io.termflow.protocol.message.MembershipMessage.Register;
import io.termflow.protocol.message.MembershipMessage.SavedLogPosition;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.protocol.runtime.OperatorRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the coordinators and the log servers informed of each other's progress, which is the
 * evidence against a directory that is empty or an older copy. A single server with such a
 * directory is refused: it has no peer to catch up from, and continuing would reuse offsets, terms
 * and ids.
 */
final class StorageCheck {
  private final NodeEnvironment environment;
  private final long term;
  private final ClusterState state;
  private final Proposer proposer;
  private final Membership membership;

  /** The log servers that have seen nothing beyond this log, and those of them with their data. */
  private final Set<Address> reportedServers = new HashSet<>();

  private final Set<Address> confirmingServers = new HashSet<>();
  private boolean isAwaitingWitness;
  private long announcedIndex;

  StorageCheck(
      NodeEnvironment environment,
      ClusterState state,
      Proposer proposer,
      Membership membership,
      long term) {
    this.term = term;
    this.membership = membership;
    this.environment = environment;
    this.state = state;
    this.proposer = proposer;
    isAwaitingWitness = isSingle() && !state.getNodes().getLogLayout().listServers().isEmpty();
  }

  private boolean isSingle() {
    return proposer.getCoordinators().size() == 1;
  }

  void start() {
    state.getLeaders().startTerm();
    if (isSingle()) {
      proposer.proposeChange(
          new Change.StartLeadership(environment.getSeedSource().nextLong() | 1), _ -> {});
    }
  }

  /**
   * Throws unless this coordinator may serve {@code request}, and stops it if it has lost entries.
   */
  void checkRequest(Request<?> request) {
    if (request instanceof Register registration && isSingle()) {
      checkPosition(registration.node().nodeId(), registration.observedPosition());
      if (isAwaitingWitness && registration.node().role() == Role.LOG) {
        recordReport(registration);
        if (countServers() == 1 && !registration.isJoining()) {
          // If it has another directory, the refusal of its registration names the remedy.
          return;
        }
      }
    }
    if (isAwaitingWitness) {
      throw createWaitError();
    }
  }

  /** Returns whether this coordinator serves nothing yet, because it may be an older copy. */
  boolean isAwaitingWitness() {
    return isAwaitingWitness;
  }

  void stopAwaitingWitness() {
    isAwaitingWitness = false;
  }

  /** Half of the servers have saved each catalog change, so a majority includes one of those. */
  private void recordReport(Register registration) {
    NodeInfo server = registration.node();
    NodeRecord known = state.getNodes().findNode(server.nodeId());
    LogLayout layout = state.getNodes().getLogLayout();
    // After a move, the layout has either the earlier address or the new one.
    Address address =
        known != null && layout.findGroup(known.info().address()) != null
            ? known.info().address()
            : server.address();
    if (layout.findGroup(address) != null) {
      reportedServers.add(address);
      // A server on this coordinator's machine can have been rolled back together with it.
      if (known != null
          && known.info().storageId() == server.storageId()
          && (countServers() == 1
              || registration.isStorageCurrent()
              || !server.hostId().equals(environment.getConfig().hostId()))) {
        confirmingServers.add(address);
      }
    }
    int serverCount = countServers();
    boolean hasAllEvidence =
        serverCount == 1
            ? state.getCatalog().listTables().isEmpty()
            : reportedServers.size() == serverCount;
    isAwaitingWitness = !hasAllEvidence && 2 * confirmingServers.size() <= serverCount;
  }

  private int countServers() {
    return state.getNodes().getLogLayout().listServers().size();
  }

  /** Stops the only coordinator, and throws, if it lacks the entry that {@code nodeId} has seen. */
  void checkPosition(String nodeId, CoordinatorPosition observed) {
    if (isSingle() && !state.getLeaders().containsPosition(observed)) {
      environment.halt(
          new TermflowException(
              SqlState.DATA_CORRUPTED,
              "the only coordinator has lost committed changes: node "
                  + nodeId
                  + " has seen its entry "
                  + observed.index()
                  + ", which "
                  + environment.getConfig().dataDirectory()
                  + " lacks; stop that node if it is from a previous cluster; otherwise restore the current directory, or stop every node and restore or empty all of their directories"));
      // The node must not receive the refusal, because it would stop too.
      throw createWaitError();
    }
  }

  /** Tells the log servers of a newly applied entry, before any of its effects is visible. */
  void announcePosition() {
    CoordinatorPosition position = state.getLeaders().getPosition(term);
    if (position.index() > announcedIndex && membership.isHistoryConfirmed()) {
      announcedIndex = position.index();
      membership.sendToLogServers(position);
    }
  }

  CompletableFuture<Done> recordLogPosition(RecordLogPosition request) {
    NodeRecord node = state.getNodes().findNode(request.nodeId());
    Change change =
        node == null
            ? null
            : state
                .getNodes()
                .planRecord(node.info().address(), request.position(), request.historyId());
    return (change == null ? proposer.confirmLeadership() : proposer.commitChange(change))
        .thenApply(
            _ -> {
              if (node != null) {
                NodeInfo server = node.info();
                state
                    .getNodes()
                    .getLogLayout()
                    .describeAssignment(server.address(), false)
                    .checkHistory(server.nodeId(), server.dataDirectory(), request.historyId());
              }
              return Message.DONE;
            });
  }

  /** Completes when the replicated state includes the {@code positions} of the admitted process. */
  CompletableFuture<?> recordSavedPositions(List<SavedLogPosition> positions) {
    if (isAwaitingWitness) {
      return CompletableFuture.failedFuture(createWaitError());
    }
    long admissionId = state.getNodes().getLogAdmissionId();
    long entryCount =
        positions.stream()
            .filter(position -> position.admissionId() == admissionId)
            .mapToLong(SavedLogPosition::entryCount)
            .max()
            .orElse(0);
    return entryCount > state.getNodes().getLogEntryCount()
        ? proposer.commitChange(new Change.RecordSavedLogPosition(admissionId, entryCount))
        : CompletableFuture.completedFuture(Message.DONE);
  }

  CompletableFuture<Done> admitLogServer(AdmitLogServer request) {
    return proposer
        .commitChange(
            new Change.AdmitLog(request.nodeId(), request.entryCount(), request.admissionId()))
        .thenApply(_ -> Message.DONE);
  }

  private TermflowException createWaitError() {
    return new TermflowException(
        SqlState.CANNOT_CONNECT_NOW,
        "the coordinator has restarted, and most log servers have not confirmed that its data directory is current; start them, or if they are lost, run "
            + OperatorRequest.ABANDON_LOG.formatCommand(environment.getConfig()));
  }
}
