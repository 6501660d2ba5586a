package io.termflow.core.batch;

/** Hash functions. They assign stored state to tasks, so they are part of the disk format. */
public final class Hashing {

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private Hashing() {}

  /** Combines {@code hash} with one more value. */
  public static long combineHash(long hash, long value) {
    long mixed = (hash ^ value) * MULTIPLIER;
    mixed = (mixed ^ (mixed >>> 32)) * MULTIPLIER;
    return mixed ^ (mixed >>> 29);
  }

  public static long hashBytes(byte[] data, int start, int end) {
    long hash = (long) end - start;
    int position = start;
    for (; position + Long.BYTES <= end; position += Long.BYTES) {
      hash = combineHash(hash, ShortBytes.getLong(data, position));
    }
    return combineLastBytes(
        hash, ShortBytes.getFirstWord(data, position, end - position), end - position);
  }

  /** Combines {@code hash} with the 0 to 7 bytes of {@code word} in big-endian order, after a 1. */
  static long combineLastBytes(long hash, long word, int length) {
    return combineHash(hash, Long.rotateLeft(Long.reverseBytes(word) | 1, Byte.SIZE * length));
  }
}
