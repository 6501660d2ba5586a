package io.termflow.log.leader;

import io.termflow.log.limits.LogLimits;
import io.termflow.log.state.LogState;
import io.termflow.log.storage.PartitionId;
import io.termflow.protocol.message.LogMessage.FetchPartitions;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Waits until no follower can report an end of a partition that precedes an applied write. */
final class FollowerProgress {
  private static final long POLL_MILLIS = 20;

  private record Watermark(long endOffset, CompletableFuture<Message> reached) {}

  private final EventLoop loop;
  private final LogState state;
  private final BlockReplicator replicator;
  private final Map<PartitionId, Watermark> watermarks = new HashMap<>();

  FollowerProgress(EventLoop loop, LogState state, BlockReplicator replicator) {
    this.loop = loop;
    this.state = state;
    this.replicator = replicator;
  }

  /**
   * Completes when every follower has applied {@code endOffset}, or when the read leases that
   * precede it have expired. One wait covers all rows that the partition has at its start.
   */
  CompletableFuture<?> awaitOffset(PartitionId partition, long endOffset) {
    Watermark known = watermarks.get(partition);
    if (known != null && known.endOffset() >= endOffset) {
      return known.reached();
    }
    var watermark =
        new Watermark(state.getBounds(partition).endOffset(), new CompletableFuture<>());
    watermarks.put(partition, watermark);
    loop.schedule(LogLimits.READ_LEASE_MILLIS, () -> watermark.reached().complete(Message.DONE));
    pollFollowers(partition, watermark);
    return watermark.reached();
  }

  private void pollFollowers(PartitionId partition, Watermark watermark) {
    if (watermark.reached().isDone()) {
      return;
    }
    var read =
        new PartitionRead(
            partition.tableId(), partition.partition(), PartitionRead.END, -1, List.of());
    CompletableFuture<Boolean> areAllCurrent = CompletableFuture.completedFuture(true);
    for (var response :
        replicator.callPeers(new FetchPartitions(List.of(read)), LogLimits.READ_LEASE_MILLIS)) {
      areAllCurrent =
          areAllCurrent.thenCombine(
              response.handle(
                  (fetched, failure) ->
                      failure == null
                          && fetched.partitions().getFirst().endOffset() >= watermark.endOffset()),
              Boolean::logicalAnd);
    }
    var _ =
        areAllCurrent.thenAccept(
            isReached -> {
              if (isReached) {
                watermark.reached().complete(Message.DONE);
              } else {
                loop.schedule(POLL_MILLIS, () -> pollFollowers(partition, watermark));
              }
            });
  }
}
