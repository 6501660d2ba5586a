package io.termflow.worker.checkpoint;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.state.StateDelta;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Compresses the chunks of one task, once for all of their copies. A stored chunk is either a
 * Zstandard frame or the plain chunk, whose format version differs from the frame's first byte.
 * Holders treat both as opaque. See journal/checkpoint-compression.md.
 */
public final class ChunkCompressor {
  private static final byte[] FRAME_MAGIC = {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD};
  private static final int LEVEL = 1;

  /** The fixed cost of a call exceeds the gain below this size. */
  private static final int MIN_CHUNK_BYTES = 2048;

  /** A larger chunk has a very wide row, and no budget counts a second copy of it. */
  private static final int MAX_CHUNK_BYTES = 2 << 20;

  /** State that does not shrink costs one attempt per this many chunks. */
  private static final int MAX_ATTEMPT_INTERVAL = 16;

  private int attemptInterval = 1;
  private int skippedChunkCount;

  /** Loads the native library, so that a worker without it fails at its start. */
  public static void loadLibrary() {
    Native.load();
  }

  List<StateDelta.Chunk> compressChunks(List<StateDelta.Chunk> chunks) {
    List<StateDelta.Chunk> stored = new ArrayList<>(chunks.size());
    for (StateDelta.Chunk chunk : chunks) {
      stored.add(new StateDelta.Chunk(chunk.isResult(), compressChunk(chunk.bytes())));
    }
    return stored;
  }

  private byte[] compressChunk(byte[] plain) {
    if (plain.length < MIN_CHUNK_BYTES
        || plain.length > MAX_CHUNK_BYTES
        || ++skippedChunkCount < attemptInterval) {
      return plain;
    }
    skippedChunkCount = 0;
    byte[] frame = Zstd.compress(plain, LEVEL);
    if (frame.length > plain.length - plain.length / 8) {
      attemptInterval = Math.min(MAX_ATTEMPT_INTERVAL, attemptInterval + 1);
      return plain;
    }
    attemptInterval = 1;
    return frame;
  }

  /** Returns the plain form of a {@code stored} chunk. */
  static byte[] decompressChunk(byte[] stored) {
    int magicLength = FRAME_MAGIC.length;
    if (stored.length < magicLength
        || !Arrays.equals(stored, 0, magicLength, FRAME_MAGIC, 0, magicLength)) {
      return stored;
    }
    try {
      return Zstd.decompress(
          stored, Math.clamp(Zstd.getFrameContentSize(stored), 0, MAX_CHUNK_BYTES));
    } catch (ZstdException failure) {
      throw new TermflowException(
          SqlState.DATA_CORRUPTED,
          "cannot decompress a checkpoint chunk of " + stored.length + " bytes",
          failure);
    }
  }
}
