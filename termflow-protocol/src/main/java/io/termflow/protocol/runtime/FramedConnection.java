package io.termflow.protocol.runtime;

import io.termflow.core.Checks;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.FeatureVersion;
import io.termflow.core.codec.RecordCodec;
import io.termflow.core.codec.SchemaAnnotations;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.StatusMessage.GetProcessUsage;
import io.termflow.protocol.message.StatusMessage.ProcessUsage;
import io.termflow.protocol.model.PeerIdentity;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Messages, calls and errors over a stream of frames, which a subclass transports.
 *
 * <p>A frame is a kind byte, a call id and a {@link RecordCodec} payload. The first frame of the
 * connecting side has the version of this framing, and that node's identity. A flag in the kind of
 * another frame marks an identity before the payload; see {@link IdentityExchange}. A conflict
 * closes the connection, and both sides log it.
 */
public abstract class FramedConnection implements Connection {
  public static final int MAX_FRAME_BYTES = 256 << 20;

  /** Linux sends the third retransmission after 1.4 s, and the fourth after 3 s. */
  public static final int MAX_RETRANSMISSION_COUNT = 3;

  public static final long STALL_CHECK_INTERVAL_MILLIS = 1000;
  public static final String STALL_REASON = "the peer's machine acknowledges no data";

  private static final Logger LOGGER = LoggerFactory.getLogger(FramedConnection.class);
  private static final int PROTOCOL_VERSION = 4;
  private static final int HELLO = 0;
  private static final int MESSAGE = 1;
  private static final int REQUEST = 2;
  private static final int RESPONSE = 3;
  private static final int ERROR = 4;
  private static final int CANCEL = 5;
  private static final int IDENTITY_FLAG = 0x40;

  private record RemoteError(SqlState sqlState, String message) {}

  private static final class CallFuture extends CompletableFuture<Message> {
    final long callId;

    CallFuture(long callId) {
      this.callId = callId;
    }
  }

  private record PendingCall(
      CompletableFuture<Message> future, long deadlineMillis, long timeoutMillis) {}

  private final EventLoop loop;
  private final Handler handler;
  private final ClusterIdentity cluster;
  private final IdentityExchange identities;
  private final String peerName;
  private final Map<Long, PendingCall> pendingCalls = new LinkedHashMap<>();
  private final Map<Long, CompletableFuture<?>> pendingResponses = new HashMap<>();
  private long lastCallId;
  private EventLoop.@Nullable Timer expiryTimer;
  private long expiryMillis;
  private boolean isPeerAccepted;
  private boolean hasStallDetection = true;
  private @Nullable String closeReason;
  private @Nullable String identityConflict;

  protected FramedConnection(
      EventLoop loop, Handler handler, ClusterIdentity cluster, String peerName) {
    this.loop = loop;
    this.handler = handler;
    this.cluster = cluster;
    identities = new IdentityExchange(cluster);
    this.peerName = peerName;
  }

  /** Returns an empty buffer for {@link #transmitFrame}. */
  protected ByteWriter allocateFrame() {
    return new ByteWriter(256);
  }

  /** A transport without a process of its own reports no usage. */
  protected CompletableFuture<ProcessUsage> measureUsage() {
    return CompletableFuture.completedFuture(new ProcessUsage(0, 0, 0, 0, 0, Map.of()));
  }

  protected abstract void transmitFrame(ByteWriter frame);

  protected abstract void closeTransport();

  /** Must be the first call on the connecting side. */
  public final void sendHello() {
    isPeerAccepted = true;
    PeerIdentity identity = cluster.getIdentity();
    writeFrame(HELLO, PROTOCOL_VERSION, null, PeerIdentity.class, identity);
    identities.recordSent(identity);
  }

  @Override
  public final void send(Message message) {
    sendFrame(MESSAGE, 0, Message.class, message);
  }

  @Override
  @SuppressWarnings("unchecked")
  public final <R extends Message> CompletableFuture<R> call(
      Request<R> request, long timeoutMillis) {
    long callId = ++lastCallId;
    CompletableFuture<Message> future = new CallFuture(callId);
    try {
      sendFrame(REQUEST, callId, Message.class, (Message) request);
    } catch (TermflowException unencodable) {
      // A retry calls this from a timer, where an exception would stop the node.
      loop.execute(() -> future.completeExceptionally(unencodable));
      return (CompletableFuture<R>) future;
    }
    PendingCall call =
        new PendingCall(
            future, loop.getMonotonicMillis() + (isOpen() ? timeoutMillis : 0), timeoutMillis);
    pendingCalls.put(callId, call);
    scheduleExpiry(call.deadlineMillis());
    return (CompletableFuture<R>) future;
  }

