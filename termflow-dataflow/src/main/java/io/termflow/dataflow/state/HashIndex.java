package io.termflow.dataflow.state;

import static java.util.Objects.requireNonNull;

import io.termflow.core.Checks;
import io.termflow.dataflow.paging.PageSet;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.paging.WordPages;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An open-addressing multimap from 32-bit hashes to non-negative ids; the caller compares the keys.
 * A large index consists of segments that grow independently, so no insertion rehashes more than a
 * small fraction of it.
 */
final class HashIndex {
  static final int SEGMENT_BITS = 8;

  /** The pages of this many slots stay in the TLB between their prefetch and their use. */
  private static final int WINDOW_SIZE = 128;

  /** The id of a probe that its first two slots did not decide. */
  private static final int UNRESOLVED = -2;

  /** Other tasks evict a larger index from the cache between two epochs. */
  private static final int MAX_CACHED_ENTRY_COUNT = Thresholds.selectValue(1 << 10, 4);

  private static final int MIN_SLOT_COUNT = 64;
  private static final int SLOTS_PER_STEP = 1 << 17;
  private static final int MAX_UNSEGMENTED_ENTRY_COUNT = Thresholds.selectValue(1 << 15, 256);

  /**
   * One page per segment. A slot has the hash in its high half and the id plus 1 below, or is 0.
   */
  private final WordPages pages;

  /** The directory of {@code pages}, in which a spilled segment is null. */
  private long[] @Nullable [] segments = {};

  private final WordPages summaries;
  private @Nullable SpilledSegment[] spilledSegments = {};
  private int segmentMask;
  private int[] segmentSizes = new int[1];
  private int entryCount;

  /** Keeps the compiler from eliminating the loads of {@link #prefetchSlots}. */
  @SuppressWarnings("unused")
  private long prefetchChecksum;

  HashIndex(PageSpace space) {
    pages = new WordPages(space, PageSet.Access.UNIFORM, 1);
    pages.setLoadListener(this::closeSpilledSegment);
    summaries = new WordPages(space, PageSet.Access.CONSTANT, 1);
    replaceSegments(1, MIN_SLOT_COUNT);
  }

  /** Returns the first id with {@code hash}, or -1. */
  int findFirst(int hash) {
    long[] slots = segments[hash & segmentMask];
    return slots != null
        ? findFrom(slots, hash >>> SEGMENT_BITS, hash)
        : getSpilledSegment(hash).findFirst(hash);
  }

  /**
   * Stores the first id, or -1, of each hash. The first pass reads two slots without branching on
   * them, so its cache misses overlap.
   */
  void findFirstIds(int[] hashes, int count, int[] ids) {
    for (int start = 0; start < count; start += WINDOW_SIZE) {
      int end = Math.min(count, start + WINDOW_SIZE);
      if (isLarge()) {
        loadSlots(hashes, start, end);
      }
      probeWindow(hashes, start, end, ids);
    }
  }

  private void probeWindow(int[] hashes, int start, int end, int[] ids) {
    long[] @Nullable [] allSlots = segments;
    int mask = segmentMask;
    for (int index = start; index < end; index++) {
      int hash = hashes[index];
      long[] slots = allSlots[hash & mask];
      if (slots == null) {
        ids[index] = UNRESOLVED;
        continue;
      }
      long first = slots[(hash >>> SEGMENT_BITS) & (slots.length - 1)];
      long second = slots[((hash >>> SEGMENT_BITS) + 1) & (slots.length - 1)];
      long entry = first ^ ((first ^ second) & getCollisionMask(first, hash));
      ids[index] = ((int) entry | (int) getCollisionMask(entry, hash)) - 1;
    }
    for (int index = start; index < end; index++) {
      if (ids[index] == UNRESOLVED) {
        ids[index] = findFirst(hashes[index]);
      }
    }
  }

  /** Returns the id with {@code hash} that follows {@code id}, or -1. */
  int findNext(int hash, int id) {
    long[] slots = segments[hash & segmentMask];
    return slots != null
        ? findFrom(slots, findSlot(slots, hash, id) + 1, hash)
        : getSpilledSegment(hash).findNext(hash, id);
  }

  /**
   * Called for each {@code position} of a loop over {@code hashes[0..count)}. At the start of each
   * window it loads the window's slots without branching on them, so that the cache misses overlap.
   */
  void prefetchSlots(int[] hashes, int position, int count) {
    if (position % WINDOW_SIZE == 0) {
      loadSlots(hashes, position, Math.min(count, position + WINDOW_SIZE));
    }
  }

