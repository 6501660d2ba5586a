package io.termflow.dataflow.paging;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Pages of records of 64-bit words. No record crosses a block of a spilled page. */
public final class WordPages extends PageSet {
  private long[] @Nullable [] residentPages = {};

  public WordPages(PageSpace space, Access access, int recordWordCount) {
    super(
        space, access, Math.max(1, BlockFile.SLOT_WORD_COUNT / recordWordCount) * recordWordCount);
  }

  /**
   * Returns the directory, with null for each page that is not resident. {@link #allocatePage} may
   * replace it.
   */
  public long[] @Nullable [] getResidentPages() {
    return residentPages;
  }

  public long getWord(int pageIndex, int offset) {
    long[] page = residentPages[pageIndex];
    return page != null ? page[offset] : getSpilledWord(pageIndex, offset);
  }

  public void setWord(int pageIndex, int offset, long word) {
    long[] page = residentPages[pageIndex];
    if (page != null) {
      page[offset] = word;
    } else {
      setSpilledWord(pageIndex, offset, word);
    }
  }

  public long getSpilledWord(int pageIndex, int offset) {
    int blockIndex = offset / blockWordCount;
    return getFrame(pageIndex, blockIndex).words[offset - blockIndex * blockWordCount];
  }

  public void setSpilledWord(int pageIndex, int offset, long word) {
    int blockIndex = offset / blockWordCount;
    Frame frame = getFrame(pageIndex, blockIndex);
    frame.isDirty = true;
    frame.words[offset - blockIndex * blockWordCount] = word;
  }

  /**
   * Returns the writable block of a spilled page that has the word {@code offset} at {@link
   * #getBlockOffset}. It stays valid during the pool's next three calls of this method.
   */
  public long[] pinBlock(int pageIndex, int offset) {
    Frame frame = getFrame(pageIndex, offset / blockWordCount);
    frame.isDirty = true;
    space.getPool().cache.pinFrame(frame);
    return frame.words;
  }

  /** Like {@link #pinBlock}, but read-only, and valid only until the next access to any page. */
  public long[] readBlock(int pageIndex, int offset) {
    return getFrame(pageIndex, offset / blockWordCount).words;
  }

  public int getBlockOffset(int offset) {
    return offset % blockWordCount;
  }

  @Override
  long[] getResidentWords(int pageIndex) {
    return requireNonNull(residentPages[pageIndex]);
  }

  @Override
  void setResidentWords(int pageIndex, long[] words) {
    residentPages[pageIndex] = words;
  }

  @Override
  void resizeDirectory(int pageCount) {
    residentPages = Arrays.copyOf(residentPages, pageCount);
  }

  @Override
  void allocateResidentPage(int pageIndex, int wordCount) {
    residentPages[pageIndex] = new long[wordCount];
  }

  @Override
  void removeResidentPage(int pageIndex) {
    residentPages[pageIndex] = null;
  }

  @Override
  int getResidentWordCount(int pageIndex) {
    long[] page = residentPages[pageIndex];
    return page == null ? 0 : page.length;
  }
}
