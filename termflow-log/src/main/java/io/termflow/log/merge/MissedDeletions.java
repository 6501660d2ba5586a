package io.termflow.log.merge;

import static java.util.Objects.requireNonNull;

import io.termflow.log.merge.MergeState.Kind;
import io.termflow.log.merge.StateEntry.Deletion;
import io.termflow.log.merge.StateEntry.Origin;
import io.termflow.log.merge.StateEntry.RowVersion;
import io.termflow.log.merge.StateEntry.Unresolved;
import io.termflow.protocol.model.MergeContext;
import io.termflow.protocol.model.SourcePosition;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Notices a row that the source has created again without an event for its deletion. The topic then
 * lacks a truncate or other deletions, so the table can have further rows that the source lacks.
 */
final class MissedDeletions {
  private final MergeState state;
  private final TableBounds bounds;
  private final MergeContext context;

  MissedDeletions(MergeState state, TableBounds bounds, MergeContext context) {
    this.state = state;
    this.bounds = bounds;
    this.context = context;
  }

  /** Precedes the removal of {@code replaced}, whose record key {@code created} has taken. */
  void recordReplacement(RowVersion replaced, RowVersion created) {
    if (replaced.origin() instanceof Origin earlier
        && created.origin() instanceof Origin later
        && Arrays.equals(replaced.recordKey(), created.recordKey())
        && isCertainlyLater(later, earlier)
        && !bounds.isBeforeBounds(earlier)
        && findCreation() == null) {
      state.putEntry(
          Kind.MISSED_DELETION.createAddress(),
          Deletion.class,
          new Deletion(later, replaced.withValues(null), context.nowMillis()));
    }
  }

  /**
   * Returns the creation of such a row, unless a truncate or a snapshot follows the replaced one.
   */
  @Nullable Unresolved findCreation() {
    Deletion entry = state.findEntry(Kind.MISSED_DELETION.createAddress(), Deletion.class);
    if (entry != null
        && bounds.isBeforeBounds(requireNonNull(requireNonNull(entry.row()).origin()))) {
      forgetMissedDeletion();
      return null;
    }
    return entry == null ? null : new Unresolved(entry.origin(), entry.storedMillis());
  }

  void forgetMissedDeletion() {
    state.removeEntry(Kind.MISSED_DELETION.createAddress());
  }

  /** A repeat is not later, and a snapshot can have a row whose creation follows its offset. */
  private boolean isCertainlyLater(Origin later, Origin earlier) {
    SourcePosition position = later.position();
    SourcePosition other = earlier.position();
    return later.partition() == earlier.partition()
        && (position.transactionId() != 0 || position.log() == SourcePosition.Log.BINLOG)
        && SourceOrder.hasSameLog(position, other)
        && SourceOrder.compareSequences(position, other) > 0
        && SourceOrder.compareGtids(position, other) >= 0
        && position.timeMicros()
            > (bounds.isSnapshotRow(earlier) ? other.emissionNanos() / 1000 : other.timeMicros());
  }
}
