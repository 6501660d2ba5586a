package io.termflow.simulation;

import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.protocol.runtime.FramedConnection;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One end of a simulated TCP connection. It carries the same encoded frames as a real one. */
public final class SimulatedConnection extends FramedConnection {
  private static final long MIN_RETRANSMISSION_MICROS = 200_000;
  private static final int MAX_BACKOFF_EXPONENT = 9;

  /** Of SYN segments, and of the keepalive probes that discover a close. */
  private static final long PROBE_INTERVAL_MICROS = 1_000_000;

  private static final byte[] END_OF_STREAM = new byte[0];

  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private final String peerName;
  private final Queue<byte[]> framesInFlight = new ArrayDeque<>();
  private @Nullable SimulatedConnection peer;
  private boolean isInitiator;
  private boolean isDeliveryScheduled;
  private long nextDeliveryMicros;
  private int retransmissionCount;

  private SimulatedConnection(
      SimulatedCluster cluster, SimulatedProcess process, String peerName, Handler handler) {
    super(process, handler, process.getClusterIdentity(), peerName);
    this.cluster = cluster;
    this.process = process;
    this.peerName = peerName;
  }

  static SimulatedConnection connect(
      SimulatedCluster cluster, SimulatedProcess process, String peerName, Handler handler) {
    SimulatedConnection connection = new SimulatedConnection(cluster, process, peerName, handler);
    connection.isInitiator = true;
    process.addConnection(connection);
    connection.sendHello();
    return connection;
  }

  public String getPeerName() {
    return peerName;
  }

  /** Loses the frames in flight in both directions, and closes both ends. */
  public void reset() {
    framesInFlight.clear();
    if (peer != null) {
      peer.framesInFlight.clear();
      peer.closeByPeer();
    }
    closeByPeer();
  }

  /**
   * Delivers nothing that this end has sent or sends for {@code delayMicros}, not even its close.
   */
  public void delayFrames(long delayMicros) {
    nextDeliveryMicros = Math.max(nextDeliveryMicros, cluster.getTimeMicros()) + delayMicros;
  }

  @Override
  protected void transmitFrame(ByteWriter frame) {
    if (process.isAlive()) {
      enqueueFrame(frame.toByteArray());
    }
  }

  @Override
  protected void closeTransport() {
    process.removeConnection(this);
    enqueueFrame(END_OF_STREAM);
  }

  private void enqueueFrame(byte[] frame) {
    framesInFlight.add(frame);
    for (String name : List.of(process.getName(), peerName)) {
      nextDeliveryMicros =
          Math.max(nextDeliveryMicros, cluster.getNetwork().reserveLink(name, frame.length));
    }
    delayFrames(cluster.getNetwork().getTransferMicros(frame.length));
    scheduleDelivery(cluster.getNetwork().drawDelayMicros());
  }

  private void scheduleDelivery(long delayMicros) {
    if (!isDeliveryScheduled && !framesInFlight.isEmpty()) {
      isDeliveryScheduled = true;
      cluster.scheduleMicros(delayMicros, this::deliverFrames);
    }
  }

  private void deliverFrames() {
    isDeliveryScheduled = false;
    if (cluster.getTimeMicros() < nextDeliveryMicros) {
      scheduleDelivery(nextDeliveryMicros - cluster.getTimeMicros());
      return;
    }
    SimulatedNetwork network = cluster.getNetwork();
    if (network.isBlocked(process.getName(), peerName)
        || (isInitiator
            ? network.areConnectionsBlocked(process.getName(), peerName)
            : network.areConnectionsBlocked(peerName, process.getName()))
        || network.drawLoss(process.getName(), peerName)
        || (peer == null && network.isBlocked(peerName, process.getName()))) {
      if (peer != null || isOpen()) {
        scheduleRetransmission();
      }
      return;
    }
    SimulatedConnection receiver = peer != null ? peer : acceptAtPeer();
    if (receiver == null || !receiver.process.isAlive()) {
      // A machine without power is silent; one that runs again resets its old connections.
      if (receiver == null || !receiver.isOpen() || cluster.getMachine(peerName).isRunning()) {
        framesInFlight.clear();
        closeByPeer();
      } else if (isOpen() && process.isAlive()) {
        scheduleRetransmission();
      }
      return;
    }
    retransmissionCount = 0;
    for (int count = 1 + cluster.getRandom().nextInt(2 * framesInFlight.size() + 1);
        count > 0 && !framesInFlight.isEmpty();
        count--) {
      byte[] frame = framesInFlight.remove();
      if (frame.length == 0) {
        receiver.closeByPeer();
      } else {
        receiver.process.runAction(() -> receiver.receiveFrame(new ByteReader(frame)));
      }
    }
    scheduleDelivery(network.drawDelayMicros());
  }

  /** Backs off as TCP does, and closes a stalled connection as the real transport does. */
  private void scheduleRetransmission() {
    if (peer == null || !isOpen()) {
      scheduleDelivery(PROBE_INTERVAL_MICROS);
      return;
    }
    if (retransmissionCount == MAX_RETRANSMISSION_COUNT && hasStallDetection()) {
      process.schedule(
          cluster.getRandom().nextLong(STALL_CHECK_INTERVAL_MILLIS),
          () -> {
            framesInFlight.clear();
            closeWithReason(STALL_REASON);
            enqueueFrame(END_OF_STREAM);
          });
    }
    scheduleDelivery(
        MIN_RETRANSMISSION_MICROS << Math.min(retransmissionCount++, MAX_BACKOFF_EXPONENT));
  }

  private @Nullable SimulatedConnection acceptAtPeer() {
    SimulatedProcess target = cluster.findProcess(peerName);
    Handler handler =
        target == null || (!isOpen() && framesInFlight.size() <= 1)
            ? null
            : target.getNextHandler();
    if (target != null && handler != null) {
      peer = new SimulatedConnection(cluster, target, process.getName(), handler);
      peer.peer = this;
      target.addConnection(peer);
    }
    return peer;
  }

  private void closeByPeer() {
    process.runAction(() -> closeWithReason("closed by the peer"));
  }

  @Override
  public boolean isEstablished() {
    return peer != null;
  }
}
