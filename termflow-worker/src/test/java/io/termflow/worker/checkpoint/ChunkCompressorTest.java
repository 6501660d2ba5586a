package io.termflow.worker.checkpoint;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.DiskFormat;
import io.termflow.dataflow.state.StateDelta;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkCompressorTest {
  private final ChunkCompressor compressor = new ChunkCompressor();
  private final Random random = new Random(1);

  private byte[] createChunk(int length, int alphabetSize) {
    byte[] chunk = new byte[length];
    for (int index = 1; index < length; index++) {
      chunk[index] = (byte) random.nextInt(alphabetSize);
    }
    chunk[0] = (byte) DiskFormat.CHECKPOINT_CHUNK.getVersion();
    return chunk;
  }

  private byte[] compressChunk(byte[] plain) {
    return compressor.compressChunks(List.of(new StateDelta.Chunk(true, plain))).getFirst().bytes();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 2047, 2048, 128 << 10, 2 << 20, (2 << 20) + 1})
  void restoresChunksOfEverySize(int length) {
    for (int alphabetSize : new int[] {1, 10, 256}) {
      byte[] plain = createChunk(length, alphabetSize);
      assertArrayEquals(plain, ChunkCompressor.decompressChunk(compressChunk(plain)));
    }
  }

  @Test
  void storesRandomBytesPlainAndResumesWhenChunksShrinkAgain() {
    for (int count = 0; count < 500; count++) {
      byte[] plain = createChunk(4096, 256);
      assertSame(plain, compressChunk(plain));
    }
    List<Integer> lengths =
        IntStream.range(0, 32).mapToObj(_ -> compressChunk(createChunk(4096, 4)).length).toList();
    assertTrue(lengths.subList(16, 32).stream().allMatch(length -> length < 2048), "" + lengths);
  }

  @Test
  void reportsATruncatedFrameAsCorruption() {
    byte[] frame = compressChunk(createChunk(4096, 4));
    for (int length : new int[] {4, 6, frame.length - 1}) {
      TermflowException error =
          assertThrows(
              TermflowException.class,
              () -> ChunkCompressor.decompressChunk(Arrays.copyOf(frame, length)));
      assertEquals(SqlState.DATA_CORRUPTED, error.getSqlState());
    }
  }
}
