package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.protocol.message.MembershipMessage.ProbePeers;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Has one worker ping others. A link counts as broken only if the main loops of both ends answered
 * the leader promptly all the while, so a busy or paused worker is not mistaken for a partition.
 */
final class LinkCheck {
  private static final int PING_COUNT = 5;

  private final LeaderContext context;
  private final long timeoutMillis;

  /** A result says nothing about a later session, whose process can have another address. */
  private final Map<String, Connection> responsiveSessions = new TreeMap<>();

  private final CompletableFuture<List<String>> result = new CompletableFuture<>();

  private LinkCheck(LeaderContext context, long timeoutMillis) {
    this.context = context;
    this.timeoutMillis = timeoutMillis;
  }

  /** Returns those of {@code peerIds} to which the link from {@code sourceId} is broken. */
  static CompletableFuture<List<String>> findBrokenLinks(
      LeaderContext context, String sourceId, Collection<String> peerIds, long timeoutMillis) {
    Connection session = context.membership().findConnection(sourceId);
    if (session == null) {
      return CompletableFuture.completedFuture(List.of());
    }
    LinkCheck check = new LinkCheck(context, timeoutMillis);
    peerIds.forEach(
        peerId ->
            check.responsiveSessions.computeIfAbsent(peerId, context.membership()::findConnection));
    check.responsiveSessions.put(sourceId, session);
    List<WorkerEndpoint> peers =
        peerIds.stream()
            .filter(nodeId -> !nodeId.equals(sourceId))
            .map(nodeId -> context.state().getNodes().getNode(nodeId).toEndpoint())
            .toList();
    context
        .loop()
        .observe(
            session.call(
                new ProbePeers(peers, timeoutMillis),
                CoordinatorTiming.PING_TIMEOUT.getMillis() + timeoutMillis),
            silent ->
                check.result.complete(
                    silent.nodeIds().stream()
                        .filter(
                            peerId -> check.isResponsive(sourceId) && check.isResponsive(peerId))
                        .toList()),
            _ -> check.result.complete(List.of()));
    context.loop().schedule(timeoutMillis / PING_COUNT, check::pingMainLoops);
    return check.result;
  }

  private boolean isResponsive(String nodeId) {
    Connection session = responsiveSessions.get(nodeId);
    return session != null && session.isOpen();
  }

  private void pingMainLoops() {
    if (result.isDone()) {
      return;
    }
    for (String nodeId : List.copyOf(responsiveSessions.keySet())) {
      // A call's own timeout could close the session.
      CompletableFuture<?> ping =
          requireNonNull(responsiveSessions.get(nodeId))
              .call(new Message.Ping(), CoordinatorTiming.PING_TIMEOUT.getMillis() + timeoutMillis);
      context
          .loop()
          .schedule(
              2 * timeoutMillis / PING_COUNT,
              () -> {
                if (!ping.isDone() || ping.isCompletedExceptionally()) {
                  responsiveSessions.remove(nodeId);
                }
              });
    }
    context.loop().schedule(timeoutMillis / PING_COUNT, this::pingMainLoops);
  }
}
