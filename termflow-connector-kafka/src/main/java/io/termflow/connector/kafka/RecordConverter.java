package io.termflow.connector.kafka;

import io.termflow.connector.ConnectorContext;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.formats.ChangeDecoder;
import io.termflow.formats.JsonConverter;
import io.termflow.formats.KeyChangeParser;
import io.termflow.formats.MemberHistory;
import io.termflow.formats.RecordDecoder;
import io.termflow.formats.RowChangeParser;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.TruncateRows;
import io.termflow.protocol.model.KafkaPosition.ChangePosition;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Converts the records of a session's polls into the changes and positions of its writers. */
final class RecordConverter implements AutoCloseable {
  private static final Duration OFFSET_TIMEOUT = Duration.ofSeconds(10);
  private static final String MISSING_ROW_MESSAGE =
      "the event omits unchanged large values, and the table lacks its row; set REPLICA IDENTITY FULL on the source table";
  private static final String UNORDERED_TRUNCATE_MESSAGE =
      "the truncate event is not applied, because its member \"source\" has no log position that orders it with the records of the topic's other partitions";

  /**
   * The deleted row is the first retraction of its key after {@code tableOffset}. That is null if
   * an earlier change of the same write can have replaced the row.
   */
  private record Deletion(
      ConsumerRecord<ByteBuffer, ByteBuffer> event,
      ChangePosition position,
      @Nullable CompletableFuture<Long> tableOffset) {}

  private final ConnectorContext cluster;
  private final Relation.Table table;
  private final KafkaSource source;
  private final KafkaConnection connection;
  private final Map<TopicPartition, PartitionWriter> writers;
  private final Supplier<Consumer<ByteBuffer, ByteBuffer>> consumer;
  private final Runnable metadataRefresh;
  private final RecordDecoder decoder;
  private final ChangeDecoder changeDecoder;
  private final CompactionCheck compactionCheck;
  private final StoredRows storedRows;
  private final KeyChangeSequencer keyChanges;
  private final RepeatFilter repeats;
  private final SharedKeyTracker sharedKeys;

  /** Each partition's latest Debezium event, if that is a deletion. */
  private final Map<TopicPartition, Deletion> latestDeletions = new HashMap<>();

  private boolean isTableTruncated;

  /**
   * {@code writers} is the session's own map, to which {@code metadataRefresh} adds the topic's new
   * partitions.
   */
  RecordConverter(
      ConnectorContext cluster,
      Relation.Table table,
      KafkaConnection connection,
      CompactionCheck compactionCheck,
      MemberHistory memberHistory,
      Map<TopicPartition, PartitionWriter> writers,
      Supplier<Consumer<ByteBuffer, ByteBuffer>> consumer,
      Runnable metadataRefresh) {
    this.cluster = cluster;
    this.table = table;
    this.connection = connection;
    this.compactionCheck = compactionCheck;
    this.writers = writers;
    this.consumer = consumer;
    this.metadataRefresh = metadataRefresh;
    source = Objects.requireNonNull(table.kafka());
    decoder = new RecordDecoder(table, source, memberHistory);
    JsonConverter jsonConverter = connection.createJsonConverter(table, memberHistory);
    changeDecoder = new ChangeDecoder(table, decoder, jsonConverter);
    storedRows = new StoredRows(cluster, table);
    var keyParser = new KeyChangeParser(table, jsonConverter);
    repeats = new RepeatFilter(keyParser);
    sharedKeys =
        new SharedKeyTracker(
            new RowChangeParser(table, jsonConverter),
            storedRows,
            writers.values(),
            cluster.getMemoryBudget());
    keyChanges =
        new KeyChangeSequencer(consumer, writers, keyParser, storedRows, this::decodeRecords);
  }

  @Override
  public void close() {
    sharedKeys.releaseMemory();
  }

