package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.cut.CutPlanner;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.protocol.model.Freshness;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Derives the freshness of views from their own option and those of their dependents. */
final class ViewFreshness {
  private final ClusterState state;
  private final CutPlanner cuts;
  private final Map<Long, ViewSupervisor> supervisors;

  ViewFreshness(ClusterState state, CutPlanner cuts, Map<Long, ViewSupervisor> supervisors) {
    this.state = state;
    this.cuts = cuts;
    this.supervisors = supervisors;
  }

  /**
   * Updates the views {@code relationIds} and, where that changes them, their upstream views.
   * Returns the views that have a new freshness, in the order of their ids.
   *
   * @param relationIds must include each view whose option or set of dependents has changed
   */
  List<Long> updateViews(Collection<Long> relationIds) {
    List<Long> updatedIds = new ArrayList<>();
    // A view's id is below those of its dependents.
    for (TreeSet<Long> pendingIds = new TreeSet<>(relationIds); !pendingIds.isEmpty(); ) {
      long viewId = pendingIds.removeLast();
      ViewSupervisor supervisor = supervisors.get(viewId);
      if (supervisor == null) {
        continue;
      }
      Freshness freshness =
          Freshness.fromOption(state.getCatalog().getView(viewId).freshnessMillis());
      for (long dependentId : cuts.getDependentIds(viewId)) {
        freshness =
            freshness.combineWith(
                requireNonNull(supervisors.get(dependentId)).getFreshness().deriveForInputs());
      }
      if (!freshness.equals(supervisor.getFreshness())) {
        supervisor.setFreshness(freshness);
        updatedIds.add(viewId);
        state.listInputViews(viewId).forEach(input -> pendingIds.add(input.viewId()));
      }
    }
    return updatedIds.reversed();
  }
}
