package io.termflow.connector.kafka;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.ConnectorContext;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.formats.ChangeDecoder;
import io.termflow.formats.DebeziumChangeDecoder;
import io.termflow.formats.JsonConverter;
import io.termflow.formats.MemberHistory;
import io.termflow.formats.RecordDecoder;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceChange;
import io.termflow.protocol.model.TimestampUnit;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Releases before 9ed61b1f stored a position without its leader epoch, and start offsets without
 * their topic's id. This stops a partition if the records before such an offset may not be those
 * that the table has read or excluded.
 */
final class LegacyPositionCheck {
  private final ConnectorContext cluster;
  private final Relation.Table table;
  private final KafkaSource source;
  private final KafkaConnection connection;
  private final StoredRows storedRows;

  LegacyPositionCheck(ConnectorContext cluster, Relation.Table table, KafkaConnection connection) {
    this.cluster = cluster;
    this.connection = connection;
    source = removeValueChecks(requireNonNull(table.kafka()));
    this.table = table.withKafka(source);
    storedRows = new StoredRows(cluster, table);
  }

  /** The earlier release stored the values at which a table now stops. */
  static KafkaSource removeValueChecks(KafkaSource source) {
    Map<String, String> settings =
        new HashMap<>(
            Map.of(KafkaSource.ALLOW_ROUNDING, "true", KafkaSource.DECIMAL_MODE, "string"));
    if (source.timestampUnitNanos() == TimestampUnit.MILLISECOND_NANOS) {
      settings.put(KafkaSource.TIMESTAMP_UNIT, "milliseconds");
    }
    return source.withSettings(settings, List.of(KafkaSource.TIMESTAMP_UNIT));
  }

  /** Each of {@code writers} is at such a position or start. Throws if a broker does not answer. */
  void checkPositions(List<PartitionWriter> writers) {
    if (writers.isEmpty()) {
      return;
    }
    Consumer<ByteBuffer, ByteBuffer> consumer = connection.createLookupConsumer();
    try {
      for (PartitionWriter writer : writers) {
        var lookup =
            RecordLookup.assignPartition(
                consumer, new TopicPartition(source.topic(), writer.partition));
        long endOffset = lookup.fetchEndOffset();
        if (writer.hasLegacyPosition() && writer.getReadOffset() > endOffset) {
          // The session would find this too, but not the offsets that are already reused.
          writer.rejectPosition(
              StopException.createTruncation(
                  writer.getReadOffset(), findFirstUnreadOffset(writer, lookup, endOffset)));
        } else if (writer.getReadOffset() > lookup.firstOffset()) {
          checkPosition(writer, lookup);
        }
      }
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  private void checkPosition(PartitionWriter writer, RecordLookup lookup) {
    long offset = writer.getReadOffset();
    long resumeOffset =
        writer.hasLegacyPosition()
            ? findFirstUnreadOffset(writer, lookup, offset)
            : lookup.firstOffset();
    if (resumeOffset == offset) {
      return;
    }
    String cause =
        "an earlier release stored offset "
            + offset
            + (writer.hasLegacyPosition()
                ? " without a leader epoch, and the table lacks the record before it; the right offset is "
                    + resumeOffset
                    + " if the broker has lost records and reused their offsets, and otherwise "
                    + offset
                : " as the table's start without a topic id; the right offset is "
                    + offset
                    + " in the original topic, and at least "
                    + resumeOffset
                    + " in a mirror or a new topic");
    writer.rejectPosition(
        new StopException(KafkaError.Kind.UNKNOWN_POSITION, offset, resumeOffset, cause));
  }

  /**
   * A broker that has lost records reuses their offsets in a new leader epoch. In a table with a
   * primary key, only the latest record can be compared, because later ones replace earlier rows.
   */
  private long findFirstUnreadOffset(PartitionWriter writer, RecordLookup lookup, long endOffset) {
    long offset = endOffset;
    do {
      var record = lookup.findRecordBefore(offset, table.primaryKey().isEmpty());
      if (record == null || record.offset() < writer.startOffset || isStored(writer, record)) {
        break;
      }
      offset = Math.max(writer.startOffset, lookup.findEpochStart(record));
    } while (table.primaryKey().isEmpty());
    return offset;
  }

  /** Returns whether retention can have removed the row of {@code record}. */
  private boolean canBeExpired(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    int partition = record.partition() % table.partitionCount();
    return requireNonNull(
                    PartitionRange.findRange(
                        cluster.getOffsets(List.of(table)), table.id(), partition))
                .startOffset()
            > 0
        && cluster.getWallMicros() / 1000 - record.timestamp() > table.retentionMillis();
  }

  /** A record of the partition's first leader epoch cannot have replaced a lost one. */
  private boolean isStored(PartitionWriter writer, ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    if (record.leaderEpoch().orElse(ReadPosition.NO_EPOCH) == 0) {
      return true;
    }
    var rows = new RecordDecoder(table, source);
    rows.beginBatch(1);
    JsonConverter jsonConverter = connection.createJsonConverter(table, new MemberHistory(table));
    boolean isDeletion;
    List<Integer> omittedColumns;
    try {
      if (source.isDebezium()) {
        SourceChange change =
            new DebeziumChangeDecoder(table, rows, jsonConverter)
                .appendRecord(record.offset(), record.key(), record.value());
        isDeletion = !change.operation().hasNewRow();
        omittedColumns = change.omittedColumns();
      } else {
        isDeletion =
            MergeRows.DELETE.equals(
                new ChangeDecoder(table, rows, jsonConverter)
                    .appendRecord(record.key(), record.value()));
        omittedColumns = List.of();
      }
    } catch (TermflowException _) {
      return writer.getErrorEndOffset() > record.offset();
    }
    Batch decoded = rows.finishBatch();
    if (decoded.rowCount() == 0) {
      return false;
    }
    List<Value> row = decoded.getRow(decoded.rowCount() - 1);
    List<Integer> columns =
        table.listVisiblePositions().stream()
            .filter(column -> table.columns().get(column).missingValue() == null)
            .filter(column -> !omittedColumns.contains(column))
            .toList();
    if (table.primaryKey().isEmpty()) {
      return storedRows.hasRow(record.partition() % table.partitionCount(), row, columns)
          || canBeExpired(record);
    }
    List<Value> stored =
        storedRows.findCurrentRow(table.primaryKey().stream().map(row::get).toList());
    return isDeletion
        ? stored == null
        : stored != null
            && columns.stream().allMatch(column -> stored.get(column).equals(row.get(column)));
  }
}