  /** Passes the records of one poll to the writers, or queues those that must wait. */
  void addRecords(ConsumerRecords<ByteBuffer, ByteBuffer> records) {
    decoder.resetDecodedBytes();
    if (source.isDebezium()) {
      keyChanges.addRecords(records);
    } else {
      records
          .nextOffsets()
          .forEach(
              (partition, next) ->
                  decodeRecords(partition, records.records(partition), next, null));
    }
  }

  /** Returns whether the stored positions have moved back, as they do for a truncate event. */
  boolean requiresNewSession() {
    return isTableTruncated;
  }

  /** Returns the {@code initialTableOffset} of a new writer. */
  long findTableOffset() {
    return source.isDebezium() ? storedRows.getRange().endOffset() : 0;
  }

  /** Follows the creation of writers, before the consumer seeks to their positions. */
  void preparePartitions() {
    DebeziumTruncate.rewindPartitions(writers.values(), this::findFirstOffset);
  }

  /** Returns the size of the polled records that no writer has yet. */
  long getQueuedBytes() {
    return keyChanges.getQueuedBytes();
  }

  long getQueuedCount(TopicPartition partition) {
    return keyChanges.getQueuedCount(partition);
  }

  /** Drops the queued records of {@code partition}, and returns whether it had any. */
  boolean discardRecords(TopicPartition partition) {
    return keyChanges.discardRecords(partition);
  }

  private long findFirstOffset(PartitionWriter writer) {
    var partition = new TopicPartition(source.topic(), writer.partition);
    return Math.max(
        writer.startOffset,
        Objects.requireNonNull(
            consumer.get().beginningOffsets(List.of(partition), OFFSET_TIMEOUT).get(partition)));
  }

