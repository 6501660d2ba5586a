package io.termflow.client.node;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.MembershipMessage.CoordinatorPosition;
import io.termflow.protocol.message.MembershipMessage.GetLeader;
import io.termflow.protocol.message.MembershipMessage.InspectProcess;
import io.termflow.protocol.message.MembershipMessage.LogAssignment;
import io.termflow.protocol.message.MembershipMessage.LogStatus;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.message.MembershipMessage.ProbePeers;
import io.termflow.protocol.message.MembershipMessage.ProcessReport;
import io.termflow.protocol.message.MembershipMessage.Register;
import io.termflow.protocol.message.MembershipMessage.SaveCoordinatorPosition;
import io.termflow.protocol.message.MembershipMessage.WitnessReport;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.TaskMessage.RunningTask;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.ClusterClock;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's session with the coordinator leader: registration, and registration again after a change
 * of leader, a broken connection or a declaration of death.
 */
public final class NodeSession {
  /** Called on the session's loop. */
  public interface Listener {
    /** Returns what the next registration reports. */
    default List<RunningTask> getRunningTasks() {
      return List.of();
    }

    /** Returns what the next heartbeat reports. Called on the heartbeat thread. */
    default LogStatus getLogStatus() {
      return LogStatus.NONE;
    }

    /**
     * Returns whether the node has yet to catch up with its group. Called on the heartbeat thread.
     */
    default boolean isRecovering() {
      return false;
    }

    /** Returns false while the node's machine may have been rolled back. */
    default boolean isStorageCurrent() {
      return true;
    }

    /** Returns the history id of a replicated log server, or null until it is fixed. */
    default @Nullable Long findLogHistoryId() {
      return null;
    }

    /** Follows each registration and heartbeat, and may be called on the heartbeat thread. */
    default void handleLogAssignment(LogAssignment assignment) {}

    /** If the incarnation changed, the node was declared dead in between. */
    default void handleRegistered(NodeSession session) {}

    /** Receives a one-way message of the current leader. */
    default void handleMessage(Message message) {}

    default CompletableFuture<? extends Message> handleRequest(Request<?> request) {
      return CompletableFuture.completedFuture(Message.DONE);
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeSession.class);
  private static final long REGISTRATION_TIMEOUT_MILLIS = 10_000;
  private static final long SUSPICION_MILLIS = 400;
  private static final long WARNING_INTERVAL_MILLIS = 30_000;

  private final NodeEnvironment environment;
  private final EventLoop loop;
  private final NodeInfo nodeInfo;
  private final Listener listener;
  private final ClusterClock clock;
  private final LeaderFinder finder;
  private final HeartbeatSender heartbeats;
  private final PositionWitness witness;
  private final boolean hasLegacyDirectory;
  private @Nullable Connection connection;
  private long leaderTerm;
  private boolean isRegistered;
  private long incarnation;

  private NodeSession(
      NodeEnvironment environment,
      EventLoop loop,
      ClusterClock clock,
      NodeInfo nodeInfo,
      Listener listener) {
    this.clock = clock;
    this.environment = environment;
    this.loop = loop;
    this.nodeInfo = nodeInfo;
    this.listener = listener;
    witness = new PositionWitness(environment, loop);
    hasLegacyDirectory = NodeIdentity.isLegacyDirectory(environment.getDisk());
    finder =
        new LeaderFinder(
            loop,
            environment.getCoordinators(),
            new SessionHandler(),
            this::createProbe,
            this::registerWithLeader,
            this::handleConflict);
    heartbeats =
        new HeartbeatSender(
            environment.createEventLoop("heartbeat"),
            loop,
            nodeInfo,
            listener,
            witness,
            clock,
            environment::getHeapBytes);
  }

  /** Checks the data directory's identity, and starts registering. Call it outside {@code loop}. */
  public static NodeSession start(
      NodeEnvironment environment, EventLoop loop, Address advertisedAddress, Listener listener) {
    return start(environment, loop, new ClusterClock(loop), advertisedAddress, listener);
  }

  /** Starts a session that keeps {@code clock} at the cluster's time. */
  public static NodeSession start(
      NodeEnvironment environment,
      EventLoop loop,
      ClusterClock clock,
      Address advertisedAddress,
      Listener listener) {
    NodeInfo nodeInfo =
        NodeIdentity.loadNodeInfo(environment, environment.getSeedSource(), advertisedAddress);
    NodeSession session = new NodeSession(environment, loop, clock, nodeInfo, listener);
    loop.execute(
        () -> {
          session.finder.startSearch();
          loop.scheduleRepeating(WARNING_INTERVAL_MILLIS, session::warnIfUnregistered);
        });
    return session;
  }

