package io.termflow.connector.kafka;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Reads single records of the partition that {@code consumer} is assigned. */
record RecordLookup(
    Consumer<ByteBuffer, ByteBuffer> consumer, TopicPartition partition, long firstOffset) {
  static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /** The last offsets before a position can be transaction markers or tombstones. */
  private static final int CHECKED_OFFSET_COUNT = 16;

  static RecordLookup assignPartition(
      Consumer<ByteBuffer, ByteBuffer> consumer, TopicPartition partition) {
    consumer.assign(List.of(partition));
    return new RecordLookup(
        consumer,
        partition,
        Objects.requireNonNull(
            consumer.beginningOffsets(List.of(partition), TIMEOUT).get(partition)));
  }

  /** Returns the end of the committed records. */
  long fetchEndOffset() {
    return Objects.requireNonNull(consumer.endOffsets(List.of(partition), TIMEOUT).get(partition));
  }

  /**
   * Returns the first offset below {@code endOffset} with a timestamp after {@code
   * timestampMillis}, if the next committed record has such a timestamp too, and otherwise {@link
   * Long#MAX_VALUE}. The broker's search also finds transaction markers.
   */
  long findOffsetAfter(long timestampMillis, long endOffset) {
    OffsetAndTimestamp found =
        consumer.offsetsForTimes(Map.of(partition, timestampMillis + 1), TIMEOUT).get(partition);
    if (found == null) {
      return Long.MAX_VALUE;
    }
    consumer.seek(partition, found.offset());
    var record = readRecord(Math.min(endOffset, fetchEndOffset()));
    return record != null && record.timestamp() > timestampMillis ? found.offset() : Long.MAX_VALUE;
  }

  @Nullable ConsumerRecord<ByteBuffer, ByteBuffer> findRecordBefore(
      long endOffset, boolean skipsTombstones) {
    ConsumerRecord<ByteBuffer, ByteBuffer> latest = null;
    consumer.seek(partition, Math.max(firstOffset, endOffset - CHECKED_OFFSET_COUNT));
    for (var record = readRecord(endOffset); record != null; record = readRecord(endOffset)) {
      latest = skipsTombstones && record.value() == null ? latest : record;
    }
    return latest;
  }

  /** Returns the offset after the last record with an earlier leader epoch than {@code record}. */
  long findEpochStart(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    long low = firstOffset;
    long high = record.offset();
    while (low < high) {
      long middle = (low + high) >>> 1;
      consumer.seek(partition, middle);
      var found = readRecord(high);
      if (found == null || found.leaderEpoch().equals(record.leaderEpoch())) {
        high = middle;
      } else {
        low = found.offset() + 1;
      }
    }
    return low;
  }

  /** Returns the next record, or null if there is none below {@code endOffset}. */
  private @Nullable ConsumerRecord<ByteBuffer, ByteBuffer> readRecord(long endOffset) {
    long startNanos = System.nanoTime();
    while (consumer.position(partition, TIMEOUT) < endOffset) {
      var records = consumer.poll(POLL_TIMEOUT).records(partition);
      if (!records.isEmpty()) {
        return records.getFirst().offset() < endOffset ? records.getFirst() : null;
      } else if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new TimeoutException("no record of " + partition + " arrived");
      }
    }
    return null;
  }
}
