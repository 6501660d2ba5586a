package io.termflow.connector.kafka;

import io.termflow.connector.ConnectorContext;
import io.termflow.core.Checks;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.formats.MemberHistory;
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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CorruptRecordException;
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
  private final CompactionCheck compactionCheck;
  private final MemberHistory memberHistory;
  private final StopTracker stops;
  private final PollFilter filter;
  private final UpsertWriter upserts;
  private final TombstoneExpiry tombstones;

  private final LeaderClient leaders;
  private final EndOffsetMonitor ends;
  private final PositionCheck positionCheck;
  private final RecordConverter converter;

  private Consumer<ByteBuffer, ByteBuffer> consumer;
  private ConnectionCounter connections;
  private int maxFetchBytes;

  /**
   * Whether a position has moved back, so that the consumer can know a later leader epoch than the
   * broker.
   */
  private boolean hasRewound;

  private String topicId = "";
  private Relation.Table latestTable;
  private boolean isTableAltered;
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
      AtomicLong errorCount,
      RefusedRecords refusedRecords) {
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
    leaders = connection.createLeaderClient(this::findLeader);
    ends = new EndOffsetMonitor(admin, source.topic());
    positionCheck = new PositionCheck(connection, leaders, source.topic());
    compactionCheck = new CompactionCheck(admin, table, leaders, ends);
    memberHistory = new MemberHistory(table);
    stops = new StopTracker(cluster, table);
    filter =
        new PollFilter(
            cluster,
            table,
            compactionCheck,
            positionCheck,
            this::getFetchedEndOffset,
            connection.getSchemaRegistry());
    upserts = new UpsertWriter(cluster, table, refusedRecords);
    tombstones = new TombstoneExpiry(cluster, table, admin);
    converter =
        source.isDebezium()
            ? new DebeziumConverter(
                cluster,
                table,
                connection,
                compactionCheck,
                ends,
                memberHistory,
                stops,
                writers,
                this::getLag,
                () -> applyMetadata(connection.describeTopic(admin).join()))
            : new RowConverter(table, connection, memberHistory, writers, refusedRecords);
    consumer = connection.createConsumer(maxPollRecordCount, maxFetchBytes);
    connections = new ConnectionCounter(consumer);
  }

  @Override
  public void close() {
    leaders.close();
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  /**
   * Runs until {@code reader} stops or the table is altered or a position moves back, or throws.
   * With {@code storesEachPoll}, it also ends after a while, so that the reader can try larger
   * writes.
   */
  void copyRecords(KafkaReader reader, boolean storesEachPoll) {
    refreshTable();
    if (isTableAltered) {
      reader.setTable(latestTable);
      return;
    }
    applyMetadata(connection.describeTopic(admin).join());
    long startNanos = System.nanoTime();
    while (!reader.isStopped()
        && !(storesEachPoll && System.nanoTime() - startNanos > SMALL_WRITES_NANOS)) {
      refreshMetadata();
      applyFetchSize(connection.computeMaxFetchBytes(reader.getFrontendReaderCount()));
      pollRecords();
      if (converter.requiresNewSession() || isTableAltered || hasRewound) {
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
        reader.recordCaughtUpTime(ends.getCaughtUpMillis(writers.values()));
        reader.reportProgress(
            describePartitions(), !listStoppedPartitions().isEmpty(), ends.findOutage());
        stops.reportStops(
            Objects.requireNonNull(latestTable.kafka()),
            writers.values(),
            partition -> getReaderIndex(partition) == readerIndex,
            this::getLag,
            ends::getCaughtUpMillis);
      }
    }
  }

  private static Relation.Table removeStops(Relation.Table table) {
    return table.withKafka(Objects.requireNonNull(table.kafka()).withoutStops());
  }

  private void applyFetchSize(int fetchBytes) {
    if (fetchBytes == maxFetchBytes) {
      return;
    }
    consumer.close(CloseOptions.timeout(Duration.ZERO));
    consumer = connection.createConsumer(maxPollRecordCount, fetchBytes);
    connections = new ConnectionCounter(consumer);
    maxFetchBytes = fetchBytes;
    if (!writers.isEmpty()) {
      consumer.assign(writers.keySet());
      seekPartitions(writers.keySet());
    }
  }

  /** The consumer hides outages, so the metadata requests are what detects one. */
  private void refreshMetadata() {
    if (metadataRequest != null && metadataRequest.isDone()) {
      applyMetadata(metadataRequest.join());
      if (!table.primaryKey().isEmpty() && !source.isDebezium() && !writers.isEmpty()) {
        String storedId = writers.values().iterator().next().topicId;
        tombstones.checkPartitions(metadataRequest.join(), storedId);
        upserts.expireTombstones(tombstones.getExpiryMillis());
      }
      metadataRequest = null;
      metadataNanos = System.nanoTime();
    } else if (metadataRequest == null
        && System.nanoTime() - metadataNanos >= METADATA_INTERVAL_NANOS) {
      metadataRequest = connection.describeTopic(admin);
    }
  }

  private void checkTopicId(Uuid reportedId) {
    if (!topicId.isEmpty() && !topicId.equals(reportedId.toString())) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the topic id changed from " + topicId + " to " + reportedId);
    }
  }

  private @Nullable Node findLeader(int partition) {
    return consumer.partitionsFor(source.topic(), OFFSET_TIMEOUT).stream()
        .filter(info -> info.partition() == partition && info.leader() != null)
        .map(PartitionInfo::leader)
        .findFirst()
        .orElse(null);
  }

  private void applyMetadata(TopicDescription topic) {
    checkTopicId(topic.topicId());
    topicId = topic.topicId().toString();
    leaders.setTopicId(topic.topicId());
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
    if (!storedId.equals(topicId) && storedId.equals(TopicIdentity.UNKNOWN)) {
      PartitionWriter.storeTopicErrors(
          cluster, table, List.of(), TopicIdentity.ALIAS_PRODUCER_PREFIX + topicId, 1);
    }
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
                    errorCount,
                    upserts)));
    PartitionPosition.addMembers(producers.values(), memberHistory);
    Map<Integer, Long> endOffsets = LegacyMembers.listEndOffsets(source, memberHistory, producers);
    if (!endOffsets.isEmpty()) {
      memberHistory.addSnapshot(LegacyMembers.readMembers(table, connection, endOffsets));
    }
    added.forEach(partition -> getWriter(partition).position.members = memberHistory::getSnapshot);
    new StartCheck(cluster, table, connection, admin, errorCount)
        .checkWriters(
            added.stream().map(this::getWriter).toList(),
            topic,
            Objects.requireNonNull(latestTable.kafka()),
            producers);
    // ADD COLUMN checks this too, but a record can be stored between that check and its commit.
    if (memberHistory.findUnfilledColumn() instanceof String cause) {
      writers.values().stream()
          .filter(writer -> writer.getStop() == null)
          .forEach(
              writer ->
                  writer.stopBefore(
                      new StopException(
                          KafkaError.Kind.MISSING_VALUES,
                          writer.getReadOffset(),
                          writer.getReadOffset(),
                          cause)));
    }
    consumer.assign(writers.keySet());
    converter.preparePartitions();
    seekPartitions(added);
  }

  /** See {@link DebeziumConverter} for why one reader has all partitions of such a table. */
  private int getReaderIndex(int partition) {
    return source.isDebezium() ? 0 : partition % source.readerCount();
  }

  /**
   * With its leader epoch, the consumer checks that the broker still has everything below a
   * position. One without an epoch gets the current one. A partition without a leader must not
   * delay the others, so it keeps what it has.
   */
  private void seekPartitions(Collection<TopicPartition> partitions) {
    Map<TopicPartition, ListOffsetsResultInfo> currentEnds =
        StartOffsets.findEnds(admin, partitions);
    for (TopicPartition partition : partitions) {
      PartitionWriter writer = getWriter(partition);
      ReadPosition position = writer.position;
      ListOffsetsResultInfo end = currentEnds.get(partition);
      if (end != null
          && writer.getStop() == null
          && positionCheck.checkEnd(writer, end) instanceof StopException truncation) {
        rejectTruncation(writer, truncation, end.leaderEpoch());
      }
      int currentEpoch =
          end == null ? ReadPosition.NO_EPOCH : end.leaderEpoch().orElse(ReadPosition.NO_EPOCH);
      // The consumer ignores a leader whose epoch is lower than that of a position.
      if (end != null
          && writer.getStop() == null
          && (position.leaderEpoch == ReadPosition.NO_EPOCH
              || position.leaderEpoch > currentEpoch)) {
        position.recordEpoch(
            position.offset <= end.offset() ? currentEpoch : ReadPosition.NO_EPOCH,
            position.offset);
      }
      seekPosition(partition);
    }
  }

  /** Seeks the position's last record, if it has one, for {@link PositionCheck}. */
  private void seekPosition(TopicPartition partition) {
    PartitionWriter writer = getWriter(partition);
    ReadPosition position = writer.position;
    if (writer.getStop() instanceof StopException stop && stop.kind.invalidatesPosition()) {
      // Paused partitions are validated too, which would report a truncation in each poll.
      seekPartition(partition, position.offset, ReadPosition.NO_EPOCH);
    } else if (position.lastRecord == null) {
      seekPartition(partition, position.offset, position.leaderEpoch);
    } else {
      seekPartition(partition, position.lastRecord.offset(), position.leaderEpoch);
      writer.isVerifying = true;
    }
  }

  /** {@code answeredEpoch} is that of the leader that showed it, unless that is the consumer's. */
  private void rejectTruncation(
      PartitionWriter writer, StopException truncation, Optional<Integer> answeredEpoch) {
    leaders.checkLeaderIsCurrent(writer.partition, answeredEpoch);
    // The evidence could be that of a new topic with the same name.
    checkTopicId(leaders.fetchTopicId(writer.partition));
    writer.rejectPosition(truncation);
    hasRewound |= writer.getStop() == null;
  }

  private void seekPartition(TopicPartition partition, long offset, int leaderEpoch) {
    getWriter(partition).polledOffset = offset;
    getWriter(partition).isVerifying = false;
    consumer.seek(
        partition,
        new OffsetAndMetadata(offset, Optional.of(leaderEpoch).filter(epoch -> epoch >= 0), ""));
  }

  private List<TopicPartition> listStoppedPartitions() {
    return writers.keySet().stream()
        .filter(partition -> getWriter(partition).getStop() != null)
        .toList();
  }

  /** A stopped partition is fetched again from its position, once its stop is cleared. */
  private void pauseStoppedPartitions() {
    writers.forEach(
        (partition, writer) -> {
          if (stops.updateStop(writer)) {
            seekPosition(partition);
          }
        });
    consumer.resume(consumer.paused());
    consumer.pause(listStoppedPartitions());
  }

  private void pollRecords() {
    if (writers.isEmpty()) {
      LockSupport.parkNanos(IDLE_POLL_TIMEOUT.toNanos());
      refreshTable();
      return;
    }
    pauseStoppedPartitions();
    connection.beginPoll(countUnstoredBytes());
    ConsumerRecords<ByteBuffer, ByteBuffer> records;
    try {
      records =
          consumer.poll(
              writers.values().stream().anyMatch(PartitionWriter::hasUnsubmittedRecords)
                  ? BUSY_POLL_TIMEOUT
                  : IDLE_POLL_TIMEOUT);
    } catch (OffsetOutOfRangeException failure) {
      refreshTable();
      if (!isTableAltered) {
        handleMissingOffsets(failure);
      }
      return;
    } catch (KafkaException failure) {
      handleCorruptBatch(failure);
      return;
    }
    refreshTable();
    if (isTableAltered) {
      return;
    }
    if (!records.nextOffsets().isEmpty() && connection.pollMetadataUpdate()) {
      // Records do not name their topic's id, and those of a successor would be stored twice. Other
      // brokers than their leader can still report the old id.
      records.nextOffsets().keySet().stream()
          .collect(
              Collectors.toMap(
                  partition -> Optional.ofNullable(findLeader(partition.partition())),
                  TopicPartition::partition,
                  Math::min))
          .values()
          .forEach(partition -> checkTopicId(leaders.fetchTopicId(partition)));
    }
    Checks.checkState(
        records.nextOffsets().keySet().containsAll(records.partitions()),
        "the consumer returned records without their next offset");
    ConsumerRecords<ByteBuffer, ByteBuffer> accepted =
        connections.pollNewConnection() ? restartVerification(records) : records;
    PollFilter.FilteredPoll poll = filter.filterRecords(accepted, writers);
    for (TopicPartition partition : accepted.nextOffsets().keySet()) {
      PartitionWriter writer = getWriter(partition);
      if (poll.truncations().get(partition) instanceof StopException truncation) {
        rejectTruncation(writer, truncation, Optional.empty());
        seekPosition(partition);
      } else if (!poll.records().nextOffsets().containsKey(partition)) {
        seekPartition(partition, writer.getReadOffset(), writer.position.leaderEpoch);
      }
    }
    converter.addRecords(poll.records());
    if (converter.requiresNewSession()) {
      return;
    }
    poll.stops()
        .forEach(
            (partition, stop) -> {
              PartitionWriter writer = getWriter(partition);
              seekPartition(
                  partition,
                  stop.firstOffset,
                  Objects.requireNonNull(records.nextOffsets().get(partition))
                      .leaderEpoch()
                      .orElse(ReadPosition.NO_EPOCH));
              if (writer.getStop() == null && writer.getReadOffset() == stop.firstOffset) {
                writer.stopBefore(stop);
              }
            });
    ends.updatePartitions(writers.values(), cluster.getWallMicros() / 1000);
    compactionCheck.recordPoll(writers.values());
  }

  /**
   * A new connection can be to a broker with another log. Returns those {@code records} that need
   * no new fetch.
   */
  private ConsumerRecords<ByteBuffer, ByteBuffer> restartVerification(
      ConsumerRecords<ByteBuffer, ByteBuffer> records) {
    leaders.clearRanges();
    Map<TopicPartition, OffsetAndMetadata> nextOffsets = new HashMap<>(records.nextOffsets());
    writers.forEach(
        (partition, writer) -> {
          if (!writer.isVerifying && writer.position.lastRecord != null) {
            seekPosition(partition);
            nextOffsets.remove(partition);
          }
        });
    return new ConsumerRecords<>(
        nextOffsets.keySet().stream()
            .collect(Collectors.toMap(partition -> partition, records::records)),
        nextOffsets);
  }

  /**
   * Returns the number of offsets after the position of {@code writer}, or -1 if that is unknown.
   */
  private long getLag(PartitionWriter writer) {
    var partition = new TopicPartition(source.topic(), writer.partition);
    OptionalLong lag = writer.isVerifying ? OptionalLong.empty() : consumer.currentLag(partition);
    return lag.isEmpty()
        ? -1
        : Math.max(0, writer.polledOffset + lag.getAsLong() - writer.getReadOffset());
  }

  private long getFetchedEndOffset(int index) {
    var partition = new TopicPartition(source.topic(), index);
    return consumer.position(partition, OFFSET_TIMEOUT) + consumer.currentLag(partition).orElse(0);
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
      // The readers' own reports of stops are no alteration.
      isTableAltered = !removeStops(latestTable).equals(removeStops(table));
      catalogVersion = version;
    }
  }

  /**
   * Stops the partition whose batch has caused {@code failure}, which a retry would only repeat.
   * Throws any other failure.
   */
  private void handleCorruptBatch(KafkaException failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    // The consumer has no exception class for a wrong checksum, and names no partition.
    if (!(cause instanceof CorruptRecordException)
        && !String.valueOf(cause.getMessage()).contains("is corrupt")) {
      throw failure;
    }
    for (PartitionWriter writer : writers.values()) {
      var partition = new TopicPartition(source.topic(), writer.partition);
      long endOffset =
          writer.getStop() == null
              ? leaders.findCorruptBatchEnd(writer.partition, writer.polledOffset)
              : -1;
      if (endOffset < 0) {
        continue;
      }
      long offset = writer.getReadOffset();
      if (endOffset > offset) {
        writer.rejectPosition(
            new StopException(
                KafkaError.Kind.MALFORMED,
                offset,
                endOffset,
                "the broker's batch of the offsets up to "
                    + (endOffset - 1)
                    + " has a wrong checksum"));
      }
      seekPartition(partition, writer.getReadOffset(), writer.position.leaderEpoch);
      return;
    }
    throw failure;
  }

  private void handleMissingOffsets(OffsetOutOfRangeException failure) {
    Map<TopicPartition, Long> startOffsets =
        consumer.beginningOffsets(failure.partitions(), OFFSET_TIMEOUT);
    Map<TopicPartition, Long> endOffsets =
        consumer.endOffsets(failure.partitions(), OFFSET_TIMEOUT);
    // The offsets could be those of a new topic with the same name.
    failure
        .partitions()
        .forEach(partition -> checkTopicId(leaders.fetchTopicId(partition.partition())));
    List<TopicPartition> rejected = new ArrayList<>();
    for (TopicPartition partition : failure.partitions()) {
      PartitionWriter writer = getWriter(partition);
      long offset = writer.getReadOffset();
      long startOffset = Objects.requireNonNull(startOffsets.get(partition));
      if (writer.isVerifying && writer.polledOffset < startOffset && startOffset <= offset) {
        // Retention has removed the last record, so only the leader epoch can be checked.
        seekPartition(partition, offset, writer.position.leaderEpoch);
        continue;
      }
      rejected.add(partition);
      if (offset < startOffset) {
        writer.rejectPosition(
            new StopException(
                KafkaError.Kind.GAP,
                offset,
                startOffset,
                "Kafka deleted "
                    + (startOffset - offset)
                    + " offsets before the table read them"
                    + (offset == 0 && source.isDebezium()
                        ? ", so the table lacks rows of its source until the connector takes a new snapshot"
                        : "")));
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
        rejectTruncation(
            writer, positionCheck.createTruncation(writer, firstOffset), Optional.empty());
      }
    }
    seekPartitions(rejected);
  }

  private List<PartitionStatus> describePartitions() {
    List<PartitionStatus> partitions = new ArrayList<>();
    writers.forEach(
        (partition, writer) -> {
          long lag = getLag(writer);
          // The consumer does not fetch a stopped partition.
          Long endOffset =
              lag < 0 || writer.getStop() != null
                  ? ends.getEndOffset(writer)
                  : Long.valueOf(writer.getReadOffset() + lag);
          partitions.add(
              new PartitionStatus(partition.partition(), writer.getStoredOffset(), endOffset));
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
