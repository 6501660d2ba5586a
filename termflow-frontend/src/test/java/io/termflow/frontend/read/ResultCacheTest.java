package io.termflow.frontend.read;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.client.read.ViewReader.TaskRows;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.frontend.query.BatchSource;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.sql.planner.PreparedQuery;
import io.termflow.sql.planner.QueryPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultCacheTest {
  private static final long CAPACITY_BYTES = 1 << 20;
  private static final ScanSpec SCAN = new ScanSpec(List.of(0), null, List.of(), -1, "UTC");

  private static final PreparedQuery QUERY =
      new PreparedQuery() {
        @Override
        public QueryPlan bindParameters(List<Value> parameters, long nowMicros) {
          throw new UnsupportedOperationException();
        }

        @Override
        public boolean usesNow() {
          return false;
        }
      };

  private long nowMillis;
  private final ResultCache cache = new ResultCache(CAPACITY_BYTES, () -> nowMillis);
  private final List<Integer> wholeLimits = new ArrayList<>();

  private CachedEpoch getEpoch(long viewId, long term, long epoch) {
    Checkpoint checkpoint = new Checkpoint(List.of(), 0);
    return cache.getEpoch(
        viewId,
        new CommittedEpoch(
            term, epoch, 0, List.of(), List.of(checkpoint, checkpoint), List.of("a", "b")));
  }

  private static ResultKey createKey(long parameter) {
    return new ResultKey(QUERY, List.of(Value.of(parameter)), 0, 0);
  }

  private static List<Batch> createRows(int rowCount) {
    return List.of(new Batch(rowCount, List.of(new LongVector(new long[rowCount], null)), null));
  }

  /** Scans tasks of {@code taskRowCount} rows, of which a worker's filter would return one. */
  private int scanTasks(CachedEpoch epoch, List<Integer> tasks, int taskRowCount) {
    BatchSource source =
        epoch.scanTasks(
            tasks,
            SCAN,
            (missingTasks, maxValueCount) -> {
              wholeLimits.add(maxValueCount);
              boolean isWhole = taskRowCount <= maxValueCount;
              return Collections.nCopies(
                  missingTasks.size(),
                  new TaskRows(createRows(isWhole ? taskRowCount : 1), isWhole));
            });
    int rowCount = 0;
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      rowCount += batch.rowCount();
    }
    return rowCount;
  }

  @Test
  void resultBelongsToOneViewTermEpochAndKey() {
    ResultRows rows = getEpoch(1, 1, 5).addResult(createKey(1), createRows(1), 100);
    assertSame(rows, getEpoch(1, 1, 5).findResult(createKey(1)));
    assertNull(getEpoch(1, 1, 5).findResult(createKey(2)));
    assertNull(getEpoch(2, 1, 5).findResult(createKey(1)));
    assertNull(getEpoch(1, 2, 5).findResult(createKey(1)));
    assertNull(getEpoch(1, 1, 4).findResult(createKey(1)));
    assertNull(getEpoch(1, 1, 6).findResult(createKey(1)));
  }

  @Test
  void planOfPlainViewsCountsTowardsTheCapacity() {
    ResultKey key = new ResultKey(QUERY, List.of(), 0, CAPACITY_BYTES);
    assertFalse(getEpoch(1, 1, 1).addResult(key, createRows(1), 100).isCached());
  }

  @Test
  void pinnedOlderEpochNeitherAddsNorEvicts() {
    CachedEpoch replaced = getEpoch(1, 1, 4);
    ResultRows rows = getEpoch(1, 1, 5).addResult(createKey(1), createRows(1), 100);
    long usedBytes = cache.getUsedBytes();
    assertFalse(replaced.addResult(createKey(1), createRows(2), 100).isCached());
    assertFalse(getEpoch(1, 1, 4).addResult(createKey(1), createRows(2), 100).isCached());
    assertSame(rows, getEpoch(1, 1, 5).findResult(createKey(1)));
    assertEquals(usedBytes, cache.getUsedBytes());
  }

  @Test
  void memoryIsBoundedAndIdleViewsAreEvicted() {
    for (int index = 0; index < 10_000; index++) {
      getEpoch(index / 200, 1, 1).addResult(createKey(index), createRows(10), 100);
      assertTrue(cache.getUsedBytes() <= CAPACITY_BYTES);
    }
    assertNotNull(
        getEpoch(4, 1, 1).findResult(createKey(800)), "the first view took the whole cache");
    nowMillis += ResultCache.IDLE_MILLIS;
    getEpoch(100, 1, 1);
    assertEquals(0, cache.getUsedBytes());
  }

  @Test
  void tasksAreFetchedWholeOncePerEpochIfTheReadRateCoversTheirSize() {
    int rowCount = 2 * CachedEpoch.VALUES_PER_REQUEST;
    for (int epoch = 1; epoch <= 20; epoch++) {
      wholeLimits.clear();
      for (int read = 0; read < 10; read++) {
        scanTasks(getEpoch(1, 1, epoch), List.of(0, 1), rowCount);
      }
    }
    assertEquals(1, wholeLimits.size());
    for (int epoch = 30; epoch <= 200; epoch += 10) {
      scanTasks(getEpoch(1, 1, epoch), List.of(0, 1), rowCount);
    }
    assertTrue(wholeLimits.getLast() < rowCount);
  }

  @Test
  void cachedAndRemoteTasksAreCombined() {
    CachedEpoch epoch = getEpoch(1, 1, 1);
    assertEquals(1, scanTasks(epoch, List.of(0), 10));
    assertEquals(10, scanTasks(epoch, List.of(0), 10));
    assertEquals(11, scanTasks(epoch, List.of(0, 1), CachedEpoch.MAX_WHOLE_VALUE_COUNT + 1));
  }
}
