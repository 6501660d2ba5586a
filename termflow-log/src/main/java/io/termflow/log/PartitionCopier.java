package io.termflow.log;

import io.termflow.log.leader.DiskSpace;
import io.termflow.log.storage.PartitionId;
import io.termflow.log.storage.SegmentStore;
import io.termflow.log.storage.SegmentStores;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.message.LogMessage.CopiedBlocks;
import io.termflow.protocol.message.LogMessage.CopyBlocks;
import io.termflow.protocol.message.LogMessage.StoredBlock;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.ReconfigurationMessage.CopyPartition;
import io.termflow.protocol.message.ReconfigurationMessage.PartitionCopied;
import io.termflow.protocol.message.ReconfigurationMessage.PartitionGeneration;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Copies a partition's rows from another group into the store of its next generation. Committed
 * rows never change, so the replicas do this independently, without an entry.
 */
final class PartitionCopier {
  private static final long STEP_MILLIS = 1_000;
  private static final long CALL_TIMEOUT_MILLIS = 5_000;
  private static final long RETRY_MILLIS = 5;

  private final EventLoop loop;
  private final SegmentStores stores;
  private final DiskSpace diskSpace;
  private final ConnectionPool connections;
  private final Map<PartitionId, CompletableFuture<?>> lastSteps = new HashMap<>();
  private final Map<PartitionId, Long> requestCounts = new HashMap<>();
  private int sourceIndex;

  PartitionCopier(EventLoop loop, SegmentStores stores, DiskSpace diskSpace) {
    this.loop = loop;
    this.stores = stores;
    this.diskSpace = diskSpace;
    connections = new ConnectionPool(loop, Connection.Handler.NONE);
  }

  /** The requests for one partition run in sequence, so that no block is transferred twice. */
  CompletableFuture<PartitionCopied> copyPartition(CopyPartition request) {
    var id = new PartitionId(request.moved().tableId(), request.moved().partition());
    requestCounts.merge(id, 1L, Long::sum);
    var step = new CopyStep(request, stores.getStore(id, request.moved().generation() + 1));
    CompletableFuture<PartitionCopied> result =
        lastSteps
            .getOrDefault(id, CompletableFuture.completedFuture(Message.DONE))
            .thenCompose(_ -> step.storeBlocks(new CopiedBlocks(0, List.of())));
    lastSteps.put(id, result);
    return result.whenComplete((_, _) -> lastSteps.remove(id, result));
  }

  long getRequestCount(PartitionId id) {
    return requestCounts.getOrDefault(id, 0L);
  }

  /** Returns whether no request runs, and none has followed the first {@code requestCount}. */
  boolean isIdleSince(PartitionId id, long requestCount) {
    return !lastSteps.containsKey(id) && getRequestCount(id) == requestCount;
  }

  private final class CopyStep {
    private final CopyPartition request;
    private final SegmentStore store;
    private final long deadlineMillis = loop.getMonotonicMillis() + STEP_MILLIS;

    CopyStep(CopyPartition request, SegmentStore store) {
      this.request = request;
      this.store = store;
    }

    CompletableFuture<PartitionCopied> storeBlocks(CopiedBlocks copied) {
      AtomicLong endOffset = new AtomicLong();
      return stores
          .submitChange(
              () -> {
                store.raiseFloor(copied.floorOffset());
                copied.blocks().forEach(store::appendBlock);
                endOffset.set(store.getEndOffset());
                store.syncFiles();
              })
          .thenCompose(_ -> requestBlocks(endOffset.get()));
    }

    private CompletableFuture<PartitionCopied> requestBlocks(long fromOffset) {
      boolean isComplete = fromOffset >= request.endOffset();
      if (isComplete || loop.getMonotonicMillis() >= deadlineMillis) {
        return CompletableFuture.completedFuture(new PartitionCopied(isComplete));
      }
      PartitionGeneration moved = request.moved();
      Connection connection =
          connections.getConnection(
              request.sources().get(Math.floorMod(sourceIndex, request.sources().size())));
      return connection
          .call(
              new CopyBlocks(moved.tableId(), moved.partition(), moved.generation(), fromOffset),
              CALL_TIMEOUT_MILLIS)
          .exceptionally(
              _ -> {
                connection.close();
                return new CopiedBlocks(0, List.of());
              })
          .thenCompose(
              copied -> {
                // The floor of a source that has released the partition would delete this copy.
                if (copied.floorOffset() == SegmentStore.DROPPED
                    || (copied.blocks().isEmpty() && copied.floorOffset() <= fromOffset)) {
                  sourceIndex++;
                  return loop.createDelay(RETRY_MILLIS).thenCompose(_ -> requestBlocks(fromOffset));
                }
                diskSpace.consumeBytes(
                    DiskSpace.Use.STATEMENT,
                    "the table with id " + moved.tableId(),
                    EncodedBatches.countBytes(
                        copied.blocks().stream().map(StoredBlock::rows).toList()));
                return storeBlocks(copied);
              });
    }
  }
}
