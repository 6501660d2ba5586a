package io.termflow.frontend.kafka;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.value.Utf8;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Records of a topic that did not become rows. A table's errors are stored in further log
 * partitions after its own, one per log group. No view reads them, and they are as durable as its
 * rows.
 *
 * @param partition null for the whole topic
 * @param endOffset exclusive
 * @param value the start of a malformed record
 */
public record KafkaError(
    Kind kind,
    @Nullable Integer partition,
    @Nullable Long firstOffset,
    @Nullable Long endOffset,
    String message,
    @Nullable String value,
    long timeMicros) {
  /** The producer of a restore's writes to the error partition, which a backup omits. */
  public static final String RESTORE_PRODUCER = "kafka-restored-errors";

  private static final int MAX_VALUE_BYTES = 4096;
  private static final int MAX_LISTED_COUNT = 10_000;
  private static final List<DataType> TYPES =
      List.of(
          DataType.TEXT,
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.BIGINT,
          DataType.TEXT,
          DataType.TEXT,
          DataType.TIMESTAMPTZ);

  public enum Kind {
    MALFORMED,
    /** Kafka deleted the records before they were read. */
    GAP,
    /** The broker lost records that were read, and may reuse their offsets. */
    TRUNCATED,
    TOPIC_REPLACED,
    /** The reader continued on an assumption that it cannot check. */
    UNVERIFIED
  }

  /** Returns the start of a record as text, with U+FFFD for invalid bytes. */
  static @Nullable String formatValue(@Nullable ByteBuffer value) {
    if (value == null) {
      return null;
    }
    byte[] bytes = new byte[Math.min(value.remaining(), MAX_VALUE_BYTES)];
    value.get(value.position(), bytes);
    return Utf8.decode(bytes, 0, bytes.length);
  }

  /** Returns the definition under which the errors of {@code table} are written and read. */
  public static Relation.Table createLogTable(Relation.Table table, int groupCount) {
    return new Relation.Table(
        table.id(),
        table.name(),
        TYPES.stream().map(type -> new Relation.ColumnDefinition("", type, false, null)).toList(),
        List.of(),
        table.partitionCount() + groupCount,
        table.retentionMillis());
  }

  /**
   * Returns the error partition that starts in the same log group as the table's {@code
   * rowPartition}.
   */
  static int getErrorPartition(Relation.Table table, int rowPartition, int groupCount) {
    return table.partitionCount()
        + Math.floorMod(rowPartition - table.partitionCount(), groupCount);
  }

  static Batch createBatch(List<KafkaError> errors) {
    return Batch.fromRows(
        TYPES,
        errors.stream()
            .map(
                error ->
                    List.of(
                        Value.of(error.kind.name()),
                        encodeNumber(error.partition),
                        encodeNumber(error.firstOffset),
                        encodeNumber(error.endOffset),
                        encodeText(error.message),
                        encodeText(error.value),
                        Value.of(error.timeMicros)))
            .toList());
  }

  /** Returns the latest 10,000 errors of {@code table}, oldest first. */
  public static List<KafkaError> readLatest(
      ClusterGateway cluster, Relation.Table table, Cancellation cancellation) {
    List<KafkaError> errors =
        cluster
            .getOffsets(
                List.of(createLogTable(table, cluster.getLogGroupCount(table))), cancellation)
            .stream()
            .skip(table.partitionCount())
            .flatMap(range -> readPartition(cluster, table, range, cancellation).stream())
            .sorted(Comparator.comparingLong(KafkaError::timeMicros))
            .toList();
    return errors.subList(Math.max(0, errors.size() - MAX_LISTED_COUNT), errors.size());
  }

  private static List<KafkaError> readPartition(
      ClusterGateway cluster,
      Relation.Table table,
      PartitionRange range,
      Cancellation cancellation) {
    ScanSpec scan =
        new ScanSpec(IntStream.range(0, TYPES.size()).boxed().toList(), null, List.of(), -1, "UTC");
    List<KafkaError> errors = new ArrayList<>();
    for (long offset = Math.max(range.startOffset(), range.endOffset() - MAX_LISTED_COUNT);
        offset < range.endOffset(); ) {
      PartitionData data =
          cluster.fetch(
              new PartitionRead(
                  table.id(), range.partition(), offset, range.endOffset(), List.of(scan)),
              cancellation);
      for (Batch batch : data.batches().getFirst()) {
        IntStream.range(0, batch.rowCount())
            .mapToObj(batch::getRow)
            .map(KafkaError::decodeRow)
            .forEach(errors::add);
      }
      offset = data.nextOffset();
    }
    return errors;
  }

  private static KafkaError decodeRow(List<Value> row) {
    boolean hasOffsets = !row.get(1).isNull();
    return new KafkaError(
        Kind.valueOf(decodeText(row.get(0))),
        hasOffsets ? (int) row.get(1).getLong() : null,
        hasOffsets ? row.get(2).getLong() : null,
        hasOffsets ? row.get(3).getLong() : null,
        decodeText(row.get(4)),
        row.get(5).isNull() ? null : decodeText(row.get(5)),
        row.get(6).getLong());
  }

  private static Value encodeNumber(@Nullable Number number) {
    return number == null ? Value.NULL : Value.of(number.longValue());
  }

  private static Value encodeText(@Nullable String text) {
    return text == null ? Value.NULL : Value.of(text.replace('\0', '\uFFFD'));
  }

  private static String decodeText(Value value) {
    return new String(value.getBytes(), StandardCharsets.UTF_8);
  }
}
