package io.termflow.dataflow.paging;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Pages of byte strings, which may cross the blocks of a spilled page. */
public final class BytePages extends PageSet {
  private byte[] @Nullable [] residentPages = {};

  public BytePages(PageSpace space) {
    super(space, Access.CLUSTERED, BlockFile.SLOT_WORD_COUNT);
  }

  /** Returns null unless the page is resident. */
  public byte @Nullable [] getResidentPage(int pageIndex) {
    return residentPages[pageIndex];
  }

  public byte[] copySpilledBytes(int pageIndex, int offset, int length) {
    byte[] bytes = new byte[length];
    transferBytes(pageIndex, offset, bytes, 0, length, false);
    return bytes;
  }

  public void readBytes(int pageIndex, int offset, byte[] bytes, int start, int length) {
    byte[] page = residentPages[pageIndex];
    if (page == null) {
      transferBytes(pageIndex, offset, bytes, start, length, false);
    } else {
      System.arraycopy(page, offset, bytes, start, length);
    }
  }

  public void writeBytes(int pageIndex, int offset, byte[] bytes, int start, int length) {
    byte[] page = residentPages[pageIndex];
    if (page == null) {
      transferBytes(pageIndex, offset, bytes, start, length, true);
    } else {
      System.arraycopy(bytes, start, page, offset, length);
    }
  }

  private void transferBytes(
      int pageIndex, int offset, byte[] bytes, int start, int length, boolean isWrite) {
    for (int copiedCount = 0; copiedCount < length; ) {
      Frame frame = getFrame(pageIndex, (offset + copiedCount) / BlockFile.SLOT_BYTES);
      int blockOffset = (offset + copiedCount) % BlockFile.SLOT_BYTES;
      int count = Math.min(length - copiedCount, BlockFile.SLOT_BYTES - blockOffset);
      MemorySegment block = MemorySegment.ofArray(frame.words);
      if (isWrite) {
        frame.isDirty = true;
        MemorySegment.copy(bytes, start + copiedCount, block, JAVA_BYTE, blockOffset, count);
      } else {
        MemorySegment.copy(block, JAVA_BYTE, blockOffset, bytes, start + copiedCount, count);
      }
      copiedCount += count;
    }
  }

  @Override
  long[] getResidentWords(int pageIndex) {
    return MemorySegment.ofArray(requireNonNull(residentPages[pageIndex]))
        .toArray(JAVA_LONG_UNALIGNED);
  }

  @Override
  void setResidentWords(int pageIndex, long[] words) {
    residentPages[pageIndex] = MemorySegment.ofArray(words).toArray(JAVA_BYTE);
  }

  @Override
  void resizeDirectory(int pageCount) {
    residentPages = Arrays.copyOf(residentPages, pageCount);
  }

  @Override
  void allocateResidentPage(int pageIndex, int wordCount) {
    residentPages[pageIndex] = new byte[wordCount * Long.BYTES];
  }

  @Override
  void removeResidentPage(int pageIndex) {
    residentPages[pageIndex] = null;
  }

  @Override
  int getResidentWordCount(int pageIndex) {
    byte[] page = residentPages[pageIndex];
    return page == null ? 0 : page.length / Long.BYTES;
  }
}