  void insertId(int hash, int id) {
    if (++entryCount > MAX_UNSEGMENTED_ENTRY_COUNT && segmentMask == 0) {
      reserveEntries(entryCount);
    }
    int segment = hash & segmentMask;
    long[] slots = segments[segment];
    int length = slots != null ? slots.length : pages.getWordCount(segment);
    if (++segmentSizes[segment] > getCapacity(length, segment)) {
      slots = growSegment(segment, length * 2);
    }
    if (slots != null) {
      storeEntry(slots, createEntry(hash, id));
    } else {
      getSpilledSegment(hash).insertId(hash, id);
    }
  }

  void replaceId(int hash, int oldId, int newId) {
    long[] slots = segments[hash & segmentMask];
    if (slots != null) {
      slots[findSlot(slots, hash, oldId)] = createEntry(hash, newId);
    } else {
      getSpilledSegment(hash).replaceId(hash, oldId, newId);
    }
  }

  /** Removes an entry and shifts its successors back, so that no tombstones accumulate. */
  void removeId(int hash, int id) {
    int segment = hash & segmentMask;
    long[] slots = segments[segment];
    if (slots == null) {
      getSpilledSegment(hash).removeId(hash, id);
    } else {
      int mask = slots.length - 1;
      int gap = findSlot(slots, hash, id);
      for (int slot = (gap + 1) & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
        int homeSlot = (int) (slots[slot] >>> (Integer.SIZE + SEGMENT_BITS));
        if (((slot - homeSlot) & mask) >= ((slot - gap) & mask)) {
          slots[gap] = slots[slot];
          gap = slot;
        }
      }
      slots[gap] = 0;
    }
    segmentSizes[segment]--;
    entryCount--;
  }

  /**
   * Sizes a part of an index for {@code expectedCount} entries; returns true when it is complete.
   */
  boolean reserveEntriesGradually(int expectedCount) {
    if (segmentMask == 0) {
      reserveEntries(Math.min(expectedCount, 2 * MAX_UNSEGMENTED_ENTRY_COUNT));
    }
    long allocatedSlotCount = 0;
    for (int segment = 0; segmentMask > 0 && segment <= segmentMask; segment++) {
      int length = findLength(expectedCount / (segmentMask + 1), segment);
      if (pages.getWordCount(segment) < length) {
        if (allocatedSlotCount >= SLOTS_PER_STEP) {
          return false;
        }
        growSegment(segment, length);
        allocatedSlotCount += length;
      }
    }
    return true;
  }

  /** Sizes an unsegmented index for {@code expectedCount} entries. */
  private void reserveEntries(int expectedCount) {
    long[] oldSlots = readSegment(0);
    int segmentCount = expectedCount > MAX_UNSEGMENTED_ENTRY_COUNT ? 1 << SEGMENT_BITS : 1;
    segmentMask = segmentCount - 1;
    replaceSegments(segmentCount, findLength(expectedCount / segmentCount, 0));
    for (long entry : oldSlots) {
      if (entry != 0) {
        entryCount--;
        insertId((int) (entry >>> Integer.SIZE), (int) entry - 1);
      }
    }
  }

  /** Removes all entries, and releases the slots if they were mostly unused. */
  void clear() {
    if (entryCount < pages.getByteCount() / Long.BYTES / 64) {
      replaceSegments(1, MIN_SLOT_COUNT);
    }
    for (int segment = 0; segment <= segmentMask; segment++) {
      long[] slots = segments[segment];
      if (slots == null) {
        allocateSegment(segment, pages.getWordCount(segment));
      } else {
        Arrays.fill(slots, 0);
      }
    }
    Arrays.fill(segmentSizes, 0);
    entryCount = 0;
  }

  boolean isLarge() {
    return entryCount > MAX_CACHED_ENTRY_COUNT;
  }

  boolean isResident() {
    return pages.isResident();
  }

  void freePages() {
    pages.freeAllPages();
    summaries.freeAllPages();
  }

  /**
   * A cache-resident index is limited by mispredicted probes, so it gets a lower load factor. That
   * of a segment is from 1/2 to 3/4, because with equal ones all segments would grow in the same
   * epoch.
   */
  private int getCapacity(int length, int segment) {
    if (segmentMask == 0) {
      return length <= 1 << 14 ? length / 4 : length / 8 * 5;
    }
    return getSegmentCapacity(length, segment);
  }

  static int getSegmentCapacity(int length, int segment) {
    return length / 2 + (int) (((long) length * segment) >> (SEGMENT_BITS + 2));
  }

  private int findLength(int expectedCount, int segment) {
    int length = MIN_SLOT_COUNT;
    while (getCapacity(length, segment) < expectedCount * 17L / 16) {
      length *= 2;
    }
    return length;
  }

