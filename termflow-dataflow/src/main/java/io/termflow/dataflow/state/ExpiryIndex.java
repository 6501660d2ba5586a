package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Row ids in one bucket per second. Entries are never updated or removed early: each is checked
 * against its row when its bucket is due.
 */
final class ExpiryIndex {
  private static final int CACHE_SIZE = 256;

  private final StateTable table;
  private final int column;
  private final TreeMap<Long, PagedIntStack> buckets = new TreeMap<>();
  private final long[] cachedSeconds = new long[CACHE_SIZE];
  private final @Nullable PagedIntStack[] cachedBuckets = new PagedIntStack[CACHE_SIZE];
  private final RowSet polledRows = new RowSet();
  private final PagedIntStack.Storage storage;

  ExpiryIndex(StateTable table, int column) {
    this.table = table;
    this.column = column;
    storage = new PagedIntStack.Storage(table.pool.space);
  }

  void scheduleRow(int row) {
    long second = table.getWord(row, column);
    if (second == StateTable.NEVER) {
      return;
    }
    int slot = (int) second & (CACHE_SIZE - 1);
    PagedIntStack bucket = cachedBuckets[slot];
    if (bucket == null || cachedSeconds[slot] != second) {
      bucket =
          cachedBuckets[slot] = buckets.computeIfAbsent(second, _ -> new PagedIntStack(storage));
      cachedSeconds[slot] = second;
    }
    bucket.add(row);
  }

  boolean hasDueBucket(long second) {
    return !buckets.isEmpty() && buckets.firstKey() <= second;
  }

  int pollRows(long second, int[] rows) {
    int entryCount = 0;
    while (entryCount < Batch.TARGET_ROW_COUNT && hasDueBucket(second)) {
      PagedIntStack bucket = buckets.firstEntry().getValue();
      while (entryCount < Batch.TARGET_ROW_COUNT && !bucket.isEmpty()) {
        rows[entryCount++] = bucket.removeLast();
      }
      if (bucket.isEmpty()) {
        bucket.releaseMemory();
        cachedBuckets[(int) (buckets.pollFirstEntry().getKey() & (CACHE_SIZE - 1))] = null;
      }
    }
    table.prefetchRows(rows, entryCount);
    GatherLimit limit = new GatherLimit(table);
    int count = 0;
    for (int index = 0; index < entryCount; index++) {
      int row = rows[index];
      if (!table.isLive(row) || polledRows.contains(row)) {
        continue;
      }
      if (table.getWord(row, column) > second || limit.isReached()) {
        scheduleRow(row);
      } else {
        limit.addRow(table, row);
        polledRows.add(row);
        rows[count++] = row;
      }
    }
    for (int index = 0; index < count; index++) {
      polledRows.remove(rows[index]);
    }
    return count;
  }

  /**
   * Discards some entries up to {@code second} of a table whose expired rows another task deletes;
   * returns true if no more can be discarded. {@code rows} is scratch space.
   */
  boolean discardStaleEntries(long second, int[] rows) {
    int count = pollRows(second, rows);
    for (int index = 0; index < count; index++) {
      scheduleRow(rows[index]);
    }
    return count > 0 || !hasDueBucket(second);
  }

  void freePages() {
    storage.freePages();
  }

  long getUnpagedBytes() {
    return storage.getUnpagedBytes() + 128L * buckets.size();
  }
}
