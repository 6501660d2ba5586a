package io.termflow.client.node;

import io.termflow.protocol.message.MembershipMessage.Heartbeat;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.ClusterClock;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.EventLoop;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a node's heartbeats from a loop of its own, which also answers the leader's pings, so that
 * a busy main loop delays neither.
 */
final class HeartbeatSender {
  private static final long INTERVAL_MILLIS = 200;

  /**
   * A worker's acknowledgements show that it is alive, and the leader pings it in their absence.
   */
  private static final long WORKER_INTERVAL_MILLIS = 1000;

  private static final long SUSPICION_MILLIS = 400;
  private static final long TIMEOUT_MILLIS = 3000;
  private static final long MAIN_LOOP_CHECK_MILLIS = 2000;

  private record Target(
      Address address, long incarnation, Runnable onSilence, Runnable onSessionLost) {}

  /** A heartbeat that the leader accepted for the node's session. */
  record Confirmation(long incarnation, long sentMillis, boolean isRecovering) {}

  private final EventLoop loop;
  private final EventLoop mainLoop;
  private final String nodeId;
  private final LongSupplier heapBytes;
  private final NodeSession.Listener listener;
  private final PositionWitness witness;
  private final ClusterClock clock;
  private final ConnectionPool connections;
  private @Nullable Target target;
  private volatile @Nullable Confirmation confirmation;

  private long mainLoopCheckMillis;
  private volatile boolean isMainLoopCheckPending;

  HeartbeatSender(
      EventLoop loop,
      EventLoop mainLoop,
      NodeInfo node,
      NodeSession.Listener listener,
      PositionWitness witness,
      ClusterClock clock,
      LongSupplier heapBytes) {
    this.heapBytes = heapBytes;
    this.listener = listener;
    this.witness = witness;
    this.clock = clock;
    this.loop = loop;
    this.mainLoop = mainLoop;
    nodeId = node.nodeId();
    long intervalMillis = node.role() == Role.WORKER ? WORKER_INTERVAL_MILLIS : INTERVAL_MILLIS;
    connections = new ConnectionPool(loop, Connection.Handler.NONE);
    loop.execute(() -> loop.scheduleRepeating(intervalMillis, this::sendHeartbeat));
  }

  /** Directs heartbeats to a new session. The two callbacks run on the main loop. */
  void startSending(Address address, long incarnation, Runnable onSilence, Runnable onSessionLost) {
    loop.execute(
        () -> {
          target = new Target(address, incarnation, onSilence, onSessionLost);
          sendHeartbeat();
        });
  }

  /** Returns the latest confirmation, or null before the first. Callable from any thread. */
  @Nullable Confirmation getConfirmation() {
    return confirmation;
  }

  private void sendHeartbeat() {
    Target current = target;
    if (current == null) {
      return;
    }
    long nowMillis = loop.getMonotonicMillis();
    EventLoop.Timer suspicion =
        loop.schedule(
            SUSPICION_MILLIS,
            () -> {
              if (current.equals(target)) {
                mainLoop.execute(current.onSilence());
              }
            });
    boolean isRecovering = listener.isRecovering();
    Connection connection = connections.getConnection(current.address());
    loop.observe(
        connection.call(
            new Heartbeat(
                nodeId,
                current.incarnation(),
                measureStall(nowMillis),
                listener.getLogStatus(),
                heapBytes.getAsLong(),
                isRecovering,
                clock.getLocalClock().readTime()),
            TIMEOUT_MILLIS),
        result -> {
          suspicion.cancel();
          if (result.hasSession()) {
            confirmation = new Confirmation(current.incarnation(), nowMillis, isRecovering);
            witness.recordPosition(result.position());
            listener.handleLogAssignment(result.log());
            clock.applyBounds(result.time(), nowMillis);
          } else {
            mainLoop.execute(current.onSessionLost());
          }
        },
        _ -> connection.close());
  }

  private long measureStall(long nowMillis) {
    if (isMainLoopCheckPending) {
      return nowMillis - mainLoopCheckMillis;
    }
    if (nowMillis - mainLoopCheckMillis >= MAIN_LOOP_CHECK_MILLIS) {
      mainLoopCheckMillis = nowMillis;
      isMainLoopCheckPending = true;
      mainLoop.execute(() -> isMainLoopCheckPending = false);
    }
    return 0;
  }
}
