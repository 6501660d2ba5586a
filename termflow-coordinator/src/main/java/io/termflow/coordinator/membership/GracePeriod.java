package io.termflow.coordinator.membership;

import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.LeaderLoggers;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;

/**
 * The time that a new leader gives the nodes of the previous one to register. All times are of the
 * {@link ActiveClock}.
 */
final class GracePeriod {
  private static final Logger LOGGER = LeaderLoggers.getLogger(GracePeriod.class);

  private final ClusterState state;
  private final long leaderTerm;
  private final int initialWorkerCount;

  /** Nodes that were alive under the previous leader, and have not registered with this one. */
  private final Set<String> awaitedNodeIds = new LinkedHashSet<>();

  private long endMillis = CoordinatorTiming.LEADER_GRACE.getMillis();
  private boolean isActive = true;
  private boolean hasSurvivingWorker;
  private long lastRegistrationMillis;

  GracePeriod(ClusterState state, long leaderTerm) {
    this.state = state;
    this.leaderTerm = leaderTerm;
    state.getNodes().getNodes().stream()
        .filter(NodeRecord::isAlive)
        .forEach(node -> awaitedNodeIds.add(node.getNodeId()));
    initialWorkerCount = state.getNodes().listWorkers().size();
  }

  /** Returns whether a worker without a session is likely to register soon. */
  boolean isExpected(String nodeId) {
    return isActive && (awaitedNodeIds.contains(nodeId) || !hasSurvivingWorker);
  }

  /**
   * Returns whether the whole cluster restarts, or workers are still arriving one after another.
   */
  boolean isRegistrationOngoing(long nowMillis) {
    return isActive
        && (!hasSurvivingWorker
            || nowMillis - lastRegistrationMillis < CoordinatorTiming.REGISTRATION_GAP.getMillis());
  }

  void stopAwaiting(NodeRecord node) {
    if (awaitedNodeIds.remove(node.getNodeId())
        && node.isWorker()
        && awaitedNodeIds.stream().noneMatch(this::isWorker)) {
      LOGGER.info("all workers have registered with the leader of term {}", leaderTerm);
    }
  }

  /** Extends the period while workers keep their incarnations, or the whole cluster restarts. */
  void recordWorker(boolean isNewProcess, boolean isNewIncarnation, long nowMillis) {
    hasSurvivingWorker |= !isNewProcess;
    lastRegistrationMillis = nowMillis;
    if (!hasSurvivingWorker || !isNewIncarnation) {
      endMillis =
          Math.min(
              CoordinatorTiming.MAX_GRACE.getMillis(),
              nowMillis + CoordinatorTiming.LEADER_GRACE.getMillis());
    }
  }

  /**
   * Returns whether {@link #finishPeriod} is due. {@code registeredIds} are the nodes with a
   * session.
   */
  boolean hasExpired(Set<String> registeredIds, long nowMillis) {
    if (!isActive) {
      return false;
    }
    boolean isRestartIncomplete =
        !hasSurvivingWorker
            && registeredIds.stream().filter(this::isWorker).count() * 2 < initialWorkerCount;
    return nowMillis
        >= Math.max(
            endMillis, isRestartIncomplete ? CoordinatorTiming.RESTART_GRACE.getMillis() : 0);
  }

  /** Returns the ids of the nodes that have not registered. */
  List<String> finishPeriod() {
    isActive = false;
    List<String> missingIds = List.copyOf(awaitedNodeIds);
    awaitedNodeIds.clear();
    return missingIds;
  }

  private boolean isWorker(String nodeId) {
    return state.getNodes().getNode(nodeId).isWorker();
  }
}
