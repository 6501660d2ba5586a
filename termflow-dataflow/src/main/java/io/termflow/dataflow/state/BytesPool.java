package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.Hashing;
import io.termflow.dataflow.paging.BytePages;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.paging.PagedLongArray;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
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

  /** A collision in the cache of codes copies a value again, unless it is longer than this. */
  private static final int MAX_REPEATED_VALUE_BYTES = 256;

  private static final int FREE = -1;
  private static final int WINDOW_SIZE = 128;
  private static final int MAX_RECENT_DICTIONARY_COUNT = 16;
  private static final int MAX_RECENT_DICTIONARY_BYTES = 256 << 10;

  /** The space of the pool's pages, and of those of the tables that use it. */
  final PageSpace space;

  /** Two words per id: its page index and start, and its reference count and length. */
  private final PagedLongArray entries;

  private final BytePages pages;
  private final HashIndex index;
  private final PagedIntStack freeIds;
  private final PagedIntStack unreferencedIds;
  private final PagedIntStack.Storage idStorage;
  private final int[] cachedCodes = new int[CODE_CACHE_SIZE];
  private final int[] windowHashes = new int[WINDOW_SIZE];
  private final int[] windowIds = new int[WINDOW_SIZE];
  private final IntList freePageIndexes = new IntList();
  private int[] pageLiveBytes = new int[1];
  private int pageLimit = 1;
  private int idLimit;
  private int activePageIndex;
  private int activePageLength;

  /** The ids below this one have yet to be moved out of sparse pages. */
  private int uncompactedIdLimit;

  private long liveBytes;
  private int maxLength;

  /**
   * The ids of the entries of some recently created dictionaries, which the next operator then need
   * not hash. They are valid until {@link #collectGarbage}.
   */
  private final IdentityHashMap<BytesDictionary, int[]> recentEntryIds = new IdentityHashMap<>();

  /** Keeps the compiler from eliminating the loads of {@link #prefetchValues}. */
  @SuppressWarnings("unused")
  private int prefetchChecksum;

  BytesPool(PageSpace space) {
    this.space = space;
    index = new HashIndex(space);
    entries = new PagedLongArray(space);
    idStorage = new PagedIntStack.Storage(space);
    freeIds = new PagedIntStack(idStorage);
    unreferencedIds = new PagedIntStack(idStorage);
    pages = new BytePages(space);
    pages.allocatePage(0, MIN_PAGE_BYTES / Long.BYTES);
  }

  /** Returns an array that has the value at {@link #getStart}; that index is valid for one step. */
  public byte[] getData(long id) {
    long location = getLocation(id);
    byte[] page = pages.getResidentPage(getPageIndex(location));
    return page != null ? page : copySpilledValue(id, location);
  }

  /** Returns the length of the longest value that was ever interned. */
  public int getMaxLength() {
    return maxLength;
  }

  public int getStart(long id) {
    long location = getLocation(id);
    return pages.getResidentPage(getPageIndex(location)) != null ? (int) location : 0;
  }

  public int getEnd(long id) {
    return getStart(id) + getLength(id);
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
    while (id >= 0 && !hasValue(id, data, start, end)) {
      id = index.findNext(hash, id);
    }
    return id >= 0 || !shouldIntern ? id : addValue(data, start, end, hash);
  }

  /** Stores the id of each of the first {@code count} values, or the NULL word, in {@code ids}. */
  void findIds(BytesVector vector, int count, boolean shouldIntern, long[] ids) {
    BytesDictionary dictionary = vector.dictionary();
    int[] codes = vector.codes();
    int[] knownIds = recentEntryIds.get(dictionary);
    if (knownIds != null) {
      for (int row = 0; row < count; row++) {
        ids[row] = knownIds[codes[row]];
      }
    } else if (dictionary.entryCount() > 2 * count) {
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
    for (int row = 0; row < count && space.getSpilledBytes() > 0; row++) {
      if (nulls == null || !nulls[row]) {
        entries.prefetchWord(2 * (int) ids[row]);
      }
    }
    Map<Integer, Integer> longValueCodes = new HashMap<>();
    int entryCount = 0;
    for (int row = 0; row < count; row++) {
      if (nulls == null || !nulls[row]) {
        int id = (int) ids[row];
        int code = cachedCodes[id & (CODE_CACHE_SIZE - 1)];
        if (code >= entryCount || entryIds[code] != id) {
          int length = getLength(id);
          code = entryCount;
          if (length > MAX_REPEATED_VALUE_BYTES) {
            code = Objects.requireNonNullElse(longValueCodes.putIfAbsent(id, code), code);
          }
          if (code == entryCount) {
            entryIds[code] = id;
            offsets[++entryCount] = Math.addExact(offsets[code], length);
          }
          cachedCodes[id & (CODE_CACHE_SIZE - 1)] = code;
        }
        codes[row] = code;
      }
    }
    prefetchBlocks(entryIds, entryCount);
    byte[] data = new byte[offsets[entryCount]];
    for (int code = 0; code < entryCount; code++) {
      long location = getLocation(entryIds[code]);
      pages.readBytes(
          getPageIndex(location),
          (int) location,
          data,
          offsets[code],
          offsets[code + 1] - offsets[code]);
    }
    BytesDictionary dictionary = new BytesDictionary(data, offsets, Math.max(1, entryCount));
    if (recentEntryIds.size() == MAX_RECENT_DICTIONARY_COUNT) {
      recentEntryIds.clear();
    }
    if (entryCount > 0 && data.length <= MAX_RECENT_DICTIONARY_BYTES) {
      recentEntryIds.put(dictionary, entryIds);
    }
    return new BytesVector(codes, dictionary, nulls);
  }

  void retainId(long id) {
    if (id != RowStore.NULL_WORD) {
      addReferences((int) id, 1);
    }
  }

  void releaseId(long id) {
    if (id != RowStore.NULL_WORD && addReferences((int) id, -1) == 0) {
      unreferencedIds.add((int) id);
    }
  }

  /** Frees or moves a bounded number of values; returns true if no such work is left. */
  boolean collectGarbage() {
    recentEntryIds.clear();
    for (int step = 0; step < 4 * Batch.TARGET_ROW_COUNT && !unreferencedIds.isEmpty(); step++) {
      int id = unreferencedIds.removeLast();
      if (getReferenceCount(id) == 0) {
        index.removeId((int) Hashing.hashBytes(getData(id), getStart(id), getEnd(id)), id);
        addReferences(id, FREE);
        liveBytes -= getLength(id);
        freeIds.add(id);
        releaseBytes(getPageIndex(getLocation(id)), getLength(id));
      }
    }
    return unreferencedIds.isEmpty() && compactPages();
  }

  void freePages() {
    index.freePages();
    entries.freePages();
    idStorage.freePages();
    pages.freeAllPages();
  }

  private long getLocation(long id) {
    return entries.getWord(2 * (int) id);
  }

  private static int getPageIndex(long location) {
    return (int) (location >>> Integer.SIZE);
  }

  private int getLength(long id) {
    return (int) entries.getWord(2 * (int) id + 1);
  }

  private int getReferenceCount(int id) {
    return (int) (entries.getWord(2 * id + 1) >> Integer.SIZE);
  }

  /** Returns the new reference count. */
  private int addReferences(int id, long count) {
    return (int) (entries.addToWord(2 * id + 1, count << Integer.SIZE) >> Integer.SIZE);
  }

  private int getPageLength(int pageIndex) {
    return pages.getWordCount(pageIndex) * Long.BYTES;
  }

  private byte[] copySpilledValue(long id, long location) {
    return pages.copySpilledBytes(getPageIndex(location), (int) location, getLength(id));
  }

  private boolean hasValue(int id, byte[] data, int start, int end) {
    long location = getLocation(id);
    int length = getLength(id);
    byte[] page = pages.getResidentPage(getPageIndex(location));
    return page != null
        ? Arrays.equals(page, (int) location, (int) location + length, data, start, end)
        : Arrays.equals(copySpilledValue(id, location), 0, length, data, start, end);
  }

  /** Returns the id of each code. It loads what a window of them needs first, so misses overlap. */
  private int[] findEntryIds(
      BytesDictionary dictionary, int[] codes, int count, boolean shouldIntern) {
    int[] ids = new int[count];
    byte[] data = dictionary.data();
    for (int first = 0; first < count; first += WINDOW_SIZE) {
      first = index.isResident() ? first : findConsecutiveIds(dictionary, codes, first, count, ids);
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
            id >= 0 && hasValue(id, data, start, end)
                ? id
                : findId(data, start, end, windowHashes[offset], shouldIntern);
      }
    }
    return ids;
  }

  /**
   * Values often recur in the order of their ids: in the next table of a plan or a checkpoint. This
   * finds such a run from {@code first} on without the spilled index, and returns its end.
   */
  private int findConsecutiveIds(
      BytesDictionary dictionary, int[] codes, int first, int count, int[] ids) {
    int end = first;
    for (; end > 1 && end < count && ids[end - 1] == ids[end - 2] + 1; end++) {
      int id = ids[end - 1] + 1;
      if (id >= idLimit
          || getReferenceCount(id) == FREE
          || !hasValue(
              id,
              dictionary.data(),
              dictionary.getStart(codes[end]),
              dictionary.getEnd(codes[end]))) {
        break;
      }
      ids[end] = id;
    }
    return end;
  }

  /** Starts reading the spilled values of those of {@code ids[0..count)} that are not negative. */
  private void prefetchBlocks(int[] ids, int count) {
    for (int offset = 0; offset < count && !pages.isResident(); offset++) {
      if (ids[offset] >= 0) {
        long location = getLocation(ids[offset]);
        pages.prefetchWord(getPageIndex(location), (int) location / Long.BYTES);
      }
    }
  }

  private void prefetchValues(int count) {
    for (int offset = 0; offset < count && space.getSpilledBytes() > 0; offset++) {
      if (windowIds[offset] >= 0) {
        entries.prefetchWord(2 * windowIds[offset]);
      }
    }
    prefetchBlocks(windowIds, count);
    int checksum = 0;
    for (int offset = 0; offset < count; offset++) {
      int id = windowIds[offset];
      if (id >= 0) {
        long location = getLocation(id);
        byte[] page = pages.getResidentPage(getPageIndex(location));
        checksum += page != null ? page[(int) location] : 0;
      }
    }
    prefetchChecksum = checksum;
  }

  private int addValue(byte[] data, int start, int end, int hash) {
    int id = freeIds.isEmpty() ? idLimit++ : freeIds.removeLast();
    entries.ensureCapacity(2L * idLimit);
    int length = end - start;
    entries.setWord(2 * id + 1, length);
    maxLength = Math.max(maxLength, length);
    liveBytes += length;
    storeValue(id, data, start);
    index.insertId(hash, id);
    unreferencedIds.add(id);
    return id;
  }

  private void storeValue(int id, byte[] data, int start) {
    int length = getLength(id);
    if (length > getPageLength(activePageIndex) - activePageLength) {
      addPage(length);
    }
    pages.writeBytes(activePageIndex, activePageLength, data, start, length);
    // The page of an empty value can be freed, and its index reused.
    entries.setWord(
        2 * id, (long) activePageIndex << Integer.SIZE | (length == 0 ? 0 : activePageLength));
    activePageLength += length;
    pageLiveBytes[activePageIndex] += length;
  }

  private void addPage(int minimumBytes) {
    int previousIndex = activePageIndex;
    activePageIndex = freePageIndexes.isEmpty() ? pageLimit++ : freePageIndexes.removeLast();
    if (activePageIndex == pageLiveBytes.length) {
      pageLiveBytes = Arrays.copyOf(pageLiveBytes, 2 * activePageIndex);
    }
    int length = Math.max(minimumBytes, Math.clamp(liveBytes / 4, MIN_PAGE_BYTES, MAX_PAGE_BYTES));
    pages.allocatePage(activePageIndex, Math.ceilDiv(length, Long.BYTES));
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
      pages.freePage(pageIndex);
      freePageIndexes.add(pageIndex);
    }
  }

  /**
   * Empties some pages that are under half full; returns true if no pass is in progress. A pass
   * starts when the unused bytes pay for it.
   */
  private boolean compactPages() {
    if (uncompactedIdLimit == 0
        && pages.getByteCount() - getPageLength(activePageIndex)
            > 5 * liveBytes / 2 + 4L * idLimit) {
      uncompactedIdLimit = idLimit;
    }
    for (long budget = MAX_PAGE_BYTES; budget > 0 && uncompactedIdLimit > 0; budget -= 32) {
      int id = --uncompactedIdLimit;
      int pageIndex = getPageIndex(getLocation(id));
      if (getReferenceCount(id) != FREE
          && pageIndex != activePageIndex
          && pageLiveBytes[pageIndex] < getPageLength(pageIndex) / 2) {
        storeValue(id, getData(id), getStart(id));
        releaseBytes(pageIndex, getLength(id));
        budget -= getLength(id);
      }
    }
    return uncompactedIdLimit == 0;
  }
}
