package io.termflow.frontend.session;

import io.termflow.core.TermflowException;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.binder.ViewDefinition;
import io.termflow.sql.optimizer.PlanDefect;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the views whose stored plan has a {@link PlanDefect}. It is thread-safe. */
public final class DefectiveViews {
  /** Why {@code view} and its dependents cannot be read. */
  record Defect(Relation.View view, String message) {}

  private record Defects(CatalogVersion catalog, Map<Long, Defect> byViewId) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(DefectiveViews.class);

  /** Has only views of older planner versions. The plan of a view id never changes. */
  private final Map<Long, List<PlanDefect>> defectsByViewId = new ConcurrentHashMap<>();

  private volatile @Nullable Defects cachedDefects;

  /** Returns the defect of the view, or of one of its inputs, that prevents reads of it. */
  @Nullable Defect findDefect(CatalogVersion catalog, long viewId) {
    Defects defects = cachedDefects;
    if (defects == null || !defects.catalog().isEquivalentTo(catalog)) {
      defects = new Defects(catalog, collectDefects(catalog));
      cachedDefects = defects;
    }
    return defects.byViewId().get(viewId);
  }

  /** Returns the message of {@link #findDefect}. */
  public @Nullable String findError(CatalogVersion catalog, long viewId) {
    Defect defect = findDefect(catalog, viewId);
    return defect == null ? null : defect.message();
  }

  /** Returns the defects in the plan of {@code view} itself. */
  List<PlanDefect> listDefects(CatalogVersion catalog, Relation.View view) {
    return view.plan().plannerVersion() == DataflowPlan.PLANNER_VERSION
        ? List.of()
        : defectsByViewId.computeIfAbsent(
            view.id(), _ -> analyzePlan(catalog.getCommitted(), view));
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

  /** The catalog lists each view after its inputs. */
  private Map<Long, Defect> collectDefects(CatalogVersion catalog) {
    Map<Long, Defect> defects = new HashMap<>();
    for (Relation relation : catalog.getRelations()) {
      if (relation instanceof Relation.View view) {
        List<String> descriptions =
            listDefects(catalog, view).stream()
                .filter(defect -> defect.preventsReads(view.skipsFailingRows()))
                .map(PlanDefect::getDescription)
                .toList();
        if (!descriptions.isEmpty()) {
          defects.put(
              view.id(),
              new Defect(
                  view,
                  "rows can be wrong until materialized view \""
                      + view.name()
                      + "\" is replaced, because in the plan that an earlier release stored for it, "
                      + String.join(", and ", descriptions)));
        }
        for (DataflowPlan.Source source : view.plan().sources()) {
          Defect inherited = defects.get(source.relationId());
          if (inherited != null) {
            defects.putIfAbsent(view.id(), inherited);
          }
        }
      }
    }
    return defects;
  }
}
