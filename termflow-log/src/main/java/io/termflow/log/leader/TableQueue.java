package io.termflow.log.leader;

import io.termflow.core.TermflowException;
import io.termflow.log.state.LogCommand;
import io.termflow.log.state.LogState;
import io.termflow.log.state.PartitionBounds;
import io.termflow.log.storage.PartitionId;
import io.termflow.log.table.KeyedTable;
import io.termflow.protocol.message.LogMessage.CopyBlocks;
import io.termflow.protocol.message.LogMessage.StoredBlock;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The index of a table with a primary key, and the order of the operations that use it. */
final class TableQueue {
  private final EventLoop loop;
  private final LogState state;
  private final CommandAppender appender;
  private final BlockReplicator replicator;
  private final Function<Relation.Table, KeyedTable> tableFactory;
  private CompletableFuture<?> lastOperation = CompletableFuture.completedFuture(Message.DONE);
  private @Nullable KeyedTable table;
  private boolean isRemoved;

  TableQueue(
      EventLoop loop,
      LogState state,
      CommandAppender appender,
      BlockReplicator replicator,
      Function<Relation.Table, KeyedTable> tableFactory) {
    this.loop = loop;
    this.state = state;
    this.appender = appender;
    this.replicator = replicator;
    this.tableFactory = tableFactory;
  }

  /**
   * Runs {@code operation} after the earlier ones have ended. Before it ends, it must submit its
   * changes of the index to the appender, or call {@link #discardTable}.
   */
  <T> CompletableFuture<T> enqueueOperation(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = lastOperation.thenComposeAsync(_ -> operation.get(), loop);
    lastOperation = result.handle((_, _) -> Message.DONE);
    return result;
  }

  /** Returns whether the table was dropped or sealed, or the term has ended. */
  boolean isRemoved() {
    return isRemoved;
  }

  void removeTable() {
    isRemoved = true;
    var _ = enqueueOperation(this::discardTable);
  }

  // The remaining methods are for operations.

  @Nullable KeyedTable getTable() {
    return table;
  }

  /** The next statement loads the index from the log again. */
  CompletableFuture<Done> discardTable() {
    KeyedTable discarded = table;
    table = null;
    return discarded == null
        ? CompletableFuture.completedFuture(Message.DONE)
        : loop.runBlocking(Executors.callable(discarded::close, Message.DONE));
  }

  /** Indexes the rows that were copied for an adoption. After a failure, a statement loads them. */
  CompletableFuture<Done> preloadTable(Relation.Table definition, PartitionBounds copied) {
    return loop.runBlocking(
        () -> {
          if (state.canAdopt(copied)) {
            reuseOrReplace(definition, copied).preloadRows(state, copied);
          }
          return Message.DONE;
        });
  }

  CompletableFuture<KeyedTable> loadTable(Relation.Table definition) {
    KeyedTable loaded = table;
    if (loaded != null && loaded.isLoaded() && !loaded.isClosed()) {
      return loaded.isOlderThan(definition)
          ? loop.runBlocking(
              () -> {
                loaded.updateDefinition(definition);
                return loaded;
              })
          : CompletableFuture.completedFuture(loaded);
    }
    // The table is loaded from the log, so the statements before this one must be applied.
    return appender
        .submitCommand(new LogCommand.NoOperation())
        .thenCompose(_ -> continueLoading(definition, List.of()));
  }

  private CompletableFuture<KeyedTable> continueLoading(
      Relation.Table definition, List<StoredBlock> peerBlocks) {
    PartitionBounds bounds = state.getBounds(new PartitionId(definition.id(), 0));
    return loop.runBlocking(
            () -> {
              KeyedTable loading = reuseOrReplace(definition, bounds);
              loading.finishLoading(state, peerBlocks);
              return loading;
            })
        .exceptionallyCompose(
            failure -> {
              if (!(TermflowException.from(failure)
                  instanceof KeyedTable.UnreadableLogException unreadable)) {
                return CompletableFuture.failedFuture(failure);
              }
              return replicator
                  .copyBlocks(
                      new CopyBlocks(
                          definition.id(), 0, bounds.generation(), unreadable.getOffset()))
                  .thenCompose(
                      blocks ->
                          blocks.isEmpty()
                              ? CompletableFuture.failedFuture(failure)
                              : continueLoading(definition, blocks));
            });
  }

  private KeyedTable reuseOrReplace(Relation.Table definition, PartitionBounds bounds) {
    if (table != null) {
      if (table.canContinueLoading(definition, bounds)) {
        return table;
      }
      table.close();
    }
    table = tableFactory.apply(definition);
    return table;
  }
}
