package io.termflow.frontend.kafka;

import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.model.KafkaPosition;
import io.termflow.protocol.model.KafkaPosition.ChangePosition;
import org.jspecify.annotations.Nullable;

/** A reader's {@link KafkaPosition}, which runs ahead of the stored one. */
final class ReadPosition {
  static final int NO_EPOCH = -1;

  long offset;
  int leaderEpoch = NO_EPOCH;
  long epochStartOffset;
  int truncationCount;
  long caughtUpMillis;
  boolean hasTextKeys;
  @Nullable ChangePosition latestChange;
  @Nullable ChangePosition truncate;
  boolean isTruncatePending;

  /** {@code stored} is null before the partition's first write. */
  ReadPosition(@Nullable ProducerPosition stored, long startOffset) {
    KafkaPosition position = stored == null ? null : stored.kafkaPosition();
    if (position != null) {
      offset = position.offset();
      leaderEpoch = position.leaderEpoch();
      epochStartOffset = position.epochStartOffset();
      truncationCount = position.truncationCount();
      caughtUpMillis = position.caughtUpMillis();
      hasTextKeys = position.hasTextKeys();
      latestChange = position.latestChange();
      truncate = position.truncate();
      isTruncatePending = position.isTruncatePending();
    } else if (stored != null && stored.sequence() > 0) {
      // Earlier releases stored only the offset, as the sequence.
      offset = stored.sequence();
      latestChange = ChangePosition.UNKNOWN;
    } else {
      offset = startOffset;
    }
  }

  KafkaPosition createSnapshot() {
    return new KafkaPosition(
        offset,
        leaderEpoch,
        epochStartOffset,
        truncationCount,
        caughtUpMillis,
        hasTextKeys,
        latestChange,
        truncate,
        isTruncatePending);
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

  /** Moves back to {@code newOffset}, whose leader epoch is not known yet. */
  void rewindTo(long newOffset) {
    offset = newOffset;
    recordEpoch(NO_EPOCH, newOffset);
  }

  /** Returns whether a truncate event deletes the effect of {@code change}. */
  boolean isTruncated(ChangePosition change) {
    return truncate != null && !change.isAfter(truncate);
  }

  void recordChange(ChangePosition change) {
    latestChange = latestChange == null ? change : latestChange.getUpperBound(change);
  }
}
