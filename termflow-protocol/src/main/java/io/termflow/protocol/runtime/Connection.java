package io.termflow.protocol.runtime;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.PeerIdentity;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An ordered message stream between two nodes, used on its event loop. A message is lost only if
 * the connection closes, and then all later ones are lost too. A message is at most 256 MiB.
 *
 * <p>A connection closes itself about 2 s after the peer's machine stops acknowledging its data.
 */
public interface Connection {
  /** Receives what the peer sends. */
  interface Handler {
    /** For connections on which the peer sends only responses. */
    Handler NONE = new Handler() {};

    default void handleMessage(Connection connection, Message message) {}

    /** A thrown {@link TermflowException} or a failed future fails the peer's call. */
    default CompletableFuture<? extends Message> handleRequest(
        Connection connection, Request<?> request) {
      throw new TermflowException(
          SqlState.PROTOCOL_VIOLATION, "unexpected request " + request.getClass().getSimpleName());
    }

    /** Called once, also after a failure to connect, and never from within another call. */
    default void handleClose(Connection connection) {}
  }

  /** Does nothing on a closed connection. */
  void send(Message message);

  /**
   * Sends a request. The future fails with the peer's error, or with {@code CONNECTION_FAILURE} if
   * the connection closes or {@code timeoutMillis} pass; the request may then have taken effect. It
   * also fails if the request is too large, or needs an inactive feature version.
   */
  <R extends Message> CompletableFuture<R> call(Request<R> request, long timeoutMillis);

  /**
   * Asks the peer to stop working on {@code call}, a result of {@link #call} that may have timed
   * out. The peer fails its handler's future with {@code QUERY_CANCELED}, so that future must not
   * be shared between requests. The call still completes, with that error or with the response.
   */
  default void cancelCall(CompletableFuture<?> call) {}

  static TermflowException createCancellationError() {
    return new TermflowException(SqlState.QUERY_CANCELED, "the caller has canceled the request");
  }

  /**
   * Moves this connection's system calls to {@code socketLoop}, a loop of the same node, unless
   * they have been moved. Callbacks stay on the connection's loop, and received messages wait up to
   * {@code delayMillis}, which is the same for all connections of a socket loop, for others to
   * share the thread handoff.
   */
  default void moveSocket(EventLoop socketLoop, long delayMillis) {}

  /**
   * Keeps this end open through a partition. It is for a session, whose close means that the node
   * is dead, and whose heartbeats detect a partition instead.
   */
  default void disableStallDetection() {}

  /** Returns the memory of the sent messages that the operating system has not accepted yet. */
  default long getUnsentBytes() {
    return 0;
  }

  /** Returns true if the peer's machine is known to have accepted the connection. */
  default boolean isEstablished() {
    return false;
  }

  /** Returns what the peer has last stated, or null before its first frame. */
  default @Nullable PeerIdentity getPeer() {
    return null;
  }

  /**
   * Closes the connection before it handles a frame of any node but {@code nodeId}. An outdated DNS
   * record or a reused IP address can lead to another node, which may have executed the requests.
   */
  default void expectPeer(String nodeId) {}

  /** Makes this node a member of the peer's cluster, now or once the peer states a cluster id. */
  default void joinPeerCluster() {}

  /** Returns the reason if the connection was closed because the two identities conflict. */
  default @Nullable String getIdentityConflict() {
    return null;
  }

  boolean isOpen();

  void close();
}
