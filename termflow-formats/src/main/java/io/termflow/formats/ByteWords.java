package io.termflow.formats;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Examines text eight bytes at a time, which avoids a mispredicted branch at the end of each field.
 * The first byte of a word is its lowest.
 */
final class ByteWords {
  /** A byte times this is the word that repeats the byte. */
  static final long ONES = 0x0101010101010101L;

  private static final long LOW_BITS = 0x7F * ONES;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ByteWords() {}

  static long readWord(byte[] data, int start) {
    return (long) LONGS.get(data, start);
  }

  /**
   * Returns the high bit of each byte whose unsigned value is below {@code limit}, which is at most
   * 128.
   */
  static long findBytesBelow(long word, int limit) {
    return ~(((word & LOW_BITS) + (0x80 - limit) * ONES) | word | LOW_BITS);
  }

  /** Returns the high bit of each byte that is not an ASCII digit. */
  static long findNonDigits(long word) {
    return findBytesBelow(word ^ ('0' * ONES), 10) ^ ~LOW_BITS;
  }

  /** Returns the index of the first byte that {@code matches} marks, or 8. */
  static int getFirstMatch(long matches) {
    return Long.numberOfTrailingZeros(matches) >>> 3;
  }
}
