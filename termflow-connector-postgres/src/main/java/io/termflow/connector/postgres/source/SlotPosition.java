package io.termflow.connector.postgres.source;

import io.termflow.core.codec.RecordCodec;
import io.termflow.protocol.model.ConnectorPosition;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.replication.LogSequenceNumber;

/** A position in the write-ahead log of one server. */
record SlotPosition(String systemId, long timeline, long lsn) {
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
                    parseLsn(row.getString("xlogpos"))))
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
    return new SlotPosition(systemId, timeline, newLsn);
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
              + ", as after a failover or a restore");
    } else if (lsn > server.lsn) {
      throw new SourceStoppedException(
          "the server's log ends at "
              + formatLsn(server.lsn)
              + ", before the replicated position "
              + formatLsn(lsn));
    }
  }
}
