package io.termflow.connector.kafka;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a broker still has the records below a position. Leader epochs do not suffice,
 * because a broker that starts from an older copy of its files uses them again. The consumer
 * therefore reads a partition's last record again after each seek and each new connection.
 */
final class PositionCheck {
  private final KafkaConnection connection;
  private final LeaderClient leaders;
  private final String topic;

  PositionCheck(KafkaConnection connection, LeaderClient leaders, String topic) {
    this.connection = connection;
    this.leaders = leaders;
    this.topic = topic;
  }

  /** Returns the truncation that the leader's {@code end} shows, or null. */
  @Nullable StopException checkEnd(PartitionWriter writer, ListOffsetsResultInfo end) {
    ReadPosition position = writer.position;
    int currentEpoch = end.leaderEpoch().orElse(ReadPosition.NO_EPOCH);
    if (currentEpoch != ReadPosition.NO_EPOCH
        && currentEpoch < position.leaderEpoch
        && position.offset > 0) {
      long maxOffset = Math.min(end.offset(), position.epochStartOffset);
      long lostOffset =
          lookUpOffset(
              writer,
              lookup -> {
                // A broker starts a new epoch at the end of its copy.
                var record = lookup.findRecordBefore(end.offset(), false);
                return record != null && record.leaderEpoch().orElse(-1) == currentEpoch
                    ? Math.min(maxOffset, lookup.findEpochStart(record))
                    : maxOffset;
              });
      return createTruncation(writer, lostOffset);
    }
    // The consumer finds an end below the offset from which it fetches.
    return position.lastRecord != null
            && position.lastRecord.offset() <= end.offset()
            && end.offset() < position.offset
        ? createTruncation(writer, end.offset())
        : null;
  }

  /**
   * Returns the truncation that {@code records} show, or null. They are the first ones from the
   * offset of the position's last record on.
   */
  @Nullable StopException checkRecords(
      PartitionWriter writer, List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
    ReadPosition position = writer.position;
    RecordIdentity expected = requireNonNull(position.lastRecord);
    boolean hasOffset = !records.isEmpty() && records.getFirst().offset() == expected.offset();
    if (hasOffset
        ? !expected.equals(RecordIdentity.fromRecord(records.getFirst()))
        : leaders.isIntact(writer.partition, expected.offset(), expected.offset() + 1)) {
      return createTruncation(
          writer,
          hasOffset
              ? position.findFirstLostOffset(
                  records.getFirst().leaderEpoch().orElse(position.leaderEpoch), expected.offset())
              : expected.offset());
    }
    int nextIndex = hasOffset ? 1 : 0;
    if (nextIndex < records.size() && records.get(nextIndex).offset() < position.offset) {
      return createTruncation(writer, records.get(nextIndex).offset());
    }
    // Compaction has removed the record, so the timestamps of the earlier ones are compared.
    long unreadOffset =
        hasOffset ? position.offset : findUnreadOffset(writer, position.contiguousStartOffset);
    return unreadOffset < position.offset
        ? StopException.createTruncation(position.offset, unreadOffset)
        : null;
  }

  /**
   * Returns the truncation that the next {@code records} of a position without a last record show,
   * or null.
   */
  @Nullable StopException checkEpoch(
      PartitionWriter writer, List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
    ReadPosition position = writer.position;
    // The consumer accepts a broker that lacks the position's epoch, if an earlier one is long
    // enough.
    return position.lastRecord == null
            && position.epochStartOffset < position.offset
            && !records.isEmpty()
            && records.getFirst().leaderEpoch().orElse(Integer.MAX_VALUE) < position.leaderEpoch
        ? createTruncation(writer, position.epochStartOffset)
        : null;
  }

  /** The broker has lost the records from {@code lostOffset} on, or from an earlier offset. */
  StopException createTruncation(PartitionWriter writer, long lostOffset) {
    return StopException.createTruncation(
        writer.getReadOffset(), Math.min(lostOffset, findUnreadOffset(writer, writer.startOffset)));
  }

  /**
   * Returns the offset of the first record whose timestamp is later than all that were read, if
   * that is at least {@code minOffset}. Otherwise it returns {@link Long#MAX_VALUE}.
   */
  private long findUnreadOffset(PartitionWriter writer, long minOffset) {
    long timestampMillis = writer.position.maxTimestampMillis;
    long offset =
        timestampMillis <= 0
            ? Long.MAX_VALUE
            : lookUpOffset(
                writer, lookup -> lookup.findOffsetAfter(timestampMillis, writer.getReadOffset()));
    return offset < minOffset ? Long.MAX_VALUE : offset;
  }

  private long lookUpOffset(PartitionWriter writer, ToLongFunction<RecordLookup> search) {
    Consumer<ByteBuffer, ByteBuffer> consumer = connection.createLookupConsumer();
    try {
      return search.applyAsLong(
          RecordLookup.assignPartition(consumer, new TopicPartition(topic, writer.partition)));
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }
}
