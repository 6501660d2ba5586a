package io.termflow.frontend.kafka;

import io.termflow.core.Checks;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.copy.ChangeDecoder;
import io.termflow.frontend.copy.JsonConverter;
import io.termflow.frontend.copy.KeyChangeParser;
import io.termflow.frontend.copy.RecordDecoder;
import io.termflow.frontend.copy.RowChangeParser;
import io.termflow.protocol.message.KafkaMessage.GetKafkaTables;
import io.termflow.protocol.message.KafkaMessage.PartitionStatus;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.LogMessage.TruncateRows;
import io.termflow.protocol.model.KafkaPosition.ChangePosition;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Copies one reader's partitions into the log, from the stored positions until the first failure.
 */
final class ReaderSession implements AutoCloseable {
  private static final long METADATA_INTERVAL_NANOS = 2_000_000_000L;
  private static final long STATUS_INTERVAL_NANOS = 250_000_000;
  private static final long SMALL_WRITES_NANOS = 10_000_000_000L;
  private static final long MAX_UNSTORED_BYTES = 32 << 20;
  private static final Duration BUSY_POLL_TIMEOUT = Duration.ofMillis(5);
  private static final Duration IDLE_POLL_TIMEOUT = Duration.ofMillis(250);
  private static final Duration OFFSET_TIMEOUT = Duration.ofSeconds(10);
  private static final String MISSING_ROW_MESSAGE =
      "the event omits unchanged large values, and the table lacks its row; set REPLICA IDENTITY FULL on the source table";
  private static final String AMBIGUOUS_UNIT_MESSAGE =
      "a number in a timestamp column with a precision up to 3 can be milliseconds or microseconds, and was read as milliseconds only if that gives a year from 1000 to 3000; enable the converter's schemas";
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

  private final ClusterGateway cluster;
  private final Relation.Table table;
  private final KafkaSource source;
  private final int readerIndex;
  private final KafkaConnection connection;
  private final Admin admin;
  private final @Nullable Integer maxPollRecordCount;
  private final RecordDecoder decoder;
  private final ChangeDecoder changeDecoder;
  private final AtomicLong errorCount;
  private final Map<TopicPartition, PartitionWriter> writers = new LinkedHashMap<>();
  private final CompactionCheck compactionCheck;
  private final SchemaTimeout schemaTimeout;
  private final StoredRows storedRows;
  private final KeyChangeSequencer keyChanges;
  private final RepeatFilter repeats;
  private final SharedKeyTracker sharedKeys;

  /** Each partition's latest Debezium event, if that is a deletion. */
  private final Map<TopicPartition, Deletion> latestDeletions = new HashMap<>();

  private Consumer<ByteBuffer, ByteBuffer> consumer;
  private int maxFetchBytes;
  private boolean isTableTruncated;
  private String topicId = "";
  private Relation.Table latestTable;
  private long catalogVersion;

  private @Nullable CompletableFuture<TopicDescription> metadataRequest;
  private long metadataNanos = System.nanoTime();
  private long statusNanos = System.nanoTime() - STATUS_INTERVAL_NANOS;

  ReaderSession(
      ClusterGateway cluster,
      Relation.Table table,
      int readerIndex,
      KafkaConnection connection,
      Admin admin,
      int maxFetchBytes,
      @Nullable Integer maxPollRecordCount,
      AtomicLong errorCount) {
    this.cluster = cluster;
    this.table = table;
    latestTable = table;
    this.readerIndex = readerIndex;
    this.connection = connection;
    this.admin = admin;
    this.maxFetchBytes = maxFetchBytes;
    this.maxPollRecordCount = maxPollRecordCount;
    this.errorCount = errorCount;
    source = Objects.requireNonNull(table.kafka());
    compactionCheck = new CompactionCheck(admin, table);
    decoder = new RecordDecoder(table, source);
    schemaTimeout = new SchemaTimeout(() -> StartOffsets.findEnds(admin, writers.keySet()));
    JsonConverter jsonConverter = connection.createJsonConverter(table, schemaTimeout);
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
        new KeyChangeSequencer(
            this::getConsumer, writers, keyParser, storedRows, schemaTimeout, this::decodeRecords);
    consumer = connection.createConsumer(maxPollRecordCount, maxFetchBytes);
  }

  private Consumer<ByteBuffer, ByteBuffer> getConsumer() {
    return consumer;
  }

