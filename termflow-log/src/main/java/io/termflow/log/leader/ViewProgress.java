package io.termflow.log.leader;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.log.storage.PartitionId;
import io.termflow.protocol.message.CatalogMessage.GetRetention;
import io.termflow.protocol.message.CatalogMessage.Retention;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Waits for the views of a table to commit a write. All waiters share their requests. */
final class ViewProgress {
  private static final long TIMEOUT_MILLIS = 1_000;
  private static final long POLL_MILLIS = 20;

  private final EventLoop loop;
  private final CoordinatorClient coordinator;
  private final FollowerProgress followers;
  private @Nullable CompletableFuture<Retention> nextResponse;

  ViewProgress(EventLoop loop, CoordinatorClient coordinator, FollowerProgress followers) {
    this.followers = followers;
    this.loop = loop;
    this.coordinator = coordinator;
  }

  /**
   * Completes with false if a view still lacks {@code write} after about a second. A view that is
   * created after the last check finds it on every replica that serves reads.
   */
  CompletableFuture<Boolean> awaitCommit(long tableId, WriteResult write) {
    long deadlineMillis = loop.getMonotonicMillis() + TIMEOUT_MILLIS;
    return followers
        .awaitOffset(new PartitionId(tableId, write.partition()), write.endOffset())
        .thenCompose(_ -> awaitCommit(tableId, write, deadlineMillis))
        .exceptionally(_ -> false);
  }

  private CompletableFuture<Boolean> awaitCommit(
      long tableId, WriteResult write, long deadlineMillis) {
    return queryOffsets()
        .thenCompose(
            retention -> {
              boolean isCommitted =
                  retention.tables().stream()
                      .filter(table -> table.table().id() == tableId)
                      .allMatch(
                          table ->
                              table.committedOffsets()[write.partition()] >= write.endOffset());
              return isCommitted || loop.getMonotonicMillis() >= deadlineMillis
                  ? CompletableFuture.completedFuture(isCommitted)
                  : awaitCommit(tableId, write, deadlineMillis);
            });
  }

  /** The request is sent after this call, so its response includes every view created before. */
  private CompletableFuture<Retention> queryOffsets() {
    if (nextResponse == null) {
      nextResponse =
          loop.createDelay(POLL_MILLIS)
              .thenCompose(
                  _ -> {
                    nextResponse = null;
                    return coordinator.call(new GetRetention(), TIMEOUT_MILLIS);
                  });
    }
    return nextResponse;
  }
}
