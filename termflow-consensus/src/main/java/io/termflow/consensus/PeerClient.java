package io.termflow.consensus;

import io.termflow.consensus.PeerSocket.Frame;
import io.termflow.consensus.PeerSocket.FrameKind;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.ClusterIdentity;
import io.termflow.transport.NodeTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Blocking, interruptible calls to one peer. Concurrent calls use separate connections. */
final class PeerClient {
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final int TLS_TIMEOUT_MILLIS = 2000;

  private final Address address;
  private final Supplier<MemberIdentity> receiver;
  private final ClusterIdentity cluster;
  private final LongSupplier historyId;
  private final @Nullable NodeTls tls;
  private final Deque<PeerSocket> idleSockets = new ConcurrentLinkedDeque<>();
  private final Set<PeerSocket> openSockets = ConcurrentHashMap.newKeySet();

  PeerClient(
      GroupLayout layout,
      ClusterIdentity cluster,
      LongSupplier historyId,
      Address nodeAddress,
      Supplier<MemberIdentity> receiver) {
    address = GroupLayout.toRaftAddress(nodeAddress);
    this.cluster = cluster;
    this.historyId = historyId;
    tls = layout.tls();
    this.receiver = receiver;
  }

  /** The request must be idempotent: it is repeated if an idle connection turns out closed. */
  Frame sendRequest(FrameKind kind, byte[] body, int timeoutMillis) throws IOException {
    Frame response;
    try {
      response = exchangeWithRetry(kind, body, timeoutMillis);
    } catch (SocketTimeoutException timeout) {
      // Ratis treats an InterruptedIOException, which this is, as a request to stop.
      throw new IOException(
          "no response from " + address + " within " + timeoutMillis + " ms", timeout);
    }
    if (response.kind() != FrameKind.RESPONSE) {
      throw new IOException(address + ": " + new String(response.body(), StandardCharsets.UTF_8));
    }
    return response;
  }

  /** Fails all calls in progress, including those blocked in a write, which has no timeout. */
  void closeConnections() {
    idleSockets.clear();
    openSockets.forEach(this::closeSocket);
  }

  private Frame exchangeWithRetry(FrameKind kind, byte[] body, int timeoutMillis)
      throws IOException {
    for (PeerSocket socket; (socket = idleSockets.pollFirst()) != null; ) {
      try {
        return exchangeFrames(socket, kind, body, timeoutMillis);
      } catch (IOException failure) {
        if (failure instanceof SocketTimeoutException || Thread.currentThread().isInterrupted()) {
          throw failure;
        }
      }
    }
    return exchangeFrames(openSocket(), kind, body, timeoutMillis);
  }

  private Frame exchangeFrames(PeerSocket socket, FrameKind kind, byte[] body, int timeoutMillis)
      throws IOException {
    try {
      socket.writeFrame(kind, body);
      Frame response = socket.readFrame(timeoutMillis);
      idleSockets.addFirst(socket);
      return response;
    } catch (IOException failure) {
      closeSocket(socket);
      throw failure;
    }
  }

  private PeerSocket openSocket() throws IOException {
    SocketChannel channel = SocketChannel.open();
    try {
      channel
          .socket()
          .connect(new InetSocketAddress(address.host(), address.port()), CONNECT_TIMEOUT_MILLIS);
      PeerSocket socket = new PeerSocket(channel.socket(), cluster, historyId);
      if (tls != null) {
        socket.startTls(tls, true, TLS_TIMEOUT_MILLIS);
      }
      socket.writeFrame(FrameKind.HANDSHAKE, PeerSocket.encodeHandshake(receiver.get()));
      openSockets.add(socket);
      return socket;
    } catch (IOException failure) {
      channel.close();
      throw failure;
    }
  }

  private void closeSocket(PeerSocket socket) {
    openSockets.remove(socket);
    socket.close();
  }
}
