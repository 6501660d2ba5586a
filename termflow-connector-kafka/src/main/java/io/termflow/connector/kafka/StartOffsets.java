package io.termflow.connector.kafka;

import io.termflow.protocol.model.KafkaSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Resolves a table's start to offsets once, so that every reader starts at the same records. */
final class StartOffsets {
  private static final int TIMEOUT_MILLIS = 5000;

  private StartOffsets() {}

  /** Returns an offset within the current range of each partition. */
  static List<Long> listOffsets(
      Admin admin, String topic, List<Integer> indexes, KafkaSource.Start start) {
    int partitionCount = indexes.size();
    List<TopicPartition> partitions = listPartitions(topic, indexes);
    // Only 'latest' moves back to the start of an open transaction.
    IsolationLevel level =
        Long.valueOf(Long.MAX_VALUE).equals(start.offset())
            ? IsolationLevel.READ_COMMITTED
            : IsolationLevel.READ_UNCOMMITTED;
    List<Long> firstOffsets = fetchOffsets(admin, partitions, OffsetSpec.earliest(), level);
    List<Long> endOffsets = fetchOffsets(admin, partitions, OffsetSpec.latest(), level);
    List<Long> requested =
        start.offset() != null
            ? Collections.nCopies(partitionCount, start.offset())
            : fetchOffsets(admin, partitions, OffsetSpec.forTimestamp(start.timeMillis()), level);
    List<Long> offsets = new ArrayList<>();
    for (int index = 0; index < partitionCount; index++) {
      // Kafka reports -1 for a time after the last record.
      long offset = requested.get(index) < 0 ? Long.MAX_VALUE : requested.get(index);
      offsets.add(Math.max(firstOffsets.get(index), Math.min(offset, endOffsets.get(index))));
    }
    return offsets;
  }

  /** Returns the end and the leader epoch of those {@code partitions} whose leader answers. */
  static Map<TopicPartition, ListOffsetsResultInfo> findEnds(
      Admin admin, Collection<TopicPartition> partitions) {
    ListOffsetsResult result =
        requestOffsets(admin, partitions, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
    Map<TopicPartition, ListOffsetsResultInfo> ends = new HashMap<>();
    for (TopicPartition partition : partitions) {
      getResult(result, partition)
          .handle(
              (end, failure) ->
                  failure == null ? Optional.of(end) : Optional.<ListOffsetsResultInfo>empty())
          .join()
          .ifPresent(end -> ends.put(partition, end));
    }
    return ends;
  }

  /** Starts a request for the end of the committed records in each partition of {@code indexes}. */
  static List<CompletableFuture<ListOffsetsResultInfo>> requestCommittedEnds(
      Admin admin, String topic, List<Integer> indexes) {
    List<TopicPartition> partitions = listPartitions(topic, indexes);
    ListOffsetsResult result =
        requestOffsets(admin, partitions, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
    return partitions.stream().map(partition -> getResult(result, partition)).toList();
  }

  /** Returns the offset of each partition of {@code indexes}, including uncommitted records. */
  static List<Long> fetchOffsets(
      Admin admin, String topic, List<Integer> indexes, OffsetSpec spec) {
    return fetchOffsets(
        admin, listPartitions(topic, indexes), spec, IsolationLevel.READ_UNCOMMITTED);
  }

  private static List<TopicPartition> listPartitions(String topic, List<Integer> indexes) {
    return indexes.stream().map(index -> new TopicPartition(topic, index)).toList();
  }

  private static List<Long> fetchOffsets(
      Admin admin, List<TopicPartition> partitions, OffsetSpec spec, IsolationLevel level) {
    ListOffsetsResult result = requestOffsets(admin, partitions, spec, level);
    return partitions.stream()
        .map(partition -> getResult(result, partition).join().offset())
        .toList();
  }

  private static ListOffsetsResult requestOffsets(
      Admin admin, Collection<TopicPartition> partitions, OffsetSpec spec, IsolationLevel level) {
    return admin.listOffsets(
        partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> spec)),
        new ListOffsetsOptions(level).timeoutMs(TIMEOUT_MILLIS));
  }

  private static CompletableFuture<ListOffsetsResultInfo> getResult(
      ListOffsetsResult result, TopicPartition partition) {
    return result.partitionResult(partition).toCompletionStage().toCompletableFuture();
  }
}
