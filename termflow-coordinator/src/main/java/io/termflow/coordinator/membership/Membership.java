package io.termflow.coordinator.membership;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.LeaderLoggers;
import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.Proposer;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.MembershipMessage.CoordinatorPosition;
import io.termflow.protocol.message.MembershipMessage.Heartbeat;
import io.termflow.protocol.message.MembershipMessage.HeartbeatResult;
import io.termflow.protocol.message.MembershipMessage.InspectProcess;
import io.termflow.protocol.message.MembershipMessage.LogAssignment;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.message.MembershipMessage.Register;
import io.termflow.protocol.message.MembershipMessage.Registered;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.TaskMessage.RunningTask;
import io.termflow.protocol.model.ProcessState;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.TimeBounds;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * The leader's sessions with the other nodes. Every failure signal ends in one replicated {@link
 * Change.DeclareDead}, after which the node can return only as a new incarnation.
 */
public final class Membership {
  private static final Logger LOGGER = LeaderLoggers.getLogger(Membership.class);

  /** Learns of changes of the workers, after they are applied. */
  public interface Listener {
    void handleWorkerRegistered(
        NodeRecord worker, boolean isNewIncarnation, List<RunningTask> tasks);

    void handleWorkerDeath(NodeRecord worker);
  }

  private record Session(Member member, Connection connection) {}

  private final EventLoop loop;
  private final ClusterState state;
  private final Proposer proposer;
  private final ActiveClock clock;
  private final long leaderTerm;
  private final FailureDetector detector = new FailureDetector();
  private final Quarantine quarantine = new Quarantine();
  private final Map<String, Session> sessions = new LinkedHashMap<>();
  private final Map<Connection, Session> sessionsByConnection = new HashMap<>();
  private final Set<Session> logSessions = new LinkedHashSet<>();

  private final Map<String, Connection> heartbeatConnections = new HashMap<>();
  private final Set<Connection> pingedConnections = new HashSet<>();

  /** Coordinators and log servers that have yet to catch up with their group. */
  private final Set<String> recoveringNodeIds = new HashSet<>();

  private final LogStatusTracker logStatuses;
  private final GracePeriod gracePeriod;
  private final DegradedWorkers degradedWorkers;
  private final SilentWorkers silentWorkers;
  private final Map<String, CompletableFuture<Boolean>> awaitedRegistrations = new HashMap<>();
  private @Nullable Listener listener;
  private boolean isConfirmingFailures;
  private long deferralEndMillis;
  private long inboundDeferralEndMillis;
  private boolean hasLeadershipId;
  private boolean hasRegisteredWorkerOrFrontend;

  public Membership(
      EventLoop loop, ClusterState state, Proposer proposer, ActiveClock clock, long leaderTerm) {
    this.loop = loop;
    this.state = state;
    this.proposer = proposer;
    this.clock = clock;
    this.leaderTerm = leaderTerm;
    logStatuses = new LogStatusTracker(state, proposer);
    gracePeriod = new GracePeriod(state, leaderTerm);
    degradedWorkers = new DegradedWorkers(loop, state.getNodes(), this, detector, clock);
    silentWorkers = new SilentWorkers(state.getNodes(), this, clock);
  }

  public SilentWorkers getSilentWorkers() {
    return silentWorkers;
  }

  /**
   * A node that has yet to register with this leader counts as silent since the last worker that
   * did.
   */
  long getSilenceMillis(String nodeId) {
    return hasSession(nodeId)
        ? detector.getSilenceMillis(nodeId, clock.getMillis())
        : gracePeriod.getSilenceMillis(clock.getMillis());
  }

  /** An answer ends the node's silence. */
  void sendLivenessPing(String nodeId) {
    Session session = sessions.get(nodeId);
    if (session != null) {
      Connection heartbeats = heartbeatConnections.get(nodeId);
      sendPing(
          session, heartbeats != null && heartbeats.isOpen() ? heartbeats : session.connection());
    }
  }

  /**
   * Asks up to {@code inspectorCount} random neighbors. Their reports do not reach the failure
   * detector.
   */
  void inspectProcess(NodeInfo suspect, int inspectorCount, Consumer<ProcessState> onReport) {
    List<String> inspectorIds =
        new ArrayList<>(detector.listInspectorIds(suspect, clock.getMillis()));
    Collections.shuffle(inspectorIds, loop.getRandom());
    inspectorIds.stream()
        .limit(inspectorCount)
        .forEach(inspectorId -> callInspector(inspectorId, suspect, onReport));
  }

