package io.termflow.frontend.definition;

import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.service.Services;
import io.termflow.frontend.write.TableResolver;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.StatementNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The definitions of a transaction that no other session sees yet. */
public final class StagedDefinitions implements TableResolver {
  /** What a savepoint restores. */
  public record Position(int changeCount, int hiddenCount) {}

  /** When the commit checks that a new materialized view does not fail on its input. */
  public enum ViewCheck {
    /** Its input has no earlier write of the transaction. */
    BEFORE_WRITES,
    /** Its query has succeeded on the rows that the transaction sees. */
    EVALUATED,
    /** Only its workers can evaluate it on the transaction's writes. */
    AFTER_WRITES
  }

  private static final Position START = new Position(0, 0);

  private final Services services;
  private final HiddenRelations hidden;
  private final List<StagedChange> changes = new ArrayList<>();

  private final Map<Long, ViewCheck> viewChecks = new HashMap<>();

  private boolean allowsRemovedRows;

  /** It does not decrease with a rollback to a savepoint, so an id has only one meaning. */
  private long lastRelationId = ProvisionalIds.FIRST_ID - 1;

  /** The committed catalog of {@link #visible} with all changes applied. */
  private RelationCatalog staged = new RelationCatalog();

  private @Nullable CatalogVersion visible;

  public StagedDefinitions(Services services) {
    this.services = services;
    hidden = new HiddenRelations(services);
  }

  public boolean isEmpty() {
    return changes.isEmpty();
  }

  public boolean hasDestructiveChange() {
    return changes.stream().anyMatch(StagedChange::isDestructive);
  }

  public List<StatementNode> listStatements() {
    return changes.stream().map(StagedChange::statement).toList();
  }

  /**
   * Returns {@code committed}, or a newer catalog, with the staged changes. Fails with 40001 if one
   * of them conflicts with a concurrent change.
   */
  public CatalogVersion getCatalog(CatalogVersion committed) {
    return changes.isEmpty() ? committed : rebaseChanges(committed);
  }

  private CatalogVersion rebaseChanges(CatalogVersion committed) {
    if (visible == null || visible.getVersion() < committed.getVersion()) {
      RelationCatalog rebased =
          RelationCatalog.create(
              committed.getVersion(), hidden.listOtherRelations(committed), committed.getRoles());
      changes.forEach(change -> change.applyAgain(rebased));
      staged = rebased;
      visible = committed.createProvisional(rebased.listRelations(), rebased.listRoles());
    }
    return visible;
  }

  /**
   * Stages {@code change}, or throws the error that the coordinator would report. Returns the
   * provisional id of the latest created relation.
   */
  public long addChange(
      StatementNode statement, CatalogChange change, List<Relation> boundRelations) {
    CatalogVersion catalog = rebaseChanges(services.catalogCache().getCached());
    changes.add(StagedChange.applyFirst(staged, statement, change, boundRelations, lastRelationId));
    lastRelationId = staged.getLastRelationId();
    visible = catalog.createProvisional(staged.listRelations(), staged.listRoles());
    return lastRelationId;
  }

  public void setViewCheck(long viewId, ViewCheck check) {
    viewChecks.put(viewId, check);
  }

  public void allowRemovedRows() {
    allowsRemovedRows = true;
  }

  public Position getPosition() {
    return new Position(changes.size(), hidden.getCount());
  }

  /**
   * Removes the changes of a failed statement. The tables that its dry runs have created remain.
   */
  public void truncateChanges(Position position) {
    if (changes.size() > position.changeCount()) {
      changes.subList(position.changeCount(), changes.size()).clear();
      visible = null;
    }
  }

  public void restorePosition(Position position) {
    truncateChanges(position);
    visible = null;
    hidden.dropRelationsFrom(position.hiddenCount());
  }

  /** Follows a publication or a rollback. It drops the relations that are still hidden. */
  public void clear() {
    if (visible != null || !changes.isEmpty() || !hidden.isEmpty()) {
      restorePosition(START);
      hidden.clearReservations();
      viewChecks.clear();
      allowsRemovedRows = false;
      lastRelationId = ProvisionalIds.FIRST_ID - 1;
      staged = new RelationCatalog();
    }
  }

  /** Returns whether the transaction has dropped {@code table}. */
  public boolean isDropped(Relation.Table table) {
    return changes.stream().anyMatch(change -> change.affectedIds().contains(table.id()));
  }

  @Override
  public String getCommittedName(Relation.Table table) {
    return findCommitted(table) instanceof Relation.Table committed
        ? committed.name()
        : table.name();
  }

  @Override
  public boolean isStored(Relation.Table table) {
    return !ProvisionalIds.isProvisional(hidden.getStoredId(table.id()));
  }

  @Override
  public Relation.Table prepareWrite(Relation.Table table) {
    if (changes.isEmpty()) {
      return table;
    }
    if (!isStored(table)) {
      createHidden(table, 0, /* replacedName= */ null);
    }
    if (findCommitted(table) instanceof Relation.Table committed
        && committed.columns().size() < table.columns().size()) {
      hidden.reserveColumns(table, this::rebaseChanges);
    }
    return getStoredTable(table);
  }

  @Override
  public Relation.Table getStoredTable(Relation.Table table) {
    if (!(findCommitted(table) instanceof Relation.Table committed)) {
      return table;
    }
    // The log keeps the definition with the most dropped columns, which a rollback could not undo.
    List<Relation.ColumnDefinition> columns =
        IntStream.range(0, table.columns().size())
            .mapToObj(
                position -> {
                  Relation.ColumnDefinition column = table.columns().get(position);
                  boolean isDropCommitted =
                      position < committed.columns().size()
                          && committed.columns().get(position).equals(column);
                  return column.isDropped() && !isDropCommitted
                      ? new Relation.ColumnDefinition(
                          "", column.type(), false, null, column.missingValue(), false, null)
                      : column;
                })
            .toList();
    return committed.withSchema(table.name(), columns);
  }

  /** Returns the cluster's relation for {@code table}, or null if nothing is staged. */
  private @Nullable Relation findCommitted(Relation.Table table) {
    return changes.isEmpty()
        ? null
        : rebaseChanges(services.catalogCache().getCached())
            .getCommitted()
            .findRelation(hidden.getStoredId(table.id()));
  }

  /** See {@link HiddenRelations#createRelation}. */
  void createHidden(Relation relation, int parallelism, @Nullable String replacedName) {
    CatalogVersion before = rebaseChanges(services.catalogCache().getCached());
    hidden.createRelation(relation, parallelism, replacedName);
    CatalogVersion committed = services.catalogCache().getCached();
    // Applying all changes again after each creation would take cubic time.
    if (committed.getVersion() == before.getVersion() + 1) {
      visible = committed.createProvisional(before.getRelations(), before.getRoles());
    }
  }

  List<StagedChange> getChanges() {
    return changes;
  }

  HiddenRelations getHiddenRelations() {
    return hidden;
  }

  ViewCheck getViewCheck(Relation view) {
    return viewChecks.getOrDefault(view.id(), ViewCheck.BEFORE_WRITES);
  }

  boolean allowsRemovedRows() {
    return allowsRemovedRows;
  }
}
