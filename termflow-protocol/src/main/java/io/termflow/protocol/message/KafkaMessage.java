package io.termflow.protocol.message;

import io.termflow.protocol.model.Relation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requests about the tables that read from Kafka. */
public sealed interface KafkaMessage extends Message {
  /** From every frontend to the coordinator leader, once a second. */
  record GetKafkaTables() implements KafkaMessage, Request<KafkaTables> {}

  /** {@code frontends} are those that are alive, ordered by id. */
  record KafkaTables(List<Relation.Table> tables, List<MembershipMessage.NodeInfo> frontends)
      implements KafkaMessage {}

  /** To a frontend. */
  record GetKafkaReaders() implements KafkaMessage, Request<KafkaReaders> {}

  record KafkaReaders(List<ReaderStatus> readers) implements KafkaMessage {}

  enum ReaderState {
    STARTING,
    RUNNING,
    FAILING,
    STOPPED,
    UNREACHABLE
  }

  /** {@code errorCount} is the number of errors that this reader has stored since it started. */
  record ReaderStatus(
      long tableId,
      String tableName,
      int readerIndex,
      ReaderState state,
      @Nullable String lastError,
      long errorCount,
      List<PartitionStatus> partitions) {
    /** Returns the status that users see: every reader of a stopped table shows its cause. */
    public ReaderStatus withStopsOf(Relation.Table table) {
      String error = table.findInputStop();
      return error == null
          ? this
          : new ReaderStatus(
              tableId, tableName, readerIndex, ReaderState.STOPPED, error, errorCount, partitions);
    }
  }

  /** {@code nextOffset} is durable. {@code endOffset} is the broker's, if that is known. */
  record PartitionStatus(int partition, long nextOffset, @Nullable Long endOffset) {}
}