  public DegradedWorkers getDegradedWorkers() {
    return degradedWorkers;
  }

  /** A worker that has yet to register with this leader answers by registering. */
  CompletableFuture<?> pingHeartbeatThread(String nodeId) {
    Connection heartbeats = heartbeatConnections.get(nodeId);
    Connection connection =
        heartbeats != null && heartbeats.isOpen() ? heartbeats : findConnection(nodeId);
    return connection == null
        ? awaitedRegistrations.computeIfAbsent(nodeId, _ -> new CompletableFuture<>())
        : connection.call(new Message.Ping(), CoordinatorTiming.PING_TIMEOUT.getMillis());
  }

  /** Returns whether the node is starting, resumes after an outage, or collects garbage. */
  boolean isDelayExplained(String nodeId) {
    return hasSession(nodeId)
        ? detector.isDelayExplained(nodeId, clock.getMillis())
        : gracePeriod.isRegistrationOngoing(clock.getMillis());
  }

  /** Keeps silent nodes alive and undegraded, because the fault may be this leader's. */
  void deferFailures(long durationMillis) {
    deferralEndMillis = clock.getMillis() + durationMillis;
  }

  /** Like {@link #deferFailures}, whose calls do not end this deferral. */
  void deferFailuresForInboundBlock(long durationMillis) {
    inboundDeferralEndMillis = clock.getMillis() + durationMillis;
  }

  boolean areFailuresDeferred() {
    return clock.getMillis() < Math.max(deferralEndMillis, inboundDeferralEndMillis);
  }

  public void setListener(Listener newListener) {
    listener = newListener;
  }

  public @Nullable Member findSender(Connection connection) {
    Session session = sessionsByConnection.get(connection);
    return session == null ? null : session.member();
  }

  public int getSessionCount() {
    return sessions.size();
  }

  public boolean hasSession(String nodeId) {
    return sessions.containsKey(nodeId);
  }

  /** Returns whether the node has no session or has missed heartbeats. */
  public boolean isLate(String nodeId) {
    return detector.isLate(nodeId, clock.getMillis());
  }

  /** Returns whether a worker without a session is likely to register soon with this new leader. */
  public boolean isExpected(String nodeId) {
    return !hasSession(nodeId)
        && gracePeriod.isExpected(nodeId)
        && !degradedWorkers.isDegraded(nodeId);
  }

  /** Returns whether the worker keeps its incarnation only because all workers fell silent. */
  public boolean isUnreachable(String nodeId) {
    return gracePeriod.isUnreachable(nodeId);
  }

  /** Returns whether the worker has yet to return from an outage of all workers. */
  public boolean isAwaitedAfterOutage(String nodeId) {
    return isUnreachable(nodeId) || detector.isAwaited(nodeId, clock.getMillis());
  }

  public boolean isRecovering(String nodeId) {
    return recoveringNodeIds.contains(nodeId);
  }

  public boolean isQuarantined(NodeRecord worker) {
    return quarantine.isQuarantined(worker, clock.getMillis())
        || degradedWorkers.isDegraded(worker.getNodeId());
  }

  /** Counts a failure of the worker towards its quarantine. */
  public void recordFailure(NodeRecord worker) {
    quarantine.recordFailure(worker, state.getNodes().listWorkers(), clock.getMillis());
  }

  public @Nullable Connection findConnection(String nodeId) {
    Session session = sessions.get(nodeId);
    return session == null ? null : session.connection();
  }

  /** Drops the message if that incarnation has no session; its registration makes up for it. */
  public void sendMessage(Member member, Message message) {
    Session session = sessions.get(member.nodeId());
    if (session != null && session.member().incarnation() == member.incarnation()) {
      session.connection().send(message);
    }
  }

  public void sendToLogServers(Message message) {
    logSessions.forEach(session -> session.connection().send(message));
  }

