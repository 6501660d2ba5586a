package io.termflow.log.storage;

import static java.util.Objects.requireNonNull;

import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.DiskFormat;
import io.termflow.protocol.runtime.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The write-ahead files of a single log server. A frame holds a group of entries, and is written
 * only after the previous frame is synced. Only the last frame can therefore be torn, and a damaged
 * frame that has a successor is corruption. Before a frame is acknowledged, it gets an empty
 * successor, which the next frame overwrites. Calls block, and must not overlap.
 */
final class JournalFiles {
  static final String DIRECTORY = "journal";
  private static final String SNAPSHOT_PATH = DIRECTORY + "/snapshot";
  private static final Logger LOGGER = LoggerFactory.getLogger(JournalFiles.class);

  /** Recovery reads about this much at a time, because a journal can be larger than the heap. */
  private static final int READ_BYTES = 1 << 20;

  /** Consecutive verified frames. */
  record FrameRange(String path, long position, int byteCount) {}

  /** {@code ranges} follow the entry {@code snapshotIndex}, which is 0 without a snapshot. */
  record Recovered(long snapshotIndex, byte @Nullable [] snapshot, List<FrameRange> ranges) {}

  private final Disk disk;
  private final NumberedFiles files;
  private final ByteWriter buffer = new ByteWriter(1 << 16);
  private Disk.@Nullable File activeFile;
  private String activePath = "";
  private long activeSize;
  private long nextIndex = 1;

  JournalFiles(Disk disk) {
    this.disk = disk;
    files = new NumberedFiles(disk, DIRECTORY, ".wal");
  }

  Recovered recoverEntries() {
    long snapshotIndex = 0;
    byte[] snapshot = null;
    if (disk.exists(SNAPSHOT_PATH)) {
      // A crash may have interrupted the snapshot's replacement before it was durable.
      disk.syncDirectory(DIRECTORY);
      byte[] bytes = disk.readFile(SNAPSHOT_PATH);
      snapshotIndex = Frame.parseFile(bytes, SNAPSHOT_PATH).first();
      snapshot = Arrays.copyOfRange(bytes, Frame.HEADER_BYTES, bytes.length);
    }
    nextIndex = snapshotIndex + 1;
    NavigableSet<Long> numbers = files.listNumbers().tailSet(nextIndex, true);
    if (snapshot != null && numbers.isEmpty()) {
      throw Frame.createCorruption(files.getPath(nextIndex), "the file is missing");
    }
    List<FrameRange> ranges = new ArrayList<>();
    long validSize = 0;
    for (long number : numbers) {
      if (number != nextIndex) {
        throw Frame.createCorruption(files.getPath(nextIndex), "the file is missing");
      }
      String path = files.getPath(number);
      try (Disk.File file = disk.openFile(path)) {
        validSize = verifyFrames(file, path, number == numbers.last(), ranges);
      }
    }
    openFile(numbers.isEmpty() ? nextIndex : numbers.last(), validSize);
    return new Recovered(snapshotIndex, snapshot, ranges);
  }

  /** Writes and syncs one frame. One without entries marks the previous frame as complete. */
  void appendEntries(List<byte[]> entries) {
    Disk.File file = requireNonNull(activeFile);
    long endPosition = writeFrame(activeSize, nextIndex, entries);
    DiskQueue.syncFile(file, activePath, activeSize);
    if (!entries.isEmpty()) {
      writeFrame(endPosition, nextIndex + entries.size(), List.of());
    }
    activeSize = endPosition;
    nextIndex += entries.size();
  }

  /** Returns the position after the frame. */
  private long writeFrame(long position, long firstIndex, List<byte[]> entries) {
    buffer.truncate(0);
    Frame.writeFrame(
        buffer, firstIndex, entries.size(), 0, 0, output -> entries.forEach(output::writeBytes));
    requireNonNull(activeFile).write(position, buffer.getBuffer(), 0, buffer.getLength());
    return position + buffer.getLength();
  }

  void startNextFile() {
    // Only the last file may end with a torn frame.
    DiskQueue.syncFile(requireNonNull(activeFile), activePath, activeSize);
    openFile(nextIndex, 0);
  }

  /**
   * Stores the state after entry {@code index}, which ended a file, and deletes the earlier files.
   * This call may overlap the others.
   */
  void saveSnapshot(long index, byte[] snapshot) {
    Frame.replaceFile(disk, SNAPSHOT_PATH, index, snapshot);
    for (long number : files.listNumbers().headSet(index, true)) {
      disk.deleteFile(files.getPath(number));
    }
  }

  private void openFile(long number, long size) {
    if (activeFile != null) {
      activeFile.close();
      activeFile = null;
    }
    activePath = files.getPath(number);
    activeFile = disk.openFile(activePath);
    activeFile.truncate(size);
    activeSize = size;
    DiskQueue.syncFile(activeFile, activePath, size);
    disk.syncDirectory(DIRECTORY);
  }

  List<byte[]> readEntries(FrameRange range) {
    byte[] bytes;
    try (Disk.File file = disk.openFile(range.path())) {
      bytes = file.read(range.position(), range.byteCount());
    }
    List<byte[]> entries = new ArrayList<>();
    for (int position = 0; position < bytes.length; ) {
      Frame frame = Frame.parseFrame(bytes, position, range.path());
      if (frame == null) {
        throw Frame.createCorruption(
            range.path(), "checksum mismatch at byte " + (range.position() + position));
      }
      ByteReader payload = frame.openPayload(bytes, position);
      for (int entry = 0; entry < frame.count(); entry++) {
        entries.add(payload.readBytes());
      }
      position += frame.getByteCount();
    }
    return entries;
  }

  /** Adds the intact frames to {@code ranges}, and returns their length. */
  private long verifyFrames(Disk.File file, String path, boolean isLast, List<FrameRange> ranges) {
    long size = file.getSize();
    long position = 0;
    long rangeStart = 0;
    while (position < size) {
      Frame frame = Frame.verifyFrame(file, position, size, path);
      if (frame == null || frame.first() != nextIndex) {
        if (!isLast || hasLaterFrame(file, position, path)) {
          throw Frame.createCorruption(
              path, "checksum mismatch at byte " + position + ", before later entries");
        }
        LOGGER.info("Removing {} bytes of an incomplete frame from {}", size - position, path);
        break;
      }
      if (position - rangeStart >= READ_BYTES) {
        ranges.add(new FrameRange(path, rangeStart, Math.toIntExact(position - rangeStart)));
        rangeStart = position;
      }
      nextIndex = frame.getEnd();
      position += frame.getByteCount();
    }
    if (position > rangeStart) {
      ranges.add(new FrameRange(path, rangeStart, Math.toIntExact(position - rangeStart)));
    }
    return position;
  }

  private boolean hasLaterFrame(Disk.File file, long damagedPosition, String path) {
    Frame damaged =
        Frame.parseHeader(readAtMost(file, damagedPosition, Frame.HEADER_BYTES), 0, path);
    for (long start = damagedPosition + (damaged == null ? 1 : damaged.getByteCount());
        start < file.getSize();
        start += READ_BYTES) {
      byte[] bytes = readAtMost(file, start, READ_BYTES + Frame.HEADER_BYTES);
      for (int position = 0; position < bytes.length; position++) {
        if (DiskFormat.LOG.isReadable(bytes[position])) {
          Frame frame = Frame.parseHeader(bytes, position, path);
          if (frame != null && frame.first() >= nextIndex) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static byte[] readAtMost(Disk.File file, long position, int maxBytes) {
    return file.read(position, (int) Math.min(maxBytes, file.getSize() - position));
  }
}
