package io.termflow.connector.kafka;

import io.termflow.protocol.model.KafkaPosition.ChangePosition;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Applies a Debezium truncate event. Kafka does not order it with the other partitions' records, so
 * their position in the source database does. One reader has all partitions, and each step is
 * stored, so that the next session can continue after a failure:
 *
 * <ol>
 *   <li>The other partitions store the truncate as pending, and skip the changes before it from
 *       then on. That write also fences an earlier reader.
 *   <li>The event's partition deletes all rows, and stores the truncate as applied.
 *   <li>Each other partition that had stored a later change is read again.
 * </ol>
 */
final class DebeziumTruncate {
  private DebeziumTruncate() {}

  /** Runs steps 1 and 2 for the event that is the next record of {@code eventWriter}. */
  static void applyEvent(
      ChangePosition truncate, PartitionWriter eventWriter, Collection<PartitionWriter> writers) {

    for (PartitionWriter writer : writers) {
      if (writer != eventWriter) {
        writer.position.setPendingTruncate(truncate, writer.startOffset);
      }
      writer.storeRecords();
    }
    if (writers.size() > 1) {
      eventWriter.position.truncate = truncate;
      eventWriter.position.isTruncatePending = false;
    }
    eventWriter.truncateTable();
  }

  /** Runs step 3, if it is due. {@code firstOffsets} gives the oldest offset to read. */
  static void rewindPartitions(
      Collection<PartitionWriter> writers, ToLongFunction<PartitionWriter> firstOffsets) {
    ChangePosition applied = findApplied(writers);
    for (PartitionWriter writer : writers) {
      ReadPosition position = writer.position;
      if (applied != null && position.isTruncatePending && applied.equals(position.truncate)) {
        if (position.latestChange != null && position.latestChange.canBeAfter(applied)) {
          long offset =
              Math.min(
                  position.offset,
                  Math.max(position.rewindOffset, firstOffsets.applyAsLong(writer)));
          if (offset > position.rewindOffset) {
            writer.storeRewindGap(offset);
          }
          position.moveTo(offset);
          position.latestChange = null;
        }
        position.clearKeyChanges();
        position.isTruncatePending = false;
        writer.storeRecords();
      }
    }
  }

  /** Returns whether {@code truncate}, or a later one, has deleted the rows. */
  static boolean isApplied(ChangePosition truncate, Collection<PartitionWriter> writers) {
    ChangePosition applied = findApplied(writers);
    return applied != null && !truncate.isAfter(applied);
  }

  /**
   * Reports {@code record} if its position {@code event} can be on either side of {@code truncate}.
   */
  static void reportUncertainOrder(
      PartitionWriter writer,
      ConsumerRecord<ByteBuffer, ByteBuffer> record,
      ChangePosition event,
      @Nullable ChangePosition truncate) {
    if (truncate != null && event.isOrderUncertain(truncate)) {
      writer.reportOrderError(
          truncate,
          writer.createError(
              KafkaError.Kind.UNVERIFIED,
              record,
              "the log positions and the times of this event and the latest truncate disagree on their order, as after a failover or a repeat; the event is treated as "
                  + (event.isAfter(truncate) ? "later" : "earlier, and skipped")));
    }
  }

  static @Nullable ChangePosition findApplied(Collection<PartitionWriter> writers) {
    return writers.stream()
        .filter(writer -> !writer.position.isTruncatePending)
        .map(writer -> writer.position.truncate)
        .filter(Objects::nonNull)
        .reduce((first, second) -> second.isAfter(first) ? second : first)
        .orElse(null);
  }
}
