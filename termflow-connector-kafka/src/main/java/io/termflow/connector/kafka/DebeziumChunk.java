package io.termflow.connector.kafka;

import io.termflow.core.batch.Batch;
import io.termflow.protocol.model.SourceChange;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive decoded records of one partition, which one write stores. A truncate event is a chunk
 * of its own.
 *
 * @param rows those of {@code changes}
 * @param malformed why a record has no change, or only the deletion of its old row; by offset
 * @param next the position after the poll, or null if further records follow in it
 */
record DebeziumChunk(
    PartitionWriter writer,
    List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
    List<SourceChange> changes,
    Batch rows,
    NavigableMap<Long, String> malformed,
    @Nullable OffsetAndMetadata next) {
  boolean isTruncate() {
    return !changes.isEmpty() && changes.getFirst().operation() == SourceChange.Operation.TRUNCATE;
  }

  /** Moves the writer's position past the first {@code recordCount} records. */
  void advancePosition(int recordCount) {
    ReadPosition position = writer.position;
    position.passRecords(records.subList(0, recordCount));
    for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records.subList(0, recordCount)) {
      position.recordEpoch(record.leaderEpoch().orElse(ReadPosition.NO_EPOCH), record.offset());
      position.offset = record.offset() + 1;
    }
    if (recordCount < records.size()) {
      position.offset = records.get(recordCount).offset();
    } else if (next != null) {
      position.recordEpoch(
          next.leaderEpoch().orElse(ReadPosition.NO_EPOCH),
          records.isEmpty() ? next.offset() : position.offset);
      position.offset = next.offset();
    }
  }
}
