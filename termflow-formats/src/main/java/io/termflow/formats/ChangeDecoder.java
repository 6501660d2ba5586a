package io.termflow.formats;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.Json;
import io.termflow.dataflow.value.JsonText;
import io.termflow.dataflow.value.Utf8;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.TruncateRows;
import io.termflow.protocol.model.KafkaPosition.ChangePosition;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Interprets a topic's records as appended rows, upserts with tombstones, or Debezium events. */
public final class ChangeDecoder {

  private final Relation.Table table;
  private final @Nullable DebeziumDecoder debezium;
  private final RecordDecoder rows;
  private final @Nullable JsonConverter jsonConverter;
  private boolean hasTextKeys;
  private boolean hasAddedOldKey;
  private boolean isDeletionEvent;
  private @Nullable ChangePosition changePosition;

  /** {@code jsonConverter} is for the keys and values of a binary format. */
  public ChangeDecoder(
      Relation.Table table, RecordDecoder rows, @Nullable JsonConverter jsonConverter) {
    this.table = table;
    this.rows = rows;
    this.jsonConverter = jsonConverter;
    debezium = requireNonNull(table.kafka()).isDebezium() ? new DebeziumDecoder(table, rows) : null;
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
   * Returns whether the latest record, even a malformed one, has added a key to delete before its
   * own row. An update does so if the table's key is not Debezium's, and has changed.
   */
  public boolean hasAddedOldKey() {
    return hasAddedOldKey;
  }

  /** Returns whether the latest record is a Debezium deletion, even one without an effect. */
  public boolean isDeletionEvent() {
    return isDeletionEvent;
  }

  /** Returns where the latest record is in its source database; null unless it is an event. */
  public @Nullable ChangePosition getChangePosition() {
    return changePosition;
  }

  /**
   * Returns the {@link MergeRows} of the added row, a truncation, or null if the record has no
   * effect, as with a row event that {@code isTruncated}. Fails with a {@link TermflowException} if
   * the record is malformed. {@code previousRow} is called for a creation that omits values, and
   * returns the row whose key it changes, if that is known.
   */
  public @Nullable Mutation appendRecord(
      @Nullable ByteBuffer key,
      @Nullable ByteBuffer value,
      Predicate<ChangePosition> isTruncated,
      Supplier<@Nullable List<Value>> previousRow) {
    changePosition = null;
    hasAddedOldKey = false;
    isDeletionEvent = false;
    if (value == null) {
      return table.primaryKey().isEmpty() ? null : appendTombstone(key);
    }
    Mutation change = MergeRows.STORE;
    if (debezium != null) {
      DebeziumDecoder.Event event = DebeziumDecoder.parseEvent(readText(value, jsonConverter));
      changePosition = event.getPosition();
      isDeletionEvent = event.isDeletion();
      if (event.isTruncate()) {
        return new TruncateRows();
      } else if (isTruncated.test(changePosition)) {
        return null;
      }
      if (debezium.isKeyUpdate(event)) {
        debezium.appendOldKey(event);
        hasAddedOldKey = true;
      }
      change = debezium.appendEvent(event, previousRow);
    } else {
      ByteBuffer text =
          jsonConverter == null && value.hasArray()
              ? value
              : ByteBuffer.wrap(readText(value, jsonConverter));
      rows.appendRecord(
          text.array(), text.arrayOffset() + text.position(), text.arrayOffset() + text.limit());
    }
    if (key != null && table.primaryKey().size() == 1) {
      recordKeyFormat(key, table.primaryKey().getFirst());
    }
    return change;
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
    return debezium == null
        && JsonRecordSplitter.isDocumentType(table.columns().get(column).type());
  }

  /**
   * A key such as "a" is both JSON and text, with different meanings. A row that it can delete came
   * from a record with the same key, and that record has shown which one the producer uses.
   * Compaction can leave only the tombstone of a Debezium delete event, so that counts too.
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
      rows.appendKey(debezium == null ? bytes : debezium.convertKey(bytes));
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
  private static boolean canBeJson(ByteBuffer key) {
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
