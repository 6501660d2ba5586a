package io.termflow.formats;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.Json;
import io.termflow.dataflow.value.JsonText;
import io.termflow.dataflow.value.Utf8;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.model.RecordField;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Interprets a topic's records as appended rows, or as upserts with tombstones. */
public final class ChangeDecoder {
  /** Bounds the requests to a schema registry for binary keys that only resemble its framing. */
  private static final int UNCHECKED_RECORD_COUNT = 10_000;

  /** {@code json} is an object with the key columns. {@code isScalar} unless the key names them. */
  private record RecordKey(byte[] json, boolean isScalar) {}

  private final Relation.Table table;
  private final RecordDecoder rows;
  private final @Nullable JsonConverter jsonConverter;
  private final RecordDecoder keys;
  private final boolean hasMetadataColumns;
  private final boolean decodesKeys;
  private final boolean decodesValues;

  /** False if the whole value is decoded, and none of its members fills a column. */
  private final boolean needsMembers;

  /** Whether the primary key is a column with the record's key, and not a member of its value. */
  private final boolean isKeyedByRecordKey;

  private boolean hasTextKeys;
  private boolean hasOtherScalarKeys;
  private int uncheckedRecordCount;

  /** {@code jsonConverter} is for the keys and values of a binary format. */
  public ChangeDecoder(
      Relation.Table table, RecordDecoder rows, @Nullable JsonConverter jsonConverter) {
    this.table = table;
    this.rows = rows;
    this.jsonConverter = jsonConverter;
    keys = new RecordDecoder(table, requireNonNull(table.kafka()));
    hasMetadataColumns = table.columns().stream().anyMatch(column -> column.recordField() != null);
    decodesKeys = MetadataColumns.needsDecoding(table.columns(), RecordField.Kind.KEY);
    decodesValues =
        jsonConverter != null
            && MetadataColumns.needsDecoding(table.columns(), RecordField.Kind.VALUE);
    needsMembers =
        !decodesValues || table.columns().stream().anyMatch(Relation.ColumnDefinition::isMember);
    isKeyedByRecordKey =
        table.primaryKey().stream()
            .anyMatch(column -> table.columns().get(column).isFilledBy(RecordField.Kind.KEY));
  }

  /** Returns whether the latest key that could be JSON was the text of its row's key column. */
  public boolean hasTextKeys() {
    return hasTextKeys;
  }

  /** Returns whether a record key has been a single value other than the key of its row. */
  public boolean hasOtherScalarKeys() {
    return hasOtherScalarKeys;
  }

  /** Sets what the partition's earlier records have shown. */
  public void setKeyFormat(boolean areText, boolean areOtherScalars) {
    hasTextKeys = areText;
    hasOtherScalarKeys = areOtherScalars;
  }

  /** For a table without columns with METADATA FROM. */
  public @Nullable MergeRows appendRecord(@Nullable ByteBuffer key, @Nullable ByteBuffer value) {
    return appendRecord(key, value, null);
  }

  /**
   * Returns what the added row does in a table with a primary key, or null if no row was added.
   * Fails with a {@link TermflowException} if the record is malformed.
   */
  public @Nullable MergeRows appendRecord(
      @Nullable ByteBuffer key, @Nullable ByteBuffer value, @Nullable RecordMetadata metadata) {
    if (value == null && isKeyedByRecordKey) {
      rows.appendKey(createMetadataColumns(key, null, metadata));
      return MergeRows.DELETE;
    } else if (value == null) {
      return table.primaryKey().isEmpty() ? null : appendTombstone(key);
    }
    ByteBuffer text =
        (jsonConverter == null || !needsMembers) && value.hasArray()
            ? value
            : ByteBuffer.wrap(readText(value, jsonConverter));
    rows.appendRecord(
        text.array(),
        text.arrayOffset() + text.position(),
        text.arrayOffset() + text.limit(),
        hasMetadataColumns ? createMetadataColumns(key, value, metadata) : null);
    if (key != null && !isKeyedByRecordKey && table.primaryKey().size() == 1) {
      recordKeyFormat(key, table.primaryKey().getFirst());
      hasOtherScalarKeys = hasOtherScalarKeys || isOtherScalar(key, text);
    }
    return MergeRows.STORE;
  }

  /**
   * Converts the record before its row is added, which would report a registry outage as malformed.
   */
  private MetadataColumns createMetadataColumns(
      @Nullable ByteBuffer key, @Nullable ByteBuffer value, @Nullable RecordMetadata metadata) {
    String keyJson = null;
    if (decodesKeys && key != null && jsonConverter != null && jsonConverter.isEncoded(key)) {
      keyJson = decodeText(jsonConverter.convertDocument(copyBytes(key), true));
    }
    String valueJson = null;
    if (decodesValues && value != null) {
      valueJson =
          decodeText(requireNonNull(jsonConverter).convertDocument(copyBytes(value), false));
    }
    return new MetadataColumns(requireNonNull(metadata), keyJson, valueJson);
  }

  private static String decodeText(byte[] bytes) {
    Utf8.validate(bytes, 0, bytes.length);
    return Utf8.decode(bytes, 0, bytes.length);
  }

  /**
   * Returns whether a tombstone with {@code key} would name one value, and miss the latest {@code
   * row}.
   */
  private boolean isOtherScalar(ByteBuffer key, ByteBuffer row) {
    ByteBuffer field = rows.getLatestField(table.primaryKey().getFirst());
    ByteBuffer json = key;
    if (jsonConverter != null && jsonConverter.isEncoded(key)) {
      json = convertScalarKey(jsonConverter, key);
    }
    if (json == null || json.equals(field) || isQuoted(json, field) || startsWithMember(json)) {
      return false;
    }
    try {
      RecordKey parsed = parseKey(key);
      return parsed.isScalar() && !decodeKey(parsed.json()).equals(decodeKey(copyBytes(row)));
    } catch (TermflowException _) {
      return true;
    }
  }

