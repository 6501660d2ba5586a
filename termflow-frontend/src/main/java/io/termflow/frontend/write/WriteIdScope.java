package io.termflow.frontend.write;

import io.termflow.protocol.message.LogMessage.WriteId;
import java.util.function.LongUnaryOperator;
import java.util.regex.Pattern;

/**
 * Extends a write id to the rest of its query or pipeline. The writes to other tables, and those
 * after an early commit, are separate writes in the log. Each gets a derived id, which a retry
 * derives again. The producer's name includes {@code tableId}, the table that consumed {@code id},
 * because a client can use the same id for each of its tables.
 *
 * @param commitCount the number of early commits since {@code id} was consumed
 */
public record WriteIdScope(WriteId id, long tableId, int commitCount) {
  private static final Pattern TABLE_ID =
      Pattern.compile("(?<= \\(after table )\\d{1,18}(?=, part \\d+\\)$)");

  public WriteId deriveId() {
    return new WriteId(
        id.producer() + " (after table " + tableId + ", part " + commitCount + ")", id.sequence());
  }

  public WriteIdScope countCommit() {
    return new WriteIdScope(id, tableId, commitCount + 1);
  }

  /** Returns the name that {@code producer} has once a restore has given the tables new ids. */
  public static String translateProducer(String producer, LongUnaryOperator newTableIds) {
    return TABLE_ID
        .matcher(producer)
        .replaceFirst(
            match -> String.valueOf(newTableIds.applyAsLong(Long.parseLong(match.group()))));
  }
}
