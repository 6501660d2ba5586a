package io.termflow.frontend.read;

import io.termflow.core.batch.Value;
import io.termflow.sql.planner.PreparedQuery;
import java.util.List;

/**
 * What decides a query's result, given the epoch of its only view. No function is volatile.
 *
 * @param query compared by identity; it belongs to one catalog version and time zone
 * @param nowMicros 0 if the query does not use now()
 * @param expandedLength the characters of the plain views in {@code query}
 */
public record ResultKey(
    PreparedQuery query, List<Value> parameters, long nowMicros, long expandedLength) {
  private static final int PLAN_BYTES_PER_CHARACTER = 10;

  long estimateBytes() {
    long byteCount = 256 + PLAN_BYTES_PER_CHARACTER * expandedLength;
    for (Value parameter : parameters) {
      byteCount += 48 + (parameter instanceof Value.BytesValue(byte[] bytes) ? bytes.length : 0);
    }
    return byteCount;
  }
}