  private void replaceSegments(int segmentCount, int length) {
    freePages();
    spilledSegments = new SpilledSegment[segmentCount];
    for (int segment = segmentCount - 1; segment >= 0; segment--) {
      pages.allocatePage(segment, length);
    }
    segments = pages.getResidentPages();
    segmentMask = segmentCount - 1;
    segmentSizes = new int[segmentCount];
  }

  private long[] growSegment(int segment, int length) {
    long[] oldSlots = segmentSizes[segment] == 0 ? new long[0] : readSegment(segment);
    long[] grown = allocateSegment(segment, length);
    for (long entry : oldSlots) {
      if (entry != 0) {
        storeEntry(grown, entry);
      }
    }
    return grown;
  }

  private long[] allocateSegment(int segment, int length) {
    closeSpilledSegment(segment);
    pages.allocatePage(segment, length);
    return requireNonNull(segments[segment]);
  }

  private SpilledSegment getSpilledSegment(int hash) {
    int segment = hash & segmentMask;
    SpilledSegment spilled = spilledSegments[segment];
    if (spilled == null) {
      spilled = spilledSegments[segment] = new SpilledSegment(pages, segment, summaries);
    }
    return spilled;
  }

  private void closeSpilledSegment(int segment) {
    SpilledSegment spilled = spilledSegments[segment];
    if (spilled != null) {
      spilled.close();
      spilledSegments[segment] = null;
    }
  }

  /** Returns the array of a resident segment, or a copy of a spilled one. */
  private long[] readSegment(int segment) {
    long[] slots = segments[segment];
    if (slots == null) {
      closeSpilledSegment(segment);
      slots = new long[pages.getWordCount(segment)];
      Arrays.setAll(slots, slot -> pages.getSpilledWord(segment, slot));
    }
    return slots;
  }

  /** Also loads a slot a few positions on, as probes often continue into the next cache line. */
  private void loadSlots(int[] hashes, int start, int end) {
    if (!pages.isResident()) {
      prefetchSpilledEntries(hashes, start, end);
    }
    long[] @Nullable [] allSlots = segments;
    int mask = segmentMask;
    long checksum = 0;
    for (int index = start; index < end; index++) {
      int hash = hashes[index];
      long[] slots = allSlots[hash & mask];
      if (slots == null) {
        continue;
      }
      checksum +=
          slots[(hash >>> SEGMENT_BITS) & (slots.length - 1)]
              + slots[((hash >>> SEGMENT_BITS) + 4) & (slots.length - 1)];
    }
    prefetchChecksum = checksum;
  }

  private void prefetchSpilledEntries(int[] hashes, int start, int end) {
    long checksum = 0;
    for (int index = start; index < end; index++) {
      SpilledSegment spilled = spilledSegments[hashes[index] & segmentMask];
      checksum += spilled == null ? 0 : spilled.loadSummary(hashes[index]);
    }
    prefetchChecksum = checksum;
    for (int index = start; index < end; index++) {
      if (segments[hashes[index] & segmentMask] == null) {
        getSpilledSegment(hashes[index]).prefetchEntries(hashes[index]);
      }
    }
  }

  /** Returns -1 if a slot holds another hash than {@code hash}, and otherwise 0. */
  private static long getCollisionMask(long entry, int hash) {
    return (-((entry >>> Integer.SIZE) ^ Integer.toUnsignedLong(hash)) & -(long) (int) entry) >> 63;
  }

  static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  static long createEntry(int hash, int id) {
    return (long) hash << Integer.SIZE | (id + 1);
  }

  private static int findFrom(long[] slots, int startSlot, int hash) {
    for (int slot = startSlot; ; slot++) {
      long entry = slots[slot & (slots.length - 1)];
      if ((int) (entry >>> Integer.SIZE) == hash || entry == 0) {
        return (int) entry - 1;
      }
    }
  }

  private static int findSlot(long[] slots, int hash, int id) {
    long entry = createEntry(hash, id);
    int mask = slots.length - 1;
    int slot = (hash >>> SEGMENT_BITS) & mask;
    for (; slots[slot] != entry; slot = (slot + 1) & mask) {
      Checks.checkState(slots[slot] != 0, "the hash index lacks the entry of a live row");
    }
    return slot;
  }

  private static void storeEntry(long[] slots, long entry) {
    int slot = (int) (entry >>> (Integer.SIZE + SEGMENT_BITS));
    while (slots[slot & (slots.length - 1)] != 0) {
      slot++;
    }
    slots[slot & (slots.length - 1)] = entry;
  }

  long getPageBytes() {
    return pages.getByteCount();
  }
}
