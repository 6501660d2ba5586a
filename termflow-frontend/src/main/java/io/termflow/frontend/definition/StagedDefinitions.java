package io.termflow.frontend.definition;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.service.Services;
import io.termflow.frontend.write.TableResolver;
import io.termflow.frontend.write.UnknownOutcomes;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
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

  /** They undo the {@link Revocations} that were published, to give the changes their old base. */
  private final List<CatalogMessage.AlterAccess> undoChanges = new ArrayList<>();

  private final Map<Long, ViewCheck> viewChecks = new HashMap<>();

  /** The provisional ids of the views that a statement with allow_removed_rows has created. */
  private final Set<Long> truncatedViewIds = new HashSet<>();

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

  public boolean hasUnrepeatableChange() {
    return changes.stream().anyMatch(StagedChange::isUnrepeatable);
  }

  /** Returns whether the transaction creates the table, or adds a column to it. */
  public boolean hasNewColumn(long tableId) {
    return ProvisionalIds.isProvisional(tableId)
        || changes.stream().anyMatch(change -> change.addsColumn(tableId));
  }

  /** Returns whether a change drops or renames a column of {@code table}. */
  public boolean removesColumnName(Relation.Table table) {
    return changes.stream().anyMatch(change -> change.removesColumnName(table.id()));
  }

  /** Returns whether a change can resume, reset or reconfigure a committed view or connector. */
  public boolean hasRuntimeChange() {
    return changes.stream().anyMatch(StagedChange::isRuntimeChange);
  }

  public boolean hasViews() {
    return changes.stream()
        .anyMatch(
            staged ->
                staged.change() instanceof CatalogMessage.CreateRelation create
                    && create.relation() instanceof Relation.View);
  }

  /**
   * Publishes the {@link Revocations}, if there are any, after {@code check} has succeeded. The
   * changes remain staged, so a rollback of only some of them must not follow.
   */
  public boolean publishRevocations(Runnable check) {
    while (changes.stream()
        .anyMatch(change -> change.change() instanceof CatalogMessage.AlterAccess)) {
      CatalogVersion catalog =
          rebaseChanges(services.catalogCache().getCurrent(new Cancellation()));
      CatalogMessage.AlterAccess revocations = Revocations.createChange(catalog);
      if (revocations.isEmpty()) {
        break;
      }
      check.run();
      try {
        long version = services.cluster().changeCatalog(revocations).version();
        undoChanges.add(Revocations.invertChange(revocations));
        services.catalogCache().getAtLeast(version, new Cancellation());
        visible = null;
        return true;
      } catch (TermflowException failure) {
        if (failure.getSqlState() != SqlState.STALE_CATALOG) {
          throw UnknownOutcomes.createError("a revocation may have been applied", failure);
        }
      }
    }
    return false;
  }

  /** Publishes the runtime changes ahead of the others; see {@link #publishSeparately}. */
  public void publishRuntimeChanges(int changeCount, Consumer<Relation> listener) {
    publishSeparately(changeCount, StagedChange::isRuntimeChange, listener);
  }

  /** Publishes the renames of tables ahead of the other changes; see {@link #publishSeparately}. */
  public void publishRenames(int changeCount, Consumer<Relation> listener) {
    publishSeparately(changeCount, StagedChange::renamesCommittedTable, listener);
  }

  /**
   * Publishes each of the first {@code changeCount} changes that {@code filter} accepts, unless it
   * is destructive or depends on another one. {@code listener} receives each relation as it was
   * before.
   */
  private void publishSeparately(
      int changeCount, Predicate<StagedChange> filter, Consumer<Relation> listener) {
    for (int index = 0; index < changeCount; index++) {
      StagedChange change = changes.get(index);
      if (filter.test(change) && !change.isDestructive() && tryPublishChange(index)) {
        listener.accept(change.boundRelations().getFirst());
      }
    }
  }

  private boolean tryPublishChange(int index) {
    StagedChange change = changes.get(index);
    while (true) {
      CatalogVersion catalog =
          rebaseChanges(services.catalogCache().getCurrent(new Cancellation()));
      if (!isIndependent(index, catalog)) {
        return false;
      }
      long version;
      try {
        version =
            services
                .cluster()
                .changeCatalog(change.createRequest(catalog.getVersion()), change.boundRelations())
                .version();
      } catch (TermflowException failure) {
        if (failure.getSqlState() == SqlState.STALE_CATALOG) {
          continue;
        }
        throw failure.getSqlState().isRetryable()
            ? UnknownOutcomes.createError("a definition may have been applied", failure)
            : failure;
      }
      changes.set(index, change.markPublished());
      visible = null;
      try {
        services.catalogCache().getAtLeast(version, new Cancellation());
      } catch (TermflowException failure) {
        throw UnknownOutcomes.createError("a definition was applied", failure);
      }
      return true;
    }
  }

  /** Returns whether the changes have the same effect if the one at {@code index} comes first. */
  private boolean isIndependent(int index, CatalogVersion catalog) {
    CatalogVersion committed = catalog.getCommitted();
    Relation altered = changes.get(index).boundRelations().getFirst();
    if (catalog.findRelation(altered.id()) == null
        || !committed.getRelation(altered.id()).columns().equals(altered.columns())) {
      return false;
    }
    List<StagedChange> reordered = new ArrayList<>(changes);
    reordered.addFirst(reordered.remove(index));
    try {
      return applyChanges(reordered, committed).listRelations().equals(catalog.getRelations());
    } catch (TermflowException conflict) {
      return false;
    }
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
      staged = applyChanges(changes, committed);
      visible =
          committed.createProvisional(
              staged.listRelations(), staged.getAccess(), staged.listChangeLogs());
    }
    return visible;
  }

  private RelationCatalog applyChanges(List<StagedChange> sequence, CatalogVersion committed) {
    RelationCatalog rebased =
        RelationCatalog.create(
            committed.getVersion(),
            hidden.listOtherRelations(committed),
            committed.getAccess(),
            committed.getChangeLogs());
    undoChanges.reversed().forEach(rebased::applyChange);
    sequence.forEach(change -> change.applyAgain(rebased));
    return rebased;
  }

  /**
   * Returns {@code catalog} with the ids and epoch numbers of the views that a {@link ViewBuilder}
   * has started, so that a statement reads them like committed ones.
   */
  public CatalogVersion mapToRunningViews(CatalogVersion catalog) {
    LongUnaryOperator getRunningId =
        id -> catalog.findRelation(id) instanceof Relation.View ? hidden.getStoredId(id) : id;
    List<Relation> relations = new ArrayList<>();
    for (Relation relation : catalog.getRelations()) {
      Relation mapped =
          ProvisionalIds.isProvisional(relation) ? relation.mapIds(getRunningId) : relation;
      relations.add(
          mapped.id() != relation.id()
                  && mapped instanceof Relation.View view
                  && catalog.getCommitted().getRelation(view.id()) instanceof Relation.View running
              ? view.withSchema(view.name(), view.columns(), running.indexes())
                  .withPredecessor(running.predecessor())
              : mapped);
    }
    return catalog.createProvisional(relations);
  }

  /** Returns {@code catalog} with the cluster's id for each staged relation that has one. */
  public CatalogVersion mapToStoredIds(CatalogVersion catalog) {
    return catalog.createProvisional(
        catalog.getRelations().stream()
            .map(relation -> relation.mapIds(hidden::getStoredId))
            .toList());
  }

  /**
   * Returns the function from the cluster's name of a relation to its name in {@code catalog}, or
   * to null if the transaction has dropped it.
   */
  public Function<String, @Nullable String> createNameMapping(CatalogVersion catalog) {
    if (changes.isEmpty()) {
      return name -> name;
    }
    CatalogVersion stored = mapToStoredIds(catalog);
    return name -> {
      Relation committed = catalog.getCommitted().findRelation(name);
      if (committed == null) {
        return name;
      }
      return stored.findRelation(committed.id()) instanceof Relation kept ? kept.name() : null;
    };
  }

  /** Returns whether {@code view}, which has the cluster's id, is a staged one. */
  public boolean isHidden(Relation.View view) {
    return hidden.containsStoredId(view.id());
  }

  /**
   * Stages {@code change}, or throws the error that the coordinator would report. Returns the
   * provisional id of the latest created relation.
   */
  public long addChange(CatalogChange change, List<Relation> boundRelations) {
    CatalogVersion catalog = rebaseChanges(services.catalogCache().getCached());
    changes.add(StagedChange.applyFirst(staged, change, boundRelations, lastRelationId));
    lastRelationId = staged.getLastRelationId();
    visible =
        catalog.createProvisional(
            staged.listRelations(), staged.getAccess(), staged.listChangeLogs());
    return lastRelationId;
  }

  public void setViewCheck(long viewId, ViewCheck check) {
    viewChecks.put(viewId, check);
  }

  public void allowRemovedRows(long viewId) {
    truncatedViewIds.add(viewId);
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
      undoChanges.clear();
      viewChecks.clear();
      truncatedViewIds.clear();
      lastRelationId = ProvisionalIds.FIRST_ID - 1;
      staged = new RelationCatalog();
    }
  }

  /** Returns whether the transaction has dropped {@code table}. */
  public boolean isDropped(Relation.Table table) {
    return isDropped(table.id());
  }

  public boolean isDropped(long tableId) {
    return changes.stream().anyMatch(change -> change.affectedIds().contains(tableId));
  }

  /** Returns the first committed table among {@code relations} whose new name is only staged. */
  public Relation.@Nullable Table findRenamedTable(List<Relation> relations) {
    for (Relation relation : relations) {
      if (relation instanceof Relation.Table table
          && !ProvisionalIds.isProvisional(table)
          && !table.name().equals(getCommittedName(table))) {
        return table;
      }
    }
    return null;
  }

  /** Returns whether another relation takes the name of a renamed table. */
  public boolean reusesTableName() {
    CatalogVersion catalog = rebaseChanges(services.catalogCache().getCached());
    return changes.stream()
        .filter(StagedChange::renamesCommittedTable)
        .map(change -> change.boundRelations().getFirst())
        .anyMatch(
            renamed ->
                catalog.findRelation(renamed.name()) instanceof Relation successor
                    && successor.id() != renamed.id());
  }

  /** Returns the relations that a materialized view reads, if a table's rename is staged. */
  public List<Relation> listViewInputs() {
    if (changes.stream()
        .noneMatch(change -> change.renamesCommittedTable() || change.movesRelation())) {
      return List.of();
    }
    CatalogVersion catalog = rebaseChanges(services.catalogCache().getCached());
    return catalog.getRelations().stream()
        .flatMap(relation -> RelationCatalog.listInputIds(relation).stream())
        .distinct()
        .map(catalog::getRelation)
        .toList();
  }

  /** Returns whether {@code table} lacks a committed column that has a default or is NOT NULL. */
  public boolean dropsRequiredColumn(Relation.Table table) {
    return !ProvisionalIds.isProvisional(table)
        && findCommitted(table) instanceof Relation.Table committed
        && committed.listVisiblePositions().stream()
            .filter(position -> table.columns().get(position).isDropped())
            .map(committed.columns()::get)
            .anyMatch(column -> column.isNotNull() || column.defaultValue() != null);
  }

  @Override
  public String getCommittedName(Relation.Table table) {
    return findCommitted(table) instanceof Relation.Table committed
        ? committed.name()
        : table.name();
  }

  @Override
  public boolean isStored(Relation.Table table) {
    return isStored(table.id());
  }

  /** Returns whether the relation exists in the cluster, if only under a reserved name. */
  public boolean isStored(long relationId) {
    return !ProvisionalIds.isProvisional(hidden.getStoredId(relationId));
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
      visible =
          committed.createProvisional(
              before.getRelations(), before.getAccess(), before.getChangeLogs());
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

  boolean allowsRemovedRows(Relation.View view) {
    return truncatedViewIds.contains(view.id());
  }
}
