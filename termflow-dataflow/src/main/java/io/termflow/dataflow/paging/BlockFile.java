package io.termflow.dataflow.paging;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.Checksums;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/** Stores the blocks of spilled pages in aligned slots of the spill file, and verifies them. */
final class BlockFile {
  /** The page size of file systems; writing less would make the kernel read the rest first. */
  static final int SLOT_BYTES = 4096;

  static final int SLOT_WORD_COUNT = SLOT_BYTES / Long.BYTES;
  private static final int MAX_BLOCKS_PER_WRITE = 32;

  private final SpillFile file;
  private final SlotAllocator allocator = new SlotAllocator();
  private byte[] buffer = {};
  private long fileSlotCount;
  private long lastPrefetchPosition = -1;
  private long readBlockCount;
  private long writtenBlockCount;

  BlockFile(SpillFile file) {
    this.file = file;
  }

  long getReadBlockCount() {
    return readBlockCount;
  }

  long getWrittenBlockCount() {
    return writtenBlockCount;
  }

  long getFileBytes() {
    return fileSlotCount * SLOT_BYTES;
  }

  void writePage(SpilledPage page, long[] words) {
    for (int first = 0; first < page.frames.length; first += MAX_BLOCKS_PER_WRITE) {
      int count = Math.min(MAX_BLOCKS_PER_WRITE, page.frames.length - first);
      writeBlocks(page, first, count, words, first * page.blockWordCount);
    }
  }

  void writeBlock(Frame frame) {
    writeBlocks(frame.page, frame.blockIndex, 1, frame.words, 0);
  }

  /** Reads a block that was written into the start of {@code words}. */
  void readBlock(SpilledPage page, int blockIndex, long[] words) {
    int length = page.getBlockLength(blockIndex);
    long position = getPosition(page, blockIndex);
    byte[] bytes = file.readBytes(position, length * Long.BYTES);
    if (computeChecksum(bytes, 0, length) != page.checksums[blockIndex]) {
      throw new TermflowException(
          SqlState.IO_ERROR, "the spill file has a wrong checksum at byte " + position);
    }
    wrapWords(bytes).get(words, 0, length);
    readBlockCount++;
  }

  void prefetchBlock(SpilledPage page, int blockIndex) {
    long position = getPosition(page, blockIndex);
    if (position != lastPrefetchPosition) {
      lastPrefetchPosition = position;
      file.prefetchRange(position, page.getBlockLength(blockIndex) * Long.BYTES);
    }
  }

  void freePage(SpilledPage page) {
    if (page.firstSlot >= 0) {
      allocator.freeSlots(page.firstSlot, page.frames.length * page.getSlotsPerBlock());
      page.firstSlot = -1;
    }
  }

  /** Returns the free slots at the end of the file to the file system. */
  void truncateFile() {
    if (allocator.getSlotLimit() < fileSlotCount) {
      file.truncateFile(allocator.getSlotLimit() * SLOT_BYTES);
      fileSlotCount = allocator.getSlotLimit();
    }
  }

  private void writeBlocks(SpilledPage page, int firstBlock, int count, long[] words, int start) {
    if (page.firstSlot < 0) {
      page.firstSlot = allocator.allocateSlots(page.frames.length * page.getSlotsPerBlock());
      fileSlotCount = Math.max(fileSlotCount, allocator.getSlotLimit());
    }
    int blockBytes = page.getSlotsPerBlock() * SLOT_BYTES;
    if (buffer.length < count * blockBytes) {
      buffer = new byte[count * blockBytes];
    }
    LongBuffer bufferWords = wrapWords(buffer);
    for (int index = 0; index < count; index++) {
      int length = page.getBlockLength(firstBlock + index);
      bufferWords.put(
          index * blockBytes / Long.BYTES, words, start + index * page.blockWordCount, length);
      page.checksums[firstBlock + index] = computeChecksum(buffer, index * blockBytes, length);
    }
    file.writeBytes(getPosition(page, firstBlock), buffer, count * blockBytes);
    writtenBlockCount += count;
  }

  private static long getPosition(SpilledPage page, int blockIndex) {
    return (page.firstSlot + (long) blockIndex * page.getSlotsPerBlock()) * SLOT_BYTES;
  }

  private static int computeChecksum(byte[] bytes, int start, int wordCount) {
    int checksum = Checksums.computeChecksum(bytes, start, wordCount * Long.BYTES);
    return checksum == SpilledPage.UNWRITTEN ? ~checksum : checksum;
  }

  private static LongBuffer wrapWords(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder()).asLongBuffer();
  }
}
