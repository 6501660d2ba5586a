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

/** Finds the views whose stored plan has a {@link PlanDefect}. It is thread-safe. */
public final class DefectiveViews {
  private record Warnings(CatalogVersion catalog, Map<Long, String> byViewId) {}

  /** Has only views of older planner versions. The plan of a view id never changes. */
  private final Map<Long, List<String>> defectsByViewId = new ConcurrentHashMap<>();

  private volatile @Nullable Warnings cachedWarnings;

  /** Returns the warning for the readers of a view, if it or one of its inputs has a defect. */
  @Nullable String findWarning(CatalogVersion catalog, long viewId) {
    Warnings warnings = cachedWarnings;
    if (warnings == null || !warnings.catalog().isEquivalentTo(catalog)) {
      warnings = new Warnings(catalog, collectWarnings(catalog));
      cachedWarnings = warnings;
    }
    return warnings.byViewId().get(viewId);
  }

  /** Describes the defects in the plan of {@code view} itself. */
  List<String> listDefects(CatalogVersion catalog, Relation.View view) {
    return view.plan().plannerVersion() == DataflowPlan.PLANNER_VERSION
        ? List.of()
        : defectsByViewId.computeIfAbsent(view.id(), _ -> analyzePlan(catalog, view));
  }

  private static List<String> analyzePlan(CatalogVersion catalog, Relation.View view) {
    try {
      return ViewDefinition.findPlanDefects(view, SessionCatalog.createForStoredViews(catalog))
          .stream()
          .map(PlanDefect::getDescription)
          .toList();
    } catch (TermflowException failure) {
      return List.of("the check for defects failed: " + failure.getMessage());
    }
  }

  /** The catalog lists each view after its inputs. */
  private Map<Long, String> collectWarnings(CatalogVersion catalog) {
    Map<Long, String> warnings = new HashMap<>();
    for (Relation relation : catalog.getRelations()) {
      if (relation instanceof Relation.View view) {
        List<String> defects = listDefects(catalog, view);
        if (!defects.isEmpty()) {
          warnings.put(
              view.id(),
              "rows can be wrong until materialized view \""
                  + view.name()
                  + "\" is replaced, because in the plan that an earlier release stored for it, "
                  + String.join(", and ", defects));
        }
        for (DataflowPlan.Source source : view.plan().sources()) {
          String inherited = warnings.get(source.relationId());
          if (inherited != null) {
            warnings.putIfAbsent(view.id(), inherited);
          }
        }
      }
    }
    return warnings;
  }
}
