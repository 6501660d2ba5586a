package io.termflow.coordinator.membership;

import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.EventLoop;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Detects a firewall that blocks the connections to this leader: nodes in several failure domains
 * stay late on their own connections, but answer a ping on one that the leader opens. A lost or
 * paused node answers neither, and a busy one answers its heartbeat connection first.
 */
final class InboundBlockDetector {
  /** A single domain can be the one with the fault, such as packet loss. */
  private static final int MIN_DOMAIN_COUNT = 2;

  private static final int MAX_PING_COUNT = 8;
  private static final int MAX_PING_COUNT_PER_DOMAIN = 2;
  private static final long PING_TIMEOUT_MILLIS = 1000;

  private final EventLoop loop;
  private final NodeTable nodes;
  private final Membership membership;
  private final ConnectionPool connections;

  /** The domain of each node with a ping in progress, by node id. */
  private final Map<String, String> pingedDomains = new HashMap<>();

  /** The same for the late nodes that have answered. */
  private final Map<String, String> answeredDomains = new HashMap<>();

  /** The nodes that have been pinged since they became late. */
  private final Set<String> checkedIds = new HashSet<>();

  InboundBlockDetector(
      EventLoop loop, NodeTable nodes, Membership membership, ConnectionPool connections) {
    this.loop = loop;
    this.nodes = nodes;
    this.membership = membership;
    this.connections = connections;
  }

  /** Pings the nodes that have become late, and returns whether the responses indicate a block. */
  boolean detectBlock() {
    List<NodeRecord> lateNodes =
        nodes.getNodes().stream()
            .filter(node -> node.isAlive() && membership.isLate(node.getNodeId()))
            .toList();
    checkedIds.retainAll(new HashSet<>(lateNodes.stream().map(NodeRecord::getNodeId).toList()));
    answeredDomains.keySet().retainAll(checkedIds);
    if (lateNodes.size() < MIN_DOMAIN_COUNT) {
      return false;
    }
    if (Set.copyOf(answeredDomains.values()).size() >= MIN_DOMAIN_COUNT) {
      return true;
    }
    // With too few hosts besides the leader's, each node counts as a domain.
    Function<NodeRecord, String> domainMapper =
        nodes.getNodes().stream().map(NodeRecord::getHostId).distinct().count() > MIN_DOMAIN_COUNT
            ? NodeRecord::getHostId
            : NodeRecord::getNodeId;
    if (lateNodes.stream().map(domainMapper).distinct().count() >= MIN_DOMAIN_COUNT) {
      lateNodes.forEach(node -> pingNode(node, domainMapper.apply(node)));
    }
    return false;
  }

  private void pingNode(NodeRecord node, String domain) {
    String nodeId = node.getNodeId();
    if (pingedDomains.size() >= MAX_PING_COUNT
        || pingedDomains.containsKey(nodeId)
        || Collections.frequency(pingedDomains.values(), domain) >= MAX_PING_COUNT_PER_DOMAIN
        || answeredDomains.containsValue(domain)
        || !checkedIds.add(nodeId)) {
      return;
    }
    pingedDomains.put(nodeId, domain);
    loop.observe(
        connections
            .getConnection(node.info().address())
            .call(new Message.Ping(), PING_TIMEOUT_MILLIS),
        _ -> {
          pingedDomains.remove(nodeId);
          answeredDomains.put(nodeId, domain);
        },
        _ -> pingedDomains.remove(nodeId));
  }
}
