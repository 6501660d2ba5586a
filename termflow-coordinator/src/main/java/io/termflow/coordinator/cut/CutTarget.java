package io.termflow.coordinator.cut;

import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A cut that no upstream view of one dependent may skip. Without it, two slow inputs could skip
 * each other's cuts forever.
 */
final class CutTarget {
  private final Cut cut;
  private final Set<Long> upstreamIds;
  private final Set<Long> openedIds = new HashSet<>();

  /** By view id, its first committed epoch that matches the cut. */
  private final Map<Long, PinnedEpoch> reachedEpochs = new TreeMap<>();

  CutTarget(Cut cut, Set<Long> upstreamIds) {
    this.cut = cut;
    this.upstreamIds = upstreamIds;
  }

  Cut getCut() {
    return cut;
  }

  boolean isAwaitingView(long viewId) {
    return upstreamIds.contains(viewId) && !reachedEpochs.containsKey(viewId);
  }

  /** Returns whether the view has received a barrier for the cut. */
  boolean hasOpenedEpoch(long viewId) {
    return openedIds.contains(viewId);
  }

  void recordBarrier(long viewId) {
    openedIds.add(viewId);
  }

  void recordCommit(PinnedEpoch epoch) {
    openedIds.add(epoch.viewId());
    reachedEpochs.put(epoch.viewId(), epoch);
  }

  boolean isReachedBy(Candidate candidate) {
    PinnedEpoch reached = reachedEpochs.get(candidate.pin().viewId());
    return reached != null && reached.epoch().epoch() == candidate.getEpoch();
  }

  boolean isReadable(ClusterState state) {
    return reachedEpochs.values().stream().allMatch(epoch -> Candidate.isReadable(state, epoch));
  }

  /**
   * Returns whether a newer cut serves as well: a view of {@code sourceIds} has yet to open this
   * one, and all that have opened it can open the newer one at once. Replacing the target then
   * spares the slow view an epoch on an outdated cut.
   */
  boolean isReplaceable(Set<Long> sourceIds, Predicate<Long> canOpenEpoch) {
    List<Long> ownSourceIds = sourceIds.stream().filter(upstreamIds::contains).toList();
    return !openedIds.containsAll(ownSourceIds)
        && ownSourceIds.stream().filter(openedIds::contains).allMatch(canOpenEpoch);
  }
}
