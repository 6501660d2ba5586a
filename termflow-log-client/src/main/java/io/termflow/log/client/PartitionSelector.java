package io.termflow.log.client;

import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.MembershipMessage.LogServers;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the partition of each write. Writes without an id rotate over the partitions, and skip
 * those of a group that is much slower than the table's fastest. Each group has its own window, so
 * a slow one delays no write to another.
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

  int selectPartition(Relation.Table table, @Nullable WriteId writeId, LogServers layout) {
    int partitionCount = table.partitionCount();
    if (writeId != null) {
      return writeId.continuation() != null
          ? writeId.continuation().partition()
          : Math.floorMod(writeId.producer().hashCode(), partitionCount);
    }
    Integer lastPartition = lastPartitions.get(table.id());
    int partition =
        lastPartition == null
            ? loop.getRandom().nextInt(partitionCount)
            : (lastPartition + 1) % partitionCount;
    long[] latencyMillis = new long[partitionCount];
    long minMillis = Long.MAX_VALUE;
    for (int index = 0; index < latencyMillis.length; index++) {
      latencyMillis[index] = getWindow(table, index, layout).estimateLatencyMillis();
      minMillis = Math.min(minMillis, latencyMillis[index]);
    }
    while (latencyMillis[partition]
        > SLOW_LATENCY_FACTOR * minMillis + SLOW_LATENCY_MARGIN_MILLIS) {
      partition = (partition + 1) % partitionCount;
    }
    lastPartitions.put(table.id(), partition);
    return partition;
  }

  WriteWindow getWindow(Relation.Table table, int partition, LogServers layout) {
    return windowsByGroup.computeIfAbsent(
        layout.getGroup(table.id(), partition), _ -> new WriteWindow(loop));
  }
}
