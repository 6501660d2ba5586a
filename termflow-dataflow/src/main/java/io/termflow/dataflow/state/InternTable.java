package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Hashing;
import io.termflow.core.batch.ShortBytes;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.paging.PagedLongArray;
import java.util.Arrays;

/**
 * Distinct byte strings with reference counts. An entry has a header with the count and the length,
 * and two words. These hold the first and the last 8 bytes of an inline string, so that one cache
 * line serves a comparison, a copy and the count. For a longer string they hold its location in the
 * arena, and its hash and length. An unreferenced entry stays valid until {@link #collectGarbage}.
 */
final class InternTable {
  static final int MAX_INLINE_LENGTH = 2 * Long.BYTES;

  /** The most strings of one {@link #findEntries}. */
  static final int WINDOW_SIZE = 128;

  private static final int ENTRY_WORD_COUNT = 3;
  private static final int LENGTH_BITS = 8;
  private static final int EXTERNAL_LENGTH = MAX_INLINE_LENGTH + 1;
  private static final long FREE_HEADER = -1;

  private final PagedLongArray entries;
  private final ByteArena arena;
  private final HashIndex index;
  private final PagedIntStack.Storage stackStorage;
  private final PagedIntStack freeEntries;
  private final PagedIntStack unreferencedEntries;
  private final PageSpace space;
  private final int[] windowHashes = new int[WINDOW_SIZE];
  private int entryLimit;

  /** The entries below this one have yet to be moved out of sparse pages. */
  private int uncompactedEntryLimit;

  /** Keeps the compiler from eliminating the loads of {@link #prefetchEntries}. */
  @SuppressWarnings("unused")
  private long prefetchChecksum;

  InternTable(PageSpace space) {
    this.space = space;
    index = new HashIndex(space);
    entries = new PagedLongArray(space);
    stackStorage = new PagedIntStack.Storage(space);
    freeEntries = new PagedIntStack(stackStorage);
    unreferencedEntries = new PagedIntStack(stackStorage);
    arena = new ByteArena(space);
  }

  boolean isInline(int entry) {
    return (byte) getWord(entry, 0) != EXTERNAL_LENGTH;
  }

  int getLength(int entry) {
    int length = (byte) getWord(entry, 0);
    return length != EXTERNAL_LENGTH ? length : (int) getWord(entry, 2);
  }

  /** See {@link ByteArena#getData}; {@code entry} is not inline. */
  byte[] getExternalData(int entry) {
    return arena.getData(getWord(entry, 1), getLength(entry));
  }

  int getExternalStart(int entry) {
    return arena.getStart(getWord(entry, 1));
  }

  /** Copies a string of {@code length} bytes; it writes at least 8 bytes. */
  void copyString(int entry, int length, byte[] target, int start) {
    if (length > MAX_INLINE_LENGTH) {
      arena.copyBytes(getWord(entry, 1), target, start, length);
      return;
    }
    ShortBytes.setLong(target, start + Math.max(0, length - Long.BYTES), getWord(entry, 2));
    ShortBytes.setLong(target, start, getWord(entry, 1));
  }

  /** Returns the entry of a string; -1 if it has none and {@code shouldInsert} is false. */
  int findEntry(byte[] data, int start, int length, boolean shouldInsert) {
    return findEntry(data, start, length, hashString(data, start, length), shouldInsert);
  }

  /** Calls {@link #findEntry} for several strings, whose cache misses or disk reads overlap. */
  void findEntries(
      byte[] data, int[] starts, int[] lengths, int count, boolean shouldInsert, int[] found) {
    if (!index.isResident() && findConsecutiveEntries(data, starts, lengths, count, found)) {
      return;
    }
    int[] hashes = windowHashes;
    for (int position = 0; position < count; position++) {
      hashes[position] = hashString(data, starts[position], lengths[position]);
    }
    index.findFirstIds(hashes, count, found);
    prefetchEntries(found, count);
    for (int position = 0; position < count; position++) {
      int start = starts[position];
      if (found[position] < 0 || !hasString(found[position], data, start, lengths[position])) {
        found[position] = findEntry(data, start, lengths[position], hashes[position], shouldInsert);
      }
    }
  }

  /** Starts loading those of {@code selected[0..count)} that are not negative. */
  void prefetchEntries(int[] selected, int count) {
    boolean isSpilled = space.getSpilledBytes() > 0;
    if (entryLimit <= WINDOW_SIZE && !isSpilled) {
      return;
    }
    for (int position = 0; isSpilled && position < count; position++) {
      if (selected[position] >= 0) {
        entries.prefetchWord(ENTRY_WORD_COUNT * selected[position]);
      }
    }
    long checksum = 0;
    for (int position = 0; position < count; position++) {
      int entry = selected[position];
      if (entry >= 0) {
        checksum += isInline(entry) ? getWord(entry, 2) : arena.prefetchBytes(getWord(entry, 1));
      }
    }
    prefetchChecksum = checksum;
  }

  void retainEntry(int entry) {
    entries.addToWord(ENTRY_WORD_COUNT * entry, 1 << LENGTH_BITS);
  }

  void releaseEntry(int entry) {
    if (entries.addToWord(ENTRY_WORD_COUNT * entry, -1 << LENGTH_BITS) >> LENGTH_BITS == 0) {
      unreferencedEntries.add(entry);
    }
  }

  /**
   * Changes the reference count without scheduling a collection, so the caller must undo it.
   * Returns the length of the entry in the arena if no reference is left, and otherwise 0.
   */
  int adjustReferenceCount(int entry, int change) {
    long header = entries.addToWord(ENTRY_WORD_COUNT * entry, (long) change << LENGTH_BITS);
    return header == EXTERNAL_LENGTH ? getLength(entry) : 0;
  }

