package io.termflow.log.leader;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.log.index.IndexWriter;
import io.termflow.log.index.TableIndex;
import io.termflow.log.index.TableIndexes;
import io.termflow.log.index.UnreadableLogException;
import io.termflow.log.state.LogCommand;
import io.termflow.log.state.LogCommand.KeyColumn;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The index of a table with a primary key, and the order of the operations that use it. */
final class TableQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableQueue.class);

  private final EventLoop loop;
  private final LogState state;
  private final CommandAppender appender;
  private final BlockReplicator replicator;
  private final TableIndexes indexes;
  private final PartitionId partition;
  private CompletableFuture<?> lastOperation = CompletableFuture.completedFuture(Message.DONE);

  /** Completes when the latest statement is submitted, with the application of its entry. */
  private CompletableFuture<CompletableFuture<Done>> lastSubmission = createSubmitted();

  private @Nullable KeyedTable table;
  private boolean isRemoved;
  private boolean isMarked;

  /** The end of the changes of {@link #table} whose commit is awaited. */
  private long trackedOffset;

  TableQueue(
      EventLoop loop,
      LogState state,
      CommandAppender appender,
      BlockReplicator replicator,
      TableIndexes indexes,
      long tableId) {
    this.loop = loop;
    this.state = state;
    this.appender = appender;
    this.replicator = replicator;
    this.indexes = indexes;
    partition = new PartitionId(tableId, 0);
  }

  /**
   * Runs {@code operation} after the earlier ones have ended and submitted their changes. Before it
   * ends, it must submit its changes of the index to the appender, or call {@link #discardTable}.
   */
  <T> CompletableFuture<T> enqueueOperation(Supplier<CompletableFuture<T>> operation) {
    return enqueueStatement(() -> finishSubmissions().thenCompose(_ -> operation.get()));
  }

  /**
   * Like {@link #enqueueOperation}, but does not wait for submissions. {@code statement} submits
   * through {@link #submitInOrder}, or after {@link #awaitSubmissions}.
   */
  <T> CompletableFuture<T> enqueueStatement(Supplier<CompletableFuture<T>> statement) {
    CompletableFuture<T> result = lastOperation.thenComposeAsync(_ -> statement.get(), loop);
    lastOperation = result.handle((_, _) -> trackCommit());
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

  /**
   * Calls {@code submission} once {@code prerequisite} and the earlier submissions are complete.
   * Later statements run meanwhile, on top of this one. If it fails they fail with 57P03, which
   * clients retry, and the index is reverted.
   */
  <T> CompletableFuture<T> submitInOrder(
      CompletableFuture<?> prerequisite, Supplier<T> submission) {
    var applied = new CompletableFuture<CompletableFuture<Done>>();
    CompletableFuture<?> earlier = awaitSubmissions();
    lastSubmission = applied;
    // The failure of an earlier statement comes first, because it can be the cause of this one's.
    return prerequisite
        .handle((_, _) -> Message.DONE)
        .thenCompose(_ -> earlier)
        .thenCompose(_ -> prerequisite)
        .thenApply(_ -> submission.get())
        .whenComplete(
            (_, failure) -> {
              CompletableFuture<Done> latest = appender.awaitCommands();
              // The hop through the loop keeps the stack flat when many statements wait.
              Runnable completion =
                  () -> {
                    if (failure == null) {
                      applied.complete(latest);
                    } else {
                      applied.completeExceptionally(
                          new TermflowException(
                              SqlState.CANNOT_CONNECT_NOW,
                              "an earlier statement on the table was not logged"));
                    }
                  };
              if (lastSubmission == applied) {
                completion.run();
              } else {
                loop.execute(completion);
              }
              if (failure != null) {
                var _ = enqueueOperation(() -> CompletableFuture.completedFuture(Message.DONE));
              }
            });
  }

  /** Fails if an earlier statement, whose changes the index has, was not submitted. */
  CompletableFuture<?> awaitSubmissions() {
    return lastSubmission;
  }

  /** Reverts the uncommitted changes of the index. The next statement waits for the log. */
  CompletableFuture<Done> discardTable() {
    KeyedTable discarded = table;
    table = null;
    return discarded == null
        ? CompletableFuture.completedFuture(Message.DONE)
        : loop.runBlocking(Executors.callable(discarded::close, Message.DONE));
  }

  /** Indexes the rows that were copied for an adoption. After a failure, a statement loads them. */
  CompletableFuture<Done> preloadTable(Relation.Table definition, PartitionBounds copied) {
    TableIndex index = indexes.obtainIndex(definition.id());
    return loop.runBlocking(
        () -> {
          index.preloadRows(KeyColumn.listColumns(definition), copied);
          return Message.DONE;
        });
  }

  /** Completes when this term's mark, and every earlier command, is applied. */
  CompletableFuture<Done> markTable(Relation.Table definition) {
    if (isMarked) {
      return appender.submitCommand(new LogCommand.NoOperation());
    }
    Long markId = loop.getRandom().nextLong();
    return appender
        .submitCommand(
            new LogCommand.MarkIndex(definition.id(), KeyColumn.listColumns(definition), markId))
        .thenApply(
            done -> {
              // A sealed partition ignores the mark.
              isMarked =
                  markId.equals(state.getIndexMarks().findLatestId(state.getBounds(partition)));
              return done;
            });
  }

  CompletableFuture<KeyedTable> loadTable(Relation.Table definition) {
    KeyedTable loaded = table;
    if (loaded != null
        && !loaded.getIndex().isClosed()
        && !lastSubmission.isCompletedExceptionally()) {
      return loaded.isOlderThan(definition)
          ? loop.runBlocking(() -> loaded.updateDefinition(definition))
          : CompletableFuture.completedFuture(loaded);
    }
    // The index continues from the log, so the statements before this one must be applied.
    return finishSubmissions()
        .thenCompose(_ -> discardTable())
        .thenCompose(_ -> markTable(definition))
        .thenCompose(_ -> openTable(definition, List.of()))
        .thenApply(
            opened -> {
              table = opened;
              trackedOffset = opened.getIndex().getEndOffset();
              return opened;
            });
  }

  private CompletableFuture<KeyedTable> openTable(
      Relation.Table definition, List<StoredBlock> peerBlocks) {
    state.getSeals().checkNotSealed(partition);
    TableIndex index = indexes.obtainIndex(definition.id());
    int generation = state.getBounds(partition).generation();
    return loop.runBlocking(
            () ->
                new KeyedTable(
                    definition, index.openWriter(KeyColumn.listColumns(definition), peerBlocks)))
        .exceptionallyCompose(
            failure -> {
              if (!(TermflowException.from(failure) instanceof UnreadableLogException unreadable)) {
                return CompletableFuture.failedFuture(failure);
              }
              return replicator
                  .copyBlocks(
                      new CopyBlocks(definition.id(), 0, generation, unreadable.getOffset()))
                  .thenCompose(
                      blocks ->
                          blocks.isEmpty()
                              ? CompletableFuture.failedFuture(failure)
                              : openTable(definition, blocks));
            });
  }

  /**
   * Waits for the submissions. If one has failed, it reverts the index, and lets later ones pass.
   */
  private CompletableFuture<Done> finishSubmissions() {
    return lastSubmission
        .thenApply(_ -> Message.DONE)
        .exceptionallyCompose(
            _ -> {
              lastSubmission = createSubmitted();
              return discardTable();
            });
  }

  private static CompletableFuture<CompletableFuture<Done>> createSubmitted() {
    return CompletableFuture.completedFuture(CompletableFuture.completedFuture(Message.DONE));
  }

  /** Follows each operation, and reports the commit of its changes to the index. */
  private Done trackCommit() {
    IndexWriter index = table == null ? null : table.getIndex();
    if (index != null && index.getEndOffset() > trackedOffset) {
      long offset = index.getEndOffset();
      trackedOffset = offset;
      CompletableFuture<Done> applied =
          lastSubmission.isDone() && !lastSubmission.isCompletedExceptionally()
              ? appender.awaitCommands()
              : lastSubmission.thenCompose(latest -> latest);
      var _ = applied.thenRun(() -> recordCommit(index, offset));
    }
    return Message.DONE;
  }

  private void recordCommit(IndexWriter index, long offset) {
    if (index.isClosed()
        || state.getSeals().isSealed(partition)
        || state.isDropped(partition.tableId())) {
      return;
    }
    long endOffset = state.getBounds(partition).endOffset();
    if (offset <= endOffset && endOffset <= index.getEndOffset()) {
      index.recordCommit(offset);
    } else {
      LOGGER.error("{} ends at offset {}, and its index at {}", partition, endOffset, offset);
      var _ =
          enqueueOperation(
              () -> loop.runBlocking(Executors.callable(index::discardIndex, Message.DONE)));
    }
  }
}
