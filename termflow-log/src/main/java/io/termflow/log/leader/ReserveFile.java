package io.termflow.log.leader;

import io.termflow.core.TermflowException;
import io.termflow.protocol.runtime.Disk;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Occupies the space that a server needs to commit a removal of rows, so that no other program can
 * take it. A log that is too small to free the reserve has no such file. All calls block.
 */
final class ReserveFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReserveFile.class);
  private static final String PATH = "reserve";
  private static final int MAX_WRITE_BYTES = 256 << 10;
  private static final int STEP_COUNT = 3;

  /** The used space is measured by listing all files, which is slow for a large log. */
  private static final int SKIPPED_ADJUSTMENT_COUNT = 10;

  private final Disk disk;
  private final long reservedBytes;
  private final long stepBytes;
  private int remainingSkipCount;

  /** With less than {@code reservedBytes} free, the server refuses writes. */
  ReserveFile(Disk disk, long reservedBytes) {
    this.disk = disk;
    this.reservedBytes = reservedBytes;
    stepBytes = reservedBytes / 8;
  }

  /** Extends the file by one step, or deletes it if the log has shrunk. */
  synchronized void adjustSize(long freeBytes) {
    if (remainingSkipCount > 0 && freeBytes >= reservedBytes) {
      remainingSkipCount--;
      return;
    }
    try {
      long fileBytes = getSize();
      long fullBytes = STEP_COUNT * stepBytes;
      long logBytes = disk.getUsedBytes() - fileBytes;
      // On a small disk, the file leaves room for as many rows as the reserve has bytes.
      long requiredFreeBytes = reservedBytes + Math.max(0, reservedBytes - logBytes);
      if (fileBytes > 0 && logBytes < reservedBytes / 2) {
        deleteFile();
      } else if (fileBytes >= fullBytes) {
        remainingSkipCount = SKIPPED_ADJUSTMENT_COUNT;
      } else if (logBytes >= 2 * fullBytes && freeBytes - stepBytes >= requiredFreeBytes) {
        extendFile(Math.min(fullBytes, fileBytes + stepBytes));
      }
    } catch (TermflowException failure) {
      remainingSkipCount = SKIPPED_ADJUSTMENT_COUNT;
      LOGGER.warn("Could not resize the file \"{}\": {}", PATH, failure.getMessage());
    }
  }

  synchronized void deleteFile() {
    disk.deleteFile(PATH);
  }

  private long getSize() {
    if (!disk.exists(PATH)) {
      return 0;
    }
    try (Disk.File file = disk.openFile(PATH)) {
      return file.getSize();
    }
  }

  /** The bytes are random, because a file system may not store zeros. */
  private void extendFile(long size) {
    byte[] bytes = new byte[(int) Math.min(size, MAX_WRITE_BYTES)];
    var random = new SplittableRandom(size);
    try (Disk.File file = disk.openFile(PATH)) {
      for (long position = file.getSize(); position < size; position += bytes.length) {
        random.nextBytes(bytes);
        file.write(position, bytes, 0, (int) Math.min(bytes.length, size - position));
      }
    }
  }
}
