package io.termflow.dataflow.state;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.Hashing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The interned BYTES values of one task, in a compacting arena. Equal values have equal ids, so
 * tables hash and compare them as integers. An unreferenced id stays valid until {@link
 * #collectGarbage}.
 */
public final class BytesPool {
  private static final int MAX_ARENA_BYTES = Integer.MAX_VALUE - 16;
  private static final int CODE_CACHE_SIZE = 1024;
  private static final int FREE = -1;

  private final HashIndex index = new HashIndex();
  private final IntList freeIds = new IntList();
  private final IntList unreferencedIds = new IntList();
  private final int[] cachedCodes = new int[CODE_CACHE_SIZE];
  private byte[] arena = new byte[256];
  private int[] starts = new int[16];
  private int[] lengths = new int[16];
  private int[] referenceCounts = new int[16];
  private int idLimit;
  private int arenaLength;
  private long liveBytes;
  private int maxLength;

  /** Returns the array that holds all values; interning a value may replace it. */
  public byte[] getData() {
    return arena;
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
    int hash = (int) Hashing.hashBytes(data, start, end);
    int id = index.findFirst(hash);
    while (id >= 0 && !Arrays.equals(arena, starts[id], getEnd(id), data, start, end)) {
      id = index.findNext(hash, id);
    }
    return id >= 0 || !shouldIntern ? id : addValue(data, start, end, hash);
  }

  /** Stores the id of each of the first {@code count} values, or the NULL word, in {@code ids}. */
  void findIds(BytesVector vector, int count, boolean shouldIntern, long[] ids) {
    BytesDictionary dictionary = vector.dictionary();
    int[] codes = vector.codes();
    if (dictionary.entryCount() > 2 * count) {
      for (int row = 0; row < count; row++) {
        ids[row] = findId(dictionary, codes[row], shouldIntern);
      }
    } else {
      int[] idsPlusOne = new int[dictionary.entryCount()];
      for (int row = 0; row < count; row++) {
        int code = codes[row];
        if (idsPlusOne[code] == 0) {
          idsPlusOne[code] = findId(dictionary, code, shouldIntern) + 1;
        }
        ids[row] = idsPlusOne[code] - 1L;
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
      System.arraycopy(arena, starts[id], data, offsets[code], lengths[id]);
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

  /** Frees a bounded number of unreferenced values; returns true if none is left. */
  boolean collectGarbage() {
    for (int step = 0; step < 4 * Batch.TARGET_ROW_COUNT && !unreferencedIds.isEmpty(); step++) {
      int id = unreferencedIds.removeLast();
      if (referenceCounts[id] == 0) {
        index.removeId((int) Hashing.hashBytes(arena, starts[id], getEnd(id)), id);
        referenceCounts[id] = FREE;
        liveBytes -= lengths[id];
        freeIds.add(id);
      }
    }
    return unreferencedIds.isEmpty();
  }

  long getMemoryBytes() {
    return arena.length + 3L * Integer.BYTES * starts.length + index.getMemoryBytes();
  }

  private int addValue(byte[] data, int start, int end, int hash) {
    maxLength = Math.max(maxLength, end - start);
    int length = end - start;
    if (length > arena.length - arenaLength) {
      compactArena(length);
    }
    int id = freeIds.isEmpty() ? idLimit++ : freeIds.removeLast();
    if (id == starts.length) {
      starts = Arrays.copyOf(starts, id * 2);
      lengths = Arrays.copyOf(lengths, id * 2);
      referenceCounts = Arrays.copyOf(referenceCounts, id * 2);
    }
    System.arraycopy(data, start, arena, arenaLength, length);
    starts[id] = arenaLength;
    lengths[id] = length;
    referenceCounts[id] = 0;
    arenaLength += length;
    liveBytes += length;
    index.insertId(hash, id);
    unreferencedIds.add(id);
    return id;
  }

  private void compactArena(int extraBytes) {
    long requiredBytes = liveBytes + extraBytes;
    if (requiredBytes > MAX_ARENA_BYTES) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the distinct variable-length values of one task need "
              + requiredBytes
              + " bytes, but the limit is "
              + MAX_ARENA_BYTES
              + "; increase the parallelism");
    }
    byte[] compacted = new byte[(int) Math.min(MAX_ARENA_BYTES, 2 * requiredBytes + 4L * idLimit)];
    arenaLength = 0;
    for (int id = 0; id < idLimit; id++) {
      if (referenceCounts[id] != FREE) {
        System.arraycopy(arena, starts[id], compacted, arenaLength, lengths[id]);
        starts[id] = arenaLength;
        arenaLength += lengths[id];
      }
    }
    arena = compacted;
  }
}
