package io.termflow.log.storage;

import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.RecordCodec;
import io.termflow.logclient.MixedBatches;
import io.termflow.protocol.message.LogMessage.BlockAddress;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.StoreBlock;
import io.termflow.protocol.message.LogMessage.StoredBlock;
import io.termflow.protocol.runtime.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds and restores the rows that a store lacks below its end, as after a restore that mixed older
 * and newer files. It only adds rows, so it cannot destroy a last copy. All calls block.
 */
public final class SegmentRepair {
  /**
   * A block that is missing from its row file, or without {@code address} a gap between segments.
   */
  public record MissingRows(long startOffset, long endOffset, @Nullable BlockAddress address) {}

  private final SegmentStore store;
  private final NumberedFiles files;
  private final RowFiles rowFiles;

  /** Where reads have found damage that the headers do not show. */
  private final NavigableSet<Long> damagedOffsets;

  SegmentRepair(
      SegmentStore store,
      NumberedFiles files,
      RowFiles rowFiles,
      NavigableSet<Long> damagedOffsets) {
    this.damagedOffsets = damagedOffsets;
    this.store = store;
    this.files = files;
    this.rowFiles = rowFiles;
  }

  /** Reads the headers of all blocks that end after {@code floorOffset}. The result is in order. */
  public List<MissingRows> listMissingRows(long floorOffset) {
    List<MissingRows> missing = new ArrayList<>();
    NavigableSet<Long> starts = store.listSegmentStarts();
    long offset = Math.max(floorOffset, store.getFloorOffset());
    for (long start : starts) {
      if (start > offset) {
        missing.add(new MissingRows(offset, start, null));
        offset = start;
      }
      Long next = starts.higher(start);
      if (next == null || next > offset) {
        offset = checkSegment(start, offset, next == null ? Long.MAX_VALUE : next, missing);
      }
    }
    return missing;
  }

  /** Returns the offset up to which the segment has blocks, at least {@code fromOffset}. */
  private long checkSegment(long start, long fromOffset, long toOffset, List<MissingRows> missing) {
    String path = files.getPath(start);
    try (Disk.File file = store.tryOpenSegment(start)) {
      if (file == null) {
        return fromOffset;
      }
      SegmentIndex index = SegmentIndex.readHeaders(file, start, path);
      for (SegmentIndex.Location location : index.getLocationsFrom(fromOffset)) {
        Frame frame = location.frame();
        boolean isDamaged = !damagedOffsets.subSet(frame.first(), frame.getEnd()).isEmpty();
        if ((frame.isReference() || isDamaged) && frame.first() < toOffset) {
          byte[] bytes = file.read(location.position(), frame.getByteCount());
          if (Frame.parseFrame(bytes, 0, path) == null) {
            return Math.max(fromOffset, frame.first());
          }
          if (frame.isReference()) {
            BlockAddress address =
                RecordCodec.read(frame.openPayload(bytes, 0), BlockAddress.class);
            if (isDamaged || !rowFiles.hasBlock(address)) {
              missing.add(new MissingRows(frame.first(), frame.getEnd(), address));
            }
          }
        }
      }
      return Math.clamp(index.getEndOffset(), fromOffset, toOffset);
    }
  }

  /**
   * Stores what the consecutive {@code blocks} have of the start of {@code missing}, and returns
   * the offset from which it is still missing. It must not overlap another change of the store.
   */
  public long restoreRows(MissingRows missing, List<StoredBlock> blocks) {
    long offset = missing.startOffset();
    ByteWriter frames = new ByteWriter(1024);
    for (StoredBlock block : blocks) {
      if (missing.address() != null) {
        if (block.startOffset() == offset
            && block.getEndOffset() == missing.endOffset()
            && RowFiles.getFrameBytes(block.rows()) <= missing.address().length()) {
          rowFiles.writeBlocks(List.of(new StoreBlock(missing.address(), block.rows())));
          return missing.endOffset();
        }
      } else if (block.startOffset() <= offset
          && offset < Math.min(block.getEndOffset(), missing.endOffset())) {
        offset =
            writeRows(frames, block, offset, Math.min(block.getEndOffset(), missing.endOffset()));
      }
    }
    if (frames.getLength() > 0) {
      store.insertSegment(missing.startOffset(), frames.toByteArray());
    }
    return offset;
  }

  /** Replicas merge small statements into blocks at different offsets. */
  private static long writeRows(
      ByteWriter frames, StoredBlock block, long fromOffset, long toOffset) {
    EncodedBatch rows =
        toOffset - fromOffset == block.rows().rowCount()
            ? block.rows()
            : MixedBatches.sliceBatch(
                block.rows(),
                (int) (fromOffset - block.startOffset()),
                (int) (toOffset - block.startOffset()));
    return Frame.writeFrame(
            frames,
            fromOffset,
            rows.rowCount(),
            block.isStatementEnd() && toOffset == block.getEndOffset() ? Frame.STATEMENT_END : 0,
            block.timeMicros(),
            writer -> RecordCodec.write(writer, EncodedBatch.class, rows))
        .getEnd();
  }
}
