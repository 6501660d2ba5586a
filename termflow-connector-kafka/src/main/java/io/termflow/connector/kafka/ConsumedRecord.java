package io.termflow.connector.kafka;

import io.termflow.formats.RecordMetadata;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** The metadata of a record of Kafka's consumer. */
record ConsumedRecord(ConsumerRecord<ByteBuffer, ByteBuffer> record) implements RecordMetadata {
  @Override
  public int getPartition() {
    return record.partition();
  }

  @Override
  public long getOffset() {
    return record.offset();
  }

  @Override
  public long getTimestampMillis() {
    return record.timestamp();
  }

  @Override
  public @Nullable ByteBuffer getRawKey() {
    return removePrefix(record.key(), record.serializedKeySize());
  }

  @Override
  public @Nullable ByteBuffer getRawValue() {
    return removePrefix(record.value(), record.serializedValueSize());
  }

  @Override
  public List<Header> listHeaders() {
    return Arrays.stream(record.headers().toArray())
        .map(
            header ->
                new Header(
                    header.key(), header.value() == null ? null : ByteBuffer.wrap(header.value())))
        .toList();
  }

  /** Reverts {@link SchemaId#moveFromHeaders}. */
  private static @Nullable ByteBuffer removePrefix(@Nullable ByteBuffer data, int serializedSize) {
    return data == null ? null : data.slice(data.limit() - serializedSize, serializedSize);
  }
}