  long getUnusedBytes() {
    return arena.getUnusedBytes();
  }

  /** Frees or moves a bounded number of strings; returns true if no such work is left. */
  boolean collectGarbage() {
    for (int visitedCount = 0;
        visitedCount < 4 * Batch.TARGET_ROW_COUNT && !unreferencedEntries.isEmpty();
        visitedCount += WINDOW_SIZE) {
      freeWindow();
    }
    return unreferencedEntries.isEmpty() && compactArena();
  }

  void freePages() {
    index.freePages();
    entries.freePages();
    stackStorage.freePages();
    arena.freePages();
  }

  private long getWord(int entry, int word) {
    return entries.getWord(ENTRY_WORD_COUNT * entry + word);
  }

  private void setWord(int entry, int word, long value) {
    entries.setWord(ENTRY_WORD_COUNT * entry + word, value);
  }

  private static long getLastWord(byte[] data, int start, int length) {
    return length > Long.BYTES ? ShortBytes.getLong(data, start + length - Long.BYTES) : 0;
  }

  private static int hashString(byte[] data, int start, int length) {
    return length > MAX_INLINE_LENGTH
        ? (int) Hashing.hashBytes(data, start, start + length)
        : hashWords(ShortBytes.getFirstWord(data, start, length), getLastWord(data, start, length));
  }

  private static int hashWords(long first, long last) {
    return (int) Hashing.combineHash(Hashing.combineHash(1, first), last);
  }

  boolean hasString(int entry, byte[] data, int start, int length) {
    if (length > MAX_INLINE_LENGTH) {
      return hasExternalString(entry, data, start, length);
    }
    return (byte) getWord(entry, 0) == length
        && getWord(entry, 1) == ShortBytes.getFirstWord(data, start, length)
        && getWord(entry, 2) == getLastWord(data, start, length);
  }

  private boolean hasExternalString(int entry, byte[] data, int start, int length) {
    if (getLength(entry) != length) {
      return false;
    }
    int ownStart = getExternalStart(entry);
    return Arrays.equals(
        getExternalData(entry), ownStart, ownStart + length, data, start, start + length);
  }

  private int findEntry(byte[] data, int start, int length, int hash, boolean shouldInsert) {
    int entry = index.findFirst(hash);
    while (entry >= 0 && !hasString(entry, data, start, length)) {
      entry = index.findNext(hash, entry);
    }
    return entry >= 0 || !shouldInsert ? entry : insertString(data, start, length, hash);
  }

  /**
   * Strings often recur in the order of their entries: in the next table of a plan or a checkpoint.
   * Returns whether all strings form such a run, which takes one probe of the spilled index.
   */
  private boolean findConsecutiveEntries(
      byte[] data, int[] starts, int[] lengths, int count, int[] found) {
    int first = count == 0 ? -1 : findEntry(data, starts[0], lengths[0], false);
    boolean isRun = first >= 0 && first + count <= entryLimit;
    for (int position = 0; isRun && position < count; position++) {
      found[position] = first + position;
      isRun = hasString(first + position, data, starts[position], lengths[position]);
    }
    return isRun;
  }

  private int insertString(byte[] data, int start, int length, int hash) {
    int entry = freeEntries.isEmpty() ? entryLimit++ : freeEntries.removeLast();
    entries.ensureCapacity((long) ENTRY_WORD_COUNT * entryLimit);
    setWord(entry, 0, Math.min(length, EXTERNAL_LENGTH));
    if (length > MAX_INLINE_LENGTH) {
      setWord(entry, 1, arena.storeBytes(data, start, length));
      setWord(entry, 2, (long) hash << Integer.SIZE | length);
    } else {
      setWord(entry, 1, ShortBytes.getFirstWord(data, start, length));
      setWord(entry, 2, getLastWord(data, start, length));
    }
    index.insertId(hash, entry);
    unreferencedEntries.add(entry);
    return entry;
  }

  private void freeWindow() {
    int[] freed = new int[WINDOW_SIZE];
    int count = 0;
    for (int step = 0; step < WINDOW_SIZE && !unreferencedEntries.isEmpty(); step++) {
      int entry = unreferencedEntries.removeLast();
      if (getWord(entry, 0) >> LENGTH_BITS != 0) {
        continue;
      }
      if (isInline(entry)) {
        windowHashes[count] = hashWords(getWord(entry, 1), getWord(entry, 2));
      } else {
        windowHashes[count] = (int) (getWord(entry, 2) >> Integer.SIZE);
        arena.releaseBytes(getWord(entry, 1), getLength(entry));
      }
      setWord(entry, 0, FREE_HEADER);
      freeEntries.add(entry);
      freed[count++] = entry;
    }
    for (int position = 0; position < count; position++) {
      index.prefetchSlots(windowHashes, position, count);
      index.removeId(windowHashes[position], freed[position]);
    }
  }

  /** Empties some sparse pages; returns true if no pass is in progress. */
  private boolean compactArena() {
    if (uncompactedEntryLimit == 0 && arena.shouldCompact(4L * entryLimit)) {
      uncompactedEntryLimit = entryLimit;
    }
    for (long budget = ByteArena.MAX_PAGE_BYTES;
        budget > 0 && uncompactedEntryLimit > 0;
        budget -= 32) {
      int entry = --uncompactedEntryLimit;
      long location = getWord(entry, 1);
      if (!isInline(entry) && arena.isInSparsePage(location)) {
        int length = getLength(entry);
        setWord(
            entry, 1, arena.storeBytes(getExternalData(entry), getExternalStart(entry), length));
        arena.releaseBytes(location, length);
        budget -= length;
      }
    }
    return uncompactedEntryLimit == 0;
  }
}
