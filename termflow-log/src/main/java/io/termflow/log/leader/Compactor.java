package io.termflow.log.leader;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.log.limits.LogLimits;
import io.termflow.log.state.LogCommand;
import io.termflow.log.state.LogCommand.ProducerKey;
import io.termflow.log.storage.PartitionId;
import io.termflow.log.storage.SegmentStore;
import io.termflow.log.table.KeyedTable;
import io.termflow.log.table.PieceSource;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.message.LogMessage.BlockAddress;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.StoreBlock;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the bases of tables with a primary key. The pieces of a base go to row files between the
 * table's statements, and the entry of a statement commits them all, so neither memory nor the
 * pause of the table's writes depends on its size. Only a table without statements gets an entry of
 * its own.
 */
final class Compactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(Compactor.class);
  private static final int MAX_CONCURRENT_COUNT = 2;
  private static final int RETRY_ROUND_COUNT = 5;

  /** The statement that starts a compaction waits for this many pieces. */
  private static final int FIRST_STEP_COUNT = 16;

  /** A complete base waits this many rounds of retention for a statement. */
  private static final int IDLE_ROUND_COUNT = 15;

  /** The addresses of a base must fit in one entry. */
  private static final int MAX_BLOCK_COUNT = 100_000;

  private static final ProducerKey PRODUCER = new ProducerKey(ProducerKey.GENERATED, "base");

  /** Submits the entry for {@code blocks}, whose last {@code baseRowCount} rows are the base. */
  interface Committer {
    CompletableFuture<Done> submitCommit(List<BlockAddress> blocks, long baseRowCount);
  }

  private final EventLoop loop;
  private final CommandAppender appender;
  private final CompletableFuture<BlockAllocator> allocator;
  private final BlockReplicator replicator;
  private final DiskSpace diskSpace;
  private final LogLimits limits;
  private final Map<TableQueue, Compaction> compactions = new LinkedHashMap<>();
  private final Set<TableQueue> delayedQueues = new HashSet<>();
  private CompletableFuture<?> lastCommit = CompletableFuture.completedFuture(Message.DONE);

  Compactor(
      EventLoop loop,
      CommandAppender appender,
      CompletableFuture<BlockAllocator> allocator,
      BlockReplicator replicator,
      DiskSpace diskSpace,
      LogLimits limits) {
    this.loop = loop;
    this.appender = appender;
    this.allocator = allocator;
    this.replicator = replicator;
    this.diskSpace = diskSpace;
    this.limits = limits;
  }

  /**
   * Advances the table's compaction, or starts one, for a statement that has changed the index and
   * must log {@code rows}. Returns the application of the entry if {@code committer} has submitted
   * those rows with a base. Otherwise the caller submits them.
   */
  CompletableFuture<Optional<CompletableFuture<Done>>> compactWithStatement(
      TableQueue queue, List<EncodedBatch> rows, Committer committer) {
    boolean isRunning = compactions.containsKey(queue);
    Compaction compaction = rows.isEmpty() ? null : obtainCompaction(queue);
    if (compaction == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return compaction
        .runSteps(isRunning ? 0 : FIRST_STEP_COUNT)
        .thenCompose(
            _ ->
                compaction.copy.isComplete()
                    ? queue
                        .awaitSubmissions()
                        .thenCompose(_ -> compaction.commitBase(rows, committer))
                        .thenApply(Optional::of)
                    : CompletableFuture.completedFuture(Optional.<CompletableFuture<Done>>empty()))
        .exceptionally(
            failure -> {
              compaction.abortCompaction(TermflowException.from(failure));
              return Optional.empty();
            });
  }

  /**
   * Logs all pieces of {@code changes} as one statement without a base, and returns the application
   * of its entry. After a failure nothing is logged.
   */
  CompletableFuture<CompletableFuture<Done>> logPieces(
      TableQueue queue, KeyedTable table, LongFunction<PieceSource> changes, Committer committer) {
    abortCompaction(queue);
    var statement = new Compaction(queue, table, changes.apply(limits.getCompactionStepBytes()));
    compactions.put(queue, statement);
    return statement
        .runSteps(Integer.MAX_VALUE)
        .thenCompose(_ -> statement.acknowledged)
        .thenApply(_ -> statement.submitCommit(committer, -1))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                statement.abortCompaction(TermflowException.from(failure));
              }
            });
  }

  /** Does what a table needs if no statement comes. An operation of {@code queue} calls it. */
  CompletableFuture<Done> compactIdleTable(TableQueue queue) {
    KeyedTable table = queue.getTable();
    boolean isUrgent = table != null && isUrgent(table);
    Compaction compaction = isUrgent ? obtainCompaction(queue) : compactions.get(queue);
    if (compaction == null
        || !compaction.copy.isComplete()
        || (!isUrgent && ++compaction.idleRoundCount < IDLE_ROUND_COUNT)) {
      return CompletableFuture.completedFuture(Message.DONE);
    }
    var partition = new PartitionId(compaction.definition.id(), 0);
    return compaction
        .commitBase(
            List.of(),
            (blocks, baseRowCount) ->
                appender.submitCommand(
                    new LogCommand.CommitStatement(
                        0,
                        partition,
                        PRODUCER,
                        0,
                        0,
                        baseRowCount,
                        new byte[0],
                        blocks,
                        List.of(),
                        null,
                        null)))
        .handle(
            (_, failure) -> {
              if (failure != null) {
                compaction.abortCompaction(TermflowException.from(failure));
              }
              return Message.DONE;
            });
  }

  /** Returns whether writes or reads can fail until the table is compacted. */
  boolean isUrgent(KeyedTable table) {
    return (diskSpace.isNearlyFull() || table.hasOversizedDeadRow()) && isDue(table);
  }

  private boolean isDue(KeyedTable table) {
    return table.isCompactionDue(diskSpace.isNearlyFull());
  }

  /** Returns the running compaction, or a new one if that is due and its base fits. */
  private @Nullable Compaction obtainCompaction(TableQueue queue) {
    KeyedTable table = queue.getTable();
    if (table != null
        && !compactions.containsKey(queue)
        && isDue(table)
        && !delayedQueues.contains(queue)
        && compactions.values().stream().filter(other -> !other.copy.isComplete()).count()
            < MAX_CONCURRENT_COUNT
        && diskSpace.hasSpace(DiskSpace.Use.COMPACTION, table.estimateBaseBytes())) {
      Compaction started =
          new Compaction(queue, table, table.startBase(limits.getCompactionStepBytes()));
      compactions.put(queue, started);
      started.scheduleStep();
    }
    return compactions.get(queue);
  }

  /** Abandons the base of a table that is dropped, sealed or truncated. */
  void abortCompaction(TableQueue queue) {
    Compaction compaction = compactions.get(queue);
    if (compaction != null) {
      compaction.abortCompaction(
          new TermflowException(SqlState.CANNOT_CONNECT_NOW, "the compaction was abandoned"));
    }
  }

  /** Completes when every base that has counted on a follower's blocks is applied or abandoned. */
  CompletableFuture<?> abortCompactions() {
    var cause = new TermflowException(SqlState.CANNOT_CONNECT_NOW, "a follower is recovering");
    List.copyOf(compactions.values()).forEach(compaction -> compaction.abortCompaction(cause));
    return lastCommit;
  }

  private final class Compaction {
    private final TableQueue queue;
    private final KeyedTable table;
    private final Relation.Table definition;
    private final PieceSource copy;
    private final BlockReplicator.Transfer transfer = replicator.createDiskTransfer();
    private final List<BlockAddress> addresses = new ArrayList<>();
    private CompletableFuture<?> acknowledged = CompletableFuture.completedFuture(Message.DONE);
    private int idleRoundCount;
    private boolean hasEnded;

    Compaction(TableQueue queue, KeyedTable table, PieceSource copy) {
      this.queue = queue;
      this.table = table;
      definition = table.getDefinition();
      this.copy = copy;
    }

    /** Statements run while the followers receive a piece. */
    void scheduleStep() {
      loop.observe(
          queue
              .enqueueOperation(() -> runSteps(1))
              .thenCompose(_ -> acknowledged.thenRun(() -> {})),
          _ -> {
            if (!hasEnded && !copy.isComplete()) {
              scheduleStep();
            }
          },
          this::abortCompaction);
    }

    CompletableFuture<Void> runSteps(int minStepCount) {
      return hasEnded || copy.isComplete() || (minStepCount <= 0 && !copy.isBehind())
          ? CompletableFuture.completedFuture(null)
          : storeNextPiece().thenCompose(_ -> runSteps(minStepCount - 1));
    }

    /** {@code statementRows} precede the base. */
    CompletableFuture<CompletableFuture<Done>> commitBase(
        List<EncodedBatch> statementRows, Committer committer) {
      return storeNextPiece()
          .thenCompose(
              _ -> {
                long rowCount = addresses.stream().mapToLong(BlockAddress::rowCount).sum() - 1;
                return storeBlocks(statementRows, 0)
                    .thenCompose(_ -> acknowledged)
                    .thenApply(_ -> submitCommit(committer, rowCount));
              });
    }

    private CompletableFuture<Done> submitCommit(Committer committer, long baseRowCount) {
      checkRunning();
      CompletableFuture<Done> applied = committer.submitCommit(addresses, baseRowCount);
      hasEnded = true;
      compactions.remove(queue);
      if (baseRowCount >= 0) {
        table.finishBase(baseRowCount);
      }
      BlockAllocator files = allocator.join();
      files.closeFiles(definition.id());
      lastCommit = applied.thenRun(() -> addresses.forEach(files::markCommitted));
      return applied;
    }

    private CompletableFuture<Void> storeNextPiece() {
      return allocator
          .thenCompose(_ -> loop.runBlocking(copy::readPiece))
          .thenCompose(
              piece -> {
                if (addresses.size() + piece.size() > MAX_BLOCK_COUNT) {
                  throw new TermflowException(
                      SqlState.PROGRAM_LIMIT_EXCEEDED,
                      "its base has more than " + MAX_BLOCK_COUNT + " blocks");
                }
                checkRunning();
                long byteCount = EncodedBatches.countBytes(piece);
                diskSpace.reserveBytes(
                    DiskSpace.Use.COMPACTION,
                    DiskSpace.describeTable(definition.name()),
                    byteCount);
                return storeBlocks(piece, addresses.size())
                    .thenRun(() -> diskSpace.releaseBytes(byteCount));
              });
    }

    /** Inserts the blocks of {@code batches} at {@code index} of the entry's blocks. */
    private CompletableFuture<Void> storeBlocks(List<EncodedBatch> batches, int index) {
      checkRunning();
      List<StoreBlock> blocks =
          batches.stream()
              .map(rows -> allocator.join().allocateBaseBlock(definition.id(), rows))
              .toList();
      List<BlockAddress> added = blocks.stream().map(StoreBlock::address).toList();
      addresses.addAll(index, added);
      return replicator
          .storeOnDisk(blocks)
          .thenRun(
              () -> {
                acknowledged = transfer.addBlocks(added);
                if (hasEnded) {
                  added.forEach(replicator::discardBlock);
                }
              });
    }

    private void checkRunning() {
      if (hasEnded || queue.isRemoved()) {
        throw new TermflowException(SqlState.CANNOT_CONNECT_NOW, "the compaction was abandoned");
      }
    }

    void abortCompaction(TermflowException cause) {
      if (hasEnded) {
        return;
      }
      hasEnded = true;
      compactions.remove(queue);
      table.abortBase();
      transfer.cancelTransfer(cause);
      for (BlockAddress address : addresses) {
        allocator.join().discardBlock(address);
        replicator.discardBlock(address);
      }
      if (!cause.getSqlState().isRetryable()) {
        LOGGER.warn("Table {} is not compacted: {}", definition.name(), cause.getMessage());
        delayedQueues.add(queue);
        loop.schedule(
            RETRY_ROUND_COUNT * limits.retentionIntervalMillis(),
            () -> delayedQueues.remove(queue));
      }
      if (SegmentStore.isDamage(cause)) {
        // The index is rebuilt from the log, without the damaged page.
        var _ = queue.enqueueOperation(queue::discardTable);
      }
    }
  }
}
