package io.termflow.frontend.wire;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.limits.Limits;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * Reads the frames that a PostgreSQL client sends. An I/O error or a broken frame, after which the
 * stream cannot be resynchronized, is a {@link FatalException}.
 */
final class MessageReader {
  private static final int BUFFER_BYTES = 16 << 10;

  private final InputStream input;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int position;
  private int end;
  private int remainingBytes;
  private long receiveCount;

  MessageReader(InputStream input) {
    this.input = input;
  }

  /** Reads a message of the startup phase, which has no type byte. */
  MessageBody readStartupMessage() {
    readLength(Limits.MAX_STARTUP_BYTES);
    return readBody();
  }

  /** Reads a client's response during authentication, which has the startup phase's size limit. */
  MessageBody readAuthenticationMessage() {
    int type = readByte();
    if (type != 'p') {
      throw new FatalException(
          SqlState.PROTOCOL_VIOLATION, "expected a SASL response, got message type " + type);
    }
    return readStartupMessage();
  }

  /** Skips the rest of the current message, and returns the type of the next one. */
  char readMessageType() {
    skipBody();
    char type = (char) readByte();
    readLength(Integer.MAX_VALUE);
    return type;
  }

  /**
   * Waits for the next message, and returns whether it is a Sync, or a Flush that was received with
   * a following Sync.
   */
  boolean isSyncNext() {
    skipBody();
    fillBuffer();
    int afterFlush = position + 1 + Integer.BYTES;
    return buffer[position] == 'S'
        || (buffer[position] == 'H' && afterFlush < end && buffer[afterFlush] == 'S');
  }

  /**
   * Reads ahead without consuming a message, until the stream ends or the buffer is full. The
   * reader remains usable after a socket timeout.
   */
  void bufferRemainingInput() throws IOException {
    System.arraycopy(buffer, position, buffer, 0, end - position);
    end -= position;
    position = 0;
    while (end < buffer.length) {
      int length = input.read(buffer, end, buffer.length - end);
      if (length < 0) {
        return;
      }
      receiveCount++;
      end += length;
    }
  }

  private void skipBody() {
    while (remainingBytes > 0) {
      fillBuffer();
      int byteCount = Math.min(remainingBytes, end - position);
      position += byteCount;
      remainingBytes -= byteCount;
    }
  }

  long getReceiveCount() {
    return receiveCount;
  }

  /** Returns the unread length of the current message. */
  int getRemainingBytes() {
    return remainingBytes;
  }

  /** Returns whether more than the current message was already received. */
  boolean hasBufferedMessage() {
    return end - position > remainingBytes;
  }

  boolean isParseOrBindBuffered() {
    return hasBufferedMessage()
        && (buffer[position + remainingBytes] == 'P' || buffer[position + remainingBytes] == 'B');
  }

  /** Reads the whole body. An oversized one is refused, and skipped by the next read. */
  MessageBody readBody() {
    if (remainingBytes > Limits.MAX_MESSAGE_BYTES) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "message of "
              + remainingBytes
              + " bytes exceeds the limit of "
              + Limits.MAX_MESSAGE_BYTES
              + " bytes");
    }
    // The array grows with the bytes received, so a declared length alone allocates little.
    byte[] body = new byte[Math.min(remainingBytes, BUFFER_BYTES)];
    int length = 0;
    while (remainingBytes > 0) {
      if (length == body.length) {
        body = Arrays.copyOf(body, length + Math.min(remainingBytes, length));
      }
      length += readBodyBytes(body, length, body.length - length);
    }
    return new MessageBody(body);
  }

  /** Reads up to {@code maxLength} bytes of the current body; returns 0 at its end. */
  int readBodyBytes(byte[] target, int offset, int maxLength) {
    int length = Math.min(maxLength, remainingBytes);
    if (length == 0) {
      return 0;
    }
    if (position == end && length >= BUFFER_BYTES) {
      length = readInput(target, offset, length);
    } else {
      fillBuffer();
      length = Math.min(length, end - position);
      System.arraycopy(buffer, position, target, offset, length);
      position += length;
    }
    remainingBytes -= length;
    return length;
  }

  private void readLength(int maxLength) {
    int length = readByte() << 24 | readByte() << 16 | readByte() << 8 | readByte();
    if (length < Integer.BYTES || length > maxLength) {
      throw new FatalException(SqlState.PROTOCOL_VIOLATION, "invalid message length " + length);
    }
    remainingBytes = length - Integer.BYTES;
  }

  private int readByte() {
    fillBuffer();
    return buffer[position++] & 0xFF;
  }

  private void fillBuffer() {
    if (position == end) {
      end = readInput(buffer, 0, buffer.length);
      position = 0;
    }
  }

  private int readInput(byte[] target, int offset, int maxLength) {
    receiveCount++;
    try {
      int length = input.read(target, offset, maxLength);
      if (length < 0) {
        throw new EOFException("the client closed the connection");
      }
      return length;
    } catch (IOException failure) {
      throw new FatalException(
          SqlState.CONNECTION_FAILURE,
          "could not receive data from client: " + failure.getMessage());
    }
  }
}
