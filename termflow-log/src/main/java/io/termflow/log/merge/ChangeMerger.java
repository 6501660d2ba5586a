package io.termflow.log.merge;

import static io.termflow.log.merge.VersionStore.getValues;
import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Value;
import io.termflow.log.limits.LogLimits;
import io.termflow.log.merge.MergeState.Kind;
import io.termflow.log.merge.StateEntry.Deletion;
import io.termflow.log.merge.StateEntry.Origin;
import io.termflow.log.merge.StateEntry.RowVersion;
import io.termflow.log.merge.StateEntry.Unresolved;
import io.termflow.protocol.message.LogMessage.MergeChanges;
import io.termflow.protocol.message.LogMessage.MergeProblem;
import io.termflow.protocol.model.MergeContext;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceChange;
import io.termflow.protocol.model.SourceChange.Operation;
import io.termflow.protocol.model.SourcePosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies the events of one partition to a table. An event that it refuses changes no row. */
public final class ChangeMerger {
  static final String FULL_IDENTITY_HINT = "; set REPLICA IDENTITY FULL on the source table";

  /** Each event of a key reads all of its rows. */
  static final int MAX_SHARING_ROW_COUNT = 1000;

  private final Relation.Table table;
  private final MergeContext context;
  private final int partition;
  private final MergeState state;
  private final VersionStore versions;
  private final RowMatcher matcher;
  private final DeletedRows deletedRows;
  private final TableBounds bounds;
  private final PartitionProgress progress;
  private final NullArrayCheck nullArrays;
  private final MissedDeletions missedDeletions;

  /** Whether a column outside the key can have a value that an event omits. */
  private final boolean hasLargeColumns;

  /** False if no key can have several rows. */
  private boolean hasUnresolvedKeys;

  private ChangeMerger(
      Relation.Table table, SortedRows rows, SortedRows stateRows, MergeChanges request) {
    this.table = table;
    context = request.context();
    partition = request.partition();
    state = new MergeState(stateRows, table.primaryKey().size());
    versions = new VersionStore(table, rows, state, context);
    matcher = new RowMatcher(versions);
    deletedRows = new DeletedRows(state, versions, context);
    bounds = new TableBounds(state, context);
    progress = new PartitionProgress(state, partition);
    nullArrays = new NullArrayCheck(table, state, deletedRows, context);
    missedDeletions = new MissedDeletions(state, bounds, context);
    MergeState.Address unresolved = Kind.UNRESOLVED_KEY.createAddress();
    hasUnresolvedKeys = state.findNextAddress(unresolved, unresolved) != null;
    hasLargeColumns =
        table.listVisiblePositions().stream()
            .anyMatch(
                column ->
                    !table.primaryKey().contains(column)
                        && !table.columns().get(column).type().isLong());
  }

  /**
   * Returns the problems of the skipped events. After a false repeat, no later event is applied.
   * {@code input} supplies the rows of the events.
   */
  public static List<MergeProblem> mergeChanges(
      Relation.Table table,
      SortedRows rows,
      SortedRows stateRows,
      MergeChanges request,
      Supplier<Value[]> input) {
    var merger = new ChangeMerger(table, rows, stateRows, request);
    List<MergeProblem> problems = new ArrayList<>();
    for (SourceChange change : request.changes()) {
      List<Value> oldRow = change.hasOldRow() ? Arrays.asList(input.get()) : null;
      List<Value> newRow = change.operation().hasNewRow() ? Arrays.asList(input.get()) : null;
      try {
        merger.applyChange(change, oldRow, newRow);
      } catch (ProblemException refusal) {
        if (!request.skipsProblems()) {
          throw refusal.toStatementError();
        }
        problems.add(refusal.problem);
        if (refusal.problem.kind() == MergeProblem.Kind.FALSE_REPEAT) {
          break;
        }
      }
    }
    merger.versions.flushChanges();
    merger.progress.storeProgress();
    return problems;
  }

