package io.termflow.connector.kafka;

import io.termflow.connector.kafka.PartitionPosition.Untracked;
import io.termflow.core.codec.RecordCodec;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.model.ConnectorPosition;
import io.termflow.protocol.model.LegacyPosition;
import io.termflow.protocol.model.LegacyPosition.ChangePosition;
import io.termflow.protocol.model.LegacyPosition.SharedKeys;
import io.termflow.protocol.model.SourceChange;
import io.termflow.protocol.model.SourceChange.UntrackedOrder;
import io.termflow.protocol.model.SourcePosition;
import io.termflow.protocol.model.SourcePosition.Log;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Releases up to 9ed61b1f stored a Debezium table's rows without their source positions. This
 * interprets what they stored with each partition's offset instead.
 */
final class UntrackedRows {
  private UntrackedRows() {}

  /** Returns a position that no such row is after, or null if there is none. */
  static @Nullable SourcePosition findBound(Collection<PartitionWriter> writers) {
    List<SourcePosition> bounds =
        streamUntracked(writers)
            .map(Untracked::latestChange)
            .filter(Objects::nonNull)
            .map(UntrackedRows::convertPosition)
            .toList();
    if (bounds.isEmpty() || bounds.stream().anyMatch(bound -> bound.log() == Log.NONE)) {
      return null;
    }
    SourcePosition highest =
        bounds.stream().max(Comparator.comparingLong(SourcePosition::offset)).orElseThrow();
    long timeMicros = bounds.stream().mapToLong(SourcePosition::timeMicros).max().orElseThrow();
    return new SourcePosition(highest.log(), highest.offset(), 0, 0, timeMicros, 0, 0, 0);
  }

  /** Returns the latest truncate that has deleted its rows, or null. */
  static @Nullable SourcePosition findTruncate(Collection<PartitionWriter> writers) {
    ChangePosition applied = findAppliedTruncate(writers);
    return applied == null ? null : convertPosition(applied);
  }

  /** Those releases deleted all rows for a truncate, and then read the other partitions again. */
  static void finishTruncate(Collection<PartitionWriter> writers) {
    ChangePosition applied = findAppliedTruncate(writers);
    for (PartitionWriter writer : writers) {
      ReadPosition position = writer.position;
      Untracked untracked = position.untracked;
      if (untracked != null && untracked.isTruncatePending() && writer.getStop() == null) {
        boolean isApplied = Objects.equals(applied, untracked.truncate());
        if (isApplied) {
          position.moveTo(Math.min(position.offset, untracked.rewindOffset()));
        }
        position.untracked =
            new Untracked(isApplied ? null : untracked.latestChange(), applied, false, 0, -1);
        writer.storeRecords();
      }
    }
  }

  /**
   * Returns whether such a release has stopped within a source transaction in which several rows
   * share a key. The table has only one of those.
   */
  static boolean hasDisplacedRows(Collection<ProducerPosition> producers) {
    List<ConnectorPosition> positions =
        producers.stream().map(ProducerPosition::position).filter(Objects::nonNull).toList();
    // Once a position is converted, the latest of these entries can be gone.
    return positions.stream()
            .allMatch(position -> position.formatVersion() == ConnectorPosition.LEGACY_VERSION)
        && positions.stream()
            .map(
                position -> RecordCodec.decode(LegacyPosition.class, position.bytes()).sharedKeys())
            .filter(Objects::nonNull)
            .max(Comparator.comparingLong(SharedKeys::version))
            .filter(
                keys ->
                    !keys.incompleteTransactions().isEmpty()
                        || keys.entries().stream().anyMatch(key -> !key.replacedRows().isEmpty()))
            .isPresent();
  }

  /** Compares {@code change} with those that an earlier release has read in this partition. */
  static UntrackedOrder compareChange(ReadPosition position, SourceChange change) {
    ChangePosition latestChange =
        position.untracked == null ? null : position.untracked.latestChange();
    SourcePosition latest =
        latestChange == null ? SourcePosition.UNKNOWN : convertPosition(latestChange);
    if (latest.log() == Log.NONE
        || change.position().log() == Log.NONE
        || change.position().offset() > latest.offset()
        || change.position().timeMicros() / 1000 > latest.timeMicros() / 1000) {
      return UntrackedOrder.AFTER;
    }
    return change.position().offset() < latest.offset()
        ? UntrackedOrder.BEFORE
        : UntrackedOrder.AT_HIGHEST_OFFSET;
  }

  /** Returns whether the next record is the first after a deletion of an earlier release. */
  static boolean followsDeletion(ReadPosition position) {
    return position.untracked != null && position.untracked.deletionEndOffset() == position.offset;
  }

  private static Stream<Untracked> streamUntracked(Collection<PartitionWriter> writers) {
    return writers.stream().map(writer -> writer.position.untracked).filter(Objects::nonNull);
  }

  private static @Nullable ChangePosition findAppliedTruncate(Collection<PartitionWriter> writers) {
    return streamUntracked(writers)
        .filter(untracked -> !untracked.isTruncatePending())
        .map(Untracked::truncate)
        .filter(Objects::nonNull)
        .max(
            Comparator.comparingLong(ChangePosition::timeMillis)
                .thenComparingLong(ChangePosition::logOffset))
        .orElse(null);
  }

  /** For a binlog, {@code latestTimeMillis} is the time at which the connector read the event. */
  private static SourcePosition convertPosition(ChangePosition position) {
    if (position.logOffset() == ChangePosition.NO_OFFSET) {
      return SourcePosition.UNKNOWN;
    }
    boolean isBinlog =
        position.serverId() != 0 || position.latestTimeMillis() != position.timeMillis();
    return new SourcePosition(
        isBinlog ? Log.BINLOG : Log.WAL,
        position.logOffset(),
        0,
        0,
        position.timeMillis() * 1000,
        isBinlog ? position.latestTimeMillis() * 1_000_000 : 0,
        position.gtidSourceHash(),
        position.gtidSequence());
  }
}
