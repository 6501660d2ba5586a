package io.termflow.transport;

import static java.util.Objects.requireNonNullElseGet;

import com.sun.nio.file.ExtendedOpenOption;
import io.termflow.protocol.runtime.Disk;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes to the files of one file system with O_DIRECT. Calls may overlap. */
final class DirectWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectWriter.class);
  private static final int BUFFER_BYTES = 2 << 20;

  private final Queue<ByteBuffer> spareBuffers = new ConcurrentLinkedQueue<>();
  private @Nullable Boolean isSupported;

  /** Returns false, having written nothing, if the range or the file system is unsuitable. */
  boolean tryWrite(Path file, long position, byte[] bytes, int start, int length)
      throws IOException {
    if ((position | length) % Disk.ALIGNMENT_BYTES != 0 || !isSupported(file)) {
      return false;
    }
    ByteBuffer buffer =
        requireNonNullElseGet(
            spareBuffers.poll(),
            () -> Arena.ofAuto().allocate(BUFFER_BYTES, Disk.ALIGNMENT_BYTES).asByteBuffer());
    try (FileChannel channel = openChannel(file)) {
      for (int done = 0; done < length; ) {
        buffer.clear().put(bytes, start + done, Math.min(BUFFER_BYTES, length - done)).flip();
        done += channel.write(buffer, position + done);
      }
    } finally {
      spareBuffers.add(buffer);
    }
    return true;
  }

  private synchronized boolean isSupported(Path file) {
    if (isSupported == null) {
      isSupported = supportsDirectWrites(file);
    }
    return isSupported;
  }

  private static boolean supportsDirectWrites(Path file) {
    try {
      openChannel(file).close();
      return Disk.ALIGNMENT_BYTES % Files.getFileStore(file).getBlockSize() == 0;
    } catch (IOException | UnsupportedOperationException failure) {
      LOGGER.info(
          "Writes use the page cache, because {} cannot be opened with O_DIRECT: {}",
          file,
          failure.getMessage());
      return false;
    }
  }

  private static FileChannel openChannel(Path file) throws IOException {
    return FileChannel.open(file, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT);
  }
}
