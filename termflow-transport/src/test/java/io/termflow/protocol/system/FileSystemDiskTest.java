package io.termflow.protocol.system;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.termflow.protocol.runtime.Disk;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSystemDiskTest {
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
