package io.termflow.connector.kafka;

import io.termflow.connector.sink.RowChanges;
import io.termflow.connector.sink.SinkStoppedException;
import io.termflow.connector.sink.SinkWriter;
import io.termflow.core.batch.Batch;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.value.Utf8;
import io.termflow.formats.JsonRowWriter;
import io.termflow.protocol.model.Relation;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The format {@code json}. */
final class JsonSinkFormat implements SinkFormat {
  private static final byte[] BEFORE = Utf8.encode("{\"before\":");
  private static final byte[] AFTER = Utf8.encode(",\"after\":");
  private static final byte[] NULL = Utf8.encode("null");

  private final JsonRowWriter keyWriter;
  private final JsonRowWriter rowWriter;
  private final BooleanSupplier hasExactKeys;
  private final List<Integer> geometryIndexes;
  private final JsonRowWriter exactWriter;
  private final JsonRowWriter roundingWriter;
  private ByteWriter output = new ByteWriter(256);

  /** What follows {@code after} in the events whose origin has {@link #suffixOffset}. */
  private byte[] suffix = new byte[0];

  private long suffixOffset = -1;

  JsonSinkFormat(
      List<Relation.ColumnDefinition> keyColumns,
      List<Relation.ColumnDefinition> columns,
      BooleanSupplier hasExactKeys) {
    this.hasExactKeys = hasExactKeys;
    geometryIndexes =
        IntStream.range(0, keyColumns.size())
            .filter(index -> hasGeometry(keyColumns.get(index).type()))
            .boxed()
            .toList();
    List<Relation.ColumnDefinition> geometryColumns =
        geometryIndexes.stream().map(keyColumns::get).toList();
    exactWriter = new JsonRowWriter(geometryColumns, /* isKey= */ true);
    roundingWriter = new JsonRowWriter(geometryColumns, /* isKey= */ false);
    keyWriter = new JsonRowWriter(keyColumns, /* isKey= */ true);
    rowWriter = new JsonRowWriter(columns, /* isKey= */ false);
  }

  private static boolean hasGeometry(DataType type) {
    return (type.kind().isArray() ? type.getElementType() : type).kind() == TypeKind.GEOMETRY;
  }

  /** The topic can have the row under its rounded key, which another row can have too. */
  private void checkNotRounded(Batch geometries, int row) {
    exactWriter.writeRow(geometries, row, output);
    byte[] exact = takeOutput();
    roundingWriter.writeRow(geometries, row, output);
    if (!Arrays.equals(exact, takeOutput())) {
      throw new SinkStoppedException(
          "the key "
              + Utf8.decode(exact, 0, exact.length)
              + " is not exact in 15 decimal places, to which a sink of feature version 1 rounds it; finalize the upgrade, and then drop the sink and create it again with a new topic");
    }
  }

  @Override
  public byte[] encodeKey(Batch keys, int row) {
    if (!geometryIndexes.isEmpty() && !hasExactKeys.getAsBoolean()) {
      checkNotRounded(keys.selectColumns(geometryIndexes), row);
    }
    keyWriter.writeRow(keys, row, output);
    return takeOutput();
  }

  @Override
  public byte[] encodeRow(Batch rows, int row) {
    rowWriter.writeRow(rows, row, output);
    return takeOutput();
  }

  @Override
  public byte[] encodeEvent(
      RowChanges changes, int row, String operation, SinkWriter.Origin origin) {
    if (origin.offset() != suffixOffset) {
      suffixOffset = origin.offset();
      suffix =
          Utf8.encode(
              ",\"op\":\""
                  + operation
                  + "\",\"ts_ms\":"
                  + origin.commitMicros() / 1000
                  + ",\"source\":{\"epoch\":"
                  + origin.epoch()
                  + "}}");
    }
    writeMember(BEFORE, changes.before(), row);
    writeMember(AFTER, changes.after(), row);
    output.writeRaw(suffix, 0, suffix.length);
    return takeOutput();
  }

  private byte[] takeOutput() {
    byte[] bytes = output.toByteArray();
    output = output.reuseIfSmall();
    return bytes;
  }

  private void writeMember(byte[] prefix, @Nullable Batch rows, int row) {
    output.writeRaw(prefix, 0, prefix.length);
    if (rows == null) {
      output.writeRaw(NULL, 0, NULL.length);
    } else {
      rowWriter.writeRow(rows, row, output);
    }
  }
}
