package io.termflow.log.merge;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Value;
import io.termflow.log.merge.MergeState.Address;
import io.termflow.log.merge.MergeState.Kind;
import io.termflow.log.merge.StateEntry.Origin;
import io.termflow.log.merge.StateEntry.RowVersion;
import io.termflow.log.merge.StateEntry.Snapshot;
import io.termflow.log.merge.StateEntry.Unresolved;
import io.termflow.protocol.message.LogMessage.CheckChanges;
import io.termflow.protocol.message.LogMessage.MergeProblem;
import io.termflow.protocol.model.Relation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Runs a {@link CheckChanges}. A problem is reported once every partition has passed the source
 * transaction that should have resolved it. An idle partition gives no such proof, so a timeout
 * reports it too. Neither changes a row.
 */
public final class TableCheck {
  /** Kafka Connect waits five minutes for a lost worker before it moves the connector. */
  static final long TIMEOUT_MILLIS = Duration.ofMinutes(6).toMillis();

  /** The last row of a snapshot can overtake the rows of other partitions. */
  static final long SNAPSHOT_DELAY_MILLIS = Duration.ofSeconds(10).toMillis();

  private static final int MAX_PROBLEM_COUNT = 100;

  private final CheckChanges request;
  private final long nowMillis;
  private final MergeState state;
  private final VersionStore versions;
  private final DeletedRows deletedRows;
  private final TableBounds bounds;
  private final MissedDeletions missedDeletions;
  private final List<PartitionProgress> partitions;
  private final List<MergeProblem> problems = new ArrayList<>();

  private TableCheck(
      Relation.Table table, SortedRows rows, SortedRows stateRows, CheckChanges request) {
    this.request = request;
    nowMillis = request.context().nowMillis();
    state = new MergeState(stateRows, table.primaryKey().size());
    versions = new VersionStore(table, rows, state, request.context());
    deletedRows = new DeletedRows(state, versions, request.context());
    bounds = new TableBounds(state, request.context());
    missedDeletions = new MissedDeletions(state, bounds, request.context());
    partitions =
        IntStream.range(0, request.context().partitionCount())
            .mapToObj(partition -> new PartitionProgress(state, partition))
            .toList();
  }

  /** Once {@code isFull}, the rest of the work is left to the next check. */
  public static List<MergeProblem> checkTable(
      Relation.Table table,
      SortedRows rows,
      SortedRows stateRows,
      CheckChanges request,
      BooleanSupplier isFull) {
    var check = new TableCheck(table, rows, stateRows, request);
    // The rows that a snapshot omits can also cause conflicts.
    check.checkSnapshot();
    check.checkRepeats();
    check.checkKeys(isFull);
    check.checkDeletions();
    check.deletedRows.removeExpired(isFull);
    check.versions.flushChanges();
    return check.problems;
  }

  private void checkSnapshot() {
    Snapshot snapshot = bounds.getSnapshot();
    if (snapshot == null
        || snapshot.isChecked()
        || nowMillis - snapshot.latestRowMillis() < SNAPSHOT_DELAY_MILLIS) {
      return;
    }
    // The connector streams again once its snapshot has ended, even if it has failed.
    if (!snapshot.hasLastRow()
        && nowMillis - snapshot.latestRowMillis() < TIMEOUT_MILLIS
        && partitions.stream()
            .noneMatch(partition -> partition.hasChangeAfter(snapshot.origin()))) {
      return;
    }
    var scan = new KeyScan();
    List<Value> key = request.keepsMissingRows() ? null : scan.findNextKey(versions);
    while (key != null
        && versions.listVersions(key).stream().noneMatch(bounds::isOmittedBySnapshot)) {
      key = scan.findNextKey(versions);
    }
    if (key == null
        || reportProblem(
            snapshot.hasLastRow()
                ? MergeProblem.Kind.MISSING_ROWS
                : MergeProblem.Kind.UNFINISHED_SNAPSHOT,
            snapshot.origin(),
            "the snapshot that has this event omits rows of the table, such as "
                + versions.formatKey(key)
                + "; the source deleted them before it, unless the snapshot has a filter"
                + (snapshot.hasLastRow()
                    ? ""
                    : " or was interrupted, for no event is marked as its last"))) {
      bounds.markSnapshotChecked();
    }
  }

  private void checkRepeats() {
    for (PartitionProgress partition : partitions) {
      if (partition.getRepeatStart() instanceof Unresolved start
          && hasTimedOut(start)
          && reportProblem(
              MergeProblem.Kind.UNKNOWN_ORDER,
              start.origin(),
              "the events from here on were skipped as repeats, but have not reached the latest change; if the source was replaced, its next change makes the table read them again")) {
        partition.forgetPosition();
        partition.storeProgress();
      }
    }
    if (bounds.findAwaitedRepeat() instanceof Unresolved awaited
        && hasTimedOut(awaited)
        && reportProblem(
            MergeProblem.Kind.UNKNOWN_ORDER,
            awaited.origin(),
            "the event was skipped because its position and time precede a truncate event, but the connector read it later and has not repeated the truncate; the source may have been replaced")) {
      bounds.forgetAwaitedRepeat();
    }
  }

