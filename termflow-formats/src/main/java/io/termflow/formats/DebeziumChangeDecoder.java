package io.termflow.formats;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Hashing;
import io.termflow.dataflow.value.Utf8;
import io.termflow.formats.DebeziumDecoder.Event;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceChange;
import io.termflow.protocol.model.SourceChange.Operation;
import io.termflow.protocol.model.SourceChange.SnapshotPart;
import io.termflow.protocol.model.SourcePosition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts Debezium's records into {@link SourceChange}s, and adds their rows to a decoder. */
public final class DebeziumChangeDecoder {
  /**
   * See {@link SourceChange#recordKey} for {@code bytes}.
   *
   * @param json the record's key if it has every column of the table's key, and otherwise null
   */
  private record RecordKey(
      byte @Nullable [] bytes, long hash, byte @Nullable [] json, boolean isZero) {}

  /** A number, an empty string, the base64 of a decimal, a time at the epoch, or false. */
  private static final Pattern ZERO_TEXT =
      Pattern.compile("[-0.:]*|1970-01-01[-+0.: TZ]*|P[0YMDTHS]+|AA==|\\\\x|false|\\{}");

  private final Relation.Table table;
  private final RecordDecoder rows;
  private final DebeziumDecoder debezium;
  private final @Nullable JsonConverter jsonConverter;

  /** {@code jsonConverter} is for the keys and values of a binary format. */
  public DebeziumChangeDecoder(
      Relation.Table table, RecordDecoder rows, @Nullable JsonConverter jsonConverter) {
    this.table = table;
    this.rows = rows;
    this.jsonConverter = jsonConverter;
    debezium = new DebeziumDecoder(table, rows);
  }

  /** Fails with a {@link TermflowException}, and adds no row, if the record is malformed. */
  public SourceChange appendRecord(
      long offset, @Nullable ByteBuffer key, @Nullable ByteBuffer value) {
    int rowCount = rows.getRowCount();
    try {
      return value == null
          ? appendTombstone(offset, key)
          : appendEvent(offset, parseKey(key), parseEvent(value));
    } catch (TermflowException failure) {
      rows.discardRowsFrom(rowCount);
      throw failure;
    }
  }

  /**
   * Returns the deletion of the old row, if a malformed record is an update of the table's key.
   * Otherwise it returns null.
   */
  public @Nullable SourceChange appendOldRowDeletion(
      long offset, @Nullable ByteBuffer key, @Nullable ByteBuffer value) {
    int rowCount = rows.getRowCount();
    try {
      Event event = value == null ? null : parseEvent(value);
      return event == null || !debezium.isKeyUpdate(event)
          ? null
          : appendEvent(offset, parseKey(key), new Event("d", event.payload(), event.schema()));
    } catch (TermflowException _) {
      rows.discardRowsFrom(rowCount);
      return null;
    }
  }

  private Event parseEvent(ByteBuffer value) {
    return DebeziumDecoder.parseEvent(ChangeDecoder.readText(value, jsonConverter));
  }

  private SourceChange appendTombstone(long offset, @Nullable ByteBuffer key) {

    RecordKey recordKey = parseKey(key);
    boolean hasKeyRow = recordKey.json != null;
    try {
      if (recordKey.json != null) {
        rows.appendKey(debezium.convertKey(recordKey.json));
      }
    } catch (TermflowException _) {
      // A key can lack the schema that its values have. It is needed only without the deletion.
      hasKeyRow = false;
    }
    return new SourceChange(
        Operation.TOMBSTONE,
        offset,
        SourcePosition.UNKNOWN,
        recordKey.bytes,
        recordKey.hash,
        0,
        hasKeyRow,
        List.of(),
        SnapshotPart.NONE);
  }

  private SourceChange appendEvent(long offset, RecordKey key, Event event) {
    Operation operation =
        switch (event.operation()) {
          case "c" -> Operation.CREATE;
          case "r" -> Operation.READ;
          case "u" -> Operation.UPDATE;
          case "d" -> Operation.DELETE;
          default -> Operation.TRUNCATE;
        };
    boolean hasOldRow =
        (operation == Operation.UPDATE || operation == Operation.DELETE)
            && appendOldRow(event, key);
    List<Integer> omittedColumns = new ArrayList<>();
    if (operation.hasNewRow()) {
      byte[] row = debezium.convertMember(event, "after", false, omittedColumns);
      // An omitted column of the key is an error.
      omittedColumns.removeAll(table.primaryKey());
      rows.appendFields(row, 0, row.length, omittedColumns, false);
    }
    SourcePosition position = DebeziumPositions.parsePosition(event.payload());
    if (operation == Operation.DELETE
        && key.isZero
        && position.log() == SourcePosition.Log.WAL
        && hasKnownOldValue(event)) {
      operation = Operation.DELETE_ZERO_KEY;
    }
    return new SourceChange(
        operation,
        offset,
        position,
        key.bytes,
        key.hash,
        operation == Operation.READ ? 0 : computeIdentity(event, key, position),
        hasOldRow,
        List.copyOf(omittedColumns),
        operation == Operation.READ
            ? DebeziumPositions.parseSnapshotPart(event.payload())
            : SnapshotPart.NONE,
        false,
        SourceChange.UntrackedOrder.AFTER,
        position.log() == SourcePosition.Log.WAL
            && DebeziumDecoder.estimateBytes(event.payload().path("after"))
                >= SourceChange.WIDE_ROW_BYTES);
  }

