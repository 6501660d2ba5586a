package io.termflow.frontend.copy;

import com.fasterxml.jackson.databind.JsonNode;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.value.Utf8;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Finds the Debezium events that remove a key. If the table's key is not the source's, two rows can
 * share it within a source transaction. The row that came last must then not be deleted.
 */
final class KeyUpdateTracker {
  private static final int MAX_KEY_COUNT = 30_000;

  /** By the digest of a source transaction and a key, that of the identity of the key's row. */
  private final SequencedMap<UUID, UUID> rowsByKey = new LinkedHashMap<>();

  private final boolean isAvro;

  KeyUpdateTracker(boolean isAvro) {
    this.isAvro = isAvro;
  }

  /** Returns whether the key that the row had before {@code event} must be deleted. */
  boolean recordEvent(
      DebeziumDecoder decoder, DebeziumDecoder.Event event, @Nullable ByteBuffer recordKey) {
    String oldKey = decoder.findKey(event, "before");
    String newKey = event.isDeletion() ? null : decoder.findKey(event, "after");
    boolean removesKey =
        event.isDeletion()
            || (event.operation().equals("u")
                && oldKey != null
                && newKey != null
                && !oldKey.equals(newKey));
    JsonNode source = event.payload().path("source");
    boolean hasTransactionId = source.hasNonNull("txId");
    if (event.operation().equals("r")
        || (recordKey == null && !hasTransactionId && !source.hasNonNull("row"))) {
      return removesKey;
    }
    // ALTER TABLE changes the identity of a row, and cannot run while two rows share a unique key.
    String scope =
        source.path(hasTransactionId ? "txId" : "ts_ms").asText()
            + (recordKey == null ? ":" + event.schema().hashCode() : describeKeySchema(recordKey));
    UUID currentRow =
        removesKey && oldKey != null
            ? rowsByKey.get(
                digestText(scope + describeColumns(event, "before", recordKey) + oldKey))
            : null;
    if (newKey != null) {
      UUID keyDigest = digestText(scope + describeColumns(event, "after", recordKey) + newKey);
      // An update that keeps its key adds no second row to that key.
      if (removesKey || event.operation().equals("c") || rowsByKey.containsKey(keyDigest)) {
        rowsByKey.putLast(keyDigest, identifyRow(event, "after", recordKey));
      }
      if (rowsByKey.size() > MAX_KEY_COUNT) {
        rowsByKey.pollFirstEntry();
      }
    }
    return removesKey
        && (currentRow == null || currentRow.equals(identifyRow(event, "before", recordKey)));
  }

  private String describeKeySchema(ByteBuffer recordKey) {
    byte[] bytes = ChangeDecoder.readText(recordKey, null);
    if (isAvro && bytes.length > Integer.BYTES && bytes[0] == 0) {
      // Confluent's framing has the schema's id after a zero byte.
      return ":" + ByteBuffer.wrap(bytes).getInt(1);
    } else if (bytes.length == 0 || bytes[0] != '{') {
      return "";
    }
    try {
      JsonNode key = DebeziumDecoder.parseRecord(bytes);
      return key.has("payload") && key.path("schema").isObject()
          ? key.path("schema").toString()
          : key.properties().stream()
              .map(field -> field.getKey() + ":" + field.getValue().isTextual())
              .toList()
              .toString();
    } catch (TermflowException _) {
      return "";
    }
  }

  /** Returns the names of the columns that identify a row without a {@code recordKey}. */
  private static String describeColumns(
      DebeziumDecoder.Event event, String member, @Nullable ByteBuffer recordKey) {
    return recordKey == null ? formatFieldNames(event.payload().path(member)) : "";
  }

  private static String formatFieldNames(JsonNode object) {
    return object.properties().stream().map(Map.Entry::getKey).toList().toString();
  }

  /** The events of a source table without a key have all of its old values. */
  private static UUID identifyRow(
      DebeziumDecoder.Event event, String member, @Nullable ByteBuffer recordKey) {
    return recordKey == null
        ? digestText(event.payload().path(member).toString())
        : UUID.nameUUIDFromBytes(ChangeDecoder.readText(recordKey, null));
  }

  private static UUID digestText(String text) {
    return UUID.nameUUIDFromBytes(Utf8.encode(text));
  }
}
