package io.termflow.coordinator;

import static java.util.Objects.requireNonNull;

import io.termflow.client.node.NodeSession;
import io.termflow.client.node.PeerProbe;
import io.termflow.coordinator.membership.ProbeRelay;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.LogEntry;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.logclient.RemoteLogClient;
import io.termflow.protocol.message.MembershipMessage.AdmitLogServer;
import io.termflow.protocol.message.MembershipMessage.GetLeader;
import io.termflow.protocol.message.MembershipMessage.GetSavedLogPosition;
import io.termflow.protocol.message.MembershipMessage.Heartbeat;
import io.termflow.protocol.message.MembershipMessage.LeaderStatus;
import io.termflow.protocol.message.MembershipMessage.ProbePeers;
import io.termflow.protocol.message.MembershipMessage.RelayProbe;
import io.termflow.protocol.message.MembershipMessage.SaveLogPosition;
import io.termflow.protocol.message.MembershipMessage.WitnessReport;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.EntryPosition;
import io.termflow.protocol.runtime.ClusterClock;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.HistoryIdentity;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.protocol.runtime.OperatorRequest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator: a replica of the cluster's state, and at times its {@link Leader}, on one loop.
 */
public final class CoordinatorNode {
  private static final long SOCKET_DELAY_MILLIS = 2;

  /**
   * From this many sessions, system calls would take most of the loop's time; see
   * journal/coordinator-scale.md.
   */
  private static final int MIN_OFFLOADED_SESSION_COUNT = 500;

  /** If one of two stalls, so many nodes are late that the failure detector waits. */
  private static final int SOCKET_LOOP_COUNT = 2;

  /** With fewer views, a takeover is fast even with cold code. */
  private static final int MIN_WARM_UP_VIEW_COUNT = 50;

  /** The decoded copy of the state must take only a small part of the heap. */
  private static final int MEMORY_PER_WARM_UP_SNAPSHOT_BYTE = 100;

