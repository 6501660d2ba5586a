package io.termflow.frontend.definition;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.AlterSchema;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.model.InputBinding;
import io.termflow.protocol.model.Relation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A catalog change of a transaction, with what it takes to apply it again to a newer catalog.
 *
 * @param boundRelations the relations whose names or columns the statement has resolved, as it saw
 *     them; only the altered one for an {@link AlterSchema}
 * @param lastRelationId precedes the provisional id of a created relation
 * @param affectedIds the relations that it has dropped, and the dependents of a dropped column
 */
record StagedChange(
    CatalogChange change,
    List<Relation> boundRelations,
    long lastRelationId,
    Set<Long> affectedIds) {

  /** Applies {@code change} for the first time. */
  static StagedChange applyFirst(
      RelationCatalog catalog,
      CatalogChange change,
      List<Relation> boundRelations,
      long lastRelationId) {
    StagedChange staged = new StagedChange(change, boundRelations, lastRelationId, Set.of());
    return new StagedChange(change, boundRelations, lastRelationId, staged.applyTo(catalog));
  }

  /**
   * Fails with {@link SqlState#STALE_CATALOG} unless the change has the effect that it had first.
   */
  void applyAgain(RelationCatalog catalog) {
    Set<Long> newIds;
    try {
      newIds = applyTo(catalog);
    } catch (TermflowException failure) {
      throw failure.getSqlState() == SqlState.STALE_CATALOG
          ? failure
          : createConflict(failure.getMessage());
    }
    if (!affectedIds.containsAll(newIds)) {
      throw createConflict(
          "a new view depends on a relation or column that this transaction drops");
    }
  }

  static TermflowException createConflict(String cause) {
    return new TermflowException(
        SqlState.STALE_CATALOG,
        "could not serialize access due to a concurrent definition: " + cause);
  }

  private Set<Long> applyTo(RelationCatalog catalog) {
    for (Relation bound : boundRelations) {
      InputBinding.fromRelation(bound).checkUnchanged(catalog.findRelationById(bound.id()));
      catalog.checkOwner(bound.id(), bound);
    }
    catalog.setLastRelationId(lastRelationId);
    if (!(change instanceof AlterSchema alter)) {
      return catalog.applyChange(change);
    }
    // The change overwrites all columns and indexes. A raised rename count would fence the writes
    // of other sessions, so only the publication raises it.
    AlterSchema rebased = rebaseAlteration(alter, catalog.getVersion(), /* isRename= */ false);
    if (!hasSameSchema(boundRelations.getFirst(), catalog.getRelation(alter.relationId()))) {
      throw createConflict("\"" + boundRelations.getFirst().name() + "\" was altered");
    }
    Set<Long> ids = new HashSet<>(catalog.applyChange(rebased));
    if (dropsColumn()) {
      catalog.listRelations().stream()
          .filter(relation -> relation.listDependencyIds().contains(alter.relationId()))
          .forEach(dependent -> ids.add(dependent.id()));
    }
    return ids;
  }

  private static AlterSchema rebaseAlteration(AlterSchema alter, long version, boolean isRename) {
    return new AlterSchema(
        version,
        alter.relationId(),
        alter.name(),
        alter.columns(),
        alter.indexes(),
        alter.droppedViewIds(),
        alter.stateLimitBytes(),
        isRename,
        alter.acceptedPlannerVersion(),
        alter.freshnessMillis());
  }

  private static boolean hasSameSchema(Relation seen, Relation current) {
    return seen.columns().equals(current.columns())
        && (!(seen instanceof Relation.View seenView && current instanceof Relation.View view)
            || (seenView.indexes().equals(view.indexes())
                && seenView.stateLimitBytes() == view.stateLimitBytes()
                && seenView.freshnessMillis() == view.freshnessMillis()));
  }

  private boolean dropsColumn() {
    return change instanceof AlterSchema alter
        && boundRelations.getFirst().listVisiblePositions().stream()
            .anyMatch(position -> alter.columns().get(position).isDropped());
  }

  /**
   * Returns whether it removes a committed relation, column, index, role, schema or sink, or can
   * expire rows.
   */
  boolean isDestructive() {
    return !affectedIds.stream().allMatch(ProvisionalIds::isProvisional)
        || switch (change) {
          case AlterSchema alter ->
              !ProvisionalIds.isProvisional(alter.relationId())
                  && (dropsColumn()
                      || (boundRelations.getFirst() instanceof Relation.View view
                          && !alter.indexes().containsAll(view.indexes())));
          case CatalogMessage.SetRetention retention ->
              !ProvisionalIds.isProvisional(retention.tableId())
                  && retention.retentionMillis() >= 0;
          case CatalogMessage.AlterAccess alter -> alter.removesEntry();
          case CatalogMessage.DropChangeLogs _ -> true;
          default -> false;
        };
  }

  /**
   * Returns whether it can destroy or misplace what an earlier attempt has stored. An added column
   * has another position in each attempt.
   */
  boolean isUnrepeatable() {
    return isDestructive()
        || movesRelation()
        || (change instanceof AlterSchema alter
            && !ProvisionalIds.isProvisional(alter.relationId())
            && (!alter.name().equals(boundRelations.getFirst().name())
                || addsColumn(alter.relationId())
                || removesColumnName(alter.relationId())));
  }

  boolean addsColumn(long relationId) {
    return change instanceof AlterSchema alter
        && alter.relationId() == relationId
        && alter.columns().size() > boundRelations.getFirst().columns().size();
  }

  /** Returns whether it drops or renames a column of the relation. */
  boolean removesColumnName(long relationId) {
    if (!(change instanceof AlterSchema alter) || alter.relationId() != relationId) {
      return false;
    }
    Relation old = boundRelations.getFirst();
    return dropsColumn()
        || old.listVisiblePositions().stream()
            .anyMatch(
                position ->
                    !alter
                        .columns()
                        .get(position)
                        .name()
                        .equals(old.columns().get(position).name()));
  }

  /** Returns whether it changes how a committed view or connector runs, and not its schema. */
  boolean isRuntimeChange() {
    return switch (change) {
          case CatalogMessage.SetErrorPolicy _,
              CatalogMessage.SetParallelism _,
              CatalogMessage.ResetView _,
              CatalogMessage.SetInputSettings _ ->
              true;
          case AlterSchema alter ->
              boundRelations.getFirst() instanceof Relation.View view
                  && alter.stateLimitBytes() != view.stateLimitBytes();
          default -> false;
        }
        && !ProvisionalIds.isProvisional(boundRelations.getFirst());
  }

  boolean movesRelation() {
    return change instanceof CatalogMessage.AlterAccess alter && alter.movesRelation();
  }

  boolean renamesCommittedTable() {
    return change instanceof AlterSchema alter
        && boundRelations.getFirst() instanceof Relation.Table table
        && !ProvisionalIds.isProvisional(table)
        && !table.name().equals(alter.name());
  }

  /** Returns the change as a single statement sends it, for the catalog at {@code version}. */
  CatalogChange createRequest(long version) {
    return change instanceof AlterSchema alter
        ? rebaseAlteration(alter, version, !alter.name().equals(boundRelations.getFirst().name()))
        : change;
  }

  /** Returns a change without effect, which keeps the positions of the later ones. */
  StagedChange markPublished() {
    return new StagedChange(
        new CatalogMessage.PublishTables(List.of(), List.of(), List.of(), List.of()),
        List.of(),
        lastRelationId,
        Set.of());
  }

  /**
   * Returns whether its effect is not part of a relation's definition, so that it is sent itself.
   */
  boolean isAction() {
    return change instanceof CatalogMessage.SetParallelism
        || change instanceof CatalogMessage.ResetView;
  }
}
