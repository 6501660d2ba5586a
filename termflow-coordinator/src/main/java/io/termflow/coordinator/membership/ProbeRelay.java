package io.termflow.coordinator.membership;

import io.termflow.protocol.message.MembershipMessage.RelayProbe;
import io.termflow.protocol.message.MembershipMessage.RelayedResults;
import io.termflow.protocol.message.MembershipMessage.SilentPeers;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.timing.WorkerTiming;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Forwards the leader's probes on the connections that nodes have opened to this coordinator. A
 * node that cannot connect to the leader has no session on which it could report that.
 */
public final class ProbeRelay {
  /** A probe ends two retry intervals after its timeout; the third is for the response. */
  private static final int EXTRA_INTERVAL_COUNT = 3;

  private final Map<String, Connection> connectionsByNodeId = new HashMap<>();

  public void addConnection(String nodeId, Connection connection) {
    connectionsByNodeId.put(nodeId, connection);
  }

  public void removeConnection(Connection connection) {
    connectionsByNodeId.values().remove(connection);
  }

  public CompletableFuture<RelayedResults> relayProbe(RelayProbe request) {
    long timeoutMillis =
        request.probe().timeoutMillis()
            + EXTRA_INTERVAL_COUNT * WorkerTiming.PEER_PROBE_RETRY.getMillis();
    Map<String, SilentPeers> results = new TreeMap<>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (String nodeId : request.nodeIds()) {
      Connection connection = connectionsByNodeId.get(nodeId);
      if (connection != null) {
        calls.add(
            connection
                .call(request.probe(), timeoutMillis)
                .thenAccept(silent -> results.put(nodeId, silent)));
      }
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> new RelayedResults(results));
  }
}
