package io.termflow.core.batch;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Little-endian word access to byte strings. For a string of up to two words, this is several times
 * faster than a call of the JDK's copy and comparison routines.
 */
public final class ShortBytes {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private ShortBytes() {}

  public static long getLong(byte[] data, int position) {
    return (long) LONGS.get(data, position);
  }

  public static void setLong(byte[] data, int position, long word) {
    LONGS.set(data, position, word);
  }

  public static int getInt(byte[] data, int position) {
    return (int) INTS.get(data, position);
  }

  public static void setInt(byte[] data, int position, int word) {
    INTS.set(data, position, word);
  }

  /** Returns the first {@code min(length, 8)} bytes from {@code start}, padded with zeros. */
  public static long getFirstWord(byte[] data, int start, int length) {
    if (start > data.length - Long.BYTES) {
      return readBytes(data, start, length);
    }
    return getLong(data, start) & getMask(length);
  }

  /** Returns the mask of a word's first {@code length} bytes, of which there are 0 to 8 at most. */
  static long getMask(int length) {
    int halfBitCount = 4 * Math.max(0, Math.min(length, Long.BYTES));
    return ~(-1L << halfBitCount << halfBitCount);
  }

  public static boolean areEqual(byte[] left, int leftStart, byte[] right, int start, int length) {
    if (length > 2 * Long.BYTES) {
      return Arrays.equals(left, leftStart, leftStart + length, right, start, start + length);
    }
    int last = length - Long.BYTES;
    return getFirstWord(left, leftStart, length) == getFirstWord(right, start, length)
        && (last <= 0 || getLong(left, leftStart + last) == getLong(right, start + last));
  }

  /** Copies between different arrays, and may overwrite up to 16 bytes after the copy. */
  public static void copyBytes(byte[] source, int start, byte[] target, int position, int length) {
    if (length > 2 * Long.BYTES
        || start > source.length - 2 * Long.BYTES
        || position > target.length - 2 * Long.BYTES) {
      System.arraycopy(source, start, target, position, length);
    } else {
      setLong(target, position, getLong(source, start));
      setLong(target, position + Long.BYTES, getLong(source, start + Long.BYTES));
    }
  }

  private static long readBytes(byte[] data, int start, int length) {
    long word = 0;
    for (int index = length - 1; index >= 0; index--) {
      word = word << Byte.SIZE | (data[start + index] & 0xFF);
    }
    return word;
  }
}
