package io.termflow.logclient.block;

import io.termflow.dataflow.plan.Expression;

/**
 * Numbers the prefixes of filters, so that scans on all threads that begin with the same conjuncts
 * share their selections. A number is never reused.
 */
public final class FilterRegistry {
  static final long NO_FILTER = 0;

  private record FilterKey(long prefixId, Expression conjunct, String timeZone) {}

  private final long cacheBytes;
  private final FilterCache<FilterKey, Long> filterIds;
  private long lastFilterId = NO_FILTER;

  /** The registry and each of its scanners keep up to {@code cacheBytes} of filters. */
  public FilterRegistry(long cacheBytes) {
    this.cacheBytes = cacheBytes;
    filterIds = new FilterCache<>(cacheBytes, 1);
  }

  long getCacheBytes() {
    return cacheBytes;
  }

  /** Returns the number of the filter {@code prefixId AND conjunct}. */
  synchronized Long getFilterId(long prefixId, Expression conjunct, String timeZone) {
    return filterIds.getValue(new FilterKey(prefixId, conjunct, timeZone), _ -> ++lastFilterId);
  }
}
