package io.termflow.coordinator;

import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.MembershipMessage.SaveCoordinatorPosition;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.OperatorRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Delays the acknowledgement of every catalog change until log servers have synced its position, or
 * every member of a replicated group has synced its entry. An older copy of one coordinator's
 * directory then cannot hide the change.
 */
final class CatalogWitnesses {
  private static final long SAVE_TIMEOUT_MILLIS = 2000;
  private static final long RETRY_DELAY_MILLIS = 50;
  private static final long RECORD_TIMEOUT_MILLIS = 5000;

  /** Below the timeout of a frontend's request, after which the outcome would count as unknown. */
  private static final long WITNESS_TIMEOUT_MILLIS = 20_000;

  private final EventLoop loop;
  private final NodeConfig config;
  private final ClusterState state;
  private final ConsensusGroup group;
  private final Membership membership;
  private final long term;

  /** The requests that are proposed and not applied yet, once for each attempt. */
  private final List<Long> proposedRequestIds = new ArrayList<>();

  /** Not replicated, so that no copy of a directory has it. */
  private boolean isLogAbandoned;

  private boolean hasSaveFailed;
  private long nextReturnCheckMillis = Long.MIN_VALUE;

  CatalogWitnesses(
      EventLoop loop,
      NodeConfig config,
      ClusterState state,
      ConsensusGroup group,
      Membership membership,
      long term) {
    this.loop = loop;
    this.config = config;
    this.state = state;
    this.group = group;
    this.membership = membership;
    this.term = term;
  }

  /** Runs {@code commit} once witnesses are available, and completes when they have recorded it. */
  <T> CompletableFuture<T> commitChange(long requestId, Supplier<CompletableFuture<T>> commit) {
    return awaitWitnesses(requestId)
        .thenCompose(
            _ -> {
              CompletableFuture<T> committed = commit.get();
              proposedRequestIds.add(requestId);
              return committed.whenComplete((_, _) -> proposedRequestIds.remove((Long) requestId));
            })
        .thenCompose(
            result ->
                recordPositionUntil(loop.getMonotonicMillis() + RECORD_TIMEOUT_MILLIS)
                    .thenApply(
                        isRecorded -> {
                          if (!isRecorded) {
                            throw createError(SqlState.CANNOT_CONNECT_NOW);
                          }
                          return result;
                        }));
  }

  /** Returns whether too few log servers answer, or they have failed to save the last position. */
  boolean isLogMissing() {
    return hasSaveFailed || membership.getLogConnections().size() < getRequiredCount();
  }

  void abandonLog() {
    isLogAbandoned = true;
  }

  /** Requires witnesses again once log servers that serve their data have saved a position. */
  void checkLogReturn() {
    if ((!isLogAbandoned && !hasSaveFailed) || loop.getMonotonicMillis() < nextReturnCheckMillis) {
      return;
    }
    nextReturnCheckMillis = loop.getMonotonicMillis() + SAVE_TIMEOUT_MILLIS;
    if (membership.getLogConnections().keySet().stream()
            .filter(nodeId -> !membership.isRecovering(nodeId))
            .count()
        >= getRequiredCount()) {
      var _ = savePosition().thenAccept(isSaved -> isLogAbandoned &= !isSaved);
    }
  }

  /** A restarted single coordinator hears a majority of the servers; see {@link StorageCheck}. */
  private int getRequiredCount() {
    int serverCount = state.getNodes().getLogLayout().listServers().size();
    return group.getMembers().size() > 1 ? Math.min(serverCount, 1) : (serverCount + 1) / 2;
  }

  /** Precedes the proposal, so that a change that cannot be acknowledged is not applied either. */
  private CompletableFuture<?> awaitWitnesses(long requestId) {
    if (!isLogMissing()) {
      return CompletableFuture.completedFuture(true);
    }
    return recordPositionUntil(loop.getMonotonicMillis() + WITNESS_TIMEOUT_MILLIS)
        .thenCompose(
            isRecorded ->
                isRecorded
                    ? CompletableFuture.completedFuture(true)
                    : group.confirmLeadership(term).thenApply(_ -> refuseRequest(requestId)));
  }

  /** An earlier attempt of the request may have been applied, and then the frontend repeats it. */
  private boolean refuseRequest(long requestId) {
    throw createError(
        state.findResponse(requestId) != null || proposedRequestIds.contains(requestId)
            ? SqlState.CANNOT_CONNECT_NOW
            : SqlState.LOG_UNAVAILABLE);
  }

  private TermflowException createError(SqlState sqlState) {
    return new TermflowException(
        sqlState,
        "a catalog change needs "
            + getRequiredCount()
            + " of the log servers to store its position, and too few have answered; start them, or if they are lost, run "
            + OperatorRequest.ABANDON_LOG.formatCommand(config)
            + " on the machine of coordinator "
            + config.nodeId());
  }

  private CompletableFuture<Boolean> recordPositionUntil(long deadlineMillis) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    attemptRecord(deadlineMillis, result);
    return result;
  }

  private void attemptRecord(long deadlineMillis, CompletableFuture<Boolean> result) {
    if (getRequiredCount() == 0) {
      result.complete(true);
      return;
    }
    loop.observe(
        savePosition()
            .thenCompose(
                isSaved ->
                    isSaved || isLogAbandoned
                        ? CompletableFuture.completedFuture(true)
                        : awaitMembers()),
        isRecorded -> {
          if (isRecorded || loop.getMonotonicMillis() >= deadlineMillis) {
            result.complete(isRecorded);
          } else {
            attemptRecord(deadlineMillis, result);
          }
        },
        result::completeExceptionally);
  }

  /** Completes with false after {@link #RETRY_DELAY_MILLIS}. */
  private CompletableFuture<Boolean> awaitMembers() {
    CompletableFuture<Boolean> result = loop.createDelay(RETRY_DELAY_MILLIS).thenApply(_ -> false);
    if (group.getMembers().size() > 1) {
      var _ =
          group.awaitAllMembers(group.getAppliedPosition()).thenRun(() -> result.complete(true));
    }
    return result;
  }

  /**
   * Completes when a majority of the responsive log servers has synced the current position, or all
   * have answered or timed out. The result is whether {@link #getRequiredCount} have synced it.
   */
  private CompletableFuture<Boolean> savePosition() {
    var request = new SaveCoordinatorPosition(state.getLeaders().getPosition(term));
    Collection<Connection> connections = membership.getLogConnections().values();
    int requiredCount = getRequiredCount();
    if (connections.size() < requiredCount) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    AtomicInteger savedCount = new AtomicInteger();
    Runnable saveListener =
        () -> {
          if (savedCount.incrementAndGet() >= Math.max(requiredCount, connections.size() / 2 + 1)) {
            result.complete(true);
          }
        };
    var _ =
        CompletableFuture.allOf(
                connections.stream()
                    .map(
                        connection ->
                            connection.call(request, SAVE_TIMEOUT_MILLIS).thenRun(saveListener))
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> result.complete(savedCount.get() >= requiredCount));
    return result.whenComplete((isSaved, _) -> hasSaveFailed = !isSaved);
  }
}
