package io.termflow.connector.postgres.source;

import io.termflow.core.codec.RecordCodec;
import io.termflow.protocol.model.SourceTask;
import org.jspecify.annotations.Nullable;

/**
 * How far a table with a complete snapshot has followed its external table. It has the transactions
 * whose commit record starts before {@code commitLsn}, and of the one that starts there, its own
 * changes before {@code nextChange}.
 *
 * @param generation and {@code resumeCount} are those of the source's task at the snapshot
 * @param nextChange {@link #SNAPSHOT} if the table has no part of that transaction
 */
record TablePosition(
    long generation, long resumeCount, ExternalSchema schema, long commitLsn, long nextChange) {
  static final long SNAPSHOT = -1;

  TablePosition withChange(long newCommitLsn, long newNextChange) {
    return new TablePosition(generation, resumeCount, schema, newCommitLsn, newNextChange);
  }

  TablePosition withSchema(ExternalSchema newSchema) {
    return new TablePosition(generation, resumeCount, newSchema, commitLsn, nextChange);
  }

  boolean containsChange(long transactionLsn, long changeIndex) {
    return transactionLsn < commitLsn || (transactionLsn == commitLsn && changeIndex < nextChange);
  }

  /** Returns the first position of the stream at which the table is not ahead of it. */
  long getMinStreamLsn() {
    return nextChange == SNAPSHOT ? commitLsn : commitLsn + 1;
  }

  byte[] encodePosition() {
    return RecordCodec.encode(TablePosition.class, this);
  }

  /** Returns null unless {@code stored} continues the snapshot that {@code task} requires. */
  static @Nullable TablePosition decodePosition(byte[] stored, SourceTask task, long tableId) {
    TablePosition position =
        stored.length == 0 ? null : RecordCodec.decode(TablePosition.class, stored);
    return position != null
            && position.generation == task.generation()
            && position.resumeCount == task.resumeCounts().getOrDefault(tableId, 0L)
        ? position
        : null;
  }
}
