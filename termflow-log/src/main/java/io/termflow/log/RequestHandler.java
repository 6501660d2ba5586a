package io.termflow.log;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.log.leader.LogLeader;
import io.termflow.log.leader.Statement;
import io.termflow.log.scan.FetchScheduler;
import io.termflow.log.scan.FetchService;
import io.termflow.log.state.ReadPlan;
import io.termflow.log.storage.SegmentStore;
import io.termflow.protocol.message.LogMessage;
import io.termflow.protocol.message.LogMessage.CopiedBlocks;
import io.termflow.protocol.message.LogMessage.CopyBlocks;
import io.termflow.protocol.message.LogMessage.ExpectGroup;
import io.termflow.protocol.message.LogMessage.FenceWrites;
import io.termflow.protocol.message.LogMessage.FetchPartitions;
import io.termflow.protocol.message.LogMessage.FetchedPartitions;
import io.termflow.protocol.message.LogMessage.GetLogOffsets;
import io.termflow.protocol.message.LogMessage.GetLogPositions;
import io.termflow.protocol.message.LogMessage.GetLogProgress;
import io.termflow.protocol.message.LogMessage.GetRecoveryTarget;
import io.termflow.protocol.message.LogMessage.GetRemovedRows;
import io.termflow.protocol.message.LogMessage.GetSequences;
import io.termflow.protocol.message.LogMessage.GetWriteFence;
import io.termflow.protocol.message.LogMessage.MoveProducer;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.PauseWrites;
import io.termflow.protocol.message.LogMessage.ReadIndex;
import io.termflow.protocol.message.LogMessage.RetainRows;
import io.termflow.protocol.message.LogMessage.StoreBlock;
import io.termflow.protocol.message.LogMessage.UploadPiece;
import io.termflow.protocol.message.LogMessage.WriteResponse;
import io.termflow.protocol.message.LogMessage.WriteStatement;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.ReconfigurationMessage.AdoptPartition;
import io.termflow.protocol.message.ReconfigurationMessage.CopyPartition;
import io.termflow.protocol.message.ReconfigurationMessage.DescribePartition;
import io.termflow.protocol.message.ReconfigurationMessage.ExpectPartition;
import io.termflow.protocol.message.ReconfigurationMessage.GetGroupMembers;
import io.termflow.protocol.message.ReconfigurationMessage.PartitionGeneration;
import io.termflow.protocol.message.ReconfigurationMessage.PreloadIndex;
import io.termflow.protocol.message.ReconfigurationMessage.ReleasePartition;
import io.termflow.protocol.message.ReconfigurationMessage.SealPartition;
import io.termflow.protocol.message.ReconfigurationMessage.SetMembership;
import io.termflow.protocol.message.ReconfigurationMessage.TransferLeadership;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.StatusMessage.GetDiskUsage;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Handles the connections of one loop: fetches right here, and writes on the main loop. */
final class RequestHandler implements Connection.Handler {
  /** How long a follower waits for an offset that a reader has learned from another replica. */
  private static final long MAX_OFFSET_WAIT_MILLIS = 60;

  private static final long OFFSET_POLL_MILLIS = 3;

  private final EventLoop loop;
  private final LogReplica replica;
  private final FetchService fetches;
  private final IndexReadService indexReads;
  private final UploadBuffer uploads;
  private final FetchScheduler scheduler;
  private final Map<Connection, Integer> expectedGroups = new HashMap<>();

  RequestHandler(
      EventLoop loop,
      LogReplica replica,
      FetchService fetches,
      IndexReadService indexReads,
      UploadBuffer uploads) {
    this.indexReads = indexReads;
    this.loop = loop;
    this.replica = replica;
    this.fetches = fetches;
    this.uploads = uploads;
    scheduler = new FetchScheduler(loop);
  }

  @Override
  public void handleMessage(Connection connection, Message message) {
    if (message instanceof ExpectGroup(int group)) {
      expectedGroups.put(connection, group);
    }
  }

