package io.termflow.connector.kafka;

import io.termflow.connector.kafka.PartitionPosition.Untracked;
import io.termflow.formats.MemberHistory;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.model.LegacyPosition.ChangePosition;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** A reader's {@link PartitionPosition}, which runs ahead of the stored one. */
final class ReadPosition {
  static final int NO_EPOCH = -1;

  long offset;
  int leaderEpoch = NO_EPOCH;
  long epochStartOffset;
  int truncationCount;
  long caughtUpMillis;

  long acceptedGapEndOffset;

  /** The session replaces this with the history that all of its partitions share. */
  Supplier<MemberHistory.Snapshot> members = () -> MemberHistory.Snapshot.EMPTY;

  boolean hasTextKeys;
  boolean hasOtherScalarKeys;
  long compactedEndOffset;
  @Nullable Untracked untracked;
  int topicGeneration;
  @Nullable RecordIdentity lastRecord;
  long maxTimestampMillis;
  long contiguousStartOffset;

  /** {@code stored} is null before the partition's first write. */
  ReadPosition(@Nullable ProducerPosition stored, long startOffset) {
    PartitionPosition position = PartitionPosition.decodePosition(stored);
    if (position != null) {

      truncationCount = position.truncationCount();
      caughtUpMillis = position.caughtUpMillis();
      acceptedGapEndOffset = position.acceptedGapEndOffset();
      members = position::members;
      hasTextKeys = position.hasTextKeys();
      hasOtherScalarKeys = position.hasOtherScalarKeys();
      compactedEndOffset = position.compactedEndOffset();
      untracked = position.untracked();
      topicGeneration = position.topicGeneration();
      restoreRecords(position);
    } else if (stored != null && stored.sequence() > 0) {
      // Earlier releases stored only the offset, as the sequence.
      offset = stored.sequence();
      untracked = new Untracked(ChangePosition.UNKNOWN, null, false, 0, -1);
    } else {
      offset = startOffset;
    }
  }

  PartitionPosition createSnapshot() {
    return new PartitionPosition(
        offset,
        leaderEpoch,
        epochStartOffset,
        truncationCount,
        caughtUpMillis,
        acceptedGapEndOffset,
        members.get(),
        hasTextKeys,
        hasOtherScalarKeys,
        compactedEndOffset,
        untracked,
        topicGeneration,
        lastRecord,
        maxTimestampMillis,
        contiguousStartOffset);
  }

  /** Sets what advances with the records to its value in {@code position}. */
  void restoreRecords(PartitionPosition position) {
    offset = position.offset();
    leaderEpoch = position.leaderEpoch();
    epochStartOffset = position.epochStartOffset();
    lastRecord = position.lastRecord();
    maxTimestampMillis = position.maxTimestampMillis();
    contiguousStartOffset = position.contiguousStartOffset();
  }

  /** Precedes each advance of {@link #offset}, with the {@code records} that it passes. */
  void passRecords(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
    if (records.isEmpty()) {
      return;
    }
    if (lastRecord == null) {
      contiguousStartOffset = records.getFirst().offset();
    }
    for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records) {
      maxTimestampMillis = Math.max(maxTimestampMillis, record.timestamp());
    }
    lastRecord = RecordIdentity.fromRecord(records.getLast());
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
    lastRecord = null;
    recordEpoch(NO_EPOCH, newOffset);
  }
}
