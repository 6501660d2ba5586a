package io.termflow.log.table;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.Checksums;
import io.termflow.protocol.runtime.Disk;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The evicted pages of one table, in slots whose sizes are powers of two. It is never synced and
 * never read after a restart, because the log has the same rows. All calls block.
 */
final class PageFile {
  record Slot(long position, int length, int checksum) {}

  private final Disk disk;
  private final String path;
  private final LongConsumer diskReservation;
  private final Map<Long, Deque<Long>> freePositionsBySize = new HashMap<>();
  private Disk.@Nullable File file;
  private long endPosition;

  PageFile(Disk disk, String path, LongConsumer diskReservation) {
    this.diskReservation = diskReservation;
    this.disk = disk;
    this.path = path;
  }

  Slot writePage(ByteWriter page) {
    Deque<Long> freePositions = getFreePositions(page.getLength());
    if (freePositions.isEmpty()) {
      diskReservation.accept(getSlotSize(page.getLength()));
      freePositions.push(endPosition);
      endPosition += getSlotSize(page.getLength());
    }
    getFile().write(freePositions.element(), page.getBuffer(), 0, page.getLength());
    return new Slot(
        freePositions.pop(),
        page.getLength(),
        Checksums.computeChecksum(page.getBuffer(), 0, page.getLength()));
  }

  byte[] readPage(Slot slot) {
    byte[] page = getFile().read(slot.position(), slot.length());
    if (Checksums.computeChecksum(page, 0, page.length) != slot.checksum()) {
      throw new TermflowException(
          SqlState.DATA_CORRUPTED, "checksum mismatch at byte " + slot.position() + " of " + path);
    }
    return page;
  }

  void releaseSlot(Slot slot) {
    getFreePositions(slot.length()).push(slot.position());
  }

  void deleteFile() {
    if (file != null) {
      file.close();
      file = null;
      disk.deleteFile(path);
    }
  }

  private Deque<Long> getFreePositions(int length) {
    return freePositionsBySize.computeIfAbsent(getSlotSize(length), _ -> new ArrayDeque<>());
  }

  private static long getSlotSize(int length) {
    return Long.highestOneBit(2L * length - 1);
  }

  private Disk.File getFile() {
    if (file == null) {
      file = disk.openFile(path);
    }
    return file;
  }
}
