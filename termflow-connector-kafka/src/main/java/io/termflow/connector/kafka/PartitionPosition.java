package io.termflow.connector.kafka;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.RecordCodec;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import io.termflow.formats.MemberHistory;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.model.ConnectorPosition;
import io.termflow.protocol.model.LegacyPosition;
import io.termflow.protocol.model.LegacyPosition.ChangePosition;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * How far a table has read one Kafka partition. The log stores it atomically with the rows.
 *
 * @param offset of the next record
 * @param leaderEpoch a leader epoch whose log contained everything below {@code offset}, or -1
 * @param epochStartOffset the records that were read from this offset on have {@code leaderEpoch}
 * @param truncationCount how often the broker has lost records that were read
 * @param caughtUpMillis when the reader first read a record or was last at the partition's end, or
 *     0
 * @param acceptedGapEndOffset RESUME has accepted that compaction removed unread records below it
 * @param members of the rows in all partitions of the reader
 * @param hasTextKeys whether record keys that are valid JSON are the text of the key column
 * @param hasOtherScalarKeys whether a record key was a single value other than the key of its row
 * @param compactedEndOffset a record below it can have superseded one that was never read
 * @param untracked null unless an earlier release has read the partition
 * @param topicGeneration exceeds that of the partition's positions in the topics that the table
 *     read before this one
 * @param lastRecord the last one below {@code offset}, or null if the position has moved since
 * @param maxTimestampMillis the highest timestamp of the records that were read, or 0
 * @param contiguousStartOffset {@code maxTimestampMillis} covers every record from this offset on
 */
public record PartitionPosition(
    long offset,
    int leaderEpoch,
    long epochStartOffset,
    int truncationCount,
    long caughtUpMillis,
    long acceptedGapEndOffset,
    MemberHistory.Snapshot members,
    boolean hasTextKeys,
    boolean hasOtherScalarKeys,
    long compactedEndOffset,
    @Nullable Untracked untracked,
    @Added @Since(value = 2, isOptional = true) int topicGeneration,
    @Added @Since(value = 2, isOptional = true) @Nullable RecordIdentity lastRecord,
    @Added @Since(value = 2, isOptional = true) long maxTimestampMillis,
    @Added @Since(value = 2, isOptional = true) long contiguousStartOffset) {
  /**
   * What an earlier release knew about the Debezium events that it had read. See {@link
   * LegacyPosition} for the other components.
   *
   * @param deletionEndOffset the offset after the latest record if that is a deletion, or else -1
   */
  public record Untracked(
      @Nullable ChangePosition latestChange,
      @Nullable ChangePosition truncate,
      boolean isTruncatePending,
      long rewindOffset,
      long deletionEndOffset) {}

  private static final int FORMAT_VERSION = 2;

  /** Returns null before the first write, and for the releases that stored only a sequence. */
  static @Nullable PartitionPosition decodePosition(@Nullable ProducerPosition producer) {
    ConnectorPosition stored = producer == null ? null : producer.position();
    if (stored == null) {
      return null;
    }
    return switch (stored.formatVersion()) {
      case FORMAT_VERSION -> RecordCodec.decode(PartitionPosition.class, stored.bytes());
      case ConnectorPosition.LEGACY_VERSION ->
          convertLegacy(RecordCodec.decode(LegacyPosition.class, stored.bytes()));
      default ->
          throw new TermflowException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "a stored Kafka position has format version "
                  + stored.formatVersion()
                  + "; use the newer release that wrote it");
    };
  }

  static void addMembers(Collection<ProducerPosition> producers, MemberHistory history) {
    for (ProducerPosition producer : producers) {
      if (decodePosition(producer) instanceof PartitionPosition position) {
        history.addSnapshot(position.members());
      }
    }
  }

  ConnectorPosition encodePosition() {
    return new ConnectorPosition(FORMAT_VERSION, RecordCodec.encode(PartitionPosition.class, this));
  }

  private static PartitionPosition convertLegacy(LegacyPosition legacy) {
    return new PartitionPosition(
        legacy.offset(),
        legacy.leaderEpoch(),
        legacy.epochStartOffset(),
        legacy.truncationCount(),
        legacy.caughtUpMillis(),
        0,
        MemberHistory.Snapshot.EMPTY,
        legacy.hasTextKeys(),
        false,
        legacy.compactedEndOffset(),
        new Untracked(
            legacy.latestChange(),
            legacy.truncate(),
            legacy.isTruncatePending(),
            legacy.rewindOffset(),
            legacy.deletionKeyHash() == 0 ? -1 : legacy.offset()),
        0,
        null,
        0,
        0);
  }
}
