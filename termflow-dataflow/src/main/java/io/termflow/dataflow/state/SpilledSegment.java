package io.termflow.dataflow.state;

import io.termflow.core.Checks;
import io.termflow.dataflow.paging.WordPages;

/**
 * A spilled segment of a {@link HashIndex}. Even a few hot keys touch all blocks of a hash table,
 * so caching blocks does not help it. A summary of an eighth of the segment's size stays in memory
 * instead: an overlay of the recently used entries, and a Bloom filter of the spilled ones. A hot
 * key or a new key then needs no block, and changes reach the segment in batches.
 *
 * <p>The overlay has either all entries with a hash, or none.
 */
final class SpilledSegment {
  private static final int OVERLAY_SHIFT = 4;
  private static final int MIN_OVERLAY_LENGTH = 16;

  /** Marks an entry of the overlay if the spilled entries with its hash are outdated. */
  private static final long DIRTY_BIT = 1L << 31;

  private final PagedSlots spilled;
  private final WordPages summaries;
  private final int filterPageIndex;
  private final int filterLength;
  private PagedSlots overlay;
  private int overlaySize;
  private int filterHashCount;

  /** Uses the pages {@code 2 * segment} and {@code 2 * segment + 1} of {@code summaries}. */
  SpilledSegment(WordPages pages, int segment, WordPages summaries) {
    spilled = new PagedSlots(pages, segment, pages.getWordCount(segment), HashIndex.SEGMENT_BITS);
    this.summaries = summaries;
    filterPageIndex = 2 * segment;
    filterLength = spilled.length() >> OVERLAY_SHIFT;
    overlay = allocateOverlay(Math.max(MIN_OVERLAY_LENGTH, filterLength));
    buildFilter();
  }

  int findFirst(int hash) {
    long entry = overlay.getEntry(overlay.findFirstSlot(hash));
    if (entry == 0 && loadEntries(hash)) {
      entry = overlay.getEntry(overlay.findFirstSlot(hash));
    }
    return getId(entry);
  }

  /** Loads the summary's words for {@code hash} without branching on them; returns their sum. */
  long loadSummary(int hash) {
    return summaries.getWord(filterPageIndex, getFilterOffset(hash))
        + overlay.getEntry(hash >>> overlay.shift());
  }

  void prefetchEntries(int hash) {
    if (isInFilter(hash) && overlay.getEntry(overlay.findFirstSlot(hash)) == 0) {
      spilled
          .pages()
          .prefetchWord(spilled.pageIndex(), (hash >>> spilled.shift()) & (spilled.length() - 1));
    }
  }

  int findNext(int hash, int id) {
    int slot = findOverlaySlot(hash, id);
    return getId(overlay.getEntry(overlay.findSlot(hash, slot + 1)));
  }

  void insertId(int hash, int id) {
    reserveOverlaySlots(1);
    findFirst(hash);
    overlay.addEntry(HashIndex.createEntry(hash, id) | DIRTY_BIT);
    overlaySize++;
  }

  void replaceId(int hash, int oldId, int newId) {
    int slot = findOverlaySlot(hash, oldId);
    overlay.setEntry(slot, HashIndex.createEntry(hash, newId) | DIRTY_BIT);
  }

  /** Changes the spilled entries at once, because the overlay cannot record an absent hash. */
  void removeId(int hash, int id) {
    int removedSlot = findOverlaySlot(hash, id);
    overlay.removeEntry(removedSlot);
    overlaySize--;
    if (isInFilter(hash)) {
      spilled.removeHash(hash);
    }
    int slot = overlay.findFirstSlot(hash);
    if (overlay.getEntry(slot) != 0) {
      overlay.setEntry(slot, overlay.getEntry(slot) | DIRTY_BIT);
    }
  }

  /** Brings the segment's page up to date, and frees the summary. */
  void close() {
    flushOverlay();
    summaries.freePage(filterPageIndex);
    summaries.freePage(overlay.pageIndex());
  }

