package io.termflow.connector.kafka;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.ConnectorContext;
import io.termflow.core.TermflowException;
import io.termflow.formats.DebeziumChangeDecoder;
import io.termflow.formats.MemberHistory;
import io.termflow.formats.RecordDecoder;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceChange;
import io.termflow.protocol.model.SourceChange.Operation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Decodes the events of a Debezium topic, which the table's log server then merges. One reader has
 * all partitions, because {@link DebeziumCheck} must know that it has read all of them.
 */
final class DebeziumConverter implements RecordConverter {
  private static final long MAX_CHUNK_BYTES = 8 << 20;

  /** What the log server needs per value, and per event, while it merges a chunk. */
  private static final long VALUE_BYTES = 64;

  private static final long EVENT_BYTES = 512;

  private final EndOffsetMonitor ends;
  private final KafkaSource source;
  private final KafkaConnection connection;
  private final CompactionCheck compactionCheck;
  private final Map<TopicPartition, PartitionWriter> writers;
  private final ToLongFunction<PartitionWriter> lags;
  private final RecordDecoder rows;
  private final DebeziumChangeDecoder decoder;
  private final DebeziumWriter merges;
  private final DebeziumCheck check;
  private final long eventBytes;

  /**
   * @param writers the session's own map, to which {@code metadataRefresh} adds new partitions
   * @param lags the number of offsets after a writer's position, or -1 if that is unknown
   */
  DebeziumConverter(
      ConnectorContext cluster,
      Relation.Table table,
      KafkaConnection connection,
      CompactionCheck compactionCheck,
      EndOffsetMonitor ends,
      MemberHistory memberHistory,
      StopTracker stops,
      Map<TopicPartition, PartitionWriter> writers,
      ToLongFunction<PartitionWriter> lags,
      Runnable metadataRefresh) {
    this.ends = ends;
    this.connection = connection;
    this.compactionCheck = compactionCheck;
    this.writers = writers;
    this.lags = lags;
    source = requireNonNull(table.kafka());
    rows = new RecordDecoder(table, source, memberHistory);
    decoder =
        new DebeziumChangeDecoder(
            table, rows, connection.createJsonConverter(table, memberHistory));
    merges =
        new DebeziumWriter(
            cluster,
            table,
            writers.values(),
            compactionCheck,
            memberHistory.getFields(),
            metadataRefresh);
    check = new DebeziumCheck(cluster, table, stops, memberHistory, merges::createContext);
    eventBytes = EVENT_BYTES + VALUE_BYTES * table.columns().size();
  }

  @Override
  public void preparePartitions() {
    UntrackedRows.finishTruncate(writers.values());
  }

  @Override
  public boolean requiresNewSession() {
    return merges.hasRewound();
  }

  /** Returns when the records are stored. */
  @Override
  public void addRecords(ConsumerRecords<ByteBuffer, ByteBuffer> records) {
    rows.resetDecodedBytes();
    records
        .nextOffsets()
        .forEach(
            (partition, next) ->
                addPartition(
                    requireNonNull(writers.get(partition)), records.records(partition), next));
    merges.finishWrites();
    if (!records.isEmpty()) {
      check.recordChange();
    }
    if (!merges.hasRewound()
        && writers.values().stream()
            .allMatch(writer -> writer.getStop() == null && lags.applyAsLong(writer) == 0)) {
      check.checkIfDue(ends.getCaughtUpMillis(writers.values()));
    }
  }

  private void addPartition(
      PartitionWriter writer,
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      OffsetAndMetadata next) {
    if (writer.getStop() != null || merges.hasRewound()) {
      return;
    }
    if (compactionCheck.hasRemovedOffsets(writer, records, next.offset())) {
      long lag = lags.applyAsLong(writer);
      writer.position.compactedEndOffset = lag < 0 ? Long.MAX_VALUE : writer.getReadOffset() + lag;
    }
    int startIndex = 0;
    do {
      // The previous chunk is stored meanwhile.
      DebeziumChunk chunk = decodeChunk(writer, records.subList(startIndex, records.size()), next);
      startIndex += chunk.records().size();
      merges.writeChunk(chunk);
      if (!connection.tryReserveRows(rows.estimateDecodedBytes())) {
        merges.finishWrites();
        rows.resetDecodedBytes();
      }
    } while (startIndex < records.size() && writer.getStop() == null && !merges.hasRewound());
  }

  /** Takes at least one of {@code records}, unless that is empty. */
  private DebeziumChunk decodeChunk(
      PartitionWriter writer,
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      OffsetAndMetadata next) {
    ReadPosition position = writer.position;
    List<SourceChange> changes = new ArrayList<>();
    NavigableMap<Long, String> malformed = new TreeMap<>();
    rows.beginBatch((int) Math.min(records.size(), MAX_CHUNK_BYTES / eventBytes));
    long startBytes = rows.estimateDecodedBytes();
    int count = 0;
    boolean isFull = false;
    for (; count < records.size() && !isFull; count++) {
      ConsumerRecord<ByteBuffer, ByteBuffer> record = records.get(count);
      if (record.value() == null && count == 0 && UntrackedRows.followsDeletion(position)) {
        continue;
      }
      SourceChange change;
      try {
        change = decoder.appendRecord(record.offset(), record.key(), record.value());
      } catch (TermflowException failure) {
        malformed.put(record.offset(), String.valueOf(failure.getMessage()));
        isFull = !source.skipsErrors();
        change =
            isFull
                ? null
                : decoder.appendOldRowDeletion(record.offset(), record.key(), record.value());
      }
      if (change != null && change.operation() == Operation.TRUNCATE) {
        if (count > 0) {
          break;
        }
        isFull = true;
      }
      if (change != null) {
        changes.add(
            change.withDoubts(
                record.offset() < position.compactedEndOffset,
                UntrackedRows.compareChange(position, change)));
      }
      long decodedBytes = rows.estimateDecodedBytes();
      isFull |=
          decodedBytes - startBytes + count * eventBytes >= MAX_CHUNK_BYTES
              || !connection.tryReserveRows(decodedBytes);
    }
    var chunk =
        new DebeziumChunk(
            writer,
            records.subList(0, count),
            changes,
            rows.finishBatch(),
            malformed,
            count == records.size() ? next : null);
    // The empty batch replaces the builders, which would retain the rows while the reader is idle.
    rows.beginBatch(0);
    return chunk;
  }
}
