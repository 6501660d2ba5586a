package io.termflow.connector.kafka;

import io.termflow.connector.ConnectorContext;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.model.InputStop;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a session may continue at the offsets that a table has stored. Those are invalid
 * if another topic has taken the name, or if the broker has reused them.
 */
final class StartCheck {
  /**
   * The producer with this prefix and a topic id marks a reported replacement. Its sequence is 1
   * plus the number of partitions that wait for RESUME, which excludes those that are added later.
   */
  private static final String REPLACEMENT_PRODUCER_PREFIX = "kafka-topic/";

  private final ConnectorContext cluster;
  private final Relation.Table table;
  private final KafkaSource source;
  private final KafkaConnection connection;
  private final Admin admin;
  private final AtomicLong errorCount;

  StartCheck(
      ConnectorContext cluster,
      Relation.Table table,
      KafkaConnection connection,
      Admin admin,
      AtomicLong errorCount) {
    this.cluster = cluster;
    this.table = table;
    this.connection = connection;
    this.admin = admin;
    this.errorCount = errorCount;
    source = Objects.requireNonNull(table.kafka());
  }

  /**
   * Stops or moves those of the new {@code writers} that cannot continue.
   *
   * @param latest the table's source in the catalog, with its stops
   * @param producers those of the whole table
   */
  void checkWriters(
      List<PartitionWriter> writers,
      TopicDescription topic,
      KafkaSource latest,
      Map<String, ProducerPosition> producers) {
    String storedId = writers.getFirst().topicId;
    boolean isOriginal = TopicIdentity.isOriginalTopic(source, storedId, producers.keySet());
    // A table that has read nothing can find a start that does not depend on offsets in any topic.
    boolean canResolveStart =
        hasPortableStart()
            && TopicIdentity.listStoredIds(producers.keySet()).stream().allMatch(storedId::equals);
    long waitingCount =
        isOriginal || !storedId.equals(topic.topicId().toString())
            ? 0
            : reportReplacement(
                storedId, canResolveStart ? 0 : topic.partitions().size(), producers);
    // An earlier release's position names its topic. Another reader's new one proves nothing.
    boolean isTopicUnknown =
        source.topicId() == null
            && producers.values().stream()
                .noneMatch(
                    producer ->
                        producer.producer().startsWith(PartitionWriter.ROW_PRODUCER_PREFIX)
                            && producer.position() == null);

    boolean hasDisplacedRows =
        source.isDebezium() && UntrackedRows.hasDisplacedRows(producers.values());
    List<PartitionWriter> unresolved = new ArrayList<>();
    List<PartitionWriter> unverified = new ArrayList<>();
    for (PartitionWriter writer : writers) {
      if (findInvalidPosition(writer, latest) instanceof InputStop stop) {
        // The evidence can be gone, for example once the partition has grown past the position.
        writer.rejectPosition(new StopException(stop));
      } else if ((isOriginal || writer.hasStoredPosition())
          && TopicIdentity.isSuperseded(storedId, writer.partition, producers)) {
        rejectEarlierTopic(writer, producers);
      } else if (hasDisplacedRows && writer.hasStoredPosition()) {
        writer.rejectPosition(
            new StopException(
                KafkaError.Kind.UNKNOWN_POSITION,
                writer.getReadOffset(),
                writer.getReadOffset(),
                "an earlier release ended within a source transaction in which several rows share a key, and the table has only one of them; create the table again, or take a new snapshot after RESUME"));
      } else if (writer.hasStoredPosition()) {
        if (writer.hasLegacyPosition()) {
          unverified.add(writer);
        }
      } else if (writer.partition < waitingCount) {
        writer.rejectPosition(
            new StopException(KafkaError.Kind.TOPIC_REPLACED, 0, 0, describeReplacement()));
      } else if (canResolveStart
          && source.start() != null
          && (!isOriginal || (isTopicUnknown && writer.getReadOffset() > 0))) {
        unresolved.add(writer);
      } else if (isTopicUnknown
          && writer.getReadOffset() > 0
          && !isRequestedOffset(writer.getReadOffset())) {
        unverified.add(writer);
      }
    }
    resolveStarts(unresolved, isOriginal);
    new LegacyPositionCheck(cluster, table, connection).checkPositions(unverified);
  }