  /** See {@link KeyChangeSequencer.RecordHandler}. */
  private boolean decodeRecords(
      TopicPartition partition,
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      OffsetAndMetadata next,
      @Nullable Supplier<@Nullable List<Value>> previousRow) {
    PartitionWriter writer = getWriter(partition);
    if (writer.getStop() != null) {
      return true;
    }
    ReadPosition position = writer.position;
    // One write must store both events of a key change.
    boolean canSplit = previousRow == null;
    int batchEndIndex =
        source.isDebezium() ? sharedKeys.beginBatch(writer, records, canSplit) : records.size();
    if (source.isDebezium()
        && compactionCheck.canBeCompacted(
            writer, records, next.offset(), cluster.getWallMicros() / 1000)) {
      OptionalLong lag = consumer.get().currentLag(partition);
      position.compactedEndOffset =
          lag.isPresent()
              ? consumer.get().position(partition, OFFSET_TIMEOUT) + lag.getAsLong()
              : Long.MAX_VALUE;
    }
    decoder.beginBatch(records.size());
    if (source.isDebezium()) {
      position.recordSample();
    }
    changeDecoder.setTextKeys(position.hasTextKeys);
    long expectedOffset = position.offset;
    for (int index = 0; index < records.size(); index++) {
      ConsumerRecord<ByteBuffer, ByteBuffer> record = records.get(index);
      if (index == batchEndIndex) {
        splitBatch(writer, expectedOffset, records.size() - index);
        batchEndIndex +=
            sharedKeys.beginBatch(writer, records.subList(index, records.size()), canSplit);
      }
      if (!connection.tryReserveRows(decoder.estimateDecodedBytes())
          && (canSplit || index == 0)
          && !followsDeletion(partition, expectedOffset)) {
        splitBatch(writer, expectedOffset, records.size() - index);
        writers.values().forEach(PartitionWriter::storeRecords);
        decoder.resetDecodedBytes();
      }
      position.recordEpoch(record.leaderEpoch().orElse(ReadPosition.NO_EPOCH), record.offset());
      boolean followsGap = record.offset() > expectedOffset;
      expectedOffset = record.offset() + 1;
      if (source.isDebezium()
          && (repeats.checkTombstone(position, record, followsGap)
              || (record.value() == null && sharedKeys.checkTombstone(writer, record)))) {
        continue;
      }
      if (source.isDebezium()
          && record.offset() >= records.get(batchEndIndex - 1).offset() - 1
          && writer.getChangeCount() > 0
          && keyChanges.isDeletionWithoutHeader(record)) {
        // Its creation can be in the next poll, which needs the deleted row in the table's log.
        splitBatch(writer, record.offset(), 1);
        writer.storeRecords();
      }
      Mutation change;
      int rowCount = decoder.getRowCount();
      try {
        change =
            changeDecoder.appendRecord(
                record.key(),
                record.value(),
                event ->
                    checkTruncated(writer, record, event)
                        || repeats.checkEvent(position, record.value(), event),
                () -> findOldRow(partition, record, previousRow));
      } catch (TermflowException failure) {
        if (!source.skipsErrors()) {
          decoder.discardRowsFrom(Math.min(rowCount, decoder.getRowCount()));
          splitBatch(writer, record.offset(), 0);
          writer.stopBefore(
              new StopException(
                  KafkaError.Kind.MALFORMED, record, String.valueOf(failure.getMessage())));
          return true;
        }
        writer.addError(createMalformed(record, failure.getMessage()));
        if (changeDecoder.hasAddedOldKey()) {
          writer.addChange(MergeRows.DELETE, null);
          restoreSharedKey(writer, record, true);
        }
        continue;
      }
      if (changeDecoder.hasAddedOldKey()) {
        writer.addChange(MergeRows.DELETE, null);
      }
      position.hasTextKeys = changeDecoder.hasTextKeys();
      if (changeDecoder.isDeletionEvent()) {
        position.deletionKeyHash = RepeatFilter.hashKey(record.key());
      }
      ChangePosition changePosition = changeDecoder.getChangePosition();
      if (changePosition != null && MergeRows.DELETE.equals(change)) {
        latestDeletions.merge(
            partition,
            new Deletion(
                record,
                changePosition,
                writer.getChangeCount() == 0 ? writer.getTableOffset() : null),
            (first, second) ->
                first.position().equals(second.position())
                        && keyChanges.isSameEvent(first.event().value(), second.event().value())
                    ? first
                    : second);
      } else if (changePosition != null) {
        latestDeletions.remove(partition);
      }
      if (change instanceof MergeRows merge && !table.primaryKey().isEmpty()) {
        writer.addChange(
            merge,
            merge.keptColumns().isEmpty() ? null : createMalformed(record, MISSING_ROW_MESSAGE));
        if (!merge.keptColumns().isEmpty()) {
          writer.reportCompactedValues(record);
        }
        if (changePosition != null) {
          restoreSharedKey(writer, record, false);
          position.recordChange(changePosition);
        }
      } else if (change instanceof TruncateRows
          && applyTruncate(writer, record, Objects.requireNonNull(changePosition))) {
        return false;
      }
    }
    // The empty batch replaces the builders, which would retain these rows while the reader is
    // idle.
    splitBatch(writer, next.offset(), 0);
    position.recordEpoch(
        next.leaderEpoch().orElse(ReadPosition.NO_EPOCH),
        records.isEmpty() ? next.offset() : records.getLast().offset() + 1);
    return true;
  }

  /**
   * Adds the rows below {@code nextOffset} to {@code writer}, and begins the decoder's next batch.
   */
  private void splitBatch(PartitionWriter writer, long nextOffset, int expectedRowCount) {
    writer.addRows(decoder.finishBatch(), nextOffset);
    decoder.beginBatch(expectedRowCount);
    sharedKeys.updatePosition(writer.position);
  }

  /**
   * Returns whether at most a tombstone is between a deletion and {@code nextOffset}. A creation
   * can follow, and {@link #findDeletedRow} then needs that deletion to be unstored.
   */
  private boolean followsDeletion(TopicPartition partition, long nextOffset) {
    Deletion deletion = latestDeletions.get(partition);
    return deletion != null && deletion.event().offset() >= nextOffset - 2;
  }

