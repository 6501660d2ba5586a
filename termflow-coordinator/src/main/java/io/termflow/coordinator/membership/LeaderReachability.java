package io.termflow.coordinator.membership;

import io.termflow.client.node.PeerProbe;
import io.termflow.coordinator.state.LeaderLoggers;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.protocol.message.MembershipMessage.ProbePeers;
import io.termflow.protocol.message.MembershipMessage.RelayProbe;
import io.termflow.protocol.message.MembershipMessage.RelayedResults;
import io.termflow.protocol.message.MembershipMessage.SilentPeers;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;

/**
 * Transfers the leadership to a follower that reaches more nodes than this leader does. Raft alone
 * keeps a leader that reaches only its followers. Each transfer lowers the number of unreachable
 * nodes, so a lasting partition causes no cycle of elections.
 */
public final class LeaderReachability {
  private static final Logger LOGGER = LeaderLoggers.getLogger(LeaderReachability.class);

  /** Bounds the connections that an overload with many late nodes causes. */
  private static final int MAX_SUSPECT_COUNT = 8;

  /** For how long after a probe's timeout a busy coordinator's response is awaited. */
  private static final long RESPONSE_TIMEOUT_MILLIS = 2000;

  /** The same for a late coordinator, whose process may be paused for many rounds. */
  private static final long LATE_RESPONSE_TIMEOUT_MILLIS = 1000;

  /** Bounds the deferral of failures for one probe or transfer, whose end also ends it. */
  private static final long MAX_DEFERRAL_MILLIS = 3000;

  private static final int TRANSFER_ATTEMPT_COUNT = 5;
  private static final long TRANSFER_RETRY_MILLIS = 100;

  private static final long MIN_INTERVAL_MILLIS = 1000;
  private static final long MAX_INTERVAL_MILLIS = 8000;

  /**
   * A follower that reaches {@code gainedIds}, which are late and which the leader cannot reach.
   */
  private record Successor(NodeRecord node, int unreachableCount, List<String> gainedIds) {}

  private record ProbeSchedule(long dueMillis, long intervalMillis) {}

  private final EventLoop loop;
  private final NodeTable nodes;
  private final Membership membership;
  private final ActiveClock clock;
  private final String ownNodeId;
  private final Function<Address, CompletableFuture<Boolean>> transfer;
  private final ConnectionPool connections;
  private final Map<String, ProbeSchedule> schedules = new HashMap<>();
  private final InboundBlockDetector blockDetector;
  private CompletableFuture<?> suspectProbe = CompletableFuture.completedFuture(true);
  private boolean isProbing;
  private boolean isInboundBlocked;

  public LeaderReachability(
      EventLoop loop,
      NodeTable nodes,
      Membership membership,
      ActiveClock clock,
      String ownNodeId,
      Function<Address, CompletableFuture<Boolean>> transfer) {
    this.loop = loop;
    this.nodes = nodes;
    this.membership = membership;
    this.clock = clock;
    this.ownNodeId = ownNodeId;
    this.transfer = transfer;
    connections = new ConnectionPool(loop, Connection.Handler.NONE);
    blockDetector = new InboundBlockDetector(loop, nodes, membership, connections);
  }

  /** Probes a few late or dead nodes, and all nodes only if a follower does better on those. */
  public void checkLateNodes() {
    if (clock.getMillis() < CoordinatorTiming.LATE_NODE.getMillis()) {
      return;
    }
    checkInboundBlock();
    if (isProbing) {
      return;
    }
    schedules.keySet().removeIf(nodeId -> !membership.isLate(nodeId));
    List<NodeRecord> suspects =
        nodes.getNodes().stream()
            .filter(
                node ->
                    node.info().role() != Role.COORDINATOR
                        && isLate(node)
                        && getDueMillis(node) <= clock.getMillis())
            .sorted(Comparator.comparingLong(this::getDueMillis))
            .limit(MAX_SUSPECT_COUNT)
            .toList();
    // A node that is late only briefly, as under overload or packet loss, gets no further work.
    List<NodeRecord> repeatedSuspects =
        suspects.stream()
            .filter(node -> isInboundBlocked || schedules.containsKey(node.getNodeId()))
            .toList();
    List<NodeRecord> followers = suspects.isEmpty() ? List.of() : listFollowers();
    if (followers.isEmpty()) {
      return;
    }
    if (repeatedSuspects.isEmpty() && !followers.stream().allMatch(this::isLate)) {
      followers = followers.stream().filter(follower -> !isLate(follower)).toList();
    }
    suspects.forEach(this::postponeProbe);
    isProbing = true;
    long timeoutMillis = CoordinatorTiming.PARTITION_TIMEOUT.getMillis();
    CompletableFuture<List<Successor>> probe =
        findSuccessors(followers, suspects, repeatedSuspects, timeoutMillis / 2);
    suspectProbe = probe;
    loop.observe(
        probe.thenCompose(
            successors -> {
              if (successors.isEmpty()) {
                return CompletableFuture.completedFuture(successors);
              }
              membership.deferFailures(MAX_DEFERRAL_MILLIS);
              List<NodeRecord> allNodes = List.copyOf(nodes.getNodes());
              return findSuccessors(
                  successors.stream().map(Successor::node).toList(),
                  allNodes,
                  allNodes,
                  timeoutMillis);
            }),
        successors ->
            successors.stream()
                .min(Comparator.comparingInt(Successor::unreachableCount))
                .ifPresentOrElse(this::transferLeadership, this::finishProbing),
        _ -> finishProbing());
  }