  @Override
  public final void cancelCall(CompletableFuture<?> call) {
    sendFrame(CANCEL, ((CallFuture) call).callId, Message.class, Message.DONE);
  }

  @Override
  public final void disableStallDetection() {
    hasStallDetection = false;
  }

  public final boolean hasStallDetection() {
    return hasStallDetection;
  }

  @Override
  public final @Nullable PeerIdentity getPeer() {
    return identities.getPeer();
  }

  @Override
  public final void expectPeer(String nodeId) {
    identities.expectPeer(nodeId);
  }

  @Override
  public final void joinPeerCluster() {
    identities.followPeer();
    checkPeer();
  }

  @Override
  public final @Nullable String getIdentityConflict() {
    return identityConflict;
  }

  @Override
  public final boolean isOpen() {
    return closeReason == null;
  }

  @Override
  public final void close() {
    closeWithReason("closed by this node");
  }

  /** Closes the connection, if it is open, and fails its calls with {@code reason}. */
  public final void closeWithReason(String reason) {
    if (!isOpen()) {
      return;
    }
    closeReason = reason;
    closeTransport();
    loop.execute(
        () -> {
          for (long callId : List.copyOf(pendingCalls.keySet())) {
            failCall(callId, createFailure(reason));
          }
          handler.handleClose(this);
        });
  }

  /** Handles one frame; nothing refers to its bytes afterwards. */
  public final void receiveFrame(ByteReader frame) {
    if (!isOpen()) {
      return;
    }
    int kind;
    long callId;
    Object payload;
    try {
      kind = frame.readByte();
      callId = frame.readVarLong();
      payload = decodePayload(kind, callId, frame);
    } catch (RuntimeException malformed) {
      LOGGER.warn(
          "closing the connection with {}: malformed frame: {}", peerName, malformed.toString());
      closeWithReason("malformed frame");
      return;
    }
    if (payload == null) {
      return;
    }
    switch (kind & ~IDENTITY_FLAG) {
      case MESSAGE -> handler.handleMessage(this, (Message) payload);
      case REQUEST -> answerRequest(callId, (Request<?>) payload);
      case CANCEL -> cancelResponse(callId);
      case ERROR -> handleError(callId, (RemoteError) payload);
      default -> completeCall(callId, (Message) payload);
    }
  }

  /** Returns null for a greeting, and for a frame of a refused peer. */
  private @Nullable Object decodePayload(int kind, long callId, ByteReader frame) {
    if (!isPeerAccepted) {
      Checks.checkState(kind == HELLO, "the first frame is not a greeting");
      acceptPeer(callId, frame);
      return null;
    }
    if ((kind & IDENTITY_FLAG) != 0) {
      identities.recordPeer(RecordCodec.read(frame, PeerIdentity.class));
    }
    if (!checkPeer()) {
      return null;
    }
    return switch (kind & ~IDENTITY_FLAG) {
      case ERROR -> RecordCodec.read(frame, RemoteError.class);
      case REQUEST -> (Request<?>) RecordCodec.read(frame, Message.class);
      case MESSAGE, CANCEL, RESPONSE -> RecordCodec.read(frame, Message.class);
      default ->
          throw new TermflowException(SqlState.PROTOCOL_VIOLATION, "unknown frame kind " + kind);
    };
  }

  private void completeCall(long callId, Message response) {
    CompletableFuture<Message> future = removeCall(callId);
    if (future != null) {
      future.complete(response);
    }
  }

  private void acceptPeer(long protocolVersion, ByteReader hello) {
    if (protocolVersion == PROTOCOL_VERSION) {
      identities.recordPeer(RecordCodec.read(hello, PeerIdentity.class));
      isPeerAccepted = checkPeer();
    } else {
      refusePeer(
          new RemoteError(
              SqlState.CONNECTION_FAILURE,
              "node %s has protocol version %d, not %d; stop all nodes before this upgrade"
                  .formatted(cluster.getIdentity().nodeId(), PROTOCOL_VERSION, protocolVersion)));
    }
  }

  /** Returns false if it has closed the connection. */
  private boolean checkPeer() {
    try {
      identities.checkPeer();
      return true;
    } catch (TermflowException refusal) {
      refusePeer(new RemoteError(refusal.getSqlState(), refusal.getMessage()));
      return false;
    }
  }

  /** The frame has no identity, so that a peer with any protocol version can decode it. */
  private void refusePeer(RemoteError refusal) {
    writeFrame(ERROR, 0, null, RemoteError.class, refusal);
    closeAfterRefusal(refusal);
  }

