package io.termflow.dataflow.state;

import io.termflow.core.batch.ShortBytes;
import io.termflow.dataflow.value.Numerics;

/**
 * Packs a byte string into a word that has bit 62 set and bit 63 clear. This suits any string of up
 * to 7 bytes, and any with the constant bytes of a positive {@link Numerics numeric} of 3 to 12
 * significant digits: {@code 3, 0x40, exponent, digits..., 0, 0, scale}.
 */
final class PackedBytes {
  static final long FLAG = 1L << 62;

  /** The result of {@link #packValue} for another string. */
  static final long NONE = 0;

  static final long NUMERIC_FLAG = 1L << 61;

  /** This bit is clear in a packed word that lacks {@link #NUMERIC_FLAG}. */
  static final long UNUSED_FLAG = 1L << 57;

  private static final int LENGTH_SHIFT = 58;
  private static final int SCALE_SHIFT = 53;
  private static final int EXPONENT_SHIFT = 48;
  private static final int FIELD_MASK = 0x1F;
  private static final int MAX_DIGIT_BYTES = 6;
  private static final int HEADER_LENGTH = 3;
  private static final int FRAME_LENGTH = 6;
  private static final int HEADER_BITS = 0x4003;

  private PackedBytes() {}

  static long packValue(byte[] data, int start, int length) {
    if (length < Long.BYTES) {
      return FLAG | (long) length << LENGTH_SHIFT | ShortBytes.getFirstWord(data, start, length);
    }
    return data[start] == (byte) HEADER_BITS ? packNumeric(data, start, length) : NONE;
  }

  static int getLength(long word) {
    return ((int) (word >>> LENGTH_SHIFT) & 7) + ((word & NUMERIC_FLAG) == 0 ? 0 : FRAME_LENGTH);
  }

  /** Overwrites up to 8 bytes after the value. */
  static void unpackValue(long word, byte[] target, int start) {
    if ((word & NUMERIC_FLAG) == 0) {
      ShortBytes.setLong(target, start, word);
      return;
    }
    int exponent = (int) (word >>> EXPONENT_SHIFT) & FIELD_MASK;
    int scale = (int) (word >>> SCALE_SHIFT) & FIELD_MASK;
    ShortBytes.setInt(target, start, HEADER_BITS | exponent << Short.SIZE);
    ShortBytes.setLong(target, start + HEADER_LENGTH, word);
    ShortBytes.setInt(target, start + getLength(word) - HEADER_LENGTH, scale << Short.SIZE);
  }

  private static long packNumeric(byte[] data, int start, int length) {
    long exponent = data[start + 2] & FIELD_MASK;
    long scale = data[start + length - 1] & FIELD_MASK;
    long header = ShortBytes.getInt(data, start) & 0xFF_FFFF;
    long trailer = ShortBytes.getInt(data, start + length - Integer.BYTES) >>> Byte.SIZE;
    if (length > FRAME_LENGTH + MAX_DIGIT_BYTES
        || header != (HEADER_BITS | exponent << Short.SIZE)
        || trailer != scale << Short.SIZE) {
      return NONE;
    }
    return NUMERIC_FLAG
        | scale << SCALE_SHIFT
        | exponent << EXPONENT_SHIFT
        | packValue(data, start + HEADER_LENGTH, length - FRAME_LENGTH);
  }
}
