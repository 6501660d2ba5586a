package io.termflow.protocol.client;

import io.termflow.protocol.message.MembershipMessage.Heartbeat;
import io.termflow.protocol.message.MembershipMessage.LogStatus;
import io.termflow.protocol.runtime.Address;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.EventLoop;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a node's heartbeats from a loop of its own, so that a busy main loop does not delay them.
 */
final class HeartbeatSender {
  private static final long INTERVAL_MILLIS = 200;
  private static final long SUSPICION_MILLIS = 2 * INTERVAL_MILLIS;
  private static final long TIMEOUT_MILLIS = 3000;
  private static final long MAIN_LOOP_CHECK_MILLIS = 2000;

  private record Target(
      Address address, long incarnation, Runnable onSilence, Runnable onSessionLost) {}

  private final EventLoop loop;
  private final EventLoop mainLoop;
  private final String nodeId;
  private final LongSupplier heapBytes;
  private final Supplier<LogStatus> logStatus;
  private final PositionWitness witness;
  private final ConnectionPool connections;
  private @Nullable Target target;
  private long lastResponseMillis;
  private long mainLoopCheckMillis;
  private volatile boolean isMainLoopCheckPending;

  HeartbeatSender(
      EventLoop loop,
      EventLoop mainLoop,
      String nodeId,
      Supplier<LogStatus> logStatus,
      PositionWitness witness,
      LongSupplier heapBytes) {
    this.heapBytes = heapBytes;
    this.logStatus = logStatus;
    this.witness = witness;
    this.loop = loop;
    this.mainLoop = mainLoop;
    this.nodeId = nodeId;
    connections = new ConnectionPool(loop, Connection.Handler.NONE);
    loop.execute(() -> loop.scheduleRepeating(INTERVAL_MILLIS, this::sendHeartbeat));
  }

  /** Directs heartbeats to a new session. The two callbacks run on the main loop. */
  void startSending(Address address, long incarnation, Runnable onSilence, Runnable onSessionLost) {
    loop.execute(
        () -> {
          target = new Target(address, incarnation, onSilence, onSessionLost);
          lastResponseMillis = loop.getMonotonicMillis();
          sendHeartbeat();
        });
  }

  private void sendHeartbeat() {
    Target current = target;
    if (current == null) {
      return;
    }
    long nowMillis = loop.getMonotonicMillis();
    if (nowMillis - lastResponseMillis >= SUSPICION_MILLIS) {
      mainLoop.execute(current.onSilence());
    }
    Connection connection = connections.getConnection(current.address());
    loop.observe(
        connection.call(
            new Heartbeat(
                nodeId,
                current.incarnation(),
                measureStall(nowMillis),
                logStatus.get(),
                heapBytes.getAsLong()),
            TIMEOUT_MILLIS),
        result -> {
          lastResponseMillis = loop.getMonotonicMillis();
          if (result.hasSession()) {
            witness.recordPosition(result.position());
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
