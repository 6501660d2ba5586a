package io.termflow.dataflow.paging;

/** The memory of one cached block. An evicted frame is reused, so paging creates no garbage. */
final class Frame {
  final long[] words;
  SpilledPage page;
  int blockIndex;
  int cacheIndex;
  boolean isDirty;
  boolean isReferenced;

  Frame(int wordCount, SpilledPage page) {
    words = new long[wordCount];
    this.page = page;
  }
}
