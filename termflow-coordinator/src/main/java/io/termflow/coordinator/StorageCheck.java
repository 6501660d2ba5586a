package io.termflow.coordinator;

import io.termflow.coordinator.membership.ActiveClock;
import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.Proposer;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.MembershipMessage.AdmitLogServer;
import io.termflow.protocol.message.MembershipMessage.CoordinatorPosition;
import io.termflow.protocol.message.MembershipMessage.RecordLogPosition;
import io.termflow.protocol.message.MembershipMessage.Register;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the coordinators and the log servers informed of each other's progress, which is the
 * evidence against a directory that is empty or an older copy. A single server with such a
 * directory is refused: it has no peer to catch up from, and continuing would reuse offsets, terms
 * and ids.
 */
final class StorageCheck {
  /**
   * How long a restarted coordinator serves nothing while its witnesses have not confirmed its log.
   */
  private static final long WITNESS_TIMEOUT_MILLIS = 5000;

  private final NodeEnvironment environment;
  private final long term;
  private final ClusterState state;
  private final Proposer proposer;
  private final Membership membership;
  private final ActiveClock clock;

  /**
   * The nodes that can have witnessed a change during an outage of the log, and have not reported.
   */
  private final Set<String> awaitedSubstituteIds = new HashSet<>();

  private boolean isAwaitingWitness;
  private long announcedIndex;

  StorageCheck(
      NodeEnvironment environment,
      ClusterState state,
      Proposer proposer,
      Membership membership,
      ActiveClock clock,
      long term) {
    this.term = term;
    this.membership = membership;
    this.environment = environment;
    this.state = state;
    this.proposer = proposer;
    this.clock = clock;
    isAwaitingWitness = isSingle() && !state.getNodes().getLogLayout().listServers().isEmpty();
    if (isAwaitingWitness) {
      state.getNodes().getNodes().stream()
          .filter(
              node ->
                  node.isAlive() && CatalogWitnesses.SUBSTITUTE_ROLES.contains(node.info().role()))
          .forEach(node -> awaitedSubstituteIds.add(node.getNodeId()));
    }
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
      isAwaitingWitness &= registration.node().role() != Role.LOG;
      awaitedSubstituteIds.remove(registration.node().nodeId());
    }
    if ((isAwaitingWitness || !awaitedSubstituteIds.isEmpty())
        && clock.getMillis() < WITNESS_TIMEOUT_MILLIS) {
      throw createWaitError();
    }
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
            : state.getNodes().planRecord(node.info().address(), request.position());
    return (change == null ? proposer.confirmLeadership() : proposer.commitChange(change))
        .thenApply(_ -> Message.DONE);
  }

  CompletableFuture<Done> admitLogServer(AdmitLogServer request) {
    return proposer
        .commitChange(new Change.AdmitLog(request.nodeId(), request.entryCount()))
        .thenApply(_ -> Message.DONE);
  }

  private static TermflowException createWaitError() {
    return new TermflowException(
        SqlState.CANNOT_CONNECT_NOW,
        "the coordinator has restarted, and the other nodes have not confirmed its log yet");
  }
}
