package io.termflow.coordinator;

import io.termflow.coordinator.state.LeaderLoggers;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.ClusterVersion;
import io.termflow.protocol.model.PeerIdentity;
import io.termflow.protocol.model.VersionRange;
import io.termflow.protocol.runtime.ClusterIdentity;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.FramedConnection;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A view of an event loop whose code has no effect outside its own memory: it reaches no address,
 * logs nothing, and an exception stops only this view.
 */
final class IsolatedLoop implements EventLoop {
  private final EventLoop loop;
  private final ClusterIdentity cluster =
      new ClusterIdentity(
          new PeerIdentity(
              "isolated", "isolated", VersionRange.getSupported(), ClusterVersion.UNKNOWN),
          null);
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();

  IsolatedLoop(EventLoop loop) {
    this.loop = loop;
  }

  /** Completes after {@link #stop}, or fails with the exception of an action. */
  CompletableFuture<Boolean> getTermination() {
    return termination;
  }

  /** Drops all pending and later actions. */
  void stop() {
    termination.complete(true);
  }

  /** Returns the client's end of a connection in memory. */
  Connection connectHandlers(Connection.Handler clientHandler, Connection.Handler serverHandler) {
    MemoryConnection client = new MemoryConnection(clientHandler);
    MemoryConnection server = new MemoryConnection(serverHandler);
    client.peer = server;
    server.peer = client;
    client.sendHello();
    return client;
  }

  /** Returns a connection that discards what is sent on it. */
  @Override
  public Connection connect(Address address, Connection.Handler handler) {
    return new MemoryConnection(handler);
  }

  @Override
  public long getWallMicros() {
    return loop.getWallMicros();
  }

  @Override
  public long getMonotonicMillis() {
    return loop.getMonotonicMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return loop.getRandom();
  }

  @Override
  public Timer schedule(long delayMillis, Runnable action) {
    return loop.schedule(delayMillis, () -> runAction(action));
  }

  @Override
  public void execute(Runnable action) {
    loop.execute(() -> runAction(action));
  }

  /** Never runs {@code operation}, which could use the disk. */
  @Override
  public <T> CompletableFuture<T> runBlocking(Callable<T> operation) {
    return new CompletableFuture<>();
  }

  private void runAction(Runnable action) {
    if (!termination.isDone()) {
      try {
        LeaderLoggers.runMuted(action);
      } catch (RuntimeException failure) {
        termination.completeExceptionally(failure);
      }
    }
  }

  private final class MemoryConnection extends FramedConnection {
    @Nullable MemoryConnection peer;

    MemoryConnection(Handler handler) {
      super(IsolatedLoop.this, handler, cluster, "an isolated peer");
    }

    @Override
    protected void transmitFrame(ByteWriter frame) {
      MemoryConnection receiver = peer;
      if (receiver != null) {
        byte[] bytes = frame.toByteArray();
        execute(() -> receiver.receiveFrame(new ByteReader(bytes)));
      }
    }

    @Override
    protected void closeTransport() {
      peer = null;
    }
  }
}
