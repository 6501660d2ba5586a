package io.termflow.log.block;

import io.termflow.dataflow.plan.Expression;
import java.util.LinkedHashMap;

/**
 * Numbers the prefixes of filters, so that scans on all threads that begin with the same conjuncts
 * share their selections. A number is never reused.
 */
public final class FilterRegistry {
  static final long NO_FILTER = 0;
  private static final int MAX_FILTER_COUNT = 1 << 14;

  private record FilterKey(long prefixId, Expression conjunct, String timeZone) {}

  private final LinkedHashMap<FilterKey, Long> filterIds = new LinkedHashMap<>(16, 0.75f, true);
  private long lastFilterId = NO_FILTER;

  /** Returns the number of the filter {@code prefixId AND conjunct}. */
  synchronized Long getFilterId(long prefixId, Expression conjunct, String timeZone) {
    Long filterId =
        filterIds.computeIfAbsent(new FilterKey(prefixId, conjunct, timeZone), _ -> ++lastFilterId);
    if (filterIds.size() > MAX_FILTER_COUNT) {
      filterIds.pollFirstEntry();
    }
    return filterId;
  }
}
