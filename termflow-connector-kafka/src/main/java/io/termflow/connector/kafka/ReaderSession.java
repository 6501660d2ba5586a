package io.termflow.connector.kafka;

import io.termflow.connector.ConnectorContext;
import io.termflow.core.Checks;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.KafkaMessage.GetKafkaTables;
import io.termflow.protocol.message.KafkaMessage.PartitionStatus;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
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

  private final ConnectorContext cluster;
  private final Relation.Table table;
  private final KafkaSource source;
  private final int readerIndex;
  private final KafkaConnection connection;
  private final Admin admin;
  private final @Nullable Integer maxPollRecordCount;
  private final AtomicLong errorCount;
  private final Map<TopicPartition, PartitionWriter> writers = new LinkedHashMap<>();
  private final SchemaTimeout schemaTimeout;
  private final RecordConverter converter;

  private Consumer<ByteBuffer, ByteBuffer> consumer;
  private int maxFetchBytes;
  private String topicId = "";
  private Relation.Table latestTable;
  private long catalogVersion;

  private @Nullable CompletableFuture<TopicDescription> metadataRequest;
  private long metadataNanos = System.nanoTime();
  private long statusNanos = System.nanoTime() - STATUS_INTERVAL_NANOS;

  ReaderSession(
      ConnectorContext cluster,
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
    schemaTimeout = new SchemaTimeout(() -> StartOffsets.findEnds(admin, writers.keySet()));
    converter =
        new RecordConverter(
            cluster,
            table,
            connection,
            new CompactionCheck(admin, table),
            schemaTimeout,
            writers,
            this::getConsumer,
            () -> applyMetadata(connection.describeTopic(admin).join()));
    consumer = connection.createConsumer(maxPollRecordCount, maxFetchBytes);
  }

  private Consumer<ByteBuffer, ByteBuffer> getConsumer() {
    return consumer;
  }

  @Override
  public void close() {
    converter.close();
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
      if (converter.requiresNewSession() || !latestTable.equals(table)) {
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
      writers.keySet().forEach(converter::discardRecords);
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
    long tableOffset = converter.findTableOffset();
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
    converter.preparePartitions();
    seekPartitions(added);
  }

  /** See {@link DebeziumTruncate} for why one reader has all partitions of such a table. */
  private int getReaderIndex(int partition) {
    return source.isDebezium() ? 0 : partition % source.readerCount();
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
    if (converter.getQueuedBytes() == 0) {
      consumer.resume(consumer.paused());
      consumer.pause(
          schemaTimeout.listPausedPartitions(partition -> getWriter(partition).getReadOffset()));
    }
    connection.beginPoll(countUnstoredBytes() + converter.getQueuedBytes());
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
    converter.addRecords(records);
  }

  /** Follows each poll, so that a record sent after ADD COLUMN is decoded with that column. */
  private void refreshTable() {
    long version = cluster.getCatalogVersion();
    if (version != catalogVersion) {
      latestTable =
          cluster.callCoordinator(new GetKafkaTables()).tables().stream()
              .filter(current -> current.id() == table.id())
              .findFirst()
              .orElse(table);
      catalogVersion = version;
    }
  }

  private void handleMissingOffsets(OffsetOutOfRangeException failure) {
    Map<TopicPartition, Long> startOffsets =
        consumer.beginningOffsets(failure.partitions(), OFFSET_TIMEOUT);
    Map<TopicPartition, Long> endOffsets =
        consumer.endOffsets(failure.partitions(), OFFSET_TIMEOUT);
    // The offsets could be those of a new topic with the same name.
    applyMetadata(connection.describeTopic(admin).join());
    for (TopicPartition partition : failure.partitions()) {
      if (converter.discardRecords(partition)) {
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
                          + converter.getQueuedCount(partition)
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
