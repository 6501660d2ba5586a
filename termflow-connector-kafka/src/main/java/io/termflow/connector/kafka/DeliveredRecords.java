package io.termflow.connector.kafka;

import static io.termflow.connector.kafka.SinkTopic.await;
import static java.util.Objects.requireNonNull;

import io.termflow.connector.sink.SinkStoppedException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/**
 * The evidence that a topic has not lost the records of its sink. A partition loses only a suffix,
 * and only at a change of its leader epoch. So a writer commits only under the leader epochs of its
 * start, and stores the end offset and leader epoch of its last record in each partition. The next
 * writer verifies those of the partitions whose leader epoch has changed.
 */
final class DeliveredRecords {
  private static final int TIMEOUT_MILLIS = 10_000;

  /** The brokers expire the offset of each partition separately. */
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final SinkTopic topic;
  private final Admin admin;
  private final List<TopicPartition> partitions;
  private final Map<TopicPartition, ListOffsetsResultInfo> initialEnds;

  /** By partition, the end of the last record, as of the latest {@link #prepareCommit}. */
  private final Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>();

  /** By partition index, the end offset of the open transaction's last record, or 0. */
  private final AtomicLongArray acknowledgedOffsets;

  private volatile boolean hasUnknownPosition;
  private long refreshNanos = System.nanoTime();

  /**
   * Follows the fencing of earlier writers. Stops the sink unless the last record before each of
   * the {@code stored} positions is committed, or was removed by retention or compaction.
   */
  DeliveredRecords(
      SinkTopic topic,
      Admin admin,
      List<TopicPartition> partitions,
      Map<TopicPartition, OffsetAndMetadata> stored) {
    this.topic = topic;
    this.admin = admin;
    this.partitions = partitions;
    acknowledgedOffsets = new AtomicLongArray(partitions.size());
    initialEnds = listEnds(IsolationLevel.READ_UNCOMMITTED);
    for (TopicPartition partition : partitions) {
      if (stored.get(partition) instanceof OffsetAndMetadata position && position.offset() > 0) {
        positions.put(
            partition, new OffsetAndMetadata(position.offset(), position.leaderEpoch(), ""));
      }
    }
    verifyPositions();
    verifyTransactionEnds();
  }

  /** Runs on the producer's thread. */
  void addRecord(RecordMetadata record) {
    if (record.hasOffset() && record.partition() < acknowledgedOffsets.length()) {
      acknowledgedOffsets.lazySet(record.partition(), record.offset() + 1);
    } else {
      hasUnknownPosition = true;
    }
  }

  /**
   * Follows a flush of the producer. Returns the positions to commit with the transaction, which
   * include that of {@code requiredPartition}.
   */
  Map<TopicPartition, OffsetAndMetadata> prepareCommit(TopicPartition requiredPartition) {
    if (hasUnknownPosition) {
      throw new KafkaException(
          "a record is in a new partition or has no offset, so its transaction is repeated");
    }
    Map<TopicPartition, OffsetAndMetadata> changed = new HashMap<>();
    for (TopicPartition partition : partitions) {
      long endOffset = acknowledgedOffsets.getAndSet(partition.partition(), 0);
      if (endOffset > 0) {
        changed.put(
            partition,
            new OffsetAndMetadata(endOffset, getInitialEnd(partition).leaderEpoch(), ""));
      }
    }
    positions.putAll(changed);
    checkLeaders();
    if (System.nanoTime() - refreshNanos >= REFRESH_INTERVAL_NANOS) {
      refreshNanos = System.nanoTime();
      changed.putAll(positions);
    }
    changed.put(
        requiredPartition, positions.getOrDefault(requiredPartition, new OffsetAndMetadata(0)));
    return changed;
  }

  /** Fails if a partition can have lost records since the start of this writer. */
  void checkLeaders() {
    listEnds(IsolationLevel.READ_UNCOMMITTED)
        .forEach(
            (partition, end) -> {
              if (!end.leaderEpoch().equals(getInitialEnd(partition).leaderEpoch())
                  || (positions.get(partition) instanceof OffsetAndMetadata position
                      && end.offset() < position.offset())) {
                throw new KafkaException(
                    "partition "
                        + partition.partition()
                        + " has a new leader, so the sink verifies its delivered records");
              }
            });
  }

  private ListOffsetsResultInfo getInitialEnd(TopicPartition partition) {
    return requireNonNull(initialEnds.get(partition));
  }