  /** Returns the sessions of the log servers that are in a group and are not late, by node id. */
  public Map<String, Connection> getLogConnections() {
    Map<String, Connection> connections = new LinkedHashMap<>();
    for (Session session : logSessions) {
      NodeInfo node = state.getNodes().getNode(session.member().nodeId()).info();
      if (!isLate(node.nodeId())
          && state.getNodes().getLogLayout().findGroup(node.address()) != null) {
        connections.put(node.nodeId(), session.connection());
      }
    }
    return connections;
  }

  public CompletableFuture<Registered> registerNode(Connection connection, Register request) {
    NodeInfo info = request.node();
    if (!isLate(info.nodeId())
        && state.getNodes().getNode(info.nodeId()).info().storageId() != info.storageId()) {
      throw new TermflowException(
          SqlState.CANNOT_CONNECT_NOW,
          "another running process has node id \"" + info.nodeId() + "\"");
    }
    CompletableFuture<Registered> response = new CompletableFuture<>();
    if (isCurrentIncarnation(request)) {
      // After a change of leader there is nothing to record; a deposed leader cannot confirm.
      // The caller must hold the response before it completes, or barriers would overtake it.
      loop.observe(
          proposer.confirmLeadership().thenRunAsync(() -> {}, loop),
          _ -> {
            if (isCurrentIncarnation(request)) {
              openSession(connection, request, false, response);
            } else {
              recordRegistration(connection, request, response);
            }
          },
          response::completeExceptionally);
    } else {
      recordRegistration(connection, request, response);
    }
    return response;
  }

  private boolean isCurrentIncarnation(Register request) {
    NodeRecord node = state.getNodes().findNode(request.node().nodeId());
    return node != null
        && node.isAlive()
        && node.incarnation() == request.incarnation()
        && node.info().equals(request.node());
  }

  /**
   * Another history of replicated coordinators begins with new processes, so a leader records its
   * id in the entry of its first registration. A single coordinator does that when it starts.
   */
  private void proposeLeadershipId(NodeInfo node) {
    if (!hasLeadershipId && proposer.getCoordinators().size() > 1) {
      hasLeadershipId = true;
      proposer.proposeChange(
          new Change.StartLeadership((node.storageId() ^ loop.getWallMicros()) | 1), _ -> {});
    }
  }

  private void recordRegistration(
      Connection connection, Register request, CompletableFuture<Registered> response) {
    NodeInfo info = request.node();
    RegistrationCheck check = new RegistrationCheck(state, request);
    Runnable validation = () -> check.checkRegistration(proposer.getCoordinators());
    loop.observe(
        CompletableFuture.completedFuture(true)
            .thenRun(validation)
            .exceptionallyCompose(_ -> proposer.confirmLeadership().thenRun(validation))
            .thenRun(() -> proposeLeadershipId(info))
            .thenCompose(
                _ ->
                    proposer.commitChange(
                        new Change.RegisterNode(info, request.logServers(), request.isJoining())))
            .thenCompose(
                isRegistered -> {
                  Change conversion = check.planConversion();
                  return conversion == null
                      ? CompletableFuture.completedFuture(isRegistered)
                      : proposer.commitChange(conversion);
                }),
        _ -> openSession(connection, request, true, response),
        failure -> {
          LOGGER.warn("refused node {}: {}", info.nodeId(), failure.getMessage());
          response.completeExceptionally(failure);
        });
  }

  private void openSession(
      Connection connection,
      Register request,
      boolean isNewIncarnation,
      CompletableFuture<Registered> response) {
    NodeRecord node = state.getNodes().getNode(request.node().nodeId());
    boolean isNewProcess = request.incarnation() == 0;
    Session previous = removeSession(node.getNodeId());
    if (previous != null && previous.connection() != connection) {
      previous.connection().close();
    }
    Session session = new Session(node.toMember(), connection);
    sessions.put(node.getNodeId(), session);
    sessionsByConnection.put(connection, session);
    detector.addNode(node.info(), isNewProcess, clock.getMillis());
    gracePeriod.stopAwaiting(node);
    response.complete(
        new Registered(
            leaderTerm, node.incarnation(), logStatuses.describeAssignment(node.info())));
    if (node.info().role() == Role.LOG) {
      logSessions.add(session);
    }
    hasRegisteredWorkerOrFrontend |= node.isWorker() || node.info().role() == Role.FRONTEND;
    setRecovering(node.getNodeId(), request.isRecovering());
    if (node.isWorker()) {
      Optional.ofNullable(awaitedRegistrations.remove(node.getNodeId()))
          .ifPresent(ping -> ping.complete(true));
      if (isNewProcess || (isNewIncarnation && !degradedWorkers.isHostDegraded(node.getHostId()))) {
        degradedWorkers.removeWorker(node.getNodeId());
      }
      gracePeriod.recordWorker(isNewProcess, isNewIncarnation, clock.getMillis());
      requireNonNull(listener).handleWorkerRegistered(node, isNewIncarnation, request.tasks());
    }
    connection.disableStallDetection();
    if (!connection.isOpen()) {
      handleClose(connection);
    }
  }

