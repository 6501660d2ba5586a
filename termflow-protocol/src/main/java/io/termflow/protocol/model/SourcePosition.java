package io.termflow.protocol.model;

/**
 * Where a change is in the history of its source database. A number that the event lacks is 0.
 *
 * @param offset in {@code log}, of the record that made the change
 * @param commitOffset in a WAL, of the commit that precedes the change's transaction
 * @param transactionId in a WAL
 * @param timeMicros the commit time in a WAL, and the start of the statement in a binlog
 * @param emissionNanos when the connector read the change; a repeat has a later time
 * @param gtidSource a hash of the GTID without its sequence number
 */
public record SourcePosition(
    Log log,
    long offset,
    long commitOffset,
    long transactionId,
    long timeMicros,
    long emissionNanos,
    int gtidSource,
    long gtidSequence) {
  /** The higher bits of a binlog's {@code offset} are the number of its file. */
  public static final int BINLOG_OFFSET_BITS = 36;

  public static final SourcePosition UNKNOWN = new SourcePosition(Log.NONE, 0, 0, 0, 0, 0, 0, 0);

  /** The kind of the source's log. Offsets of different kinds cannot be compared. */
  public enum Log {
    /** The event has no offset, as in an incremental snapshot. */
    NONE,
    /** PostgreSQL's. Concurrent transactions interleave, and arrive in commit order. */
    WAL,
    /** That of MySQL and MariaDB, which is in commit order. */
    BINLOG,
    /** Oracle's. Its offsets order the changes of one row, but do not identify a change. */
    REDO
  }
}
