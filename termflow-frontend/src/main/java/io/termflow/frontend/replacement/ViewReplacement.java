package io.termflow.frontend.replacement;

import static java.util.Objects.requireNonNull;

import io.termflow.client.read.EpochClient;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogCache;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.cluster.ViewWaiter;
import io.termflow.frontend.service.DefectiveViews;
import io.termflow.frontend.service.Services;
import io.termflow.frontend.statement.SessionCatalog;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.CatalogMessage.ViewProperty;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.InputBinding;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Predecessor;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.ViewState;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.binder.ViewDefinition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs CREATE OR REPLACE of a materialized view, or of a function or plain view with dependents.
 * The new definition, and a copy of every dependent view, run as ordinary views under reserved
 * names. Once all have caught up, one catalog change gives them the old views' names. Until then a
 * failure leaves the old views untouched. All are bound to one version of the catalog; what other
 * statements alter in the old views is carried over at the switch.
 */
public final class ViewReplacement {
  /** Sends a change to the coordinator, or stages it. */
  public interface CatalogWriter {
    /** Returns the id of a created relation. */
    long applyChange(CatalogMessage.CatalogChange change, List<Relation> boundRelations);
  }

  private static final long MAX_FINAL_WAIT_MILLIS = 250;
  private static final long MIN_PAUSE_MILLIS = 2000;

  /** If the replacements do not catch up, the old views are paused for this share of the time. */
  private static final int PAUSE_DUTY_DIVISOR = 5;

  /** Covers the writes of a commit. It expires by itself if the frontend fails. */
  private static final long COMMIT_PAUSE_MILLIS = 10_000;

  private static final long PAUSE_LEASE_MILLIS = 1500;

  private static final long POLL_NANOS = 10_000_000;

  private final CatalogCache catalogCache;
  private final DefectiveViews defectiveViews;
  private final Cancellation cancellation;
  private final Consumer<String> noticeSink;
  private final ClusterGateway cluster;
  private final CatalogVersion oldCatalog;
  private final boolean allowsRemovedRows;
  private final InputRanges inputRanges;

  /** The replaced views to which allow_removed_rows applies without {@link #allowsRemovedRows}. */
  private Set<Long> truncatedViewIds = Set.of();

  private CatalogWriter catalogWriter;

  private UnaryOperator<ViewEpoch> errorFilter = UnaryOperator.identity();
  private boolean isStaged;

  /** Whether the replacements have passed their check, so that a later row only suspends them. */
  private boolean isChecked;

  /** By the id of the view that each replaces. */
  private final Map<Long, Relation> replacements = new LinkedHashMap<>();

  /** The committed input of each replacement, by the id of the view that it replaces. */
  private final Map<Long, List<PartitionRange>> readRanges = new LinkedHashMap<>();

  /** The views whose replacements keep their queries. */
  private final Set<Long> copiedViewIds = new HashSet<>();

  /** The unreadable views whose copies have failed. Waiting for those would protect no reader. */
  private final Set<Long> unreadableViewIds = new TreeSet<>();

  /** The views whose time is wrong, which their replacements need not reach. */
  private List<Long> aheadViewIds = List.of();

  public ViewReplacement(
      Services services,
      CatalogVersion oldCatalog,
      Cancellation cancellation,
      Consumer<String> noticeSink,
      boolean allowsRemovedRows) {
    this.oldCatalog = oldCatalog;
    this.cancellation = cancellation;
    this.noticeSink = noticeSink;
    this.allowsRemovedRows = allowsRemovedRows;
    cluster = services.cluster();
    inputRanges = new InputRanges(services, cancellation);
    catalogCache = services.catalogCache();
    defectiveViews = services.defectiveViews();
    catalogWriter = (change, bound) -> cluster.changeCatalog(change, bound).relationId();
  }

