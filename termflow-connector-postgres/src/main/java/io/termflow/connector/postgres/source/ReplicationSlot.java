package io.termflow.connector.postgres.source;

import static io.termflow.connector.postgres.source.SourceDatabase.queryRows;

import io.termflow.protocol.model.Source;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The slot of one generation of a source. */
final class ReplicationSlot {
  private static final int TERMINATION_TIMEOUT_MILLIS = 200;
  private static final int TERMINATION_ATTEMPT_COUNT = 20;

  /** {@code confirmedLsn} is 0 during the creation, and {@code activePid} while nobody reads. */
  record Status(long confirmedLsn, int activePid, boolean isLost, long serverLsn) {}

  private final Connection queries;
  private final String prefix;
  private final long generation;

  ReplicationSlot(Connection queries, Source source, long generation) {
    this.queries = queries;
    prefix = source.getSlotPrefix();
    this.generation = generation;
  }

  String getName() {
    return prefix + generation;
  }

  /** Returns the slot's first position. PostgreSQL waits for the transactions that are open. */
  long createSlot(Connection replication) throws SQLException {
    dropEarlierSlots();
    if (findStatus() instanceof Status status) {
      if (status.confirmedLsn() != 0) {
        return status.confirmedLsn();
      }
      terminateReader(status.activePid());
    }
    return queryRows(
            replication,
            "CREATE_REPLICATION_SLOT " + getName() + " LOGICAL pgoutput NOEXPORT_SNAPSHOT",
            row -> SlotPosition.parseLsn(row.getString("consistent_point")))
        .getFirst();
  }

  /** Throws unless the slot has every change from {@code storedLsn} on. */
  Status checkSlot(long storedLsn) throws SQLException {
    Status status = findStatus();
    if (status == null) {
      throw new SourceStoppedException("replication slot " + getName() + " does not exist");
    } else if (status.isLost()) {
      throw new SourceStoppedException(
          "PostgreSQL has invalidated replication slot "
              + getName()
              + ", which exceeded max_slot_wal_keep_size");
    } else if (status.confirmedLsn() > storedLsn) {
      throw new SourceStoppedException(
          "replication slot %s was advanced to %s, beyond the replicated position %s"
              .formatted(
                  getName(),
                  SlotPosition.formatLsn(status.confirmedLsn()),
                  SlotPosition.formatLsn(storedLsn)));
    }
    return status;
  }

  /** Returns whether {@link #checkSlot} would succeed. */
  boolean hasChangesFrom(long storedLsn) throws SQLException {
    return findStatus() instanceof Status status
        && !status.isLost()
        && status.confirmedLsn() != 0
        && status.confirmedLsn() <= storedLsn;
  }

  void dropSlot() throws SQLException {
    if (findStatus() instanceof Status status) {
      dropSlot(getName(), status.activePid());
    }
  }

  private void dropSlot(String name, int activePid) throws SQLException {
    terminateReader(activePid);
    queryRows(
        queries,
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ?",
        _ -> true,
        name);
  }

  private @Nullable Status findStatus() throws SQLException {
    List<Status> rows =
        queryRows(
            queries,
            """
        SELECT coalesce(confirmed_flush_lsn, '0/0')::text, active_pid, wal_status = 'lost', pg_current_wal_flush_lsn()::text
        FROM pg_replication_slots WHERE slot_name = ? AND database = current_database()""",
            row ->
                new Status(
                    SlotPosition.parseLsn(row.getString(1)),
                    row.getInt(2),
                    row.getBoolean(3),
                    SlotPosition.parseLsn(row.getString(4))),
            getName());
    return rows.isEmpty() ? null : rows.getFirst();
  }

  /**
   * A paused or disconnected task keeps its slot active until the server's timeout. After the first
   * signal, its server process can block again while it sends the error.
   */
  void terminateReader(int pid) throws SQLException {
    for (int attempt = 0; pid != 0 && attempt < TERMINATION_ATTEMPT_COUNT; attempt++) {
      if (!queryRows(
              queries,
              "SELECT pg_terminate_backend(active_pid, ?) FROM pg_replication_slots WHERE active_pid = ?",
              row -> row.getBoolean(1),
              TERMINATION_TIMEOUT_MILLIS,
              pid)
          .contains(false)) {
        return;
      }
    }
  }

  /** Drops the slots of the generations before this one, and ends their snapshots. */
  void dropEarlierSlots() throws SQLException {
    record Slot(String name, int activePid) {}

    for (Slot slot :
        queryRows(
            queries,
            "SELECT slot_name, active_pid FROM pg_replication_slots WHERE starts_with(slot_name, ?)",
            row -> new Slot(row.getString(1), row.getInt(2)),
            prefix)) {
      if (Long.parseLong(slot.name().substring(prefix.length()).replaceFirst("_.*", ""))
          < generation) {
        dropSlot(slot.name(), slot.activePid());
      }
    }
  }
}