  /** Returns null for an object, and for a key whose schema is unavailable: its row needs none. */
  private @Nullable ByteBuffer convertScalarKey(JsonConverter converter, ByteBuffer key) {
    if (uncheckedRecordCount > 0) {
      uncheckedRecordCount--;
      return null;
    }
    try {
      return converter.isObjectKey(key)
          ? null
          : ByteBuffer.wrap(converter.convertKey(copyBytes(key)));
    } catch (RuntimeException _) {
      uncheckedRecordCount = UNCHECKED_RECORD_COUNT;
      return null;
    }
  }

  private List<Value> decodeKey(byte[] json) {
    keys.beginBatch(1);
    keys.appendKey(json);
    return keys.finishBatch().selectColumns(table.primaryKey()).getRow(0);
  }

  private static boolean isQuoted(ByteBuffer json, @Nullable ByteBuffer text) {
    return text != null
        && json.remaining() == text.remaining() + 2
        && json.get(json.position()) == '"'
        && json.get(json.limit() - 1) == '"'
        && json.slice(json.position() + 1, text.remaining()).equals(text);
  }

  private static boolean startsWithMember(ByteBuffer json) {
    return json.remaining() > 2
        && json.get(json.position()) == '{'
        && json.get(json.position() + 1) == '"';
  }

  /** Compares {@code key} with {@code column} of the latest row, if the key is ambiguous. */
  private void recordKeyFormat(ByteBuffer key, int column) {
    if (isDocument(column)) {
      ByteBuffer field = rows.getLatestField(column);
      hasTextKeys =
          field != null
              && (key.equals(field)
                  || !(canBeJson(key) || canBeJson(field))
                  || areEqualDocuments(key, field));
    } else if (canBeJson(key) || JsonNumbers.isTemporal(table.columns().get(column).type())) {
      hasTextKeys = key.equals(rows.getLatestField(column)) && !rows.isLatestFieldNumber(column);
    }
  }

  private static boolean areEqualDocuments(ByteBuffer first, ByteBuffer second) {
    try {
      return Json.compareDocuments(
              Json.parse(copyBytes(first), 0, first.remaining()),
              Json.parse(copyBytes(second), 0, second.remaining()))
          == 0;
    } catch (TermflowException _) {
      return false;
    }
  }

  /** Returns whether the text of {@code column} is the JSON of its member, with any quotes. */
  private boolean isDocument(int column) {
    return JsonRecordSplitter.isDocumentType(table.columns().get(column).type());
  }

  private MergeRows appendTombstone(@Nullable ByteBuffer key) {
    if (key == null) {
      throw RowSplitter.createFormatError("the tombstone has no key");
    }
    RecordKey parsed = parseKey(key);
    if (parsed.isScalar() && hasOtherScalarKeys) {
      throw RowSplitter.createFormatError(
          "the tombstone does not identify a row, because the partition's record keys are not the values of column \""
              + table.columns().get(table.primaryKey().getFirst()).name()
              + "\"; create the table with the record key's column as its primary key");
    }
    rows.appendKey(parsed.json());
    return MergeRows.DELETE;
  }

  /**
   * A key such as "a" is both JSON and text, with different meanings. A row that it can delete came
   * from a record with the same key, and that record has shown which one the producer uses.
   */
  private RecordKey parseKey(ByteBuffer key) {
    boolean isAvro = jsonConverter != null && jsonConverter.isEncoded(key);
    byte[] bytes =
        isAvro ? requireNonNull(jsonConverter).convertKey(copyBytes(key)) : copyBytes(key);
    String text = decodeText(bytes);
    boolean isJson = isAvro || (!hasTextKeys && canBeJson(key) && isValidJson(text));
    if (isJson && JsonText.getTypeName(text).equals("object")) {
      return new RecordKey(bytes, false);
    }
    int column = table.primaryKey().getFirst();
    String name = table.columns().get(column).name();
    isJson |= isValidJson(text) && isMemberJson(text, column);
    return new RecordKey(
        Utf8.encode("{" + quoteString(name) + ":" + (isJson ? text : quoteString(text)) + "}"),
        true);
  }

  /** Returns whether {@code json} is a document, or a number that {@code column} converts. */
  private boolean isMemberJson(String json, int column) {
    DataType type = table.columns().get(column).type();
    return isDocument(column)
        ? hasTextKeys
        : JsonText.getTypeName(json).equals("number")
            && (JsonNumbers.isInteger(type) || (JsonNumbers.isTemporal(type) && !hasTextKeys));
  }

  /** Returns false if {@code key} is no JSON object or string. Other JSON equals its text. */
  static boolean canBeJson(ByteBuffer key) {
    for (int index = key.position(); index < key.limit(); index++) {
      if (!Character.isWhitespace(key.get(index))) {
        return key.get(index) == '{' || key.get(index) == '"';
      }
    }
    return false;
  }

  private static boolean isValidJson(String text) {
    try {
      JsonText.checkSyntax(text);
      return true;
    } catch (TermflowException _) {
      return false;
    }
  }

  static byte[] readText(ByteBuffer buffer, @Nullable UnaryOperator<byte[]> jsonConverter) {
    return jsonConverter == null ? copyBytes(buffer) : jsonConverter.apply(copyBytes(buffer));
  }

  static byte[] copyBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(buffer.position(), bytes);
    return bytes;
  }

  private static String quoteString(String text) {
    return Json.format(new Json.JsonString(text));
  }
}
