package io.termflow.dataflow.paging;

import org.jspecify.annotations.Nullable;

/** A page whose blocks are in the spill file, and are loaded into frames one at a time. */
final class SpilledPage {
  /** The checksum of a block that was never written, and so contains only zeros. */
  static final int UNWRITTEN = 0;

  private static final int OBJECT_BYTES = 88;

  final PageSpace space;
  final int wordCount;
  final int blockWordCount;
  final @Nullable Frame[] frames;
  final int[] checksums;

  /** The start of the page in the spill file, or -1 before its first write. */
  long firstSlot = -1;

  SpilledPage(PageSpace space, int wordCount, int blockWordCount) {
    this.space = space;
    this.wordCount = wordCount;
    this.blockWordCount = blockWordCount;
    frames = new Frame[Math.ceilDiv(wordCount, blockWordCount)];
    checksums = new int[frames.length];
  }

  int getSlotsPerBlock() {
    return Math.ceilDiv(blockWordCount, BlockFile.SLOT_WORD_COUNT);
  }

  /** Returns the words of a block; the last block can be shorter than the others. */
  int getBlockLength(int blockIndex) {
    return Math.min(blockWordCount, wordCount - blockIndex * blockWordCount);
  }

  long getDirectoryBytes() {
    return OBJECT_BYTES + 2L * Integer.BYTES * frames.length;
  }

  /** Returns the frame of a block, which is valid until another block is loaded. */
  Frame getFrame(int blockIndex) {
    Frame frame = frames[blockIndex];
    if (frame == null) {
      return space.loadBlock(this, blockIndex);
    }
    frame.isReferenced = true;
    return frame;
  }
}
