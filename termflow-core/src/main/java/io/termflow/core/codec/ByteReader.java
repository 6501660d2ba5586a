package io.termflow.core.codec;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.Arrays;

/** Reads what a {@link ByteWriter} wrote. Reading past the end reports corrupt data. */
public final class ByteReader {
  private final byte[] buffer;
  private final int end;
  private int position;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int start, int end) {
    this.buffer = buffer;
    this.position = start;
    this.end = end;
  }

  public byte[] getBuffer() {
    return buffer;
  }

  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return end - position;
  }

  /** Advances by {@code byteCount} bytes, and returns their position in the buffer. */
  public int skipBytes(long byteCount) {
    if (byteCount < 0 || byteCount > end - position) {
      throw new TermflowException(
          SqlState.DATA_CORRUPTED,
          "encoded data needs " + byteCount + " bytes but has " + getRemaining());
    }
    int start = position;
    position += (int) byteCount;
    return start;
  }

  public int readByte() {
    return buffer[skipBytes(1)] & 0xFF;
  }

  public int readInt() {
    return (int) ByteWriter.INTS.get(buffer, skipBytes(Integer.BYTES));
  }

  public long readLong() {
    return (long) ByteWriter.LONGS.get(buffer, skipBytes(Long.BYTES));
  }

  public long readVarLong() {
    long encoded = 0;
    for (int shift = 0; ; shift += 7) {
      int next = readByte();
      encoded |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return (encoded >>> 1) ^ -(encoded & 1);
      }
    }
  }

  public int readVarInt() {
    return Math.toIntExact(readVarLong());
  }

  public byte[] readBytes() {
    int byteCount = readVarInt();
    int start = skipBytes(byteCount);
    return Arrays.copyOfRange(buffer, start, start + byteCount);
  }
}