  public HeartbeatResult handleHeartbeat(
      Connection connection, Heartbeat heartbeat, TimeBounds time) {
    Session session = sessions.get(heartbeat.nodeId());
    boolean hasSession =
        session != null && session.member().incarnation() == heartbeat.incarnation();
    if (hasSession) {
      detector.recordHeartbeat(heartbeat.nodeId(), heartbeat.stallMillis(), clock.getMillis());
      heartbeatConnections.put(heartbeat.nodeId(), connection);
      detector.setHeapSize(heartbeat.nodeId(), heartbeat.heapBytes());
      logStatuses.recordLogStatus(heartbeat.nodeId(), heartbeat.log());
      setRecovering(heartbeat.nodeId(), heartbeat.isRecovering());
    }
    return new HeartbeatResult(
        hasSession,
        isHistoryConfirmed()
            ? state.getLeaders().getPosition(leaderTerm)
            : CoordinatorPosition.NONE,
        time,
        hasSession
            ? logStatuses.describeAssignment(state.getNodes().getNode(heartbeat.nodeId()).info())
            : LogAssignment.NONE);
  }

  /**
   * Returns false while this may be an empty or older replacement of the real coordinator, which a
   * node that remembered its position would stop. If the log was emptied too, only the other roles
   * remember one.
   */
  public boolean isHistoryConfirmed() {
    return !logSessions.isEmpty()
        && (state.getVersion().isKnown()
            || hasRegisteredWorkerOrFrontend
            || proposer.getCoordinators().size() > 1);
  }

  private void setRecovering(String nodeId, boolean isRecovering) {
    if (isRecovering) {
      recoveringNodeIds.add(nodeId);
    } else {
      recoveringNodeIds.remove(nodeId);
      logStatuses.recordRecovery(nodeId);
    }
  }

  /**
   * Returns whether the node reports leading its log group, in a higher term than any other member.
   */
  public boolean isLogLeader(String nodeId) {
    return logStatuses.isLogLeader(nodeId);
  }

  public void handleClose(Connection connection) {
    Session session = sessionsByConnection.get(connection);
    if (session != null) {
      removeSession(session.member().nodeId());
      // A node also closes its session when it finds a newer leader.
      loop.observe(
          proposer.confirmLeadership(),
          _ -> {
            if (!hasSession(session.member().nodeId())) {
              declareDead(session.member(), "its session closed");
            }
          },
          _ -> {});
    }
  }

  /** Called about twenty times a second. */
  public void checkDeadlines() {
    detector.listNodeIdsToPing(clock.getMillis()).forEach(this::pingNode);
    detector.planInspections(clock.getMillis()).forEach(this::startInspection);
    if (detector.areAllWorkersLate(clock.getMillis())) {
      detector.recordOutage(clock.getMillis());
    } else {
      gracePeriod.recordResponsiveWorker(clock.getMillis());
    }
    boolean isGraceOver = gracePeriod.hasExpired(sessions.keySet(), clock.getMillis());
    if (isConfirmingFailures
        || areFailuresDeferred()
        || (!isGraceOver
            && detector
                .findFailedNodes(degradedWorkers::isDegraded, clock.getMillis())
                .isEmpty())) {
      return;
    }
    // Silence means nothing if this leader is the one that is cut off.
    isConfirmingFailures = true;
    loop.observe(proposer.confirmLeadership(), _ -> declareFailures(), _ -> {});
  }

  /** Records any sign of life of a node with a session. */
  public void recordContact(Member member) {
    detector.recordContact(member.nodeId(), clock.getMillis());
  }

