package io.termflow.core.batch;

import java.util.Arrays;

/** Immutable byte strings; entry {@code i} is {@code data[offsets[i]..offsets[i + 1])}. */
public record BytesDictionary(byte[] data, int[] offsets, int entryCount) {
  public int getStart(int code) {
    return offsets[code];
  }

  public int getEnd(int code) {
    return offsets[code + 1];
  }

  public byte[] copyEntry(int code) {
    return Arrays.copyOfRange(data, offsets[code], offsets[code + 1]);
  }

  public long hashEntry(int code) {
    return Hashing.hashBytes(data, offsets[code], offsets[code + 1]);
  }
}
