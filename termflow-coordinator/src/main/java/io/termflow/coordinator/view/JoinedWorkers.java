package io.termflow.coordinator.view;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The workers that returned or joined while views were running, and have yet to get their share of
 * the tasks. Views move to them only once the cluster has had no fault for a while, so that a fault
 * resets nothing but its own views, and a worker that keeps failing attracts none. A worker that
 * returns gets only views that a failure or a drain has displaced; the others keep their term.
 */
final class JoinedWorkers {

  private record Assignment(long viewId, Member member) {}

  private final LeaderContext context;
  private final Set<String> pendingIds = new TreeSet<>();

  /** The workers that are or were degraded, and return without a new incarnation. */
  private final Set<String> degradedIds = new HashSet<>();

  private @Nullable Set<Member> liveNodes;
  private long lastFaultMillis;
  private final Map<Assignment, Long> lastSeenMillis = new HashMap<>();
  private final Set<Long> displacedViewIds = new HashSet<>();

  JoinedWorkers(LeaderContext context) {
    this.context = context;
  }

  /** Called once a second. Returns the workers to which tasks may move now. */
  Set<String> pollTargetIds(Collection<ViewSupervisor> activeViews) {
    ClusterState state = context.state();
    boolean hasViews = state.getViews().stream().anyMatch(view -> view.committed() != null);
    Set<Member> currentNodes = new HashSet<>();
    for (NodeRecord node : state.getNodes().getNodes()) {
      if (isDegraded(node.getNodeId())) {
        degradedIds.add(node.getNodeId());
      }
      if (node.isAlive() && !isDegraded(node.getNodeId())) {
        currentNodes.add(node.toMember());
        if (hasViews
            && node.isWorker()
            && liveNodes != null
            && !liveNodes.contains(node.toMember())) {
          pendingIds.add(node.getNodeId());
        }
      } else {
        pendingIds.remove(node.getNodeId());
      }
    }
    long nowMillis = context.clock().getMillis();
    if (!currentNodes.equals(liveNodes)
        || state.getChannelHolds().values().stream().anyMatch(term -> term > 0)) {
      lastFaultMillis = nowMillis;
    }
    liveNodes = currentNodes;
    recordDisplacedViews(activeViews, nowMillis);
    return isClusterStable() ? Set.copyOf(pendingIds) : Set.of();
  }

  boolean isClusterStable() {
    return context.clock().getMillis() - lastFaultMillis
        >= CoordinatorTiming.STABLE_MEMBERSHIP.getMillis();
  }

  /** The workers {@code nodeIds} have their share. */
  void removeWorkers(Set<String> nodeIds) {
    pendingIds.removeAll(nodeIds);
    if (context.state().getNodes().listWorkers().stream()
        .allMatch(worker -> nodeIds.contains(worker.getNodeId()))) {
      displacedViewIds.clear();
    }
  }

  boolean canReceiveView(String nodeId, long viewId) {
    return (context.state().getNodes().getNode(nodeId).incarnation() == 1
            && !degradedIds.contains(nodeId))
        || displacedViewIds.contains(viewId);
  }

  private boolean isDegraded(String nodeId) {
    return context.membership().getDegradedWorkers().isDegraded(nodeId);
  }

  /** Records that the view has had tasks on {@code members} until now. */
  void recordMembers(long viewId, List<Member> members) {
    long nowMillis = context.clock().getMillis();
    members.forEach(member -> lastSeenMillis.put(new Assignment(viewId, member), nowMillis));
  }

  private void recordDisplacedViews(Collection<ViewSupervisor> activeViews, long nowMillis) {
    NodeTable nodes = context.state().getNodes();
    // A view can stay dormant on a degraded or draining worker, but not on a dead one.
    boolean includesDormantViews =
        nodes.listWorkers().stream()
            .anyMatch(
                worker ->
                    worker.isAlive() && (worker.isDraining() || isDegraded(worker.getNodeId())));
    for (ViewRecord view :
        includesDormantViews
            ? context.state().getViews()
            : activeViews.stream().map(ViewSupervisor::getView).toList()) {
      recordMembers(view.viewId(), view.members());
    }
    lastSeenMillis
        .values()
        .removeIf(
            seenMillis ->
                nowMillis - seenMillis > CoordinatorTiming.REBALANCE_DETECTION.getMillis());
    for (Assignment assignment : lastSeenMillis.keySet()) {
      if (!nodes.isAlive(assignment.member)
          || isDegraded(assignment.member.nodeId())
          || nodes.getNode(assignment.member.nodeId()).isDraining()) {
        displacedViewIds.add(assignment.viewId);
      }
    }
  }
}
