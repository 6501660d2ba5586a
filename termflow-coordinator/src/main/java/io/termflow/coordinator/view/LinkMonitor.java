package io.termflow.coordinator.view;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finds and records the broken links between workers. It checks one pair of workers for each pair
 * of hosts, because a check of a busy worker opens connections to it.
 */
final class LinkMonitor {
  /** The ends are hosts, or two workers of one host. */
  private record Link(String sourceId, String targetId) {}

  private final LeaderContext context;
  private final Consumer<String> listener;
  private final Map<Link, Long> nextCheckMillis = new HashMap<>();
  private final Set<Link> pendingLinks = new HashSet<>();

  /** {@code listener} receives a worker that has found a broken link. */
  LinkMonitor(LeaderContext context, Consumer<String> listener) {
    this.context = context;
    this.listener = listener;
  }

  /**
   * Checks those links from {@code sourceId} to {@code peerIds} that are due. Its links to {@code
   * referenceIds} are checked no later, and show which end of a broken link is cut off from others
   * too.
   */
  void checkLinks(String sourceId, Collection<String> peerIds, Collection<String> referenceIds) {
    if (isUnresponsive(sourceId)) {
      return;
    }
    long nowMillis = context.clock().getMillis();
    long timeoutMillis = CoordinatorTiming.LINK_TIMEOUT.getMillis();
    List<String> dueIds = new ArrayList<>();
    List<String> otherReferenceIds =
        referenceIds.stream()
            .map(nodeId -> nodeId.equals(sourceId) ? selectNeighborId(sourceId) : nodeId)
            .toList();
    for (String peerId : Stream.concat(peerIds.stream(), otherReferenceIds.stream()).toList()) {
      Link link = createLink(sourceId, peerId);
      boolean isDue =
          nextCheckMillis.getOrDefault(link, 0L) <= nowMillis
              || (!dueIds.isEmpty()
                  && otherReferenceIds.contains(peerId)
                  && !pendingLinks.contains(link));
      if (isDue && !peerId.equals(sourceId) && !isUnresponsive(peerId)) {
        nextCheckMillis.put(link, nowMillis + timeoutMillis / 2);
        pendingLinks.add(link);
        dueIds.add(peerId);
      }
    }
    if (!dueIds.isEmpty()) {
      context
          .loop()
          .observe(
              LinkCheck.findBrokenLinks(context, sourceId, dueIds, timeoutMillis),
              brokenIds -> handleResult(sourceId, dueIds, brokenIds),
              _ -> {});
    }
  }

  /** Returns another responsive worker on the host of {@code nodeId}, or else {@code nodeId}. */
  private String selectNeighborId(String nodeId) {
    return listHostWorkerIds(nodeId).stream()
        .filter(otherId -> !otherId.equals(nodeId) && !isUnresponsive(otherId))
        .findFirst()
        .orElse(nodeId);
  }

  private boolean isUnresponsive(String nodeId) {
    return context.isSuspected(context.state().getNodes().getNode(nodeId));
  }

  private void handleResult(String sourceId, List<String> peerIds, List<String> brokenIds) {
    peerIds.forEach(peerId -> pendingLinks.remove(createLink(sourceId, peerId)));
    if (brokenIds.isEmpty()) {
      long dueMillis = context.clock().getMillis() + CoordinatorTiming.LATE_BARRIER.getMillis();
      peerIds.forEach(
          peerId -> nextCheckMillis.merge(createLink(sourceId, peerId), dueMillis, Math::min));
    } else {
      brokenIds.forEach(peerId -> recordBrokenLink(sourceId, peerId));
      listener.accept(sourceId);
    }
  }

  private Link createLink(String sourceId, String peerId) {
    NodeTable nodes = context.state().getNodes();
    Link hosts = new Link(nodes.getNode(sourceId).getHostId(), nodes.getNode(peerId).getHostId());
    return hosts.sourceId().equals(hosts.targetId()) ? new Link(sourceId, peerId) : hosts;
  }

  /** A partition separates machines, so it applies to all workers of two different hosts. */
  private void recordBrokenLink(String sourceId, String peerId) {
    List<String> sourceIds = listHostWorkerIds(sourceId);
    boolean isLocal = sourceIds.contains(peerId);
    List<String> targetIds = isLocal ? List.of(peerId) : listHostWorkerIds(peerId);
    for (String firstId : isLocal ? List.of(sourceId) : sourceIds) {
      targetIds.forEach(
          secondId ->
              context.brokenLinks().addLink(firstId, secondId, context.clock().getMillis()));
    }
  }

  private List<String> listHostWorkerIds(String nodeId) {
    NodeTable nodes = context.state().getNodes();
    String hostId = nodes.getNode(nodeId).getHostId();
    return nodes.listWorkers().stream()
        .filter(worker -> worker.getHostId().equals(hostId))
        .map(NodeRecord::getNodeId)
        .toList();
  }
}
