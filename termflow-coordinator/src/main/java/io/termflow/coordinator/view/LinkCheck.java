package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.protocol.message.MembershipMessage.ProbePeers;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Has one worker ping others. A link counts as broken only if the main loops of both ends answered
 * the leader promptly all the while, so a busy or paused worker is not mistaken for a partition.
 */
final class LinkCheck {
  private static final int PING_COUNT = 8;

  private final LeaderContext context;
  private final long timeoutMillis;
  private final Set<String> responsiveIds = new TreeSet<>();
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
    check.responsiveIds.addAll(peerIds);
    check.responsiveIds.add(sourceId);
    List<WorkerEndpoint> peers =
        peerIds.stream()
            .filter(nodeId -> !nodeId.equals(sourceId))
            .map(nodeId -> context.state().getNodes().getNode(nodeId).toEndpoint())
            .toList();
    context
        .loop()
        .observe(
            session.call(new ProbePeers(peers, timeoutMillis), PING_COUNT * timeoutMillis),
            silent ->
                check.result.complete(
                    silent.nodeIds().stream()
                        .filter(
                            peerId -> check.responsiveIds.containsAll(List.of(sourceId, peerId)))
                        .toList()),
            _ -> check.result.complete(List.of()));
    context.loop().schedule(timeoutMillis / PING_COUNT, check::pingMainLoops);
    return check.result;
  }

  private void pingMainLoops() {
    if (result.isDone()) {
      return;
    }
    responsiveIds.removeIf(nodeId -> !context.membership().hasSession(nodeId));
    for (String nodeId : List.copyOf(responsiveIds)) {
      // A call's own timeout could close the session.
      CompletableFuture<?> ping =
          requireNonNull(context.membership().findConnection(nodeId))
              .call(new Message.Ping(), PING_COUNT * timeoutMillis);
      context
          .loop()
          .schedule(
              2 * timeoutMillis / PING_COUNT,
              () -> {
                if (!ping.isDone() || ping.isCompletedExceptionally()) {
                  responsiveIds.remove(nodeId);
                }
              });
    }
    context.loop().schedule(timeoutMillis / PING_COUNT, this::pingMainLoops);
  }
}
