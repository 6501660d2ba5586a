package io.termflow.coordinator.membership;

import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The failure domains of the live workers, and how many of them views may leave at a time. */
final class FailureDomains {
  /** At most one failure domain in this many is avoided, because the others take its load. */
  private static final int DOMAINS_PER_AVOIDED_DOMAIN = 4;

  private FailureDomains() {}

  /** Returns the domain by node id. In a cluster with one host, each worker counts as a domain. */
  static Map<String, String> mapLiveWorkers(NodeTable nodes) {
    Map<String, String> domains = new LinkedHashMap<>();
    nodes.listWorkers().stream()
        .filter(NodeRecord::isAlive)
        .forEach(worker -> domains.put(worker.getNodeId(), worker.getHostId()));
    if (Set.copyOf(domains.values()).size() == 1) {
      domains.replaceAll((nodeId, _) -> nodeId);
    }
    return domains;
  }

  static boolean areFewDomains(Stream<String> nodeIds, Map<String, String> domains) {
    return nodeIds.map(domains::get).filter(Objects::nonNull).distinct().count()
        <= Math.max(1, Set.copyOf(domains.values()).size() / DOMAINS_PER_AVOIDED_DOMAIN);
  }
}
