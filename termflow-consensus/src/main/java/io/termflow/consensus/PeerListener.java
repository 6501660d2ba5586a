package io.termflow.consensus;

import io.termflow.consensus.PeerSocket.Frame;
import io.termflow.consensus.PeerSocket.FrameKind;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.ClusterIdentity;
import io.termflow.transport.NodeTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the Raft port, with one thread per connection; each peer opens a few connections. */
final class PeerListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerListener.class);
  private static final long ACCEPT_RETRY_NANOS = 100_000_000;
  private static final int IDLE_TIMEOUT_MILLIS = 60_000;
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 5000;

  interface HandshakeCheck {
    boolean acceptHandshake(MemberIdentity expected, long senderHistoryId);
  }

  interface RequestHandler {
    byte[] handleRequest(Frame request) throws IOException;
  }

  private final ServerSocket serverSocket = new ServerSocket();
  private final HandshakeCheck handshakeCheck;
  private final LongSupplier historyId;
  private final ClusterIdentity cluster;
  private final @Nullable NodeTls tls;
  private final Set<PeerSocket> openSockets = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Thread acceptor;
  private final AtomicBoolean hasLoggedMismatch = new AtomicBoolean();

  PeerListener(
      Address address,
      ClusterIdentity cluster,
      @Nullable NodeTls tls,
      LongSupplier historyId,
      HandshakeCheck handshakeCheck)
      throws IOException {
    this.cluster = cluster;
    this.tls = tls;
    this.historyId = historyId;
    this.handshakeCheck = handshakeCheck;
    try {
      serverSocket.setReuseAddress(true);
      serverSocket.bind(new InetSocketAddress(address.host(), address.port()));
    } catch (IOException failure) {
      serverSocket.close();
      throw new IOException(
          "cannot listen on Raft address " + address + ": " + failure.getMessage(), failure);
    }
  }

  InetSocketAddress getLocalAddress() {
    return (InetSocketAddress) serverSocket.getLocalSocketAddress();
  }

  void start(RequestHandler handler) {
    acceptor =
        Thread.ofPlatform().daemon().name("raft-accept").start(() -> acceptConnections(handler));
  }

  void close() throws IOException {
    serverSocket.close();
    // The port stays bound until the blocked accept has returned.
    Thread started = acceptor;
    try {
      if (started != null) {
        started.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    openSockets.forEach(PeerSocket::close);
  }

  private void acceptConnections(RequestHandler handler) {
    while (!serverSocket.isClosed()) {
      try {
        Socket socket = serverSocket.accept();
        PeerSocket peerSocket = new PeerSocket(socket, cluster, historyId);
        openSockets.add(peerSocket);
        Thread.ofPlatform()
            .daemon()
            .name("raft-serve")
            .start(() -> serveConnection(peerSocket, handler));
      } catch (IOException failure) {
        LOGGER.debug("cannot accept a Raft connection", failure);
        // Without a free file descriptor, the next call would fail at once.
        LockSupport.parkNanos(ACCEPT_RETRY_NANOS);
      }
    }
  }

  private void serveConnection(PeerSocket socket, RequestHandler handler) {
    try (socket) {
      if (tls != null) {
        socket.startTls(tls, false, HANDSHAKE_TIMEOUT_MILLIS);
      }
      Frame handshake = socket.readFrame(HANDSHAKE_TIMEOUT_MILLIS);
      MemberIdentity expected = PeerSocket.decodeHandshake(handshake.body());
      if (expected == null || !handshakeCheck.acceptHandshake(expected, handshake.historyId())) {
        if (!hasLoggedMismatch.getAndSet(true)) {
          LOGGER.warn(
              "refused a Raft connection from another cluster, version or member list; it expected {}",
              expected);
        }
        return;
      }
      while (!serverSocket.isClosed()) {
        Frame response = createResponse(socket.readFrame(IDLE_TIMEOUT_MILLIS), handler);
        socket.writeFrame(response.kind(), response.body());
      }
    } catch (IOException | RuntimeException failure) {
      LOGGER.debug("a Raft connection closed", failure);
    } finally {
      openSockets.remove(socket);
    }
  }

  private Frame createResponse(Frame request, RequestHandler handler) {
    try {
      return new Frame(FrameKind.RESPONSE, historyId.getAsLong(), handler.handleRequest(request));
    } catch (IOException | RuntimeException failure) {
      return new Frame(
          FrameKind.ERROR,
          historyId.getAsLong(),
          failure.toString().getBytes(StandardCharsets.UTF_8));
    }
  }
}
