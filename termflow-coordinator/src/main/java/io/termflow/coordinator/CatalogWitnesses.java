package io.termflow.coordinator;

import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.MembershipMessage.SaveCoordinatorPosition;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Delays the acknowledgement of a catalog change until log servers have synced its position, or
 * every member of a replicated group has synced its entry. An older copy of one coordinator's
 * directory then cannot hide the change.
 */
final class CatalogWitnesses {
  /** The witnesses of a single coordinator while no log server answers. */
  static final List<Role> SUBSTITUTE_ROLES = List.of(Role.WORKER, Role.FRONTEND);

  private static final long SAVE_TIMEOUT_MILLIS = 2000;
  private static final long RETRY_DELAY_MILLIS = 50;
  private static final long RECORD_TIMEOUT_MILLIS = 5000;

  private final EventLoop loop;
  private final ClusterState state;
  private final ConsensusGroup group;
  private final Membership membership;
  private final long term;

  /** The last entry that may require a witness, and the last one that has got one in this term. */
  private long requiredIndex;

  private long recordedIndex;

  CatalogWitnesses(
      EventLoop loop, ClusterState state, ConsensusGroup group, Membership membership, long term) {
    this.loop = loop;
    this.state = state;
    this.group = group;
    this.membership = membership;
    this.term = term;
    requiredIndex = state.getLeaders().getLastIndex();
  }

  /**
   * Returns false for the changes that must work while the log is lost or full, and whose loss
   * removes no data. Call it before {@code change} is applied.
   */
  boolean requiresWitness(CatalogChange change) {
    return !state.getNodes().getLogLayout().listServers().isEmpty()
        && switch (change) {
          case CatalogMessage.DropRelations _,
              CatalogMessage.ResetView _,
              CatalogMessage.SetDraining _,
              CatalogMessage.Rebalance _ ->
              false;
          case CatalogMessage.PublishDefinitions publication -> !publication.hasOnlyDrops();
          case CatalogMessage.PublishTables block ->
              !block.tables().isEmpty() || !block.comments().isEmpty();
          // If the current retention has no witness, an older copy can have a shorter one.
          case CatalogMessage.SetRetention retention ->
              recordedIndex < requiredIndex || !shortensRetention(retention);
          default -> true;
        };
  }

  private boolean shortensRetention(CatalogMessage.SetRetention change) {
    return state.getCatalog().listTables().stream()
        .filter(table -> table.id() == change.tableId())
        .mapToLong(Relation.Table::retentionMillis)
        .anyMatch(
            millis ->
                change.retentionMillis() >= 0
                    && (millis < 0 || change.retentionMillis() <= millis));
  }

  /** Precedes the proposal, so that a change that cannot be acknowledged is not applied either. */
  CompletableFuture<Done> awaitWitness(boolean isRequired) {
    return isRequired && membership.listConnections(Role.LOG).isEmpty()
        ? recordPosition(true)
        : CompletableFuture.completedFuture(Message.DONE);
  }

  /** Without a witness, it fails with a retryable error only if {@code isRequired}. */
  CompletableFuture<Done> recordPosition(boolean isRequired) {
    if (!isRequired) {
      return savePosition(Role.LOG)
          .thenCompose(
              isSaved ->
                  isSaved || group.getMembers().size() != 1
                      ? CompletableFuture.completedFuture(Message.DONE)
                      : CompletableFuture.allOf(
                              SUBSTITUTE_ROLES.stream()
                                  .map(this::savePosition)
                                  .toArray(CompletableFuture<?>[]::new))
                          .thenApply(_ -> Message.DONE));
    }
    long index = state.getLeaders().getLastIndex();
    requiredIndex = index;
    return recordPositionUntil(loop.getMonotonicMillis() + RECORD_TIMEOUT_MILLIS)
        .thenApply(
            done -> {
              recordedIndex = Math.max(recordedIndex, index);
              return done;
            });
  }

  private CompletableFuture<Done> recordPositionUntil(long deadlineMillis) {
    return savePosition(Role.LOG)
        .thenCompose(isSaved -> isSaved ? CompletableFuture.completedFuture(true) : awaitMembers())
        .thenCompose(
            isRecorded -> {
              if (isRecorded) {
                return CompletableFuture.completedFuture(Message.DONE);
              } else if (loop.getMonotonicMillis() < deadlineMillis) {
                return recordPositionUntil(deadlineMillis);
              }
              throw new TermflowException(
                  SqlState.CANNOT_CONNECT_NOW,
                  "a catalog change needs a log server that stores its position, and none has answered");
            });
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
   * Completes when a majority of the responsive nodes with {@code role} has synced the current
   * position, or all have answered or timed out. The result is whether any has synced it.
   */
  private CompletableFuture<Boolean> savePosition(Role role) {
    var request = new SaveCoordinatorPosition(state.getLeaders().getPosition(term));
    List<Connection> connections = membership.listConnections(role);
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    AtomicInteger savedCount = new AtomicInteger();
    Runnable saveListener =
        () -> {
          if (2 * savedCount.incrementAndGet() > connections.size()) {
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
            .whenComplete((_, _) -> result.complete(savedCount.get() > 0));
    return result;
  }
}
