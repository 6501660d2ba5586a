package io.termflow.frontend.backup;

import io.termflow.client.read.EpochClient;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.session.Execution;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.ViewSnapshot;
import io.termflow.protocol.model.ViewState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The offset from which a backup must contain each partition, so that every saved view continues.
 * It is determined before the first row is read, and the backup fails if it cannot read from there.
 */
final class NeededOffsets {
  private record Partition(long tableId, int index) {
    static Partition fromRange(PartitionRange range) {
      return new Partition(range.relationId(), range.partition());
    }
  }

  private final Execution execution;
  private final RowExport rows;
  private final CatalogVersion catalog;
  private final Map<Partition, PartitionRange> savedRanges = new HashMap<>();
  private final Map<Partition, Long> offsets = new HashMap<>();
  private final Set<String> warnings = new TreeSet<>();

  /** {@code ranges} are those of the log's snapshot. */
  NeededOffsets(
      Execution execution, RowExport rows, CatalogVersion catalog, List<PartitionRange> ranges) {
    this.execution = execution;
    this.rows = rows;
    this.catalog = catalog;
    ranges.forEach(range -> savedRanges.put(Partition.fromRange(range), range));
  }

  /** Returns a range of each partition that {@code view} reads, at whose end it continues. */
  static List<PartitionRange> listReaderOffsets(CatalogVersion catalog, ViewSnapshot view) {
    return PartitionRange.listReaderOffsets(
        RelationCatalog.listInputIds(catalog.getRelation(view.viewId())).stream()
            .map(catalog::getRelation)
            .filter(Relation.Table.class::isInstance)
            .map(Relation.Table.class::cast)
            .toList(),
        view.committed());
  }

  void addView(ViewSnapshot view) {
    for (PartitionRange reader : listReaderOffsets(catalog, view)) {
      Partition partition = Partition.fromRange(reader);
      Relation.Table table = (Relation.Table) catalog.getRelation(reader.relationId());
      PartitionRange saved = savedRanges.get(partition);
      if (saved == null || (view.committed() == null && !table.primaryKey().isEmpty())) {
        continue;
      }
      long offset = view.committed() == null ? saved.startOffset() : reader.endOffset();
      if (offset >= getOffset(saved)) {
        continue;
      }
      if (offset >= saved.startOffset() || rows.isRetained(table, reader.partition(), offset)) {
        offsets.put(partition, offset);
      } else {
        checkInputIsLost(view, table, reader);
      }
    }
  }

  /** Returns the end of {@code saved} if no view needs a row of it. */
  long getOffset(PartitionRange saved) {
    return offsets.getOrDefault(Partition.fromRange(saved), saved.endOffset());
  }

  /** Returns a message for each view that cannot continue in the saved cluster either. */
  Set<String> getWarnings() {
    return warnings;
  }

  /** Throws unless {@code view} has failed at {@code reader}, whose next row was removed. */
  private void checkInputIsLost(ViewSnapshot view, Relation.Table table, PartitionRange reader) {
    String viewName = catalog.getRelation(view.viewId()).name();
    if (!(EpochClient.findView(
                execution.cluster.getEpochs(List.of(view.viewId()), execution.cancellation),
                view.viewId())
            instanceof ViewEpoch epoch
        && (epoch.state() == ViewState.SUSPENDED || epoch.errorState() != null)
        && epoch.committed() instanceof CommittedEpoch current
        && reader.equals(
            PartitionRange.findRange(current.offsets(), table.id(), reader.partition())))) {
      throw createRemovedError(table, null);
    }
    warnings.add(
        "view %s cannot continue, because retention has removed rows of table %s that it has not read; create it again"
            .formatted(viewName, table.name()));
  }

  static TermflowException createRemovedError(Relation.Table table, @Nullable Throwable cause) {
    return new TermflowException(
        SqlState.SERIALIZATION_FAILURE,
        "retention has removed rows of table \""
            + table.name()
            + "\" that the saved views need, as it does when a log disk is short or the coordinator is unreachable; repeat the backup",
        cause);
  }
}
