package io.termflow.coordinator.reconfiguration;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.protocol.message.ReconfigurationMessage.RequestLeadership;
import io.termflow.protocol.message.ReconfigurationMessage.TransferLeadership;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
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
  private final Map<Integer, Integer> requestCountsByGroup = new HashMap<>();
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

  /** Moves each leader with more broken links than another member, and one leader for load. */
  void balanceLeaders() {
    frontendLinks.startProbes(
        () -> listCandidatesByGroup().values().stream().flatMap(List::stream).toList());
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
    Map<Integer, List<NodeRecord>> candidatesByGroup = listCandidatesByGroup();
    boolean hasMovedForLoad = false;
    for (var group : membersByGroup.entrySet()) {
      long minBrokenCount =
          group.getValue().stream().mapToLong(this::countBrokenLinks).min().orElseThrow();
      List<NodeRecord> successors =
          group.getValue().stream()
              .filter(node -> countBrokenLinks(node) == minBrokenCount)
              .sorted(Comparator.comparingInt(load))
              .toList();
      List<Address> unreachableLeaders =
          candidatesByGroup.getOrDefault(group.getKey(), List.of()).stream()
              .filter(
                  node ->
                      (membership.isLogLeader(node.getNodeId())
                              || membership.isLate(node.getNodeId()))
                          && countBrokenLinks(node) > minBrokenCount)
              .map(node -> node.info().address())
              .toList();
      if (!unreachableLeaders.isEmpty()) {
        nextAttemptMillisByGroup.put(group.getKey(), nowMillis + RETRY_INTERVAL_MILLIS);
        requestLeadership(group.getKey(), unreachableLeaders, successors);
        continue;
      }
      requestCountsByGroup.remove(group.getKey());
      NodeRecord successor = successors.getFirst();
      for (NodeRecord node : group.getValue()) {
        if (!hasMovedForLoad
            && membership.isLogLeader(node.getNodeId())
            && load.applyAsInt(node) - load.applyAsInt(successor) > 1
            && nowMillis >= nextAttemptMillisByGroup.getOrDefault(group.getKey(), Long.MIN_VALUE)) {
          nextAttemptMillisByGroup.put(group.getKey(), nowMillis + RETRY_INTERVAL_MILLIS);
          LOGGER.info(
              "Moving the leader of log group {} from {} to {}",
              group.getKey(),
              node.getNodeId(),
              successor.getNodeId());
          var _ =
              log.callServer(
                  node.info().address(), new TransferLeadership(successor.info().address()));
          hasMovedForLoad = true;
        }
      }
    }
  }

  /**
   * Asks each of {@code successors} in turn on its session, because this node may be unable to
   * connect to any member. From the second round on, a slow successor is accepted.
   */
  private void requestLeadership(int group, List<Address> leaders, List<NodeRecord> successors) {
    int requestIndex = requestCountsByGroup.merge(group, 1, Integer::sum) - 1;
    NodeRecord successor = successors.get(requestIndex % successors.size());
    if (requestIndex < successors.size()) {
      LOGGER.info(
          "Moving the leader of log group {} to {} if it is one of {}, which fewer nodes reach",
          group,
          successor.getNodeId(),
          leaders);
    }
    var _ =
        requireNonNull(membership.findConnection(successor.getNodeId()))
            .call(
                new RequestLeadership(leaders, requestIndex >= successors.size()),
                CHECK_INTERVAL_MILLIS);
  }

  /**
   * Returns the members that can be or become their group's leader: the responsive ones, and all of
   * them if none of those leads.
   */
  private Map<Integer, List<NodeRecord>> listCandidatesByGroup() {
    Map<Integer, List<NodeRecord>> candidatesByGroup = new TreeMap<>();
    for (NodeRecord node : nodes.getNodes()) {
      if (node.info().role() == Role.LOG
          && nodes.getLogLayout().findGroup(node.info().address()) instanceof Integer group) {
        candidatesByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(node);
      }
    }
    for (List<NodeRecord> members : candidatesByGroup.values()) {
      if (members.stream()
          .map(NodeRecord::getNodeId)
          .anyMatch(nodeId -> membership.isLogLeader(nodeId) && !membership.isLate(nodeId))) {
        members.removeIf(node -> membership.isLate(node.getNodeId()));
      }
    }
    return candidatesByGroup;
  }

  /** A dead {@code server} also lacks the link to the coordinator. */
  private long countBrokenLinks(NodeRecord server) {
    return frontendLinks.countBrokenLinks(server) + (server.isAlive() ? 0 : 1);
  }

  private boolean isHealthy(NodeRecord node) {
    return node.isAlive()
        && !membership.isLate(node.getNodeId())
        && !membership.isRecovering(node.getNodeId());
  }
}
