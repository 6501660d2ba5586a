package io.termflow.connector.kafka;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.formats.ChangeDecoder;
import io.termflow.formats.GeneratedColumns;
import io.termflow.formats.MemberHistory;
import io.termflow.formats.RecordDecoder;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Converts records that are each one row: appended ones, or upserts and their tombstones. */
final class RowConverter implements RecordConverter {
  private record Rejection(KafkaError.Kind kind, String message) {}

  /**
   * A record that has not changed its writer yet, because a generated column can still stop the
   * partition before it.
   *
   * @param change null if the record has no row
   */
  private record DecodedRecord(
      ConsumerRecord<ByteBuffer, ByteBuffer> record,
      @Nullable MergeRows change,
      @Nullable Rejection rejection,
      boolean hasTextKeys,
      boolean hasOtherScalarKeys) {}

  private final Relation.Table table;
  private final KafkaSource source;
  private final KafkaConnection connection;
  private final Map<TopicPartition, PartitionWriter> writers;
  private final RefusedRecords refusedRecords;
  private final RecordDecoder decoder;
  private final ChangeDecoder changeDecoder;
  private final GeneratedColumns generatedColumns;

  /** The size of the unstored generated values of the current poll. */
  private long generatedBytes;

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
    generatedColumns = new GeneratedColumns(table);
    decoder = new RecordDecoder(table, source, memberHistory);
    changeDecoder =
        new ChangeDecoder(table, decoder, connection.createJsonConverter(table, memberHistory));
  }

  @Override
  public void addRecords(ConsumerRecords<ByteBuffer, ByteBuffer> records) {
    decoder.resetDecodedBytes();
    generatedBytes = 0;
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
    List<DecodedRecord> pending = new ArrayList<>(records.size());
    for (int index = 0; index < records.size(); index++) {
      if (!tryReserveRows()) {
        if (!addBatch(writer, pending, records.size() - index)) {
          return;
        }
        pending.clear();
        storeRecords();
        decoder.resetDecodedBytes();
      }
      DecodedRecord decoded = decodeRecord(records.get(index));
      pending.add(decoded);
      if (decoded.rejection() != null && !source.skipsErrors()) {
        break;
      }
    }
    // The empty batch replaces the builders, which would retain the rows while the reader is idle.
    if (addBatch(writer, pending, 0)) {
      position.offset = next.offset();
      position.recordEpoch(
          next.leaderEpoch().orElse(ReadPosition.NO_EPOCH),
          records.isEmpty() ? next.offset() : records.getLast().offset() + 1);
    }
  }

  private DecodedRecord decodeRecord(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    MergeRows change = null;
    Rejection rejection = null;
    if (refusedRecords.takeMessage(record) instanceof String message) {
      rejection = new Rejection(KafkaError.Kind.UNKNOWN_ORDER, message);
    } else {
      try {
        change =
            changeDecoder.appendRecord(record.key(), record.value(), new ConsumedRecord(record));
      } catch (TermflowException failure) {
        rejection = createRejection(failure);
      }
    }
    return new DecodedRecord(
        record, change, rejection, changeDecoder.hasTextKeys(), changeDecoder.hasOtherScalarKeys());
  }

  /**
   * Adds the decoder's rows, which are those of {@code records}, to {@code writer}, and begins the
   * next batch. Returns false if the partition has stopped.
   */
  private boolean addBatch(
      PartitionWriter writer, List<DecodedRecord> records, int expectedRowCount) {
    GeneratedColumns.Cursor cursor =
        generatedColumns.createCursor(decoder.finishBatch(), findDeletions(records));
    decoder.beginBatch(expectedRowCount);
    ReadPosition position = writer.position;
    GeneratedColumns.Slice slice = null;
    int remainingRowCount = 0;
    for (DecodedRecord decoded : records) {
      ConsumerRecord<ByteBuffer, ByteBuffer> record = decoded.record();
      position.recordEpoch(record.leaderEpoch().orElse(ReadPosition.NO_EPOCH), record.offset());
      Rejection rejection = decoded.rejection();
      if (decoded.change() != null && remainingRowCount == 0) {
        try {
          slice = cursor.computeSlice();
          remainingRowCount = slice.rows().rowCount();
        } catch (TermflowException failure) {
          rejection = createRejection(failure);
          generatedBytes += rejection.message().length();
        }
      }
      if (rejection != null && !source.skipsErrors()) {
        // No slice continues past a record that stops the partition, so all earlier rows are added.
        position.offset = record.offset();
        writer.stopBefore(new StopException(rejection.kind(), record, rejection.message()));
        return false;
      }
      position.hasTextKeys = decoded.hasTextKeys();
      position.hasOtherScalarKeys = decoded.hasOtherScalarKeys();
      if (rejection != null) {
        writer.rejectRecord(rejection.kind(), record, rejection.message());
      } else if (decoded.change() instanceof MergeRows change) {
        if (!table.primaryKey().isEmpty()) {
          writer.addUpsert(record, change.isDeletion());
        }
        if (--remainingRowCount == 0) {
          writer.addRows(requireNonNull(slice).rows(), record.offset() + 1);
          generatedBytes += slice.generatedBytes();
        }
      }
      if (remainingRowCount == 0) {
        position.offset = record.offset() + 1;
        if (generatedBytes > 0 && !tryReserveRows()) {
          storeRecords();
        }
      }
    }
    return true;
  }

  private static BitSet findDeletions(List<DecodedRecord> records) {
    BitSet deletions = new BitSet();
    int row = 0;
    for (DecodedRecord decoded : records) {
      if (decoded.change() instanceof MergeRows change) {
        deletions.set(row++, change.isDeletion());
      }
    }
    return deletions;
  }

  private static Rejection createRejection(TermflowException failure) {
    return new Rejection(KafkaError.Kind.MALFORMED, String.valueOf(failure.getMessage()));
  }

  private boolean tryReserveRows() {
    return connection.tryReserveRows(decoder.estimateDecodedBytes() + generatedBytes);
  }

  private void storeRecords() {
    writers.values().forEach(PartitionWriter::storeRecords);
    generatedBytes = 0;
  }
}