  private void closeAfterRefusal(RemoteError refusal) {
    cluster.logRefusal(peerName, refusal.message());
    identityConflict = refusal.sqlState() == SqlState.CONFIG_FILE_ERROR ? refusal.message() : null;
    closeWithReason(refusal.message());
  }

  private void handleError(long callId, RemoteError error) {
    if (callId == 0) {
      closeAfterRefusal(error);
    } else {
      failCall(callId, new TermflowException(error.sqlState(), error.message()));
    }
  }

  private void answerRequest(long callId, Request<?> request) {
    CompletableFuture<? extends Message> response;
    try {
      response =
          switch (request) {
            case Message.Ping _ -> CompletableFuture.completedFuture(Message.DONE);
            case GetProcessUsage _ -> measureUsage();
            default -> handler.handleRequest(this, request);
          };
    } catch (TermflowException refusal) {
      response = CompletableFuture.failedFuture(refusal);
    }
    if (!response.isDone()) {
      pendingResponses.put(callId, response);
      var _ = response.whenComplete((_, _) -> pendingResponses.remove(callId));
    }
    loop.observe(
        response,
        result -> {
          try {
            sendFrame(RESPONSE, callId, Message.class, result);
          } catch (TermflowException unencodable) {
            sendError(callId, unencodable);
          }
        },
        failure -> sendError(callId, failure));
  }

  private void cancelResponse(long callId) {
    if (pendingResponses.get(callId) instanceof CompletableFuture<?> response) {
      response.completeExceptionally(Connection.createCancellationError());
    }
  }

  private void sendError(long callId, TermflowException failure) {
    if (failure.getSqlState() == SqlState.INTERNAL_ERROR) {
      LOGGER.error("a request from {} failed", peerName, failure);
    }
    // A SQLSTATE of an inactive feature version cannot be encoded.
    SqlState sqlState =
        FeatureVersion.isActive(SchemaAnnotations.getSinceVersion(failure.getSqlState()))
            ? failure.getSqlState()
            : SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE;
    sendFrame(ERROR, callId, RemoteError.class, new RemoteError(sqlState, failure.getMessage()));
  }

  private <T> void sendFrame(int kind, long callId, Class<T> type, T payload) {
    PeerIdentity identity = identities.findUnsentIdentity();
    writeFrame(kind, callId, identity, type, payload);
    if (identity != null) {
      identities.recordSent(identity);
    }
  }

  private <T> void writeFrame(
      int kind, long callId, @Nullable PeerIdentity identity, Class<T> type, T payload) {
    if (!isOpen()) {
      return;
    }
    ByteWriter frame = allocateFrame();
    frame.writeByte(identity == null ? kind : kind | IDENTITY_FLAG);
    frame.writeVarLong(callId);
    if (identity != null) {
      RecordCodec.write(frame, PeerIdentity.class, identity);
    }
    RecordCodec.write(frame, type, payload);
    if (frame.getLength() > MAX_FRAME_BYTES) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a message of " + frame.getLength() + " bytes exceeds the limit of " + MAX_FRAME_BYTES);
    }
    transmitFrame(frame);
  }

  private @Nullable CompletableFuture<Message> removeCall(long callId) {
    PendingCall call = pendingCalls.remove(callId);
    return call == null ? null : call.future();
  }

  /** One timer serves all calls and outlives them, because nearly all are answered in time. */
  private void scheduleExpiry(long deadlineMillis) {
    if (expiryTimer == null || deadlineMillis < expiryMillis) {
      if (expiryTimer != null) {
        expiryTimer.cancel();
      }
      expiryMillis = deadlineMillis;
      expiryTimer = loop.schedule(deadlineMillis - loop.getMonotonicMillis(), this::expireCalls);
    }
  }

  private void expireCalls() {
    expiryTimer = null;
    long nowMillis = loop.getMonotonicMillis();
    new LinkedHashMap<>(pendingCalls)
        .forEach(
            (callId, call) -> {
              if (call.deadlineMillis() > nowMillis) {
                scheduleExpiry(call.deadlineMillis());
              } else {
                failCall(
                    callId,
                    createFailure(
                        closeReason != null
                            ? closeReason
                            : "no response in " + call.timeoutMillis() + " ms"));
              }
            });
  }

  private void failCall(long callId, TermflowException failure) {
    CompletableFuture<Message> future = removeCall(callId);
    if (future != null) {
      future.completeExceptionally(failure);
    }
  }

  private TermflowException createFailure(String reason) {
    return new TermflowException(
        SqlState.CONNECTION_FAILURE, "connection with " + peerName + " failed: " + reason);
  }
}