  private static final int WARM_UP_RUN_COUNT = 3;
  private static final long WARM_UP_INTERVAL_MILLIS = 3000;
  private static final long OPERATOR_POLL_MILLIS = 1000;
  private static final long LOG_POSITION_INTERVAL_MILLIS = 1000;
  private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorNode.class);

  private final NodeEnvironment environment;
  private final List<EventLoop> socketLoops = new ArrayList<>();
  private final EventLoop loop;
  private final ClusterClock clock;
  private final RemoteLogClient log;
  private final ConnectionPool probeConnections;
  private final LogPositionStore logPositions;
  private final WitnessReports reports = new WitnessReports();

  /** The connections that the current leader has served. */
  private final Set<Connection> leaderConnections = new LinkedHashSet<>();

  /** The connections that have asked for the leader. */
  private final Set<Connection> subscribers = new LinkedHashSet<>();

  private final ProbeRelay probeRelay = new ProbeRelay();
  private ClusterState state = new ClusterState();
  private volatile @Nullable ConsensusGroup group;
  private @Nullable Leader leader;
  private @Nullable LeaderStatus announcedStatus;
  private final long startMicros;
  private boolean hasDeletedCopyNotice;

  private CoordinatorNode(NodeEnvironment environment) {
    this.environment = environment;
    loop = environment.createEventLoop("coordinator");
    startMicros = loop.getWallMicros();
    clock = new ClusterClock(loop);
    logPositions = new LogPositionStore(loop, environment.getDisk());
    probeConnections = new ConnectionPool(loop, Connection.Handler.NONE);
    log =
        new RemoteLogClient(
            loop,
            () ->
                CompletableFuture.completedFuture(
                    state.getNodes().getLogLayout().describeLog(state.getCatalog())));
  }

  /** Starts listening and joins the coordinators' group. Call it outside any event loop. */
  public static CoordinatorNode start(
      NodeEnvironment environment, ConsensusGroup.Factory consensus) {
    // An invalid setting stops the node now, and not when it becomes the leader.
    var _ = environment.getSchedulingSettings();
    CoordinatorNode node = new CoordinatorNode(environment);
    OperatorRequest.ABANDON_LOG.discardRequest(environment.getDisk());
    node.loop.execute(() -> node.loop.schedule(OPERATOR_POLL_MILLIS, node::pollOperatorRequest));
    node.loop.execute(
        () -> node.loop.scheduleRepeating(LOG_POSITION_INTERVAL_MILLIS, node::recordLogPosition));
    Address address =
        environment.listen(
            List.of(new NodeEnvironment.Acceptor(node.loop, node.new RequestHandler())));
    // Every coordinator has a session with the leader, so that it appears among the nodes.
    NodeSession.start(
        environment,
        node.loop,
        node.clock,
        address,
        new NodeSession.Listener() {
          @Override
          public boolean isRecovering() {
            return node.isRecovering();
          }

          @Override
          public CompletableFuture<? extends Message> handleRequest(Request<?> request) {
            return request instanceof RelayProbe relay
                ? node.probeRelay.relayProbe(relay)
                : NodeSession.Listener.super.handleRequest(request);
          }
        });
    node.loop.execute(
        () ->
            node.group =
                consensus.joinGroup(
                    environment,
                    node.loop,
                    environment.getConfig().isJoining()
                        ? List.of()
                        : environment.getConfig().coordinators(),
                    node.new Replica()));
    return node;
  }

  /**
   * Runs {@link LeaderWarmUp} a few times on a thread of its own, while this node is a follower.
   */
  public void startWarmUp() {
    EventLoop warmUpLoop = environment.createEventLoop("warm-up");
    loop.execute(() -> scheduleWarmUp(warmUpLoop, WARM_UP_RUN_COUNT));
  }

  private void scheduleWarmUp(EventLoop warmUpLoop, int runCount) {
    if (runCount > 0) {
      loop.schedule(WARM_UP_INTERVAL_MILLIS, () -> runWarmUp(warmUpLoop, runCount));
    }
  }

  private void runWarmUp(EventLoop warmUpLoop, int runCount) {
    if (leader != null
        || state.getViews().stream().filter(view -> view.committed() != null).count()
            < MIN_WARM_UP_VIEW_COUNT) {
      scheduleWarmUp(warmUpLoop, runCount);
      return;
    }
    byte[] snapshot = state.encodeSnapshot();
    if (snapshot.length <= environment.getMemoryBytes() / MEMORY_PER_WARM_UP_SNAPSHOT_BYTE) {
      loop.observe(
          CompletableFuture.supplyAsync(
                  () -> LeaderWarmUp.runTakeover(environment, warmUpLoop, snapshot), warmUpLoop)
              .thenCompose(run -> run)
              .whenCompleteAsync((_, _) -> {}, loop),
          _ -> scheduleWarmUp(warmUpLoop, runCount - 1),
          failure -> LOGGER.warn("the warm-up of the leader's code failed", failure));
    }
  }

  private void pollOperatorRequest() {
    Leader current = leader;
    if (current == null || !current.canAbandonLog()) {
      loop.schedule(OPERATOR_POLL_MILLIS, this::pollOperatorRequest);
      return;
    }
    loop.observe(
        loop.runBlocking(() -> OperatorRequest.ABANDON_LOG.tryAccept(environment.getDisk()))
            .whenComplete((_, _) -> loop.schedule(OPERATOR_POLL_MILLIS, this::pollOperatorRequest)),
        isRequested -> {
          if (isRequested) {
            LOGGER.warn(
                "the coordinator continues without the log servers, by request of an operator");
            current.abandonLog();
          }
        },
        failure -> LOGGER.warn("cannot read the request of abandon-log: {}", failure.getMessage()));
  }

  /** The position of a log server that has failed must outlast the present coordinators' disks. */
  private void recordLogPosition() {
    if (leader != null) {
      var _ = leader.recordSavedPositions(List.of(logPositions.getSavedPosition()));
    }
  }

  private CompletableFuture<? extends Message> admitLogServer(
      Connection connection, AdmitLogServer request) {
    return logPositions
        .readMajority(requireNonNull(group).getMembers())
        .thenCompose(positions -> getLeader().recordSavedPositions(positions))
        .thenCompose(_ -> getLeader().handleRequest(connection, request));
  }

  private Leader getLeader() {
    if (leader == null) {
      throw new TermflowException(
          SqlState.CANNOT_CONNECT_NOW,
          "coordinator " + environment.getConfig().nodeId() + " is not the leader");
    }
    return leader;
  }

  /** Returns whether this node is the ready leader. Call it on the node's loop. */
  public boolean isLeader() {
    return leader != null;
  }

  private void deleteCopyNotice() {
    hasDeletedCopyNotice = true;
    loop.observe(
        loop.runBlocking(
            () -> {
              environment.getDisk().deleteFile(ConsensusGroup.COPY_NOTICE_PATH);
              environment.getDisk().syncDirectory("");
              return true;
            }),
        _ -> {},
        failure ->
            LOGGER.warn(
                "cannot delete {}: {}", ConsensusGroup.COPY_NOTICE_PATH, failure.getMessage()));
  }

  private void adoptVersion() {
    environment.getClusterIdentity().joinCluster(state.getVersion());
  }

  private boolean isRecovering() {
    ConsensusGroup member = group;
    return member == null || member.isRecovering();
  }

  private LeaderStatus describeStatus() {
    ConsensusGroup member = group;
    return new LeaderStatus(
        leader != null,
        leader == null ? 0 : leader.getTerm(),
        member == null ? List.of() : member.getMembers());
  }

  /** Tells the subscribers of a new leadership, or of a change of the coordinators. */
  private void announceStatus() {
    LeaderStatus status = describeStatus();
    if (!status.equals(announcedStatus)) {
      announcedStatus = status;
      List.copyOf(subscribers).forEach(connection -> connection.send(status));
    }
  }

  private void recordReport(Connection connection, WitnessReport report) {
    if (reports.addReport(connection, report) && isRecovering()) {
      LOGGER.info(
          "log server {} has seen entry {} of the coordinators, in term {}",
          report.nodeId(),
          report.entry().index(),
          report.entry().term());
    }
  }

  private final class Replica implements ConsensusGroup.StateMachine, HistoryIdentity.Witness {
    @Override
    public void applyEntry(long index, byte[] bytes) {
      LogEntry entry = LogEntry.decodeEntry(bytes);
      for (Change change : entry.changes()) {
        ClusterState.Outcome outcome = state.applyChange(change, index, entry.wallMicros());
        adoptVersion();
        if (leader != null) {
          leader.handleOutcome(outcome);
        } else if (!hasDeletedCopyNotice
            && change instanceof Change.RecordChangeProgress
            && entry.wallMicros() > startMicros
            && !isRecovering()) {
          // Another leader has the current state, or has stopped the sinks with its first such
          // change.
          deleteCopyNotice();
        }
      }
    }

    @Override
    public CompletableFuture<byte[]> takeSnapshot() {
      return CompletableFuture.completedFuture(state.encodeSnapshot());
    }

    @Override
    public CompletableFuture<?> restoreSnapshot(long index, byte[] snapshot) {
      handleStepDown();
      state = ClusterState.decodeSnapshot(snapshot);
      adoptVersion();
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public @Nullable EntryPosition getWitnessedPosition() {
      return reports.getLatestEntry();
    }

    /** The log servers save only some entries, and which of them did is not recorded. */
    @Override
    public boolean hasIndependentWitness() {
      return false;
    }

    @Override
    public boolean hasSurvivingWitness() {
      return reports.hasSurvivingLogServer();
    }

    @Override
    public boolean canStartEmpty() {
      return reports.canStartEmpty();
    }

    @Override
    public void handleLeadership(long term) {
      handleStepDown();
      Leader started =
          new Leader(
              environment,
              new ClockQuorum(loop, state, clock),
              state,
              requireNonNull(group),
              log,
              term,
              CoordinatorNode.this::announceStatus);
      leader = started;
      if (environment.getDisk().exists(ConsensusGroup.COPY_NOTICE_PATH)) {
        started.handleCopiedState(CoordinatorNode.this::deleteCopyNotice);
      }
      started.start();
      announceStatus();
    }

    @Override
    public void handleStepDown() {
      if (leader != null) {
        leader.stop();
        leader = null;
        List<Connection> connections = List.copyOf(leaderConnections);
        leaderConnections.clear();
        connections.forEach(Connection::close);
      }
    }
  }

  private final class RequestHandler implements Connection.Handler {
    @Override
    public CompletableFuture<? extends Message> handleRequest(
        Connection connection, Request<?> request) {
      if (request instanceof GetLeader probe) {
        if (leader != null) {
          leader.checkProbe(probe);
        }
        if (probe.report() != null) {
          recordReport(connection, probe.report());
        }
        if (probe.nodeId() != null) {
          probeRelay.addConnection(probe.nodeId(), connection);
        }
        subscribers.add(connection);
        return CompletableFuture.completedFuture(describeStatus());
      } else if (request instanceof RelayProbe relay) {
        return probeRelay.relayProbe(relay);
      } else if (request instanceof ProbePeers probe && !isRecovering()) {
        // The response makes this node a candidate for the leadership.
        return PeerProbe.probePeers(
            loop, peer -> probeConnections.getConnection(peer.address()), probe);
      } else if (request instanceof SaveLogPosition save && !isRecovering()) {
        return logPositions.savePosition(
            save, state.getNodes().getLogAdmissionId(), requireNonNull(group).getMembers());
      } else if (request instanceof GetSavedLogPosition) {
        return CompletableFuture.completedFuture(logPositions.getSavedPosition());
      }
      Leader current = getLeader();
      leaderConnections.add(connection);
      if (request instanceof AdmitLogServer admission) {
        return admitLogServer(connection, admission);
      }
      if (request instanceof Heartbeat heartbeat
          && current.getMembership().getSessionCount() >= MIN_OFFLOADED_SESSION_COUNT) {
        moveSockets(
            connection,
            current.getMembership().findConnection(heartbeat.nodeId()),
            heartbeat.nodeId());
      }
      return current.handleRequest(connection, request);
    }

    /**
     * Connections without a session, such as those of readers, stay on the loop and have no added
     * delay.
     */
    private void moveSockets(Connection heartbeats, @Nullable Connection session, String nodeId) {
      while (socketLoops.size() < SOCKET_LOOP_COUNT) {
        socketLoops.add(environment.createEventLoop("sockets"));
      }
      EventLoop socketLoop = socketLoops.get(Math.floorMod(nodeId.hashCode(), SOCKET_LOOP_COUNT));
      heartbeats.moveSocket(socketLoop, SOCKET_DELAY_MILLIS);
      if (session != null) {
        session.moveSocket(socketLoop, SOCKET_DELAY_MILLIS);
      }
    }

    @Override
    public void handleMessage(Connection connection, Message message) {
      if (leader != null) {
        leader.handleMessage(connection, message);
      }
    }

    @Override
    public void handleClose(Connection connection) {
      subscribers.remove(connection);
      reports.handleClose(connection);
      probeRelay.removeConnection(connection);
      if (leaderConnections.remove(connection) && leader != null) {
        leader.handleClose(connection);
      }
    }
  }
}