  /** Returns whether the event has an old row. */
  private boolean appendOldRow(Event event, RecordKey key) {
    if (debezium.findKey(event, "before") == null) {
      boolean hasOtherKey = key.bytes != null && key.bytes.length > 0;
      if (event.isDeletion() && !hasOtherKey) {
        // This fails, and names what is missing.
        rows.appendKey(debezium.convertMember(event, "before", true, new ArrayList<>()));
        return true;
      } else if (event.isDeletion() || !debezium.hasNullKey(event, "before")) {
        return false;
      }
      // The table cannot have that row.
      byte[] row = debezium.convertMember(event, "before", true, new ArrayList<>());
      rows.appendFields(
          row, 0, row.length, IntStream.range(0, table.columns().size()).boxed().toList(), false);
      return true;
    }
    try {
      byte[] row = debezium.convertMember(event, "before", false, new ArrayList<>());
      rows.appendPartialRow(row);
    } catch (TermflowException _) {
      // Without REPLICA IDENTITY FULL, the other columns have arbitrary values.
      rows.appendKey(debezium.convertMember(event, "before", true, new ArrayList<>()));
    }
    return true;
  }

  /** A WAL record updates one row, whose values the connector can have selected again. */
  private static long computeIdentity(Event event, RecordKey key, SourcePosition position) {
    JsonNode payload = event.payload();
    boolean isUnique =
        position.log() == SourcePosition.Log.WAL
            && event.operation().equals("u")
            && key.bytes != null;
    return key.hash
        ^ hashBytes(
            Utf8.encode(
                event.operation()
                    + payload.path("source").path("row").asText()
                    + (isUnique ? "" : payload.path("before") + " " + payload.path("after"))));
  }

  private RecordKey parseKey(@Nullable ByteBuffer key) {
    if (key == null) {
      return new RecordKey(null, 0, null, false);
    }
    byte[] bytes = ChangeDecoder.copyBytes(key);
    if (jsonConverter != null && jsonConverter.isEncoded(key)) {
      bytes = requireNonNull(jsonConverter).convertKey(bytes);
    }
    JsonNode record = parseObject(bytes);
    if (record == null) {
      return createKey(
          "",
          bytes,
          null,
          isZero(TextNode.valueOf(Utf8.decode(bytes, 0, bytes.length).replace("\"", ""))));
    }
    boolean hasSchema = record.size() == 2 && record.has("schema") && record.has("payload");
    JsonNode payload = hasSchema ? record.path("payload") : record;
    byte[] text = Utf8.encode(payload.toString());
    // The same value is sent differently once its column has another scale or precision.
    StringBuilder shape = new StringBuilder();
    int keyColumnCount = 0;
    for (Map.Entry<String, JsonNode> member : payload.properties()) {
      shape.append(member.getKey()).append(member.getValue().getNodeType());
      keyColumnCount += debezium.isKeyColumn(member.getKey()) ? 1 : 0;
    }
    if (keyColumnCount == table.primaryKey().size() && keyColumnCount == payload.size()) {
      return new RecordKey(new byte[0], hashBytes(text), bytes, isZero(payload));
    }
    for (JsonNode field : record.path("schema").path("fields")) {
      shape.append(field.path("name").asText()).append(field.path("parameters").path("scale"));
    }
    return createKey(
        shape.toString(),
        text,
        keyColumnCount == table.primaryKey().size() ? bytes : null,
        isZero(payload));
  }

  /** Returns null if {@code key} is no JSON object, but a single value or other text. */
  private static @Nullable JsonNode parseObject(byte[] key) {
    try {
      return ChangeDecoder.canBeJson(ByteBuffer.wrap(key))
              && DebeziumDecoder.parseRecord(key) instanceof JsonNode record
              && record.isObject()
          ? record
          : null;
    } catch (TermflowException _) {
      return null;
    }
  }

  private static RecordKey createKey(
      String shape, byte[] text, byte @Nullable [] json, boolean isZero) {
    ByteBuffer bytes = ByteBuffer.allocate(SourceChange.KEY_SHAPE_BYTES + text.length);
    return new RecordKey(
        bytes.putInt(shape.hashCode()).put(text).array(), hashBytes(text), json, isZero);
  }

  /** Debezium sends a column's default, if it has one, in place of a zero. */
  private static boolean hasKnownOldValue(Event event) {
    Map<String, JsonNode> fields = event.mapRowFields("before");
    return event.payload().path("before").properties().stream()
        .anyMatch(
            member ->
                !isZero(member.getValue())
                    && !(fields.get(member.getKey()) instanceof JsonNode field
                        && field.path("default").equals(member.getValue())));
  }

  /**
   * Returns whether {@code value} has only what Debezium sends for columns that it does not know.
   */
  private static boolean isZero(JsonNode value) {
    if (value.isContainerNode()) {
      // A decimal without a fixed scale is an object with its scale.
      return value.valueStream().allMatch(DebeziumChangeDecoder::isZero);
    }
    return value.isNull()
        || ZERO_TEXT.matcher(value.isTextual() ? value.asText() : value.toString()).matches();
  }

  private static long hashBytes(byte[] bytes) {
    return Hashing.hashBytes(bytes, 0, bytes.length);
  }
}
