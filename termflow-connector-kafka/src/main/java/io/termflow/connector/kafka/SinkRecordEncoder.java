package io.termflow.connector.kafka;

import io.termflow.connector.sink.RowChanges;
import io.termflow.connector.sink.SinkWriter;
import io.termflow.core.batch.Batch;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Sink;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns changes into the records of a sink's envelope. */
final class SinkRecordEncoder {
  interface RecordConsumer {
    void acceptRecord(byte @Nullable [] key, byte @Nullable [] value);
  }

  private final List<Integer> keyIndexes;
  private final SinkOptions.Envelope envelope;
  private final SinkFormat format;

  SinkRecordEncoder(Sink sink, SinkTopic topic) {
    keyIndexes = sink.keyIndexes();
    envelope = topic.getOptions().envelope();
    List<Relation.ColumnDefinition> keyColumns =
        keyIndexes.stream().map(sink.columns()::get).toList();
    format =
        topic.getOptions().isAvro()
            ? new AvroSinkFormat(
                keyColumns,
                sink.columns(),
                envelope == SinkOptions.Envelope.DEBEZIUM,
                topic.createSchemaRegistry())
            : new JsonSinkFormat(keyColumns, sink.columns(), topic::hasExactKeys);
  }

  void encodeRecords(RowChanges changes, SinkWriter.Origin origin, RecordConsumer consumer) {
    Batch rows = changes.getLatestRows();
    Batch keys = rows.selectColumns(keyIndexes);
    String operation =
        changes.after() == null
            ? "d"
            : changes.before() != null ? "u" : origin.isSnapshot() ? "r" : "c";
    for (int row = 0; row < rows.rowCount(); row++) {
      byte[] key = keyIndexes.isEmpty() ? null : format.encodeKey(keys, row);
      byte[] value =
          envelope == SinkOptions.Envelope.DEBEZIUM
              ? format.encodeEvent(changes, row, operation, origin)
              : changes.after() == null ? null : format.encodeRow(rows, row);
      for (long copyCount = Math.abs(rows.getWeight(row)); copyCount > 0; copyCount--) {
        consumer.acceptRecord(key, value);
      }
    }
  }
}
