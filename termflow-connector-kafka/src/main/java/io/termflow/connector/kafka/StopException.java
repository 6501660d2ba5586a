package io.termflow.connector.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Stops a table before a record or a range of offsets that it cannot apply. The thrower leaves the
 * partition's writer at or before {@code firstOffset}, with exactly the changes of the records
 * below its position. The session stores those, and then reports the cause. It is no {@code
 * TermflowException}, so that no handler takes it for a malformed record.
 */
final class StopException extends RuntimeException {
  private static final long serialVersionUID = 1;

  final KafkaError.Kind kind;
  final int partition;
  final long firstOffset;

  /** The offset at which reading continues if the cause is skipped. */
  final long resumeOffset;

  /** The start of the record, or null. */
  final @Nullable String value;

  /** {@code message} names the cause and its remedy; the session adds the position. */
  StopException(
      KafkaError.Kind kind,
      int partition,
      long firstOffset,
      long resumeOffset,
      String message,
      @Nullable String value) {
    super(message, null, false, false);
    this.kind = kind;
    this.partition = partition;
    this.firstOffset = firstOffset;
    this.resumeOffset = resumeOffset;
    this.value = value;
  }

  StopException(
      KafkaError.Kind kind, ConsumerRecord<ByteBuffer, ByteBuffer> record, String message) {
    this(
        kind,
        record.partition(),
        record.offset(),
        record.offset() + 1,
        message,
        KafkaError.formatValue(record.value() == null ? record.key() : record.value()));
  }
}
