package io.termflow.frontend.wire;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The fields of one received message. Reading past its end is a protocol violation. */
final class MessageBody {
  private final ByteBuffer buffer;

  MessageBody(byte[] bytes) {
    this.buffer = ByteBuffer.wrap(bytes);
  }

  int readByte() {
    checkRemaining(1);
    return buffer.get() & 0xFF;
  }

  int readUnsignedShort() {
    checkRemaining(Short.BYTES);
    return buffer.getChar();
  }

  int readInt() {
    checkRemaining(Integer.BYTES);
    return buffer.getInt();
  }

  /** Reads a length and that many bytes; null for the length -1. */
  byte @Nullable [] readValue() {
    int length = readInt();
    if (length == -1) {
      return null;
    }
    checkRemaining(length);
    byte[] value = new byte[length];
    buffer.get(value);
    return value;
  }

  /** Reads zero-terminated UTF-8. */
  String readString() {
    int start = buffer.position();
    int length = 0;
    int allBits = 0;
    for (int next = readByte(); next != 0; next = readByte()) {
      allBits |= next;
      length++;
    }
    if (allBits < 0x80) {
      return new String(buffer.array(), start, length, StandardCharsets.US_ASCII);
    }
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(buffer.slice(start, length)).toString();
    } catch (CharacterCodingException failure) {
      throw new TermflowException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "invalid byte sequence for encoding \"UTF8\"",
          failure);
    }
  }

  /** Reads the rest of the message as UTF-8 without a terminator. */
  String readRemainingText() {
    return StandardCharsets.UTF_8.decode(buffer).toString();
  }

  private void checkRemaining(int byteCount) {
    if (byteCount < 0 || byteCount > buffer.remaining()) {
      throw new TermflowException(
          SqlState.PROTOCOL_VIOLATION,
          "message has "
              + buffer.remaining()
              + " bytes left for a field of "
              + byteCount
              + " bytes");
    }
  }
}
