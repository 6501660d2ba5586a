package io.termflow.log.client;

import io.termflow.protocol.message.LogMessage.Continuation;
import io.termflow.protocol.message.LogMessage.GetLogProgress;
import io.termflow.protocol.message.LogMessage.MoveProducer;
import io.termflow.protocol.message.LogMessage.ProducerHandover;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.MembershipMessage.LogServers;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.EventLoop;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which partitions own the named producers, and moves a producer whose group stays much
 * slower than another. It later returns to its home partition, which keeps the partitions balanced.
 * The servers redirect a write that follows outdated knowledge, so that costs only time.
 */
final class ProducerRouter {
  private static final int MAX_REMEMBERED_COUNT = 1 << 14;

  /** A shorter delay, such as an election, would end before a move has any effect. */
  private static final long MIN_SLOW_MILLIS = 500;

  private static final long MIN_MOVE_INTERVAL_MILLIS = 2_000;
  private static final long RETURN_DELAY_MILLIS = 10_000;
  private static final long PROBE_DURATION_MILLIS = 10_000;

  /** A move cannot be undone without its target group, which must have answered this recently. */
  private static final long MAX_RESPONSE_AGE_MILLIS = 2_000;

  /** The assumed latency of a group that answers, but to which this client is not writing. */
  private static final long UNMEASURED_LATENCY_MILLIS = 100;

  private static final long UNAVAILABLE_LATENCY_MILLIS = Integer.MAX_VALUE;

  private record Key(long tableId, String producer) {}

  private record Location(ProducerHandover handover, long learnedMillis) {}

  private static final class GroupHealth {
    boolean isProbing;
    long probeDeadlineMillis;
    long probeResponseMillis = Long.MIN_VALUE;
    final Map<Long, Long> slowSinceMillisByTable = new HashMap<>();
  }

  private final EventLoop loop;
  private final GroupRouter router;
  private final PartitionSelector selector;
  private final LinkedHashMap<Key, Location> locations = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Integer, GroupHealth> healthByGroup = new HashMap<>();

  ProducerRouter(EventLoop loop, GroupRouter router, PartitionSelector selector) {
    this.loop = loop;
    this.router = router;
    this.selector = selector;
  }

  /** Returns the last known owner of the producer. */
  int getPartition(Relation.Table table, WriteId writeId) {
    ProducerHandover handover = getHandover(table, writeId);
    return handover == null ? getInitialPartition(table, writeId) : handover.owner().partition();
  }

  @Nullable ProducerHandover getHandover(Relation.Table table, WriteId writeId) {
    Location location = locations.get(new Key(table.id(), writeId.producer()));
    return location == null ? null : location.handover();
  }

  void recordHandover(Relation.Table table, WriteId writeId, ProducerHandover handover) {
    ProducerHandover known = getHandover(table, writeId);
    if (known == null || known.owner().moveCount() < handover.owner().moveCount()) {
      locations.put(
          new Key(table.id(), writeId.producer()),
          new Location(handover, loop.getMonotonicMillis()));
    }
    if (locations.size() > MAX_REMEMBERED_COUNT) {
      locations.pollFirstEntry();
    }
  }

  /** Moves the producer first, if its next write should go to another partition. */
  CompletableFuture<?> prepareWrite(LogServers layout, Relation.Table table, WriteId writeId) {
    int partition = getPartition(table, writeId);
    int target =
        writeId.continuation() == null
            ? selectTarget(layout, table, writeId, partition)
            : partition;
    if (target == partition) {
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
        : Math.floorMod(writeId.producer().hashCode(), table.getInitialPartitionCount());
  }

  private int selectTarget(
      LogServers layout, Relation.Table table, WriteId writeId, int partition) {
    long nowMillis = loop.getMonotonicMillis();
    Location location = locations.get(new Key(table.id(), writeId.producer()));
    long stayMillis = location == null ? Long.MAX_VALUE : nowMillis - location.learnedMillis();
    int group = layout.getGroup(table.id(), partition);
    long currentMillis = selector.getWindow(group).estimateLatencyMillis();
    int home = Math.floorMod(writeId.producer().hashCode(), table.getWritablePartitionCount());
    if (partition >= table.getWritablePartitionCount()
        || (partition != home
            && stayMillis >= RETURN_DELAY_MILLIS
            && canReturn(layout.getGroup(table.id(), home), currentMillis))) {
      return home;
    }
    Map<Long, Long> slowSinceMillis = getHealth(group).slowSinceMillisByTable;
    if (PartitionSelector.isSlow(currentMillis, 0)) {
      long[] latencyMillis = new long[table.getWritablePartitionCount()];
      Arrays.setAll(
          latencyMillis,
          index -> {
            int candidate = layout.getGroup(table.id(), index);
            return candidate == group ? currentMillis : estimateLatencyMillis(candidate);
          });
      if (PartitionSelector.isSlow(
          currentMillis, Arrays.stream(latencyMillis).min().orElseThrow())) {
        long slowMillis = nowMillis - slowSinceMillis.computeIfAbsent(table.id(), _ -> nowMillis);
        return slowMillis >= MIN_SLOW_MILLIS && stayMillis >= MIN_MOVE_INTERVAL_MILLIS
            ? selector.selectPartition(table, latencyMillis)
            : partition;
      }
    }
    slowSinceMillis.remove(table.id());
    return partition;
  }

  private boolean canReturn(int homeGroup, long currentMillis) {
    return estimateLatencyMillis(homeGroup) < UNAVAILABLE_LATENCY_MILLIS
        && !PartitionSelector.isSlow(
            selector.getWindow(homeGroup).estimateLatencyMillis(), currentMillis);
  }

  /** Probes a group without recent writes in the background, for a later call. */
  private long estimateLatencyMillis(int group) {
    long nowMillis = loop.getMonotonicMillis();
    WriteWindow window = selector.getWindow(group);
    if (window.getLastResponseMillis() >= nowMillis - MAX_RESPONSE_AGE_MILLIS) {
      return window.estimateLatencyMillis();
    }
    GroupHealth health = getHealth(group);
    health.probeDeadlineMillis = nowMillis + PROBE_DURATION_MILLIS;
    if (!health.isProbing) {
      probeGroup(group);
    }
    return health.probeResponseMillis >= nowMillis - MAX_RESPONSE_AGE_MILLIS
        ? Math.max(UNMEASURED_LATENCY_MILLIS, window.estimateLatencyMillis())
        : UNAVAILABLE_LATENCY_MILLIS;
  }

  private void probeGroup(int group) {
    GroupHealth health = getHealth(group);
    health.isProbing = loop.getMonotonicMillis() < health.probeDeadlineMillis;
    if (health.isProbing) {
      var _ =
          router
              .queryLeader(group, new GetLogProgress())
              .thenRun(() -> health.probeResponseMillis = loop.getMonotonicMillis())
              .whenComplete(
                  (_, _) -> loop.schedule(MAX_RESPONSE_AGE_MILLIS / 2, () -> probeGroup(group)));
    }
  }

  private GroupHealth getHealth(int group) {
    return healthByGroup.computeIfAbsent(group, _ -> new GroupHealth());
  }
}
