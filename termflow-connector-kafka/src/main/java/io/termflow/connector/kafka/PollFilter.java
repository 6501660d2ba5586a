package io.termflow.connector.kafka;

import io.termflow.connector.ConnectorContext;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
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
  /** With on_error = 'skip', a record waits this long for its schema. */
  private static final long SCHEMA_WAIT_NANOS = 15_000_000_000L;

  /**
   * A producer registers a schema before it sends a record, so one wait counts for all records
   * below the partition's end at its start.
   */
  private record SchemaWait(long startNanos, long endOffset) {}

  /**
   * @param records those to convert
   * @param stops for some partitions, the reason why their records end early
   * @param truncations the partitions whose broker has lost records that were read
   */
  record FilteredPoll(
      ConsumerRecords<ByteBuffer, ByteBuffer> records,
      Map<TopicPartition, StopException> stops,
      Map<TopicPartition, StopException> truncations) {}

  private final ConnectorContext cluster;
  private final KafkaSource source;
  private final boolean hasKey;
  private final CompactionCheck compactionCheck;
  private final PositionCheck positionCheck;
  private final IntToLongFunction endOffsets;
  private final Map<Integer, SchemaWait> schemaWaits = new HashMap<>();
  private final @Nullable SchemaRegistry registry;

  /**
   * {@code endOffsets} returns the end of a partition as of its latest fetch. {@code registry} is
   * null for a text format.
   */
  PollFilter(
      ConnectorContext cluster,
      Relation.Table table,
      CompactionCheck compactionCheck,
      PositionCheck positionCheck,
      IntToLongFunction endOffsets,
      @Nullable SchemaRegistry registry) {
    this.cluster = cluster;
    this.compactionCheck = compactionCheck;
    this.positionCheck = positionCheck;
    this.endOffsets = endOffsets;
    this.registry = registry;
    source = Objects.requireNonNull(table.kafka());
    hasKey = !table.primaryKey().isEmpty();
  }

  /** The consumer must seek each partition of {@code polled} that the result omits. */
  FilteredPoll filterRecords(
      ConsumerRecords<ByteBuffer, ByteBuffer> polled,
      Map<TopicPartition, PartitionWriter> writers) {
    Map<TopicPartition, List<ConsumerRecord<ByteBuffer, ByteBuffer>>> passed = new HashMap<>();
    Map<TopicPartition, OffsetAndMetadata> nextOffsets = new HashMap<>(polled.nextOffsets());
    Map<TopicPartition, StopException> stops = new HashMap<>();
    Map<TopicPartition, StopException> truncations = new HashMap<>();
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
              if (writer.isVerifying) {
                writer.isVerifying = false;
                long offset = writer.getReadOffset();
                if (positionCheck.checkRecords(writer, records)
                    instanceof StopException truncation) {
                  truncations.put(partition, truncation);
                }
                if (truncations.containsKey(partition) || next.offset() < offset) {
                  nextOffsets.remove(partition);
                  return;
                }
                records = records.stream().filter(record -> record.offset() >= offset).toList();
                writer.polledOffset = offset;
              } else if (positionCheck.checkEpoch(writer, records)
                  instanceof StopException truncation) {
                truncations.put(partition, truncation);
                nextOffsets.remove(partition);
                return;
              }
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
    return new FilteredPoll(new ConsumerRecords<>(passed, nextOffsets), stops, truncations);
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
        if (problem != null && !canSkip(record)) {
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
    String problem = schemas.findMissingSchema(record.value(), false);
    // Otherwise the value has all key columns.
    boolean needsKey = hasKey && (record.value() == null || source.isDebezium());
    return problem == null && needsKey ? schemas.findMissingSchema(record.key(), true) : problem;
  }

  private boolean canSkip(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    if (!source.skipsErrors()) {
      return false;
    }
    SchemaWait wait = schemaWaits.get(record.partition());
    if (wait == null || record.offset() >= wait.endOffset()) {
      wait =
          new SchemaWait(
              System.nanoTime(),
              Math.max(record.offset() + 1, endOffsets.applyAsLong(record.partition())));
      schemaWaits.put(record.partition(), wait);
    }
    return System.nanoTime() - wait.startNanos() >= SCHEMA_WAIT_NANOS;
  }
}
