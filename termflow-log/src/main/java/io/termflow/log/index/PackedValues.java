package io.termflow.log.index;

import io.termflow.core.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The values of a packed row. Each has a header, which is 0 for NULL and otherwise its length plus
 * 1 in unsigned LEB128, and then its bytes. Those of a long are its zigzag form in little-endian
 * order, without high zeros.
 */
final class PackedValues {
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private PackedValues() {}

  static void writeNull(ByteWriter output) {
    output.writeByte(0);
  }

  static void writeLong(ByteWriter output, long value) {
    long zigzag = (value << 1) ^ (value >> 63);
    int length = countSignificantBytes(zigzag);
    int position = output.reserveBytes(1 + Long.BYTES);
    output.getBuffer()[position] = (byte) (length + 1);
    LONGS.set(output.getBuffer(), position + 1, zigzag);
    output.truncate(position + 1 + length);
  }

  static void writeBytes(ByteWriter output, byte[] source, int start, int end) {
    int position = output.reserveBytes(countHeaderBytes(end - start));
    writeHeader(output.getBuffer(), position, end - start);
    output.writeRaw(source, start, end - start);
  }

  /** Returns the position after the header. */
  static int writeHeader(byte[] target, int position, int length) {
    int next = position;
    int remaining = length + 1;
    for (; remaining >= 0x80; remaining >>>= 7) {
      target[next++] = (byte) (remaining | 0x80);
    }
    target[next] = (byte) remaining;
    return next + 1;
  }

  /** Returns the length of the value at {@code position}, or -1 for NULL. */
  static int readLength(byte[] data, int position) {
    int header = data[position];
    if (header >= 0) {
      return header - 1;
    }
    header &= 0x7F;
    for (int shift = 7, next = position + 1; ; shift += 7, next++) {
      header |= (data[next] & 0x7F) << shift;
      if (data[next] >= 0) {
        return header - 1;
      }
    }
  }

  static int countHeaderBytes(int length) {
    return length < 0x7F ? 1 : (Integer.SIZE + 6 - Integer.numberOfLeadingZeros(length + 1)) / 7;
  }

  /** Returns the position after the value at {@code position}. */
  static int skipValue(byte[] data, int position) {
    int length = readLength(data, position);
    return position + countHeaderBytes(length) + Math.max(0, length);
  }

  /** {@code start} follows the header. */
  static long readLong(byte[] data, int start, int length) {
    long zigzag = 0;
    if (start + Long.BYTES <= data.length) {
      zigzag = (long) LONGS.get(data, start);
      zigzag &= length == Long.BYTES ? -1L : (1L << (Byte.SIZE * length)) - 1;
    } else {
      for (int index = length - 1; index >= 0; index--) {
        zigzag = (zigzag << Byte.SIZE) | (data[start + index] & 0xFF);
      }
    }
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  static int countSignificantBytes(long value) {
    return (Long.SIZE + 7 - Long.numberOfLeadingZeros(value)) >>> 3;
  }
}
