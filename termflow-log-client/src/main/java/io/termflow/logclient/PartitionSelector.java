package io.termflow.logclient;

import io.termflow.protocol.message.MembershipMessage.LogServers;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.EventLoop;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Chooses partitions for writes without an id. They rotate, and skip those of a group that is much
 * slower than the table's fastest. Each group has its own window, so a slow one delays no write to
 * another.
 */
final class PartitionSelector {
  private static final long SLOW_LATENCY_FACTOR = 3;
  private static final long SLOW_LATENCY_MARGIN_MILLIS = 30;

  private final EventLoop loop;
  private final Map<Integer, WriteWindow> windowsByGroup = new HashMap<>();
  private final Map<Long, Integer> lastPartitions = new HashMap<>();

  PartitionSelector(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns whether a group's latency is much higher than {@code referenceMillis}. */
  private static boolean isSlow(long latencyMillis, long referenceMillis) {
    return latencyMillis > SLOW_LATENCY_FACTOR * referenceMillis + SLOW_LATENCY_MARGIN_MILLIS;
  }

  int selectPartition(LogServers layout, Relation.Table table) {
    long[] latencyMillis = new long[table.getWritablePartitionCount()];
    Arrays.setAll(
        latencyMillis,
        partition -> getWindow(layout.getGroup(table.id(), partition)).estimateLatencyMillis());
    return selectPartition(table, latencyMillis);
  }

  /** Returns the next partition that is not slow. {@code latencyMillis} has one value for each. */
  private int selectPartition(Relation.Table table, long[] latencyMillis) {
    long minMillis = Arrays.stream(latencyMillis).min().orElseThrow();
    Integer lastPartition = lastPartitions.get(table.id());
    int partition =
        lastPartition == null
            ? loop.getRandom().nextInt(latencyMillis.length)
            : (lastPartition + 1) % latencyMillis.length;
    while (isSlow(latencyMillis[partition], minMillis)) {
      partition = (partition + 1) % latencyMillis.length;
    }
    lastPartitions.put(table.id(), partition);
    return partition;
  }

  WriteWindow getWindow(int group) {
    return windowsByGroup.computeIfAbsent(group, _ -> new WriteWindow(loop));
  }
}