  /**
   * Makes {@link #replaceView} pass its changes to a transaction, whose commit then calls {@link
   * #adoptReplacements} and {@link #switchViews} on another instance.
   */
  public void stageChanges(CatalogWriter stager) {
    catalogWriter = stager;
    isStaged = true;
  }

  /** {@code filter} removes an error that the session may not see. */
  public void setErrorFilter(UnaryOperator<ViewEpoch> filter) {
    errorFilter = filter;
  }

  /** {@code created} has the running replacements, by the id of the view that each replaces. */
  public void adoptReplacements(Map<Long, Relation.View> created) {
    replacements.putAll(created);
    created.forEach(
        (replacedId, view) -> {
          if (((Relation.View) oldCatalog.getRelation(replacedId)).query().equals(view.query())) {
            copiedViewIds.add(replacedId);
          }
        });
  }

  /**
   * {@code parallelism}, and the state limit and freshness of {@code definition}, are 0 to keep the
   * old one. Returns the ranges of input that the replacement had read before the switch.
   */
  public List<PartitionRange> replaceView(
      Relation.View replaced, Relation.View definition, int parallelism, boolean keepsErrorPolicy) {
    List<ViewProperty> keptProperties = new ArrayList<>(List.of(ViewProperty.INDEXES));
    if (keepsErrorPolicy) {
      keptProperties.add(ViewProperty.ERROR_POLICY);
    }
    if (parallelism == 0) {
      keptProperties.add(ViewProperty.PARALLELISM);
    }
    if (definition.stateLimitBytes() == 0) {
      keptProperties.add(ViewProperty.STATE_LIMIT);
    }
    if (definition.freshnessMillis() == 0) {
      keptProperties.add(ViewProperty.FRESHNESS);
    }
    replaceWithDependents(
        List.of(replaced),
        keepsErrorPolicy ? definition.withErrorPolicy(replaced.skipsFailingRows()) : definition,
        parallelism,
        keptProperties);
    return readRanges.getOrDefault(replaced.id(), List.of());
  }

  /**
   * Replaces a SQL function, a plain view or, after {@link #stageChanges}, a table, and computes
   * its views again.
   */
  public void replaceDefinition(Relation replaced, Relation definition) {
    replaceWithDependents(List.of(replaced), definition, 0, List.of());
  }

  /** Replaces {@code view} with a new plan of its own query. */
  void replanView(Relation.View view) {
    replanViews(List.of(view));
  }

  /** Replaces {@code views}, which are in the catalog's order, in one switch. */
  void replanViews(List<Relation.View> views) {
    listWithDependents(views).forEach(this::checkTimeZone);
    Relation.View first = views.getFirst();
    replaceWithDependents(
        views, (Relation.View) bindStoredView(first), 0, List.of(ViewProperty.values()));
  }

  /** Throws if {@link #replanView} would fail for a reason that does not go away by itself. */
  void checkReplannable(Relation.View view) {
    List<Relation> oldViews = listWithDependents(List.of(view));
    oldViews.forEach(this::checkTimeZone);
    checkInputIsRetained(oldViews, view);
    oldViews.forEach(this::checkBinding);
  }

  /**
   * {@code definition} replaces the first of {@code oldViews}, and the others keep their queries.
   */
  private void checkInputIsRetained(List<Relation> oldViews, Relation definition) {
    if (definition instanceof Relation.View view) {
      checkRetainedRows(oldViews.getFirst(), view);
    }
    for (Relation dependent : oldViews.subList(1, oldViews.size())) {
      if (dependent instanceof Relation.View view) {
        checkRetainedRows(view, view);
      }
    }
  }

  /** Checks a {@code definition} that would start now. */
  private void checkRetainedRows(Relation replaced, Relation.View definition) {
    List<PartitionRange> ranges = cluster.getOffsets(listStreams(definition), cancellation);
    checkRemovedRows(
        replaced, InputRanges.listReaders(definition, ranges, oldCatalog.getCommitted()), 0);
  }

