package io.termflow.client.node;

import io.termflow.protocol.message.MembershipMessage.ProbePeers;
import io.termflow.protocol.message.MembershipMessage.SilentPeers;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Finds the nodes that this one cannot reach. Retries use new connections, because an old one may
 * be in retransmission backoff or behind bulk data, and because the peer's kernel accepts one
 * however busy the peer is. It counts retries and not time, so a pause of this node is never
 * attributed to a link.
 */
public final class PeerProbe {
  private final EventLoop loop;
  private final long timeoutMillis;
  private final CompletableFuture<Boolean> isReachable = new CompletableFuture<>();
  private final List<Connection> retries = new ArrayList<>();

  private PeerProbe(EventLoop loop, long timeoutMillis) {
    this.loop = loop;
    this.timeoutMillis = timeoutMillis;
  }

  /** Completes when all peers have answered, or after the request's timeout. */
  public static CompletableFuture<SilentPeers> probePeers(
      EventLoop loop, Function<WorkerEndpoint, Connection> connector, ProbePeers request) {
    Map<String, CompletableFuture<Boolean>> results = new TreeMap<>();
    for (WorkerEndpoint peer : request.peers()) {
      PeerProbe probe = new PeerProbe(loop, request.timeoutMillis());
      probe.sendPing(peer, connector.apply(peer));
      results.put(peer.nodeId(), probe.isReachable);
    }
    return CompletableFuture.allOf(results.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                new SilentPeers(
                    results.entrySet().stream()
                        .filter(result -> !result.getValue().join())
                        .map(Map.Entry::getKey)
                        .toList()));
  }

  private void sendPing(WorkerEndpoint peer, Connection connection) {
    loop.observe(
        connection.call(new Message.Ping(), timeoutMillis),
        _ -> isReachable.complete(true),
        _ -> {});
    loop.schedule(WorkerTiming.PEER_PROBE_RETRY.getMillis(), () -> retryPing(peer));
  }

  /** The first and the last new connection are a timeout apart. */
  private void retryPing(WorkerEndpoint peer) {
    if (retries.stream().anyMatch(Connection::isEstablished)) {
      isReachable.complete(true);
    } else if ((retries.size() - 1) * WorkerTiming.PEER_PROBE_RETRY.getMillis() >= timeoutMillis) {
      isReachable.complete(false);
    }
    if (isReachable.isDone()) {
      retries.forEach(Connection::close);
    } else {
      retries.add(loop.connect(peer.address(), Connection.Handler.NONE));
      sendPing(peer, retries.getLast());
    }
  }
}
