package io.termflow.connector.kafka;

import io.termflow.protocol.model.InputStop;
import java.nio.ByteBuffer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The reason to stop a partition before a record or a range of offsets that the table cannot apply.
 * It takes effect through {@link PartitionWriter#stopBefore}. It is no {@code TermflowException},
 * so that no handler takes it for a malformed record.
 */
final class StopException extends RuntimeException {
  private static final long serialVersionUID = 1;

  final KafkaError.Kind kind;
  final long firstOffset;

  /** The offset at which reading continues if the cause is skipped. */
  final long resumeOffset;

  /** The start of the record, or null. */
  final @Nullable String value;

  /** Whether the cause can end by itself, so that the session tries again. */
  final boolean isTransient;

  /** {@code message} names the cause; the session adds the position and the way to continue. */
  StopException(KafkaError.Kind kind, long firstOffset, long resumeOffset, String message) {
    this(kind, firstOffset, resumeOffset, message, null, false);
  }

  StopException(
      KafkaError.Kind kind, ConsumerRecord<ByteBuffer, ByteBuffer> record, String message) {
    this(
        kind,
        record.offset(),
        record.offset() + 1,
        message,
        KafkaError.formatValue(record.value() == null ? record.key() : record.value()),
        false);
  }

  /** Continues a stop that an earlier session has reported. */
  StopException(InputStop stop) {
    this(
        KafkaError.Kind.valueOf(stop.kind()),
        stop.offset(),
        stop.resumeOffset(),
        stop.cause(),
        stop.value(),
        false);
  }

  private StopException(
      KafkaError.Kind kind,
      long firstOffset,
      long resumeOffset,
      String message,
      @Nullable String value,
      boolean isTransient) {
    super(message, null, false, false);
    this.kind = kind;
    this.firstOffset = firstOffset;
    this.resumeOffset = resumeOffset;
    this.value = value;
    this.isTransient = isTransient;
  }

  static StopException createTruncation(long offset, long firstLostOffset) {
    return new StopException(
        KafkaError.Kind.TRUNCATED,
        offset,
        firstLostOffset,
        "the broker lost its records from offset "
            + firstLostOffset
            + " on, which the table has read and keeps, and gives their offsets to new records");
  }

  StopException withRetry() {
    return new StopException(kind, firstOffset, resumeOffset, describeCause(), value, true);
  }

  String describeCause() {
    return String.valueOf(getMessage());
  }
}
