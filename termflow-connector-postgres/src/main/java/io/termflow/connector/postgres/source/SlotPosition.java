package io.termflow.connector.postgres.source;

import io.termflow.core.codec.RecordCodec;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import io.termflow.protocol.model.ConnectorPosition;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;

/**
 * A position in the write-ahead log of one server.
 *
 * @param lastCommit the last transaction that the stream has before {@code lsn}, if that is known
 * @param invisibleXids the transactions before {@code lsn} that PostgreSQL's queries did not see
 *     yet
 */
record SlotPosition(
    String systemId,
    long timeline,
    long lsn,
    @Added @Since(value = 2, isOptional = true) @Nullable CommitRecord lastCommit,
    @Added @Since(value = 2, isOptional = true) List<Integer> invisibleXids) {
  private static final int FORMAT_VERSION = 1;

  /** Returns the end of the flushed log of the server behind {@code replication}. */
  static SlotPosition identifyServer(Connection replication) throws SQLException {
    return SourceDatabase.queryRows(
            replication,
            "IDENTIFY_SYSTEM",
            row ->
                new SlotPosition(
                    row.getString("systemid"),
                    row.getLong("timeline"),
                    parseLsn(row.getString("xlogpos")),
                    /* lastCommit= */ null,
                    List.of()))
        .getFirst();
  }

  static long parseLsn(String text) {
    return LogSequenceNumber.valueOf(text).asLong();
  }

  static String formatLsn(long lsn) {
    return LogSequenceNumber.valueOf(lsn).asString();
  }

  static SlotPosition decodePosition(ConnectorPosition stored) {
    return RecordCodec.decode(SlotPosition.class, stored.bytes());
  }

  ConnectorPosition encodePosition() {
    return new ConnectorPosition(FORMAT_VERSION, RecordCodec.encode(SlotPosition.class, this));
  }

  SlotPosition withLsn(long newLsn) {
    return new SlotPosition(systemId, timeline, newLsn, /* lastCommit= */ null, List.of());
  }

  SlotPosition advanceTo(long newLsn, CommitRecord newLastCommit, List<Integer> newInvisibleXids) {
    return new SlotPosition(systemId, timeline, newLsn, newLastCommit, newInvisibleXids);
  }

  SlotPosition withTimeline(long newTimeline) {
    return new SlotPosition(systemId, newTimeline, lsn, lastCommit, invisibleXids);
  }

  /** The stream has no transaction between the result and {@code lsn}. */
  CommitRecord getLastCommit() {
    return lastCommit != null ? lastCommit : new CommitRecord(lsn - 1, 0);
  }

  /**
   * Returns where the history of {@code server}, which is behind {@code replication}, has left this
   * timeline; 0 if it does not descend from it.
   */
  long findForkLsn(Connection replication, SlotPosition server) throws SQLException {
    if (!systemId.equals(server.systemId) || server.timeline <= timeline) {
      return 0;
    }
    // Each line has an ancestor's timeline, its end and a comment.
    return SourceDatabase.queryRows(
            replication, "TIMELINE_HISTORY " + server.timeline, row -> row.getString("content"))
        .getFirst()
        .lines()
        .map(line -> line.split("\t", 3))
        .filter(fields -> fields[0].equals(Long.toString(timeline)))
        .mapToLong(fields -> parseLsn(fields[1]))
        .findFirst()
        .orElse(0);
  }

  /** Throws unless the log that ends at {@code server} contains this position. */
  void checkContainedIn(SlotPosition server) {
    if (!systemId.equals(server.systemId)) {
      throw new SourceStoppedException(
          "the server has the system identifier " + server.systemId + " instead of " + systemId);
    } else if (timeline != server.timeline) {
      throw new SourceStoppedException(
          "the server is on timeline "
              + server.timeline
              + " instead of "
              + timeline
              + ", and lacks replicated transactions, as after a restore or a failover to a lagging standby");
    } else if (lsn > server.lsn) {
      throw new SourceStoppedException(
          "the server's log ends at "
              + formatLsn(server.lsn)
              + ", before the replicated position "
              + formatLsn(lsn));
    }
  }
}
