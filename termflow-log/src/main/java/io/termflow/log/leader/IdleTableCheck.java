package io.termflow.log.leader;

import io.termflow.log.limits.LogLimits;
import io.termflow.log.state.LogState;
import io.termflow.log.state.PartitionBounds;
import io.termflow.log.state.RowFileTable;
import io.termflow.log.storage.PartitionId;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Compacts the tables that get no statement. One that has had none in this term is loaded once, if
 * the disk is nearly full or its log may have a row that readers cannot fetch.
 */
final class IdleTableCheck {
  private final EventLoop loop;
  private final LogState state;
  private final StatementWriter writer;
  private final Compactor compactor;
  private final DiskSpace diskSpace;
  private final long maxRowFileBytes;
  private final Set<Long> measuredTableIds = new HashSet<>();
  private final Set<Long> loadedTableIds = new HashSet<>();
  private CompletableFuture<?> round = CompletableFuture.completedFuture(Message.DONE);

  IdleTableCheck(
      EventLoop loop,
      LogState state,
      StatementWriter writer,
      Compactor compactor,
      DiskSpace diskSpace,
      LogLimits limits) {
    this.loop = loop;
    this.state = state;
    this.writer = writer;
    this.compactor = compactor;
    this.diskSpace = diskSpace;
    maxRowFileBytes = limits.getRowFileBytes() + LogLimits.MAX_ROW_BYTES;
  }

  /** Checks one table at a time, and does nothing while an earlier call is still doing so. */
  void checkTables(List<Relation.Table> tables, BooleanSupplier isStopped) {
    if (!round.isDone()) {
      return;
    }
    for (Relation.Table table : tables) {
      if (!table.primaryKey().isEmpty()) {
        round =
            round
                .thenCompose(_ -> needsLoading(table))
                .thenCompose(
                    needsLoading ->
                        isStopped.getAsBoolean() || !hasRows(table)
                            ? CompletableFuture.completedFuture(Message.DONE)
                            : checkTable(table, needsLoading))
                .exceptionally(_ -> Message.DONE);
      }
    }
  }

  private boolean hasRows(Relation.Table table) {
    var id = new PartitionId(table.id(), 0);
    return state.getBounds(id).endOffset() > 0 && !state.getSeals().isSealed(id);
  }

  private CompletableFuture<Boolean> needsLoading(Relation.Table table) {
    if (diskSpace.isNearlyFull() && loadedTableIds.add(table.id())) {
      return CompletableFuture.completedFuture(true);
    }
    if (!measuredTableIds.add(table.id())) {
      return CompletableFuture.completedFuture(false);
    }
    List<Long> fileIds =
        state.getRowFiles().getFiles().stream()
            .filter(file -> file.tableId() == table.id())
            .map(RowFileTable.RowFile::fileId)
            .toList();
    return loop.runBlocking(
        () -> fileIds.stream().anyMatch(id -> state.getRowFileBytes(id) > maxRowFileBytes));
  }

  private CompletableFuture<Done> checkTable(Relation.Table table, boolean needsLoading) {
    TableQueue queue = writer.obtainQueue(table.id());
    return queue.enqueueOperation(
        () -> {
          PartitionBounds bounds = state.getBounds(new PartitionId(table.id(), 0));
          if (!needsLoading && state.getIndexMarks().findLatestId(bounds) == null) {
            // The replicas start to index a table that was moved here, or written before an
            // upgrade.
            return queue.markTable(table);
          }
          if (!needsLoading || queue.getTable() != null) {
            return compactor.compactIdleTable(queue);
          }
          // Without a writer, the index of a table that is not compacted leaves a short disk.
          return queue
              .loadTable(table)
              .handle((loaded, failure) -> failure == null && compactor.isUrgent(loaded))
              .thenCompose(
                  isUrgent -> isUrgent ? compactor.compactIdleTable(queue) : queue.discardTable());
        });
  }
}
