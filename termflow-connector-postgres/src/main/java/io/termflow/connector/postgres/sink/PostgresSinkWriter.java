package io.termflow.connector.postgres.sink;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.termflow.connector.postgres.sink.StagingTable.Operation;
import io.termflow.connector.postgres.sink.StagingTable.RowGroup;
import io.termflow.connector.sink.RowChanges;
import io.termflow.connector.sink.SinkContext;
import io.termflow.connector.sink.SinkStoppedException;
import io.termflow.connector.sink.SinkWriter;
import io.termflow.core.codec.FeatureVersion;
import io.termflow.protocol.model.Sink;
import java.util.ArrayList;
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
  private final TableAudit audit;
  private boolean isInTransaction;
  private boolean canTableAlterRows;

  /** Null before the snapshot, without one, and in feature version 1. */
  private @Nullable TableChecksum checksum;

  PostgresSinkWriter(TargetSession session, SinkContext context, String tableName) {
    this.session = session;
    sink = context.sink();
    ProgressTable.fenceWriters(session, context.clusterId(), context.sinkId());
    target = TargetTable.loadTable(session, tableName, sink);
    progress = new ProgressTable(session, context, target);
    staging = new StagingTable(session, target, sink);
    audit = new TableAudit(session, target, progress);
    checksum = progress.getChecksum();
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
    RowChecksum removed = RowChecksum.EMPTY;
    if (origin.isSnapshot()) {
      deleteOtherRows(groups);
    } else if (checksum != null) {
      for (RowGroup group : groups) {
        if (group.operation != Operation.INSERT) {
          removed = removed.addRows(computeChecksum(group), 1);
        }
      }
    }
    List<RowGroup> exactGroups = new ArrayList<>();
    groups.sort(Comparator.comparing(group -> group.operation));
    for (RowGroup group : groups) {
      if (applyGroup(group, origin.isSnapshot())) {
        exactGroups.add(group);
      }
    }
    RowChecksum added = RowChecksum.EMPTY;
    for (RowGroup group : groups) {
      if (group.operation == Operation.DELETE) {
        continue;
      }
      added = added.addRows(group.checksum, 1);
      if (!origin.isSnapshot() && !exactGroups.contains(group)) {
        RowChecksum stored = computeChecksum(group);
        if (group.operation == Operation.UPSERT) {
          checkFoundRows(group, stored.rowCount());
        }
        checkStoredRows(group.checksum, stored);
      }
    }
    if (origin.isSnapshot()) {
      checkStoredRows(added, computeChecksum("true"));
      checksum = FeatureVersion.isActive(2) ? new TableChecksum(added, staging.getTypes()) : null;
    } else if (checksum != null) {
      checksum =
          new TableChecksum(
              checksum.rows().addRows(added, 1).addRows(removed, -1), checksum.types());
    }
  }

  /** Returns whether the row count proves that the table has the rows of {@code group}. */
  private boolean applyGroup(RowGroup group, boolean isSnapshot) {
    // A unique index does not compare keys that have a NULL, so several rows can have one.
    boolean hasNullKey = !group.nullColumns.isEmpty();
    long rowCount =
        switch (group.operation) {
          case DELETE ->
              session.executeStatement(
                  "DELETE FROM %s t USING %s s WHERE s.group_id = %s AND %s"
                      .formatted(target.name(), StagingTable.NAME, group.id, formatMatch(group)));
          case UPSERT -> updateRows(group);
          case INSERT -> insertRows(group, hasNullKey);
        };
    if (rowCount == group.rowCount && !hasNullKey && !canTableAlterRows) {
      return true;
    }
    switch (group.operation) {
      case DELETE -> {
        checkStoredRows(RowChecksum.EMPTY, computeChecksum(group));
        checkFoundRows(group, rowCount);
      }
      case UPSERT -> {
        if ((rowCount < group.rowCount || hasNullKey) && (isSnapshot || !sink.hasSnapshot())) {
          insertRows(group, true);
        }
      }
      case INSERT -> checkRowCount(group.rowCount, rowCount);
    }
    return false;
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

  /** Returns the number of updated rows. */
  private long updateRows(RowGroup group) {
    List<Integer> indexes =
        IntStream.range(0, target.columnNames().size())
            .boxed()
            .filter(index -> !sink.keyIndexes().contains(index))
            .toList();
    return indexes.isEmpty()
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
  }

  /** Returns the checksum of the table's rows that have a key of {@code group}. */
  private RowChecksum computeChecksum(RowGroup group) {
    return computeChecksum(
        "EXISTS (SELECT FROM %s s WHERE s.group_id = %s AND %s)"
            .formatted(StagingTable.NAME, group.id, formatMatch(group)));
  }

  private RowChecksum computeChecksum(String condition) {
    return RowChecksum.fromResult(
        session
            .queryRows(
                "SELECT %s FROM %s t WHERE %s"
                    .formatted(target.formatChecksum(staging.getTypes()), target.name(), condition))
            .getFirst());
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
    if (sink.hasSnapshot() && rowCount < group.rowCount) {
      throw new SinkStoppedException(
          "the target table %s has %s of the %s rows that the view changes, as after another program's DELETE, a trigger that skips rows, or a change of a type that had rounded keys; drop the sink and create it again"
              .formatted(target.name(), rowCount, group.rowCount));
    }
  }

  private void checkStoredRows(RowChecksum expected, RowChecksum stored) {
    checkRowCount(expected.rowCount(), stored.rowCount());
    if (!stored.equals(expected)) {
      throw new SinkStoppedException(
          "the target table %s stores other values than the view's, as when a trigger skips an update or changes a column of the view; change the table, and run ALTER SINK ... RESUME"
              .formatted(target.name()));
    }
  }

  private void checkRowCount(long expectedCount, long storedCount) {
    if (storedCount != expectedCount) {
      throw new SinkStoppedException(
          "the target table %s stores %s rows for %s of the view, as when its key's types make two keys equal, several of its rows have one key with a NULL, or a trigger skips or adds rows; change the table, and run ALTER SINK ... RESUME"
              .formatted(target.name(), storedCount, expectedCount));
    }
  }

  private void beginTransaction() {
    if (!isInTransaction) {
      // The lock keeps the types as they are until the commit.
      session.executeStatement("BEGIN; LOCK ONLY " + target.name() + " IN ROW EXCLUSIVE MODE");
      isInTransaction = true;
      staging.matchTypes();
      canTableAlterRows = target.canAlterRows(session);
      if (checksum != null && !checksum.types().equals(staging.getTypes())) {
        checksum = audit.convertChecksum(checksum, staging.getTypes());
      }
    }
  }

  @Override
  public void commitProgress(String newProgress) {
    beginTransaction();
    progress.storeProgress(newProgress, checksum);
    session.executeStatement("COMMIT");
    isInTransaction = false;
    staging.recordCommit();
  }

  @Override
  public void checkTarget() {
    progress.checkRow();
  }

  @Override
  public void verifyContents(boolean isResumed) {
    if (checksum == null && sink.hasSnapshot() && FeatureVersion.isActive(2)) {
      // The snapshot was delivered in feature version 1.
      checksum = audit.verifyTable();
      commitProgress(requireNonNull(progress.getProgress()));
    } else if (checksum != null && !checksum.types().equals(target.loadTypes(session))) {
      // The transaction converts the checksum.
      commitProgress(requireNonNull(progress.getProgress()));
    } else if (checksum != null && isResumed) {
      var _ = audit.verifyTable();
    } else if (checksum != null) {
      audit.continueAudit();
    }
  }

  @Override
  public void close() {
    audit.close();
    session.close();
  }
}