  /** This node's own probes pass a firewall that blocks only the connections to it. */
  private void checkInboundBlock() {
    boolean isBlocked = !listFollowers().isEmpty() && blockDetector.detectBlock();
    if (isBlocked == isInboundBlocked) {
      return;
    }
    isInboundBlocked = isBlocked;
    if (isBlocked) {
      schedules.clear();
      // The probe may wait on a blocked session, unless it has already found a partition.
      if (!membership.areFailuresDeferred()) {
        suspectProbe.cancel(false);
      }
    }
    membership.deferFailuresForInboundBlock(isBlocked ? MAX_DEFERRAL_MILLIS : 0);
  }

  private void finishProbing() {
    membership.deferFailures(0);
    loop.schedule(CoordinatorTiming.PARTITION_TIMEOUT.getMillis() / 2, () -> isProbing = false);
  }

  private long getDueMillis(NodeRecord node) {
    ProbeSchedule schedule = schedules.get(node.getNodeId());
    return schedule == null ? 0 : schedule.dueMillis();
  }

  private void postponeProbe(NodeRecord node) {
    ProbeSchedule previous = schedules.get(node.getNodeId());
    long intervalMillis =
        previous == null
            ? MIN_INTERVAL_MILLIS
            : Math.min(MAX_INTERVAL_MILLIS, 2 * previous.intervalMillis());
    schedules.put(
        node.getNodeId(), new ProbeSchedule(clock.getMillis() + intervalMillis, intervalMillis));
  }

  private List<NodeRecord> listFollowers() {
    return nodes.getNodes().stream()
        .filter(
            node ->
                node.info().role() == Role.COORDINATOR
                    && !node.getNodeId().equals(ownNodeId)
                    && !membership.isRecovering(node.getNodeId()))
        .toList();
  }

  private boolean isLate(NodeRecord node) {
    return membership.isLate(node.getNodeId());
  }

  /** A follower wins an election only if it can connect to a majority of the coordinators. */
  private boolean reachesMajority(SilentPeers silent) {
    List<String> coordinatorIds =
        nodes.getNodes().stream()
            .filter(node -> node.info().role() == Role.COORDINATOR)
            .map(NodeRecord::getNodeId)
            .toList();
    return 2 * coordinatorIds.stream().filter(silent.nodeIds()::contains).count()
        < coordinatorIds.size();
  }

