package io.termflow.frontend.cluster;

import io.termflow.protocol.message.CatalogMessage.CatalogCursor;
import io.termflow.protocol.message.CatalogMessage.CatalogUpdate;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A downloaded catalog, with the cursor from which the next download continues. */
record CatalogReplica(
    @Nullable CatalogCursor cursor, RelationIndex.Persistent relations, CatalogVersion catalog) {
  static final CatalogReplica EMPTY =
      new CatalogReplica(
          null,
          RelationIndex.Persistent.EMPTY,
          new CatalogVersion(-1, List.of(), AccessCatalog.create(List.of()), List.of()));

  /** {@code update} must answer a request with this {@link #cursor}. */
  CatalogReplica applyUpdate(CatalogUpdate update) {
    RelationIndex.Persistent updated =
        (update.isComplete() ? RelationIndex.Persistent.EMPTY : relations)
            .applyChanges(
                update.relations().stream().map(this::sharePlan).toList(), update.droppedIds());
    return new CatalogReplica(
        update.cursor(),
        updated,
        new CatalogVersion(
            update.version(),
            updated,
            update.accessEntries() == null
                ? catalog.getAccess()
                : AccessCatalog.create(update.accessEntries()),
            Objects.requireNonNullElse(update.changeLogs(), catalog.getChangeLogs()),
            null));
  }

  /** A prepared statement can retain an old version, and the plan of a view id never changes. */
  private Relation sharePlan(Relation relation) {
    return relation instanceof Relation.View view
            && relations.findById(view.id()) instanceof Relation.View previous
        ? view.withPlan(previous.plan())
        : relation;
  }
}
