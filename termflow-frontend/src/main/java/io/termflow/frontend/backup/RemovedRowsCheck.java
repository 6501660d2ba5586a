package io.termflow.frontend.backup;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the views that a backup saves without their state, and whose input retention has removed.
 */
final class RemovedRowsCheck {
  private final CatalogVersion catalog;
  private final List<ViewEpoch> views;
  private final boolean allowsRemovedRows;

  /** By table name, the views that have read rows which retention has removed. */
  private final Map<String, Set<String>> affectedViews = new TreeMap<>();

  RemovedRowsCheck(CatalogVersion catalog, List<ViewEpoch> views, boolean allowsRemovedRows) {
    this.catalog = catalog;
    this.views = views;
    this.allowsRemovedRows = allowsRemovedRows;
  }

  boolean hasAffectedViews() {
    return !affectedViews.isEmpty();
  }

  /**
   * Records the views that began to read the partition of {@code range} before {@code startOffset}.
   */
  void findAffectedViews(Relation.Table table, PartitionRange range, long startOffset) {
    for (ViewEpoch epoch : views) {
      Relation.View view = (Relation.View) catalog.getRelation(epoch.viewId());
      boolean isAffected =
          view.hasSource(table.id())
              && requireNonNull(epoch.committed()).offsets().stream()
                  .anyMatch(
                      input ->
                          input.relationId() == table.id()
                              && input.partition() == range.partition()
                              && input.startOffset() < startOffset);
      if (isAffected) {
        affectedViews.computeIfAbsent(table.name(), _ -> new TreeSet<>()).add(view.name());
      }
    }
  }

  void checkAffectedViews() {
    if (!affectedViews.isEmpty() && !allowsRemovedRows) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          describeAffectedViews()
              + "; their checkpoints are lost or they depend on a skipped Kafka table, so a restore would rebuild them, and the views that read them, from the retained rows only; nothing was saved, and an earlier backup can have their state; to accept that, pass --rebuild-from-retained-rows");
    }
  }

  String describeAffectedViews() {
    return "retention has removed rows that views have read: "
        + affectedViews.entrySet().stream()
            .map(entry -> "table " + entry.getKey() + ", views " + entry.getValue())
            .collect(Collectors.joining("; "));
  }
}
