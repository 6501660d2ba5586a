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
 * The time that a new leader gives the nodes of the previous one to register. It lasts while no
 * worker has a session, because a reset could place no task, and begins again when all workers fall
 * silent. All times are of the {@link ActiveClock}.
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

  /** Whether the period has no end, because no worker has a session. */
  private boolean isOutage;

  private long outageEndMillis;
  private boolean hasHadOutage;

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
            || hasHadOutage
            || nowMillis - lastRegistrationMillis < CoordinatorTiming.REGISTRATION_GAP.getMillis());
  }

  /**
   * Returns for how long no worker has registered after a change of leader, and 0 after a restart
   * or an outage.
   */
  long getSilenceMillis(long nowMillis) {
    return isActive && hasSurvivingWorker && !hasHadOutage ? nowMillis - lastRegistrationMillis : 0;
  }

  /** Keeps the incarnation of a silent worker whose tasks no other worker could take. */
  void awaitWorker(String nodeId) {
    awaitedNodeIds.add(nodeId);
    isActive = true;
    isOutage = true;
    hasHadOutage = true;
  }

  /** Returns whether the worker would have been declared dead if another one were left. */
  boolean isUnreachable(String nodeId) {
    return hasHadOutage && awaitedNodeIds.contains(nodeId);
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
    if (isOutage) {
      // After a partition, each worker reconnects when its own timers expire.
      endOutage(
          isNewProcess ? CoordinatorTiming.LEADER_GRACE : CoordinatorTiming.MAX_SILENCE, nowMillis);
    } else if (!hasSurvivingWorker || !isNewIncarnation) {
      endMillis =
          Math.min(
              outageEndMillis + CoordinatorTiming.MAX_GRACE.getMillis(),
              Math.max(endMillis, nowMillis + CoordinatorTiming.LEADER_GRACE.getMillis()));
    }
  }

  /** A worker that has kept its session ends an outage without a registration. */
  void recordResponsiveWorker(long nowMillis) {
    if (isOutage) {
      endOutage(CoordinatorTiming.MAX_SILENCE, nowMillis);
    }
  }

  private void endOutage(CoordinatorTiming registrationTimeout, long nowMillis) {
    isOutage = false;
    outageEndMillis = nowMillis;
    endMillis = nowMillis + registrationTimeout.getMillis();
  }

  /**
   * Returns whether {@link #finishPeriod} is due. {@code registeredIds} are the nodes with a
   * session.
   */
  boolean hasExpired(Set<String> registeredIds, long nowMillis) {
    if (!isActive || (isOutage && awaitedNodeIds.stream().allMatch(this::isWorker))) {
      return false;
    }
    boolean isRestartIncomplete =
        !hasSurvivingWorker
            && registeredIds.stream().filter(this::isWorker).count() * 2 < initialWorkerCount;
    return nowMillis
        >= Math.max(
            endMillis, isRestartIncomplete ? CoordinatorTiming.RESTART_GRACE.getMillis() : 0);
  }

  /** Returns the ids of the nodes that have not registered, and are to be declared dead. */
  List<String> finishPeriod(Set<String> registeredIds) {
    isOutage =
        registeredIds.stream().noneMatch(this::isWorker)
            && awaitedNodeIds.stream().anyMatch(this::isWorker);
    isActive = isOutage;
    hasHadOutage |= isOutage;
    List<String> missingIds =
        awaitedNodeIds.stream().filter(nodeId -> !isOutage || !isWorker(nodeId)).toList();
    missingIds.forEach(awaitedNodeIds::remove);
    return missingIds;
  }

  private boolean isWorker(String nodeId) {
    return state.getNodes().getNode(nodeId).isWorker();
  }
}
