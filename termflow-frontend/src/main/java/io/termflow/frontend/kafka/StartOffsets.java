package io.termflow.frontend.kafka;

import io.termflow.protocol.model.KafkaSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Resolves a table's start to offsets once, so that every reader starts at the same records. */
final class StartOffsets {
  private static final int TIMEOUT_MILLIS = 5000;

  private StartOffsets() {}

  /** Returns an offset within the current range of each partition. */
  static List<Long> listOffsets(
      Admin admin, String topic, int partitionCount, KafkaSource.Start start) {
    List<TopicPartition> partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new TopicPartition(topic, index))
            .toList();
    List<Long> firstOffsets = fetchOffsets(admin, partitions, OffsetSpec.earliest());
    List<Long> endOffsets = fetchOffsets(admin, partitions, OffsetSpec.latest());
    List<Long> requested =
        start.offset() != null
            ? Collections.nCopies(partitionCount, start.offset())
            : fetchOffsets(admin, partitions, OffsetSpec.forTimestamp(start.timeMillis()));
    List<Long> offsets = new ArrayList<>();
    for (int index = 0; index < partitionCount; index++) {
      // Kafka reports -1 for a time after the last record.
      long offset = requested.get(index) < 0 ? Long.MAX_VALUE : requested.get(index);
      offsets.add(Math.max(firstOffsets.get(index), Math.min(offset, endOffsets.get(index))));
    }
    return offsets;
  }

  private static List<Long> fetchOffsets(
      Admin admin, List<TopicPartition> partitions, OffsetSpec spec) {
    ListOffsetsResult result =
        admin.listOffsets(
            partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> spec)),
            new ListOffsetsOptions(IsolationLevel.READ_COMMITTED).timeoutMs(TIMEOUT_MILLIS));
    return partitions.stream()
        .map(
            partition ->
                result
                    .partitionResult(partition)
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join()
                    .offset())
        .toList();
  }
}