  private void applyChange(
      SourceChange change, @Nullable List<Value> oldRow, @Nullable List<Value> newRow) {
    var origin = new Origin(change.position(), partition, change.offset());
    boolean followsDeletion = progress.beginEvent(change);
    Operation operation = change.operation();
    if (operation == Operation.TOMBSTONE) {
      // Without a key, it only accompanies a deletion, and cannot replace that.
      if (!followsDeletion && change.recordKey() != null) {
        applyTombstone(change, origin, oldRow);
      }
      return;
    }
    if (operation == Operation.READ) {
      progress.recordSnapshotRow(change);
      bounds.recordSnapshotRow(origin, change.snapshotPart());
    } else if (hasFixedPartition(change, context)
        && progress.checkRepeat(
            change, context, () -> matcher.isApplicable(change, oldRow, newRow))) {
      return;
    }
    if (operation == Operation.TRUNCATE
        || (context.partitionCount() > 1 && bounds.isTruncated(origin))) {
      return;
    }
    List<RowVersion> candidates = matcher.listCandidates(change, oldRow, newRow);
    if (operation == Operation.DELETE_ZERO_KEY) {
      candidates = matcher.resolveZeroKey(origin, candidates, oldRow, context.partitionCount());
    }
    if (context.partitionCount() > 1
        && isSuperseded(change, origin, candidates, oldRow != null ? oldRow : newRow)) {
      if (operation.isDeletion()) {
        recordDeletion(change, origin, null);
      }
      return;
    }
    if (operation == Operation.DELETE || operation == Operation.UPDATE) {
      matcher.checkIdentified(change, origin, candidates, oldRow);
    }
    if (operation.isDeletion()) {
      applyDeletion(change, origin, candidates, oldRow);
    } else if (operation == Operation.UPDATE) {
      applyUpdate(change, origin, candidates, oldRow, requireNonNull(newRow));
    } else {
      applyCreation(change, origin, candidates, requireNonNull(newRow), followsDeletion);
    }
  }

  /** Kafka sends a record without a key to any partition, and its repeat to another. */
  static boolean hasFixedPartition(SourceChange change, MergeContext context) {
    return context.partitionCount() == 1
        || (change.recordKey() != null && change.operation() != Operation.TRUNCATE);
  }

  /** Returns whether a later event of the same row has come from another partition. */
  private boolean isSuperseded(
      SourceChange change, Origin origin, List<RowVersion> candidates, @Nullable List<Value> row) {
    RowVersion latest = candidates.isEmpty() ? null : candidates.getLast();
    byte[] recordKey = change.recordKey();
    Origin other = latest == null ? null : latest.origin();
    if (recordKey == null
        && (change.operation() == Operation.UPDATE || change.operation().isDeletion())
        && (latest == null || (other != null && other.partition() != partition))) {
      throw new ProblemException(
          MergeProblem.Kind.UNKNOWN_ORDER,
          origin,
          "the event has no record key, so the changes of its row can be in several partitions; set message.key.columns in the connector, or use a topic with one partition");
    }
    if (latest == null && recordKey != null && (recordKey.length > 0 || row != null)) {
      other =
          deletedRows.findDeletedKey(
              recordKey,
              recordKey.length > 0 ? List.of() : versions.extractKey(requireNonNull(row)));
    }
    if (other == null
        || other.partition() == partition
        || (recordKey == null && isOfSameSnapshot(change, other))) {
      return false;
    }
    if (change.operation() != Operation.READ
        && SourceOrder.hasSequence(origin.position())
        && SourceOrder.isSameRecord(origin.position(), other.position())) {
      return true;
    }
    SourceOrder order = SourceOrder.compareEvents(origin, other);
    if (order == SourceOrder.UNKNOWN) {
      throw new ProblemException(
          MergeProblem.Kind.UNKNOWN_ORDER,
          origin,
          "the row also has an event at offset "
              + other.offset()
              + " of partition "
              + other.partition()
              + ", and their positions and times do not show which came first");
    }
    if (order != SourceOrder.AFTER && latest != null && latest.hasCopiedValues()) {
      throw new ProblemException(
          MergeProblem.Kind.OMITTED_VALUES,
          origin,
          "a later event of the row came first, from partition "
              + other.partition()
              + ", and omitted large values that this one can have changed"
              + FULL_IDENTITY_HINT);
    }
    return order != SourceOrder.AFTER;
  }

