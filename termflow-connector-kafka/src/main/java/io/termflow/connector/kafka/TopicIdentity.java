package io.termflow.connector.kafka;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the topic id under which a table's positions are stored. A broker before Kafka 2.8
 * reports {@link #UNKNOWN}; the first real id after its upgrade is the same topic.
 */
public final class TopicIdentity {
  static final String UNKNOWN = Uuid.ZERO_UUID.toString();

  /** The producer with this prefix names the real id of the positions under {@link #UNKNOWN}. */
  static final String ALIAS_PRODUCER_PREFIX = "kafka-topic-alias/";

  private TopicIdentity() {}

  /** Returns the topic ids for which {@code producers} have a position. */
  static List<String> listStoredIds(Set<String> producers) {
    String prefix = PartitionWriter.ROW_PRODUCER_PREFIX;
    return producers.stream()
        .filter(producer -> producer.startsWith(prefix))
        .map(producer -> producer.substring(prefix.length(), producer.lastIndexOf('/')))
        .distinct()
        .toList();
  }

  /** Returns whether the table was created on the topic whose positions have {@code storedId}. */
  static boolean isOriginalTopic(KafkaSource source, String storedId, Set<String> producers) {
    String originalId = source.topicId();
    return originalId == null || originalId.equals(UNKNOWN) || storedId.equals(UNKNOWN)
        ? listStoredIds(producers).stream().allMatch(storedId::equals)
        : originalId.equals(storedId);
  }

  /**
   * Returns {@code table} with the id of its original topic, if an earlier release stored that only
   * in the names of {@code producers}. After several topics, the start offsets apply to none.
   */
  public static Relation.Table addTopicId(Relation.Table table, Set<String> producers) {
    KafkaSource source = table.kafka();
    List<String> storedIds = source == null ? List.of() : listStoredIds(producers);
    return source == null || source.topicId() != null || storedIds.isEmpty()
        ? table
        : table.withKafka(
            source.withResolvedStart(
                storedIds.getLast(), storedIds.size() == 1 ? source.startOffsets() : List.of()));
  }

  /**
   * Returns whether the table has read {@code partition} of another topic since it stored its
   * position in the topic {@code storedId}, or without storing one.
   */
  static boolean isSuperseded(
      String storedId, int partition, Map<String, ProducerPosition> producers) {
    return findOtherGeneration(storedId, partition, producers)
        > getGeneration(
            producers.get(PartitionWriter.ROW_PRODUCER_PREFIX + storedId + "/" + partition));
  }

  /** Returns the highest generation of {@code partition} in the other topics, or -1 without one. */
  static int findOtherGeneration(
      String storedId, int partition, Map<String, ProducerPosition> producers) {
    String prefix = PartitionWriter.ROW_PRODUCER_PREFIX;
    String suffix = "/" + partition;
    String ownName = prefix + storedId + suffix;
    return producers.keySet().stream()
        .filter(name -> name.endsWith(suffix) && name.startsWith(prefix) && !name.equals(ownName))
        .mapToInt(name -> getGeneration(producers.get(name)))
        .max()
        .orElse(-1);
  }

  private static int getGeneration(@Nullable ProducerPosition producer) {
    if (producer == null) {
      return -1;
    }
    PartitionPosition position = PartitionPosition.decodePosition(producer);
    return position == null ? 0 : position.topicGeneration();
  }

  static String chooseStoredId(String reportedId, Set<String> producers) {
    List<String> storedIds = listStoredIds(producers);
    if (reportedId.equals(UNKNOWN)) {
      if (storedIds.size() > 1) {
        throw new TermflowException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the broker reports no topic id, and the table has read the topics with ids "
                + storedIds);
      }
      return storedIds.isEmpty() ? UNKNOWN : storedIds.getFirst();
    }
    boolean isFirstRealId =
        storedIds.equals(List.of(UNKNOWN))
            && producers.stream().noneMatch(producer -> producer.startsWith(ALIAS_PRODUCER_PREFIX));
    return isFirstRealId || producers.contains(ALIAS_PRODUCER_PREFIX + reportedId)
        ? UNKNOWN
        : reportedId;
  }
}
