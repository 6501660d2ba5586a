package io.termflow.frontend.read;

import io.termflow.client.read.ViewReader.TaskRows;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.frontend.query.BatchSource;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.sql.planner.PreparedQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * What a frontend has of one epoch of a view: the results of queries, and all rows of those tasks
 * that are small for how often they are read. Thread-safe.
 */
public final class CachedEpoch {
  /** Reads tasks from the workers, as {@code ViewReader.readTasks} does. */
  public interface TaskReader {
    List<TaskRows> readTasks(List<Integer> taskIndexes, int maxWholeValueCount);
  }

  /** Transferring this many values costs about as much CPU as one request to a worker. */
  static final int VALUES_PER_REQUEST = 2000;

  /** Beyond this size, scanning a cached task costs more than a worker's indexed lookup. */
  static final int MAX_WHOLE_VALUE_COUNT = 64_000;

  private static final long MAX_RESULT_BYTES = 1 << 20;

  /** Covers the objects around a result's arrays. */
  private static final long ENTRY_BYTES = 2048;

  /** A timestamp of 8 bytes has up to 36 as a text field. */
  private static final int ENCODING_GROWTH = 5;

  /** One view can use this fraction of the cache. */
  private static final int MAX_SHARE_DIVISOR = 8;

  /** The weight of each earlier epoch in the average of the scan counts, relative to the next. */
  private static final double DECAY = 0.875;

  volatile long lastReadMillis;

  private final long term;
  private final long epoch;
  private final ResultCache.Usage usage;
  private final Map<ResultKey, ResultRows> results = new ConcurrentHashMap<>();

  /** The plans that {@link #results} keep reachable. The first result of each pays for it. */
  private final Set<PreparedQuery> queries = ConcurrentHashMap.newKeySet();

  private final AtomicReferenceArray<@Nullable List<Batch>> wholeTasks;
  private final AtomicBoolean isKeyOrderUsed = new AtomicBoolean();
  private final AtomicInteger taskScanCount = new AtomicInteger();

  /** How often one task was scanned in one of the earlier epochs, on average. */
  private final double scansPerEpoch;

  private long reservedBytes;
  private volatile boolean isClosed;

  CachedEpoch(
      CommittedEpoch committed,
      ResultCache.Usage usage,
      @Nullable CachedEpoch previous,
      long nowMillis) {
    term = committed.term();
    epoch = committed.epoch();
    this.usage = usage;
    lastReadMillis = nowMillis;
    wholeTasks = new AtomicReferenceArray<>(committed.checkpoints().size());
    scansPerEpoch =
        previous == null
            ? 0
            : (DECAY * previous.scansPerEpoch + (1 - DECAY) * previous.getScansPerTask())
                * Math.pow(DECAY, (double) (epoch - previous.epoch - 1));
  }

  /** Returns true for the first read of this epoch that uses the order of the view's key. */
  public boolean markKeyOrderUsed() {
    return !isClosed && !isKeyOrderUsed.get() && !isKeyOrderUsed.getAndSet(true);
  }

  public @Nullable ResultRows findResult(ResultKey key) {
    ResultRows rows = results.get(key);
    if (rows != null) {
      usage.resultHitCount.increment();
    }
    return rows;
  }

  /**
   * Returns {@code batches} as rows, and caches them if they are small. Apart from cached tasks,
   * they keep at most {@code retainedBytes} reachable.
   */
  public ResultRows addResult(ResultKey key, List<Batch> batches, long retainedBytes) {
    long encodedBytes = 0;
    for (Batch batch : batches) {
      encodedBytes += ENCODING_GROWTH * batch.estimateBytes() + estimateTextBytes(batch);
    }
    if (retainedBytes > MAX_RESULT_BYTES
        || encodedBytes > MAX_RESULT_BYTES
        || !tryReserveBytes(
            ENTRY_BYTES
                + (queries.contains(key.query()) ? 0 : usage.getQueryBytes(key.query()))
                + key.estimateBytes()
                + retainedBytes
                + encodedBytes)) {
      return new ResultRows(batches);
    }
    ResultRows rows = new ResultRows(batches, encodedBytes);
    queries.add(key.query());
    results.put(key, rows);
    return rows;
  }

  /** Counts a dictionary's entry once for each row that has it. */
  private static long estimateTextBytes(Batch batch) {
    long byteCount = 0;
    for (Vector column : batch.columns()) {
      if (column instanceof BytesVector text) {
        for (int row = 0; row < batch.rowCount(); row++) {
          byteCount += text.getEnd(row) - text.getStart(row);
        }
      }
    }
    return byteCount;
  }

  /**
   * Returns at least the rows that {@code scan} selects; only tasks that are not cached use {@code
   * reader}.
   */
  public BatchSource scanTasks(List<Integer> taskIndexes, ScanSpec scan, TaskReader reader) {
    // Reads arrive independently, so as many are expected in the rest of the epoch as in all of it.
    double expectedScanCount = Math.max(scansPerEpoch, getScansPerTask());
    taskScanCount.addAndGet(taskIndexes.size());
    List<Batch> wholeBatches = new ArrayList<>();
    List<Batch> scannedBatches = new ArrayList<>();
    List<Integer> missingTasks = new ArrayList<>();
    for (int task : taskIndexes) {
      List<Batch> batches = wholeTasks.get(task);
      if (batches == null) {
        missingTasks.add(task);
      } else {
        wholeBatches.addAll(batches);
      }
    }
    usage.cachedScanCount.add((long) taskIndexes.size() - missingTasks.size());
    usage.remoteScanCount.add(missingTasks.size());
    if (!missingTasks.isEmpty()) {
      int maxValueCount =
          isClosed
              ? 0
              : (int) Math.min(expectedScanCount * VALUES_PER_REQUEST, MAX_WHOLE_VALUE_COUNT);
      List<TaskRows> tasks = reader.readTasks(missingTasks, maxValueCount);
      for (int index = 0; index < tasks.size(); index++) {
        TaskRows rows = tasks.get(index);
        (rows.isWhole() ? wholeBatches : scannedBatches).addAll(rows.batches());
        if (rows.isWhole()) {
          addWholeTask(missingTasks.get(index), rows.batches());
        }
      }
    }
    BatchSource scanned = BatchSource.fromBatches(scannedBatches);
    return wholeBatches.isEmpty()
        ? scanned
        : scanned.concatenate(BatchSource.fromBatches(wholeBatches).applyScan(scan));
  }

  private void addWholeTask(int task, List<Batch> batches) {
    long byteCount = 0;
    for (Batch batch : batches) {
      byteCount += batch.estimateBytes();
    }
    if (wholeTasks.get(task) == null && tryReserveBytes(byteCount)) {
      wholeTasks.compareAndSet(task, null, batches);
    }
  }

  boolean isFor(CommittedEpoch committed) {
    return epoch == committed.epoch() && term == committed.term();
  }

  boolean isOlderThan(CommittedEpoch committed) {
    return epoch < committed.epoch();
  }

  /** Releases the memory. Running statements can still read the contents, but add nothing. */
  synchronized void close() {
    isClosed = true;
    usage.releaseBytes(reservedBytes);
    reservedBytes = 0;
  }

  private double getScansPerTask() {
    return (double) taskScanCount.get() / wholeTasks.length();
  }

  private synchronized boolean tryReserveBytes(long byteCount) {
    if (isClosed
        || reservedBytes + byteCount > usage.capacityBytes / MAX_SHARE_DIVISOR
        || !usage.tryReserveBytes(byteCount)) {
      return false;
    }
    reservedBytes += byteCount;
    return true;
  }
}
