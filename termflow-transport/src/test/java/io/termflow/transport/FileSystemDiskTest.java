package io.termflow.transport;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.termflow.protocol.runtime.Disk;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSystemDiskTest {
  @Test
  void uncachedWritesOfAnyAlignmentReplaceCachedPages(@TempDir Path root) {
    byte[] bytes = new byte[5 << 20];
    new SplittableRandom(1).nextBytes(bytes);
    try (Disk.File file = new FileSystemDisk(root).openFile("file")) {
      int start = 0;
      for (int position : new int[] {2 * Disk.ALIGNMENT_BYTES, 0, 100}) {
        for (int length :
            new int[] {(4 << 20) + Disk.ALIGNMENT_BYTES, 1000, Disk.ALIGNMENT_BYTES}) {
          file.writeUncached(position, bytes, ++start, length);
          assertArrayEquals(
              Arrays.copyOfRange(bytes, start, start + length), file.read(position, length));
        }
      }
    }
  }

  @Test
  void prefetchAcceptsAnyRangeAndChangesNoContent(@TempDir Path directory) {
    byte[] content = {1, 2, 3};
    try (Disk.File file = new FileSystemDisk(directory).openFile("file")) {
      file.write(8192, content, 0, content.length);
      file.prefetchRange(8192, 4096);
      file.prefetchRange(1L << 40, 4096);
      assertArrayEquals(content, file.read(8192, content.length));
    }
  }
}