  private int findOverlaySlot(int hash, int id) {
    findFirst(hash);
    int slot = overlay.findFirstSlot(hash);
    for (long entry; getId(entry = overlay.getEntry(slot)) != id; ) {
      Checks.checkState(entry != 0, "the hash index lacks the entry of a live row");
      slot = overlay.findSlot(hash, slot + 1);
    }
    return slot;
  }

  /** Copies the entries of a hash that the overlay lacks; returns false if there are none. */
  private boolean loadEntries(int hash) {
    if (!isInFilter(hash)) {
      return false;
    }
    int count = 0;
    for (int slot = spilled.findFirstSlot(hash); spilled.getEntry(slot) != 0; count++) {
      slot = spilled.findSlot(hash, slot + 1);
    }
    reserveOverlaySlots(count + 1);
    copyEntries(hash, spilled, overlay);
    overlaySize += count;
    return count > 0;
  }

  private void reserveOverlaySlots(int count) {
    if (overlaySize + count > getOverlayCapacity()) {
      flushOverlay();
      // The filter keeps the hashes of removed entries.
      if (filterHashCount > spilled.length()) {
        buildFilter();
      }
      while (count > getOverlayCapacity()) {
        overlay = allocateOverlay(2 * overlay.length());
      }
    }
  }

  private int getOverlayCapacity() {
    return HashIndex.getSegmentCapacity(overlay.length(), spilled.pageIndex());
  }

  /** The overlay's slots are in the order of the segment's, so this loads each block once. */
  private void flushOverlay() {
    for (int slot = 0; slot < overlay.length(); slot++) {
      long entry = overlay.getEntry(slot);
      if ((entry & DIRTY_BIT) != 0) {
        int hash = HashIndex.getHash(entry);
        if (isInFilter(hash)) {
          spilled.removeHash(hash);
        }
        copyEntries(hash, overlay, spilled);
        addToFilter(hash);
      }
    }
    for (int slot = 0; slot < overlay.length(); slot++) {
      overlay.setEntry(slot, 0);
    }
    overlaySize = 0;
  }

  private static void copyEntries(int hash, PagedSlots source, PagedSlots target) {
    long entry;
    for (int slot = source.findFirstSlot(hash);
        (entry = source.getEntry(slot)) != 0;
        slot = source.findSlot(hash, slot + 1)) {
      target.addEntry(entry & ~DIRTY_BIT);
    }
  }

  private PagedSlots allocateOverlay(int length) {
    summaries.allocatePage(filterPageIndex + 1, length);
    int shift = Integer.numberOfTrailingZeros(Math.max(1, spilled.length() / length));
    return new PagedSlots(summaries, filterPageIndex + 1, length, HashIndex.SEGMENT_BITS + shift);
  }

  private void buildFilter() {
    summaries.allocatePage(filterPageIndex, filterLength);
    filterHashCount = 0;
    for (int slot = 0; slot < spilled.length(); slot++) {
      long entry = spilled.getEntry(slot);
      if (entry != 0) {
        addToFilter(HashIndex.getHash(entry));
      }
    }
  }

  private void addToFilter(int hash) {
    int offset = getFilterOffset(hash);
    summaries.setWord(
        filterPageIndex, offset, summaries.getWord(filterPageIndex, offset) | getFilterBits(hash));
    filterHashCount++;
  }

  private boolean isInFilter(int hash) {
    return (~summaries.getWord(filterPageIndex, getFilterOffset(hash)) & getFilterBits(hash)) == 0;
  }

  private int getFilterOffset(int hash) {
    return (hash >>> HashIndex.SEGMENT_BITS) & (filterLength - 1);
  }

  /** Returns four bits of one word. */
  private static long getFilterBits(int hash) {
    long mixed = hash * 0x9E37_79B9_7F4A_7C15L;
    return 1L << (mixed >>> 58)
        | 1L << (mixed >>> 52)
        | 1L << (mixed >>> 46)
        | 1L << (mixed >>> 40);
  }

  private static int getId(long entry) {
    return (int) (entry & ~DIRTY_BIT) - 1;
  }
}