  @Override
  public void close() {
    sharedKeys.releaseMemory();
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  /**
   * Runs until {@code reader} stops or the table is altered or truncated, or throws. With {@code
   * storesEachPoll}, it also ends after a while, so that the reader can try larger writes.
   */
  void copyRecords(KafkaReader reader, boolean storesEachPoll) {
    applyMetadata(connection.describeTopic(admin).join());
    long startNanos = System.nanoTime();
    while (!reader.isStopped()
        && !(storesEachPoll && System.nanoTime() - startNanos > SMALL_WRITES_NANOS)) {
      refreshMetadata();
      applyFetchSize(connection.computeMaxFetchBytes(reader.getFrontendReaderCount()));
      pollRecords();
      if (isTableTruncated || !latestTable.equals(table)) {
        reader.setTable(latestTable);
        writers.values().forEach(PartitionWriter::storeRecords);
        return;
      }
      writers
          .values()
          .forEach(storesEachPoll ? PartitionWriter::storeRecords : PartitionWriter::submitIfDue);
      while (countUnstoredBytes() > MAX_UNSTORED_BYTES) {
        Collections.max(
                writers.values(), Comparator.comparingLong(PartitionWriter::getUnstoredBytes))
            .storeRecords();
        writers.values().forEach(PartitionWriter::submitIfDue);
      }
      if (System.nanoTime() - statusNanos >= STATUS_INTERVAL_NANOS) {
        statusNanos = System.nanoTime();
        reader.reportProgress(describePartitions());
      }
    }
  }

  /** Replaces only the consumer, because a new session would lack the unstored Debezium history. */
  private void applyFetchSize(int fetchBytes) {
    if (fetchBytes == maxFetchBytes) {
      return;
    }
    consumer.close(CloseOptions.timeout(Duration.ZERO));
    consumer = connection.createConsumer(maxPollRecordCount, fetchBytes);
    maxFetchBytes = fetchBytes;
    if (!writers.isEmpty()) {
      writers.keySet().forEach(keyChanges::discardRecords);
      consumer.assign(writers.keySet());
      seekPartitions(writers.keySet());
    }
  }

  /** The consumer hides outages, so the metadata requests are what detects one. */
  private void refreshMetadata() {
    if (metadataRequest != null && metadataRequest.isDone()) {
      applyMetadata(metadataRequest.join());
      metadataRequest = null;
      metadataNanos = System.nanoTime();
    } else if (metadataRequest == null
        && System.nanoTime() - metadataNanos >= METADATA_INTERVAL_NANOS) {
      metadataRequest = connection.describeTopic(admin);
    }
  }

  private void applyMetadata(TopicDescription topic) {
    if (!topicId.isEmpty() && !topicId.equals(topic.topicId().toString())) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the topic id changed from " + topicId + " to " + topic.topicId());
    }
    topicId = topic.topicId().toString();

    List<TopicPartition> added =
        topic.partitions().stream()
            .filter(info -> getReaderIndex(info.partition()) == readerIndex)
            .map(info -> new TopicPartition(source.topic(), info.partition()))
            .filter(partition -> !writers.containsKey(partition))
            .toList();
    if (added.isEmpty()) {
      return;
    }
    Map<String, ProducerPosition> producers = PartitionWriter.listProducers(cluster, table);
    String storedId = TopicIdentity.chooseStoredId(topicId, producers.keySet());
    if (storedId.equals(topicId)) {
      reportReplacedTopic(producers.keySet());
    } else if (storedId.equals(TopicIdentity.UNKNOWN)) {
      PartitionWriter.storeTopicErrors(
          cluster, table, List.of(), TopicIdentity.ALIAS_PRODUCER_PREFIX + topicId);
    }
    long tableOffset = source.isDebezium() ? storedRows.getRange().endOffset() : 0;
    added.forEach(
        partition ->
            writers.put(
                partition,
                new PartitionWriter(
                    cluster,
                    table,
                    storedId,
                    partition.partition(),
                    producers,
                    tableOffset,
                    errorCount)));
    new LegacyPositionCheck(cluster, table, connection)
        .checkPositions(added.stream().map(this::getWriter).toList(), producers.values());
    consumer.assign(writers.keySet());
    DebeziumTruncate.rewindPartitions(writers.values(), this::findFirstOffset);
    seekPartitions(added);
  }

  /** See {@link DebeziumTruncate} for why one reader has all partitions of such a table. */
  private int getReaderIndex(int partition) {
    return source.isDebezium() ? 0 : partition % source.readerCount();
  }

