package io.termflow.coordinator.view;

import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.NodeRecord;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The workers that returned or joined while views were running, and have yet to get their share of
 * the tasks. Views move to them only once the cluster has had no fault for a while, so that a fault
 * resets nothing but its own views, and a worker that keeps failing attracts none.
 */
final class JoinedWorkers {
  static final long STABLE_MILLIS = 30_000;

  private final LeaderContext context;
  private final Set<String> pendingIds = new TreeSet<>();
  private @Nullable Set<Member> liveNodes;
  private long lastFaultMillis;

  JoinedWorkers(LeaderContext context) {
    this.context = context;
  }

  /** Called once a second. Returns the workers to which tasks may move now. */
  Set<String> pollTargetIds() {
    ClusterState state = context.state();
    boolean hasViews = state.getViews().stream().anyMatch(view -> view.committed() != null);
    Set<Member> currentNodes = new HashSet<>();
    for (NodeRecord node : state.getNodes().getNodes()) {
      if (node.isAlive()) {
        currentNodes.add(node.toMember());
        if (hasViews && node.isWorker() && hasJoined(node)) {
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
    return isClusterStable() ? Set.copyOf(pendingIds) : Set.of();
  }

  boolean isClusterStable() {
    return context.clock().getMillis() - lastFaultMillis >= STABLE_MILLIS;
  }

  /** The workers {@code nodeIds} have their share. */
  void removeWorkers(Set<String> nodeIds) {
    pendingIds.removeAll(nodeIds);
  }

  /** A new leader takes a restarted worker without tasks for one that its predecessor had left. */
  private boolean hasJoined(NodeRecord worker) {
    return liveNodes != null
        ? !liveNodes.contains(worker.toMember())
        : worker.incarnation() > 1
            && context.state().getViews().stream()
                .noneMatch(view -> view.members().contains(worker.toMember()));
  }
}
