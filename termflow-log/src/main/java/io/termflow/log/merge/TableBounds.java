package io.termflow.log.merge;

import io.termflow.log.merge.MergeState.Kind;
import io.termflow.log.merge.StateEntry.Origin;
import io.termflow.log.merge.StateEntry.RowVersion;
import io.termflow.log.merge.StateEntry.Snapshot;
import io.termflow.log.merge.StateEntry.Truncate;
import io.termflow.log.merge.StateEntry.Unresolved;
import io.termflow.protocol.message.LogMessage.MergeProblem;
import io.termflow.protocol.model.MergeContext;
import io.termflow.protocol.model.SourceChange.SnapshotPart;
import io.termflow.protocol.model.SourcePosition;
import org.jspecify.annotations.Nullable;

/** The latest truncate and the latest snapshot. The source has no row that precedes either. */
final class TableBounds {
  private final MergeState state;
  private final MergeContext context;
  private @Nullable Truncate truncate;
  private @Nullable Snapshot snapshot;

  TableBounds(MergeState state, MergeContext context) {
    this.state = state;
    this.context = context;
    truncate = state.findEntry(Kind.TRUNCATE.createAddress(), Truncate.class);
    snapshot = state.findEntry(Kind.SNAPSHOT.createAddress(), Snapshot.class);
    if (truncate == null && context.untrackedTruncate() instanceof SourcePosition position) {
      storeTruncate(new Truncate(new Origin(position, -1, 0), position.emissionNanos()));
    }
  }

  /** Returns whether the latest truncate deletes the effect of the event at {@code origin}. */
  boolean isTruncated(Origin origin) {
    if (truncate == null) {
      return false;
    }
    SourceOrder order =
        SourceOrder.compareEvents(origin, truncate.origin(), truncate.repeatNanos());
    if (order == SourceOrder.UNKNOWN) {
      throw new ProblemException(
          MergeProblem.Kind.UNKNOWN_ORDER,
          origin,
          "the positions and times of the event at offset "
              + origin.offset()
              + " of partition "
              + origin.partition()
              + " and of a truncate event do not show which came first; use a topic with one partition");
    }
    if (order == SourceOrder.BEFORE_IF_REPEATED) {
      Unresolved awaited = findAwaitedRepeat();
      if (awaited == null
          || awaited.origin().position().emissionNanos() < origin.position().emissionNanos()) {
        state.putEntry(
            Kind.AWAITED_REPEAT.createAddress(),
            Unresolved.class,
            new Unresolved(origin, context.nowMillis()));
      }
    }
    return order != SourceOrder.AFTER;
  }

  /** Records a truncate event. Returns false if a later one has deleted all that it deletes. */
  boolean recordTruncate(Origin origin) {
    SourcePosition position = origin.position();
    if (context.partitionCount() == 1 || truncate == null) {
      storeTruncate(new Truncate(origin, position.emissionNanos()));
    } else if (isUntrackedTruncate(position)) {
      return false;
    } else if (SourceOrder.isSameRecord(position, truncate.origin().position())
        || SourceOrder.hasSameGtid(position, truncate.origin().position())) {
      // Its emissions can be in different partitions, and arrive in any order.
      boolean isEarlier = position.emissionNanos() < truncate.origin().position().emissionNanos();
      storeTruncate(
          new Truncate(
              isEarlier ? origin : truncate.origin(),
              Math.max(position.emissionNanos(), truncate.repeatNanos())));
    } else if (isTruncated(origin)) {
      return false;
    } else {
      storeTruncate(new Truncate(origin, position.emissionNanos()));
    }
    if (findAwaitedRepeat() instanceof Unresolved awaited
        && awaited.origin().position().emissionNanos() <= position.emissionNanos()) {
      forgetAwaitedRepeat();
    }
    return true;
  }

  /** Returns whether an earlier release has applied the truncate at {@code position}. */
  private boolean isUntrackedTruncate(SourcePosition position) {
    return context.untrackedTruncate() instanceof SourcePosition applied
        && applied.offset() == position.offset()
        && applied.timeMicros() / 1000 == position.timeMicros() / 1000;
  }

  @Nullable Unresolved findAwaitedRepeat() {
    return state.findEntry(Kind.AWAITED_REPEAT.createAddress(), Unresolved.class);
  }

  void forgetAwaitedRepeat() {
    state.removeEntry(Kind.AWAITED_REPEAT.createAddress());
  }

  /** All rows of a snapshot have one offset in the source's log. */
  void recordSnapshotRow(Origin origin, SnapshotPart part) {
    if (part == SnapshotPart.NONE || origin.position().log() == SourcePosition.Log.NONE) {
      return;
    }
    boolean isFirst = part == SnapshotPart.FIRST;
    boolean isLast = part == SnapshotPart.LAST;
    if (snapshot != null && isInSnapshot(origin, snapshot)) {
      storeSnapshot(
          new Snapshot(
              snapshot.origin(),
              snapshot.hasFirstRow() || isFirst,
              snapshot.hasLastRow() || isLast,
              context.nowMillis(),
              snapshot.isChecked()));
    } else if (snapshot == null
        || SourceOrder.compareEvents(snapshot.origin(), origin) == SourceOrder.BEFORE) {
      storeSnapshot(new Snapshot(origin, isFirst, isLast, context.nowMillis(), false));
    }
  }

  @Nullable Snapshot getSnapshot() {
    return snapshot;
  }

  /** Returns whether the latest snapshot should have replaced {@code version}. */
  boolean isOmittedBySnapshot(RowVersion version) {
    if (snapshot == null) {
      return false;
    }
    Origin origin = version.origin();
    // An earlier release can have read the start of this snapshot.
    return origin == null
        ? snapshot.hasFirstRow()
        : !isInSnapshot(origin, snapshot)
            && SourceOrder.compareEvents(origin, snapshot.origin()) == SourceOrder.BEFORE;
  }

  /** Returns whether the event at {@code origin} is a row of the latest snapshot. */
  boolean isSnapshotRow(@Nullable Origin origin) {
    return origin != null && snapshot != null && isInSnapshot(origin, snapshot);
  }

  /** Returns whether the latest truncate or snapshot can follow the event at {@code origin}. */
  boolean isBeforeBounds(Origin origin) {
    return (truncate != null
            && SourceOrder.compareEvents(origin, truncate.origin()) != SourceOrder.AFTER)
        || (snapshot != null
            && !isInSnapshot(origin, snapshot)
            && SourceOrder.compareEvents(origin, snapshot.origin()) != SourceOrder.AFTER);
  }

  void markSnapshotChecked() {
    if (snapshot != null) {
      storeSnapshot(
          new Snapshot(
              snapshot.origin(),
              snapshot.hasFirstRow(),
              snapshot.hasLastRow(),
              snapshot.latestRowMillis(),
              true));
    }
  }

  private static boolean isInSnapshot(Origin origin, Snapshot snapshot) {
    SourcePosition position = snapshot.origin().position();
    return SourceOrder.hasSameLog(origin.position(), position)
        && origin.position().offset() == position.offset();
  }

  private void storeTruncate(Truncate entry) {
    truncate = entry;
    state.putEntry(Kind.TRUNCATE.createAddress(), Truncate.class, entry);
  }

  private void storeSnapshot(Snapshot entry) {
    if (!entry.equals(snapshot)) {
      snapshot = entry;
      state.putEntry(Kind.SNAPSHOT.createAddress(), Snapshot.class, entry);
    }
  }
}
