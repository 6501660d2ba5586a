package io.termflow.connector.kafka;

import io.termflow.connector.ConnectorContext;
import io.termflow.formats.MetadataColumns;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.RecordField;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Ends each partition's records of a poll before the first one that cannot be decoded yet, or that
 * follows a gap. The converter therefore only sees records that it can apply in order.
 */
final class PollFilter {
  /** With on_error = 'skip', a record waits for its schema until it is this old. */
  private static final long SCHEMA_WAIT_MILLIS = 15_000;

  /** The records to convert, and for some partitions the reason why they end early. */
  record FilteredPoll(
      ConsumerRecords<ByteBuffer, ByteBuffer> records, Map<TopicPartition, StopException> stops) {}

  private final ConnectorContext cluster;
  private final KafkaSource source;
  private final boolean decodesTombstoneKeys;
  private final boolean decodesKeys;
  private final CompactionCheck compactionCheck;
  private final StopTracker stopTracker;
  private final @Nullable SchemaRegistry registry;

  /** {@code registry} is null for a text format. */
  PollFilter(
      ConnectorContext cluster,
      Relation.Table table,
      CompactionCheck compactionCheck,
      StopTracker stopTracker,
      @Nullable SchemaRegistry registry) {
    this.cluster = cluster;
    this.compactionCheck = compactionCheck;
    this.stopTracker = stopTracker;
    this.registry = registry;
    source = Objects.requireNonNull(table.kafka());
    decodesKeys = MetadataColumns.needsDecoding(table.columns(), RecordField.Kind.KEY);
    // A bytea primary key takes any bytes, also those that resemble a schema id.
    decodesTombstoneKeys =
        table.primaryKey().stream()
            .anyMatch(column -> decodesKeys || table.columns().get(column).isMember());
  }

  FilteredPoll filterRecords(
      ConsumerRecords<ByteBuffer, ByteBuffer> polled,
      Map<TopicPartition, PartitionWriter> writers) {
    Map<TopicPartition, List<ConsumerRecord<ByteBuffer, ByteBuffer>>> passed = new HashMap<>();
    Map<TopicPartition, OffsetAndMetadata> nextOffsets = new HashMap<>(polled.nextOffsets());
    Map<TopicPartition, StopException> stops = new HashMap<>();
    if (registry != null) {
      registry.beginPoll();
    }
    polled
        .nextOffsets()
        .forEach(
            (partition, next) -> {
              PartitionWriter writer = Objects.requireNonNull(writers.get(partition));
              var records =
                  registry == null
                      ? polled.records(partition)
                      : polled.records(partition).stream().map(SchemaId::moveFromHeaders).toList();
              StopException stop = findStop(writer, records, next.offset());
              if (stop != null) {
                records =
                    records.stream().filter(record -> record.offset() < stop.firstOffset).toList();
                stops.put(partition, stop);
                nextOffsets.put(
                    partition, new OffsetAndMetadata(stop.firstOffset, next.leaderEpoch(), ""));
              }
              passed.put(partition, records);
              writer.polledOffset = stop == null ? next.offset() : stop.firstOffset;
            });
    return new FilteredPoll(new ConsumerRecords<>(passed, nextOffsets), stops);
  }

  private @Nullable StopException findStop(
      PartitionWriter writer,
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      long endOffset) {
    long nowMillis = cluster.getWallMicros() / 1000;
    StopException gap = compactionCheck.findGap(writer, records, endOffset, nowMillis);
    if (gap != null && source.skipsErrors()) {
      reportGaps(writer, gap, records, endOffset, nowMillis);
      gap = null;
    }
    if (registry != null) {
      for (var record : records) {
        if (gap != null && record.offset() >= gap.firstOffset) {
          break;
        }
        String problem = findMissingSchema(registry, record);
        if (problem != null && !canSkip(record, nowMillis)) {
          return new StopException(KafkaError.Kind.MALFORMED, record, problem).withRetry();
        }
      }
    }
    return gap;
  }

  /**
   * Adds one report for all gaps of the poll. A table with a key needs one per retention period.
   */
  private void reportGaps(
      PartitionWriter writer,
      StopException first,
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      long endOffset,
      long nowMillis) {
    long lastGapEnd = endOffset;
    for (int index = records.size() - 1;
        index >= 0 && records.get(index).offset() == lastGapEnd - 1;
        index--) {
      lastGapEnd--;
    }
    writer.addError(
        new KafkaError(
            first.kind,
            writer.partition,
            first.firstOffset,
            lastGapEnd,
            first.describeCause(),
            null,
            nowMillis * 1000));
    writer.position.caughtUpMillis = nowMillis;
  }

  private @Nullable String findMissingSchema(
      SchemaRegistry schemas, ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    String problem = schemas.findMissingSchema(record.value(), false, source.format());
    boolean needsKey =
        record.value() == null ? decodesTombstoneKeys : decodesKeys || source.isDebezium();
    return problem == null && needsKey
        ? schemas.findMissingSchema(record.key(), true, source.format())
        : problem;
  }

  /** A producer registers a schema before it sends a record, so a backlog does not wait. */
  private boolean canSkip(ConsumerRecord<ByteBuffer, ByteBuffer> record, long nowMillis) {
    return source.skipsErrors()
        && Math.max(
                nowMillis - record.timestamp(),
                stopTracker.getStoppedMillis(record.partition(), record.offset()))
            >= SCHEMA_WAIT_MILLIS;
  }
}
