package io.termflow.logclient;

import io.termflow.protocol.message.LogMessage.IndexRead;
import io.termflow.protocol.message.LogMessage.IndexResults;
import io.termflow.protocol.message.LogMessage.LogPositions;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RowTimes;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Access to the log from one event loop. It finds the log servers, and changes replica and retries
 * by itself; a call fails with a retryable error only after about 30 seconds without a server.
 *
 * <p>Once a client has written or queried a renamed table, a write with one of the table's previous
 * names has either preceded that call, or fails with {@code STALE_CATALOG}.
 */
public interface LogClient {
  /**
   * Executes one statement atomically, and completes when it is durable. Retries never apply it
   * twice, also without a {@code writeId}.
   */
  CompletableFuture<WriteResult> write(
      Relation.Table table, Mutation mutation, @Nullable WriteId writeId);

  /** See {@link LogMessage.PartitionTimes}. */
  CompletableFuture<List<RowTimes>> getRowTimes(Relation.Table table, int partition);

  /** Like {@link #write} without a write id, but to the given partition. */
  CompletableFuture<WriteResult> writePartition(
      Relation.Table table, int partition, Mutation mutation);

  /**
   * Returns, without waiting for new rows, the data of each read in order: a few MiB per log group
   * at most, and progress on at least one read that has rows left and credit for the first. An
   * offset that retention has removed is {@code OBJECT_NOT_IN_PREREQUISITE_STATE}.
   */
  CompletableFuture<List<PartitionData>> fetch(List<PartitionRead> reads);

  /**
   * Returns every partition's retained range, which includes all writes acknowledged before.
   * Without tables, it waits for the leader of every log group.
   */
  CompletableFuture<List<PartitionRange>> getOffsets(List<Relation.Table> tables);

  /**
   * Reads a table with a primary key through the leader's index, after all writes acknowledged
   * before. The response has one result, unless the index is unavailable.
   */
  default CompletableFuture<IndexResults> readIndex(Relation.Table table, IndexRead read) {
    return CompletableFuture.completedFuture(IndexResults.UNAVAILABLE);
  }

  /** Returns the same ranges, and the named producers as of the ends of those ranges. */
  CompletableFuture<LogPositions> getPositions(List<Relation.Table> tables);

  /**
   * Like {@link #getPositions}, and at one instant in all log groups, whose writes may wait for it.
   */
  default CompletableFuture<LogPositions> takeSnapshot(List<Relation.Table> tables) {
    return getPositions(tables);
  }

  /**
   * Keeps {@code ranges} of tables with a primary key readable for some seconds, despite a base.
   */
  default CompletableFuture<?> retainRows(List<PartitionRange> ranges) {
    return CompletableFuture.completedFuture(ranges);
  }

  /**
   * Returns the latest sequence of each of the table's named producers, after all writes
   * acknowledged before.
   */
  CompletableFuture<Map<String, Long>> getSequences(Relation.Table table);

  /**
   * Returns whether the group of {@code partition} has fenced the writes to {@code table}, because
   * a client has used a later name of it. The table can be dropped.
   */
  default CompletableFuture<Boolean> isWriteFenced(Relation.Table table, int partition) {
    return CompletableFuture.completedFuture(false);
  }

  /** Returns the number of log groups at the creation of {@code table}. */
  default CompletableFuture<Integer> getGroupCount(Relation.Table table) {
    return CompletableFuture.completedFuture(1);
  }
}
