package io.termflow.worker.runtime;

import io.termflow.protocol.message.MembershipMessage.ProbePeers;
import io.termflow.protocol.message.MembershipMessage.SilentPeers;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the workers that this one cannot reach. Retries use new connections, because an old one may
 * be in retransmission backoff or behind bulk data.
 */
public final class PeerProbe {
  private static final long FIRST_RETRY_MILLIS = 100;

  private final EventLoop loop;

  private final long timeoutMillis;
  private final Set<String> silentIds = new TreeSet<>();
  private final CompletableFuture<SilentPeers> result = new CompletableFuture<>();

  private PeerProbe(EventLoop loop, long timeoutMillis) {
    this.loop = loop;

    this.timeoutMillis = timeoutMillis;
  }

  /** Completes when all peers have answered, or after the request's timeout. */
  public static CompletableFuture<SilentPeers> probePeers(
      EventLoop loop, Peers peers, ProbePeers request) {
    PeerProbe probe = new PeerProbe(loop, request.timeoutMillis());
    request.peers().forEach(peer -> probe.silentIds.add(peer.nodeId()));
    request
        .peers()
        .forEach(peer -> probe.pingPeer(peer, peers.getConnection(peer), FIRST_RETRY_MILLIS));
    // The pooled connection may be in backoff, so the new connections alone span the timeout.
    loop.schedule(
        FIRST_RETRY_MILLIS
            + request.timeoutMillis()
            + WorkerTiming.PEER_PROBE_RETRY.getMillis() / 2,
        probe::reportSilentPeers);
    return probe.result;
  }

  private void pingPeer(WorkerEndpoint peer, Connection connection, long retryMillis) {
    loop.observe(
        connection.call(new Message.Ping(), timeoutMillis),
        _ -> {
          silentIds.remove(peer.nodeId());
          if (silentIds.isEmpty()) {
            reportSilentPeers();
          }
        },
        _ -> {});
    loop.schedule(
        retryMillis,
        () -> {
          if (!result.isDone() && silentIds.contains(peer.nodeId())) {
            Connection retry = loop.connect(peer.address(), Connection.Handler.NONE);
            loop.observe(result, _ -> retry.close(), _ -> {});
            pingPeer(peer, retry, WorkerTiming.PEER_PROBE_RETRY.getMillis());
          }
        });
  }

  private void reportSilentPeers() {
    result.complete(new SilentPeers(List.copyOf(silentIds)));
  }
}
