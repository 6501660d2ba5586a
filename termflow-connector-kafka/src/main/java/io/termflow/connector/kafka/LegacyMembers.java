package io.termflow.connector.kafka;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.formats.DebeziumChangeDecoder;
import io.termflow.formats.MemberHistory;
import io.termflow.formats.RecordDecoder;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Releases up to 9ed61b1f stored no {@link MemberHistory}. This derives it from the last rows that
 * such a release has read from a Debezium topic, as far as the topic still has them.
 */
final class LegacyMembers {
  /** Deletions have no new row, so the search passes this many of them. */
  private static final int MAX_RECORD_COUNT = 32;

  private LegacyMembers() {}

  /** Returns the positions of an earlier release by partition; none if it has a history. */
  static Map<Integer, Long> listEndOffsets(
      KafkaSource source, MemberHistory history, Map<String, ProducerPosition> producers) {
    Map<Integer, Long> endOffsets = new HashMap<>();
    if (source.isDebezium() && !history.hasMembers()) {
      producers.forEach(
          (name, producer) -> {
            if (name.startsWith(PartitionWriter.ROW_PRODUCER_PREFIX)) {
              var position = new ReadPosition(producer, 0);
              if (position.untracked != null) {
                int partition = Integer.parseInt(name.substring(name.lastIndexOf('/') + 1));
                endOffsets.merge(partition, position.offset, Math::max);
              }
            }
          });
    }
    return endOffsets;
  }

  /** {@code endOffsets} has the position of each partition. Throws if a broker does not answer. */
  static MemberHistory.Snapshot readMembers(
      Relation.Table stored, KafkaConnection connection, Map<Integer, Long> endOffsets) {
    KafkaSource source = LegacyPositionCheck.removeValueChecks(requireNonNull(stored.kafka()));
    Relation.Table table = stored.withKafka(source);
    var merged = new MemberHistory(table);
    Consumer<ByteBuffer, ByteBuffer> consumer = connection.createLookupConsumer();
    try {
      int partitionCount = consumer.partitionsFor(source.topic(), RecordLookup.TIMEOUT).size();
      endOffsets.forEach(
          (index, endOffset) -> {
            if (index >= partitionCount) {
              return;
            }
            var lookup =
                RecordLookup.assignPartition(consumer, new TopicPartition(source.topic(), index));
            merged.addSnapshot(
                readLastRow(
                    table, connection, lookup, Math.min(endOffset, lookup.fetchEndOffset())));
          });
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
    merged.assumeValues();
    return merged.getSnapshot();
  }

  private static MemberHistory.Snapshot readLastRow(
      Relation.Table table, KafkaConnection connection, RecordLookup lookup, long endOffset) {
    var history = new MemberHistory(table);
    var rows = new RecordDecoder(table, requireNonNull(table.kafka()), history);
    var decoder =
        new DebeziumChangeDecoder(table, rows, connection.createJsonConverter(table, history));
    long offset = endOffset;
    for (int count = 0;
        count < MAX_RECORD_COUNT && offset > lookup.firstOffset() && !history.hasMembers();
        count++) {
      var record = lookup.findRecordBefore(offset, /* skipsTombstones= */ true);
      if (record == null) {
        break;
      }
      offset = record.offset();
      rows.beginBatch(1);
      try {
        decoder.appendRecord(offset, record.key(), record.value());
      } catch (TermflowException _) {
        // The earlier release has skipped this record.
      }
    }
    return history.getSnapshot();
  }
}
