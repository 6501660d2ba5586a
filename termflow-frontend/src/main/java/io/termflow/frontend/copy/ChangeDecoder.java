package io.termflow.frontend.copy;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.Json;
import io.termflow.dataflow.value.Utf8;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Interprets a topic's records as appended rows, upserts with tombstones, or Debezium events. */
public final class ChangeDecoder {
  /** What a record does with the row that it has added to the batch. */
  public enum Change {
    /** It has added no row. */
    NONE,
    STORE,
    /** The row has only its primary key. */
    DELETE
  }

  private static final List<String> ENVELOPE_MEMBERS = List.of("op", "before", "after", "payload");

  private final Relation.Table table;
  private final KafkaSource source;
  private final RecordDecoder rows;
  private final @Nullable UnaryOperator<byte[]> jsonConverter;
  private final JsonRecordSplitter envelope =
      new JsonRecordSplitter(
          ENVELOPE_MEMBERS.stream()
              .map(name -> new Relation.ColumnDefinition(name, DataType.TEXT, false, null))
              .toList());

  /** {@code jsonConverter} is for the keys and values of a binary format. */
  public ChangeDecoder(
      Relation.Table table, RecordDecoder rows, @Nullable UnaryOperator<byte[]> jsonConverter) {
    this.table = table;
    this.rows = rows;
    this.jsonConverter = jsonConverter;
    source = requireNonNull(table.kafka());
  }

  /** Fails with a {@link TermflowException} if the record is malformed. */
  public Change appendRecord(@Nullable ByteBuffer key, @Nullable ByteBuffer value) {
    if (value == null) {
      return table.primaryKey().isEmpty() ? Change.NONE : appendTombstone(key);
    }
    if (source.isDebezium()) {
      return appendEvent(readText(value));
    }
    ByteBuffer text =
        jsonConverter == null && value.hasArray() ? value : ByteBuffer.wrap(readText(value));
    rows.appendRecord(
        text.array(), text.arrayOffset() + text.position(), text.arrayOffset() + text.limit());
    return Change.STORE;
  }

  /** Compaction can leave only the tombstone of a Debezium delete event, so that counts too. */
  private Change appendTombstone(@Nullable ByteBuffer key) {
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
    } else if (source.isDebezium()
        && Utf8.decode(text, 0, text.length).startsWith("{\"schema\":{")) {
      envelope.splitRecord(text, 0, text.length);
      text = getMember("payload");
    }
    rows.appendKey(text);
    return Change.DELETE;
  }

  private Change appendEvent(byte[] text) {
    envelope.splitRecord(text, 0, text.length);
    if (envelope.fieldStarts[ENVELOPE_MEMBERS.indexOf("payload")] != RowSplitter.NULL_FIELD) {
      byte[] payload = getMember("payload");
      envelope.splitRecord(payload, 0, payload.length);
    }
    String operation = new String(getMember("op"), StandardCharsets.UTF_8);
    switch (operation) {
      case "c", "r", "u" -> {
        byte[] row = getMember("after");
        rows.appendRecord(row, 0, row.length);
        return Change.STORE;
      }
      case "d" -> {
        rows.appendKey(getMember("before"));
        return Change.DELETE;
      }
      default ->
          throw TermflowException.createUnsupported(
              "a Debezium operation other than c, r, u and d");
    }
  }

  private byte[] getMember(String name) {
    int index = ENVELOPE_MEMBERS.indexOf(name);
    if (envelope.fieldStarts[index] == RowSplitter.NULL_FIELD) {
      throw RowSplitter.createFormatError("the Debezium event has no member \"" + name + "\"");
    }
    return Arrays.copyOfRange(
        envelope.fieldData, envelope.fieldStarts[index], envelope.fieldEnds[index]);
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
