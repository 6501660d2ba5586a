package io.termflow.frontend.backup;

import static io.termflow.core.codec.Checksums.computeChecksum;

import io.termflow.client.read.MemoryAccount;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.RecordCodec;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * The encoding of a backup. Each record is one frame: the big-endian length and CRC-32C of its
 * payload, followed by the payload.
 */
public final class BackupFormat {
  public static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_PAYLOAD_BYTES = 256 << 20;

  /** The first byte of each CopyData message of termflow.backup is the code of its type. */
  public enum MessageType {
    /** The rest is a frame to append. */
    FRAME('F'),
    /** The frames of a partition follow. */
    BEGIN_PARTITION('B'),
    /** The frames since {@link #BEGIN_PARTITION} must be discarded. */
    RESTART_PARTITION('R'),
    /** The rest is a line for the user, in UTF-8. */
    PROGRESS('P');

    private final char code;

    MessageType(char code) {
      this.code = code;
    }

    public int getCode() {
      return code;
    }

    public static MessageType fromCode(int code) {
      for (MessageType type : values()) {
        if (type.code == code) {
          return type;
        }
      }
      throw new TermflowException(
          SqlState.PROTOCOL_VIOLATION, "unknown backup message type " + code);
    }
  }

  private BackupFormat() {}

  public static byte[] encodeFrame(BackupRecord record) {
    byte[] payload = RecordCodec.encode(BackupRecord.class, record);
    if (payload.length > MAX_PAYLOAD_BYTES) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a backup record has "
              + payload.length
              + " bytes, and the limit is "
              + MAX_PAYLOAD_BYTES);
    }
    return ByteBuffer.allocate(HEADER_BYTES + payload.length)
        .putInt(payload.length)
        .putInt(computeChecksum(payload))
        .put(payload)
        .array();
  }

  /**
   * Returns the verified payload of the next frame. Fails with XX001 at the end of {@code input}.
   */
  public static byte[] readPayload(InputStream input) throws IOException {
    return readPayload(input, MemoryAccount.UNLIMITED);
  }

  /** Also reserves the payload's size in {@code memory}. */
  public static byte[] readPayload(InputStream input, MemoryAccount memory) throws IOException {
    ByteBuffer header = ByteBuffer.wrap(readFully(input, HEADER_BYTES));
    int length = header.getInt();
    if (length <= 0 || length > MAX_PAYLOAD_BYTES) {
      throw createCorruption("a frame has the invalid length " + length);
    }
    memory.reserveBytes(length);
    byte[] payload = readFully(input, length);
    if (computeChecksum(payload) != header.getInt()) {
      throw createCorruption("a frame does not match its checksum");
    }
    return payload;
  }

  public static TermflowException createCorruption(String reason) {
    return new TermflowException(SqlState.DATA_CORRUPTED, "the backup is corrupt: " + reason);
  }

  private static byte[] readFully(InputStream input, int length) throws IOException {
    byte[] bytes = new byte[length];
    if (input.readNBytes(bytes, 0, length) < length) {
      throw createCorruption("its data is truncated");
    }
    return bytes;
  }
}
