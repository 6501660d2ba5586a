package io.termflow.protocol.runtime;

import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.Address;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One outgoing connection per address, opened on first use and again after it closes. */
public final class ConnectionPool {
  private final EventLoop loop;
  private final Connection.Handler handler;
  private final @Nullable Message firstMessage;
  private final Map<Address, Connection> connections = new HashMap<>();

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
    Connection connection = connections.get(address);
    if (connection == null || !connection.isOpen()) {
      connections.values().removeIf(other -> !other.isOpen());
      connection = loop.connect(address, handler);
      connections.put(address, connection);
      if (firstMessage != null) {
        connection.send(firstMessage);
      }
    }
    return connection;
  }
}