  /** A new plan would keep the stored zone, and so hide its defect. */
  private void checkTimeZone(Relation relation) {
    if (relation instanceof Relation.View view
        && defectiveViews.listDefects(oldCatalog, view).contains(PlanDefect.OPPOSITE_OFFSET)) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "only you can tell whether materialized view \""
              + view.name()
              + "\" should have the UTC offset "
              + view.plan().timeZone());
    }
  }

  private void checkBinding(Relation view) {
    String bindingError =
        ViewDefinition.findBindingError(view, SessionCatalog.createForStoredViews(oldCatalog));
    if (bindingError != null) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "view \""
              + view.name()
              + "\" cannot be computed again from its stored query, so replace or drop it first: "
              + bindingError);
    }
  }

  /** {@code definition} replaces the first of {@code views}, and the others keep their queries. */
  private void replaceWithDependents(
      List<? extends Relation> views,
      Relation definition,
      int parallelism,
      List<ViewProperty> keptProperties) {
    Relation replaced = views.getFirst();
    List<Relation> oldViews = listWithDependents(views);
    for (Relation view : oldViews) {
      if (definition.listDependencyIds().contains(view.id())) {
        throw new TermflowException(
            SqlState.INVALID_TABLE_DEFINITION,
            "the new definition of \""
                + replaced.name()
                + "\" would depend on itself through \""
                + view.name()
                + "\"");
      }
    }
    // The rows that retention has removed from a replaced table do not count. The commit checks the
    // other inputs.
    if (!(replaced instanceof Relation.Table)) {
      checkInputIsRetained(oldViews, definition);
    }
    dropAbandonedReplacements(oldViews, replaced);
    try {
      createReplacement(replaced, definition, parallelism);
      oldViews.stream().skip(1).forEach(view -> createReplacement(view, bindStoredView(view), 0));
      Map<Long, List<ViewProperty>> properties = new LinkedHashMap<>();
      for (long id : replacements.keySet()) {
        properties.put(id, id == replaced.id() ? keptProperties : List.of(ViewProperty.values()));
      }
      Consumer<CatalogMessage.ReplaceViews> switcher =
          change -> {
            dropBlockingReplacements();
            catalogWriter.applyChange(change, List.of(replaced));
          };
      if (isStaged) {
        switcher.accept(createSwitch(properties));
      } else {
        switchViews(properties, switcher);
      }
    } catch (TermflowException failure) {
      for (Relation view : views) {
        if (!isStaged && replacements.get(view.id()) instanceof Relation replacement) {
          dropAfterFailure(replacement, failure);
        }
      }
      throw failure.getSqlState() == SqlState.UNDEFINED_TABLE
              || failure.getSqlState() == SqlState.DUPLICATE_TABLE
          ? new TermflowException(
              SqlState.WRITE_CONFLICT,
              "could not replace \""
                  + replaced.name()
                  + "\", because another statement has dropped or created one of the replacements: "
                  + failure.getMessage(),
              failure)
          : failure;
    }
    if (replaced instanceof Relation.View oldView && definition instanceof Relation.View newView) {
      reportDroppedIndexes(oldView, newView);
    }
  }

  private void reportDroppedIndexes(Relation.View replaced, Relation.View definition) {
    List<String> keptNames =
        replaced.mapIndexes(definition).stream().map(Relation.Index::name).toList();
    replaced.indexes().stream()
        .filter(index -> !keptNames.contains(index.name()))
        .forEach(
            index ->
                noticeSink.accept("index \"" + index.name() + "\" is dropped with its column"));
  }

  private CatalogMessage.ReplaceViews createSwitch(Map<Long, List<ViewProperty>> properties) {
    Map<Long, Long> ids = new LinkedHashMap<>();
    replacements.forEach((id, replacement) -> ids.put(id, replacement.id()));
    return new CatalogMessage.ReplaceViews(
        ids, properties, /* requiresCatchUp= */ true, List.copyOf(unreadableViewIds), aheadViewIds);
  }

  /**
   * Calls {@code switcher} once the replacements have caught up, until the coordinator agrees.
   * Under continuous input, they reach the old views only while those are paused.
   */
  public void switchViews(
      Map<Long, List<ViewProperty>> properties, Consumer<CatalogMessage.ReplaceViews> switcher) {
    List<Long> oldIds = List.copyOf(replacements.keySet());
    long nextPauseMillis = Long.MIN_VALUE;
    try {
      while (true) {
        aheadViewIds =
            cluster.callCoordinator(new CatalogMessage.GetViewsAhead(), cancellation).viewIds();
        long waitMillis = awaitReplacements();
        if (haveAllCaughtUp() && trySwitch(createSwitch(properties), switcher)) {
          return;
        }
        if (cluster.getMonotonicMillis() >= nextPauseMillis) {
          long pauseMillis = Math.max(MIN_PAUSE_MILLIS, 4 * waitMillis);
          nextPauseMillis = cluster.getMonotonicMillis() + PAUSE_DUTY_DIVISOR * pauseMillis;
          cluster.callCoordinator(new CatalogMessage.PauseViews(oldIds, pauseMillis), cancellation);
        } else {
          // No request waits for an epoch's time.
          LockSupport.parkNanos(POLL_NANOS);
        }
      }
    } catch (TermflowException failure) {
      if (nextPauseMillis != Long.MIN_VALUE) {
        cluster.notifyCoordinator(new CatalogMessage.PauseViews(oldIds, 0));
      }
      throw failure;
    }
  }

  public void allowRemovedRows(Set<Long> replacedIds) {
    truncatedViewIds = replacedIds;
  }

  /**
   * Runs {@code commit}, which writes and then calls {@link #switchViews}, while the old views stay
   * at an input that the replacements have reached.
   */
  public void runWithPausedViews(Runnable commit) {
    List<Long> oldIds = List.copyOf(replacements.keySet());
    long deadlineMillis = cluster.getMonotonicMillis() + COMMIT_PAUSE_MILLIS / 2;
    var pause = new CatalogMessage.PauseViews(oldIds, PAUSE_LEASE_MILLIS);
    Thread renewer = Thread.ofVirtual().start(() -> renewPause(pause));
    try {
      cluster.callCoordinator(pause, cancellation);
      aheadViewIds =
          cluster.callCoordinator(new CatalogMessage.GetViewsAhead(), cancellation).viewIds();
      awaitReplacements();
      while (!haveAllCaughtUp() && cluster.getMonotonicMillis() < deadlineMillis) {
        LockSupport.parkNanos(POLL_NANOS);
        awaitReplacements();
      }
      isChecked = true;
      commit.run();
    } catch (TermflowException failure) {
      renewer.interrupt();
      cluster.notifyCoordinator(new CatalogMessage.PauseViews(oldIds, 0));
      throw failure;
    } finally {
      renewer.interrupt();
    }
  }

  /** The pause is a short lease, so that it ends soon after this frontend fails. */
  private void renewPause(CatalogMessage.PauseViews pause) {
    long intervalMillis = PAUSE_LEASE_MILLIS / 5;
    try {
      for (long millis = PAUSE_LEASE_MILLIS;
          millis < COMMIT_PAUSE_MILLIS;
          millis += intervalMillis) {
        Thread.sleep(intervalMillis);
        cluster.notifyCoordinator(pause);
      }
    } catch (InterruptedException _) {
      // The commit has ended.
    }
  }

  private static boolean trySwitch(
      CatalogMessage.ReplaceViews change, Consumer<CatalogMessage.ReplaceViews> switcher) {
    try {
      switcher.accept(change);
      return true;
    } catch (TermflowException failure) {
      if (failure.getSqlState() == SqlState.REPLACEMENT_BEHIND) {
        return false;
      }
      throw failure;
    }
  }

  /**
   * Drops the replacements of other views that read an old view, and so would fail the switch. An
   * abandoned one cannot be told from a running one, whose statement then fails with 40001.
   */
  private void dropBlockingReplacements() {
    CatalogVersion catalog = isStaged ? oldCatalog : getCatalog();
    if (!isStaged
        && replacements.values().stream().anyMatch(own -> catalog.findRelation(own.id()) == null)) {
      // The switch fails anyway, and must not also fail the statement that has superseded this one.
      return;
    }
    List<Relation> blocking =
        catalog.getRelations().stream()
            .filter(Relation::isReplacement)
            .filter(
                other ->
                    !isStaged
                        || replacements.values().stream()
                            .noneMatch(own -> own.name().equals(other.name())))
            .filter(other -> other.listDependencyIds().stream().anyMatch(replacements::containsKey))
            .toList();
    if (!blocking.isEmpty()) {
      catalogWriter.applyChange(
          new CatalogMessage.DropRelations(blocking.stream().map(Relation::id).toList(), true),
          blocking);
    }
  }

  /** Saves the coordinator a rejected change. The switch itself reports a dropped view. */
  private boolean haveAllCaughtUp() {
    Epochs epochs =
        cluster.getEpochs(
            Stream.concat(
                    replacements.keySet().stream(),
                    replacements.values().stream().map(Relation::id))
                .toList(),
            cancellation);
    return replacements.entrySet().stream()
        .filter(entry -> !unreadableViewIds.contains(entry.getKey()))
        .noneMatch(
            entry ->
                EpochClient.findView(epochs, entry.getValue().id()) instanceof ViewEpoch replacement
                    && isBehind(replacement, EpochClient.findView(epochs, entry.getKey())));
  }

  private boolean isBehind(ViewEpoch replacement, @Nullable ViewEpoch replaced) {
    CommittedEpoch last = replaced == null ? null : replaced.committed();
    boolean isAhead = replaced != null && aheadViewIds.contains(replaced.viewId());
    return replacement.committed() == null
        || (last != null
            && new Predecessor(0, last.epoch(), isAhead ? 0 : last.timeMicros(), last.offsets())
                .isAheadOf(replacement.committed()));
  }

  /**
   * Drops {@code replacement} and its dependents, unless it has taken its final name. After an
   * error that can mean that the coordinator is unavailable, this does not wait for it again.
   */
  private void dropAfterFailure(Relation replacement, TermflowException failure) {
    if (!failure.getSqlState().isRetryable()) {
      try {
        cluster.changeCatalog(
            new CatalogMessage.DropRelations(List.of(replacement.id()), true),
            List.of(replacement));
      } catch (TermflowException cleanupFailure) {
        failure.addSuppressed(cleanupFailure);
      }
    }
  }

  /** The catalog lists each view after its inputs. */
  private List<Relation> listWithDependents(List<? extends Relation> roots) {
    Set<Long> rootIds = roots.stream().map(Relation::id).collect(Collectors.toSet());
    Map<Long, Relation> views =
        new LinkedHashMap<>(Map.of(roots.getFirst().id(), roots.getFirst()));
    for (Relation relation : oldCatalog.getRelations()) {
      if (!relation.isReplacement()
          && (rootIds.contains(relation.id())
              || relation.listDependencyIds().stream().anyMatch(views::containsKey))) {
        views.putIfAbsent(relation.id(), relation);
      }
    }
    return List.copyOf(views.values());
  }

  private List<Relation.Table> listStreams(Relation.View view) {
    return oldCatalog.getCommitted().getRelations().stream()
        .filter(relation -> isStream(relation) && view.hasSource(relation.id()))
        .map(Relation.Table.class::cast)
        .toList();
  }

  private static boolean isStream(Relation relation) {
    return relation instanceof Relation.Table table && table.primaryKey().isEmpty();
  }

  /** Drops by name, because another session can finish a replacement whose id was looked up. */
  private void dropAbandonedReplacements(List<Relation> relations, Relation replaced) {
    catalogWriter.applyChange(
        new CatalogMessage.PublishTables(
            List.of(),
            List.of(),
            relations.stream()
                .map(relation -> relation.name() + Relation.REPLACEMENT_SUFFIX)
                .toList(),
            List.of()),
        List.of(replaced));
  }

  private void createReplacement(Relation replaced, Relation definition, int parallelism) {
    cancellation.throwIfCanceled();
    String name = replaced.name() + Relation.REPLACEMENT_SUFFIX;
    Relation relation =
        definition instanceof Relation.View view
            ? view.withSchema(name, view.columns(), List.of())
                .withStateLimit(
                    (view.stateLimitBytes() > 0 ? view : (Relation.View) replaced)
                        .stateLimitBytes())
                .withFreshness(
                    (view.freshnessMillis() > 0 ? view : (Relation.View) replaced)
                        .freshnessMillis())
            : definition.withName(name);
    List<Relation> boundRelations =
        relation.listDependencyIds().stream()
            .map(oldCatalog::findRelation)
            .filter(Objects::nonNull)
            .toList();
    long id =
        catalogWriter.applyChange(
            new CatalogMessage.CreateRelation(relation, parallelism), boundRelations);
    replacements.put(replaced.id(), relation.withId(id));
  }

  private static int mapPosition(Relation replaced, int position, Relation replacement) {
    return replacement.findPosition(replaced.columns().get(position).name());
  }

  /**
   * Binds the view's query to the replacements of its inputs, whose columns are matched by name.
   */
  private Relation bindStoredView(Relation view) {
    checkBinding(view);
    copiedViewIds.add(view.id());
    SessionCatalog names =
        SessionCatalog.createForStoredViews(
            oldCatalog.createProvisional(
                Stream.concat(oldCatalog.getRelations().stream(), replacements.values().stream())
                    .toList()));
    Map<Long, InputBinding> bindings = new LinkedHashMap<>();
    view.inputBindings().forEach(binding -> bindings.put(binding.relationId(), binding));
    for (long inputId : view.listDependencyIds()) {
      Relation input = oldCatalog.getRelation(inputId);
      Relation replacement = replacements.get(inputId);
      if (replacement == null) {
        continue;
      }
      for (int position : input.listVisiblePositions()) {
        if (mapPosition(input, position, replacement) < 0
            && ViewDefinition.usesColumn(view, input, position, names)) {
          throw new TermflowException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "the new definition of \""
                  + input.name()
                  + "\" has no column \""
                  + input.columns().get(position).name()
                  + "\", on which view \""
                  + view.name()
                  + "\" depends");
        }
      }
      bindings.put(
          inputId,
          bindings
              .getOrDefault(inputId, InputBinding.fromRelation(input))
              .mapColumns(replacement.id(), position -> mapPosition(input, position, replacement)));
    }
    Relation rebound =
        ViewDefinition.fromView(view)
            .withInputBindings(List.copyOf(bindings.values()))
            .createRelation(names);
    return view instanceof Relation.View original
        ? ((Relation.View) rebound).withErrorPolicy(original.skipsFailingRows())
        : rebound;
  }

  /** Throws if a replacement fails. Returns the duration of the last wait. */
  public long awaitReplacements() {
    List<Long> ids =
        replacements.values().stream()
            .filter(Relation.View.class::isInstance)
            .map(Relation::id)
            .toList();
    // Input arrives during each wait. The old views are paused for what remains.
    long waitMillis = Long.MAX_VALUE;
    for (boolean isConverging = true; isConverging; ) {
      long startMillis = cluster.getMonotonicMillis();
      ViewWaiter.awaitViews(cluster, getCatalog(), ids, cancellation);
      long elapsedMillis = cluster.getMonotonicMillis() - startMillis;
      isConverging = elapsedMillis > MAX_FINAL_WAIT_MILLIS && elapsedMillis < waitMillis;
      waitMillis = elapsedMillis;
    }
    Epochs epochs = cluster.getEpochs(ids, cancellation);
    unreadableViewIds.clear();
    replacements.forEach(
        (replacedId, replacement) -> {
          Relation replaced = oldCatalog.getRelation(replacedId);
          ViewEpoch epoch = EpochClient.findView(epochs, replacement.id());
          if (epoch != null) {
            epoch = inputRanges.resolveConflict(epoch, allowsRemovedRowsIn(replacedId));
          }
          if (epoch != null
              && epoch.errorState() != null
              && copiedViewIds.contains(replacedId)
              && isUnreadable(replacedId)) {
            checkRetainedRows(replaced, (Relation.View) replacement);
            unreadableViewIds.add(replacedId);
          } else if (epoch != null
              && epoch.errorState() != null
              && (epoch.errorState() == SqlState.INPUT_RANGES_DIFFER
                  || !hasCaughtUp(epoch, replacedId))) {
            throw new TermflowException(
                epoch.errorState(),
                "the replacement of materialized view \""
                    + replaced.name()
                    + (epoch.errorState() == SqlState.INPUT_SUSPENDED
                        ? "\" cannot catch up, so nothing was changed: "
                        : "\" failed on its input: ")
                    + errorFilter.apply(epoch).lastError());
          } else if (epoch != null) {
            List<PartitionRange> ranges = requireNonNull(epoch.committed()).offsets();
            checkRemovedRows(replaced, listNewReaders(replacement), replacement.id());
            readRanges.put(replacedId, ranges);
          }
        });
    return waitMillis;
  }

  /** Returns whether every read of the view fails, because of its plan or of an error. */
  private boolean isUnreadable(long viewId) {
    return defectiveViews.findDefect(oldCatalog, viewId) != null
        || (findEpoch(viewId) instanceof ViewEpoch epoch
            && epoch.errorState() != null
            && (epoch.committed() == null || epoch.isLost()));
  }

  private @Nullable ViewEpoch findEpoch(long viewId) {
    return EpochClient.findView(cluster.getEpochs(List.of(viewId), cancellation), viewId);
  }

  /** Returns whether a replacement that a suspension holds back is as recent as its view. */
  private boolean hasCaughtUp(ViewEpoch replacement, long replacedId) {
    return (isChecked || replacement.state() != ViewState.SUSPENDED)
        && !isBehind(replacement, findEpoch(replacedId));
  }

  /** Omits the reads of the replacements that may lack removed rows. */
  private List<InputRanges.Reader> listNewReaders(Relation replacement) {
    Set<Long> allowedIds =
        replacements.entrySet().stream()
            .filter(entry -> allowsRemovedRowsIn(entry.getKey()))
            .map(entry -> entry.getValue().id())
            .collect(Collectors.toSet());
    return inputRanges.listReaders(replacement.id()).stream()
        .filter(reader -> !allowedIds.contains(reader.view().id()))
        .toList();
  }

  private boolean allowsRemovedRowsIn(long replacedId) {
    return allowsRemovedRows || truncatedViewIds.contains(replacedId);
  }

  /** See {@link InputRanges#findLostInput}. */
  private void checkRemovedRows(
      Relation replaced, List<InputRanges.Reader> newReaders, long replacementId) {
    if (!allowsRemovedRowsIn(replaced.id())
        && inputRanges.findLostInput(replaced.id(), newReaders, replacementId)
            instanceof Relation.Table table) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "retention has removed rows of table \""
              + table.name()
              + "\" that materialized view \""
              + replaced.name()
              + "\" has read, and they may affect its result; to compute it from the retained rows only, add WITH (allow_removed_rows = true)");
    }
  }

  private CatalogVersion getCatalog() {
    return catalogCache.getCurrent(cancellation);
  }
}
