package io.termflow.coordinator.reconfiguration;

import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.membership.NodeProbes;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Finds the log servers that a frontend cannot reach. */
final class FrontendLinkMonitor {
  private static final long PROBE_INTERVAL_MILLIS = 1000;

  private final EventLoop loop;
  private final NodeTable nodes;
  private final Membership membership;
  private final Runnable listener;
  private final Map<String, Set<String>> unreachableIdsByFrontend = new HashMap<>();
  private final Set<String> probingIds = new HashSet<>();
  private long nextProbeMillis = Long.MIN_VALUE;

  /** {@code listener} runs after each probe that has found an unreachable server. */
  FrontendLinkMonitor(EventLoop loop, NodeTable nodes, Membership membership, Runnable listener) {
    this.loop = loop;
    this.nodes = nodes;
    this.membership = membership;
    this.listener = listener;
  }

  /** Returns the number of frontends that cannot reach {@code server}. */
  long countBrokenLinks(NodeRecord server) {
    return unreachableIdsByFrontend.values().stream()
        .filter(nodeIds -> nodeIds.contains(server.getNodeId()))
        .count();
  }

  void startProbes(Supplier<List<NodeRecord>> serverSupplier) {
    if (loop.getMonotonicMillis() < nextProbeMillis) {
      return;
    }
    nextProbeMillis = loop.getMonotonicMillis() + PROBE_INTERVAL_MILLIS;
    unreachableIdsByFrontend.keySet().removeIf(membership::isLate);
    List<NodeRecord> servers = serverSupplier.get();
    for (NodeRecord node : nodes.getNodes()) {
      String frontendId = node.getNodeId();
      if (servers.size() > 1
          && node.info().role() == Role.FRONTEND
          && !membership.isLate(frontendId)
          && probingIds.add(frontendId)) {
        probeServers(frontendId, servers);
      }
    }
  }

  private void probeServers(String frontendId, List<NodeRecord> servers) {
    var _ =
        NodeProbes.findUnreachableIds(
                membership,
                frontendId,
                servers,
                CoordinatorTiming.FRONTEND_LINK_TIMEOUT.getMillis())
            .thenAccept(
                nodeIds -> {
                  probingIds.remove(frontendId);
                  if (nodeIds == null || nodeIds.isEmpty()) {
                    unreachableIdsByFrontend.remove(frontendId);
                  } else {
                    unreachableIdsByFrontend.put(frontendId, nodeIds);
                    listener.run();
                  }
                });
  }
}