  private void applyCreation(
      SourceChange change,
      Origin origin,
      List<RowVersion> candidates,
      List<Value> newRow,
      boolean followsDeletion) {
    if (change.operation() == Operation.CREATE) {
      nullArrays.checkCreation(change, origin, newRow, followsDeletion);
    }
    boolean hasSibling =
        candidates.stream().anyMatch(candidate -> isSnapshotSibling(change, candidate, newRow));
    if (hasSibling && change.recordKey() != null) {
      throw new ProblemException(
          MergeProblem.Kind.KEY_CONFLICT,
          origin,
          "several rows of one snapshot have the record key of "
              + versions.formatKey(versions.extractKey(newRow))
              + "; set message.key.columns in the connector to columns that are unique");
    }
    if (change.operation() == Operation.CREATE || candidates.isEmpty() || hasSibling) {
      checkSharingRowCount(origin, newRow);
    }
    RowVersion version = createVersion(change, origin, newRow, false);
    if (!version.isComplete()) {
      version = completeKeyChange(change, version, origin, candidates, followsDeletion);
    }
    boolean sharesRecordKey = false;
    for (RowVersion candidate : candidates) {
      if (canCoexist(change, candidate, newRow) || isSnapshotSibling(change, candidate, newRow)) {
        sharesRecordKey = true;
      } else {
        if (change.operation() == Operation.CREATE
            && change.recordKey() != null
            && !change.canFollowCompaction()
            && !change.canRepeatUntracked()) {
          missedDeletions.recordReplacement(candidate, version);
        }
        deletedRows.removeVersion(candidate);
      }
    }
    addVersion(version, origin, sharesRecordKey);
  }

  private static boolean isOfSameSnapshot(SourceChange change, Origin other) {
    return change.snapshotPart() != SourceChange.SnapshotPart.NONE
        && SourceOrder.isSameRecord(change.position(), other.position());
  }

  /** Returns whether {@code existing} is another row of the snapshot that has {@code change}. */
  private boolean isSnapshotSibling(SourceChange change, RowVersion existing, List<Value> newRow) {
    return existing.origin() instanceof Origin other
        && isOfSameSnapshot(change, other)
        // The partition can be read again, and a producer can send a record twice.
        && (other.partition() != partition || other.offset() < change.offset())
        && !(versions.areEqualRows(getValues(existing), newRow)
            && (change.recordKey() != null || other.position().equals(change.position())));
  }

  /**
   * Returns whether the source can have both the created row and {@code existing}, which its events
   * do not distinguish. It can within a transaction, if its key is deferrable or it has none.
   */
  private boolean canCoexist(SourceChange change, RowVersion existing, List<Value> newRow) {
    SourcePosition position = change.position();
    if (change.operation() == Operation.READ
        || change.canFollowCompaction()
        || change.canRepeatUntracked()
        || !hasFixedPartition(change, context)) {
      return false;
    }
    if (existing.origin() instanceof Origin earlier
        && SourceOrder.hasSequence(position)
        && SourceOrder.isSameRecord(position, earlier.position())
        && !(change.recordKey() == null
            && SourceOrder.isSameEmissionRun(earlier.position(), position))
        && versions.areEqualRows(getValues(existing), newRow)) {
      // The partition is read again.
      return false;
    }
    return position.transactionId() != 0
        || (change.recordKey() == null && SourceOrder.hasSequence(position));
  }

