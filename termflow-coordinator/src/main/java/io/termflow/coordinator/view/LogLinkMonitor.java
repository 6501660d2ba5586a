package io.termflow.coordinator.view;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.membership.DegradedWorkers;
import io.termflow.coordinator.membership.NodeProbes;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.protocol.timing.CoordinatorTiming;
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
  private final Map<String, Long> nextProbeMillis = new HashMap<>();
  private final Set<String> probingIds = new HashSet<>();

  LogLinkMonitor(LeaderContext context) {
    this.context = context;
    degraded = context.membership().getDegradedWorkers();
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

  /** Considers only the servers that answer the coordinator. Null if the worker fails. */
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
                nodeIds ->
                    result.complete(
                        nodeIds == null ? null : selectGroups(nodes, servers, nodeIds)));
    return result;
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
