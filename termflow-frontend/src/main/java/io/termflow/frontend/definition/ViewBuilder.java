package io.termflow.frontend.definition;

import io.termflow.client.read.EpochClient;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.cluster.ViewWaiter;
import io.termflow.frontend.definition.StagedDefinitions.ViewCheck;
import io.termflow.frontend.replacement.InputRanges;
import io.termflow.frontend.replacement.ViewReplacement;
import io.termflow.frontend.service.Services;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.ReplaceViews;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.CatalogMessage.ViewProperty;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.ViewState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs the staged materialized views under reserved names, and checks that they do not fail on
 * their input. A transaction can use several builders: each adopts the views of the earlier ones.
 */
public final class ViewBuilder {
  private static final long POLL_NANOS = 10_000_000;

  private final Services services;
  private final StagedDefinitions definitions;
  private final HiddenRelations hidden;
  private final Cancellation cancellation;
  private final Consumer<String> warningSink;

  /** Removes an error that the session may not see. */
  private final UnaryOperator<ViewEpoch> errorFilter;

  /** The cluster's ids of the staged materialized views. */
  private final List<Long> newViewIds = new ArrayList<>();

  /** Those of {@link #newViewIds} that have the option allow_removed_rows. */
  private final Set<Long> allowingViewIds = new HashSet<>();

  /** The staged views that replace none, with provisional ids. */
  private final List<Relation.View> createdViews = new ArrayList<>();

  /** By the id of a replaced view, what the coordinator carries over to its successor. */
  private final Map<Long, List<ViewProperty>> keptProperties = new HashMap<>();

  /** The replaced views whose successors may lack the rows that retention has removed. */
  private final Set<Long> truncatedViewIds = new HashSet<>();

  /** The relations on which the replacements depend, with provisional ids. */
  private final Set<Long> replacementInputIds = new HashSet<>();

  /** Whether a new view reads writes that preceded it in the transaction. */
  private boolean hasPendingInput;

  private boolean hasPendingReplacementInput;

  /** Null unless one of the views replaces a committed one. */
  private @Nullable ViewReplacement replacement;

  public ViewBuilder(
      Services services,
      StagedDefinitions definitions,
      Cancellation cancellation,
      Consumer<String> warningSink,
      UnaryOperator<ViewEpoch> errorFilter) {
    this.errorFilter = errorFilter;
    this.services = services;
    this.definitions = definitions;
    this.cancellation = cancellation;
    this.warningSink = warningSink;
    hidden = definitions.getHiddenRelations();
  }

  /** Creates the views that do not run yet, and waits until all have caught up or fail. */
  public void buildViews() {
    CatalogVersion catalog = definitions.getCatalog(services.catalogCache().getCached());
    Map<Long, Relation.View> replacements = startViews(catalog);
    awaitViews();
    resolveRangeConflicts();
    checkViews(ViewCheck.BEFORE_WRITES);
    checkViews(ViewCheck.EVALUATED);
    if (!replacements.isEmpty()) {
      replacement =
          new ViewReplacement(
              services,
              catalog.getCommitted(),
              cancellation,
              warningSink,
              /* allowsRemovedRows= */ false);
      replacement.allowRemovedRows(truncatedViewIds);

      replacement.setErrorFilter(errorFilter);
      replacement.adoptReplacements(replacements);
      if (!hasPendingReplacementInput) {
        runReplacementStep(replacement::awaitReplacements);
      }
    }
  }