  private RowVersion completeKeyChange(
      SourceChange change,
      RowVersion version,
      Origin origin,
      List<RowVersion> candidates,
      boolean followsDeletion) {
    Deletion deletion = deletedRows.findDeletion(origin, followsDeletion);
    if (deletion != null && deletion.row() instanceof RowVersion source) {
      return deletedRows.fillValues(deletedRows.copyValues(version, source));
    }
    if (deletion == null
        && deletedRows.isKeptByOffset(origin.position())
        && !change.canRepeatUntracked()) {
      return version;
    }
    // The table can already have the result of the key change, from a snapshot or this event.
    for (RowVersion candidate : candidates) {
      if (candidate.origin() instanceof Origin other
          ? SourceOrder.hasSameLog(origin.position(), other.position())
              && origin.position().offset() <= other.position().offset()
          : change.canRepeatUntracked()) {
        return deletedRows.copyValues(version, candidate);
      }
    }
    throw new ProblemException(
        MergeProblem.Kind.OMITTED_VALUES,
        origin,
        "the event changes the key of a row and omits its unchanged large values, and the table lacks a current copy of that row"
            + FULL_IDENTITY_HINT);
  }

  private void applyUpdate(
      SourceChange change,
      Origin origin,
      List<RowVersion> candidates,
      @Nullable List<Value> oldRow,
      List<Value> newRow) {
    RowVersion old = matcher.selectRow(change, origin, candidates, oldRow);
    if (old != null) {
      nullArrays.checkUpdate(change, origin, old, oldRow, newRow);
    }
    if (hasUnresolvedKeys
        && (old == null
            || !versions.areEqualKeys(
                versions.extractKey(getValues(old)), versions.extractKey(newRow)))) {
      checkSharingRowCount(origin, newRow);
    }
    RowVersion version = createVersion(change, origin, newRow, false);
    if (!version.isComplete()) {
      if (old == null && change.canRepeatUntracked()) {
        // An earlier release has applied it, and then the row's deletion.
        return;
      }
      if (old == null || canBeOutdated(change, old)) {
        throw new ProblemException(
            MergeProblem.Kind.OMITTED_VALUES,
            origin,
            "the event omits unchanged large values, and "
                + (old == null
                    ? "the table lacks its row"
                    : "compaction may have removed the event that changed them")
                + FULL_IDENTITY_HINT);
      }
      boolean hasCopiedValues =
          old.hasCopiedValues() || (old.origin() != null && old.origin().partition() != partition);
      version = deletedRows.copyValues(createVersion(change, origin, newRow, hasCopiedValues), old);
      checkGrowth(origin, old, version);
    }
    boolean sharesRecordKey = removeSelected(change, candidates, old, oldRow);
    addVersion(version, origin, sharesRecordKey);
  }

  /** A record bounds the size of its own values, but not of those that it omits. */
  private static void checkGrowth(Origin origin, RowVersion old, RowVersion version) {
    long rowBytes = VersionStore.countBytes(version);
    if (rowBytes > LogLimits.MAX_ROW_BYTES && rowBytes > VersionStore.countBytes(old)) {
      throw new ProblemException(
          MergeProblem.Kind.OMITTED_VALUES,
          origin,
          "with the values that the event omits, the row would have "
              + rowBytes
              + " bytes, and the limit is "
              + LogLimits.MAX_ROW_BYTES);
    }
  }

  /** Precedes the addition of another row with the key of {@code newRow}. */
  private void checkSharingRowCount(Origin origin, List<Value> newRow) {
    List<Value> key = hasUnresolvedKeys ? versions.extractKey(newRow) : null;
    if (key != null && versions.listVersions(key).size() >= MAX_SHARING_ROW_COUNT) {
      throw new ProblemException(
          MergeProblem.Kind.KEY_CONFLICT,
          origin,
          "more than "
              + MAX_SHARING_ROW_COUNT
              + " source rows have the key "
              + versions.formatKey(key)
              + "; choose a primary key that is unique in the source");
    }
  }

  private void applyDeletion(
      SourceChange change,
      Origin origin,
      List<RowVersion> candidates,
      @Nullable List<Value> oldRow) {
    RowVersion old = matcher.selectRow(change, origin, candidates, oldRow);
    RowVersion kept = old == null ? null : nullArrays.checkDeletion(origin, old, oldRow);
    removeSelected(change, candidates, old, oldRow);
    // A deletion that is applied again can find a later row with its key.
    boolean isCurrent =
        old != null
            && !canBeOutdated(change, old)
            && !change.canRepeatUntracked()
            && !isLaterRow(old, origin);
    recordDeletion(change, origin, isCurrent ? kept : null);
    byte[] recordKey = change.recordKey();
    if (context.partitionCount() > 1
        && recordKey != null
        && (recordKey.length > 0 || oldRow != null)) {
      deletedRows.addKey(
          recordKey,
          recordKey.length > 0 ? List.of() : versions.extractKey(requireNonNull(oldRow)),
          origin);
    }
  }