  /** Sends a message to the leader, or drops it while the node is not registered. */
  public void send(Message message) {
    if (isRegistered) {
      requireNonNull(connection).send(message);
    }
  }

  /** Returns 0 before the first registration. */
  public long getIncarnation() {
    return incarnation;
  }

  private GetLeader createProbe() {
    return nodeInfo.role() == Role.LOG || nodeInfo.role() == Role.WORKER
        ? new GetLeader(
            new WitnessReport(
                nodeInfo.nodeId(),
                nodeInfo.role(),
                witness.getPosition().toEntryPosition(),
                incarnation == 0),
            nodeInfo.nodeId(),
            nodeInfo.role() == Role.LOG ? witness.getPosition() : null)
        : new GetLeader(null, nodeInfo.nodeId(), null);
  }

  /** A node that has registered keeps running, because the coordinators may be the wrong ones. */
  private void handleConflict(String reason) {
    if (incarnation == 0) {
      environment.halt(
          new TermflowException(
              SqlState.CONFIG_FILE_ERROR, "the coordinators refuse it: " + reason));
    }
  }

  private void warnIfUnregistered() {
    if (!isRegistered) {
      LOGGER.warn(
          "node {} is not registered with a coordinator leader: {}",
          nodeInfo.nodeId(),
          finder.getLastError());
    }
  }

  private void registerWithLeader(LeaderFinder.Leader leader) {
    Connection target = leader.connection();
    if (target == connection && leader.term() == leaderTerm) {
      if (!isRegistered) {
        loop.schedule(SUSPICION_MILLIS, this::searchIfUnregistered);
      }
      return;
    }
    if (connection != null && connection != target) {
      connection.close();
    }
    connection = target;
    leaderTerm = leader.term();
    isRegistered = false;
    Register request =
        new Register(
            nodeInfo,
            incarnation,
            listener.getRunningTasks(),
            environment.getConfig().logServers(),
            environment.getConfig().isJoining(),
            listener.isRecovering(),
            listener.isStorageCurrent(),
            witness.getPosition(),
            hasLegacyDirectory,
            clock.getLocalClock().readTime(),
            listener.findLogHistoryId());
    loop.schedule(SUSPICION_MILLIS, this::searchIfUnregistered);
    loop.observe(
        target.call(request, REGISTRATION_TIMEOUT_MILLIS),
        registered -> {
          if (target == connection) {
            isRegistered = true;
            target.disableStallDetection();
            target.joinPeerCluster();
            incarnation = registered.incarnation();
            listener.handleLogAssignment(registered.log());
            heartbeats.startSending(
                leader.address(), incarnation, finder::startSearch, target::close);
            listener.handleRegistered(this);
          }
        },
        failure -> {
          if (!failure.getSqlState().isRetryable()) {
            environment.halt(failure);
          }
          target.close();
        });
  }

  private void searchIfUnregistered() {
    if (!isRegistered) {
      finder.startSearch();
    }
  }

  private final class SessionHandler implements Connection.Handler {
    /** A worker probes on the connections that it has to its peers. */
    private final ConnectionPool probeConnections =
        new ConnectionPool(loop, Connection.Handler.NONE);

    @Override
    public void handleMessage(Connection source, Message message) {
      if (message instanceof CoordinatorPosition position) {
        witness.recordPosition(position);
      } else if (source == connection && isRegistered) {
        listener.handleMessage(message);
      }
    }

    @Override
    public CompletableFuture<? extends Message> handleRequest(
        Connection source, Request<?> request) {
      if (request instanceof ProbePeers probe
          && (nodeInfo.role() != Role.WORKER || source != connection)) {
        return PeerProbe.probePeers(
            loop, peer -> probeConnections.getConnection(peer.address()), probe);
      }
      if (source != connection) {
        throw new TermflowException(
            SqlState.CANNOT_CONNECT_NOW, "node " + nodeInfo.nodeId() + " has another session");
      }
      if (request instanceof SaveCoordinatorPosition(CoordinatorPosition position)) {
        return witness.awaitSave(position);
      }
      if (request instanceof InspectProcess(String nodeId, long pid)) {
        return loop.runBlocking(() -> new ProcessReport(environment.inspectProcess(nodeId, pid)));
      }
      return listener.handleRequest(request);
    }

    @Override
    public void handleClose(Connection source) {
      if (source == connection) {
        connection = null;
        isRegistered = false;
        finder.startSearch();
      }
    }
  }
}
