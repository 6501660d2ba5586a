package io.termflow.transport;

import java.util.ArrayList;
import java.util.List;

/**
 * Carries actions, in order and in batches, between the loop that owns some connections and the
 * loop that makes their system calls. A batch costs one wake-up, where each message would cost one.
 */
final class SocketRelay {

  private static final int MAX_OUTBOUND_BATCH_SIZE = 64;

  private final NettyEventLoop ownerLoop;
  private final NettyEventLoop socketLoop;
  private final long inboundDelayMillis;

  /** Confined to the owner loop. */
  private List<Runnable> outboundActions = new ArrayList<>();

  /** Confined to the socket loop. */
  private List<Runnable> inboundActions = new ArrayList<>();

  SocketRelay(NettyEventLoop ownerLoop, NettyEventLoop socketLoop, long inboundDelayMillis) {
    this.inboundDelayMillis = inboundDelayMillis;
    this.ownerLoop = ownerLoop;
    this.socketLoop = socketLoop;
  }

  /** Called on the owner loop. */
  void runOnSocketLoop(Runnable action) {
    if (outboundActions.isEmpty()) {
      ownerLoop.execute(this::flushOutbound);
    }
    outboundActions.add(action);
    if (outboundActions.size() >= MAX_OUTBOUND_BATCH_SIZE) {
      flushOutbound();
    }
  }

  /** Called on the socket loop. */
  void runOnOwnerLoop(Runnable action) {
    if (inboundActions.isEmpty()) {
      socketLoop.schedule(inboundDelayMillis, this::flushInbound);
    }
    inboundActions.add(action);
  }

  private void flushOutbound() {
    List<Runnable> batch = outboundActions;
    if (!batch.isEmpty()) {
      outboundActions = new ArrayList<>();
      socketLoop.execute(() -> batch.forEach(Runnable::run));
    }
  }

  private void flushInbound() {
    List<Runnable> batch = inboundActions;
    inboundActions = new ArrayList<>();
    ownerLoop.execute(() -> batch.forEach(Runnable::run));
  }
}
