package io.termflow.frontend.read;

import io.termflow.core.budget.HeapSizes;
import io.termflow.frontend.metrics.MetricSet;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.sql.planner.PreparedQuery;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Caches data of the latest epoch that was read of each view. A committed epoch is immutable and
 * view ids are never reused, so nothing is ever invalidated: a newer epoch replaces the older one,
 * and a view that is no longer read is evicted. When the cache is full, nothing is added.
 * Thread-safe.
 */
public final class ResultCache {
  static final long IDLE_MILLIS = 5000;

  private final Usage usage;
  private final LongSupplier clockMillis;
  private final Map<Long, CachedEpoch> epochsByViewId = new ConcurrentHashMap<>();
  private volatile long nextEvictionMillis = Long.MIN_VALUE;

  public ResultCache(long capacityBytes, LongSupplier clockMillis) {
    usage = new Usage(capacityBytes);
    this.clockMillis = clockMillis;
  }

  /** For an epoch older than the cached one, the result is empty and retains nothing. */
  public CachedEpoch getEpoch(long viewId, CommittedEpoch epoch) {
    long nowMillis = clockMillis.getAsLong();
    if (nowMillis >= nextEvictionMillis) {
      evictIdleViews(nowMillis);
    }
    CachedEpoch cached = epochsByViewId.get(viewId);
    if (cached == null || cached.isOlderThan(epoch)) {
      cached =
          epochsByViewId.compute(
              viewId,
              (_, current) -> {
                if (current != null && !current.isOlderThan(epoch)) {
                  return current;
                }
                if (current != null) {
                  current.close();
                }
                return new CachedEpoch(epoch, usage, current, nowMillis);
              });
    }
    if (!cached.isFor(epoch)) {
      CachedEpoch uncached = new CachedEpoch(epoch, usage, null, nowMillis);
      uncached.close();
      return uncached;
    }
    cached.lastReadMillis = nowMillis;
    return cached;
  }

  public void collectMetrics(MetricSet metrics) {
    metrics.addGauge(
        "result_cache_bytes", "Memory of this frontend's result cache.", (double) getUsedBytes());
    metrics.addCounter(
        "result_cache_hits",
        "Queries that this frontend answered with a cached result.",
        usage.resultHitCount.sum());
    String help = "Scans of one task of a view by this frontend.";
    metrics.addCounter("task_scans", help, usage.cachedScanCount.sum(), "source", "cache");
    metrics.addCounter("task_scans", help, usage.remoteScanCount.sum(), "source", "worker");
  }

  long getUsedBytes() {
    return usage.usedBytes.get();
  }

  private void evictIdleViews(long nowMillis) {
    nextEvictionMillis = nowMillis + IDLE_MILLIS;
    epochsByViewId.forEach(
        (viewId, cached) -> {
          if (cached.lastReadMillis + IDLE_MILLIS <= nowMillis
              && epochsByViewId.remove(viewId, cached)) {
            cached.close();
          }
        });
  }

  /** The memory and the counters of all cached epochs. */
  static final class Usage {
    final LongAdder resultHitCount = new LongAdder();
    final LongAdder cachedScanCount = new LongAdder();
    final LongAdder remoteScanCount = new LongAdder();
    final long capacityBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    /** Measuring a plan takes longer than running it, and every epoch needs the size again. */
    private final Map<PreparedQuery, Long> queryBytes =
        Collections.synchronizedMap(new WeakHashMap<>());

    Usage(long capacityBytes) {
      this.capacityBytes = capacityBytes;
    }

    long getQueryBytes(PreparedQuery query) {
      Long byteCount = queryBytes.get(query);
      if (byteCount == null) {
        byteCount = HeapSizes.estimateBytes(query);
        queryBytes.put(query, byteCount);
      }
      return byteCount;
    }

    boolean tryReserveBytes(long byteCount) {
      if (usedBytes.addAndGet(byteCount) <= capacityBytes) {
        return true;
      }
      releaseBytes(byteCount);
      return false;
    }

    void releaseBytes(long byteCount) {
      usedBytes.addAndGet(-byteCount);
    }
  }
}
