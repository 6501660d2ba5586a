package io.termflow.log.merge;

import io.termflow.log.merge.MergeState.Address;
import io.termflow.log.merge.MergeState.Kind;
import io.termflow.log.merge.StateEntry.Marker;
import io.termflow.log.merge.StateEntry.Origin;
import io.termflow.log.merge.StateEntry.Progress;
import io.termflow.log.merge.StateEntry.Unresolved;
import io.termflow.protocol.message.LogMessage.MergeProblem;
import io.termflow.protocol.model.MergeContext;
import io.termflow.protocol.model.SourceChange;
import io.termflow.protocol.model.SourcePosition;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the repeated events of one partition. After a crash, a connector emits everything
 * since its stored offset again, so a repeat always continues up to the partition's latest change.
 * If it ends elsewhere, its events were new ones of another server, and must be read again.
 */
final class PartitionProgress {
  private final MergeState state;
  private final int partition;

  // See Progress.
  private long offset = -1;
  private @Nullable SourcePosition latest;
  private long latestIdentity;
  private boolean hasMoreIdentities;
  private long maxTimeMicros;
  private @Nullable Unresolved repeatStart;
  private @Nullable Long deletedKeyHash;
  private long gapOffset;
  private boolean isAfterGap;
  private @Nullable SourcePosition gapBound;
  private boolean hasOwnChanges;

  PartitionProgress(MergeState state, int partition) {
    this.state = state;
    this.partition = partition;
    Progress stored = state.findEntry(Kind.PROGRESS.createAddress(partition), Progress.class);
    if (stored != null) {
      offset = stored.offset();
      latest = stored.latest();
      latestIdentity = stored.latestIdentity();
      hasMoreIdentities = stored.hasMoreIdentities();
      maxTimeMicros = stored.maxTimeMicros();
      repeatStart = stored.repeatStart();
      deletedKeyHash = stored.deletedKeyHash();
      gapOffset = stored.gapOffset();
      isAfterGap = stored.isAfterGap();
      gapBound = stored.gapBound();
      hasOwnChanges = stored.hasOwnChanges();
    }
  }

  void storeProgress() {
    state.putEntry(
        Kind.PROGRESS.createAddress(partition),
        Progress.class,
        new Progress(
            offset,
            latest,
            latestIdentity,
            hasMoreIdentities,
            maxTimeMicros,
            repeatStart,
            deletedKeyHash,
            gapOffset,
            isAfterGap,
            gapBound,
            hasOwnChanges));
  }

  /**
   * Precedes every event. Returns whether it directly follows a deletion, or for a tombstone, the
   * deletion of its key.
   */
  boolean beginEvent(SourceChange change) {
    if (change.offset() <= offset) {
      // The partition is read again, or the topic was replaced.
      forgetPosition();
      deletedKeyHash = null;
    }
    if (change.offset() != offset + 1) {
      gapOffset = change.offset();
      isAfterGap = true;
      if (change.canFollowCompaction()) {
        // The end of the repeat can be among the removed records.
        repeatStart = null;
      }
    }
    offset = change.offset();
    if (change.operation() == SourceChange.Operation.TOMBSTONE) {
      return deletedKeyHash != null && deletedKeyHash == change.recordKeyHash();
    }
    boolean followsDeletion = deletedKeyHash != null;
    deletedKeyHash = change.operation().isDeletion() ? change.recordKeyHash() : null;
    return followsDeletion;
  }

