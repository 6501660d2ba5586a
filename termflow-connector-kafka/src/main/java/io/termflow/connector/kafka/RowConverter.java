package io.termflow.connector.kafka;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.formats.ChangeDecoder;
import io.termflow.formats.MemberHistory;
import io.termflow.formats.RecordDecoder;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Converts records that are each one row: appended ones, or upserts and their tombstones. */
final class RowConverter implements RecordConverter {
  private final Relation.Table table;
  private final KafkaSource source;
  private final KafkaConnection connection;
  private final Map<TopicPartition, PartitionWriter> writers;
  private final RefusedRecords refusedRecords;
  private final RecordDecoder decoder;
  private final ChangeDecoder changeDecoder;

  /** {@code writers} is the session's own map. */
  RowConverter(
      Relation.Table table,
      KafkaConnection connection,
      MemberHistory memberHistory,
      Map<TopicPartition, PartitionWriter> writers,
      RefusedRecords refusedRecords) {
    this.refusedRecords = refusedRecords;
    this.table = table;
    this.connection = connection;
    this.writers = writers;
    source = requireNonNull(table.kafka());
    decoder = new RecordDecoder(table, source, memberHistory);
    changeDecoder =
        new ChangeDecoder(table, decoder, connection.createJsonConverter(table, memberHistory));
  }

  @Override
  public void addRecords(ConsumerRecords<ByteBuffer, ByteBuffer> records) {
    decoder.resetDecodedBytes();
    records
        .nextOffsets()
        .forEach(
            (partition, next) ->
                decodeRecords(
                    requireNonNull(writers.get(partition)), records.records(partition), next));
  }

  private void decodeRecords(
      PartitionWriter writer,
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      OffsetAndMetadata next) {
    if (writer.getStop() != null) {
      return;
    }
    ReadPosition position = writer.position;
    decoder.beginBatch(records.size());
    changeDecoder.setKeyFormat(position.hasTextKeys, position.hasOtherScalarKeys);
    long expectedOffset = position.offset;
    for (int index = 0; index < records.size(); index++) {
      ConsumerRecord<ByteBuffer, ByteBuffer> record = records.get(index);
      if (!connection.tryReserveRows(decoder.estimateDecodedBytes())) {
        splitBatch(writer, records.subList(0, index), expectedOffset, records.size() - index);
        writers.values().forEach(PartitionWriter::storeRecords);
        decoder.resetDecodedBytes();
      }
      position.recordEpoch(record.leaderEpoch().orElse(ReadPosition.NO_EPOCH), record.offset());
      expectedOffset = record.offset() + 1;
      if (refusedRecords.takeMessage(record) instanceof String message) {
        if (!rejectRecord(writer, KafkaError.Kind.UNKNOWN_ORDER, records, index, message)) {
          return;
        }
        continue;
      }
      MergeRows change;
      try {
        change = changeDecoder.appendRecord(record.key(), record.value());
      } catch (TermflowException failure) {
        String message = String.valueOf(failure.getMessage());
        if (!rejectRecord(writer, KafkaError.Kind.MALFORMED, records, index, message)) {
          return;
        }
        continue;
      }
      position.hasTextKeys = changeDecoder.hasTextKeys();
      position.hasOtherScalarKeys = changeDecoder.hasOtherScalarKeys();
      if (change != null && !table.primaryKey().isEmpty()) {
        writer.addUpsert(record, change.isDeletion());
      }
    }
    // The empty batch replaces the builders, which would retain the rows while the reader is idle.
    splitBatch(writer, records, next.offset(), 0);
    position.recordEpoch(
        next.leaderEpoch().orElse(ReadPosition.NO_EPOCH),
        records.isEmpty() ? next.offset() : records.getLast().offset() + 1);
  }

  /**
   * Reports the record at {@code index}, or stops its partition before it. Returns whether reading
   * continues.
   */
  private boolean rejectRecord(
      PartitionWriter writer,
      KafkaError.Kind kind,
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      int index,
      String message) {
    ConsumerRecord<ByteBuffer, ByteBuffer> record = records.get(index);
    if (source.skipsErrors()) {
      writer.rejectRecord(kind, record, message);
    } else {
      splitBatch(writer, records.subList(0, index), record.offset(), 0);
      writer.stopBefore(new StopException(kind, record, message));
    }
    return source.skipsErrors();
  }

  /**
   * Adds the rows of {@code records}, which end at {@code nextOffset}, to {@code writer}, and
   * begins the next batch.
   */
  private void splitBatch(
      PartitionWriter writer,
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      long nextOffset,
      int expectedRowCount) {
    writer.position.passRecords(records);
    writer.addRows(decoder.finishBatch(), nextOffset);
    decoder.beginBatch(expectedRowCount);
  }
}
