package io.termflow.frontend.replacement;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.service.DefectiveViews;
import io.termflow.frontend.statement.SessionCatalog;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.binder.ViewDefinition;
import io.termflow.sql.planner.InputWindow;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Decides whether a view reads a table only through time windows that its retention covers. */
record RetainedWindows(
    ClusterGateway cluster,
    CatalogVersion catalog,
    DefectiveViews defectiveViews,
    Cancellation cancellation) {
  private static final long SAMPLE_ROW_COUNT = 10_000;

  /**
   * Retention counts from the time of a write, and a window from a column. The removed rows are
   * gone, so the newest rows must show that the column is not far ahead of the time of the write.
   */
  boolean coversView(Relation.View view, Relation.Table table) {
    long retentionMicros = TimeUnit.MILLISECONDS.toMicros(defectiveViews.recordRetention(table));
    long nowMicros = cluster.getWallMicros();
    if (retentionMicros > nowMicros) {
      return false;
    }
    for (InputWindow window :
        ViewDefinition.listInputWindows(view, SessionCatalog.createForStoredViews(catalog))) {
      if (window.relationId() == table.id()
          && !(window.findExpiryBetween(nowMicros - retentionMicros, nowMicros)
                  instanceof Expression expiry
              && !hasRowThatOutlivesRetention(
                  table, expiry, retentionMicros, view.plan().timeZone()))) {
        return false;
      }
    }
    return true;
  }

  private boolean hasRowThatOutlivesRetention(
      Relation.Table table, Expression expiry, long retentionMicros, String timeZone) {
    List<PartitionRange> ranges = cluster.getOffsets(List.of(table), cancellation);
    Expression removal =
        new Expression.Literal(
            Value.of(cluster.getWallMicros() + retentionMicros), DataType.TIMESTAMPTZ);
    ScanSpec scan =
        new ScanSpec(
            List.of(),
            Expressions.createCall(Expressions.GREATER, DataType.BOOLEAN, expiry, removal),
            List.of(),
            -1,
            timeZone);
    for (PartitionRange range : ranges) {
      long offset = Math.max(range.startOffset(), range.endOffset() - SAMPLE_ROW_COUNT);
      while (offset < range.endOffset()) {
        PartitionData data =
            cluster.fetch(
                new PartitionRead(
                    table.id(),
                    range.partition(),
                    offset,
                    range.endOffset(),
                    List.of(scan),
                    table.listMissingValues()),
                cancellation);
        if (data.batches().getFirst().stream().anyMatch(batch -> batch.rowCount() > 0)) {
          return true;
        }
        offset = data.nextOffset();
      }
    }
    return false;
  }
}
