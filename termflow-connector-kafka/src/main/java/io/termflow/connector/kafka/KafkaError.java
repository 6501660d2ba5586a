package io.termflow.connector.kafka;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.Utf8;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.util.List;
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
    /** An earlier release stored an offset, and the records before it can have changed. */
    UNKNOWN_POSITION,
    /** The table has a column whose values it ignored in earlier records. */
    MISSING_VALUES,
    /** A Debezium event omits values, and the table has no current copy of them. */
    OMITTED_VALUES,
    /** The positions and times of two records of one row do not order them. */
    UNKNOWN_ORDER,
    /** Several rows of a source database have one key of the table. */
    KEY_CONFLICT,
    /** A new snapshot of a source database omits rows of the table. */
    MISSING_ROWS;

    /** Returns whether the stored offset may not separate the read records from the unread ones. */
    boolean invalidatesPosition() {
      return this == TRUNCATED || this == TOPIC_REPLACED || this == UNKNOWN_POSITION;
    }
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

  private static Value encodeNumber(@Nullable Number number) {
    return number == null ? Value.NULL : Value.of(number.longValue());
  }

  private static Value encodeText(@Nullable String text) {
    return text == null ? Value.NULL : Value.of(text.replace('\0', '\uFFFD'));
  }
}
