package io.termflow.dataflow.state;

import java.util.List;

/**
 * The chunks that an epoch appends to its task's checkpoint chain; none if no state changed.
 *
 * <p>Besides the changed entries, deltas rewrite unchanged ones in a rolling sweep. A completed
 * sweep makes all chunks before its start obsolete, so a chain stays a small multiple of the live
 * state and nothing has to merge it.
 *
 * @param chainLength how many of the latest chunks, restored and new ones included, a restore needs
 */
public record StateDelta(List<Chunk> chunks, long chainLength) {
  /**
   * Encoded state changes, usually of at most 256 KiB.
   *
   * @param isResult whether this chunk is needed to load only the result
   */
  public record Chunk(boolean isResult, byte[] bytes) {}

  public long countBytes() {
    long byteCount = 0;
    for (Chunk chunk : chunks) {
      byteCount += chunk.bytes().length;
    }
    return byteCount;
  }
}
