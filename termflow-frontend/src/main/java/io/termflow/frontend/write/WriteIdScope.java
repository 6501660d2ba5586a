package io.termflow.frontend.write;

import io.termflow.protocol.message.LogMessage.WriteId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.regex.Pattern;

/**
 * Extends a write id to the rest of its query or pipeline. The writes to other tables, and those
 * after an early commit, are separate writes in the log. Each gets a derived id, which a retry
 * derives again. The producer's name identifies the table that consumed {@code id}, because a
 * client can use the same id for each of its tables.
 *
 * @param producerPrefix the derived producer's name, up to the number of the part
 * @param partCounts by table id, the number of writes with a derived id so far
 */
public record WriteIdScope(WriteId id, String producerPrefix, Map<Long, Integer> partCounts) {
  private static final Pattern TABLE_ID =
      Pattern.compile("(?<= \\(after table )\\d{1,18}(?=, part \\d+\\)$)");

  public static WriteIdScope fromTableId(WriteId id, long tableId) {
    return new WriteIdScope(id, id.producer() + " (after table " + tableId + ", part ", Map.of());
  }

  /** For a table that the batch itself creates, and that can have another id in each attempt. */
  public static WriteIdScope fromTableName(WriteId id, String tableName) {
    return new WriteIdScope(
        id, id.producer() + " (after new table " + tableName + "; part ", Map.of());
  }

  /** Returns the id of the next write to the table. */
  public WriteId deriveId(long tableId) {
    return new WriteId(producerPrefix + partCounts.getOrDefault(tableId, 0) + ")", id.sequence());
  }

  public WriteIdScope countPart(long tableId) {
    Map<Long, Integer> counts = new HashMap<>(partCounts);
    counts.merge(tableId, 1, Integer::sum);
    return new WriteIdScope(id, producerPrefix, counts);
  }

  /** Returns the name that {@code producer} has once a restore has given the tables new ids. */
  public static String translateProducer(String producer, LongUnaryOperator newTableIds) {
    return TABLE_ID
        .matcher(producer)
        .replaceFirst(
            match -> String.valueOf(newTableIds.applyAsLong(Long.parseLong(match.group()))));
  }
}
