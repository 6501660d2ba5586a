package io.termflow.protocol.runtime;

import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One outgoing connection per address, opened on first use and again after it closes. */
public final class ConnectionPool {
  private record Target(Address address, @Nullable String nodeId) {
    // The generated methods use method handles, which are slow in C1 code.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Target target
          && address.equals(target.address)
          && Objects.equals(nodeId, target.nodeId);
    }

    @Override
    public int hashCode() {
      return address.hashCode();
    }
  }

  private final EventLoop loop;
  private final Connection.Handler handler;
  private final @Nullable Message firstMessage;
  private final Map<Target, Connection> connections = new HashMap<>();

  public ConnectionPool(EventLoop loop, Connection.Handler handler) {
    this(loop, handler, null);
  }

  /** Sends {@code firstMessage} on each new connection. */
  public ConnectionPool(
      EventLoop loop, Connection.Handler handler, @Nullable Message firstMessage) {
    this.firstMessage = firstMessage;
    this.loop = loop;
    this.handler = handler;
  }

  public Connection getConnection(Address address) {
    return getConnection(new Target(address, null));
  }

  /** Returns a connection on which only {@code worker} can answer. */
  public Connection getConnection(WorkerEndpoint worker) {
    return getConnection(new Target(worker.address(), worker.nodeId()));
  }

  private Connection getConnection(Target target) {
    Connection connection = connections.get(target);
    if (connection == null || !connection.isOpen()) {
      connections.values().removeIf(other -> !other.isOpen());
      connection = loop.connect(target.address(), handler);
      connections.put(target, connection);
      if (target.nodeId() != null) {
        connection.expectPeer(target.nodeId());
      }
      if (firstMessage != null) {
        connection.send(firstMessage);
      }
    }
    return connection;
  }
}