  /** Returns the running replacements, by the id of the view that each replaces. */
  private Map<Long, Relation.View> startViews(CatalogVersion catalog) {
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
      if (!(relation instanceof Relation.View view)) {
        createIfAbsent(catalog, relation, 0, /* replacedName= */ null);
        continue;
      }
      Relation.View replaced = replacedByFirstId.get(view.getFirstViewId());
      int parallelism = getParallelism(view);
      createIfAbsent(catalog, view, parallelism, replaced == null ? null : replaced.name());
      newViewIds.add(hidden.getStoredId(view.id()));
      if (definitions.allowsRemovedRows(view)) {
        allowingViewIds.add(hidden.getStoredId(view.id()));
      }
      hasPendingInput |= readsPendingWrites(view);
      if (replaced == null) {
        createdViews.add(view);
        continue;
      }
      if (definitions.allowsRemovedRows(view)) {
        truncatedViewIds.add(replaced.id());
      }
      keptProperties.put(
          replaced.id(), parallelism == 0 ? List.of(ViewProperty.PARALLELISM) : List.of());
      replacements.put(replaced.id(), (Relation.View) view.mapIds(hidden::getStoredId));
      List<Relation> upstream = catalog.listUpstream(view);
      upstream.forEach(input -> replacementInputIds.add(input.id()));
      hasPendingReplacementInput |=
          readsPendingWrites(view) || upstream.stream().anyMatch(this::readsPendingWrites);
    }
    return replacements;
  }

  private boolean readsPendingWrites(Relation view) {
    return definitions.getViewCheck(view) != ViewCheck.BEFORE_WRITES;
  }

  private void createIfAbsent(
      CatalogVersion catalog, Relation relation, int parallelism, @Nullable String replacedName) {
    cancellation.throwIfCanceled();
    if (!definitions.isStored(relation.id())) {
      for (Relation input : catalog.listDependencies(relation)) {
        if (input instanceof Relation.Table table) {
          definitions.prepareWrite(table);
        }
      }
      definitions.createHidden(relation, parallelism, replacedName);
    } else if (relation instanceof Relation.View view
        && catalog.getCommitted().findRelation(hidden.getStoredId(view.id()))
            instanceof Relation.View running
        && running.skipsFailingRows() != view.skipsFailingRows()) {
      services
          .cluster()
          .changeCatalog(new CatalogMessage.SetErrorPolicy(running.id(), view.skipsFailingRows()));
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

  /** Each view precedes its dependents, which inherit its accepted ranges. */
  private void resolveRangeConflicts() {
    if (!newViewIds.isEmpty()) {
      var ranges = new InputRanges(services, cancellation);
      for (ViewEpoch epoch : services.cluster().getEpochs(newViewIds, cancellation).views()) {
        ranges.resolveConflict(epoch, allowingViewIds.contains(epoch.viewId()));
      }
    }
  }

  /** Checks each view once, so that a write after its check suspends it instead. */
  private void checkViews(ViewCheck time) {
    List<Relation.View> views =
        createdViews.stream()
            .filter(view -> definitions.getViewCheck(view) == time && !hidden.isChecked(view))
            .toList();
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

      // The pending writes of an evaluated view correct its failing rows.
      SqlState error = epoch.errorState();
      if (error == null
          || time != ViewCheck.EVALUATED
          || !(error.isDataError() || error == SqlState.INPUT_SUSPENDED)) {
        check.checkEpoch(view.name(), errorFilter.apply(epoch));
      }
      hidden.markChecked(view);
    }
  }

  /** Follows the writes. Throws the error of a view that only its workers can evaluate on them. */
  public void checkAfterWrites() {
    if (hasPendingReplacementInput
        || createdViews.stream()
            .anyMatch(view -> definitions.getViewCheck(view) == ViewCheck.AFTER_WRITES)) {
      awaitViews();
      checkViews(ViewCheck.AFTER_WRITES);
    }
  }

  /** Waits until the new views contain all acknowledged writes. */
  public void awaitViews() {
    while (!newViewIds.isEmpty()) {
      CatalogVersion catalog = services.catalogCache().getCurrent(cancellation);
      List<Long> viewIds =
          newViewIds.stream().filter(id -> catalog.findRelation(id) != null).toList();
      List<Relation.View> skipped =
          ViewWaiter.awaitViews(services.cluster(), catalog, viewIds, cancellation);
      if (skipped.stream().noneMatch(view -> isResuming(catalog, view))) {
        return;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  /** Returns whether {@code view} was skipped for a suspension of an input that has ended. */
  private boolean isResuming(CatalogVersion catalog, Relation.View view) {
    List<Long> viewIds = new ArrayList<>(List.of(view.id()));
    catalog.listUpstream(view).stream()
        .filter(Relation.View.class::isInstance)
        .forEach(input -> viewIds.add(input.id()));
    Epochs epochs = services.cluster().getEpochs(viewIds, cancellation);
    return viewIds.stream()
        .allMatch(
            id ->
                EpochClient.findView(epochs, id) instanceof ViewEpoch epoch
                    && (epoch.errorState() == SqlState.INPUT_SUSPENDED
                        || (epoch.errorState() == null
                            && epoch.state() != ViewState.SUSPENDED
                            && !epoch.hasStoppedInput())));
  }

  boolean hasPendingInput() {
    return hasPendingInput;
  }

  /**
   * Runs {@code commit}, which writes to the tables {@code tableIds} and then switches the views. A
   * write that suspends a checked replacement must not leave it behind the view that it replaces.
   */
  public void runCommit(List<Long> tableIds, Runnable commit) {
    if (replacement instanceof ViewReplacement checked
        && !hasPendingReplacementInput
        && tableIds.stream().anyMatch(replacementInputIds::contains)) {
      runReplacementStep(() -> checked.runWithPausedViews(commit));
    } else {
      commit.run();
    }
  }

  /** Calls {@code publisher} once all replacements have caught up. */
  void switchViews(Consumer<ReplaceViews> publisher) {
    if (replacement instanceof ViewReplacement running) {
      runReplacementStep(() -> running.switchViews(keptProperties, publisher));
    } else {
      publisher.accept(ReplaceViews.NONE);
    }
  }

  /** A concurrent publication drops the replacements that it has superseded. */
  private static void runReplacementStep(Runnable step) {
    try {
      step.run();
    } catch (TermflowException failure) {
      throw failure.getSqlState() == SqlState.UNDEFINED_TABLE
          ? StagedChange.createConflict("a view was replaced or dropped: " + failure.getMessage())
          : failure;
    }
  }
}
