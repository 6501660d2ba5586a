package io.termflow.log.index;

import static io.termflow.log.index.PackedValues.INTS;
import static io.termflow.log.index.PackedValues.LONGS;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.Checksums;
import io.termflow.protocol.runtime.Disk;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one table, each in consecutive blocks of 4 KiB. A changed page gets a new address,
 * and the blocks of a checkpoint are not reused until a later one is durable. A page starts with
 * its checksum and its write id, so a read fails unless it finds exactly the addressed version.
 * Callers hold the table's lock.
 */
final class PageFile {
  /** The bytes at the start of a page that belong to this class. */
  static final int HEADER_BYTES = 12;

  private static final int BLOCK_BYTES = Disk.ALIGNMENT_BYTES;

  private final Disk disk;
  private final String path;
  private final LongConsumer diskReservation;

  /** The blocks of the current pages. */
  private final BitSet usedBlocks;

  /** Those of the durable checkpoint, and of any later one that may have become durable. */
  private BitSet checkpointBlocks;

  /** The union of both. */
  private BitSet unavailableBlocks;

  private volatile Disk.@Nullable File file;
  private int blockCount;
  private int nextBlock;
  private int freeBlockCount;
  private long nextWriteId;

  /**
   * @param usedBlocks those of the checkpoint that the file is opened with, if any
   * @param firstWriteId a random number
   * @param diskReservation receives the growth of the file, and can refuse it
   */
  PageFile(
      Disk disk, String path, BitSet usedBlocks, long firstWriteId, LongConsumer diskReservation) {
    this.disk = disk;
    this.path = path;
    this.usedBlocks = usedBlocks;
    this.diskReservation = diskReservation;
    nextWriteId = firstWriteId;
    checkpointBlocks = (BitSet) usedBlocks.clone();
    unavailableBlocks = (BitSet) usedBlocks.clone();
    if (!usedBlocks.isEmpty()) {
      blockCount = Integer.MAX_VALUE;
      truncateFile();
    }
  }

  /** May be called from any thread. */
  boolean hasFile() {
    return file != null;
  }

  PageAddress allocatePage(int length) {
    int count = countBlocks(length);
    int firstBlock = findFreeBlocks(count);
    int endBlock = Math.addExact(firstBlock, count);
    if (endBlock > blockCount) {
      diskReservation.accept((long) BLOCK_BYTES * (endBlock - blockCount));
      freeBlockCount += endBlock - blockCount;
      blockCount = endBlock;
    }
    usedBlocks.set(firstBlock, endBlock);
    unavailableBlocks.set(firstBlock, endBlock);
    freeBlockCount -= count;
    nextBlock = endBlock;
    return new PageAddress(firstBlock, length, nextWriteId++);
  }

  void releasePage(PageAddress address) {
    int endBlock = address.firstBlock() + countBlocks(address.length());
    usedBlocks.clear(address.firstBlock(), endBlock);
    if (!checkpointBlocks.get(address.firstBlock())) {
      unavailableBlocks.clear(address.firstBlock(), endBlock);
      freeBlockCount += endBlock - address.firstBlock();
    }
  }

  void writePage(PageAddress address, byte[] page) {
    LONGS.set(page, Integer.BYTES, address.writeId());
    INTS.set(page, 0, computeChecksum(page));
    // The operating system would read a block that is only partly written.
    int length = BLOCK_BYTES * countBlocks(page.length);
    byte[] blocks =
        length == page.length || length > Page.MAX_BYTES ? page : Arrays.copyOf(page, length);
    obtainFile().write((long) BLOCK_BYTES * address.firstBlock(), blocks, 0, blocks.length);
  }

  byte[] readPage(PageAddress address) {
    long position = (long) BLOCK_BYTES * address.firstBlock();
    byte[] page = obtainFile().read(position, address.length());
    if ((int) INTS.get(page, 0) != computeChecksum(page)
        || (long) LONGS.get(page, Integer.BYTES) != address.writeId()) {
      throw new TermflowException(
          SqlState.DATA_CORRUPTED, "damaged or outdated page at byte " + position + " of " + path);
    }
    return page;
  }

  /** Protects the blocks of the current pages for a checkpoint, and returns them. */
  BitSet beginCheckpoint() {
    obtainFile();
    checkpointBlocks.or(usedBlocks);
    return (BitSet) usedBlocks.clone();
  }

  /** Frees the blocks of the checkpoints before the durable one that has {@code blocks}. */
  void finishCheckpoint(BitSet blocks) {
    checkpointBlocks = blocks;
    unavailableBlocks = (BitSet) usedBlocks.clone();
    unavailableBlocks.or(blocks);
    truncateFile();
  }

  /** May be called without the lock. */
  void syncFile() {
    Disk.File opened = file;
    if (opened != null) {
      opened.sync();
    }
  }

  void closeFile() {
    Disk.File opened = file;
    file = null;
    if (opened != null) {
      opened.close();
    }
  }

  private void truncateFile() {
    if (unavailableBlocks.length() < blockCount) {
      blockCount = unavailableBlocks.length();
      obtainFile().truncate(Math.min(obtainFile().getSize(), (long) BLOCK_BYTES * blockCount));
    }
    freeBlockCount = blockCount - unavailableBlocks.cardinality();
    nextBlock = 0;
  }

  /** Continues after the previous page, so that a checkpoint writes in the order of the file. */
  private int findFreeBlocks(int count) {
    int start = scanBlocks(Math.min(nextBlock, blockCount), count);
    if (start + count > blockCount && freeBlockCount > blockCount / 8) {
      start = scanBlocks(0, count);
      // The free blocks are too fragmented to search again, until more are released.
      freeBlockCount = start + count > blockCount ? 0 : freeBlockCount;
    }
    return start;
  }

  private int scanBlocks(int firstBlock, int count) {
    int start = unavailableBlocks.nextClearBit(firstBlock);
    for (int end = start + 1; end < start + count; end++) {
      if (unavailableBlocks.get(end)) {
        start = unavailableBlocks.nextClearBit(end);
        end = start;
      }
    }
    return start;
  }

  private static int countBlocks(int length) {
    return Math.ceilDiv(length, BLOCK_BYTES);
  }

  private static int computeChecksum(byte[] page) {
    return Checksums.computeChecksum(page, Integer.BYTES, page.length - Integer.BYTES);
  }

  private Disk.File obtainFile() {
    Disk.File opened = file;
    if (opened == null) {
      opened = disk.openFile(path);
      file = opened;
    }
    return opened;
  }
}