  private long findFirstOffset(PartitionWriter writer) {
    var partition = new TopicPartition(source.topic(), writer.partition);
    return Math.max(
        writer.startOffset,
        Objects.requireNonNull(
            consumer.beginningOffsets(List.of(partition), OFFSET_TIMEOUT).get(partition)));
  }

  /**
   * With its leader epoch, the consumer checks that the broker still has everything below a
   * position. One without an epoch gets the current one. A partition without a leader must not
   * delay the others, so it keeps what it has.
   */
  private void seekPartitions(Collection<TopicPartition> partitions) {
    Map<TopicPartition, ListOffsetsResultInfo> ends = StartOffsets.findEnds(admin, partitions);
    for (TopicPartition partition : partitions) {
      ReadPosition position = getWriter(partition).position;
      ListOffsetsResultInfo end = ends.get(partition);
      int currentEpoch =
          end == null ? ReadPosition.NO_EPOCH : end.leaderEpoch().orElse(ReadPosition.NO_EPOCH);
      // The consumer ignores a leader whose epoch is lower, as that of a restored broker can be.
      if (end != null
          && (position.leaderEpoch == ReadPosition.NO_EPOCH
              || position.leaderEpoch > currentEpoch)) {
        position.recordEpoch(
            position.offset <= end.offset() ? currentEpoch : ReadPosition.NO_EPOCH,
            position.offset);
      }
      consumer.seek(
          partition,
          new OffsetAndMetadata(
              position.offset, Optional.of(position.leaderEpoch).filter(epoch -> epoch >= 0), ""));
    }
  }

  private void reportReplacedTopic(Set<String> producers) {
    String report = "kafka-topic/" + topicId;
    if (!producers.contains(report) && !TopicIdentity.isOriginalTopic(source, topicId, producers)) {
      KafkaError error =
          new KafkaError(
              KafkaError.Kind.TOPIC_REPLACED,
              null,
              null,
              null,
              "topic \""
                  + source.topic()
                  + "\" was deleted and created again; unread records of the old one are lost, and the new one is read from its start",
              null,
              cluster.getWallMicros());
      PartitionWriter.storeTopicErrors(cluster, table, List.of(error), report);
      errorCount.incrementAndGet();
    }
  }

