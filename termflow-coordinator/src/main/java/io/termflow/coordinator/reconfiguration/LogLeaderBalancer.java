package io.termflow.coordinator.reconfiguration;

import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.protocol.message.ReconfigurationMessage.TransferLeadership;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads the leaders of the log groups over the hosts, and moves them off a host that is drained.
 * A leader sends each row to every follower, so two on one host halve what each can accept. Above
 * all, a leader moves to a member that more frontends can reach.
 */
final class LogLeaderBalancer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogLeaderBalancer.class);
  private static final long CHECK_INTERVAL_MILLIS = 2_000;

  /** An attempt delays the group's writes briefly, even if it is refused. */
  private static final long RETRY_INTERVAL_MILLIS = 30_000;

  private final EventLoop loop;
  private final NodeTable nodes;
  private final Membership membership;
  private final LogServerClient log;
  private final Map<Integer, Long> nextAttemptMillisByGroup = new HashMap<>();
  private final FrontendLinkMonitor frontendLinks;
  private long nextCheckMillis = Long.MIN_VALUE;

  LogLeaderBalancer(EventLoop loop, NodeTable nodes, Membership membership, LogServerClient log) {
    this.loop = loop;
    this.nodes = nodes;
    this.membership = membership;
    this.log = log;
    frontendLinks =
        new FrontendLinkMonitor(loop, nodes, membership, () -> nextCheckMillis = Long.MIN_VALUE);
  }

  /** Moves one leader at most. */
  void balanceLeaders() {
    frontendLinks.startProbes();
    long nowMillis = loop.getMonotonicMillis();
    if (nowMillis < nextCheckMillis) {
      return;
    }
    nextCheckMillis = nowMillis + CHECK_INTERVAL_MILLIS;
    Map<Integer, List<NodeRecord>> membersByGroup = new TreeMap<>();
    Map<String, Integer> leaderCounts = new HashMap<>();
    Map<String, Boolean> isDrainedByHost = new HashMap<>();
    for (NodeRecord node : nodes.getNodes()) {
      if (node.isWorker()) {
        isDrainedByHost.merge(node.getHostId(), node.isDraining(), Boolean::logicalAnd);
      } else if (isHealthy(node)
          && nodes.getLogLayout().findGroup(node.info().address()) instanceof Integer group) {
        membersByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(node);
        leaderCounts.merge(
            node.getHostId(), membership.isLogLeader(node.getNodeId()) ? 1 : 0, Integer::sum);
      }
    }
    ToIntFunction<NodeRecord> load =
        node ->
            isDrainedByHost.getOrDefault(node.getHostId(), false)
                ? Integer.MAX_VALUE
                : leaderCounts.getOrDefault(node.getHostId(), 0);
    for (var group : membersByGroup.entrySet()) {
      NodeRecord successor =
          Collections.min(
              group.getValue(),
              Comparator.comparingLong(frontendLinks::countBrokenLinks).thenComparingInt(load));
      for (NodeRecord node : group.getValue()) {
        boolean isMoveDue =
            frontendLinks.countBrokenLinks(node) > frontendLinks.countBrokenLinks(successor)
                || (load.applyAsInt(node) - load.applyAsInt(successor) > 1
                    && nowMillis
                        >= nextAttemptMillisByGroup.getOrDefault(group.getKey(), Long.MIN_VALUE));
        if (membership.isLogLeader(node.getNodeId()) && isMoveDue) {
          nextAttemptMillisByGroup.put(group.getKey(), nowMillis + RETRY_INTERVAL_MILLIS);
          LOGGER.info(
              "Moving the leader of log group {} from {} to {}",
              group.getKey(),
              node.getNodeId(),
              successor.getNodeId());
          var _ =
              log.callServer(
                  node.info().address(), new TransferLeadership(successor.info().address()));
          return;
        }
      }
    }
  }

  private boolean isHealthy(NodeRecord node) {
    return node.isAlive()
        && !membership.isLate(node.getNodeId())
        && !membership.isRecovering(node.getNodeId());
  }
}
