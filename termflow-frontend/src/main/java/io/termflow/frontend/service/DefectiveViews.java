package io.termflow.frontend.service;

import io.termflow.core.TermflowException;
import io.termflow.dataflow.operator.RowDescriber;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.statement.SessionCatalog;
import io.termflow.protocol.message.StatusMessage.ClusterProgress;
import io.termflow.protocol.message.StatusMessage.ViewProgress;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlanDefect.RowErrors;
import io.termflow.sql.binder.ViewDefinition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the views whose stored plan has a {@link PlanDefect}. It is thread-safe. */
public final class DefectiveViews {
  /** Why {@code view} and its dependents cannot be read. */
  public record Defect(Relation.View view, String message) {}

  /** The results of {@link #listSuspects} for the views that were read at one catalog version. */
  private record Suspects(CatalogVersion catalog, Map<Long, List<Relation.View>> byViewId) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(DefectiveViews.class);

  private static final Set<String> OVERFLOW_CODES = Set.of("22003", "22008", "22015");

  /** Has only views of older planner versions. The plan of a view id never changes. */
  private final Map<Long, List<PlanDefect>> defectsByViewId = new ConcurrentHashMap<>();

  /** The latest report of each of those views. */
  private final Map<Long, RowErrors> errorsByViewId = new ConcurrentHashMap<>();

  private volatile @Nullable Suspects cachedSuspects;

  /** Returns the defect of the view, or of one of its inputs, that prevents reads of it. */
  public @Nullable Defect findDefect(CatalogVersion catalog, long viewId) {
    for (Relation.View view : listSuspects(catalog, viewId)) {
      List<String> descriptions =
          describeDefects(catalog, view, errorsByViewId.getOrDefault(view.id(), RowErrors.NONE));
      if (!descriptions.isEmpty()) {
        return new Defect(
            view,
            "rows can be wrong until materialized view \""
                + view.name()
                + "\" is replaced, because in the plan that an earlier release stored for it, "
                + String.join(", and ", descriptions));
      }
    }
    return null;
  }

  /** Returns the message of {@link #findDefect}. */
  public @Nullable String findError(CatalogVersion catalog, long viewId) {
    Defect defect = findDefect(catalog, viewId);
    return defect == null ? null : defect.message();
  }

  /** Returns the views for which {@link #findDefect} finds a defect if they skip a row. */
  public List<Relation.View> listSuspects(CatalogVersion catalog, long viewId) {
    Suspects suspects = cachedSuspects;
    if (suspects == null || !suspects.catalog().isEquivalentTo(catalog)) {
      suspects = new Suspects(catalog, new ConcurrentHashMap<>());
      cachedSuspects = suspects;
    }
    return collectSuspects(suspects, viewId);
  }

  /** A view reports its failing rows with the first commit of each term and leader. */
  public void recordErrors(ClusterProgress progress) {
    for (int index = 0; index < progress.views().size(); index++) {
      long viewId = progress.status().views().get(index).viewId();
      ViewProgress view = progress.views().get(index);
      if (view.commitMicros() > 0 && defectsByViewId.containsKey(viewId)) {
        errorsByViewId.put(viewId, classifyErrors(view.failedRows()));
      }
    }
  }

  public boolean hasReportedErrors(Relation.View view) {
    return errorsByViewId.containsKey(view.id());
  }

  /** A row that {@code sample} omits can have overflowed. */
  private static RowErrors classifyErrors(List<RowDescriber.Description> sample) {
    if (sample.isEmpty()) {
      return RowErrors.NONE;
    }
    long listedCount = sample.stream().mapToLong(RowDescriber.Description::rowCount).sum();
    return listedCount < sample.getFirst().totalRowCount()
            || sample.stream().anyMatch(row -> OVERFLOW_CODES.contains(row.sqlState().getCode()))
        ? RowErrors.WITH_OVERFLOW
        : RowErrors.WITHOUT_OVERFLOW;
  }

  public boolean needsReplacement(CatalogVersion catalog, Relation.View view) {
    RowErrors errors = errorsByViewId.getOrDefault(view.id(), RowErrors.NONE);
    return listDefects(catalog, view).stream().anyMatch(defect -> defect.needsReplacement(errors));
  }

  /** Returns the defects in the plan of {@code view} itself that its user has not accepted. */
  public List<PlanDefect> listDefects(CatalogVersion catalog, Relation.View view) {
    return view.plan().plannerVersion() == DataflowPlan.PLANNER_VERSION
        ? List.of()
        : defectsByViewId
            .computeIfAbsent(view.id(), _ -> analyzePlan(catalog.getCommitted(), view))
            .stream()
            .filter(defect -> defect.isPresentIn(view.acceptedPlannerVersion()))
            .toList();
  }

  /**
   * Describes the defects that prevent reads of {@code view} while its rows have {@code errors}.
   */
  private List<String> describeDefects(
      CatalogVersion catalog, Relation.View view, RowErrors errors) {
    return listDefects(catalog, view).stream()
        .filter(defect -> defect.preventsReads(view.skipsFailingRows() ? errors : RowErrors.NONE))
        .map(PlanDefect::getDescription)
        .toList();
  }

  /** A query that cannot be bound gives no evidence of a defect, and cannot be planned again. */
  private static List<PlanDefect> analyzePlan(CatalogVersion catalog, Relation.View view) {
    try {
      return ViewDefinition.findPlanDefects(view, SessionCatalog.createForStoredViews(catalog));
    } catch (TermflowException failure) {
      LOGGER.warn(
          "could not check the plan of materialized view {}: {}",
          view.name(),
          failure.getMessage());
      return List.of();
    }
  }

  private List<Relation.View> collectSuspects(Suspects cache, long viewId) {
    List<Relation.View> cached = cache.byViewId().get(viewId);
    if (cached != null) {
      return cached;
    }
    if (!(cache.catalog().findRelation(viewId) instanceof Relation.View view)) {
      return List.of();
    }
    Map<Long, Relation.View> suspects = new LinkedHashMap<>();
    if (!describeDefects(cache.catalog(), view, RowErrors.WITH_OVERFLOW).isEmpty()) {
      suspects.put(viewId, view);
    }
    for (DataflowPlan.Source source : view.plan().sources()) {
      collectSuspects(cache, source.relationId()).forEach(input -> suspects.put(input.id(), input));
    }
    List<Relation.View> result = List.copyOf(suspects.values());
    cache.byViewId().put(viewId, result);
    return result;
  }
}
