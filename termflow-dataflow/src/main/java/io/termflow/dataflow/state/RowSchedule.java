package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.paging.PageSpace;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Row ids in one bucket per second. An id may occur any number of times. */
public final class RowSchedule {
  private static final int CACHE_SIZE = 256;
  private static final int BUCKET_BYTES = 128;

  private final TreeMap<Long, PagedIntStack> buckets = new TreeMap<>();
  private final long[] cachedSeconds = new long[CACHE_SIZE];
  private final @Nullable PagedIntStack[] cachedBuckets = new PagedIntStack[CACHE_SIZE];
  private final PagedIntStack.Storage storage;

  public RowSchedule(PageSpace space) {
    storage = new PagedIntStack.Storage(space);
  }

  public void addRow(long second, int row) {
    int slot = (int) second & (CACHE_SIZE - 1);
    PagedIntStack bucket = cachedBuckets[slot];
    if (bucket == null || cachedSeconds[slot] != second) {
      bucket =
          cachedBuckets[slot] = buckets.computeIfAbsent(second, _ -> new PagedIntStack(storage));
      cachedSeconds[slot] = second;
    }
    bucket.add(row);
  }

  public boolean hasDueRows(long second) {
    return !buckets.isEmpty() && buckets.firstKey() <= second;
  }

  /**
   * Moves up to a batch of the ids up to {@code second} to {@code rows}, in the order of their
   * seconds, and returns their number.
   */
  public int pollRows(long second, int[] rows) {
    int count = 0;
    while (count < Batch.TARGET_ROW_COUNT && hasDueRows(second)) {
      PagedIntStack bucket = buckets.firstEntry().getValue();
      while (count < Batch.TARGET_ROW_COUNT && !bucket.isEmpty()) {
        rows[count++] = bucket.removeLast();
      }
      if (bucket.isEmpty()) {
        bucket.releaseMemory();
        cachedBuckets[(int) (buckets.pollFirstEntry().getKey() & (CACHE_SIZE - 1))] = null;
      }
    }
    return count;
  }

  public long getUnpagedBytes() {
    return storage.getUnpagedBytes() + (long) BUCKET_BYTES * buckets.size();
  }

  void freePages() {
    storage.freePages();
  }
}
