package io.termflow.frontend.activity;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.privilege.Authority;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.message.MembershipMessage.NodeState;
import io.termflow.protocol.message.MembershipMessage.NodeStatus;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.SessionMessage;
import io.termflow.protocol.message.SessionMessage.CancelStatement;
import io.termflow.protocol.message.SessionMessage.ListSessions;
import io.termflow.protocol.message.SessionMessage.SessionStatus;
import io.termflow.protocol.message.SessionMessage.SignalSession;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.SqlRole;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sessions of all frontends that are not dead, for one statement. */
public final class ClusterSessions {
  private static final int PAGE_SESSION_COUNT = 1000;
  private static final long RESPONSE_TIMEOUT_MILLIS = 10_000;
  private static final long RETRY_DELAY_NANOS = 50_000_000;

  private final ClusterGateway cluster;
  private final Cancellation cancellation;
  private List<NodeInfo> frontends;

  public ClusterSessions(ClusterGateway cluster, Cancellation cancellation) {
    this.cluster = cluster;
    this.cancellation = cancellation;
    frontends = listFrontends(cluster, cancellation);
  }

  /** Serves a CancelRequest, which a load balancer can have sent to any frontend. */
  public static void cancelStatement(
      ClusterGateway cluster, SessionRegistry localSessions, int pid, int secretKey) {
    CancelStatement request = new CancelStatement(pid, secretKey);
    if (localSessions.hasSession(pid)) {
      localSessions.handleRequest(request);
      return;
    }
    Cancellation timeout = new Cancellation();
    timeout.beginStatement(RESPONSE_TIMEOUT_MILLIS);
    cluster.callNodes(
        listFrontends(cluster, timeout).stream()
            .filter(node -> SessionRegistry.canHavePid(node.nodeId(), pid))
            .map(NodeInfo::address)
            .toList(),
        _ -> request,
        timeout);
  }

  /** The stream reads a page of sessions at a time. */
  public Stream<SessionStatus> streamSessions() {
    return frontends.stream()
        .flatMap(
            node ->
                Stream.iterate(
                    readPage(node.nodeId(), 0, PAGE_SESSION_COUNT),
                    page -> !page.isEmpty(),
                    page ->
                        page.size() < PAGE_SESSION_COUNT
                                || page.getLast().pid() == Integer.MAX_VALUE
                            ? List.of()
                            : readPage(
                                node.nodeId(), page.getLast().pid() + 1, PAGE_SESSION_COUNT)))
        .flatMap(List::stream);
  }

  /**
   * Cancels the statement of the session {@code pid}, or ends the session. Returns false if there
   * is no such session. Fails with 42501 unless PostgreSQL would let {@code authority} do it.
   */
  public boolean signalSession(
      int pid, boolean terminates, Authority authority, AccessCatalog access) {
    List<SessionStatus> sessions =
        frontends.stream()
            .filter(node -> SessionRegistry.canHavePid(node.nodeId(), pid))
            .flatMap(node -> readPage(node.nodeId(), pid, 1).stream())
            .filter(session -> session.pid() == pid)
            .toList();
    if (sessions.isEmpty()) {
      return false;
    }
    if (sessions.size() > 1) {
      throw new TermflowException(
          SqlState.CARDINALITY_VIOLATION,
          "PID "
              + pid
              + " is in use on each of the frontends "
              + sessions.stream().map(SessionStatus::nodeId).toList());
    }
    SessionStatus session = sessions.getFirst();
    checkPrivileges(
        authority,
        findRole(access, session.roleId()),
        (terminates ? "to terminate" : "to cancel the statement of") + " PID " + pid);
    var _ =
        callFrontend(session.nodeId(), new SignalSession(pid, session.startMicros(), terminates));
    return true;
  }

  /** Returns null if the role was dropped. */
  private static @Nullable SqlRole findRole(AccessCatalog access, long roleId) {
    return access.listRoles().stream().filter(role -> role.id() == roleId).findFirst().orElse(null);
  }

  private static void checkPrivileges(Authority authority, @Nullable SqlRole owner, String action) {
    if (owner != null && owner.isAdministrator()) {
      authority.checkAdministrator(action);
    } else if (!authority.hasPredefinedRole(SqlRole.SIGNAL_BACKEND)
        && (owner == null || !authority.hasPrivilegesOf(owner.name()))) {
      throw authority.createDenial(
          action, "is a member neither of the session's role nor of " + SqlRole.SIGNAL_BACKEND);
    }
  }

  private List<SessionStatus> readPage(String nodeId, int firstPid, int maxCount) {
    return callFrontend(nodeId, new ListSessions(firstPid, maxCount))
        .map(SessionMessage.Sessions::sessions)
        .orElse(List.of());
  }

  /** Returns no response if the frontend is dead, and fails if it is alive and does not answer. */
  private <R extends Message> Optional<R> callFrontend(String nodeId, Request<R> request) {
    long deadlineMillis = cluster.getMonotonicMillis() + RESPONSE_TIMEOUT_MILLIS;
    while (true) {
      List<Address> addresses =
          frontends.stream()
              .filter(node -> node.nodeId().equals(nodeId))
              .map(NodeInfo::address)
              .toList();
      if (addresses.isEmpty()) {
        return Optional.empty();
      }
      Optional<R> response = cluster.callNodes(addresses, _ -> request, cancellation).getFirst();
      if (response.isPresent()) {
        return response;
      }
      if (cluster.getMonotonicMillis() > deadlineMillis) {
        throw new TermflowException(
            SqlState.CANNOT_CONNECT_NOW,
            "frontend \""
                + nodeId
                + "\" is alive, but has not answered a request about its sessions for "
                + RESPONSE_TIMEOUT_MILLIS
                + " ms");
      }
      LockSupport.parkNanos(RETRY_DELAY_NANOS);
      frontends = listFrontends(cluster, cancellation);
    }
  }

  private static List<NodeInfo> listFrontends(ClusterGateway cluster, Cancellation cancellation) {
    return cluster.callCoordinator(new GetClusterStatus(), cancellation).nodes().stream()
        .filter(status -> status.node().role() == Role.FRONTEND && status.state() != NodeState.DEAD)
        .map(NodeStatus::node)
        .toList();
  }
}
