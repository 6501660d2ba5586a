package io.termflow.dataflow.join;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.paging.PagedLongArray;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.state.DerivedIndex;
import io.termflow.dataflow.state.Partitioner;
import io.termflow.dataflow.state.Segment;
import io.termflow.dataflow.state.StateTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;

/**
 * Finds the runs of rows with one key hash in the segments of {@link SealedRows}. Entries are only
 * appended, to the newest of a few hash tables of fixed size. A table is dropped whole when most of
 * its segments have expired, so expiry costs no work per row.
 */
final class SegmentIndex extends DerivedIndex {
  static final int MAX_SEGMENT_ROW_COUNT = 1 << 10;
  static final int DERIVED_WORD_COUNT = 2;

  /** The derived words of a segment: the id of its bytes, and its generation and ordinal. */
  private static final int BYTES_ID_WORD = 2;

  private static final int LOCATION_WORD = 3;

  /**
   * One hash table. An entry has, from its high bits on, the number of the previous entry of its
   * bucket (24 bits), its segment's ordinal (20), its first row (10) and some hash bits (10).
   */
  static final class Generation {
    private static final long ENTRY_MASK = (1 << 24) - 1;
    private static final int MAX_CAPACITY = 1 << 23;
    private static final int MAX_SEGMENT_COUNT = 1 << 20;

    private final int number;
    private final int capacity;
    private final PagedLongArray entries;

    /**
     * For each bucket, a Bloom filter of its hashes, and in 24 low bits its last entry, counted
     * from 1.
     */
    private final PagedLongArray heads;

    /** Three words per ordinal: the table row or -1, the number of entries, and the length. */
    private final PagedLongArray segments;

    private int entryCount;
    private int liveEntryCount;
    private int segmentCount;

    /** Keeps the compiler from eliminating the loads of {@link #prefetchHeads}. */
    @SuppressWarnings("unused")
    private long prefetchChecksum;

    private Generation(int number, int capacity, PageSpace space) {
      this.number = number;
      this.capacity = capacity;
      entries = new PagedLongArray(space);
      segments = new PagedLongArray(space);
      heads = new PagedLongArray(space);
      heads.ensureCapacity(capacity / 4);
    }

    /** Stores the last entry of the bucket of each hash, or 0 if the bucket lacks that hash. */
    void findHeads(long[] hashes, int[] lastEntries) {
      for (int probe = 0; probe < hashes.length; probe++) {
        long head = heads.getWord(getBucket(hashes[probe]));
        long missingBits = getFilterBits(hashes[probe]) & ~head;
        lastEntries[probe] = (int) (head & ENTRY_MASK & ((missingBits - 1) >> 63));
      }
    }

    /** Loads the buckets in a loop without other work, so that their cache misses overlap. */
    private void prefetchHeads(long[] hashes) {
      long checksum = 0;
      for (long hash : hashes) {
        checksum += heads.getWord(getBucket(hash));
      }
      prefetchChecksum = checksum;
    }

    long getEntryWord(int entry) {
      return entries.getWord(entry);
    }

    static int getPrevious(long entryWord) {
      return (int) (entryWord >>> 40);
    }

    /**
     * Returns the table row of the entry's segment; -1 if that is gone or the entry lacks {@code
     * hash}.
     */
    int findSegment(long entryWord, long hash) {
      return (entryWord & 1023) == getTag(hash)
          ? (int) segments.getWord(3 * getOrdinal(entryWord))
          : -1;
    }

    int getStartRow(int entry) {
      return (int) (entries.getWord(entry) >>> 10) & (MAX_SEGMENT_ROW_COUNT - 1);
    }

    int getEndRow(int entry, Segment segment) {
      int nextStart = entry == entryCount ? 0 : getStartRow(entry + 1);
      return nextStart == 0 ? segment.getRowCount() : nextStart;
    }

    private void addEntry(long hash, int startRow) {
      long head = heads.getWord(getBucket(hash));
      entries.setWord(
          ++entryCount,
          (head << 40) | ((long) segmentCount << 20) | ((long) startRow << 10) | getTag(hash));
      heads.setWord(getBucket(hash), (head & ~ENTRY_MASK) | getFilterBits(hash) | entryCount);
    }

    private int getBucket(long hash) {
      return (int) hash & (capacity / 4 - 1);
    }

    private static long getFilterBits(long hash) {
      return Integer.toUnsignedLong(
              (1 << (hash >>> 32)) | (1 << (hash >>> 37)) | (1 << (hash >>> 42)))
          << 24;
    }

    private static int getOrdinal(long word) {
      return (int) (word >>> 20) & (MAX_SEGMENT_COUNT - 1);
    }

    private static int getTag(long hash) {
      return (int) hash >>> 22;
    }
  }

  private final StateTable table;
  private final List<Integer> keys;
  private final int secondColumn;
  private final TreeMap<Integer, Generation> generations = new TreeMap<>();
  private final BitSet unindexedRows = new BitSet();
  private long segmentBytes;

  SegmentIndex(StateTable table, List<Integer> keys, int secondColumn) {
    this.table = table;
    this.keys = keys;
    this.secondColumn = secondColumn;
  }

  Collection<Generation> getGenerations() {
    return generations.values();
  }

  /** The result is valid for one step. */
  Segment openSegment(int row) {
    long id = table.getWord(row, 0);
    return new Segment(table.getPool().getData(id), table.getPool().getStart(id));
  }

  int getSegmentBytes(int row) {
    return table.getPool().getLength(table.getWord(row, 0));
  }

  void addSegment(int row) {
    Segment segment = openSegment(row);
    addSegment(row, segment.readRows(keys, 0, segment.getRowCount()));
  }

