package io.termflow.connector.kafka;

import io.termflow.formats.MemberHistory;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.model.KafkaPosition.ChangePosition;
import io.termflow.protocol.model.SharedKeys;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A reader's {@link PartitionPosition}, which runs ahead of the stored one. */
final class ReadPosition {
  static final int NO_EPOCH = -1;
  private static final int MAX_SAMPLE_COUNT = 256;

  long offset;
  int leaderEpoch = NO_EPOCH;
  long epochStartOffset;
  int truncationCount;
  long caughtUpMillis;

  long acceptedGapEndOffset;

  /** The session replaces this with the history that all of its partitions share. */
  Supplier<MemberHistory.Snapshot> members = () -> MemberHistory.Snapshot.EMPTY;

  boolean hasTextKeys;
  @Nullable ChangePosition latestChange;
  @Nullable ChangePosition truncate;
  boolean isTruncatePending;
  long rewindOffset;
  KeyChangeHistory creations = new KeyChangeHistory(null);
  KeyChangeHistory deletions = new KeyChangeHistory(null);
  long deletionKeyHash;
  long compactedEndOffset;
  boolean hasOtherScalarKeys;
  @Nullable SharedKeys sharedKeys;

  /** For some offsets of this session, the {@link #latestChange} of the records below them. */
  private final NavigableMap<Long, Optional<ChangePosition>> samples = new TreeMap<>();

  /** {@code stored} is null before the partition's first write. */
  ReadPosition(@Nullable ProducerPosition stored, long startOffset) {
    PartitionPosition position = PartitionPosition.decodePosition(stored);
    if (position != null) {
      offset = position.offset();
      leaderEpoch = position.leaderEpoch();
      epochStartOffset = position.epochStartOffset();
      truncationCount = position.truncationCount();
      caughtUpMillis = position.caughtUpMillis();
      acceptedGapEndOffset = position.acceptedGapEndOffset();
      members = position::members;
      hasTextKeys = position.hasTextKeys();
      latestChange = position.latestChange();
      truncate = position.truncate();
      isTruncatePending = position.isTruncatePending();
      rewindOffset = position.rewindOffset();
      creations = new KeyChangeHistory(position.creations());
      deletions = new KeyChangeHistory(position.deletions());
      deletionKeyHash = position.deletionKeyHash();
      compactedEndOffset = position.compactedEndOffset();
      hasOtherScalarKeys = position.hasOtherScalarKeys();
      sharedKeys = position.sharedKeys();
    } else if (stored != null && stored.sequence() > 0) {
      // Earlier releases stored only the offset, as the sequence.
      offset = stored.sequence();
      latestChange = ChangePosition.UNKNOWN;
    } else {
      offset = startOffset;
    }
  }

  PartitionPosition createSnapshot() {
    long sourceMillis = latestChange == null ? 0 : latestChange.timeMillis();
    return new PartitionPosition(
        offset,
        leaderEpoch,
        epochStartOffset,
        truncationCount,
        caughtUpMillis,
        acceptedGapEndOffset,
        members.get(),
        hasTextKeys,
        latestChange,
        truncate,
        isTruncatePending,
        rewindOffset,
        creations.createSnapshot(sourceMillis),
        deletions.createSnapshot(sourceMillis),
        deletionKeyHash,
        compactedEndOffset,
        hasOtherScalarKeys,
        sharedKeys);
  }

  /** After a truncate has deleted their rows, key changes that are read again must apply again. */
  void clearKeyChanges() {
    creations = new KeyChangeHistory(null);
    deletions = new KeyChangeHistory(null);
  }

  /** Records that what is read from {@code startOffset} on has {@code epoch}. */
  void recordEpoch(int epoch, long startOffset) {
    if (epoch != leaderEpoch) {
      leaderEpoch = epoch;
      epochStartOffset = startOffset;
    }
  }

  /**
   * Returns the first lost offset, given the latest epoch up to {@link #leaderEpoch} that the
   * broker has and its end. If that is an older one, the broker has no record of this position's
   * epoch.
   */
  long findFirstLostOffset(int brokerEpoch, long epochEndOffset) {
    return brokerEpoch < leaderEpoch ? Math.min(epochEndOffset, epochStartOffset) : epochEndOffset;
  }

  /** Moves to {@code newOffset}, whose leader epoch is not known yet. */
  void moveTo(long newOffset) {
    offset = newOffset;
    samples.tailMap(newOffset, false).clear();
    recordEpoch(NO_EPOCH, newOffset);
  }

  /** Returns whether a truncate event deletes the effect of {@code change}. */
  boolean isTruncated(ChangePosition change) {
    return truncate != null && !change.isAfter(truncate);
  }

  /** Returns false if no event at {@code change} can have been read before. */
  boolean canBeRepeat(ChangePosition change) {
    return change.logOffset() == ChangePosition.NO_OFFSET
        || (latestChange != null
            && (latestChange.logOffset() == ChangePosition.NO_OFFSET
                || change.isAtOrBefore(latestChange)));
  }

  void recordChange(ChangePosition change) {
    latestChange = latestChange == null ? change : latestChange.getUpperBound(change);
  }

  /** Precedes the decoding of records. Older samples become sparser. */
  void recordSample() {
    samples.put(offset, Optional.ofNullable(latestChange));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      List<Long> offsets = List.copyOf(samples.keySet());
      for (int index = 1; index < offsets.size(); index += 2) {
        samples.remove(offsets.get(index));
      }
    }
  }

  /**
   * {@code startOffset} is where the table started, and is used if no sample precedes {@code
   * pending}.
   */
  void setPendingTruncate(ChangePosition pending, long startOffset) {
    if (!isTruncatePending || !pending.equals(truncate)) {
      rewindOffset =
          samples.reversed().entrySet().stream()
              .filter(
                  sample ->
                      sample.getValue().filter(change -> change.canBeAfter(pending)).isEmpty())
              .mapToLong(Map.Entry::getKey)
              .findFirst()
              .orElse(startOffset);
    }
    truncate = pending;
    isTruncatePending = true;
  }
}
