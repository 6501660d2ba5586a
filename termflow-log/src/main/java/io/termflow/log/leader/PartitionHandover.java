package io.termflow.log.leader;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.RecordCodec;
import io.termflow.log.state.LogCommand;
import io.termflow.log.state.LogState;
import io.termflow.log.state.PartitionBounds;
import io.termflow.log.state.ProducerTable;
import io.termflow.log.storage.PartitionId;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.message.ReconfigurationMessage.PartitionCopied;
import io.termflow.protocol.message.ReconfigurationMessage.PartitionDescription;
import io.termflow.protocol.message.ReconfigurationMessage.PartitionGeneration;
import io.termflow.protocol.message.ReconfigurationMessage.PreloadIndex;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A leader's steps in the move of a partition, as its source or its target. */
public final class PartitionHandover {
  /** {@code bounds} has the generation after the move. */
  private record Handover(
      PartitionBounds bounds,
      List<ProducerTable.LastWrite> writes,
      long writeFence,
      List<LogCommand.RecordClockLag> clockLags) {}

  private final LogState state;
  private final CommandAppender appender;
  private final StatementWriter writer;
  private final ProducerSequencer producers;
  private final RetentionClock retentionClock;

  PartitionHandover(
      LogState state,
      CommandAppender appender,
      StatementWriter writer,
      ProducerSequencer producers,
      RetentionClock retentionClock) {
    this.retentionClock = retentionClock;
    this.state = state;
    this.appender = appender;
    this.producers = producers;
    this.writer = writer;
  }

  /** Statements from the partition's previous time in this group must end before it returns. */
  public CompletableFuture<Done> expectPartition(PartitionGeneration moved) {
    return submitSeal(moved)
        .thenCompose(_ -> producers.awaitStatements())
        .thenApply(_ -> Message.DONE);
  }

  public CompletableFuture<PartitionDescription> sealPartition(PartitionGeneration moved) {
    return submitSeal(moved)
        .thenApply(
            _ -> encodeHandover(moved, state.getProducers().listPartitionWrites(getId(moved))));
  }

  public CompletableFuture<PartitionDescription> describePartition(PartitionGeneration moved) {
    return CompletableFuture.completedFuture(encodeHandover(moved, List.of()));
  }

  private PartitionDescription encodeHandover(
      PartitionGeneration moved, List<ProducerTable.LastWrite> writes) {
    PartitionBounds bounds = state.getBounds(getId(moved)).withGeneration(moved.generation() + 1);
    return new PartitionDescription(
        bounds.endOffset(),
        RecordCodec.encode(
            Handover.class,
            new Handover(
                bounds,
                writes,
                state.getWriteFence(moved.tableId()),
                state.getClockLags().listLags())));
  }

  public CompletableFuture<PartitionCopied> preloadIndex(PreloadIndex request) {
    PartitionBounds bounds = RecordCodec.decode(Handover.class, request.handover()).bounds();
    return isIndexed(bounds.id())
        ? writer.preloadTable(request.table(), bounds).thenApply(PartitionCopied::new)
        : CompletableFuture.completedFuture(new PartitionCopied(true));
  }

  public CompletableFuture<Done> adoptPartition(byte[] encodedHandover) {
    Handover handover = RecordCodec.decode(Handover.class, encodedHandover);
    if (state.lacksAdoptedRows(handover.bounds())) {
      // A leader must apply its own entries without waiting.
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the leader has not copied " + handover.bounds().id() + " yet");
    }
    // Each write has fit in an entry before, and the appender groups the commands by size.
    for (ProducerTable.LastWrite write : handover.writes()) {
      var _ = appender.submitCommand(new LogCommand.MergeWrites(List.of(write)));
    }
    if (handover.writeFence() > 0) {
      var _ =
          appender.submitCommand(
              new LogCommand.FenceTable(handover.bounds().id().tableId(), handover.writeFence()));
    }
    for (LogCommand lag : retentionClock.recordAdoption(handover.clockLags())) {
      var _ = appender.submitCommand(lag);
    }
    return appender.submitCommand(new LogCommand.AdoptGeneration(handover.bounds()));
  }

  public CompletableFuture<Done> releasePartition(PartitionGeneration moved) {
    return appender.submitCommand(
        new LogCommand.ReleaseGeneration(getId(moved), moved.generation()));
  }

  /** The index of a table with a primary key can contain statements that the seal cancels. */
  private CompletableFuture<?> submitSeal(PartitionGeneration moved) {
    return appender
        .submitCommand(new LogCommand.SealGeneration(getId(moved), moved.generation()))
        .thenRun(
            () -> {
              if (isIndexed(getId(moved)) && state.getSeals().isSealed(getId(moved))) {
                writer.removeTable(moved.tableId());
              }
            });
  }

  /**
   * The index of a table with a primary key belongs to partition 0. The others hold Kafka errors,
   * and move while the table takes statements.
   */
  private static boolean isIndexed(PartitionId id) {
    return id.partition() == 0;
  }

  private static PartitionId getId(PartitionGeneration moved) {
    return new PartitionId(moved.tableId(), moved.partition());
  }
}
