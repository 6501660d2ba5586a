package io.termflow.frontend.replacement;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.InputWindow;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RowTimes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Proves from a view's windows and the log's {@link RowTimes} that rows cannot affect the view. */
final class RemovedRows {
  /** As a time: never, or unknown. */
  static final long NEVER = Long.MAX_VALUE;

  private record Partition(long tableId, int index) {}

  private final ClusterGateway cluster;
  private final Cancellation cancellation;
  private final Map<Partition, List<RowTimes>> rowTimes = new HashMap<>();

  RemovedRows(ClusterGateway cluster, Cancellation cancellation) {
    this.cluster = cluster;
    this.cancellation = cancellation;
  }

  /**
   * Returns the first value of now() from which the rows between two offsets, in either order, do
   * not affect the direct reads of {@code table} by {@code plan}.
   */
  long findExpiryMicros(
      DataflowPlan plan, Relation.Table table, int partition, long offset, long otherOffset) {
    long nextOffset = Math.min(offset, otherOffset);
    long endOffset = Math.max(offset, otherOffset);
    if (nextOffset == endOffset) {
      return Long.MIN_VALUE;
    }
    List<InputWindow> windows =
        plan.inputWindows().stream().filter(window -> window.tableId() == table.id()).toList();
    if (!plan.hasWindowOn(table.id())) {
      return NEVER;
    }
    long expiryMicros = Long.MIN_VALUE;
    for (RowTimes times :
        rowTimes.computeIfAbsent(
            new Partition(table.id(), partition),
            _ -> cluster.getRowTimes(table, partition, cancellation))) {
      if (nextOffset < endOffset
          && times.startOffset() <= nextOffset
          && times.endOffset() > nextOffset) {
        nextOffset = times.endOffset();
        for (InputWindow window : windows) {
          expiryMicros =
              Math.max(
                  expiryMicros,
                  window.expiries().stream()
                      .mapToLong(expiry -> computeExpiryMicros(table, times, expiry))
                      .min()
                      .orElseThrow());
        }
      }
    }
    return nextOffset < endOffset ? NEVER : expiryMicros;
  }

  private static long computeExpiryMicros(
      Relation.Table table, RowTimes times, InputWindow.Expiry expiry) {
    int index = RowTimes.listTimeColumns(table).indexOf(expiry.column());
    if (index < 0) {
      return NEVER;
    }
    long maxMicros = times.getMaxMicros(index);
    if (table.columns().get(expiry.column()).missingValue()
            instanceof Expression.Literal(Value value, DataType type)
        && !value.isNull()) {
      maxMicros = Math.max(maxMicros, RowTimes.toMicros(value.getLong(), type));
    }
    // The bounds cover the infinite values, and leave room for any lag.
    return maxMicros > Long.MAX_VALUE / 4
        ? NEVER
        : Math.max(maxMicros, Long.MIN_VALUE / 4) + expiry.lagMicros() + 1;
  }
}
