package io.termflow.worker.store;

import static io.termflow.core.codec.Checksums.computeChecksum;

import io.termflow.core.TermflowException;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.DiskFormat;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.runtime.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One append-only file of chunks from any views. All methods block.
 *
 * <p>The file starts with a magic number and the format version. Each record has a fixed header
 * (view, term, task, sequence, result flag, length, payload checksum, header checksum) and the
 * payload. Files are reused, since overwriting syncs much faster than extending; the header
 * checksum covers the segment number, so the records of a file's earlier life are invalid. Segment
 * numbers are unpredictable, so no row in a payload can imitate a header either.
 */
final class SegmentFile {
  static final String DIRECTORY = "checkpoints";
  static final int RECORD_HEADER_BYTES = 41;

  private static final int MAGIC = 0x4B434654;
  private static final int FILE_HEADER_BYTES = 8;
  private static final int RESULT_FLAG_OFFSET = 28;
  private static final int SEARCH_BYTES = 64 << 10;

  /** A chunk and its name. */
  record NamedChunk(TaskId writer, long sequence, StateDelta.Chunk chunk) {}

  /** Where a chunk's payload is. */
  record Location(
      TaskId writer,
      long sequence,
      boolean isResult,
      SegmentFile segment,
      long position,
      int length,
      int checksum) {}

  private final long number;
  private final Disk.File file;
  private volatile long endPosition = FILE_HEADER_BYTES;

  private SegmentFile(long number, Disk.File file) {
    this.number = number;
    this.file = file;
  }

  static String getPath(long number) {
    return DIRECTORY + "/" + String.format(Locale.ROOT, "%016d", number);
  }

  static SegmentFile open(Disk disk, long number) {
    return new SegmentFile(number, disk.openFile(getPath(number)));
  }

  /** Starts an empty segment, in the file of {@code reused} if that is given. */
  static SegmentFile create(Disk disk, long number, @Nullable SegmentFile reused) {
    if (reused != null) {
      reused.file.close();
      disk.renameFile(getPath(reused.number), getPath(number));
    }
    SegmentFile segment = open(disk, number);
    ByteWriter header = new ByteWriter(FILE_HEADER_BYTES);
    header.writeInt(MAGIC);
    header.writeInt(DiskFormat.CHECKPOINT_SEGMENT.getVersion());
    try {
      segment.file.write(0, header.getBuffer(), 0, header.getLength());
      disk.syncDirectory(DIRECTORY);
    } catch (TermflowException failure) {
      segment.delete(disk);
      throw failure;
    }
    return segment;
  }

  long getNumber() {
    return number;
  }

  long getEndPosition() {
    return endPosition;
  }

  /** Appends and syncs {@code chunks}, using {@code buffer} as scratch space. */
  List<Location> appendChunks(List<NamedChunk> chunks, ByteWriter buffer) {
    List<Location> locations = new ArrayList<>(chunks.size());
    buffer.truncate(0);
    for (NamedChunk named : chunks) {
      byte[] payload = named.chunk().bytes();
      int checksum = computeChecksum(payload, 0, payload.length);
      int headerStart = buffer.getLength();
      buffer.writeLong(named.writer().viewId());
      buffer.writeLong(named.writer().term());
      buffer.writeInt(named.writer().taskIndex());
      buffer.writeLong(named.sequence());
      buffer.writeByte(named.chunk().isResult() ? 1 : 0);
      buffer.writeInt(payload.length);
      buffer.writeInt(checksum);
      buffer.writeInt(computeHeaderChecksum(buffer.getBuffer(), headerStart));
      locations.add(
          new Location(
              named.writer(),
              named.sequence(),
              named.chunk().isResult(),
              this,
              endPosition + buffer.getLength(),
              payload.length,
              checksum));
      buffer.writeRaw(payload, 0, payload.length);
    }
    long position = endPosition;
    try {
      file.write(position, buffer.getBuffer(), 0, buffer.getLength());
      file.sync();
    } catch (TermflowException failure) {
      // After a restart, a torn record would hide an intact copy in an earlier segment.
      file.truncate(position);
      file.sync();
      throw failure;
    }
    endPosition = position + buffer.getLength();
    return locations;
  }