  /**
   * Returns those of {@code followers} that reach more of {@code targets} than this node. Each of
   * {@code sources} must also be able to open a connection to the coordinator.
   */
  private CompletableFuture<List<Successor>> findSuccessors(
      List<NodeRecord> followers,
      List<NodeRecord> targets,
      List<NodeRecord> sources,
      long timeoutMillis) {
    ProbePeers probe = NodeProbes.createRequest(targets, timeoutMillis);
    CompletableFuture<SilentPeers> own = probePeers(probe);
    List<CompletableFuture<?>> probes = new ArrayList<>();
    probes.add(own.thenAccept(this::deferFailures));
    List<NodeRecord> coordinators =
        Stream.concat(Stream.ofNullable(nodes.findNode(ownNodeId)), followers.stream()).toList();
    RelayProbe relay =
        new RelayProbe(
            sources.stream().map(NodeRecord::getNodeId).toList(),
            NodeProbes.createRequest(coordinators, timeoutMillis));
    Map<NodeRecord, SilentPeers> results = new LinkedHashMap<>();
    List<RelayedResults> relayedResults = new ArrayList<>();
    for (NodeRecord coordinator : coordinators) {
      // A firewall at this node also blocks its followers' sessions, but not its own connections.
      Connection session =
          isInboundBlocked || isLate(coordinator)
              ? null
              : membership.findConnection(coordinator.getNodeId());
      Connection connection =
          session == null ? connections.getConnection(coordinator.info().address()) : session;
      long callTimeoutMillis =
          timeoutMillis
              + (session == null ? LATE_RESPONSE_TIMEOUT_MILLIS : RESPONSE_TIMEOUT_MILLIS);
      CompletableFuture<?> responses =
          sources.isEmpty()
              ? CompletableFuture.completedFuture(true)
              : connection.call(relay, callTimeoutMillis).thenAccept(relayedResults::add);
      if (followers.contains(coordinator)) {
        responses =
            CompletableFuture.allOf(
                responses,
                connection
                    .call(probe, callTimeoutMillis)
                    .thenAccept(silent -> results.put(coordinator, silent)));
        cancelIfUnreachable(responses, coordinator, timeoutMillis);
      }
      probes.add(responses);
    }
    return CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, _) -> {
              results
                  .entrySet()
                  .removeIf(
                      result -> isLate(result.getKey()) && !reachesMajority(result.getValue()));
              Map<NodeRecord, Set<String>> unreachableIds = new LinkedHashMap<>();
              results.forEach(
                  (follower, silent) ->
                      unreachableIds.put(
                          follower, mergeIds(follower.getNodeId(), silent, relayedResults)));
              return selectSuccessors(
                  mergeIds(ownNodeId, own.join(), relayedResults), unreachableIds);
            });
  }

  private CompletableFuture<SilentPeers> probePeers(ProbePeers probe) {
    return PeerProbe.probePeers(loop, peer -> connections.getConnection(peer.address()), probe);
  }

  /** While this node cannot reach a live node, none fails before the followers have tried. */
  private void deferFailures(SilentPeers silent) {
    if (nodes.getNodes().stream()
        .anyMatch(node -> node.isAlive() && silent.nodeIds().contains(node.getNodeId()))) {
      membership.deferFailures(MAX_DEFERRAL_MILLIS);
    }
  }

  /** A follower can be behind the same partition as the targets without being late yet. */
  private void cancelIfUnreachable(
      CompletableFuture<?> responses, NodeRecord follower, long timeoutMillis) {
    loop.observe(
        probePeers(NodeProbes.createRequest(List.of(follower), timeoutMillis)),
        silent -> {
          if (!silent.nodeIds().isEmpty()) {
            responses.cancel(false);
          }
        },
        _ -> {});
  }

  /** Returns the ids in {@code silent}, and of the nodes that cannot connect to the coordinator. */
  private static Set<String> mergeIds(
      String coordinatorId, SilentPeers silent, List<RelayedResults> relayedResults) {
    Set<String> merged = new TreeSet<>(silent.nodeIds());
    relayedResults.stream()
        .flatMap(relayed -> relayed.resultsByNodeId().entrySet().stream())
        .filter(result -> result.getValue().nodeIds().contains(coordinatorId))
        .forEach(result -> merged.add(result.getKey()));
    return merged;
  }

  private List<Successor> selectSuccessors(
      Set<String> ownUnreachableIds, Map<NodeRecord, Set<String>> unreachableIds) {
    List<Successor> successors = new ArrayList<>();
    unreachableIds.forEach(
        (follower, nodeIds) -> {
          List<String> gainedIds =
              ownUnreachableIds.stream()
                  .filter(nodeId -> !nodeIds.contains(nodeId) && membership.isLate(nodeId))
                  .toList();
          if (!gainedIds.isEmpty() && nodeIds.size() < ownUnreachableIds.size()) {
            successors.add(new Successor(follower, nodeIds.size(), gainedIds));
          }
        });
    return successors;
  }

  private void transferLeadership(Successor successor) {
    LOGGER.warn(
        "transferring the leadership to {}, which reaches nodes that {} does not: {}",
        successor.node().getNodeId(),
        ownNodeId,
        successor.gainedIds());
    attemptTransfer(successor.node().info().address(), 1);
  }

  /** An attempt fails if a busy {@code successor} lags behind this node's Raft log. */
  private void attemptTransfer(Address successor, int attemptNumber) {
    membership.deferFailures(MAX_DEFERRAL_MILLIS);
    loop.observe(
        transfer.apply(successor),
        hasResigned -> {
          if (hasResigned) {
            return;
          }
          if (attemptNumber < TRANSFER_ATTEMPT_COUNT) {
            loop.schedule(
                TRANSFER_RETRY_MILLIS, () -> attemptTransfer(successor, attemptNumber + 1));
          } else {
            finishProbing();
          }
        },
        _ -> finishProbing());
  }
}
