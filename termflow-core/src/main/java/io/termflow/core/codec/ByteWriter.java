package io.termflow.core.codec;

import io.termflow.core.batch.ShortBytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.BufferOverflowException;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing little-endian output buffer. */
public final class ByteWriter {
  static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int MAX_REUSED_BYTES = 64 << 10;

  private final int maxLength;
  private byte[] buffer;
  private int length;

  public ByteWriter(int capacity) {
    this(capacity, Integer.MAX_VALUE);
  }

  /** Throws {@link BufferOverflowException} instead of growing for more than {@code maxLength}. */
  public ByteWriter(int capacity, int maxLength) {
    this.maxLength = maxLength;
    buffer = new byte[capacity];
  }

  /** Returns the backing array, which the next write may replace. */
  public byte[] getBuffer() {
    return buffer;
  }

  public int getLength() {
    return length;
  }

  /** Returns an empty writer for the next value: this one, unless a large value has grown it. */
  public ByteWriter reuseIfSmall() {
    length = 0;
    return buffer.length <= MAX_REUSED_BYTES ? this : new ByteWriter(256, maxLength);
  }

  public void truncate(int newLength) {
    length = newLength;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, length);
  }

  /** Extends the output by {@code byteCount} unspecified bytes, and returns their position. */
  public int reserveBytes(int byteCount) {
    int position = length;
    length = Math.addExact(length, byteCount);
    if (length > buffer.length) {
      if (length > maxLength) {
        throw new BufferOverflowException();
      }
      // Without a margin, the few bytes after a large value would double the buffer.
      int marginBytes = Math.min(length / 64, Integer.MAX_VALUE - length);
      buffer = Arrays.copyOf(buffer, Math.max(length + marginBytes, buffer.length * 2));
    }
    return position;
  }

  public void writeByte(int value) {
    int position = reserveBytes(1);
    buffer[position] = (byte) value;
  }

  public void writeInt(int value) {
    setInt(reserveBytes(Integer.BYTES), value);
  }

  public void setInt(int position, int value) {
    INTS.set(buffer, position, value);
  }

  public void writeLong(long value) {
    int position = reserveBytes(Long.BYTES);
    LONGS.set(buffer, position, value);
  }

  /** Writes a signed value in 1 to 10 bytes (zigzag LEB128). */
  public void writeVarLong(long value) {
    long remaining = (value << 1) ^ (value >> 63);
    int byteCount = (Long.SIZE + 6 - Long.numberOfLeadingZeros(remaining | 1)) / 7;
    int position = reserveBytes(byteCount);
    for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
      buffer[position++] = (byte) (remaining | 0x80);
    }
    buffer[position] = (byte) remaining;
  }

  public void writeRaw(byte[] source, int start, int byteCount) {
    int position = reserveBytes(byteCount);
    ShortBytes.copyBytes(source, start, buffer, position, byteCount);
  }

  /** Writes the length and then the bytes. */
  public void writeBytes(byte[] source) {
    writeVarLong(source.length);
    writeRaw(source, 0, source.length);
  }
}