  /** Returns null if the record is unreadable, or its header or payload is corrupt. */
  StateDelta.@Nullable Chunk readChunk(Location location) {
    try {
      byte[] payload = file.read(location.position(), location.length());
      return computeChecksum(payload, 0, payload.length) == location.checksum()
              && location.equals(readHeader(location.position() - RECORD_HEADER_BYTES))
          ? new StateDelta.Chunk(location.isResult(), payload)
          : null;
    } catch (TermflowException unreadable) {
      return null;
    }
  }

  /**
   * Lists the records that have a valid header. The last segment may end in unsynced writes, so its
   * payloads are verified too, and then synced.
   */
  List<Location> recoverChunks(boolean isLast) {
    List<Location> locations = new ArrayList<>();
    long size = file.getSize();
    if (size >= FILE_HEADER_BYTES) {
      checkFormatVersion();
    }
    for (Location location = findRecord(FILE_HEADER_BYTES, size);
        location != null;
        location = findRecord(location.position() + location.length(), size)) {
      if (isLast && readChunk(location) == null) {
        // Once this is not the last segment, the record would hide an intact earlier copy.
        file.write(
            location.position() - RECORD_HEADER_BYTES,
            new byte[RECORD_HEADER_BYTES],
            0,
            RECORD_HEADER_BYTES);
      } else {
        locations.add(location);
        endPosition = location.position() + location.length();
      }
    }
    if (isLast) {
      file.sync();
    }
    return locations;
  }

  /** Returns the first record with a valid header in {@code [position, size)}, or null. */
  private @Nullable Location findRecord(long position, long size) {
    int maxLength = RECORD_HEADER_BYTES;
    for (long start = position; start + RECORD_HEADER_BYTES <= size; maxLength = SEARCH_BYTES) {
      byte[] bytes = file.read(start, (int) Math.min(maxLength, size - start));
      for (int offset = 0; offset + RECORD_HEADER_BYTES <= bytes.length; offset++, start++) {
        if (decodeHeader(bytes, offset, start) instanceof Location location
            && location.position() + location.length() <= size) {
          return location;
        }
      }
    }
    return null;
  }

  private @Nullable Location readHeader(long position) {
    return decodeHeader(file.read(position, RECORD_HEADER_BYTES), 0, position);
  }

  /** Returns null unless {@code bytes} has, at {@code offset}, the header at {@code position}. */
  private @Nullable Location decodeHeader(byte[] bytes, int offset, long position) {
    if ((bytes[offset + RESULT_FLAG_OFFSET] & ~1) != 0) {
      return null;
    }
    ByteReader header = new ByteReader(bytes, offset, offset + RECORD_HEADER_BYTES);
    TaskId writer = new TaskId(header.readLong(), header.readLong(), header.readInt());
    Location location =
        new Location(
            writer,
            header.readLong(),
            header.readByte() != 0,
            this,
            position + RECORD_HEADER_BYTES,
            header.readInt(),
            header.readInt());
    return writer.term() > 0
            && location.length() >= 0
            && header.readInt() == computeHeaderChecksum(bytes, offset)
        ? location
        : null;
  }

  void delete(Disk disk) {
    file.close();
    disk.deleteFile(getPath(number));
  }

  private void checkFormatVersion() {
    ByteReader header = new ByteReader(file.read(0, FILE_HEADER_BYTES));
    int magic = header.readInt();
    int version = header.readInt();
    if (magic == MAGIC && version != 0) {
      DiskFormat.CHECKPOINT_SEGMENT.checkVersion(version, "checkpoint file " + getPath(number));
    }
  }

  private int computeHeaderChecksum(byte[] bytes, int headerStart) {
    return computeChecksum(bytes, headerStart, RECORD_HEADER_BYTES - Integer.BYTES)
        ^ Long.hashCode(number);
  }
}