  /** The position in a topic that the table has left omits what it has read from the next one. */
  private void rejectEarlierTopic(PartitionWriter writer, Map<String, ProducerPosition> producers) {
    long offset = writer.getReadOffset();
    String cause =
        "topic \""
            + source.topic()
            + "\" has an id that the table has read before; it has since read a topic with another id, which can have had the same records";
    storeReport(
        REPLACEMENT_PRODUCER_PREFIX
            + writer.topicId
            + "/"
            + writer.partition
            + "/"
            + writer.position.topicGeneration,
        1,
        writer.partition,
        cause,
        producers);
    writer.rejectPosition(new StopException(KafkaError.Kind.TOPIC_REPLACED, offset, offset, cause));
  }

  private static @Nullable InputStop findInvalidPosition(
      PartitionWriter writer, KafkaSource latest) {
    InputStop stop = latest.findStop(writer.partition);
    return stop != null
            && KafkaError.Kind.valueOf(stop.kind()).invalidatesPosition()
            && stop.stream().equals(writer.topicId)
            && stop.offset() == writer.getStoredOffset()
        ? stop
        : null;
  }

  private boolean hasPortableStart() {
    return source.start() == null || source.start().offset() == null || isRequestedOffset(0);
  }

  private boolean isRequestedOffset(long offset) {
    return source.start() != null && Long.valueOf(offset).equals(source.start().offset());
  }

  /** In what can be the original topic, a later start means that retention has left a gap. */
  private void resolveStarts(List<PartitionWriter> writers, boolean canBeOriginal) {
    if (writers.isEmpty()) {
      return;
    }
    KafkaSource.Start start = Objects.requireNonNull(source.start());
    List<Integer> partitions = writers.stream().map(writer -> writer.partition).toList();
    List<Long> offsets = StartOffsets.listOffsets(admin, source.topic(), partitions, start);
    List<Long> firstOffsets =
        StartOffsets.fetchOffsets(admin, source.topic(), partitions, OffsetSpec.earliest());
    for (int index = 0; index < writers.size(); index++) {
      PartitionWriter writer = writers.get(index);
      if (!canBeOriginal || writer.getReadOffset() >= firstOffsets.get(index)) {
        writer.position.moveTo(offsets.get(index));
      }
    }
  }

  /**
   * Returns how many partitions wait for RESUME, which is {@code waitingCount} unless the
   * replacement was reported before.
   */
  private long reportReplacement(
      String topicId, int waitingCount, Map<String, ProducerPosition> producers) {
    String producer = REPLACEMENT_PRODUCER_PREFIX + topicId;
    return storeReport(producer, 1L + waitingCount, null, describeReplacement(), producers) - 1;
  }

  /** Returns {@code sequence}, or that of the report which {@code producer} has already stored. */
  private long storeReport(
      String producer,
      long sequence,
      @Nullable Integer partition,
      String cause,
      Map<String, ProducerPosition> producers) {
    if (producers.get(producer) instanceof ProducerPosition reported) {
      return reported.sequence();
    }
    var error =
        new KafkaError(
            KafkaError.Kind.TOPIC_REPLACED,
            partition,
            null,
            null,
            cause,
            null,
            cluster.getWallMicros());
    PartitionWriter.storeTopicErrors(cluster, table, List.of(error), producer, sequence);
    errorCount.incrementAndGet();
    return sequence;
  }

  private String describeReplacement() {
    return "topic \""
        + source.topic()
        + "\" has another id, so it was created again or is a mirror; the table lacks the unread records of the old one, and a mirror can have records that the table has already read";
  }
}
