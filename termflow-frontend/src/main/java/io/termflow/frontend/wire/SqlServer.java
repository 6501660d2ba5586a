package io.termflow.frontend.wire;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.limits.Limits;
import io.termflow.frontend.service.Services;
import io.termflow.protocol.model.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts PostgreSQL clients, gives each a thread, and disconnects those that stall. */
public final class SqlServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SqlServer.class);
  private static final int STALL_CHECK_MILLIS = 2000;
  private static final long ACCEPT_RETRY_NANOS = 100_000_000;
  private static final long STACK_BYTES = 8 << 20;

  /**
   * Further connections get virtual threads, which need neither a process id nor a native stack.
   * See journal/shared-subscriptions.md.
   */
  private static final int MAX_PLATFORM_THREAD_COUNT = 256;

  private final Services services;
  private final ServerSocket listener;

  private final Set<ClientConnection> connections = ConcurrentHashMap.newKeySet();
  private final Set<ClientConnection> pendingConnections = ConcurrentHashMap.newKeySet();
  private final Semaphore platformThreads = new Semaphore(MAX_PLATFORM_THREAD_COUNT);

  private SqlServer(Services services, ServerSocket listener) {
    this.services = services;
    this.listener = listener;
  }

  public static InetSocketAddress resolveAddress(Address address) {
    InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
    if (resolved.isUnresolved()) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR, "SQL address " + address + " has an unknown host");
    }
    return resolved;
  }

  public static SqlServer start(InetSocketAddress address, Services services) {
    try {
      ServerSocket listener =
          new ServerSocket(
              address.getPort(), services.sessions().getConnectionLimit(), address.getAddress());
      listener.setSoTimeout(STALL_CHECK_MILLIS);
      SqlServer server = new SqlServer(services, listener);
      Thread.ofPlatform().daemon().name("sql-accept").start(server::acceptConnections);
      return server;
    } catch (IOException failure) {
      throw new TermflowException(
          SqlState.IO_ERROR,
          "could not listen on SQL address " + address + ": " + failure.getMessage(),
          failure);
    }
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  /** Refuses new clients; the open connections stay. */
  public void stopAccepting() throws IOException {
    listener.close();
  }

  /** Includes the clients that have not logged in, and those that still receive a fatal error. */
  public int getConnectionCount() {
    return connections.size();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    connections.forEach(ClientConnection::close);
  }

  Services getServices() {
    return services;
  }

  void finishStartup(ClientConnection connection) {
    pendingConnections.remove(connection);
  }

  void removeConnection(ClientConnection connection) {
    finishStartup(connection);
    connections.remove(connection);
  }

  private void acceptConnections() {
    long lastCheckNanos = System.nanoTime();
    while (!listener.isClosed()) {
      try {
        if (pendingConnections.size() < Limits.MAX_PENDING_CONNECTIONS) {
          startConnection(listener.accept());
        } else {
          LockSupport.parkNanos(ACCEPT_RETRY_NANOS);
        }
      } catch (SocketTimeoutException timeout) {
        LOGGER.trace("no new client in {} ms", STALL_CHECK_MILLIS);
      } catch (IOException failure) {
        if (!listener.isClosed()) {
          LOGGER.warn("could not accept a client: {}", failure.toString());
          LockSupport.parkNanos(ACCEPT_RETRY_NANOS);
        }
      }
      if ((System.nanoTime() - lastCheckNanos) / 1_000_000 >= STALL_CHECK_MILLIS / 2) {
        lastCheckNanos = System.nanoTime();
        connections.stream().filter(ClientConnection::isStalled).forEach(ClientConnection::close);
      }
    }
  }

  private void startConnection(Socket socket) throws IOException {
    try {
      ClientConnection connection = new ClientConnection(this, socket);
      connections.add(connection);
      pendingConnections.add(connection);
      if (platformThreads.tryAcquire()) {
        Thread.ofPlatform()
            .daemon()
            .name("sql-client")
            .stackSize(STACK_BYTES)
            .start(
                () -> {
                  try {
                    connection.run();
                  } finally {
                    platformThreads.release();
                  }
                });
      } else {
        Thread.ofVirtual().name("sql-client").start(connection);
      }
    } catch (IOException failure) {
      socket.close();
      throw failure;
    }
  }
}
