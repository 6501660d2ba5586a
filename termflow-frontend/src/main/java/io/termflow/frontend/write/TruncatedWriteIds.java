package io.termflow.frontend.write;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.LogMessage.RecordWriteId;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/**
 * Passes the write ids of a stream to the empty table that a TRUNCATE puts in its place. The
 * TRUNCATE creates that successor under a reserved name, copies the ids, and publishes it. A write
 * that the copy misses finds the successor in the catalog, and records its own id there before it
 * is acknowledged.
 */
public final class TruncatedWriteIds {
  private static final int MAX_CONCURRENT_WRITE_COUNT = 1000;

  private TruncatedWriteIds() {}

  /** {@code successor} must be in the catalog already. */
  public static void copyIds(
      ClusterGateway cluster,
      Relation.Table truncated,
      Relation.Table successor,
      Cancellation cancellation) {
    cluster.getPositions(List.of(truncated), cancellation).producers().stream()
        .gather(Gatherers.windowFixed(MAX_CONCURRENT_WRITE_COUNT))
        .forEach(
            writes ->
                writes.stream()
                    .map(write -> startCopy(cluster, successor, write))
                    .toList()
                    .forEach(copy -> awaitCopy(copy, cancellation)));
  }

  private static CompletableFuture<WriteResult> startCopy(
      ClusterGateway cluster, Relation.Table successor, ProducerPosition write) {
    return cluster.startWrite(
        successor,
        new RecordWriteId(write.rowCount(), write.outcomes()),
        new WriteId(write.producer(), write.sequence()).withDigest(write.digest()));
  }

  /** Follows a write to {@code table}. {@code catalog} must have been read after that write. */
  static void forwardId(
      ClusterGateway cluster,
      CatalogVersion catalog,
      Relation.Table table,
      WriteId id,
      Mutation mutation,
      WriteResult result) {
    // Such a request stores no row, and as a repeat it lacks the original's outcomes.
    if (mutation instanceof RecordWriteId && mutation.listOutcomes().isEmpty()) {
      return;
    }
    for (Relation.Table successor : catalog.listTablesWithOrigin(table.getOriginId())) {
      if (successor.isReplacement()) {
        awaitCopy(
            cluster.startWrite(
                successor, new RecordWriteId(result.rowCount(), mutation.listOutcomes()), id),
            new Cancellation());
      }
    }
  }

  /**
   * A successor that has this sequence or a later one keeps it, and one that a rollback has dropped
   * needs none.
   */
  private static void awaitCopy(CompletableFuture<WriteResult> copy, Cancellation cancellation) {
    try {
      cancellation.await(copy);
    } catch (TermflowException failure) {
      if (failure.getSqlState() != SqlState.INVALID_PARAMETER_VALUE
          && failure.getSqlState() != SqlState.UNDEFINED_TABLE) {
        throw failure;
      }
    }
  }
}