  /** A late node is also pinged on its session, in case its heartbeat connection is at fault. */
  private void pingNode(String nodeId) {
    Session session = requireNonNull(sessions.get(nodeId));
    Connection heartbeats = heartbeatConnections.get(nodeId);
    if (heartbeats != null && heartbeats.isOpen()) {
      sendPing(session, heartbeats);
    }
    if (isLate(nodeId)) {
      sendPing(session, session.connection());
    }
  }

  private void sendPing(Session session, Connection connection) {
    if (pingedConnections.add(connection)) {
      loop.observe(
          connection.call(new Message.Ping(), CoordinatorTiming.PING_TIMEOUT.getMillis()),
          _ -> {
            pingedConnections.remove(connection);
            if (session.equals(sessions.get(session.member().nodeId()))) {
              recordContact(session.member());
            }
          },
          _ -> pingedConnections.remove(connection));
    }
  }

  private void startInspection(FailureDetector.Inspection inspection) {
    callInspector(
        inspection.inspectorId(),
        inspection.suspect(),
        processState -> detector.recordInspection(inspection, processState, clock.getMillis()));
  }

  private void callInspector(
      String inspectorId, NodeInfo suspect, Consumer<ProcessState> onReport) {
    loop.observe(
        requireNonNull(findConnection(inspectorId))
            .call(
                new InspectProcess(suspect.nodeId(), suspect.pid()),
                CoordinatorTiming.INSPECTION_TIMEOUT.getMillis()),
        report -> onReport.accept(report.state()),
        _ -> {});
  }

  private void declareFailures() {
    isConfirmingFailures = false;
    boolean areAllWorkersLate = detector.areAllWorkersLate(clock.getMillis());
    detector
        .findFailedNodes(degradedWorkers::isDegraded, clock.getMillis())
        .forEach(
            (nodeId, reason) -> {
              boolean isAwaited =
                  areAllWorkersLate
                      && state.getNodes().getNode(nodeId).isWorker()
                      && !detector.isStopped(nodeId);
              Session session = requireNonNull(removeSession(nodeId));
              session.connection().close();
              if (isAwaited) {
                LOGGER.info(
                    "worker {} keeps its tasks, because no worker answers: {}", nodeId, reason);
                gracePeriod.awaitWorker(nodeId);
              } else {
                declareDead(session.member(), reason);
              }
            });
    if (gracePeriod.hasExpired(sessions.keySet(), clock.getMillis())) {
      gracePeriod
          .finishPeriod(sessions.keySet())
          .forEach(
              nodeId ->
                  declareDead(
                      state.getNodes().getNode(nodeId).toMember(),
                      "it did not register with the new leader"));
    }
  }

  private void declareDead(Member member, String reason) {
    proposer.proposeChange(
        new Change.DeclareDead(member),
        outcome -> {
          if (!outcome.isApplied()) {
            return;
          }
          LOGGER.info(
              "node {} (incarnation {}) is dead: {}",
              member.nodeId(),
              member.incarnation(),
              reason);
          // A registration of the same process can precede this change in the log.
          Session session = removeSession(member.nodeId());
          if (session != null) {
            session.connection().close();
          }
          recoveringNodeIds.remove(member.nodeId());
          NodeRecord node = state.getNodes().getNode(member.nodeId());
          if (node.isWorker()) {
            recordFailure(node);
            requireNonNull(listener).handleWorkerDeath(node);
          }
        });
  }

  private @Nullable Session removeSession(String nodeId) {
    Session session = sessions.remove(nodeId);
    if (session != null) {
      sessionsByConnection.remove(session.connection());
      logSessions.remove(session);
      detector.removeNode(nodeId);
      heartbeatConnections.remove(nodeId);
      logStatuses.removeNode(nodeId);
    }
    return session;
  }

  /** Returns the connected frontend with the lowest {@code taskCount}, or null if there is none. */
  public @Nullable Member selectFrontend(ToLongFunction<Member> taskCount) {
    return state.getNodes().getNodes().stream()
        .filter(node -> node.isAlive() && node.info().role() == Role.FRONTEND)
        .filter(node -> hasSession(node.getNodeId()))
        .map(NodeRecord::toMember)
        .min(Comparator.comparingLong(taskCount).thenComparing(Member::nodeId))
        .orElse(null);
  }
}
