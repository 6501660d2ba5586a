package io.termflow.dataflow.state;

import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/**
 * Compresses checkpoint chunks with LZ4. A compressed chunk is a 0, the plain length and a block.
 */
final class ChunkCompression {
  /** Off by default; journal/checkpoint-compression.md has the measurements. */
  private static final boolean IS_ENABLED = Boolean.getBoolean("termflow.checkpoint.compression");

  private ChunkCompression() {}

  /** Returns {@code chunk} itself unless compression is on and makes it smaller. */
  static byte[] compressChunk(byte[] chunk) {
    if (!IS_ENABLED) {
      return chunk;
    }
    LZ4Compressor compressor = LZ4Factory.fastestInstance().fastCompressor();
    ByteWriter output = new ByteWriter(16 + compressor.maxCompressedLength(chunk.length));
    output.writeByte(0);
    output.writeVarLong(chunk.length);
    int length =
        output.getLength()
            + compressor.compress(chunk, 0, chunk.length, output.getBuffer(), output.getLength());
    return length < chunk.length ? Arrays.copyOf(output.getBuffer(), length) : chunk;
  }

  static byte[] decompressChunk(byte[] stored) {
    ByteReader input = new ByteReader(stored);
    if (input.readByte() != 0) {
      return stored;
    }
    int length = input.readVarInt();
    return LZ4Factory.fastestInstance()
        .safeDecompressor()
        .decompress(stored, stored.length - input.getRemaining(), input.getRemaining(), length);
  }
}
