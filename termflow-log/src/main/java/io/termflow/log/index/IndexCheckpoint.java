package io.termflow.log.index;

import io.termflow.core.codec.Checksums;
import io.termflow.core.codec.RecordCodec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The content of an index at one offset of its table, as addresses in its {@link PageFile}.
 *
 * @param markId of the table's latest mark at the time, which identifies the log's history
 * @param columnCount that of the widest row
 * @param usedBlocks a {@link java.util.BitSet}
 */
record IndexCheckpoint(
    long markId,
    long offset,
    int columnCount,
    Tree rows,
    Tree state,
    LogUsage.Counts usage,
    byte[] usedBlocks) {
  record Tree(@Nullable PageAddress root, long rowCount) {
    static final Tree EMPTY = new Tree(null, 0);
  }

  /**
   * Covers this record, pages, packed rows and the order of keys. A checkpoint of another version
   * is ignored.
   */
  private static final int FORMAT_VERSION = 1;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Returns null unless {@code bytes} are an intact checkpoint of this version. */
  static @Nullable IndexCheckpoint decodeCheckpoint(byte[] bytes) {
    if (bytes.length < HEADER_BYTES
        || (int) PackedValues.INTS.get(bytes, 0) != computeChecksum(bytes)
        || (int) PackedValues.INTS.get(bytes, Integer.BYTES) != FORMAT_VERSION) {
      return null;
    }
    return RecordCodec.decode(
        IndexCheckpoint.class, Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
  }

  byte[] encodeCheckpoint() {
    byte[] record = RecordCodec.encode(IndexCheckpoint.class, this);
    byte[] bytes = new byte[HEADER_BYTES + record.length];
    System.arraycopy(record, 0, bytes, HEADER_BYTES, record.length);
    PackedValues.INTS.set(bytes, Integer.BYTES, FORMAT_VERSION);
    PackedValues.INTS.set(bytes, 0, computeChecksum(bytes));
    return bytes;
  }

  private static int computeChecksum(byte[] bytes) {
    return Checksums.computeChecksum(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
  }
}
