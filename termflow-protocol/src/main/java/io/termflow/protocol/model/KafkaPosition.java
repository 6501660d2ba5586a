package io.termflow.protocol.model;

import io.termflow.core.schema.Added;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layout in which release 9ed61b1f stored the position of a Kafka partition. Stored records
 * have no lengths, so only this declaration can read past one. Each is converted to a {@link
 * ConnectorPosition} as it is read, and none is written. The layout must never change.
 */
public record KafkaPosition(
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

    /** The higher bits of a binlog's {@code logOffset} are the number of its file. */
    public static final int BINLOG_OFFSET_BITS = 36;

    /** Counts as after every other position. */
    public static final ChangePosition UNKNOWN = new ChangePosition(NO_OFFSET, 0, 0, 0);

    private static final long MAX_CLOCK_ERROR_MILLIS = 60_000;
    private static final long BINLOG_TIME_PRECISION_MILLIS = 1000;
    private static final long SEVERAL_SERVERS = -1;

    /** Creates a position without a GTID. */
    public ChangePosition(long logOffset, long timeMillis, long latestTimeMillis, long serverId) {
      this(logOffset, timeMillis, latestTimeMillis, serverId, 0, 0);
    }

    /**
     * Distant times decide, because the offsets restart if the source database is replaced. GTIDs
     * only resolve a conflict, because Group Replication does not always assign them in order.
     */
    public boolean isAfter(ChangePosition other) {
      if (hasOrderConflict(other) && hasComparableGtid(other)) {
        return gtidSequence > other.gtidSequence;
      }
      if (logOffset == NO_OFFSET && timeMillis != 0 && other.timeMillis != 0) {
        // A snapshot's time is that of the connector, which can lag behind the binlog.
        return timeMillis > other.timeMillis && timeMillis >= other.latestTimeMillis;
      }
      return isDistantFrom(other) || isLikelyInOtherBinlog(other)
          ? timeMillis > other.timeMillis
          : logOffset > other.logOffset;
    }

    public boolean canBeAfter(ChangePosition other) {
      return isAfter(other) || hasOrderConflict(other) || isLaterAtLowerLsn(other);
    }

    /** Returns whether {@link #isAfter} depends on an assumption. */
    public boolean isOrderUncertain(ChangePosition other) {
      return (hasOrderConflict(other) && !hasComparableGtid(other)) || isLaterAtLowerLsn(other);
    }

    /** The source was replaced, or a snapshot has its time from a clock that is ahead. */
    private boolean isLaterAtLowerLsn(ChangePosition other) {
      return serverId == 0
          && other.serverId == 0
          && hasOffsetAndTime()
          && other.hasOffsetAndTime()
          && logOffset < other.logOffset
          && timeMillis > other.latestTimeMillis + BINLOG_TIME_PRECISION_MILLIS
          && !isDistantFrom(other);
    }

    /**
     * A server numbers its transactions in commit order, and they keep their GTID in a replica. A
     * reset restarts the numbers, so they must not contradict the server's clock.
     */
    private boolean hasComparableGtid(ChangePosition other) {
      return hasSameGtidSource(other)
          && (timeMillis == other.timeMillis
              || Long.signum(gtidSequence - other.gtidSequence)
                  == Long.signum(timeMillis - other.timeMillis));
    }

    private boolean hasSameGtidSource(ChangePosition other) {
      return gtidSequence != 0
          && other.gtidSequence != 0
          && gtidSourceHash == other.gtidSourceHash
          && serverId == other.serverId;
    }

    /**
     * Returns whether the connector read two binlog events against the order of their offsets, and
     * no server's clock confirms the offsets, or whether their GTIDs contradict the offsets. Either
     * one is a repeat, or they are from two binlogs: an event does not identify its binlog, and
     * keeps its {@code serverId} in a replica's.
     */
    private boolean hasOrderConflict(ChangePosition other) {
      int offsetOrder = Long.signum(logOffset - other.logOffset);
      if (!areBinlogPositions(other) || isDistantFrom(other)) {
        return false;
      }
      // Within one file, Group Replication can assign GTIDs out of order.
      if (isInOtherFile(other)
          && hasSameGtidSource(other)
          && offsetOrder * Long.signum(gtidSequence - other.gtidSequence) < 0) {
        return true;
      }
      return offsetOrder * Long.signum(latestTimeMillis - other.latestTimeMillis) < 0
          && (serverId != other.serverId
              || offsetOrder * Long.signum(timeMillis - other.timeMillis) <= 0);
    }

    private boolean isLikelyInOtherBinlog(ChangePosition other) {
      return hasOrderConflict(other)
          && Long.signum(logOffset - other.logOffset) * Long.signum(timeMillis - other.timeMillis)
              < 0
          && (serverId != other.serverId || (isInOtherFile(other) && computeGapMillis(other) > 0));
    }

    /** A snapshot's event has no {@code serverId}, and a more precise time than a change. */
    private boolean areBinlogPositions(ChangePosition other) {
      return hasOffsetAndTime()
          && other.hasOffsetAndTime()
          && (serverId != 0 || other.serverId != 0)
          && ((serverId != 0 && other.serverId != 0)
              || computeGapMillis(other) > BINLOG_TIME_PRECISION_MILLIS);
    }

    private boolean isInOtherFile(ChangePosition other) {
      return (logOffset >> BINLOG_OFFSET_BITS) != (other.logOffset >> BINLOG_OFFSET_BITS);
    }

    private boolean hasOffsetAndTime() {
      return logOffset != NO_OFFSET && timeMillis != 0;
    }

    private boolean isDistantFrom(ChangePosition other) {
      return timeMillis != 0
          && other.timeMillis != 0
          && computeGapMillis(other) > MAX_CLOCK_ERROR_MILLIS;
    }

    /** Returns the distance between the two ranges of commit times; negative if they overlap. */
    private long computeGapMillis(ChangePosition other) {
      return Math.max(timeMillis - other.latestTimeMillis, other.timeMillis - latestTimeMillis);
    }

    /** Returns whether neither the offset nor the time exceeds that of {@code other}. */
    public boolean isAtOrBefore(ChangePosition other) {
      return logOffset <= other.logOffset && timeMillis <= other.timeMillis;
    }

    public boolean isStrictlyBefore(ChangePosition other) {
      return logOffset != other.logOffset && isAtOrBefore(other);
    }

    /** Returns a position that is after whatever this one or {@code other} is after. */
    public ChangePosition getUpperBound(ChangePosition other) {
      return logOffset == NO_OFFSET || other.logOffset == NO_OFFSET
          ? UNKNOWN
          : new ChangePosition(
              Math.max(logOffset, other.logOffset),
              Math.max(timeMillis, other.timeMillis),
              Math.max(latestTimeMillis, other.latestTimeMillis),
              serverId == other.serverId ? serverId : SEVERAL_SERVERS);
    }
  }
}
