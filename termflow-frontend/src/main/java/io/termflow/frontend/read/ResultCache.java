package io.termflow.frontend.read;

import io.termflow.protocol.model.CommittedEpoch;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Caches data of the latest epoch that was read of each view. A committed epoch is immutable and
 * view ids are never reused, so nothing is ever invalidated: a newer epoch replaces the older one,
 * and a view that is no longer read is evicted. When the cache is full, nothing is added.
 * Thread-safe.
 */
public final class ResultCache {
  static final long IDLE_MILLIS = 5000;

  private final MemoryBudget budget;
  private final LongSupplier clockMillis;
  private final Map<Long, CachedEpoch> epochsByViewId = new ConcurrentHashMap<>();
  private volatile long nextEvictionMillis = Long.MIN_VALUE;

  public ResultCache(long capacityBytes, LongSupplier clockMillis) {
    budget = new MemoryBudget(capacityBytes);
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
                return new CachedEpoch(epoch, budget, current, nowMillis);
              });
    }
    if (!cached.isFor(epoch)) {
      CachedEpoch uncached = new CachedEpoch(epoch, budget, null, nowMillis);
      uncached.close();
      return uncached;
    }
    cached.lastReadMillis = nowMillis;
    return cached;
  }

  long getUsedBytes() {
    return budget.usedBytes.get();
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

  /** The memory of all cached epochs. */
  static final class MemoryBudget {
    final long capacityBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    MemoryBudget(long capacityBytes) {
      this.capacityBytes = capacityBytes;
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
