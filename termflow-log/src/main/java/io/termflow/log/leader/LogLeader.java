package io.termflow.log.leader;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.log.index.TableIndexes;
import io.termflow.log.limits.LogLimits;
import io.termflow.log.state.LogCommand;
import io.termflow.log.state.LogState;
import io.termflow.log.state.PartitionBounds;
import io.termflow.log.state.RowFileTable;
import io.termflow.log.storage.PartitionId;
import io.termflow.protocol.message.LogMessage;
import io.termflow.protocol.message.LogMessage.FenceWrites;
import io.termflow.protocol.message.LogMessage.GetLogOffsets;
import io.termflow.protocol.message.LogMessage.LogOffsets;
import io.termflow.protocol.message.LogMessage.LogPositions;
import io.termflow.protocol.message.LogMessage.LogProgress;
import io.termflow.protocol.message.LogMessage.MoveProducer;
import io.termflow.protocol.message.LogMessage.ProducerLocation;
import io.termflow.protocol.message.LogMessage.RemovedRows;
import io.termflow.protocol.message.LogMessage.RetainRows;
import io.termflow.protocol.message.LogMessage.Sequences;
import io.termflow.protocol.message.LogMessage.WriteFence;
import io.termflow.protocol.message.LogMessage.WriteResponse;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.HistoryIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a log server does only while it leads, for one term. */
public final class LogLeader {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogLeader.class);
  private static final long DISK_CHECK_INTERVAL_MILLIS = 500;

  private final EventLoop loop;
  private final ConsensusGroup group;
  private final long term;
  private final LogState state;
  private final LogLimits limits;
  private final CommandAppender appender;
  private final RetentionClock retentionClock;
  private final BlockReplicator replicator;
  private final CompletableFuture<BlockAllocator> allocator;
  private final Compactor compactor;
  private final StatementWriter writer;
  private final ProducerSequencer producers;
  private final RetentionPlanner retention;
  private boolean isStopped;

  public LogLeader(
      EventLoop loop,
      ConsensusGroup group,
      long term,
      LogState state,
      CoordinatorClient coordinator,
      BlockReplicator replicator,
      DiskSpace diskSpace,
      TableIndexes indexes,
      LogLimits limits) {
    this.loop = loop;
    this.group = group;
    this.term = term;
    this.state = state;
    this.limits = limits;
    retentionClock = new RetentionClock(loop, state.getClockLags());
    appender = new CommandAppender(loop, group, term, retentionClock);
    this.replicator = replicator;
    replicator.setLeading(true);
    allocator =
        appender
            .submitCommand(new LogCommand.DiscardPieces())
            .thenApply(_ -> new BlockAllocator(state, limits.getRowFileBytes()));
    compactor = new Compactor(loop, appender, allocator, replicator, diskSpace, limits);
    writer =
        new StatementWriter(
            loop, state, appender, allocator, replicator, diskSpace, indexes, limits, compactor);
    var idleTables = new IdleTableCheck(loop, state, writer, compactor, diskSpace, limits);
    producers =
        new ProducerSequencer(
            loop,
            state,
            appender,
            new ViewProgress(loop, coordinator, new FollowerProgress(loop, state, replicator)));
    retention =
        new RetentionPlanner(
            loop,
            state,
            coordinator,
            diskSpace,
            retentionClock,
            tables -> idleTables.checkTables(tables, () -> isStopped));

    loop.schedule(limits.retentionIntervalMillis(), this::applyRetention);
    checkDisk(state.getEntryCount());
  }

  /**
   * The group compares its members' disks by their entries, and a statement can wait for the disk
   * before it has an entry. So no interval passes without one.
   */
  private void checkDisk(long previousEntryCount) {
    loop.schedule(
        DISK_CHECK_INTERVAL_MILLIS,
        () -> {
          if (isStopped) {
            return;
          }
          if (replicator.hasPeers() && state.getEntryCount() == previousEntryCount) {
            var _ = appendBarrier().whenComplete((_, _) -> checkDisk(state.getEntryCount()));
          } else {
            checkDisk(state.getEntryCount());
          }
        });
  }

  public PartitionHandover getHandover() {
    return new PartitionHandover(state, appender, writer, producers, retentionClock);
  }

  public void stopLeading() {
    isStopped = true;
    replicator.setLeading(false);
    writer.removeTables();
  }

  public CompletableFuture<WriteResponse> writeStatement(Statement statement) {
    return producers.runStatement(statement, () -> writer.writeStatement(statement));
  }

  public CompletableFuture<ProducerLocation> moveProducer(MoveProducer request) {
    return producers.moveProducer(request);
  }

  /**
   * Completes once everything that any replica had applied at the time of the call is applied here.
   */
  public CompletableFuture<Done> appendBarrier() {
    return appender.submitCommand(new LogCommand.NoOperation());
  }

  public CompletableFuture<Done> transferLeadership(Address successor) {
    return group.transferLeadership(term, successor).thenApply(_ -> Message.DONE);
  }

  public CompletableFuture<Done> pauseWrites(long durationMillis) {
    appender.pauseEntries(durationMillis);
    return CompletableFuture.completedFuture(Message.DONE);
  }

  public CompletableFuture<Done> retainRows(RetainRows request) {
    retention.retainRows(request.ranges());
    return CompletableFuture.completedFuture(Message.DONE);
  }

  /** The response is committed, so it is also true if another server leads by now. */
  public CompletableFuture<RemovedRows> getRemovedRows(Address follower) {
    if (!replicator.hasPeer(follower)) {
      throw new TermflowException(
          SqlState.CANNOT_CONNECT_NOW, follower + " is not a member of this log group");
    }
    return allocator.thenApply(
        files ->
            new RemovedRows(
                state.listFloors(),
                state.getRowFiles().getFiles().stream().map(RowFileTable.RowFile::fileId).toList(),
                files.getFirstOpenFileId()));
  }

  public CompletableFuture<LogProgress> getProgress() {
    return confirmLeadership()
        .thenApply(
            _ ->
                new LogProgress(
                    state.getEntryCount(), HistoryIdentity.fromGroup(group).getHistoryId()));
  }

  public CompletableFuture<LogProgress> getRecoveryTarget() {
    return CompletableFuture.allOf(compactor.abortCompactions(), producers.awaitStatements())
        .thenCompose(_ -> getProgress());
  }

  public CompletableFuture<LogOffsets> getOffsets(GetLogOffsets request) {
    return confirmLeadership().thenApply(_ -> new LogOffsets(listRanges(request)));
  }

  /** The statements that started before the fence was applied can still commit. */
  public CompletableFuture<LogOffsets> fenceWrites(FenceWrites request) {
    CompletableFuture<Done> fenced =
        state.getWriteFence(request.tableId()) >= request.renameCount()
            ? CompletableFuture.completedFuture(Message.DONE)
            : appender.submitCommand(
                new LogCommand.FenceTable(request.tableId(), request.renameCount()));
    return fenced
        .thenCompose(_ -> writer.awaitStatements(request.tableId()))
        .thenCompose(
            _ ->
                getOffsets(
                    new GetLogOffsets(
                        List.of(request.tableId()), List.of(request.partitionCount()))));
  }

  public CompletableFuture<WriteFence> getWriteFence(long tableId) {
    return confirmLeadership().thenApply(_ -> new WriteFence(state.getWriteFence(tableId)));
  }

  public CompletableFuture<LogPositions> getPositions(GetLogOffsets tables) {
    return confirmLeadership()
        .thenApply(
            _ ->
                new LogPositions(
                    listRanges(tables),
                    state.getProducers().listPositions(Set.copyOf(tables.tableIds())),
                    state.getProducers().countMoves(Set.copyOf(tables.tableIds()))));
  }

  private List<PartitionRange> listRanges(GetLogOffsets request) {
    List<PartitionRange> ranges = new ArrayList<>();
    for (int index = 0; index < request.tableIds().size(); index++) {
      long tableId = request.tableIds().get(index);
      for (int partition = 0; partition < request.partitionCounts().get(index); partition++) {
        PartitionBounds bounds = state.getBounds(new PartitionId(tableId, partition));
        ranges.add(
            state.getSeals().isSealed(bounds.id())
                ? new PartitionRange(tableId, partition, LogOffsets.MOVED, LogOffsets.MOVED)
                : new PartitionRange(tableId, partition, bounds.startOffset(), bounds.endOffset()));
      }
    }
    return ranges;
  }

  public CompletableFuture<LogMessage.PartitionTimes> getRowTimes(LogMessage.GetRowTimes request) {
    var id = new PartitionId(request.tableId(), request.partition());
    return confirmLeadership()
        .thenApply(
            _ -> {
              state.getSeals().checkNotSealed(id);
              return new LogMessage.PartitionTimes(state.getBounds(id).rowTimes());
            });
  }

  public CompletableFuture<Sequences> getSequences(long tableId) {
    return confirmLeadership()
        .thenApply(_ -> new Sequences(state.getProducers().listSequences(tableId)));
  }

  private CompletableFuture<?> confirmLeadership() {
    return group
        .confirmLeadership(term)
        .exceptionally(
            failure -> {
              throw new TermflowException(
                  SqlState.CANNOT_CONNECT_NOW,
                  "the log server no longer leads term " + term,
                  failure);
            });
  }

  private void applyRetention() {
    if (isStopped) {
      return;
    }
    var _ =
        retention
            .planRound()
            .thenCompose(
                commands -> {
                  CompletableFuture<Done> applied = CompletableFuture.completedFuture(Message.DONE);
                  for (LogCommand command : commands) {
                    applied = appender.submitCommand(command);
                    if (command instanceof LogCommand.DropTable drop) {
                      applied = applied.whenComplete((_, _) -> writer.removeTable(drop.tableId()));
                    }
                  }
                  return applied;
                })
            .thenCompose(_ -> allocator)
            .thenCompose(
                files -> {
                  LogCommand release = files.planRelease();
                  return release == null
                      ? CompletableFuture.completedFuture(Message.DONE)
                      : appender.submitCommand(release);
                })
            .whenComplete(
                (_, failure) -> {
                  if (failure != null
                      && !TermflowException.from(failure).getSqlState().isRetryable()) {
                    LOGGER.warn(
                        "Retention failed: {}", TermflowException.from(failure).getMessage());
                  }
                  loop.schedule(limits.retentionIntervalMillis(), this::applyRetention);
                });
  }
}
