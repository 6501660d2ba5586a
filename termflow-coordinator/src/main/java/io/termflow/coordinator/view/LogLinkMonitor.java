package io.termflow.coordinator.view;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.membership.DegradedWorkers;
import io.termflow.coordinator.membership.NodeProbes;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.LogMessage.FetchPartitions;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the workers that reach no server of a log group, while another worker does. An outage of
 * the log affects all workers alike, and moves no view.
 */
final class LogLinkMonitor {
  private static final long PROBE_INTERVAL_MILLIS = 2000;

  /** Bounds the connections that an overload with many stalled views causes. */
  private static final int MAX_PROBE_COUNT = 32;

  private final LeaderContext context;
  private final DegradedWorkers degraded;
  private final ConnectionPool connections;
  private final Map<String, Long> nextProbeMillis = new HashMap<>();
  private final Set<String> probingIds = new HashSet<>();

  LogLinkMonitor(LeaderContext context) {
    this.context = context;
    degraded = context.membership().getDegradedWorkers();
    connections = new ConnectionPool(context.loop(), Connection.Handler.NONE);
  }

  /** Probes those of {@code workerIds} that are due. */
  void checkWorkers(Collection<String> workerIds) {
    long nowMillis = context.clock().getMillis();
    for (String workerId : workerIds) {
      if (probingIds.size() < MAX_PROBE_COUNT
          && nextProbeMillis.getOrDefault(workerId, 0L) <= nowMillis
          && !context.membership().isLate(workerId)
          && probingIds.add(workerId)) {
        nextProbeMillis.put(workerId, nowMillis + PROBE_INTERVAL_MILLIS);
        var _ =
            findUnreachableGroups(workerId)
                .thenCompose(groups -> compareWithOtherWorker(workerId, groups))
                .whenComplete((_, _) -> probingIds.remove(workerId));
      }
    }
  }

  private CompletableFuture<?> compareWithOtherWorker(
      String workerId, @Nullable Set<Integer> groups) {
    if (groups != null && groups.isEmpty()) {
      degraded.clearLogPartition(workerId);
    }
    List<String> otherIds =
        groups == null || groups.isEmpty()
            ? List.of()
            : context.state().getNodes().listWorkers().stream()
                .map(NodeRecord::getNodeId)
                .filter(
                    nodeId ->
                        !nodeId.equals(workerId)
                            && !context.membership().isLate(nodeId)
                            && !degraded.isPartitionedFromLog(nodeId))
                .toList();
    if (otherIds.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    // The second probe of the worker rules out an outage that ended between the other two.
    return findUnreachableGroups(otherIds.get(context.loop().getRandom().nextInt(otherIds.size())))
        .thenCompose(
            otherGroups ->
                otherGroups == null || !otherGroups.isEmpty()
                    ? CompletableFuture.<Void>completedFuture(null)
                    : findUnreachableGroups(workerId)
                        .thenAccept(
                            confirmedGroups -> {
                              if (confirmedGroups != null && !confirmedGroups.isEmpty()) {
                                degraded.recordLogPartition(workerId);
                              }
                            }));
  }

  /**
   * Considers only the servers that answer the coordinator and serve reads. Null if the worker
   * fails.
   */
  private CompletableFuture<@Nullable Set<Integer>> findUnreachableGroups(String workerId) {
    NodeTable nodes = context.state().getNodes();
    List<NodeRecord> servers = NodeProbes.listResponsiveLogServers(context.membership(), nodes);
    CompletableFuture<@Nullable Set<Integer>> result = new CompletableFuture<>();
    var _ =
        NodeProbes.findUnreachableIds(
                context.membership(),
                workerId,
                servers,
                CoordinatorTiming.PARTITION_TIMEOUT.getMillis())
            .thenAccept(
                nodeIds -> {
                  if (nodeIds == null || nodeIds.isEmpty()) {
                    result.complete(nodeIds == null ? null : Set.of());
                  } else {
                    var _ =
                        listReadableServers(servers)
                            .thenAccept(
                                readable ->
                                    result.complete(selectGroups(nodes, readable, nodeIds)));
                  }
                });
    return result;
  }

  /** Omits the replicas that refuse reads, because they lag or are cut off from their leader. */
  private CompletableFuture<List<NodeRecord>> listReadableServers(List<NodeRecord> servers) {
    List<NodeRecord> readable = new ArrayList<>(servers);
    List<CompletableFuture<?>> fetches = new ArrayList<>();
    for (NodeRecord server : servers) {
      fetches.add(
          connections
              .getConnection(server.info().address())
              .call(new FetchPartitions(List.of()), CoordinatorTiming.PARTITION_TIMEOUT.getMillis())
              .handle(
                  (_, failure) ->
                      failure != null
                          && TermflowException.from(failure).getSqlState()
                              == SqlState.CANNOT_CONNECT_NOW
                          && readable.remove(server)));
    }
    return CompletableFuture.allOf(fetches.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> readable);
  }

  /** Returns the groups of which all {@code servers} that still answer are in {@code nodeIds}. */
  private Set<Integer> selectGroups(
      NodeTable nodes, List<NodeRecord> servers, Set<String> nodeIds) {
    Map<Integer, Boolean> isUnreachableByGroup = new HashMap<>();
    for (NodeRecord server : servers) {
      if (!context.membership().isLate(server.getNodeId())
          && nodes.getLogLayout().findGroup(server.info().address()) instanceof Integer group) {
        isUnreachableByGroup.merge(
            group, nodeIds.contains(server.getNodeId()), Boolean::logicalAnd);
      }
    }
    return isUnreachableByGroup.entrySet().stream()
        .filter(Map.Entry::getValue)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
