package io.termflow.frontend.copy;

import com.fasterxml.jackson.databind.JsonNode;
import io.termflow.dataflow.value.Utf8;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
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
    // Between transactions, ALTER TABLE can change the identity of a row.
    String scope = source.path(hasTransactionId ? "txId" : "ts_ms").asText();
    UUID currentRow =
        removesKey && oldKey != null ? rowsByKey.get(digestText(scope + oldKey)) : null;
    if (newKey != null) {
      rowsByKey.putLast(digestText(scope + newKey), identifyRow(event, "after", recordKey));
      if (rowsByKey.size() > MAX_KEY_COUNT) {
        rowsByKey.pollFirstEntry();
      }
    }
    return removesKey
        && (currentRow == null || currentRow.equals(identifyRow(event, "before", recordKey)));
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