  private void recordDeletion(SourceChange change, Origin origin, @Nullable RowVersion row) {
    // A binlog has every value.
    if (hasLargeColumns && change.position().log() != SourcePosition.Log.BINLOG) {
      deletedRows.addRow(origin, row);
    }
  }

  /** Compaction has removed the deletion, and with it the position. */
  private void applyTombstone(SourceChange change, Origin origin, @Nullable List<Value> keyRow) {
    if (keyRow == null && !VersionStore.isOtherKey(change.recordKey())) {
      throw new ProblemException(
          MergeProblem.Kind.OMITTED_VALUES,
          origin,
          "the tombstone does not follow its deletion, and its key is not valid for the table's columns; enable the schemas of the connector's key.converter");
    }
    List<RowVersion> candidates = matcher.listCandidates(change, keyRow, null);
    if (keyRow == null) {
      matcher.checkIdentified(change, origin, candidates, null);
    }
    for (RowVersion candidate : candidates) {
      if (candidate.origin() instanceof Origin other && other.partition() != partition) {
        throw new ProblemException(
            MergeProblem.Kind.UNKNOWN_ORDER,
            origin,
            "the tombstone has no position, and its row came from partition " + other.partition());
      }
    }
    if (!candidates.isEmpty()) {
      candidates.forEach(deletedRows::removeVersion);
      // If it is part of a repeat, the rest of that must restore the row.
      progress.forgetPosition();
    }
  }

  /** A snapshot's row has no commit, and its offset can be above that of a later change. */
  private static boolean isLaterRow(RowVersion row, Origin origin) {
    return row.origin() instanceof Origin other
        && other.position().commitOffset() != 0
        && origin.position().offset() <= other.position().offset()
        && origin.position().timeMicros() <= other.position().timeMicros();
  }

  /** Removes {@code selected}, and returns whether other candidates remain. */
  private boolean removeSelected(
      SourceChange change,
      List<RowVersion> candidates,
      @Nullable RowVersion selected,
      @Nullable List<Value> oldRow) {
    boolean areReplaced = candidates.size() > 1 && matcher.isReplaced(change, candidates, oldRow);
    if (areReplaced) {
      candidates.forEach(
          candidate -> missedDeletions.recordReplacement(candidate, candidates.getLast()));
      candidates.forEach(deletedRows::removeVersion);
    } else if (selected != null) {
      deletedRows.removeVersion(selected);
    }
    return candidates.size() > 1 && !areReplaced;
  }

  private boolean canBeOutdated(SourceChange change, RowVersion version) {
    return change.canFollowCompaction()
        && (version.origin() == null || progress.hasGapAfter(version.origin()));
  }

  private static RowVersion createVersion(
      SourceChange change, Origin origin, List<Value> values, boolean hasCopiedValues) {
    boolean isComplete = change.omittedColumns().isEmpty();
    return new RowVersion(
        change.recordKey(),
        origin,
        values,
        change.omittedColumns(),
        isComplete ? 0 : origin.position().offset(),
        isComplete ? 0 : origin.position().timeMicros(),
        hasCopiedValues);
  }

  private void addVersion(RowVersion version, Origin origin, boolean sharesRecordKey) {
    if (deletedRows.addVersion(version) || sharesRecordKey || !version.isComplete()) {
      MergeState.Address address =
          Kind.UNRESOLVED_KEY.createAddress(versions.extractKey(getValues(version)));
      hasUnresolvedKeys = true;
      state.putEntry(address, Unresolved.class, new Unresolved(origin, context.nowMillis()));
    }
  }
}
