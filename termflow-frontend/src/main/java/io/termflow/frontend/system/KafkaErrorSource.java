package io.termflow.frontend.system;

import io.termflow.connector.kafka.KafkaError;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.query.BatchSource;
import io.termflow.frontend.query.TableSource;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Reads the rows of termflow.kafka_errors from the log. */
final class KafkaErrorSource {
  private static final int MAX_LISTED_COUNT = 10_000;
  private static final int TIME_COLUMN_INDEX = 6;

  private KafkaErrorSource() {}

  /**
   * Streams the latest 10,000 errors of {@code table}, one log partition after another. The columns
   * are in the order of the components of {@link KafkaError}.
   */
  static BatchSource openLatest(
      ClusterGateway cluster,
      Cancellation cancellation,
      MemoryPool.Reservation memory,
      Relation.Table table) {
    Relation.Table logTable = KafkaError.createLogTable(table, cluster.getLogGroupCount(table));
    List<PartitionRange> ranges =
        cluster.getOffsets(List.of(logTable), cancellation).stream()
            .skip(table.partitionCount())
            .map(range -> selectSuffix(range, MAX_LISTED_COUNT))
            .filter(range -> range.startOffset() < range.endOffset())
            .toList();
    return BatchSource.concatenateAll(
        (ranges.size() > 1 ? selectLatest(cluster, cancellation, ranges) : ranges)
            .stream()
                .map(range -> TableSource.openLog(cluster, cancellation, memory, logTable, range))
                .toList());
  }

  /** Shortens each of {@code ranges} to its share of the 10,000 latest detection times. */
  private static List<PartitionRange> selectLatest(
      ClusterGateway cluster, Cancellation cancellation, List<PartitionRange> ranges) {
    record Detection(PartitionRange range, long timeMicros) {}
    Map<PartitionRange, Long> rowCounts =
        ranges.stream()
            .flatMap(
                range ->
                    readTimes(cluster, cancellation, range)
                        .mapToObj(time -> new Detection(range, time)))
            .sorted(Comparator.comparingLong(Detection::timeMicros).reversed())
            .limit(MAX_LISTED_COUNT)
            .collect(Collectors.groupingBy(Detection::range, Collectors.counting()));
    return ranges.stream()
        .map(range -> selectSuffix(range, rowCounts.getOrDefault(range, 0L)))
        .toList();
  }

  private static PartitionRange selectSuffix(PartitionRange range, long maxRowCount) {
    return new PartitionRange(
        range.relationId(),
        range.partition(),
        Math.max(range.startOffset(), range.endOffset() - maxRowCount),
        range.endOffset());
  }

  private static LongStream readTimes(
      ClusterGateway cluster, Cancellation cancellation, PartitionRange range) {
    ScanSpec scan = new ScanSpec(List.of(TIME_COLUMN_INDEX), null, List.of(), -1, "UTC");
    LongStream.Builder times = LongStream.builder();
    for (long offset = range.startOffset(); offset < range.endOffset(); ) {
      PartitionData data =
          cluster.fetch(
              new PartitionRead(
                  range.relationId(), range.partition(), offset, range.endOffset(), List.of(scan)),
              cancellation);
      for (Batch batch : data.batches().getFirst()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          times.add(batch.getColumn(0).getValue(row).getLong());
        }
      }
      offset = data.nextOffset();
    }
    return times.build();
  }
}
