package io.termflow.frontend.definition;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.service.Services;
import io.termflow.frontend.write.UnknownOutcomes;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.PublishDefinitions;
import io.termflow.protocol.message.CatalogMessage.ReplaceViews;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Commits {@link StagedDefinitions} in one catalog change, after a {@link ViewBuilder} has done all
 * that can fail on the data.
 */
public final class Publication {
  private final Services services;
  private final StagedDefinitions definitions;
  private final HiddenRelations hidden;
  private final ViewBuilder views;
  private final Cancellation cancellation;

  private final @Nullable DeferredDrops deferredDrops;

  private Consumer<CatalogVersion> precondition = _ -> {};
  private long publishedVersion;

  /** With {@code deferredDrops}, the publication destroys no data. */
  public Publication(
      Services services,
      StagedDefinitions definitions,
      ViewBuilder views,
      @Nullable DeferredDrops deferredDrops,
      Cancellation cancellation) {
    this.deferredDrops = deferredDrops;
    this.services = services;
    this.definitions = definitions;
    this.views = views;
    this.cancellation = cancellation;
    hidden = definitions.getHiddenRelations();
  }

  /** {@code check} receives the committed catalog that the publication changes, and can throw. */
  public void setPrecondition(Consumer<CatalogVersion> check) {
    precondition = check;
  }

  /**
   * Any error but 40003 means that no definition is applied. {@code followsWrites} tells whether
   * existing tables were written after {@link ViewBuilder#buildViews}.
   */
  public void publishDefinitions(boolean followsWrites) {
    boolean canResumeInput = definitions.hasRuntimeChange();
    // The new views were built while a renamed input still took writes under its old name.
    boolean renamesInput =
        definitions.hasViews()
            && definitions.findRenamedTable(definitions.listViewInputs()) != null;
    views.checkAfterWrites();
    views.switchViews(this::publishWithRetries);
    try {
      services.catalogCache().getAtLeast(publishedVersion, new Cancellation());
      if (canResumeInput || renamesInput || (followsWrites && views.hasPendingInput())) {
        views.awaitViews();
      }
    } catch (TermflowException failure) {
      throw UnknownOutcomes.createError(
          "the definitions were applied, but a new view may not have caught up", failure);
    }
  }

  /**
   * A concurrent change of a relation needs a new difference, unless it conflicts with a change.
   */
  private void publishWithRetries(ReplaceViews replacements) {
    CatalogVersion committed = services.catalogCache().getCached();
    while (true) {
      CatalogVersion catalog = definitions.getCatalog(committed);
      precondition.accept(catalog.getCommitted());
      if (deferredDrops != null) {
        catalog = deferredDrops.retainData(catalog, replacements.replacementIds().keySet());
      }
      PublishDefinitions change = createChange(catalog, replacements);
      if (change.hasOnlyDrops() && change.droppedIds().isEmpty()) {
        return;
      }
      try {
        publishedVersion = services.cluster().changeCatalog(change).version();
        hidden.forgetRelations();
        return;
      } catch (TermflowException failure) {
        if (failure.getSqlState().isRetryable()) {
          throw UnknownOutcomes.createError("the definitions may have been applied", failure);
        }
        if (failure.getSqlState() != SqlState.STALE_CATALOG
            && !(failure.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED
                && tryCreateTables(committed))) {
          throw failure;
        }
        committed = services.catalogCache().getCurrent(cancellation);
        if (committed.getVersion() == change.baseVersion()) {
          throw failure;
        }
      }
    }
  }

  /**
   * Shrinks the publication, which then has only the names of the new tables. Returns false if it
   * has already.
   */
  private boolean tryCreateTables(CatalogVersion committed) {
    int hiddenCount = hidden.getCount();
    for (Relation relation : definitions.getCatalog(committed).getRelations()) {
      if (relation instanceof Relation.Table table && !definitions.isStored(table)) {
        definitions.createHidden(table, 0, /* replacedName= */ null);
      }
    }
    return hidden.getCount() > hiddenCount;
  }

