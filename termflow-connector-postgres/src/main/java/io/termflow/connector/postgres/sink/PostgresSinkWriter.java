package io.termflow.connector.postgres.sink;

import static java.util.stream.Collectors.joining;

import io.termflow.connector.postgres.sink.StagingTable.Operation;
import io.termflow.connector.postgres.sink.StagingTable.RowGroup;
import io.termflow.connector.sink.RowChanges;
import io.termflow.connector.sink.SinkContext;
import io.termflow.connector.sink.SinkStoppedException;
import io.termflow.connector.sink.SinkWriter;
import io.termflow.protocol.model.Sink;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies whole epochs to a table. In its statements, t is that table and s the staged rows. */
final class PostgresSinkWriter implements SinkWriter {
  private final TargetSession session;
  private final Sink sink;
  private final TargetTable target;
  private final ProgressTable progress;
  private final StagingTable staging;
  private boolean isInTransaction;

  PostgresSinkWriter(TargetSession session, SinkContext context, String tableName) {
    this.session = session;
    sink = context.sink();
    ProgressTable.fenceWriters(session, context.clusterId(), context.sinkId());
    target = TargetTable.loadTable(session, tableName, sink);
    progress = new ProgressTable(session, context, target);
    staging = new StagingTable(session, target, sink);
  }

  @Override
  public boolean storesProgress() {
    return true;
  }

  @Override
  public @Nullable String readProgress() {
    return progress.getProgress();
  }

  @Override
  public void writeChanges(RowChanges changes, Origin origin) {
    beginTransaction();
    // After the snapshot, a new key that the table has is one that it takes for another.
    boolean isNewKey = changes.before() == null && sink.hasSnapshot() && !origin.isSnapshot();
    staging.addRows(
        changes.getLatestRows(),
        changes.after() == null
            ? Operation.DELETE
            : isNewKey ? Operation.INSERT : Operation.UPSERT);
  }

  @Override
  public void finishEpoch(Origin origin) {
    beginTransaction();
    List<RowGroup> groups = staging.finishGroups();
    if (origin.isSnapshot()) {
      deleteOtherRows(groups);
    }
    groups.sort(Comparator.comparing(group -> group.operation));
    for (RowGroup group : groups) {
      switch (group.operation) {
        case DELETE ->
            checkFoundRows(
                group,
                session.executeStatement(
                    "DELETE FROM %s t USING %s s WHERE s.group_id = %s AND %s"
                        .formatted(
                            target.name(), StagingTable.NAME, group.id, formatMatch(group))));
        case UPSERT -> {
          long rowCount = updateRows(group);
          if (origin.isSnapshot()) {
            checkRowCount(
                group, rowCount + (rowCount < group.rowCount ? insertRows(group, true) : 0));
          } else if (!sink.hasSnapshot() && rowCount < group.rowCount) {
            insertRows(group, true);
          } else {
            checkFoundRows(group, rowCount);
          }
        }
        // A unique index does not compare keys that have a NULL.
        case INSERT -> checkRowCount(group, insertRows(group, !group.nullColumns.isEmpty()));
      }
    }
  }

  /** Rows that stay are not deleted, because a foreign key could cascade from them. */
  private void deleteOtherRows(List<RowGroup> snapshot) {
    session.executeStatement(
        "ANALYZE %s; DELETE FROM %s t WHERE true%s"
            .formatted(
                StagingTable.NAME,
                target.name(),
                snapshot.stream()
                    .map(
                        group ->
                            " AND NOT EXISTS (SELECT FROM %s s WHERE s.group_id = %s AND %s)"
                                .formatted(StagingTable.NAME, group.id, formatMatch(group)))
                    .collect(joining())));
  }

  /** Returns how many rows of the table have a key of {@code group}. */
  private long updateRows(RowGroup group) {
    List<Integer> indexes =
        IntStream.range(0, target.columnNames().size())
            .boxed()
            .filter(index -> !sink.keyIndexes().contains(index))
            .toList();
    long rowCount =
        indexes.isEmpty()
            ? 0
            : session.executeStatement(
                "UPDATE %s t SET %s FROM %s s WHERE s.group_id = %s AND %s"
                    .formatted(
                        target.name(),
                        indexes.stream()
                            .map(index -> target.columnNames().get(index) + " = s.c" + index)
                            .collect(joining(", ")),
                        StagingTable.NAME,
                        group.id,
                        formatMatch(group)));
    // A trigger can skip an update that changes nothing.
    return rowCount == group.rowCount ? rowCount : countRows(group);
  }

  private long countRows(RowGroup group) {
    String query =
        "SELECT count(*) FROM %s t WHERE EXISTS (SELECT FROM %s s WHERE s.group_id = %s AND %s)"
            .formatted(target.name(), StagingTable.NAME, group.id, formatMatch(group));
    return Long.parseLong(session.queryRows(query).getFirst().getFirst());
  }

  private long insertRows(RowGroup group, boolean skipsExistingKeys) {
    return session.executeStatement(
        "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM %s s WHERE s.group_id = %s%s"
            .formatted(
                target.name(),
                String.join(", ", target.columnNames()),
                IntStream.range(0, target.columnNames().size())
                    .mapToObj(index -> "s.c" + index)
                    .collect(joining(", ")),
                StagingTable.NAME,
                group.id,
                skipsExistingKeys
                    ? " AND NOT EXISTS (SELECT FROM %s t WHERE %s)"
                        .formatted(target.name(), formatMatch(group))
                    : ""));
  }

  /** Unlike IS NOT DISTINCT FROM, these conditions can use an index or a hash join. */
  private String formatMatch(RowGroup group) {
    return sink.keyIndexes().stream()
        .map(
            index ->
                "t."
                    + target.columnNames().get(index)
                    + (group.nullColumns.get(index) ? " IS NULL" : " = s.c" + index))
        .collect(joining(" AND "));
  }

  /** After a snapshot, the table has every row that the view updates or deletes. */
  private void checkFoundRows(RowGroup group, long rowCount) {
    if (sink.hasSnapshot() && rowCount != group.rowCount) {
      throw new SinkStoppedException(
          "the target table %s has %s of the %s rows that the view changes, as after another program's DELETE, a trigger that skips rows, or a change of a type that had rounded keys; drop the sink and create it again"
              .formatted(target.name(), rowCount, group.rowCount));
    }
  }

  private void checkRowCount(RowGroup group, long rowCount) {
    if (rowCount != group.rowCount) {
      throw new SinkStoppedException(
          "the target table %s stores %s rows for %s of the view, as when its key's types make two keys equal, or a trigger skips rows; change the table, and run ALTER SINK ... RESUME"
              .formatted(target.name(), rowCount, group.rowCount));
    }
  }

  private void beginTransaction() {
    if (!isInTransaction) {
      // The lock keeps the types as they are until the commit.
      session.executeStatement("BEGIN; LOCK ONLY " + target.name() + " IN ROW EXCLUSIVE MODE");
      isInTransaction = true;
      staging.matchTypes();
    }
  }

  @Override
  public void commitProgress(String newProgress) {
    beginTransaction();
    progress.storeProgress(newProgress);
    session.executeStatement("COMMIT");
    isInTransaction = false;
    staging.recordCommit();
  }

  @Override
  public void checkTarget() {
    progress.checkRow();
  }

  @Override
  public void close() {
    session.close();
  }
}
