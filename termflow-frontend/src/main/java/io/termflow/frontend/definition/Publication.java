package io.termflow.frontend.definition;

import io.termflow.client.read.EpochClient;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.cluster.ViewWaiter;
import io.termflow.frontend.definition.StagedDefinitions.ViewCheck;
import io.termflow.frontend.replacement.ViewReplacement;
import io.termflow.frontend.service.Services;
import io.termflow.frontend.write.UnknownOutcomes;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.PublishDefinitions;
import io.termflow.protocol.message.CatalogMessage.ReplaceViews;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.CatalogMessage.ViewProperty;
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
 * Commits {@link StagedDefinitions}. {@link #buildViews} does all that can fail on the data,
 * without a visible effect. {@link #publishDefinitions} then applies everything in one catalog
 * change.
 */
public final class Publication {
  private final Services services;
  private final StagedDefinitions definitions;
  private final HiddenRelations hidden;
  private final Cancellation cancellation;
  private final Consumer<String> warningSink;

  /** The cluster's ids of the staged materialized views. */
  private final List<Long> newViewIds = new ArrayList<>();

  /** The staged views that replace none, with provisional ids. */
  private final List<Relation.View> createdViews = new ArrayList<>();

  /** Whether a new view reads writes that preceded it in the transaction. */
  private boolean hasPendingInput;

  /** By the id of a replaced view, what the coordinator carries over to its successor. */
  private final Map<Long, List<ViewProperty>> keptProperties = new HashMap<>();

  private long publishedVersion;

  /** Null unless one of them replaces a committed view. */
  private @Nullable ViewReplacement replacement;

  public Publication(
      Services services,
      StagedDefinitions definitions,
      Cancellation cancellation,
      Consumer<String> warningSink) {
    this.services = services;
    this.definitions = definitions;
    this.cancellation = cancellation;
    this.warningSink = warningSink;
    hidden = definitions.getHiddenRelations();
  }

  /** Creates the staged views under reserved names, and waits until they have caught up or fail. */
  public void buildViews() {
    CatalogVersion catalog = definitions.getCatalog(services.catalogCache().getCached());
    Map<Long, Relation.View> replacedByFirstId = new HashMap<>();
    for (Relation relation : catalog.getCommitted().getRelations()) {
      if (relation instanceof Relation.View view && catalog.findRelation(view.id()) == null) {
        replacedByFirstId.put(view.getFirstViewId(), view);
      }
    }
    Map<Long, Relation.View> replacements = new LinkedHashMap<>();

    for (Relation relation : catalog.getRelations()) {
      if (!ProvisionalIds.isProvisional(relation) || relation instanceof Relation.Table) {
        continue;
      }
      cancellation.throwIfCanceled();
      for (Relation input : catalog.listDependencies(relation)) {
        if (input instanceof Relation.Table table) {
          definitions.prepareWrite(table);
        }
      }
      if (!(relation instanceof Relation.View view)) {
        definitions.createHidden(relation, 0, /* replacedName= */ null);
        continue;
      }
      Relation.View replaced = replacedByFirstId.get(view.getFirstViewId());
      int parallelism = getParallelism(view);
      definitions.createHidden(view, parallelism, replaced == null ? null : replaced.name());
      newViewIds.add(hidden.getStoredId(view.id()));
      hasPendingInput |= definitions.getViewCheck(view) != ViewCheck.BEFORE_WRITES;
      if (replaced != null) {
        keptProperties.put(
            replaced.id(), parallelism == 0 ? List.of(ViewProperty.PARALLELISM) : List.of());
        replacements.put(replaced.id(), (Relation.View) view.mapIds(hidden::getStoredId));

      } else {
        createdViews.add(view);
      }
    }
    awaitViews();
    checkViews(listCreatedViews(ViewCheck.BEFORE_WRITES), /* ignoresRowErrors= */ false);
    checkViews(listCreatedViews(ViewCheck.EVALUATED), /* ignoresRowErrors= */ true);
    if (!replacements.isEmpty()) {
      replacement =
          new ViewReplacement(
              services,
              catalog.getCommitted(),
              cancellation,
              warningSink,
              definitions.allowsRemovedRows());
      replacement.adoptReplacements(replacements);
      if (!hasPendingInput) {
        replacement.awaitReplacements();
      }
    }
  }

  private int getParallelism(Relation.View view) {
    return definitions.getChanges().stream()
        .mapToInt(
            staged ->
                staged.lastRelationId() + 1 == view.id()
                        && staged.change() instanceof CatalogMessage.CreateRelation create
                    ? create.parallelism()
                    : 0)
        .max()
        .orElse(0);
  }

  private List<Relation.View> listCreatedViews(ViewCheck check) {
    return createdViews.stream().filter(view -> definitions.getViewCheck(view) == check).toList();
  }

  /** {@code ignoresRowErrors} is for views whose failing rows the pending writes correct. */
  private void checkViews(List<Relation.View> views, boolean ignoresRowErrors) {
    if (views.isEmpty()) {
      return;
    }
    Epochs epochs = services.cluster().getEpochs(newViewIds, cancellation);
    NewViewCheck check = new NewViewCheck(services.catalogCache().getCached(), warningSink);
    for (Relation.View view : views) {
      ViewEpoch epoch = EpochClient.findView(epochs, hidden.getStoredId(view.id()));
      if (epoch == null) {
        throw StagedChange.createConflict("an input of \"" + view.name() + "\" was dropped");
      }

      SqlState error = epoch.errorState();
      if (error == null
          || !ignoresRowErrors
          || !(error.isDataError() || error == SqlState.INPUT_SUSPENDED)) {
        check.checkEpoch(view.name(), epoch);
      }
    }
  }

  /** Waits until the new views contain all acknowledged writes. */
  public void awaitViews() {
    if (!newViewIds.isEmpty()) {
      CatalogVersion catalog = services.catalogCache().getCurrent(cancellation);
      List<Long> viewIds =
          newViewIds.stream().filter(id -> catalog.findRelation(id) != null).toList();
      ViewWaiter.awaitViews(services.cluster(), catalog, viewIds, cancellation);
    }
  }

  /**
   * Any error but 40003 means that no definition is applied. {@code followsWrites} tells whether
   * existing tables were written after {@link #buildViews}.
   */
  public void publishDefinitions(boolean followsWrites) {
    List<Relation.View> uncheckedViews = listCreatedViews(ViewCheck.AFTER_WRITES);
    if (!uncheckedViews.isEmpty()) {
      awaitViews();
      checkViews(uncheckedViews, /* ignoresRowErrors= */ false);
    }
    if (replacement == null) {
      publishWithRetries(ReplaceViews.NONE);
    } else {
      replacement.switchViews(keptProperties, this::publishWithRetries);
    }
    try {
      services.catalogCache().getAtLeast(publishedVersion, new Cancellation());
      if (followsWrites && hasPendingInput) {
        awaitViews();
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
      PublishDefinitions change = createChange(definitions.getCatalog(committed), replacements);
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

  /** An action on a view applies to its successor, and is omitted if the view is dropped. */
  private List<CatalogChange> listActions(CatalogVersion catalog) {
    List<CatalogChange> actions = new ArrayList<>();
    for (StagedChange staged : definitions.getChanges()) {
      if (!staged.isAction()) {
        continue;
      }
      if (staged.boundRelations().isEmpty()) {
        actions.add(staged.change());
      } else if (catalog.findViewOrSuccessor((Relation.View) staged.boundRelations().getFirst())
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
