package io.termflow.frontend.copy;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.dataflow.value.Json;
import io.termflow.dataflow.value.Utf8;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Interprets a topic's records as appended rows, upserts with tombstones, or Debezium events. */
public final class ChangeDecoder {

  private final Relation.Table table;
  private final @Nullable DebeziumDecoder debezium;
  private final RecordDecoder rows;
  private final @Nullable UnaryOperator<byte[]> jsonConverter;

  /** {@code jsonConverter} is for the keys and values of a binary format. */
  public ChangeDecoder(
      Relation.Table table, RecordDecoder rows, @Nullable UnaryOperator<byte[]> jsonConverter) {
    this.table = table;
    this.rows = rows;
    this.jsonConverter = jsonConverter;
    debezium = requireNonNull(table.kafka()).isDebezium() ? new DebeziumDecoder(table, rows) : null;
  }

  /**
   * Returns the {@link MergeRows} of the added row, a truncation, or null if the record has no
   * effect. Fails with a {@link TermflowException} if the record is malformed.
   */
  public @Nullable Mutation appendRecord(@Nullable ByteBuffer key, @Nullable ByteBuffer value) {
    if (value == null) {
      return table.primaryKey().isEmpty() ? null : appendTombstone(key);
    }
    if (debezium != null) {
      return debezium.appendEvent(readText(value));
    }
    ByteBuffer text =
        jsonConverter == null && value.hasArray() ? value : ByteBuffer.wrap(readText(value));
    rows.appendRecord(
        text.array(), text.arrayOffset() + text.position(), text.arrayOffset() + text.limit());
    return MergeRows.STORE;
  }

  /** Compaction can leave only the tombstone of a Debezium delete event, so that counts too. */
  private MergeRows appendTombstone(@Nullable ByteBuffer key) {
    if (key == null) {
      throw RowSplitter.createFormatError("the tombstone has no key");
    }
    byte[] text = readText(key);
    if (text.length == 0 || text[0] != '{') {
      Utf8.validate(text, 0, text.length);
      String scalar = Utf8.decode(text, 0, text.length);
      String name = table.columns().get(table.primaryKey().getFirst()).name();
      text =
          Utf8.encode(
              "{"
                  + quoteString(name)
                  + ":"
                  + (scalar.startsWith("\"") ? scalar : quoteString(scalar))
                  + "}");
    } else if (debezium != null) {
      text = debezium.convertKey(text);
    }
    rows.appendKey(text);
    return MergeRows.DELETE;
  }

  private byte[] readText(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(buffer.position(), bytes);
    return jsonConverter == null ? bytes : jsonConverter.apply(bytes);
  }

  private static String quoteString(String text) {
    return Json.format(new Json.JsonString(text));
  }
}
