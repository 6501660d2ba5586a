package io.termflow.connector.kafka;

import io.termflow.connector.ConnectorContext;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds which tombstones an upsert table no longer needs. A tombstone suppresses the older records
 * of its key in other partitions, so the table keeps it until every partition is stored up to the
 * end offset that it had after the tombstone was read.
 */
final class TombstoneExpiry {
  private static final long CHECK_INTERVAL_MILLIS = 60_000;

  /** A producer can still be retrying an older record. Its default timeout is 2 minutes. */
  private static final long PRODUCER_DELAY_MILLIS = 300_000;

  private final ConnectorContext cluster;
  private final Relation.Table table;
  private final Admin admin;

  /** The topic's end offsets at {@code endOffsetMillis}, or none. */
  private Map<TopicPartition, ListOffsetsResultInfo> endOffsets = Map.of();

  private long endOffsetMillis;
  private long nextCheckMillis;
  private long expiryMillis;

  TombstoneExpiry(ConnectorContext cluster, Relation.Table table, Admin admin) {
    this.cluster = cluster;
    this.table = table;
    this.admin = admin;
    nextCheckMillis = cluster.getWallMicros() / 1000 + CHECK_INTERVAL_MILLIS;
  }

  /** Returns the time before which the stored tombstones are expired. */
  long getExpiryMillis() {
    return expiryMillis;
  }

  /** {@code topicId} is the one under which the positions of {@code topic} are stored. */
  void checkPartitions(TopicDescription topic, String topicId) {
    long nowMillis = cluster.getWallMicros() / 1000;
    if (nowMillis < nextCheckMillis) {
      return;
    }
    nextCheckMillis = nowMillis + CHECK_INTERVAL_MILLIS;
    if (!endOffsets.isEmpty()) {
      if (!areEndOffsetsStored(topicId)) {
        return;
      }
      expiryMillis = endOffsetMillis - PRODUCER_DELAY_MILLIS;
    }
    List<TopicPartition> partitions =
        topic.partitions().stream()
            .map(info -> new TopicPartition(topic.name(), info.partition()))
            .toList();
    Map<TopicPartition, ListOffsetsResultInfo> ends = StartOffsets.findEnds(admin, partitions);
    endOffsets = ends.size() == partitions.size() ? ends : Map.of();
    endOffsetMillis = nowMillis;
  }

  private boolean areEndOffsetsStored(String topicId) {
    Map<String, ProducerPosition> producers = PartitionWriter.listProducers(cluster, table);
    return endOffsets.entrySet().stream()
        .allMatch(
            end -> {
              String producer =
                  PartitionWriter.ROW_PRODUCER_PREFIX + topicId + "/" + end.getKey().partition();
              return new ReadPosition(producers.get(producer), 0).offset >= end.getValue().offset();
            });
  }
}