  private Map<TopicPartition, ListOffsetsResultInfo> listEnds(IsolationLevel isolation) {
    return await(
        admin
            .listOffsets(
                partitions.stream()
                    .collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest())),
                new ListOffsetsOptions(isolation).timeoutMs(TIMEOUT_MILLIS))
            .all());
  }

  private void verifyPositions() {
    Map<TopicPartition, OffsetAndMetadata> unverified = new HashMap<>();
    positions.forEach(
        (partition, position) -> {
          ListOffsetsResultInfo end = getInitialEnd(partition);
          if (end.leaderEpoch().orElse(Integer.MAX_VALUE) < position.leaderEpoch().orElse(0)) {
            throw createFormerLeaderFailure(partition);
          } else if (end.offset() < position.offset()) {
            throw createStop(partition, position, "record");
          } else if (!end.leaderEpoch().equals(position.leaderEpoch())) {
            unverified.put(partition, position);
          }
        });
    if (unverified.isEmpty()) {
      return;
    }
    Consumer<ByteBuffer, ByteBuffer> consumer = createConsumer(IsolationLevel.READ_COMMITTED);
    try {
      unverified.forEach((partition, position) -> verifyPosition(consumer, partition, position));
    } finally {
      closeConsumer(consumer);
    }
  }

  private void verifyPosition(
      Consumer<ByteBuffer, ByteBuffer> consumer,
      TopicPartition partition,
      OffsetAndMetadata position) {
    List<TopicPartition> assignment = List.of(partition);
    consumer.assign(assignment);
    // A consumer validates a leader epoch only if it already knows the partition's leader.
    long stableOffset = requireNonNull(consumer.endOffsets(assignment).get(partition));
    try {
      consumer.seek(partition, position);
      consumer.position(partition);
    } catch (LogTruncationException truncation) {
      throw truncation.divergentOffsets().isEmpty()
          ? createFormerLeaderFailure(partition)
          : createStop(partition, position, "record");
    }
    if (requireNonNull(consumer.beginningOffsets(assignment).get(partition)) >= position.offset()) {
      return;
    } else if (stableOffset < position.offset() && !hasOpenTransaction(partition)) {
      throw new KafkaException(
          "an open transaction of another producer hides the sink's records in partition "
              + partition.partition());
    }
    // Without its commit marker, a transaction stays open, or is aborted with the next one.
    if (stableOffset < position.offset()
        || (!hasLastRecord(consumer, partition, position)
            && isLastRecordStored(partition, position))) {
      throw createStop(partition, position, "commit of the record");
    }
  }

  /** The next commit would also commit the records of a transaction whose abort marker is lost. */
  private void verifyTransactionEnds() {
    listEnds(IsolationLevel.READ_COMMITTED)
        .forEach(
            (partition, stableEnd) -> {
              ListOffsetsResultInfo end = getInitialEnd(partition);
              boolean isVerified =
                  positions.get(partition) instanceof OffsetAndMetadata position
                      && position.leaderEpoch().equals(end.leaderEpoch());
              if (!isVerified
                  && stableEnd.offset() < end.offset()
                  && hasOpenTransaction(partition)) {
                throw new SinkStoppedException(
                    "partition %s of topic \"%s\" has lost the end of a transaction of the sink, as after a power loss or an unclean leader election; if a broker was only cut off, run ALTER SINK ... RESUME, and otherwise drop the sink and create it again with a new topic"
                        .formatted(partition.partition(), partition.topic()));
              }
            });
  }

  /** The fencing has ended every transaction of the sink that its coordinator knows. */
  private boolean hasOpenTransaction(TopicPartition partition) {
    String transactionalId = topic.getTransactionalId();
    long producerId =
        await(admin.describeTransactions(List.of(transactionalId)).description(transactionalId))
            .producerId();
    return await(admin.describeProducers(List.of(partition)).partitionResult(partition))
        .activeProducers()
        .stream()
        .anyMatch(
            producer ->
                producer.producerId() == producerId
                    && producer.currentTransactionStartOffset().isPresent());
  }

  private boolean isLastRecordStored(TopicPartition partition, OffsetAndMetadata position) {
    Consumer<ByteBuffer, ByteBuffer> consumer = createConsumer(IsolationLevel.READ_UNCOMMITTED);
    try {
      consumer.assign(List.of(partition));
      return hasLastRecord(consumer, partition, position);
    } finally {
      closeConsumer(consumer);
    }
  }

  private static boolean hasLastRecord(
      Consumer<ByteBuffer, ByteBuffer> consumer,
      TopicPartition partition,
      OffsetAndMetadata position) {
    return new RecordLookup(consumer, partition, position.offset() - 1)
            .findRecordBefore(position.offset(), /* skipsTombstones= */ false)
        != null;
  }

  /** Each fetch returns one batch, at once. */
  private Consumer<ByteBuffer, ByteBuffer> createConsumer(IsolationLevel isolation) {
    Properties properties = topic.createProperties(Map.of());
    properties.remove("group.id");
    properties.putAll(
        Map.of(
            "isolation.level", isolation.toString(),
            "enable.auto.commit", "false",
            "auto.offset.reset", "none",
            "allow.auto.create.topics", "false",
            "max.partition.fetch.bytes", "1",
            "fetch.max.wait.ms", "0",
            "default.api.timeout.ms", Integer.toString(TIMEOUT_MILLIS)));
    return new KafkaConsumer<>(
        properties, new ByteBufferDeserializer(), new ByteBufferDeserializer());
  }

  private static void closeConsumer(Consumer<ByteBuffer, ByteBuffer> consumer) {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  /** A broker that is cut off from its controller keeps answering from its old log. */
  private static KafkaException createFormerLeaderFailure(TopicPartition partition) {
    return new KafkaException(
        "a former leader of partition " + partition.partition() + " has answered");
  }

  private static SinkStoppedException createStop(
      TopicPartition partition, OffsetAndMetadata position, String subject) {
    return new SinkStoppedException(
        "partition %s of topic \"%s\" has lost the %s that the sink had delivered at offset %s, as after a power loss or an unclean leader election; drop the sink and create it again with a new topic"
            .formatted(partition.partition(), partition.topic(), subject, position.offset() - 1));
  }
}
