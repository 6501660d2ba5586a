package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.Hashing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The interned BYTES values of one task, in pages that are compacted gradually. Equal values have
 * equal ids, so tables hash and compare them as integers. An unreferenced id stays valid until
 * {@link #collectGarbage}.
 */
public final class BytesPool {
  private static final int MIN_PAGE_BYTES = 256;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int CODE_CACHE_SIZE = 1024;
  private static final int FREE = -1;
  private static final int WINDOW_SIZE = 128;
  private static final byte[] FREE_PAGE = {};

  private final HashIndex index = new HashIndex();
  private final IntList freeIds = new IntList();
  private final IntList unreferencedIds = new IntList();
  private final int[] cachedCodes = new int[CODE_CACHE_SIZE];
  private final int[] windowHashes = new int[WINDOW_SIZE];
  private final int[] windowIds = new int[WINDOW_SIZE];
  private final IntList freePageIndexes = new IntList();
  private byte[][] pages = {new byte[MIN_PAGE_BYTES]};
  private int[] pageLiveBytes = new int[1];
  private int pageLimit = 1;
  private int[] pageIndexes = new int[16];
  private int[] starts = new int[16];
  private int[] lengths = new int[16];
  private int[] referenceCounts = new int[16];
  private int idLimit;
  private int activePageIndex;
  private int activePageLength;
  private long pageBytes = MIN_PAGE_BYTES;

  /** The ids below this one have yet to be moved out of sparse pages. */
  private int uncompactedIdLimit;

  private long liveBytes;
  private int maxLength;

  /** Keeps the compiler from eliminating the loads of {@link #prefetchValues}. */
  @SuppressWarnings("unused")
  private int prefetchChecksum;

  /** Returns the array that holds a value until the next {@link #collectGarbage}. */
  public byte[] getData(long id) {
    return pages[pageIndexes[(int) id]];
  }

  /** Returns the length of the longest value that was ever interned. */
  public int getMaxLength() {
    return maxLength;
  }

  public int getStart(long id) {
    return starts[(int) id];
  }

  public int getEnd(long id) {
    return starts[(int) id] + lengths[(int) id];
  }

  /** Returns the id of a dictionary entry; -1 if it has none and {@code shouldIntern} is false. */
  int findId(BytesDictionary dictionary, int code, boolean shouldIntern) {
    byte[] data = dictionary.data();
    int start = dictionary.getStart(code);
    int end = dictionary.getEnd(code);
    return findId(data, start, end, shouldIntern);
  }

  int findId(byte[] data, int start, int end, boolean shouldIntern) {
    return findId(data, start, end, (int) Hashing.hashBytes(data, start, end), shouldIntern);
  }

  private int findId(byte[] data, int start, int end, int hash, boolean shouldIntern) {
    int id = index.findFirst(hash);
    while (id >= 0 && !Arrays.equals(getData(id), starts[id], getEnd(id), data, start, end)) {
      id = index.findNext(hash, id);
    }
    return id >= 0 || !shouldIntern ? id : addValue(data, start, end, hash);
  }

  /** Stores the id of each of the first {@code count} values, or the NULL word, in {@code ids}. */
  void findIds(BytesVector vector, int count, boolean shouldIntern, long[] ids) {
    BytesDictionary dictionary = vector.dictionary();
    int[] codes = vector.codes();
    if (dictionary.entryCount() > 2 * count) {
      int[] rowIds = findEntryIds(dictionary, codes, count, shouldIntern);
      for (int row = 0; row < count; row++) {
        ids[row] = rowIds[row];
      }
    } else {
      int[] ranksPlusOne = new int[dictionary.entryCount()];
      int[] usedCodes = new int[Math.min(count, ranksPlusOne.length)];
      int usedCount = 0;
      for (int row = 0; row < count; row++) {
        if (ranksPlusOne[codes[row]] == 0) {
          usedCodes[usedCount] = codes[row];
          ranksPlusOne[codes[row]] = ++usedCount;
        }
      }
      int[] usedIds = findEntryIds(dictionary, usedCodes, usedCount, shouldIntern);
      for (int row = 0; row < count; row++) {
        ids[row] = usedIds[ranksPlusOne[codes[row]] - 1];
      }
    }
    boolean[] nulls = vector.nulls();
    for (int row = 0; nulls != null && row < count; row++) {
      ids[row] = nulls[row] ? RowStore.NULL_WORD : ids[row];
    }
  }

  /** Copies the values of {@code ids} to a vector; the ids of NULL rows are ignored. */
  BytesVector createVector(long[] ids, boolean @Nullable [] nulls, int count) {
    int[] codes = new int[count];
    int[] entryIds = new int[count];
    int[] offsets = new int[count + 2];
    int entryCount = 0;
    for (int row = 0; row < count; row++) {
      if (nulls == null || !nulls[row]) {
        int id = (int) ids[row];
        int code = cachedCodes[id & (CODE_CACHE_SIZE - 1)];
        if (code >= entryCount || entryIds[code] != id) {
          code = entryCount++;
          entryIds[code] = id;
          offsets[entryCount] = offsets[code] + lengths[id];
          cachedCodes[id & (CODE_CACHE_SIZE - 1)] = code;
        }
        codes[row] = code;
      }
    }
    byte[] data = new byte[offsets[entryCount]];
    for (int code = 0; code < entryCount; code++) {
      int id = entryIds[code];
      System.arraycopy(getData(id), starts[id], data, offsets[code], lengths[id]);
    }
    return new BytesVector(
        codes, new BytesDictionary(data, offsets, Math.max(1, entryCount)), nulls);
  }

  void retainId(long id) {
    if (id != RowStore.NULL_WORD) {
      referenceCounts[(int) id]++;
    }
  }

  void releaseId(long id) {
    if (id != RowStore.NULL_WORD && --referenceCounts[(int) id] == 0) {
      unreferencedIds.add((int) id);
    }
  }

  /** Frees or moves a bounded number of values; returns true if no such work is left. */
  boolean collectGarbage() {
    for (int step = 0; step < 4 * Batch.TARGET_ROW_COUNT && !unreferencedIds.isEmpty(); step++) {
      int id = unreferencedIds.removeLast();
      if (referenceCounts[id] == 0) {
        index.removeId((int) Hashing.hashBytes(getData(id), starts[id], getEnd(id)), id);
        referenceCounts[id] = FREE;
        liveBytes -= lengths[id];
        freeIds.add(id);
        releaseBytes(pageIndexes[id], lengths[id]);
      }
    }
    return unreferencedIds.isEmpty() && compactPages();
  }

  long getMemoryBytes() {
    return pageBytes + 4L * Integer.BYTES * starts.length + index.getMemoryBytes();
  }

  /** Returns the id of each code. It loads what a window of them needs first, so misses overlap. */
  private int[] findEntryIds(
      BytesDictionary dictionary, int[] codes, int count, boolean shouldIntern) {
    int[] ids = new int[count];
    byte[] data = dictionary.data();
    for (int first = 0; first < count; first += WINDOW_SIZE) {
      int size = Math.min(WINDOW_SIZE, count - first);
      for (int offset = 0; offset < size; offset++) {
        int code = codes[first + offset];
        windowHashes[offset] =
            (int) Hashing.hashBytes(data, dictionary.getStart(code), dictionary.getEnd(code));
      }
      index.findFirstIds(windowHashes, size, windowIds);
      prefetchValues(size);
      for (int offset = 0; offset < size; offset++) {
        int start = dictionary.getStart(codes[first + offset]);
        int end = dictionary.getEnd(codes[first + offset]);
        int id = windowIds[offset];
        ids[first + offset] =
            id >= 0 && Arrays.equals(getData(id), starts[id], getEnd(id), data, start, end)
                ? id
                : findId(data, start, end, windowHashes[offset], shouldIntern);
      }
    }
    return ids;
  }

  private void prefetchValues(int count) {
    int checksum = 0;
    for (int offset = 0; offset < count; offset++) {
      int id = windowIds[offset];
      if (id >= 0 && lengths[id] > 0) {
        checksum += getData(id)[starts[id]];
      }
    }
    prefetchChecksum = checksum;
  }

  private int addValue(byte[] data, int start, int end, int hash) {
    int id = freeIds.isEmpty() ? idLimit++ : freeIds.removeLast();
    if (id == starts.length) {
      pageIndexes = Arrays.copyOf(pageIndexes, id * 2);
      starts = Arrays.copyOf(starts, id * 2);
      lengths = Arrays.copyOf(lengths, id * 2);
      referenceCounts = Arrays.copyOf(referenceCounts, id * 2);
    }
    lengths[id] = end - start;
    maxLength = Math.max(maxLength, lengths[id]);
    referenceCounts[id] = 0;
    liveBytes += lengths[id];
    storeValue(id, data, start);
    index.insertId(hash, id);
    unreferencedIds.add(id);
    return id;
  }

  private void storeValue(int id, byte[] data, int start) {
    int length = lengths[id];
    if (length > pages[activePageIndex].length - activePageLength) {
      addPage(length);
    }
    System.arraycopy(data, start, pages[activePageIndex], activePageLength, length);
    pageIndexes[id] = activePageIndex;
    // The page of an empty value can be freed, and its index reused.
    starts[id] = length == 0 ? 0 : activePageLength;
    activePageLength += length;
    pageLiveBytes[activePageIndex] += length;
  }

  private void addPage(int minimumBytes) {
    int previousIndex = activePageIndex;
    activePageIndex = freePageIndexes.isEmpty() ? pageLimit++ : freePageIndexes.removeLast();
    if (activePageIndex == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pages.length);
      pageLiveBytes = Arrays.copyOf(pageLiveBytes, pages.length);
    }
    pages[activePageIndex] =
        new byte[Math.max(minimumBytes, Math.clamp(liveBytes / 4, MIN_PAGE_BYTES, MAX_PAGE_BYTES))];
    pageBytes += pages[activePageIndex].length;
    activePageLength = 0;
    freePageIfEmpty(previousIndex);
  }

  private void releaseBytes(int pageIndex, int length) {
    if (length > 0) {
      pageLiveBytes[pageIndex] -= length;
      freePageIfEmpty(pageIndex);
    }
  }

  private void freePageIfEmpty(int pageIndex) {
    if (pageLiveBytes[pageIndex] == 0 && pageIndex != activePageIndex) {
      pageBytes -= pages[pageIndex].length;
      pages[pageIndex] = FREE_PAGE;
      freePageIndexes.add(pageIndex);
    }
  }

  /**
   * Empties some pages that are under half full; returns true if no pass is in progress. A pass
   * starts when the unused bytes pay for it.
   */
  private boolean compactPages() {
    if (uncompactedIdLimit == 0
        && pageBytes - pages[activePageIndex].length > 5 * liveBytes / 2 + 4L * idLimit) {
      uncompactedIdLimit = idLimit;
    }
    for (long budget = MAX_PAGE_BYTES; budget > 0 && uncompactedIdLimit > 0; budget -= 32) {
      int id = --uncompactedIdLimit;
      int pageIndex = pageIndexes[id];
      if (referenceCounts[id] != FREE
          && pageIndex != activePageIndex
          && pageLiveBytes[pageIndex] < pages[pageIndex].length / 2) {
        storeValue(id, pages[pageIndex], starts[id]);
        releaseBytes(pageIndex, lengths[id]);
        budget -= lengths[id];
      }
    }
    return uncompactedIdLimit == 0;
  }
}
