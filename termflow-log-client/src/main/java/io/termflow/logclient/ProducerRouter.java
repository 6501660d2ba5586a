package io.termflow.logclient;

import io.termflow.protocol.message.LogMessage.Continuation;
import io.termflow.protocol.message.LogMessage.MoveProducer;
import io.termflow.protocol.message.LogMessage.ProducerHandover;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which partitions own the named producers, and moves a producer whose home partition has
 * changed with its table's number of partitions. The servers redirect a write that follows outdated
 * knowledge, so that costs only time.
 */
final class ProducerRouter {
  private static final int MAX_REMEMBERED_COUNT = 1 << 14;

  /** A change of leader delays the views' commits only briefly. */
  private static final long FIRST_RETRY_DELAY_MILLIS = 250;

  /** An attempt to move delays its write by a second if a view is behind. */
  private static final long MAX_RETRY_DELAY_MILLIS = 30_000;

  private static final int BACKOFF_FACTOR = 4;

  private record Key(long tableId, String producer) {}

  private final EventLoop loop;
  private final GroupRouter router;
  private final LinkedHashMap<Key, ProducerHandover> handovers =
      new LinkedHashMap<>(16, 0.75f, true);
  private final Set<Long> postponedTableIds = new HashSet<>();
  private final Map<Long, Long> retryDelayMillisByTable = new HashMap<>();

  ProducerRouter(EventLoop loop, GroupRouter router) {
    this.loop = loop;
    this.router = router;
  }

  /** Returns the last known owner of the producer. */
  int getPartition(Relation.Table table, WriteId writeId) {
    ProducerHandover handover = getHandover(table, writeId);
    return handover == null ? getInitialPartition(table, writeId) : handover.owner().partition();
  }

  @Nullable ProducerHandover getHandover(Relation.Table table, WriteId writeId) {
    return handovers.get(new Key(table.id(), writeId.producer()));
  }

  void recordHandover(Relation.Table table, WriteId writeId, ProducerHandover handover) {
    ProducerHandover known = getHandover(table, writeId);
    if (known == null || known.owner().moveCount() < handover.owner().moveCount()) {
      handovers.put(new Key(table.id(), writeId.producer()), handover);
    }
    if (handovers.size() > MAX_REMEMBERED_COUNT) {
      handovers.pollFirstEntry();
    }
  }

  /** Moves the producer first, if its next write should go to another partition. */
  CompletableFuture<?> prepareWrite(Relation.Table table, WriteId writeId) {
    int partition = getPartition(table, writeId);
    int target = Math.floorMod(writeId.getProducerHash(), table.getWritablePartitionCount());
    if (target == partition
        || writeId.continuation() != null
        || !table.isResized()
        || postponedTableIds.contains(table.id())) {
      return CompletableFuture.completedFuture(Message.DONE);
    }

    var request =
        new MoveProducer(
            table.id(), writeId.producer(), partition, getHandover(table, writeId), target);
    return router
        .routeOperation(
            current -> router.queryLeader(current.getGroup(table.id(), partition), request))
        .thenAccept(
            location -> {
              if (!location.isPostponed()) {
                retryDelayMillisByTable.remove(table.id());
              } else if (postponedTableIds.add(table.id())) {
                loop.schedule(
                    retryDelayMillisByTable.merge(
                        table.id(),
                        FIRST_RETRY_DELAY_MILLIS,
                        (delayMillis, _) ->
                            Math.min(BACKOFF_FACTOR * delayMillis, MAX_RETRY_DELAY_MILLIS)),
                    () -> postponedTableIds.remove(table.id()));
              }
              ProducerHandover handover = location.handover();
              if (handover != null) {
                recordHandover(table, writeId, handover);
              }
            });
  }

  private static int getInitialPartition(Relation.Table table, WriteId writeId) {
    Continuation continuation = writeId.continuation();
    return continuation != null
        ? continuation.partition()
        : Math.floorMod(writeId.getProducerHash(), table.getInitialPartitionCount());
  }
}
