package io.termflow.connector.kafka;

import io.termflow.connector.sink.RowChanges;
import io.termflow.connector.sink.SinkWriter;
import io.termflow.core.batch.Batch;
import io.termflow.protocol.model.Relation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/** The format {@code avro}, with Confluent's framing. Its constructor registers the schemas. */
final class AvroSinkFormat implements SinkFormat {
  private interface Body {
    void writeBody() throws IOException;
  }

  private final AvroRowWriter keyWriter;
  private final AvroRowWriter rowWriter;
  private final byte[] keyPrefix;
  private final byte[] valuePrefix;
  private BinaryEncoder output =
      EncoderFactory.get().binaryEncoder(OutputStream.nullOutputStream(), null);

  AvroSinkFormat(
      List<Relation.ColumnDefinition> keyColumns,
      List<Relation.ColumnDefinition> columns,
      boolean hasEvents,
      SchemaRegistry registry) {
    keyWriter = new AvroRowWriter(keyColumns);
    rowWriter = new AvroRowWriter(columns);
    Schema row = rowWriter.createSchema("Value");
    keyPrefix =
        createPrefix(
            keyColumns.isEmpty()
                ? 0
                : registry.registerSchema(keyWriter.createSchema("Key"), true));
    valuePrefix =
        createPrefix(registry.registerSchema(hasEvents ? createEventSchema(row) : row, false));
  }

  private static byte[] createPrefix(int schemaId) {
    return ByteBuffer.allocate(1 + Integer.BYTES).put((byte) 0).putInt(schemaId).array();
  }

  private static Schema createEventSchema(Schema row) {
    return Schema.createRecord(
        "Envelope",
        null,
        AvroRowWriter.NAMESPACE,
        false,
        List.of(
            AvroRowWriter.createNullableField("before", row),
            AvroRowWriter.createNullableField("after", row),
            new Schema.Field("op", Schema.create(Schema.Type.STRING)),
            new Schema.Field("ts_ms", Schema.create(Schema.Type.LONG)),
            new Schema.Field(
                "source",
                SchemaBuilder.record("Source")
                    .namespace(AvroRowWriter.NAMESPACE)
                    .fields()
                    .requiredLong("epoch")
                    .endRecord())));
  }

  @Override
  public byte[] encodeKey(Batch keys, int row) {
    return encodeMessage(keyPrefix, () -> keyWriter.writeRow(keys, row, output));
  }

  @Override
  public byte[] encodeRow(Batch rows, int row) {
    return encodeMessage(valuePrefix, () -> rowWriter.writeRow(rows, row, output));
  }

  @Override
  public byte[] encodeEvent(
      RowChanges changes, int row, String operation, SinkWriter.Origin origin) {
    return encodeMessage(
        valuePrefix,
        () -> {
          writeNullableRow(changes.before(), row);
          writeNullableRow(changes.after(), row);
          output.writeString(operation);
          output.writeLong(origin.commitMicros() / 1000);
          output.writeLong(origin.epoch());
        });
  }

  private void writeNullableRow(@Nullable Batch rows, int row) throws IOException {
    output.writeIndex(rows == null ? 0 : 1);
    if (rows != null) {
      rowWriter.writeRow(rows, row, output);
    }
  }

  private byte[] encodeMessage(byte[] prefix, Body body) {
    try {
      ByteArrayOutputStream buffer = new ByteArrayOutputStream(128);
      output = EncoderFactory.get().binaryEncoder(buffer, output);
      output.writeFixed(prefix);
      body.writeBody();
      output.flush();
      output = EncoderFactory.get().binaryEncoder(OutputStream.nullOutputStream(), output);
      return buffer.toByteArray();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
