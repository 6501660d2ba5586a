package io.termflow.formats;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.value.Utf8;
import io.termflow.formats.DebeziumDecoder.Event;
import io.termflow.protocol.model.KafkaPosition.ChangePosition;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads which source row a Debezium event changes, without adding a row to any batch. */
public final class RowChangeParser {
  /**
   * @param key the table's key
   * @param identity the record key, or without one the JSON of the source row
   * @param values null unless the event has a valid value for each column
   */
  public record RowImage(List<Value> key, Value identity, @Nullable List<Value> values) {}

  /**
   * @param before null for a creation and for a snapshot's row
   * @param after null for a deletion
   * @param transaction null if the event does not name its source transaction
   * @param hasOtherScalarKey whether the record key is one value, which is not the table's key
   * @param canShareKey whether the record key does not imply that the table's key is unique
   */
  public record RowChange(
      @Nullable RowImage before,
      @Nullable RowImage after,
      boolean isSnapshot,
      @Nullable String transaction,
      ChangePosition position,
      boolean hasOtherScalarKey,
      boolean canShareKey) {
    public boolean keepsKey() {
      return before != null && after != null && before.key().equals(after.key());
    }
  }

  private final Relation.Table table;
  private final RecordDecoder rows;
  private final DebeziumDecoder debezium;
  private final @Nullable UnaryOperator<byte[]> jsonConverter;

  public RowChangeParser(Relation.Table table, @Nullable UnaryOperator<byte[]> jsonConverter) {
    this.table = table;
    this.jsonConverter = jsonConverter;
    rows = new RecordDecoder(table, requireNonNull(table.kafka()));
    debezium = new DebeziumDecoder(table, rows);
  }

  /** Returns whether {@code recordKey} is an object that has only columns of the table's key. */
  public boolean isTableKey(@Nullable ByteBuffer recordKey) {
    return isTableKey(getKeyPayload(parseRecordKey(recordKey)));
  }

  private boolean isTableKey(JsonNode key) {
    return key.isObject()
        && key.properties().stream().allMatch(field -> debezium.isKeyColumn(field.getKey()));
  }

  public boolean isScalarKey(@Nullable ByteBuffer recordKey) {
    return recordKey != null && !getKeyPayload(parseRecordKey(recordKey)).isObject();
  }

  /** Returns null unless {@code recordKey} is an object that has all columns of the table's key. */
  public @Nullable List<Value> findTableKey(@Nullable ByteBuffer recordKey) {
    return decodeKey(() -> debezium.convertKey(Utf8.encode(parseRecordKey(recordKey).toString())));
  }

  /** Returns null for a truncate, and for a record that is no event. */
  public @Nullable RowChange parseChange(@Nullable ByteBuffer recordKey, ByteBuffer value) {
    Event event;
    try {
      event = DebeziumDecoder.parseEvent(ChangeDecoder.readText(value, jsonConverter));
    } catch (TermflowException _) {
      return null;
    }
    RowImage after = event.isDeletion() ? null : parseImage(event, "after", recordKey);
    RowImage before = null;
    if (event.isDeletion() || event.operation().equals("u")) {
      before = parseImage(event, "before", recordKey);
      if (before == null && after != null && !debezium.hasNullKey(event, "before")) {
        before = new RowImage(after.key(), after.identity(), null);
      }
    }
    RowImage latest = after != null ? after : before;
    if (latest == null || event.isTruncate()) {
      return null;
    }
    JsonNode key = getKeyPayload(parseRecordKey(recordKey));
    boolean hasOtherScalarKey =
        recordKey != null && !key.isObject() && !isEqualKey(recordKey, key, latest.key());
    return new RowChange(
        before,
        after,
        event.operation().equals("r"),
        findTransaction(event, recordKey != null),
        event.getPosition(),
        hasOtherScalarKey,
        key.isObject() ? !isTableKey(key) : recordKey == null || hasOtherScalarKey);
  }

  /** MySQL's events have no transaction id, but the number of their {@code row} and a time. */
  private static @Nullable String findTransaction(Event event, boolean hasRecordKey) {
    JsonNode source = event.payload().path("source");
    if (source.hasNonNull("txId")) {
      return source.path("txId").asText();
    }
    return source.hasNonNull("ts_ms") && (hasRecordKey || source.hasNonNull("row"))
        ? source.path("ts_ms").asText()
        : null;
  }

  private boolean isEqualKey(ByteBuffer recordKey, JsonNode scalar, List<Value> tableKey) {
    TextNode name = TextNode.valueOf(table.columns().get(table.primaryKey().getFirst()).name());
    String text = StandardCharsets.UTF_8.decode(recordKey.duplicate()).toString();
    return Stream.of(scalar, TextNode.valueOf(text))
        .filter(json -> !json.isMissingNode())
        .anyMatch(
            json -> tableKey.equals(decodeKey(() -> Utf8.encode("{" + name + ":" + json + "}"))));
  }

  private @Nullable RowImage parseImage(
      Event event, String member, @Nullable ByteBuffer recordKey) {
    List<Value> key =
        debezium.findKey(event, member) == null
            ? null
            : decodeKey(() -> debezium.convertMember(event, member, true, new ArrayList<>()));
    if (key == null) {
      return null;
    }
    return new RowImage(
        key,
        recordKey == null
            ? Value.of(event.payload().path(member).toString())
            : Value.of(ChangeDecoder.readText(recordKey, null)),
        decodeRow(event, member));
  }

  private @Nullable List<Value> decodeRow(Event event, String member) {
    try {
      List<Integer> omittedColumns = new ArrayList<>();
      byte[] json = debezium.convertMember(event, member, false, omittedColumns);
      if (!omittedColumns.isEmpty()) {
        return null;
      }
      rows.beginBatch(1);
      rows.appendRecord(json, 0, json.length);
      return rows.finishBatch().getRow(0);
    } catch (TermflowException _) {
      return null;
    }
  }

  private @Nullable List<Value> decodeKey(Supplier<byte[]> json) {
    try {
      return rows.decodeKey(json.get());
    } catch (TermflowException _) {
      return null;
    }
  }

  /** Returns a missing node unless {@code recordKey} is JSON or Avro. */
  private JsonNode parseRecordKey(@Nullable ByteBuffer recordKey) {
    if (recordKey == null || !recordKey.hasRemaining()) {
      return MissingNode.getInstance();
    }
    boolean isAvro = recordKey.get(recordKey.position()) == 0;
    try {
      return DebeziumDecoder.parseRecord(
          ChangeDecoder.readText(recordKey, isAvro ? jsonConverter : null));
    } catch (TermflowException _) {
      return MissingNode.getInstance();
    }
  }

  private static JsonNode getKeyPayload(JsonNode key) {
    return key.path("payload").isObject() || (key.has("payload") && key.path("schema").isObject())
        ? key.path("payload")
        : key;
  }
}
