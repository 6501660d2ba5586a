package io.termflow.connector.kafka;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.ConnectorContext;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.protocol.message.LogMessage.CheckedMutation;
import io.termflow.protocol.message.LogMessage.MergeProblem;
import io.termflow.protocol.message.LogMessage.MergeUpserts;
import io.termflow.protocol.message.LogMessage.UpsertRecord;
import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Creates the writes of a session's partitions to a table with a primary key, and checks them. */
final class UpsertWriter {
  private final ConnectorContext cluster;
  private final Relation.Table table;
  private final RefusedRecords refusedRecords;
  private long expiryMillis;

  UpsertWriter(ConnectorContext cluster, Relation.Table table, RefusedRecords refusedRecords) {
    this.cluster = cluster;
    this.table = table;
    this.refusedRecords = refusedRecords;
  }

  /** Lets later writes remove the tombstones that were read before {@code timeMillis}. */
  void expireTombstones(long timeMillis) {
    expiryMillis = timeMillis;
  }

  MergeUpserts createMerge(int partition, List<Batch> rows, List<UpsertRecord> records) {
    return new MergeUpserts(
        rows, partition, records, cluster.getWallMicros() / 1000, expiryMillis, false);
  }

  /** Fails with 23000 if a dry run of {@code merge} refuses records, and remembers those. */
  CompletableFuture<?> checkRecords(MergeUpserts merge) {
    var dryRun =
        new CheckedMutation(
            new MergeUpserts(
                merge.rows(), merge.partition(), merge.records(), merge.nowMillis(), 0, true),
            CheckedMutation.DRY_RUN);
    return cluster
        .startWrite(table, dryRun, null)
        .thenAccept(
            result -> {
              List<MergeProblem> problems =
                  requireNonNull(result.returned()).rows().stream()
                      .map(MergeProblem::fromRow)
                      .toList();
              if (!problems.isEmpty()) {
                refusedRecords.addProblems(problems);
                throw new TermflowException(
                    SqlState.INTEGRITY_CONSTRAINT_VIOLATION, problems.getFirst().message());
              }
            });
  }

  /** Fails with {@code failure} of {@code merge}, after remembering the records that caused it. */
  <T> CompletableFuture<T> handleFailure(MergeUpserts merge, Throwable failure) {
    return TermflowException.from(failure).getSqlState() == SqlState.INTEGRITY_CONSTRAINT_VIOLATION
        ? checkRecords(merge).thenCompose(_ -> CompletableFuture.failedFuture(failure))
        : CompletableFuture.failedFuture(failure);
  }
}
