package io.termflow.frontend.write;

import io.termflow.frontend.statement.RequestDigest;
import io.termflow.protocol.message.LogMessage.WriteId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Extends a write id to the rest of its query or pipeline. The writes to other tables, and those
 * after an early commit, are separate writes in the log. Each gets a derived id, which a retry
 * derives again. The producer's name identifies the table that consumed {@code id}, because a
 * client can use the same id for each of its tables.
 *
 * @param producerPrefix the derived producer's name, up to the number of the part
 * @param partCounts by table id, the number of writes with a derived id so far
 * @param inputDigest covers the writes to the tables that the batch creates, or is 0. Those tables
 *     have no stored id that would refuse other rows
 */
public record WriteIdScope(
    WriteId id, String producerPrefix, Map<Long, Integer> partCounts, long inputDigest) {
  private static final Pattern TABLE_ID =
      Pattern.compile("(?<= \\(after table )\\d{1,18}(?=, part \\d+\\)$)");

  public static WriteIdScope fromTableId(WriteId id, long tableId) {
    return new WriteIdScope(
        id, id.producer() + " (after table " + tableId + ", part ", Map.of(), 0);
  }

  /** For a table that the batch itself creates, and that can have another id in each attempt. */
  public static WriteIdScope fromTableName(WriteId id, String tableName) {
    return new WriteIdScope(
        id, id.producer() + " (after new table " + tableName + "; part ", Map.of(), 0);
  }

  /** Returns the id of the next write to the table. */
  public WriteId deriveId(long tableId) {
    return new WriteId(producerPrefix + partCounts.getOrDefault(tableId, 0) + ")", id.sequence());
  }

  public WriteIdScope countPart(long tableId) {
    Map<Long, Integer> counts = new HashMap<>(partCounts);
    counts.merge(tableId, 1, Integer::sum);
    return new WriteIdScope(id, producerPrefix, counts, inputDigest);
  }

  /** Follows a write to a table that the batch creates. */
  public WriteIdScope addInput(long requestDigest) {
    return new WriteIdScope(
        id, producerPrefix, partCounts, RequestDigest.combineValues(inputDigest, requestDigest));
  }

  /** Returns the digest of a write to any other table, which can copy the rows of the new ones. */
  public long extendDigest(long requestDigest) {
    return inputDigest == 0
        ? requestDigest
        : RequestDigest.combineValues(inputDigest, requestDigest);
  }

  /**
   * Returns the name that {@code producer} has once a restore has given the tables new ids, or null
   * if it derives from a dropped table, whose new id is 0. No retry can derive that name again.
   */
  public static @Nullable String translateProducer(String producer, LongUnaryOperator newTableIds) {
    Matcher matcher = TABLE_ID.matcher(producer);
    if (!matcher.find()) {
      return producer;
    }
    long newId = newTableIds.applyAsLong(Long.parseLong(matcher.group()));
    return newId == 0 ? null : matcher.replaceFirst(String.valueOf(newId));
  }
}