  private void checkDeletions() {
    // A truncate can still arrive in another partition.
    if (missedDeletions.findCreation() instanceof Unresolved creation
        && (partitions.size() == 1 || hasTimedOut(creation) || haveAllPassed(creation.origin()))
        && reportProblem(
            MergeProblem.Kind.KEY_CONFLICT,
            creation.origin(),
            "the event creates a row that the table has, so the topic lacks a deletion or a truncate, and the table can have other deleted rows; set skipped.operations=none in the connector, and take a new snapshot")) {
      missedDeletions.forgetMissedDeletion();
    }
  }

  private void checkKeys(BooleanSupplier isFull) {
    Address prefix = Kind.UNRESOLVED_KEY.createAddress();
    for (Address address = state.findNextAddress(prefix, prefix);
        address != null && problems.size() < MAX_PROBLEM_COUNT && !isFull.getAsBoolean();
        address = state.findNextAddress(prefix, address)) {
      if (checkKey(address.key(), requireNonNull(state.findEntry(address, Unresolved.class)))) {
        state.removeEntry(address);
      }
    }
  }

  /** Returns whether the rows of {@code key} need no further check. */
  private boolean checkKey(List<Value> key, Unresolved entry) {
    boolean isSettled = removeReplacedRows(key);
    List<RowVersion> rows = versions.listVersions(key);
    RowVersion incomplete =
        rows.stream().filter(version -> !version.isComplete()).findFirst().orElse(null);
    if (incomplete == null && (rows.size() <= 1 || !isSettled)) {
      return isSettled;
    }
    boolean awaitsSnapshotCheck =
        bounds.getSnapshot() instanceof Snapshot snapshot
            && !snapshot.isChecked()
            && rows.stream().anyMatch(bounds::isOmittedBySnapshot);
    boolean isOverdue =
        hasTimedOut(entry)
            || rows.stream().filter(version -> bounds.isSnapshotRow(version.origin())).count() > 1
            || (!awaitsSnapshotCheck
                && rows.stream()
                    .map(RowVersion::origin)
                    .filter(Objects::nonNull)
                    .allMatch(this::haveAllPassed));
    if (incomplete != null) {
      if (isOverdue
          && reportProblem(
              MergeProblem.Kind.OMITTED_VALUES,
              requireNonNull(incomplete.origin()),
              "the row "
                  + versions.formatKey(key)
                  + " is missing: the change of its key omitted its large values, and the table has no copy of the row with the old key"
                  + ChangeMerger.FULL_IDENTITY_HINT)) {
        deletedRows.removeVersion(incomplete);
      }
      return false;
    }
    if (isOverdue
        && reportProblem(
            MergeProblem.Kind.KEY_CONFLICT,
            entry.origin(),
            rows.size()
                + " source rows have the key "
                + versions.formatKey(key)
                + ", and the table shows only the latest; choose a primary key that is unique in the source, and set skipped.operations=none in the connector")) {
      rows.subList(0, rows.size() - 1).forEach(deletedRows::removeVersion);
      return true;
    }
    return false;
  }

  /**
   * Removes the rows whose record key a later row has kept beyond its source transaction. Returns
   * false if such a transaction may not have ended yet.
   */
  private boolean removeReplacedRows(List<Value> key) {
    boolean isSettled = true;
    for (RowVersion version : versions.listVersions(key).reversed()) {
      byte[] recordKey = version.recordKey();
      if (recordKey == null) {
        continue;
      }
      List<RowVersion> rows =
          recordKey.length == 0
              ? versions.listVersions(key)
              : new RowMatcher(versions).listByRecordKey(recordKey);
      if (rows.size() > 1 && rows.getLast().origin() instanceof Origin latest) {
        if (latest.partition() < partitions.size()
            && partitions.get(latest.partition()).hasLeftTransaction(latest.position())) {
          rows.forEach(row -> missedDeletions.recordReplacement(row, rows.getLast()));
          rows.subList(0, rows.size() - 1).forEach(deletedRows::removeVersion);
        } else {
          isSettled = false;
        }
      }
    }
    return isSettled;
  }

  private boolean haveAllPassed(Origin origin) {
    return partitions.stream().allMatch(partition -> partition.hasPassed(origin));
  }

  private boolean hasTimedOut(Unresolved entry) {
    return nowMillis - entry.storedMillis() >= TIMEOUT_MILLIS;
  }

  /** Returns whether the problem is accepted. */
  private boolean reportProblem(MergeProblem.Kind kind, Origin origin, String message) {
    problems.add(new MergeProblem(kind, origin.partition(), origin.offset(), -1, message));
    return request.acceptsProblems();
  }
}
