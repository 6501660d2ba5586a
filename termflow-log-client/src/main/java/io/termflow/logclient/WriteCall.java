package io.termflow.logclient;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.ProducerHandover;
import io.termflow.protocol.message.LogMessage.UploadPiece;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResponse;
import io.termflow.protocol.message.LogMessage.WriteStatement;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A write, whose every attempt carries the same write id. */
final class WriteCall extends RetriedCall<WriteResponse> {

  private final Relation.Table table;
  private final Supplier<ServerDirectory> group;
  private final int partition;
  private final WriteId writeId;
  private final boolean isGeneratedId;
  private final Mutation mutation;
  private final List<EncodedBatch> payload;
  private @Nullable ProducerHandover handover;
  private final long startMillis;
  private boolean isOutcomeUnknown;

  WriteCall(
      EventLoop loop,
      Supplier<ServerDirectory> group,
      Relation.Table table,
      int partition,
      WriteId writeId,
      boolean isGeneratedId,
      Mutation mutation,
      List<EncodedBatch> payload) {
    super(loop, group.get());
    this.group = group;
    this.table = table;
    this.partition = partition;
    this.writeId = writeId;
    this.isGeneratedId = isGeneratedId;
    this.mutation = mutation;
    this.payload = payload;
    startMillis = loop.getMonotonicMillis();
  }

  /** {@code redirected} is the call for the same statement that preceded this one, if any. */
  void setHandover(@Nullable ProducerHandover newHandover, @Nullable WriteCall redirected) {
    handover = newHandover;
    isOutcomeUnknown = redirected != null && redirected.isOutcomeUnknown;
  }

  @Override
  CompletableFuture<WriteResponse> startAttempt() {
    servers = group.get();
    return servers
        .findLeader()
        .thenCompose(leader -> sendPieces(leader, loop.getRandom().nextLong(), 0));
  }

  private CompletableFuture<WriteResponse> sendPieces(Connection leader, long uploadId, int index) {
    if (index < payload.size() - 1) {
      return callLeader(leader, new UploadPiece(uploadId, payload.get(index)))
          .thenCompose(_ -> sendPieces(leader, uploadId, index + 1));
    }
    return callLeader(
            leader,
            new WriteStatement(
                handover == null ? table : RemoteLogClient.includePartition(table, partition),
                partition,
                writeId,
                isGeneratedId,
                isOutcomeUnknown,
                loop.getMonotonicMillis() - startMillis,
                mutation,
                uploadId,
                payload.subList(index, payload.size()),
                handover))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                SqlState state = TermflowException.from(failure).getSqlState();
                isOutcomeUnknown |= state.isRetryable() && state != SqlState.CANNOT_CONNECT_NOW;
              }
            });
  }

  @Override
  boolean handleFailure(TermflowException failure) {
    if (failure.getSqlState() == SqlState.PARTITION_MOVED) {
      var _ = servers.lookUpAddresses();
    } else if (failure.getSqlState().isRetryable()) {
      servers.handleLeaderFailure();
    }
    return super.handleFailure(failure);
  }

  /**
   * An unanswered attempt can still succeed, unless the server has recorded a refusal of the id, or
   * a fence.
   */
  @Override
  TermflowException describeFailure(TermflowException failure) {
    return isOutcomeUnknown
            && failure.getSqlState() != SqlState.STALE_CATALOG
            && (!isGeneratedId || failure.getSqlState().isRetryable())
        ? new TermflowException(
            SqlState.STATEMENT_COMPLETION_UNKNOWN,
            "the write to table \""
                + table.name()
                + "\" may have been applied; its last attempt failed: "
                + failure.getMessage(),
            failure)
        : failure;
  }
}
