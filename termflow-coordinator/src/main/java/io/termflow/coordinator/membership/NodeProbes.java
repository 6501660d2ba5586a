package io.termflow.coordinator.membership;

import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.protocol.message.MembershipMessage.ProbePeers;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks a node which others it cannot reach. The kernel of a busy or paused process still accepts a
 * connection, so such a process counts as reachable.
 */
public final class NodeProbes {
  private NodeProbes() {}

  /** Completes with the ids of the unreachable {@code targets}, or null if the source fails. */
  public static CompletableFuture<@Nullable Set<String>> findUnreachableIds(
      Membership membership, String sourceId, Collection<NodeRecord> targets, long timeoutMillis) {
    CompletableFuture<@Nullable Set<String>> result = new CompletableFuture<>();
    Connection session = membership.findConnection(sourceId);
    if (session == null) {
      result.complete(null);
    } else {
      var _ =
          session
              .call(
                  createRequest(targets, timeoutMillis),
                  CoordinatorTiming.PING_TIMEOUT.getMillis() + timeoutMillis)
              .whenComplete(
                  (silent, failure) ->
                      result.complete(failure == null ? Set.copyOf(silent.nodeIds()) : null));
    }
    return result;
  }

  static ProbePeers createRequest(Collection<NodeRecord> targets, long timeoutMillis) {
    return new ProbePeers(targets.stream().map(NodeRecord::toEndpoint).toList(), timeoutMillis);
  }

  /** Returns the log servers that belong to a group and answer the leader. */
  public static List<NodeRecord> listResponsiveLogServers(Membership membership, NodeTable nodes) {
    return nodes.getNodes().stream()
        .filter(
            node ->
                node.info().role() == Role.LOG
                    && !membership.isLate(node.getNodeId())
                    && nodes.getLogLayout().findGroup(node.info().address()) != null)
        .toList();
  }
}