  @Override
  public CompletableFuture<? extends Message> handleRequest(
      Connection connection, Request<?> request) {
    Integer expectedGroup = expectedGroups.get(connection);
    if (expectedGroup != null) {
      replica.getAssignment().checkGroup(expectedGroup);
    }
    return switch (request) {
      case FetchPartitions fetch ->
          scheduler
              .scheduleFetch()
              .thenCompose(
                  _ ->
                      fetchPartitions(
                          connection,
                          fetch.reads(),
                          loop.getMonotonicMillis() + MAX_OFFSET_WAIT_MILLIS))
              .thenApply(
                  fetched ->
                      new FetchedPartitions(fetched.partitions(), replica.getReadPenaltyMillis()));
      case WriteStatement write -> writeStatement(connection, write);
      case MoveProducer move -> replica.commitAtLeader(loop, leader -> leader.moveProducer(move));
      case TransferLeadership(Address successor) ->
          replica.callLeader(loop, leader -> leader.transferLeadership(successor));
      case UploadPiece piece -> {
        uploads.addPiece(connection, piece.uploadId(), piece.rows());
        yield CompletableFuture.completedFuture(Message.DONE);
      }
      case GetLogOffsets offsets -> replica.callLeader(loop, leader -> leader.getOffsets(offsets));
      case ReadIndex read -> indexReads.readIndex(read);
      case FenceWrites fence -> replica.commitAtLeader(loop, leader -> leader.fenceWrites(fence));
      case GetWriteFence(long tableId) ->
          replica.callLeader(loop, leader -> leader.getWriteFence(tableId));
      case GetLogPositions(GetLogOffsets tables) ->
          replica.callLeader(loop, leader -> leader.getPositions(tables));
      case GetDiskUsage _ -> loop.runBlocking(() -> replica.getDisk().measureUsage());
      case LogMessage.GetRowTimes times ->
          replica.callLeader(loop, leader -> leader.getRowTimes(times));
      case GetSequences(long tableId) ->
          replica.callLeader(loop, leader -> leader.getSequences(tableId));
      case GetLogProgress _ -> replica.callLeader(loop, LogLeader::getProgress);
      case GetRecoveryTarget _ -> replica.callLeader(loop, LogLeader::getRecoveryTarget);
      case PauseWrites(long durationMillis) ->
          replica.callLeader(loop, leader -> leader.pauseWrites(durationMillis));
      case RetainRows retain -> replica.callLeader(loop, leader -> leader.retainRows(retain));
      case GetRemovedRows(Address follower) ->
          replica.callLeader(loop, leader -> leader.getRemovedRows(follower));
      case GetGroupMembers _ -> replica.describeMembers(loop);
      case SetMembership change -> replica.setMembership(loop, change);
      case DescribePartition(PartitionGeneration moved) ->
          replica.callLeader(loop, leader -> leader.getHandover().describePartition(moved));
      case PreloadIndex preload ->
          replica.callLeader(loop, leader -> leader.getHandover().preloadIndex(preload));
      case CopyPartition copy -> replica.copyPartition(loop, copy);
      case ExpectPartition(PartitionGeneration moved) ->
          replica.commitAtLeader(loop, leader -> leader.getHandover().expectPartition(moved));
      case SealPartition(PartitionGeneration moved) ->
          replica.commitAtLeader(loop, leader -> leader.getHandover().sealPartition(moved));
      case AdoptPartition(byte[] handover) ->
          replica.commitAtLeader(loop, leader -> leader.getHandover().adoptPartition(handover));
      case ReleasePartition(PartitionGeneration moved) ->
          replica.callLeader(loop, leader -> leader.getHandover().releasePartition(moved));
      case StoreBlock block -> replica.receiveBlock(loop, block);
      case CopyBlocks copy when replica.getState().isDropped(copy.tableId()) ->
          CompletableFuture.completedFuture(new CopiedBlocks(SegmentStore.DROPPED, List.of()));
      case CopyBlocks copy ->
          replica
              .storeRows(loop, copy)
              .thenCompose(
                  _ -> loop.runBlocking(() -> PeerRecovery.readBlocks(replica.getStores(), copy)));
      default -> Connection.Handler.super.handleRequest(connection, request);
    };
  }

  @Override
  public void handleClose(Connection connection) {
    uploads.discardUploads(connection);
    expectedGroups.remove(connection);
  }

  private CompletableFuture<FetchedPartitions> fetchPartitions(
      Connection connection, List<PartitionRead> reads, long deadlineMillis) {
    if (!replica.canServeReads()) {
      throw new TermflowException(
          SqlState.CANNOT_CONNECT_NOW,
          "the log server is catching up, or has no contact with a leader");
    }

    try {
      return fetches.fetchPartitions(connection, reads);
    } catch (ReadPlan.BeyondEndException _) {
      if (!replica.isLeader() && loop.getMonotonicMillis() < deadlineMillis) {
        CompletableFuture<Message> delay = new CompletableFuture<>();
        loop.schedule(OFFSET_POLL_MILLIS, () -> delay.complete(Message.DONE));
        return delay.thenCompose(_ -> fetchPartitions(connection, reads, deadlineMillis));
      }
      // Another replica may be ahead, so only the leader can rule that the offset does not exist.
      return replica
          .callLeader(loop, LogLeader::appendBarrier)
          .thenCompose(_ -> fetches.fetchPartitions(connection, reads));
    }
  }

  private CompletableFuture<WriteResponse> writeStatement(
      Connection connection, WriteStatement request) {
    UploadBuffer.Upload upload =
        uploads.finishUpload(connection, request.uploadId(), request.lastRows());
    return CompletableFuture.completedFuture(upload)
        .thenApply(
            _ ->
                Statement.validateRequest(
                    request, upload.rows(), upload.memory(), upload.refusal()))
        .thenCompose(this::submitStatement)
        .whenComplete((_, _) -> upload.memory().close());
  }

  private CompletableFuture<WriteResponse> submitStatement(Statement statement) {

    return replica.commitAtLeader(loop, leader -> leader.writeStatement(statement));
  }
}
