package io.termflow.connector.kafka;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.ConnectorContext;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.formats.ChangeDecoder;
import io.termflow.formats.RecordDecoder;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/**
 * Earlier releases stored a position without its leader epoch, and start offsets without their
 * topic's id. This reports such an offset if the records before it may not be those that the table
 * has read or excluded.
 */
final class LegacyPositionCheck {
  private static final long TIMEOUT_NANOS = 5_000_000_000L;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /** The last offset before a position can be a transaction's marker. */
  private static final int CHECKED_OFFSET_COUNT = 2;

  private final ConnectorContext cluster;
  private final Relation.Table table;
  private final KafkaSource source;
  private final KafkaConnection connection;
  private final StoredRows storedRows;

  LegacyPositionCheck(ConnectorContext cluster, Relation.Table table, KafkaConnection connection) {
    this.cluster = cluster;
    this.table = table;
    this.connection = connection;
    source = requireNonNull(table.kafka());
    storedRows = new StoredRows(cluster, table);
  }

  /** {@code producers} are those of the whole table. */
  void checkPositions(List<PartitionWriter> writers, Collection<ProducerPosition> producers) {
    // An earlier release's position names its topic. Another reader's new one proves nothing.
    boolean hasPositions =
        producers.stream()
            .anyMatch(
                producer ->
                    producer.producer().startsWith(PartitionWriter.ROW_PRODUCER_PREFIX)
                        && producer.kafkaPosition() == null);
    Long requestedOffset = source.start() == null ? null : source.start().offset();
    Map<TopicPartition, PartitionWriter> checked = new HashMap<>();
    Map<TopicPartition, Long> unreadOffsets = new HashMap<>();
    for (PartitionWriter writer : writers) {
      Long offset = writer.getReadOffset();
      boolean hasLegacyStart =
          source.topicId() == null
              && !hasPositions
              && !writer.hasStoredPosition()
              && !offset.equals(requestedOffset);
      if (offset > 0 && (writer.hasLegacyPosition() || hasLegacyStart)) {
        var partition = new TopicPartition(source.topic(), writer.partition);
        checked.put(partition, writer);
        unreadOffsets.put(partition, offset);
      }
    }
    if (checked.isEmpty()) {
      return;
    }
    var records = readPrecedingRecords(unreadOffsets);
    checked.forEach(
        (partition, writer) -> {
          var record = records.get(partition);
          if (unreadOffsets.containsKey(partition)
              || (record != null && !(writer.hasLegacyPosition() && isStored(writer, record)))) {
            writer.storePositionError(createError(writer));
          }
        });
  }

  private KafkaError createError(PartitionWriter writer) {
    long offset = writer.getReadOffset();
    return new KafkaError(
        KafkaError.Kind.UNVERIFIED,
        writer.partition,
        0L,
        offset,
        "an earlier release stored offset "
            + offset
            + (writer.hasLegacyPosition()
                ? " without a leader epoch, and the record before it was not found in the table; if the broker has lost records and reused their offsets, the table lacks the new ones before that offset"
                : " as the table's start without a topic id; if the topic is a mirror or was created again, the table lacks its records before that offset"),
        null,
        cluster.getWallMicros());
  }

  /** Removes each partition from {@code offsets} whose broker answers before the timeout. */
  private Map<TopicPartition, ConsumerRecord<ByteBuffer, ByteBuffer>> readPrecedingRecords(
      Map<TopicPartition, Long> offsets) {
    Map<TopicPartition, ConsumerRecord<ByteBuffer, ByteBuffer>> records = new HashMap<>();
    Consumer<ByteBuffer, ByteBuffer> consumer = connection.createLookupConsumer();
    try {
      consumer.assign(offsets.keySet());
      offsets.forEach(
          (partition, offset) ->
              consumer.seek(partition, Math.max(0, offset - CHECKED_OFFSET_COUNT)));
      long startNanos = System.nanoTime();
      while (!offsets.isEmpty() && System.nanoTime() - startNanos < TIMEOUT_NANOS) {
        Map<TopicPartition, Long> nextOffsets = new HashMap<>();
        try {
          var polled = consumer.poll(POLL_TIMEOUT);
          for (var record : polled) {
            var partition = new TopicPartition(record.topic(), record.partition());
            if (record.offset() < offsets.getOrDefault(partition, 0L)) {
              records.put(partition, record);
            }
          }
          polled
              .nextOffsets()
              .forEach((partition, next) -> nextOffsets.put(partition, next.offset()));
        } catch (OffsetOutOfRangeException failure) {
          // The session reports a position that is out of range itself.
          failure
              .offsetOutOfRangePartitions()
              .forEach((partition, offset) -> nextOffsets.put(partition, offset + 1));
          nextOffsets.forEach(consumer::seek);
        }
        nextOffsets.forEach(
            (partition, nextOffset) -> {
              if (nextOffset >= offsets.getOrDefault(partition, 0L)) {
                offsets.remove(partition);
                consumer.pause(List.of(partition));
              }
            });
      }
      return records;
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  /** A record of the partition's first leader epoch cannot have replaced a lost one. */
  private boolean isStored(PartitionWriter writer, ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    if (record.leaderEpoch().orElse(ReadPosition.NO_EPOCH) == 0) {
      return true;
    }
    var rows = new RecordDecoder(table, source);
    rows.beginBatch(1);
    Mutation change;
    try {
      change =
          new ChangeDecoder(
                  table, rows, connection.createJsonConverter(table, new SchemaTimeout(Map::of)))
              .appendRecord(record.key(), record.value(), _ -> false, () -> null);
    } catch (TermflowException _) {
      return writer.getErrorEndOffset() == record.offset() + 1;
    }
    if (!(change instanceof MergeRows merge)) {
      return false;
    }
    List<Value> row = rows.finishBatch().getRow(0);
    List<Integer> columns =
        table.listVisiblePositions().stream()
            .filter(column -> table.columns().get(column).missingValue() == null)
            .filter(column -> !merge.keptColumns().contains(column))
            .toList();
    if (table.primaryKey().isEmpty()) {
      return storedRows.hasRecentRow(record.partition() % table.partitionCount(), row, columns);
    }
    List<Value> stored =
        storedRows.findCurrentRow(table.primaryKey().stream().map(row::get).toList());
    return merge.equals(MergeRows.DELETE)
        ? stored == null
        : stored != null
            && columns.stream().allMatch(column -> stored.get(column).equals(row.get(column)));
  }
}
