package io.termflow.protocol.model;

import io.termflow.core.batch.Value;
import io.termflow.core.schema.Added;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layout in which release 9ed61b1f stored the position of a Kafka partition. Stored records
 * have no lengths, so only this declaration can read past one. Each is converted to a {@link
 * ConnectorPosition} as it is read, and none is written. The layout must never change.
 */
public record LegacyPosition(
    long offset,
    int leaderEpoch,
    long epochStartOffset,
    int truncationCount,
    long caughtUpMillis,
    boolean hasTextKeys,
    @Nullable ChangePosition latestChange,
    @Nullable ChangePosition truncate,
    boolean isTruncatePending,
    long rewindOffset,
    @Nullable StoredHistory creations,
    @Nullable StoredHistory deletions,
    long deletionKeyHash,
    long compactedEndOffset,
    boolean hasOtherScalarKeys,
    @Nullable SharedKeys sharedKeys) {

  /** Every event that {@code entries} no longer has is at or before {@code evictedBound}. */
  public record StoredHistory(List<HistoryEntry> entries, @Nullable ChangePosition evictedBound) {}

  /** {@code deletedRow} is null for a creation, and for a deletion that found no row. */
  public record HistoryEntry(long hash, ChangePosition position, @Nullable DeletedRow deletedRow) {}

  /** A row whose retraction is in the table's log at or after {@code tableOffset}. */
  public record DeletedRow(long tableOffset, long rowHash) {}

  /**
   * Where a change is in the log of its source database.
   *
   * @param logOffset {@link #NO_OFFSET} if the event has none, as in an incremental snapshot
   * @param timeMillis the earliest time of its commit, or 0 if unknown
   * @param latestTimeMillis the latest time of its commit
   * @param serverId of the MySQL server that made the change, or 0
   * @param gtidSourceHash of the GTID without its sequence number
   * @param gtidSequence the sequence number of the change's GTID, or 0 if it has none
   */
  public record ChangePosition(
      long logOffset,
      long timeMillis,
      long latestTimeMillis,
      long serverId,
      @Added int gtidSourceHash,
      @Added long gtidSequence) {
    public static final long NO_OFFSET = Long.MAX_VALUE;

    /** Counts as after every other position. */
    public static final ChangePosition UNKNOWN = new ChangePosition(NO_OFFSET, 0, 0, 0, 0, 0);
  }

  /**
   * The keys of a Debezium table that several source rows have recently shared.
   *
   * @param version of the snapshots in a table's {@link LegacyPosition}s, the highest one is valid
   * @param incompleteTransactions those with replaced rows that {@code entries} lacks
   */
  public record SharedKeys(
      long version, List<SharedKey> entries, List<SourceTransaction> incompleteTransactions) {
    /** A transaction of the source database, as read from one Kafka partition. */
    public record SourceTransaction(int partition, long hash) {}

    /** {@code identity} is the hash of the record key, or without one of the source's values. */
    public record SourceRow(long identity, List<Value> values) {}

    /**
     * @param transaction the one that gave the key a second row
     * @param replacedRows the source rows that have the key beside the table's row, oldest first
     * @param identity of the table's row
     * @param removedIdentity of the row that was last removed from the key
     * @param canBeRepeat whether an event that added a row may have been read before
     */
    public record SharedKey(
        long keyHash,
        SourceTransaction transaction,
        List<SourceRow> replacedRows,
        long identity,
        long removedIdentity,
        boolean canBeRepeat) {}
  }
}
