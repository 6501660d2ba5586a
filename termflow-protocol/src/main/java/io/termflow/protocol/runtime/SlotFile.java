package io.termflow.protocol.runtime;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.DiskFormat;
import io.termflow.core.codec.RecordCodec;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A small record that is saved often. The first save allocates two slots, and later saves overwrite
 * them in turn, so they need one sync and no free space. After a torn write, the other slot has the
 * previous record. Calls block, and must not overlap.
 *
 * <p>A slot has the format's version, a sequence number, the record, padding, and a checksum.
 */
public final class SlotFile<T> {
  private static final int SLOT_BYTES = Disk.ALIGNMENT_BYTES;
  private static final int CHECKED_BYTES = SLOT_BYTES - Integer.BYTES;

  private final Disk disk;
  private final String path;
  private final DiskFormat format;
  private final Class<T> type;

  /** That of the latest slot, or 0 while no slots are allocated. */
  private long sequence;

  public SlotFile(Disk disk, String path, DiskFormat format, Class<T> type) {
    this.disk = disk;
    this.path = path;
    this.format = format;
    this.type = type;
  }

  /**
   * Returns the latest record, or null without a file. A file that is shorter than a slot has a
   * single record of {@link DiskFormat#encodeRecord}. Errors name the file as {@code subject}.
   */
  public @Nullable T loadRecord(String subject) {
    if (!disk.exists(path)) {
      return null;
    }
    byte[] content = disk.readFile(path);
    if (content.length < SLOT_BYTES) {
      return format.decodeRecord(type, content, subject);
    }
    format.checkVersion(Byte.toUnsignedInt(content[0]), subject);
    T latest = null;
    for (int start = 0; start + SLOT_BYTES <= content.length; start += SLOT_BYTES) {
      ByteBuffer slot = ByteBuffer.wrap(content, start, SLOT_BYTES).slice();
      if (slot.getInt(CHECKED_BYTES) == computeChecksum(content, start)
          && slot.position(1).getLong() > sequence) {
        sequence = slot.getLong(1);
        byte[] encoded = new byte[slot.remaining()];
        slot.get(encoded);
        latest = RecordCodec.decode(type, encoded);
      }
    }
    if (latest == null) {
      throw new TermflowException(SqlState.DATA_CORRUPTED, subject + " has no intact slot");
    }
    return latest;
  }

  /** Returns once {@code value} is synced. */
  public void saveRecord(T value) {
    long nextSequence = sequence + 1;
    ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES).limit(CHECKED_BYTES);
    slot.put((byte) format.getVersion()).putLong(nextSequence).put(RecordCodec.encode(type, value));
    slot.clear().putInt(CHECKED_BYTES, computeChecksum(slot.array(), 0));
    if (sequence == 0) {
      disk.replaceFile(
          path, ByteBuffer.allocate(2 * SLOT_BYTES).put(slot.array()).put(slot.array()).array());
    } else {
      try (Disk.File file = disk.openFile(path)) {
        file.write(nextSequence % 2 * SLOT_BYTES, slot.array(), 0, SLOT_BYTES);
        file.sync();
      }
    }
    sequence = nextSequence;
  }

  private static int computeChecksum(byte[] content, int slotStart) {
    var checksum = new CRC32C();
    checksum.update(content, slotStart, CHECKED_BYTES);
    return (int) checksum.getValue();
  }
}
