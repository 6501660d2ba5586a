package io.termflow.log.storage;

import static io.termflow.core.codec.Checksums.computeChecksum;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.DiskFormat;
import io.termflow.protocol.runtime.Disk;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The header of the checksummed unit that all log files consist of. The payload follows it.
 *
 * @param first the first offset of a block, or the first entry index in the journal
 * @param count the number of rows or entries
 */
record Frame(
    long first, int count, int flags, long timeMicros, int payloadLength, int payloadChecksum) {
  static final int HEADER_BYTES = 34;
  static final int STATEMENT_END = 1;

  /** The payload is the address of the block in a row file. */
  static final int REFERENCE = 2;

  static Frame writeFrame(
      ByteWriter output,
      long first,
      int count,
      int flags,
      long timeMicros,
      Consumer<ByteWriter> payloadWriter) {
    int start = output.reserveBytes(HEADER_BYTES);
    payloadWriter.accept(output);
    int length = output.getLength() - start - HEADER_BYTES;
    int checksum = computeChecksum(output.getBuffer(), start + HEADER_BYTES, length);
    ByteWriter header = new ByteWriter(HEADER_BYTES);
    header.writeByte(DiskFormat.LOG.getVersion());
    header.writeByte(flags);
    header.writeLong(first);
    header.writeInt(count);
    header.writeLong(timeMicros);
    header.writeInt(length);
    header.writeInt(checksum);
    header.writeInt(computeChecksum(header.getBuffer(), 0, HEADER_BYTES - Integer.BYTES));
    System.arraycopy(header.getBuffer(), 0, output.getBuffer(), start, HEADER_BYTES);
    return new Frame(first, count, flags, timeMicros, length, checksum);
  }

  /** Returns null unless {@code bytes} has an intact header at {@code start}. */
  static @Nullable Frame parseHeader(byte[] bytes, int start, String path) {
    if (bytes.length - start < HEADER_BYTES) {
      return null;
    }
    ByteReader input = new ByteReader(bytes, start, start + HEADER_BYTES);
    int version = input.readByte();
    int flags = input.readByte();
    Frame frame =
        new Frame(
            input.readLong(),
            input.readInt(),
            flags,
            input.readLong(),
            input.readInt(),
            input.readInt());
    if (input.readInt() != computeChecksum(bytes, start, HEADER_BYTES - Integer.BYTES)
        || frame.payloadLength < 0) {
      return null;
    }
    DiskFormat.LOG.checkVersion(version, "log file " + path);
    return frame;
  }

  /** Returns null unless {@code bytes} has an intact header and payload at {@code start}. */
  static @Nullable Frame parseFrame(byte[] bytes, int start, String path) {
    Frame frame = parseHeader(bytes, start, path);
    return frame != null
            && frame.payloadLength <= bytes.length - start - HEADER_BYTES
            && frame.payloadChecksum
                == computeChecksum(bytes, start + HEADER_BYTES, frame.payloadLength)
        ? frame
        : null;
  }

  /** Returns null unless {@code file} has an intact header and payload at {@code position}. */
  static @Nullable Frame verifyFrame(Disk.File file, long position, long fileBytes, String path) {
    Frame header =
        position + HEADER_BYTES > fileBytes
            ? null
            : parseHeader(file.read(position, HEADER_BYTES), 0, path);
    return header == null || header.payloadLength > fileBytes - position - HEADER_BYTES
        ? null
        : parseFrame(file.read(position, header.getByteCount()), 0, path);
  }

  /** Replaces {@code path} atomically by a file of one frame. */
  static void replaceFile(Disk disk, String path, long first, byte[] payload) {
    ByteWriter output = new ByteWriter(HEADER_BYTES + payload.length);
    writeFrame(output, first, 0, 0, 0, writer -> writer.writeRaw(payload, 0, payload.length));
    disk.replaceFile(path, output.toByteArray());
  }

  /** Returns the frame that is the content of a file written by {@link #replaceFile}. */
  static Frame parseFile(byte[] bytes, String path) {
    Frame frame = parseFrame(bytes, 0, path);
    if (frame == null) {
      throw createCorruption(path, "checksum mismatch");
    }
    return frame;
  }

  static TermflowException createCorruption(String path, String detail) {
    return new TermflowException(
        SqlState.DATA_CORRUPTED, "log file " + path + " is corrupt: " + detail);
  }

  boolean isStatementEnd() {
    return (flags & STATEMENT_END) != 0;
  }

  boolean isReference() {
    return (flags & REFERENCE) != 0;
  }

  long getEnd() {
    return first + count;
  }

  int getByteCount() {
    return HEADER_BYTES + payloadLength;
  }

  ByteReader openPayload(byte[] bytes, int frameStart) {
    return new ByteReader(bytes, frameStart + HEADER_BYTES, frameStart + getByteCount());
  }
}
