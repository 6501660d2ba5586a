package io.termflow.connector.postgres.source;

import io.termflow.core.codec.RecordCodec;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import io.termflow.protocol.model.SourceTask;
import org.jspecify.annotations.Nullable;

/**
 * How far a table with a complete snapshot has followed its external table. It has the transactions
 * whose commit record starts before {@code commitLsn}, and of the one that starts there, its own
 * changes before {@code nextChange}.
 *
 * @param generation and {@code resumeCount} are those of the source's task at the snapshot
 * @param nextChange {@link #SNAPSHOT} if the table has no part of that transaction
 * @param timeMicros the commit time of that transaction, or for a snapshot the start time of the
 *     server; 0 if it was stored under feature version 1
 */
record TablePosition(
    long generation,
    long resumeCount,
    ExternalSchema schema,
    long commitLsn,
    long nextChange,
    @Added @Since(value = 2, isOptional = true) long timeMicros) {
  static final long SNAPSHOT = -1;

  /** No task has this {@code resumeCount}. */
  private static final long OUTDATED = -1;

  TablePosition withChange(CommitRecord commit, long newNextChange) {
    return new TablePosition(
        generation, resumeCount, schema, commit.lsn(), newNextChange, commit.timeMicros());
  }

  /** Returns a position that requires a new snapshot, and only keeps the table's latest name. */
  TablePosition markOutdated() {
    return new TablePosition(generation, OUTDATED, schema, commitLsn, nextChange, timeMicros);
  }

  TablePosition withSchema(ExternalSchema newSchema) {
    return new TablePosition(generation, resumeCount, newSchema, commitLsn, nextChange, timeMicros);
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

  /** Returns null if {@code stored} is empty. */
  static @Nullable TablePosition decodePosition(byte[] stored) {
    return stored.length == 0 ? null : RecordCodec.decode(TablePosition.class, stored);
  }

  /** Returns whether this continues the snapshot that {@code task} requires. */
  boolean isCurrent(SourceTask task, long tableId) {
    return generation == task.generation()
        && resumeCount == task.resumeCounts().getOrDefault(tableId, 0L);
  }
}
