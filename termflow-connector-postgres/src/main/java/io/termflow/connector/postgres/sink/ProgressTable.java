package io.termflow.connector.postgres.sink;

import static io.termflow.connector.postgres.sink.TargetSession.createFailure;

import io.termflow.connector.sink.SinkContext;
import io.termflow.connector.sink.SinkStoppedException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The table {@code termflow_sink_progress} in the target's schema, with a row for each table that a
 * sink writes. A sink's writer holds an advisory lock, and its successor terminates that backend.
 */
final class ProgressTable {
  private static final String TABLE_NAME = "termflow_sink_progress";
  private static final String REMEDY = "; drop the sink and create it again";
  private static final long FENCE_RETRY_NANOS = 20_000_000;

  private final TargetSession session;
  private final SinkContext context;
  private final TargetTable target;
  private final String name;

  /** The stored text: the committed one, or that of the open transaction. */
  private @Nullable String progress;

  /** The caller must have fenced the sink's earlier writers. */
  ProgressTable(TargetSession session, SinkContext context, TargetTable target) {
    this.session = session;
    this.context = context;
    this.target = target;
    name = target.schemaName() + "." + TABLE_NAME;
    // IF NOT EXISTS needs the privilege CREATE even for an existing table, and is not atomic.
    if (session.queryRows("SELECT 1 WHERE to_regclass(?) IS NOT NULL", name).isEmpty()) {
      session.executeStatement(
          """
          BEGIN;
          SELECT pg_advisory_xact_lock(hashtext('%s'), 0);
          CREATE TABLE IF NOT EXISTS %s (target_table regclass PRIMARY KEY, cluster_id bigint NOT NULL,
            sink_id bigint NOT NULL, sink_name text NOT NULL, progress text NOT NULL);
          COMMIT
          """
              .formatted(TABLE_NAME, name));
    }
    progress = readRow();
  }

  /** Ends every other session of the sink {@code sinkId}, and keeps later ones waiting. */
  static void fenceWriters(TargetSession session, long clusterId, long sinkId) {
    long lockKey = clusterId + sinkId;
    while (session.queryRows("SELECT 1 WHERE pg_try_advisory_lock(?)", lockKey).isEmpty()) {
      session.queryRows(
          "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory'"
              + " AND database = (SELECT oid FROM pg_database WHERE datname = current_database())"
              + " AND objsubid = 1 AND (classid::bigint << 32) | objid::bigint = ?",
          lockKey);
      LockSupport.parkNanos(FENCE_RETRY_NANOS);
    }
  }

  /** It searches every schema, because the target table can be gone. */
  static void deleteProgress(TargetSession session, SinkContext context) {
    fenceWriters(session, context.clusterId(), context.sinkId());
    for (List<String> table :
        session.queryRows(
            "SELECT oid::regclass FROM pg_class WHERE relname = ? AND relkind = 'r' AND"
                + " has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(oid, 'DELETE')",
            TABLE_NAME)) {
      deleteRow(session, table.getFirst(), context.clusterId(), context.sinkId());
    }
  }

  private static void deleteRow(TargetSession session, String name, long clusterId, long sinkId) {
    session.queryRows(
        "DELETE FROM " + name + " WHERE cluster_id = ? AND sink_id = ? RETURNING 1",
        clusterId,
        sinkId);
  }

  @Nullable String getProgress() {
    return progress == null ? null : TableChecksum.removePrefix(progress);
  }

  /** Returns the checksum that the table must have, or null if none is stored. */
  @Nullable TableChecksum getChecksum() {
    return progress == null ? null : TableChecksum.parsePrefix(progress);
  }

  /** Returns a query for the stored text, which begins with the checksum. It is thread-safe. */
  String formatProgressQuery() {
    return "SELECT progress FROM %s WHERE cluster_id = %s AND sink_id = %s"
        .formatted(name, context.clusterId(), context.sinkId());
  }

  /** Fails unless the stored progress is the one that this writer knows. */
  void checkRow() {
    if (!Objects.equals(readRow(), progress)) {
      throw createChangeFailure();
    }
  }

  /** Runs in the transaction of the changes that lead to {@code deliveryProgress}. */
  void storeProgress(String deliveryProgress, @Nullable TableChecksum checksum) {
    String newProgress = (checksum == null ? "" : checksum.formatPrefix()) + deliveryProgress;
    if (progress == null) {
      insertRow(newProgress);
    } else if (session
        .queryRows(
            "UPDATE "
                + name
                + " SET progress = ? WHERE target_table = to_regclass(?)"
                + " AND cluster_id = ? AND sink_id = ? AND progress = ? RETURNING 1",
            newProgress,
            target.name(),
            context.clusterId(),
            context.sinkId(),
            progress)
        .isEmpty()) {
      throw createChangeFailure();
    }
    progress = newProgress;
  }

  private RuntimeException createChangeFailure() {
    return createFailure("the sink's row in " + name + " has changed");
  }

  private @Nullable String readRow() {
    List<List<String>> rows =
        session.queryRows(
            "SELECT progress, target_table = ?::regclass FROM "
                + name
                + " WHERE cluster_id = ? AND sink_id = ?",
            target.name(),
            context.clusterId(),
            context.sinkId());
    if (rows.isEmpty()) {
      return null;
    } else if (!rows.getFirst().get(1).equals("t")) {
      throw new SinkStoppedException(
          "the target table "
              + target.name()
              + " is not the one that has the delivered rows"
              + REMEDY);
    }
    return rows.getFirst().getFirst();
  }

  /** A second sink would delete the rows of the first, so it waits until that one is dropped. */
  private void insertRow(String newProgress) {
    for (List<String> owner :
        session.queryRows(
            "SELECT cluster_id, sink_id, sink_name FROM "
                + name
                + " WHERE target_table = ?::regclass",
            target.name())) {
      long clusterId = Long.parseLong(owner.get(0));
      long sinkId = Long.parseLong(owner.get(1));
      boolean isSameCluster = clusterId == context.clusterId();
      // Names are unique in a cluster, so an earlier sink of this name has been dropped.
      if (!isSameCluster
          || sinkId > context.sinkId()
          || !owner.get(2).equals(context.sink().name())) {
        throw createFailure(
            "sink \""
                + owner.get(2)
                + (isSameCluster ? "\"" : "\" of another cluster")
                + " writes the target table "
                + target.name()
                + "; drop that sink, or if it no longer exists, delete its row from "
                + name);
      }
      fenceWriters(session, clusterId, sinkId);
      deleteRow(session, name, clusterId, sinkId);
    }
    session.queryRows(
        "INSERT INTO " + name + " VALUES (?::regclass, ?, ?, ?, ?) RETURNING 1",
        target.name(),
        context.clusterId(),
        context.sinkId(),
        context.sink().name(),
        newProgress);
  }
}