  private void pollRecords() {
    if (writers.isEmpty()) {
      LockSupport.parkNanos(IDLE_POLL_TIMEOUT.toNanos());
      return;
    }
    // A waiting key change needs the other partitions, and its sequencer decides which are paused.
    if (keyChanges.getQueuedBytes() == 0) {
      consumer.resume(consumer.paused());
      consumer.pause(
          schemaTimeout.listPausedPartitions(partition -> getWriter(partition).getReadOffset()));
    }
    connection.beginPoll(countUnstoredBytes() + keyChanges.getQueuedBytes());
    decoder.resetDecodedBytes();
    ConsumerRecords<ByteBuffer, ByteBuffer> records;
    try {
      records =
          consumer.poll(
              writers.values().stream().anyMatch(PartitionWriter::hasUnsubmittedRecords)
                  ? BUSY_POLL_TIMEOUT
                  : IDLE_POLL_TIMEOUT);
    } catch (OffsetOutOfRangeException failure) {
      handleMissingOffsets(failure);
      return;
    }
    refreshTable();
    if (!latestTable.equals(table)) {
      return;
    }
    if (!records.nextOffsets().isEmpty() && connection.pollMetadataUpdate()) {
      // Records do not name their topic's id, and those of a successor would be stored twice.
      applyMetadata(connection.describeTopic(admin).join());
    }
    Checks.checkState(
        records.nextOffsets().keySet().containsAll(records.partitions()),
        "the consumer returned records without their next offset");
    schemaTimeout.recordPoll(records.nextOffsets());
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

  /** Follows each poll, so that a record sent after ADD COLUMN is decoded with that column. */
  private void refreshTable() {
    long version = cluster.getEpochs(List.of(), new Cancellation()).catalogVersion();
    if (version != catalogVersion) {
      latestTable =
          cluster.callCoordinator(new GetKafkaTables(), new Cancellation()).tables().stream()
              .filter(current -> current.id() == table.id())
              .findFirst()
              .orElse(table);
      catalogVersion = version;
    }
  }

  /** See {@link KeyChangeSequencer.RecordHandler}. */
  private boolean decodeRecords(
      TopicPartition partition,
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      OffsetAndMetadata next,
      @Nullable Supplier<@Nullable List<Value>> previousRow) {
    schemaTimeout.selectPartition(partition);
    PartitionWriter writer = getWriter(partition);
    ReadPosition position = writer.position;
    // One write must store both events of a key change.
    boolean canSplit = previousRow == null;
    int batchEndIndex =
        source.isDebezium() ? sharedKeys.beginBatch(writer, records, canSplit) : records.size();
    long nowMicros = cluster.getWallMicros();
    if (compactionCheck.checkRecords(writer, records, next.offset(), nowMicros)
        && source.isDebezium()) {
      OptionalLong lag = consumer.currentLag(partition);
      position.compactedEndOffset =
          lag.isPresent()
              ? consumer.position(partition, OFFSET_TIMEOUT) + lag.getAsLong()
              : Long.MAX_VALUE;
    }
    // A split batch stores rows before the loop ends, and 0 means that no row is stored.
    if (position.caughtUpMillis == 0) {
      position.caughtUpMillis = nowMicros / 1000;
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
        writer.addError(createMalformed(record, failure.getMessage()));
        if (changeDecoder.hasAddedOldKey()) {
          writer.addChange(MergeRows.DELETE, null);
          restoreSharedKey(writer, record, true);
        }
        continue;
      } finally {
        if (decoder.pollAmbiguousUnit()) {
          writer.addError(
              writer.createError(KafkaError.Kind.UNVERIFIED, record, AMBIGUOUS_UNIT_MESSAGE));
        }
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
    if (consumer.currentLag(partition).orElse(1) + keyChanges.getQueuedCount(partition) <= 0) {
      position.caughtUpMillis = nowMicros / 1000;
    }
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
    applyMetadata(connection.describeTopic(admin).join());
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

  private void handleMissingOffsets(OffsetOutOfRangeException failure) {
    Map<TopicPartition, Long> startOffsets =
        consumer.beginningOffsets(failure.partitions(), OFFSET_TIMEOUT);
    Map<TopicPartition, Long> endOffsets =
        consumer.endOffsets(failure.partitions(), OFFSET_TIMEOUT);
    // The offsets could be those of a new topic with the same name.
    applyMetadata(connection.describeTopic(admin).join());
    for (TopicPartition partition : failure.partitions()) {
      if (keyChanges.discardRecords(partition)) {
        // The consumer was ahead of the position, which may still exist.
        continue;
      }
      PartitionWriter writer = getWriter(partition);
      long offset = writer.getReadOffset();
      long startOffset = Objects.requireNonNull(startOffsets.get(partition));
      if (offset < startOffset) {
        writer.storeGap(
            new KafkaError(
                KafkaError.Kind.GAP,
                partition.partition(),
                offset,
                startOffset,
                "Kafka deleted " + (startOffset - offset) + " offsets before the table read them",
                null,
                cluster.getWallMicros()));
      } else {
        OffsetAndMetadata divergence =
            failure instanceof LogTruncationException truncation
                ? truncation.divergentOffsets().get(partition)
                : null;
        long firstOffset =
            divergence != null
                ? writer.position.findFirstLostOffset(
                    divergence.leaderEpoch().orElse(ReadPosition.NO_EPOCH), divergence.offset())
                : Math.min(offset, Objects.requireNonNull(endOffsets.get(partition)));
        writer.storeTruncation(
            new KafkaError(
                KafkaError.Kind.TRUNCATED,
                partition.partition(),
                firstOffset,
                offset,
                "the broker lost records of partition "
                    + partition.partition()
                    + " that the table has read; reading continues at offset "
                    + firstOffset,
                null,
                cluster.getWallMicros()));
      }
    }
    schemaTimeout.resetTimeout();
    seekPartitions(failure.partitions());
  }

  private List<PartitionStatus> describePartitions() {
    List<PartitionStatus> partitions = new ArrayList<>();
    writers.forEach(
        (partition, writer) -> {
          OptionalLong lag = consumer.currentLag(partition);
          partitions.add(
              new PartitionStatus(
                  partition.partition(),
                  writer.getStoredOffset(),
                  lag.isPresent()
                      ? writer.getReadOffset()
                          + keyChanges.getQueuedCount(partition)
                          + lag.getAsLong()
                      : null));
        });
    return partitions;
  }

  private PartitionWriter getWriter(TopicPartition partition) {
    return Objects.requireNonNull(writers.get(partition));
  }

  private long countUnstoredBytes() {
    return writers.values().stream().mapToLong(PartitionWriter::getUnstoredBytes).sum();
  }
}
