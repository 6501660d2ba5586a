package io.termflow.core.batch;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Hash functions. They assign stored state to tasks, so they are part of the disk format. */
public final class Hashing {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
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
      hash = combineHash(hash, (long) LONGS.get(data, position));
    }
    long tail = 1;
    for (; position < end; position++) {
      tail = tail << 8 | (data[position] & 0xFF);
    }
    return combineHash(hash, tail);
  }
}
