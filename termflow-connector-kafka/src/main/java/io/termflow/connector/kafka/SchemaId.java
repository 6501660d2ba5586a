package io.termflow.connector.kafka;

import java.nio.ByteBuffer;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the schema of an Avro or Protobuf key or value. In Confluent's framing, the data
 * follows either the byte 0 and a number, or the byte 1 and a GUID. A producer can send that prefix
 * in a header instead.
 *
 * @param number 0 if {@code guid} is set
 * @param isKey selects the subject, because a number is unique only within a subject's context
 */
record SchemaId(int number, @Nullable UUID guid, boolean isKey) {
  private static final int NUMBER_PREFIX_BYTES = 5;
  private static final int GUID_PREFIX_BYTES = 17;

  /** Returns null unless {@code data} starts with a prefix. */
  static @Nullable SchemaId parsePrefix(@Nullable ByteBuffer data, boolean isKey) {
    if (data == null || data.remaining() < NUMBER_PREFIX_BYTES) {
      return null;
    }
    int start = data.position();
    if (data.get(start) == 0) {
      return new SchemaId(data.getInt(start + 1), null, isKey);
    }
    return data.get(start) == 1 && data.remaining() >= GUID_PREFIX_BYTES
        ? new SchemaId(0, new UUID(data.getLong(start + 1), data.getLong(start + 9)), isKey)
        : null;
  }

  /**
   * Returns {@code record} with the prefixes that its headers have at the start of its key and
   * value.
   */
  static ConsumerRecord<ByteBuffer, ByteBuffer> moveFromHeaders(
      ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    Header keyId = record.headers().lastHeader("__key_schema_id");
    Header valueId = record.headers().lastHeader("__value_schema_id");
    return keyId == null && valueId == null
        ? record
        : new ConsumerRecord<>(
            record.topic(),
            record.partition(),
            record.offset(),
            record.timestamp(),
            record.timestampType(),
            record.serializedKeySize(),
            record.serializedValueSize(),
            prependHeader(keyId, record.key()),
            prependHeader(valueId, record.value()),
            record.headers(),
            record.leaderEpoch());
  }

  private static @Nullable ByteBuffer prependHeader(
      @Nullable Header header, @Nullable ByteBuffer data) {
    return header == null || header.value() == null || data == null
        ? data
        : ByteBuffer.allocate(header.value().length + data.remaining())
            .put(header.value())
            .put(data.duplicate())
            .flip();
  }

  int getPrefixLength() {
    return guid == null ? NUMBER_PREFIX_BYTES : GUID_PREFIX_BYTES;
  }

  @Override
  public String toString() {
    return guid == null ? Integer.toString(number) : guid.toString();
  }
}