  private PublishDefinitions createChange(CatalogVersion catalog, ReplaceViews replacements) {
    CatalogVersion committed = catalog.getCommitted();
    Map<Long, Relation> otherRelations = new HashMap<>();
    hidden
        .listOtherRelations(committed)
        .forEach(relation -> otherRelations.put(relation.id(), relation));
    Set<Long> keptIds = new HashSet<>();
    Set<String> createdNames = new HashSet<>();
    List<Relation> relations = new ArrayList<>();
    Map<Long, String> newNames = new LinkedHashMap<>();
    for (Relation relation : catalog.getRelations()) {
      keptIds.add(hidden.getStoredId(relation.id()));
      if (ProvisionalIds.isProvisional(relation)) {
        createdNames.add(relation.name());
      }
      if (relation.equals(otherRelations.get(relation.id()))) {
        continue;
      }
      Relation stored = relation.mapIds(this::getPublishedId);
      if (ProvisionalIds.isProvisional(relation)
          && committed.findRelation(stored.id()) instanceof Relation current
          && RelationCatalog.mergeDefinition(current, stored)
              .withName(current.name())
              .equals(current)) {
        newNames.put(stored.id(), stored.name());
      } else {
        relations.add(stored instanceof Relation.View view ? view.withoutPlan() : stored);
      }
    }
    // Another transaction's hidden relation cannot be published once its name is taken. This also
    // removes those that a failed frontend has left. The catalog lists a view after its inputs.
    List<Long> droppedIds = new ArrayList<>();
    for (Relation relation : committed.getRelations()) {
      if (relation.isReplacement()
          && otherRelations.containsKey(relation.id())
          && (createdNames.contains(HiddenRelations.getFinalName(relation.name()))
              || !keptIds.containsAll(relation.listDependencyIds()))) {
        keptIds.remove(relation.id());
      }
      if (!keptIds.contains(relation.id())) {
        droppedIds.add(relation.id());
      }
    }
    relations.removeIf(relation -> relation.id() != 0 && !keptIds.contains(relation.id()));
    Set<Long> requiredIds =
        definitions.getChanges().stream()
            .flatMap(staged -> staged.boundRelations().stream())
            .map(Relation::id)
            .filter(otherRelations::containsKey)
            .collect(Collectors.toSet());
    return new PublishDefinitions(
        committed.getVersion(),
        List.copyOf(requiredIds),
        droppedIds,
        relations,
        newNames,
        replacements,
        listActions(catalog));
  }

  /** Returns 0 for a table that the publication creates. */
  private long getPublishedId(long relationId) {
    long storedId = hidden.getStoredId(relationId);
    return ProvisionalIds.isProvisional(storedId) ? 0 : storedId;
  }

  /** Returns the difference between the committed change logs and those of {@code catalog}. */
  private List<CatalogChange> listChangeLogActions(CatalogVersion catalog) {
    List<CatalogChange> actions = new ArrayList<>();
    List<ChangeLog> committedLogs = catalog.getCommitted().getChangeLogs();
    Set<Long> keptIds =
        catalog.getChangeLogs().stream().map(ChangeLog::id).collect(Collectors.toSet());
    List<Long> droppedIds =
        committedLogs.stream().map(ChangeLog::id).filter(id -> !keptIds.contains(id)).toList();
    if (!droppedIds.isEmpty()) {
      actions.add(new CatalogMessage.DropChangeLogs(droppedIds));
    }
    for (ChangeLog log : catalog.getChangeLogs()) {
      if (!committedLogs.contains(log)) {
        long viewId = hidden.getStoredId(catalog.getViewOf(log).id());
        actions.add(
            log.sink() == null
                ? new CatalogMessage.RetainChanges(viewId, log.retentionMillis())
                : new CatalogMessage.CreateSink(viewId, log.sink()));
      }
    }
    return actions;
  }

  /** An action on a view applies to its successor, and is omitted if the view is dropped. */
  private List<CatalogChange> listActions(CatalogVersion catalog) {
    List<CatalogChange> actions = listChangeLogActions(catalog);
    var accessChange =
        CatalogMessage.AlterAccess.fromDifference(
            catalog.getCommitted().getAccess(), catalog.getAccess(), List.of());
    if (!accessChange.isEmpty()) {
      actions.add(accessChange);
    }
    for (StagedChange staged : definitions.getChanges()) {
      if (staged.isAction()
          && catalog.findViewOrSuccessor((Relation.View) staged.boundRelations().getFirst())
              instanceof Relation.View view) {
        long viewId = hidden.getStoredId(view.id());
        actions.add(
            staged.change() instanceof CatalogMessage.SetParallelism(_, int parallelism)
                ? new CatalogMessage.SetParallelism(viewId, parallelism)
                : new CatalogMessage.ResetView(viewId));
      }
    }
    return actions;
  }
}
