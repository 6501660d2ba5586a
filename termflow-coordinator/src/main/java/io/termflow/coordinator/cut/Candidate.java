package io.termflow.coordinator.cut;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;

/** A committed epoch of an input view, which a dependent view may read. */
record Candidate(PinnedEpoch pin, Cut cut) {
  long getEpoch() {
    return pin.epoch().epoch();
  }

  /**
   * Returns whether each chunk of {@code pin} has a live holder. A drain adds no holders to a
   * superseded epoch that is not pinned, so such an epoch needs holders that are not draining.
   */
  static boolean isReadable(ClusterState state, PinnedEpoch pin) {
    NodeTable nodes = state.getNodes();
    PinnedEpoch served =
        state.getRetainedEpochs().findServedEpoch(requireNonNull(state.findView(pin.viewId())));
    boolean isServed = served != null && served.epoch().epoch() == pin.epoch().epoch();
    return pin.epoch().epoch() > state.getRetainedEpochs().getLostEpoch(pin.viewId())
        && pin.epoch().checkpoints().stream()
            .flatMap(checkpoint -> checkpoint.ranges().stream())
            .allMatch(
                range ->
                    range.holders().stream()
                        .filter(nodeId -> nodes.hasKeptStorage(nodeId, pin.holderIndex()))
                        .map(nodes::getNode)
                        .anyMatch(node -> node.isAlive() && (isServed || !node.isDraining())));
  }
}
