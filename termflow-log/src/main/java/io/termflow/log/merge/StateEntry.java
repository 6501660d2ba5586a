package io.termflow.log.merge;

import io.termflow.core.batch.Value;
import io.termflow.core.schema.StoredName;
import io.termflow.protocol.model.SourcePosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The value of a state row. {@link MergeState.Kind} says under which name each one is stored. */
public sealed interface StateEntry {
  /** An event's position in the source database and in the topic. */
  record Origin(SourcePosition position, int partition, long offset) {}

  /**
   * A row of the source.
   *
   * @param recordKey see {@code SourceChange.recordKey}
   * @param origin of its latest event; null if an earlier release stored the row
   * @param values null in a stored entry if they are those of the table's row
   * @param missingColumns those that must still come from the row that {@code awaitedOffset}
   *     deletes
   * @param awaitedTimeMicros the commit time of that deletion
   * @param hasCopiedValues whether values were copied from an event of another partition
   */
  record RowVersion(
      byte @Nullable [] recordKey,
      @Nullable Origin origin,
      @Nullable List<Value> values,
      List<Integer> missingColumns,
      long awaitedOffset,
      long awaitedTimeMicros,
      boolean hasCopiedValues) {
    boolean isComplete() {
      return missingColumns.isEmpty();
    }

    RowVersion withValues(@Nullable List<Value> newValues) {
      return new RowVersion(
          recordKey,
          origin,
          newValues,
          missingColumns,
          awaitedOffset,
          awaitedTimeMicros,
          hasCopiedValues);
    }
  }

  /** The source rows with one key of the table, which shows the last complete one. */
  @StoredName("Versions")
  record Versions(List<RowVersion> versions) implements StateEntry {}

  /** Keys of the table. */
  @StoredName("Keys")
  record Keys(List<List<Value>> keys) implements StateEntry {}

  /** {@code row} is null if its values are not needed, or not known. */
  @StoredName("Deletion")
  record Deletion(Origin origin, @Nullable RowVersion row, long storedMillis)
      implements StateEntry {}

  /** Since when an event has needed a later one. */
  @StoredName("Unresolved")
  record Unresolved(Origin origin, long storedMillis) implements StateEntry {}

  /**
   * The record of an upsert topic that a key has its row from.
   *
   * @param timestampMillis the highest of the key's applied records
   * @param deletedMillis when the record was read, if it is a tombstone, and otherwise -1
   */
  @StoredName("LatestUpsert")
  record LatestUpsert(int partition, long timestampMillis, long deletedMillis)
      implements StateEntry {}

  /** Has only its name. */
  @StoredName("Marker")
  record Marker() implements StateEntry {}

  /**
   * How far one partition has been applied.
   *
   * @param offset of the latest event, whether it was applied or skipped
   * @param latest the position of the latest change that was no repeat
   * @param latestIdentity the identity of that change
   * @param hasMoreIdentities whether earlier changes have the same position
   * @param maxTimeMicros the highest source time of those changes
   * @param repeatStart the first event of a repeat that has not reached {@code latest} yet
   * @param deletedKeyHash of the record key of the latest deletion, unless another change has
   *     followed
   * @param gapOffset that of the latest event after offsets without a record
   * @param isAfterGap whether no change has been applied since those offsets
   * @param gapBound no change that was in such offsets, and precedes {@code latest}, is after it
   * @param hasOwnChanges false until this release has applied a change of the partition
   */
  @StoredName("Progress")
  record Progress(
      long offset,
      @Nullable SourcePosition latest,
      long latestIdentity,
      boolean hasMoreIdentities,
      long maxTimeMicros,
      @Nullable Unresolved repeatStart,
      @Nullable Long deletedKeyHash,
      long gapOffset,
      boolean isAfterGap,
      @Nullable SourcePosition gapBound,
      boolean hasOwnChanges)
      implements StateEntry {}

  /** The latest truncate, and when the connector last repeated it. */
  @StoredName("Truncate")
  record Truncate(Origin origin, long repeatNanos) implements StateEntry {}

  /**
   * The latest snapshot of the whole table.
   *
   * @param latestRowMillis when its latest row was applied
   * @param isChecked whether the table has no older row, or keeps those
   */
  @StoredName("Snapshot")
  record Snapshot(
      Origin origin,
      boolean hasFirstRow,
      boolean hasLastRow,
      long latestRowMillis,
      boolean isChecked)
      implements StateEntry {}

  /** The rows that an earlier release stored without their origin. None is after {@code bound}. */
  @StoredName("Untracked")
  record Untracked(long rowCount, SourcePosition bound) implements StateEntry {}
}