  /**
   * Returns whether {@code change} was applied before, and otherwise records it as the latest.
   *
   * @param isApplicable whether the table has the row exactly as it was before the change
   */
  boolean checkRepeat(SourceChange change, MergeContext context, BooleanSupplier isApplicable) {
    SourcePosition position = change.position();
    if (context.canBeCompacted()
        && gapBound != null
        && isBeforeLatest(position)
        && SourceOrder.compareSequences(position, gapBound) <= 0) {
      // Compaction can have removed the first emission, so the whole repeat is applied.
      forgetPosition();
    }
    boolean isAtLatest =
        latest != null
            && SourceOrder.hasSequence(position)
            && SourceOrder.isSameRecord(position, latest);
    boolean isLatest = isAtLatest && change.identity() == latestIdentity;
    boolean isRepeat =
        isAtLatest ? isLatest || hasIdentity(change.identity()) : isBeforeLatest(position);
    if (isRepeat
        && isAtLatest
        && repeatStart == null
        && position.log() == SourcePosition.Log.BINLOG
        && isApplicable.getAsBoolean()) {
      // A compressed transaction has one position, and can make the same change twice.
      isRepeat = false;
      isAtLatest = false;
    } else if (isRepeat
        && isAtLatest
        && repeatStart == null
        && latest != null
        && change.recordKey() == null
        && change.operation() == SourceChange.Operation.CREATE
        && SourceOrder.isSameEmissionRun(latest, position)) {
      isRepeat = false;
    } else if (!hasOwnChanges && SourceOrder.hasSequence(position)) {
      // A repeat of what an earlier release has read passes the highest offset of that.
      isRepeat = change.untrackedOrder() == SourceChange.UntrackedOrder.BEFORE;
      repeatStart = change.canRepeatUntracked() && !isRepeat ? null : repeatStart;
    }
    if (isRepeat) {
      var start =
          new Unresolved(new Origin(position, partition, change.offset()), context.nowMillis());
      repeatStart = isLatest ? null : Objects.requireNonNullElse(repeatStart, start);
      return true;
    }
    if (repeatStart != null) {
      throw new ProblemException(
          new MergeProblem(
              MergeProblem.Kind.FALSE_REPEAT,
              partition,
              change.offset(),
              repeatStart.origin().offset(),
              "these events were skipped as repeats, but did not reach the latest change, as after a failover; they are read again"));
    }
    if (isAtLatest) {
      state.putEntry(
          Kind.IDENTITY.createAddress(partition, latestIdentity), Marker.class, new Marker());
      hasMoreIdentities = true;
    } else {
      removeIdentities();
    }
    // Offsets that have restarted begin another history, whose clock can be behind.
    boolean hasRestarted =
        latest != null
            && (!SourceOrder.hasSameLog(position, latest)
                || SourceOrder.compareSequences(position, latest) < 0);
    maxTimeMicros = Math.max(hasRestarted ? 0 : maxTimeMicros, position.timeMicros());
    gapBound = isAfterGap ? position : gapBound;
    isAfterGap = false;
    hasOwnChanges = true;
    latest = position;
    latestIdentity = change.identity();
    return false;
  }

  /**
   * A snapshot's row is never skipped. If it is older than a change, that must be applied again.
   */
  void recordSnapshotRow(SourceChange change) {
    if (change.snapshotPart() != SourceChange.SnapshotPart.NONE) {
      repeatStart = null;
    }
    if (isBeforeLatest(change.position()) && change.position().timeMicros() != 0) {
      forgetPosition();
    }
  }

  /** Makes the next event a new one, whatever its position. */
  void forgetPosition() {
    removeIdentities();
    hasOwnChanges = true;
    latest = null;
    maxTimeMicros = 0;
    repeatStart = null;
  }

  @Nullable Unresolved getRepeatStart() {
    return repeatStart;
  }

  /** Returns whether offsets without a record follow the event at {@code origin}. */
  boolean hasGapAfter(Origin origin) {
    return origin.partition() != partition || origin.offset() < gapOffset;
  }

  /** Returns whether the latest change is not of the source transaction of {@code position}. */
  boolean hasLeftTransaction(SourcePosition position) {
    return latest != null && latest.transactionId() != position.transactionId();
  }

  /** Returns whether the connector has emitted a change after the event at {@code origin}. */
  boolean hasChangeAfter(Origin origin) {
    return latest != null
        && latest.emissionNanos() >= origin.position().emissionNanos()
        && SourceOrder.compareEvents(new Origin(latest, partition, offset), origin)
            == SourceOrder.AFTER;
  }

  /** Returns whether every event up to the end of the transaction at {@code origin} has arrived. */
  boolean hasPassed(Origin origin) {
    SourcePosition position = origin.position();
    if (latest == null
        || !SourceOrder.hasSequence(position)
        || !SourceOrder.hasSameLog(latest, position)) {
      return false;
    }
    // Only a GTID delimits the transactions of a binlog.
    return SourceOrder.compareSequences(latest, position) > 0
        && (position.log() == SourcePosition.Log.BINLOG
            ? latest.gtidSequence() != position.gtidSequence()
            : hasLeftTransaction(position) || latest.timeMicros() != position.timeMicros());
  }

  private boolean isBeforeLatest(SourcePosition position) {
    return latest != null
        && SourceOrder.hasSequence(position)
        && SourceOrder.hasSameLog(position, latest)
        && SourceOrder.compareSequences(position, latest) < 0
        && position.timeMicros() <= maxTimeMicros
        && SourceOrder.compareGtids(position, latest) <= 0;
  }

  private boolean hasIdentity(long identity) {
    return hasMoreIdentities
        && state.findEntry(Kind.IDENTITY.createAddress(partition, identity), Marker.class) != null;
  }

  private void removeIdentities() {
    if (hasMoreIdentities) {
      Address prefix = Kind.IDENTITY.createAddress(partition);
      for (Address next = state.findNextAddress(prefix, prefix);
          next != null;
          next = state.findNextAddress(prefix, next)) {
        state.removeEntry(next);
      }
      hasMoreIdentities = false;
    }
  }
}
