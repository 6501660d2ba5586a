package io.termflow.log.merge;

import static io.termflow.log.merge.VersionStore.getValues;
import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Value;
import io.termflow.log.merge.StateEntry.Origin;
import io.termflow.log.merge.StateEntry.RowVersion;
import io.termflow.protocol.message.LogMessage.MergeProblem;
import io.termflow.protocol.model.SourceChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the stored row that an event refers to. */
final class RowMatcher {
  private final VersionStore versions;

  RowMatcher(VersionStore versions) {
    this.versions = versions;
  }

  /** Returns the rows that have the identity of the event's row in the source, oldest first. */
  List<RowVersion> listCandidates(
      SourceChange change, @Nullable List<Value> oldRow, @Nullable List<Value> newRow) {
    byte[] recordKey = change.recordKey();
    boolean isOtherKey = VersionStore.isOtherKey(recordKey);
    if (isOtherKey) {
      List<RowVersion> rows = listByRecordKey(requireNonNull(recordKey));
      if (!rows.isEmpty()
          || (change.operation() == SourceChange.Operation.CREATE
              && !change.canRepeatUntracked())) {
        return rows;
      }
    }
    List<Value> row = oldRow != null ? oldRow : newRow;
    List<Value> key = row == null ? null : versions.extractKey(row);
    if (key == null || key.contains(Value.NULL)) {
      return new ArrayList<>();
    }
    List<RowVersion> rows = versions.listVersions(key);
    if (isOtherKey) {
      // The row can be of an earlier release, or older than the source's current key columns.
      rows.removeIf(version -> hasSameShape(requireNonNull(recordKey), version.recordKey()));
    }
    return rows;
  }

  List<RowVersion> listByRecordKey(byte[] recordKey) {
    List<RowVersion> rows = versions.listVersions(recordKey);
    rows.sort(Comparator.comparingLong(version -> requireNonNull(version.origin()).offset()));
    return rows;
  }

  /**
   * Returns whether the table has the old row of {@code change}, or lacks the row that it creates.
   */
  boolean isApplicable(
      SourceChange change, @Nullable List<Value> oldRow, @Nullable List<Value> newRow) {
    List<RowVersion> candidates = listCandidates(change, oldRow, newRow);
    return change.operation() == SourceChange.Operation.CREATE
        ? candidates.isEmpty()
        : findEqualRow(candidates, oldRow) != null;
  }

  /**
   * Refuses an update or a deletion whose record key has no row, if its row can be one that is
   * stored without that key, and the event's values do not identify it.
   */
  void checkIdentified(
      SourceChange change,
      Origin origin,
      List<RowVersion> candidates,
      @Nullable List<Value> oldRow) {
    byte[] recordKey = change.recordKey();
    if (!VersionStore.isOtherKey(recordKey)
        || (candidates.isEmpty()
            ? !versions.canHaveOtherKeyShape(requireNonNull(recordKey))
                || change.canRepeatUntracked()
            : Arrays.equals(candidates.getLast().recordKey(), recordKey))) {
      return;
    }
    // Without REPLICA IDENTITY FULL, an update has no old row, and that of a deletion has zeros.
    boolean isIdentified =
        oldRow == null
            ? !candidates.isEmpty()
            : !versions.hasZeroInKey(oldRow)
                || (findEqualRow(candidates, oldRow) != null && versions.hasNonZeroValue(oldRow));
    if (!isIdentified) {
      throw new ProblemException(
          MergeProblem.Kind.OMITTED_VALUES,
          origin,
          "the event lacks the old value of the table's primary key, and rows are stored without their record key, by an earlier release or before the source changed its key; take a new snapshot"
              + ChangeMerger.FULL_IDENTITY_HINT);
    }
  }

  /** Returns the candidates of a deletion whose record key can be that of another row. */
  List<RowVersion> resolveZeroKey(
      Origin origin,
      List<RowVersion> candidates,
      @Nullable List<Value> oldRow,
      int partitionCount) {
    if (oldRow != null
        && versions.hasNonZeroValue(oldRow)
        && findEqualRow(candidates, oldRow) != null) {
      return candidates;
    }
    // With several partitions, the deletion is in another one than its row's other events.
    if (oldRow != null && partitionCount == 1 && !versions.hasZeroInKey(oldRow)) {
      List<Value> key = versions.extractKey(oldRow);
      List<RowVersion> rows = key.contains(Value.NULL) ? List.of() : versions.listVersions(key);
      if (rows.size() == 1) {
        return rows;
      }
    }
    throw new ProblemException(
        MergeProblem.Kind.OMITTED_VALUES,
        origin,
        "the deletion's record key has only zeros, as under REPLICA IDENTITY USING INDEX, and its values identify no row; set REPLICA IDENTITY DEFAULT or FULL on the source table");
  }

  /** Returns the row that an update or a deletion changes, or null if there is no candidate. */
  @Nullable RowVersion selectRow(
      SourceChange change,
      Origin origin,
      List<RowVersion> candidates,
      @Nullable List<Value> oldRow) {
    if (candidates.size() <= 1 || isReplaced(change, candidates, oldRow)) {
      return candidates.isEmpty() ? null : candidates.getLast();
    }
    RowVersion match = findEqualRow(candidates, oldRow);
    if (match == null) {
      throw new ProblemException(
          MergeProblem.Kind.KEY_CONFLICT,
          origin,
          candidates.size()
              + " source rows have the key "
              + versions.formatKey(versions.extractKey(getValues(candidates.getLast())))
              + ", and the event's old values are those of none"
              + ChangeMerger.FULL_IDENTITY_HINT);
    }
    return match;
  }

  /**
   * Returns whether the last candidate has replaced the others, whose deletions are not in the
   * topic. Rows share a record key only within a transaction, and their events then have old rows.
   */
  boolean isReplaced(
      SourceChange change, List<RowVersion> candidates, @Nullable List<Value> oldRow) {
    Origin latest = candidates.getLast().origin();
    return change.recordKey() != null
        && (latest == null
            || latest.position().transactionId() != change.position().transactionId()
            || findEqualRow(candidates, oldRow) == null);
  }

  private @Nullable RowVersion findEqualRow(
      List<RowVersion> candidates, @Nullable List<Value> oldRow) {
    if (oldRow == null) {
      return null;
    }
    RowVersion match = null;
    for (RowVersion candidate : candidates.reversed()) {
      List<Value> values = getValues(candidate);
      if (versions.areEqualRows(values, oldRow)) {
        return candidate;
      }
      // A row lacks the values of a column that was added after it was stored.
      if (match == null
          && versions
              .streamVisibleColumns(values)
              .allMatch(
                  column ->
                      values.get(column).isNull()
                          || values.get(column).equals(oldRow.get(column)))) {
        match = candidate;
      }
    }
    return match;
  }

  private static boolean hasSameShape(byte[] recordKey, byte @Nullable [] other) {
    int length = SourceChange.KEY_SHAPE_BYTES;
    return other != null
        && other.length >= length
        && Arrays.equals(recordKey, 0, length, other, 0, length);
  }
}
