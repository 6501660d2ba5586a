package io.termflow.consensus;

import io.termflow.core.TermflowException;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.RecordCodec;
import io.termflow.protocol.model.PeerIdentity;
import io.termflow.protocol.runtime.ClusterIdentity;
import io.termflow.protocol.runtime.IdentityExchange;
import io.termflow.transport.NodeTls;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A blocking stream of frames between two members; each request frame has one response frame. A
 * flag in a frame's kind marks the sender's identity before the body; see {@link IdentityExchange}.
 * Another marks the id of the sender's {@link GroupHistory}, unless that is 0.
 */
final class PeerSocket implements AutoCloseable {
  private static final int PROTOCOL_VERSION = 4;
  private static final int IDENTITY_FLAG = 0x40;
  private static final int HISTORY_FLAG = 0x20;
  private static final int MAX_FRAME_BYTES = 16 << 20;

  /** Encoded by ordinal. */
  @SuppressWarnings("EnumOrdinal")
  enum FrameKind {
    HANDSHAKE,
    PROBE,
    REQUEST_VOTE,
    APPEND_ENTRIES,
    INSTALL_SNAPSHOT,
    RESPONSE,
    ERROR,
    REPLICATION_RECORD;

    int getCode() {
      return ordinal();
    }

    static FrameKind fromCode(int code) throws IOException {
      if (code >= values().length) {
        throw new IOException("unknown frame kind " + code);
      }
      return values()[code];
    }
  }

  record Frame(FrameKind kind, long historyId, byte[] body) {}

  private final Socket socket;
  private final ClusterIdentity cluster;
  private final IdentityExchange identities;
  private final LongSupplier historyId;
  private DataInputStream input;
  private DataOutputStream output;

  PeerSocket(Socket socket, ClusterIdentity cluster, LongSupplier historyId) throws IOException {
    this.historyId = historyId;
    this.cluster = cluster;
    identities = new IdentityExchange(cluster);
    this.socket = socket;
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  /**
   * Switches to mutual TLS before the first frame. {@link #close} still closes the plain socket,
   * which never blocks.
   */
  void startTls(NodeTls tls, boolean isClient, int timeoutMillis) throws IOException {
    socket.setSoTimeout(timeoutMillis);
    Socket secured = tls.secureSocket(socket, isClient);
    input = new DataInputStream(new BufferedInputStream(secured.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(secured.getOutputStream()));
  }

  /** Returns the first frame's body, which names the member that the client expects to reach. */
  static byte[] encodeHandshake(MemberIdentity receiver) {
    ByteWriter output = new ByteWriter(256);
    output.writeByte(PROTOCOL_VERSION);
    RecordCodec.write(output, MemberIdentity.class, receiver);
    return output.toByteArray();
  }

  /** Returns null for another protocol version. */
  static @Nullable MemberIdentity decodeHandshake(byte[] body) {
    ByteReader input = new ByteReader(body);
    return body.length > 0 && input.readByte() == PROTOCOL_VERSION
        ? RecordCodec.read(input, MemberIdentity.class)
        : null;
  }

  void writeFrame(FrameKind kind, byte[] body) throws IOException {
    PeerIdentity identity = identities.findUnsentIdentity();
    long senderHistoryId = historyId.getAsLong();
    output.writeByte(
        kind.getCode()
            | (identity == null ? 0 : IDENTITY_FLAG)
            | (senderHistoryId == 0 ? 0 : HISTORY_FLAG));
    if (identity != null) {
      writeBytes(RecordCodec.encode(PeerIdentity.class, identity));
      identities.recordSent(identity);
    }
    if (senderHistoryId != 0) {
      output.writeLong(senderHistoryId);
    }
    writeBytes(body);
    output.flush();
  }

  Frame readFrame(int timeoutMillis) throws IOException {
    socket.setSoTimeout(timeoutMillis);
    int code = input.readUnsignedByte();
    FrameKind kind = FrameKind.fromCode(code & ~(IDENTITY_FLAG | HISTORY_FLAG));
    try {
      if ((code & IDENTITY_FLAG) != 0) {
        identities.recordPeer(RecordCodec.decode(PeerIdentity.class, readBytes()));
      }
      identities.checkPeer();
    } catch (TermflowException refusal) {
      cluster.logRefusal("Raft peer " + socket.getRemoteSocketAddress(), refusal.getMessage());
      // The peer finds the same conflict in this frame's identity, and logs it.
      writeFrame(FrameKind.ERROR, refusal.getMessage().getBytes(StandardCharsets.UTF_8));
      throw new IOException(refusal.getMessage(), refusal);
    }
    return new Frame(kind, (code & HISTORY_FLAG) == 0 ? 0 : input.readLong(), readBytes());
  }

  private void writeBytes(byte[] bytes) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  private byte[] readBytes() throws IOException {
    int byteCount = input.readInt();
    if (byteCount < 0 || byteCount > MAX_FRAME_BYTES) {
      throw new IOException(
          "frame length " + byteCount + " is not between 0 and " + MAX_FRAME_BYTES);
    }
    byte[] body = new byte[byteCount];
    input.readFully(body);
    return body;
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException ignored) {
      // The socket is unusable either way.
    }
  }
}
