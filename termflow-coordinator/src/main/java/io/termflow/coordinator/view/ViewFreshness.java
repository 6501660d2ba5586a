package io.termflow.coordinator.view;

import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.model.Freshness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Derives the freshness of views from their own option and those of their dependents. */
final class ViewFreshness {
  private ViewFreshness() {}

  /** Returns the freshness by view id; a view that is absent has the default. */
  static Map<Long, Freshness> computeFreshness(ClusterState state) {
    Map<Long, Freshness> freshnessByView = new HashMap<>();
    if (state.getViews().stream()
        .allMatch(view -> getOwnFreshness(state, view).equals(Freshness.DEFAULT))) {
      return freshnessByView;
    }
    // Each view precedes its dependents.
    for (ViewRecord view : List.copyOf(state.getViews()).reversed()) {
      Freshness inputFreshness =
          freshnessByView
              .merge(view.viewId(), getOwnFreshness(state, view), Freshness::combineWith)
              .deriveForInputs();
      for (ViewRecord input : state.listInputViews(view.viewId())) {
        freshnessByView.merge(input.viewId(), inputFreshness, Freshness::combineWith);
      }
    }
    return freshnessByView;
  }

  private static Freshness getOwnFreshness(ClusterState state, ViewRecord view) {
    return Freshness.fromOption(state.getCatalog().getView(view.viewId()).freshnessMillis());
  }
}
