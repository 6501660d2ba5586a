package io.termflow.consensus;

import static io.termflow.core.codec.Checksums.computeChecksum;
import static io.termflow.transport.FileSystemDisk.syncPath;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.runtime.Disk;
import io.termflow.transport.FileSystemDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durability that Ratis's storage lacks. Ratis never syncs a directory, counts the entries that
 * it finds at a start as synced, and refuses to start after a torn write.
 *
 * <p>Ratis fills its open segment with zeros before it writes entries there, each as a varint
 * length, the entry and the CRC-32C of both. An entry that a kill or power loss interrupted
 * therefore has a sector that is still zero. Other damage is corruption. Acknowledged entries that
 * became zeros look the same, so {@link VoteGuard} does not rely on this check.
 */
final class RaftLogFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftLogFiles.class);
  private static final String OPEN_SEGMENT_PREFIX = "log_inprogress_";
  private static final int SEGMENT_HEADER_BYTES = 8;
  private static final int SECTOR_BYTES = 512;
  private static final int MAX_LENGTH_BYTES = 5;

  /** The term, the index and the body. */
  private static final int MAX_FIELD_COUNT = 3;

  private final Path directory;
  private List<Path> syncedFiles = List.of();

  RaftLogFiles(Path groupDirectory) {
    directory = groupDirectory.resolve("current");
  }

  /** Removes a torn write and syncs the rest. Call it before Ratis opens the log. */
  void recoverLog() throws IOException {
    if (!Files.isDirectory(directory)) {
      return;
    }
    for (Path file : listOpenSegments()) {
      recoverSegment(file);
    }
    syncDirectoryIfChanged();
  }

  /** Returns whether an open segment was created after its last modification, as a copy is. */
  boolean hasCopiedOpenSegment() throws IOException {
    for (Path file : listOpenSegments()) {
      BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
      if (attributes.creationTime().compareTo(attributes.lastModifiedTime()) > 0) {
        return true;
      }
    }
    return false;
  }

  private List<Path> listOpenSegments() throws IOException {
    return Files.isDirectory(directory)
        ? listFiles().stream()
            .filter(file -> file.getFileName().toString().startsWith(OPEN_SEGMENT_PREFIX))
            .toList()
        : List.of();
  }

  /** Makes created and renamed segments durable, before entries in them are acknowledged. */
  synchronized void syncDirectoryIfChanged() throws IOException {
    List<Path> files = listFiles();
    if (!files.equals(syncedFiles)) {
      syncPath(directory);
      // Ratis has created three levels: raft/GROUP/current.
      for (int level = 1; syncedFiles.isEmpty() && level <= 3; level++) {
        syncPath(directory.resolve("../".repeat(level)));
      }
      syncedFiles = files;
    }
  }

  /** Makes the term and vote durable, whose file Ratis replaces by a rename. */
  void syncVote() throws IOException {
    syncPath(directory);
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  private void recoverSegment(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int position = Math.min(SEGMENT_HEADER_BYTES, bytes.length);
    while (isIntactEntry(bytes, position)) {
      position = (int) findEntryEnd(bytes, position);
    }
    if (!isZero(bytes, position, bytes.length)) {
      if (!isTornEntry(bytes, position) || hasDamagedLength(bytes, position)) {
        throw new TermflowException(
            SqlState.DATA_CORRUPTED,
            "Raft log file "
                + file
                + " is corrupt: checksum mismatch at byte "
                + position
                + "; if the group has other members, start this node with an empty directory");
      }
      LOGGER.info("removing an incomplete entry from byte {} of {}", position, file);
    }
    try (Disk.File segment =
        new FileSystemDisk(directory).openFile(file.getFileName().toString())) {
      // After a failed sync, Linux keeps the unwritten pages as if they were on the disk.
      segment.write(0, bytes, 0, position);
      segment.truncate(position);
      segment.sync();
    }
  }

  /** Returns the end that the length at {@code start} implies, which can be beyond the file. */
  private static long findEntryEnd(byte[] bytes, int start) {
    CodedInputStream input = CodedInputStream.newInstance(bytes, start, bytes.length - start);
    try {
      long length = Integer.toUnsignedLong(input.readRawVarint32());
      return start + length + input.getTotalBytesRead() + Integer.BYTES;
    } catch (IOException malformedLength) {
      return bytes.length + 1L;
    }
  }

  private static boolean isIntactEntry(byte[] bytes, int start) {
    long end = findEntryEnd(bytes, start);
    if (end > bytes.length || bytes[start] == 0) {
      return false;
    }
    int checksumStart = (int) end - Integer.BYTES;
    return ByteBuffer.wrap(bytes).getInt(checksumStart)
        == computeChecksum(bytes, start, checksumStart - start);
  }

  private static boolean isTornEntry(byte[] bytes, int start) {
    long end = findEntryEnd(bytes, start);
    for (int position = start, sectorEnd;
        position < Math.min(end, bytes.length);
        position = sectorEnd) {
      sectorEnd = Math.min(bytes.length, (position / SECTOR_BYTES + 1) * SECTOR_BYTES);
      if (isZero(bytes, position, sectorEnd)) {
        return true;
      }
    }
    return end > bytes.length;
  }

  /**
   * Returns whether the entry is complete, but its length points into the zeros after it. An
   * entry's fields delimit themselves, so the true length is at the end of one of them.
   */
  private static boolean hasDamagedLength(byte[] bytes, int start) throws IOException {
    for (int lengthBytes = 1;
        lengthBytes <= MAX_LENGTH_BYTES && start + lengthBytes < bytes.length;
        lengthBytes++) {
      int entryStart = start + lengthBytes;
      CodedInputStream fields =
          CodedInputStream.newInstance(bytes, entryStart, bytes.length - entryStart);
      for (int count = 0; count < MAX_FIELD_COUNT && trySkipField(fields); count++) {
        int length = fields.getTotalBytesRead();
        if (CodedOutputStream.computeUInt32SizeNoTag(length) == lengthBytes
            && entryStart + length + Integer.BYTES <= bytes.length) {
          byte[] repaired = Arrays.copyOfRange(bytes, start, entryStart + length + Integer.BYTES);
          CodedOutputStream.newInstance(repaired).writeUInt32NoTag(length);
          if (isIntactEntry(repaired, 0)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static boolean trySkipField(CodedInputStream fields) {
    try {
      return !fields.isAtEnd() && fields.skipField(fields.readTag());
    } catch (IOException malformedField) {
      return false;
    }
  }

  private static boolean isZero(byte[] bytes, int start, int end) {
    for (int position = start; position < end; position++) {
      if (bytes[position] != 0) {
        return false;
      }
    }
    return true;
  }
}
