package io.termflow.formats;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.Json;
import io.termflow.dataflow.value.JsonText;
import io.termflow.dataflow.value.Utf8;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Interprets a topic's records as appended rows, or as upserts with tombstones. */
public final class ChangeDecoder {

  private final Relation.Table table;
  private final RecordDecoder rows;
  private final @Nullable JsonConverter jsonConverter;
  private boolean hasTextKeys;

  /** {@code jsonConverter} is for the keys and values of a binary format. */
  public ChangeDecoder(
      Relation.Table table, RecordDecoder rows, @Nullable JsonConverter jsonConverter) {
    this.table = table;
    this.rows = rows;
    this.jsonConverter = jsonConverter;
  }

  /** Returns whether the latest key that could be JSON was the text of its row's key column. */
  public boolean hasTextKeys() {
    return hasTextKeys;
  }

  /** Sets {@link #hasTextKeys} to what the partition's earlier records have shown. */
  public void setTextKeys(boolean areText) {
    hasTextKeys = areText;
  }

  /**
   * Returns what the added row does in a table with a primary key, or null if no row was added.
   * Fails with a {@link TermflowException} if the record is malformed.
   */
  public @Nullable MergeRows appendRecord(@Nullable ByteBuffer key, @Nullable ByteBuffer value) {
    if (value == null) {
      return table.primaryKey().isEmpty() ? null : appendTombstone(key);
    }
    ByteBuffer text =
        jsonConverter == null && value.hasArray()
            ? value
            : ByteBuffer.wrap(readText(value, jsonConverter));
    rows.appendRecord(
        text.array(), text.arrayOffset() + text.position(), text.arrayOffset() + text.limit());
    if (key != null && table.primaryKey().size() == 1) {
      recordKeyFormat(key, table.primaryKey().getFirst());
    }
    return MergeRows.STORE;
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

  /**
   * A key such as "a" is both JSON and text, with different meanings. A row that it can delete came
   * from a record with the same key, and that record has shown which one the producer uses.
   */
  private MergeRows appendTombstone(@Nullable ByteBuffer key) {
    if (key == null) {
      throw RowSplitter.createFormatError("the tombstone has no key");
    }
    boolean isAvro = jsonConverter != null && jsonConverter.isEncoded(key);
    byte[] bytes =
        isAvro ? requireNonNull(jsonConverter).convertKey(copyBytes(key)) : copyBytes(key);
    Utf8.validate(bytes, 0, bytes.length);
    String text = Utf8.decode(bytes, 0, bytes.length);
    boolean isJson = isAvro || (!hasTextKeys && canBeJson(key) && isValidJson(text));
    if (isJson && JsonText.getTypeName(text).equals("object")) {
      rows.appendKey(bytes);
    } else {
      int column = table.primaryKey().getFirst();
      String name = table.columns().get(column).name();
      isJson |= isValidJson(text) && isMemberJson(text, column);
      rows.appendKey(
          Utf8.encode("{" + quoteString(name) + ":" + (isJson ? text : quoteString(text)) + "}"));
    }
    return MergeRows.DELETE;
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