  /** {@code keyRows} are the keys of all rows of the segment. */
  void addSegment(int row, Batch keyRows) {
    int[] runStarts =
        findRunStarts(keyRows, openSegment(row).readColumn(secondColumn, 0, keyRows.rowCount()));
    long[] hashes =
        Partitioner.hashRows(
            keyRows.gather(runStarts, runStarts.length), ColumnLists.createRange(keys.size()));
    Generation generation = obtainGeneration(hashes.length);
    int oldEntryCount = generation.entryCount;
    generation.entries.ensureCapacity(oldEntryCount + hashes.length + 1L);
    generation.prefetchHeads(hashes);
    for (int index = 0; index < hashes.length; index++) {
      generation.addEntry(hashes[index], runStarts[index]);
    }
    long id = table.getWord(row, 0);
    int length = getSegmentBytes(row);
    int ordinal = generation.segmentCount++;
    generation.segments.ensureCapacity(3L * generation.segmentCount);
    generation.segments.setWord(3 * ordinal, row);
    generation.segments.setWord(3 * ordinal + 1, generation.entryCount - (long) oldEntryCount);
    generation.segments.setWord(3 * ordinal + 2, length);
    generation.liveEntryCount += generation.entryCount - oldEntryCount;
    table.setWord(row, BYTES_ID_WORD, id);
    table.setWord(row, LOCATION_WORD, ((long) generation.number << Integer.SIZE) | ordinal);
    segmentBytes += length;
    table.setMeanValueBytes(segmentBytes / table.getRowCount());
  }

  /** Returns the rows that differ from their predecessor in the second, or may in a key. */
  private static int[] findRunStarts(Batch keyRows, Vector seconds) {
    int rowCount = keyRows.rowCount();
    boolean[] isStart = new boolean[rowCount];
    isStart[0] = true;
    markChanges(seconds, isStart);
    keyRows.columns().forEach(key -> markChanges(key, isStart));
    int[] starts = new int[rowCount];
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      starts[count] = row;
      count += isStart[row] ? 1 : 0;
    }
    return Arrays.copyOf(starts, count);
  }

  private static void markChanges(Vector vector, boolean[] hasChanged) {
    if (vector instanceof LongVector(long[] values, _)) {
      for (int row = 1; row < hasChanged.length; row++) {
        hasChanged[row] |= values[row] != values[row - 1];
      }
    } else {
      int[] codes = ((BytesVector) vector).codes();
      for (int row = 1; row < hasChanged.length; row++) {
        hasChanged[row] |= codes[row] != codes[row - 1];
      }
    }
    boolean[] nulls = vector.nulls();
    for (int row = 1; nulls != null && row < hasChanged.length; row++) {
      hasChanged[row] |= nulls[row] != nulls[row - 1];
    }
  }

  /** Must be followed by {@link #compactGenerations} before long. */
  void removeSegment(int row) {
    if (unindexedRows.get(row)) {
      unindexedRows.clear(row);
      return;
    }
    long location = table.getWord(row, LOCATION_WORD);
    Generation generation = requireNonNull(generations.get((int) (location >>> Integer.SIZE)));
    int offset = 3 * (int) location;
    generation.segments.setWord(offset, -1);
    generation.liveEntryCount -= (int) generation.segments.getWord(offset + 1);
    segmentBytes -= generation.segments.getWord(offset + 2);
  }

  /**
   * Drops a nearly empty generation, or indexes one of its remaining segments again. Returns false
   * if there is no such work; only then is the index complete.
   */
  boolean compactGenerations() {
    if (!unindexedRows.isEmpty()) {
      int row = unindexedRows.length() - 1;
      unindexedRows.clear(row);
      addSegment(row);
      return true;
    }
    for (Generation generation : generations.values()) {
      if (generation.liveEntryCount <= generation.entryCount / 16) {
        dropGeneration(generation);
        return true;
      }
    }
    return false;
  }

  /** A table without keys reports a reused row id as an update. */
  @Override
  public void handleUpdate(int row) {
    if (!isPending(row) && table.getWord(row, 0) != table.getWord(row, BYTES_ID_WORD)) {
      removeSegment(row);
      markPending(row);
    }
  }

  @Override
  protected void linkRows(int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      unindexedRows.set(rows[index]);
    }
  }

  @Override
  protected boolean finishLinks() {
    return !compactGenerations();
  }

  @Override
  protected void unlinkRows(int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      if (!isPending(rows[index])) {
        removeSegment(rows[index]);
      }
    }
  }

  private void dropGeneration(Generation generation) {
    for (int ordinal = 0; ordinal < generation.segmentCount; ordinal++) {
      int row = (int) generation.segments.getWord(3 * ordinal);
      if (row >= 0) {
        removeSegment(row);
        unindexedRows.set(row);
      }
    }
    List.of(generation.entries, generation.heads, generation.segments)
        .forEach(PagedLongArray::freePages);
    generations.remove(generation.number);
  }

  private Generation obtainGeneration(int addedEntryCount) {
    Generation last = generations.isEmpty() ? null : generations.lastEntry().getValue();
    if (last == null
        || last.entryCount + addedEntryCount > last.capacity
        || last.segmentCount == Generation.MAX_SEGMENT_COUNT) {
      long liveCount =
          generations.values().stream().mapToLong(generation -> generation.liveEntryCount).sum();
      int capacity =
          Math.clamp(
              Long.highestOneBit(liveCount), 4 * MAX_SEGMENT_ROW_COUNT, Generation.MAX_CAPACITY);
      last = new Generation(last == null ? 0 : last.number + 1, capacity, table.getSpace());
      generations.put(last.number, last);
    }
    return last;
  }
}