  /** Returns whether to skip {@code record}, and reports it if that depends on an assumption. */
  private static boolean checkTruncated(
      PartitionWriter writer,
      ConsumerRecord<ByteBuffer, ByteBuffer> record,
      ChangePosition change) {
    DebeziumTruncate.reportUncertainOrder(writer, record, change, writer.position.truncate);
    return writer.position.isTruncated(change);
  }

  /** See {@link SharedKeyTracker#applyEvent}. */
  private void restoreSharedKey(
      PartitionWriter writer, ConsumerRecord<ByteBuffer, ByteBuffer> record, boolean isMalformed) {
    List<Value> row = sharedKeys.applyEvent(writer, record, isMalformed);
    if (row != null) {
      writer.addRows(decoder.finishBatch(), record.offset() + 1);
      decoder.beginBatch(1);
      writer.addUpsert(row);
    }
  }

  /** Returns the row from which {@code creation} takes its omitted values, or null. */
  private @Nullable List<Value> findOldRow(
      TopicPartition partition,
      ConsumerRecord<ByteBuffer, ByteBuffer> creation,
      @Nullable Supplier<@Nullable List<Value>> previousRow) {
    if (!repeats.recordCreation(
        getWriter(partition).position, creation.value(), keyChanges.getHistoryLimit())) {
      return null;
    }
    return previousRow != null ? previousRow.get() : findDeletedRow(partition, creation);
  }

  /** Returns the old row of a key change without headers, or null. */
  private @Nullable List<Value> findDeletedRow(
      TopicPartition partition, ConsumerRecord<ByteBuffer, ByteBuffer> creation) {
    Deletion deletion = latestDeletions.get(partition);
    if (deletion == null) {
      return null;
    }
    try {
      return keyChanges.findDeletedRow(
          deletion.event().value(),
          creation.value(),
          key -> {
            getWriter(partition).reportCompactedValues(deletion.event());
            getWriter(partition).addRows(decoder.finishBatch(), creation.offset());
            decoder.beginBatch(1);
            List<Value> row =
                storedRows.findRowAfter(getWriter(partition).getChangesBeforeDeletions(), key);
            return row == null && deletion.tableOffset() != null
                ? storedRows.findRemovedRow(key, deletion.tableOffset().join())
                : row;
          });
    } catch (TermflowException failure) {
      // A failure of the log must end the session, and not mark the record as malformed.
      throw new CompletionException(failure);
    }
  }

  /** Returns whether the rows were deleted, which ends the session. */
  private boolean applyTruncate(
      PartitionWriter writer,
      ConsumerRecord<ByteBuffer, ByteBuffer> record,
      ChangePosition truncate) {
    metadataRefresh.run();
    DebeziumTruncate.reportUncertainOrder(
        writer, record, truncate, DebeziumTruncate.findApplied(writers.values()));
    if (writers.size() > 1 && truncate.logOffset() == ChangePosition.NO_OFFSET) {
      writer.addError(createMalformed(record, UNORDERED_TRUNCATE_MESSAGE));
    } else if (!DebeziumTruncate.isApplied(truncate, writers.values())) {
      writer.addRows(decoder.finishBatch(), record.offset());
      DebeziumTruncate.applyEvent(truncate, writer, writers.values());
      isTableTruncated = true;
    }
    return isTableTruncated;
  }

  private KafkaError createMalformed(
      ConsumerRecord<ByteBuffer, ByteBuffer> record, String message) {
    return getWriter(new TopicPartition(record.topic(), record.partition()))
        .createError(KafkaError.Kind.MALFORMED, record, message);
  }

  private PartitionWriter getWriter(TopicPartition partition) {
    return Objects.requireNonNull(writers.get(partition));
  }
}
