package io.termflow.dataflow.value;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads and writes integers in network byte order. */
final class BigEndian {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private BigEndian() {}

  static long getLong(byte[] source, int start) {
    return (long) LONGS.get(source, start);
  }

  static int getInt(byte[] source, int start) {
    return (int) INTS.get(source, start);
  }

  static short getShort(byte[] source, int start) {
    return (short) (source[start] << 8 | (source[start + 1] & 0xFF));
  }

  static void setLong(byte[] target, int start, long value) {
    LONGS.set(target, start, value);
  }

  /** Appends the low {@code byteCount} bytes of {@code value}. */
  static void writeInteger(long value, int byteCount, ByteWriter output) {
    int start = output.reserveBytes(byteCount);
    for (int index = 0; index < byteCount; index++) {
      output.getBuffer()[start + index] = (byte) (value >> (8 * (byteCount - 1 - index)));
    }
  }

  /**
   * Reads a signed integer of the binary format of {@code type}, which has {@code byteCount} bytes.
   */
  static long readInteger(byte[] source, int start, int end, int byteCount, DataType type) {
    checkLength(end - start, byteCount, type);
    return switch (byteCount) {
      case 8 -> getLong(source, start);
      case 4 -> getInt(source, start);
      case 2 -> getShort(source, start);
      default -> source[start];
    };
  }

  static void checkLength(int length, int expectedLength, DataType type) {
    if (length != expectedLength) {
      throw new TermflowException(
          SqlState.INVALID_BINARY_REPRESENTATION,
          "incorrect binary data format for type "
              + type
              + ": "
              + length
              + " bytes, expected "
              + expectedLength);
    }
  }
}
