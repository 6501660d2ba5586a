package io.termflow.log.leader;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.log.state.LogCommand;
import io.termflow.log.state.LogCommand.ProducerKey;
import io.termflow.log.state.LogState;
import io.termflow.log.state.ProducerTable;
import io.termflow.log.storage.PartitionId;
import io.termflow.protocol.message.LogMessage.MoveProducer;
import io.termflow.protocol.message.LogMessage.ProducerHandover;
import io.termflow.protocol.message.LogMessage.ProducerLocation;
import io.termflow.protocol.message.LogMessage.ProducerOwner;
import io.termflow.protocol.message.LogMessage.WriteResponse;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the statements and moves of each producer one at a time, and only at the partition that owns
 * the producer. At first that is its home partition, which clients compute from its name. An owner
 * commits a move before it issues the handover, and redirects all later requests, so there is never
 * more than one owner, and that one knows the latest write id.
 */
final class ProducerSequencer {
  private final EventLoop loop;
  private final LogState state;
  private final CommandAppender appender;
  private final ViewProgress views;
  private final Map<ProducerKey, CompletableFuture<Done>> operationsInProgress = new HashMap<>();

  ProducerSequencer(EventLoop loop, LogState state, CommandAppender appender, ViewProgress views) {
    this.views = views;
    this.loop = loop;
    this.state = state;
    this.appender = appender;
  }

  CompletableFuture<WriteResponse> runStatement(
      Statement statement, Supplier<CompletableFuture<WriteResult>> write) {
    ProducerKey producer = statement.getProducer();
    return runInOrder(
        producer,
        statement.getPartition(),
        statement.request().handover(),
        () -> {
          ProducerHandover handover = getHandover(producer);
          return handover != null && handover.owner().partition() != statement.request().partition()
              ? CompletableFuture.completedFuture(handover)
              : write.get().thenApply(result -> result);
        });
  }

  CompletableFuture<ProducerLocation> moveProducer(MoveProducer request) {
    ProducerKey producer = new ProducerKey(request.tableId(), request.producer());
    PartitionId partition = new PartitionId(request.tableId(), request.partition());
    return runInOrder(
        producer,
        partition,
        request.handover(),
        () ->
            commitMove(producer, partition, request.targetPartition())
                .thenApply(isDone -> new ProducerLocation(getHandover(producer), !isDone)));
  }

  /** Completes when the statements that are in progress now have ended. */
  CompletableFuture<?> awaitStatements() {
    return CompletableFuture.allOf(
        operationsInProgress.values().toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Views read partitions independently, so the producer's order holds only if they have committed
   * its latest write before the next one exists. Completes with false if they have not.
   */
  private CompletableFuture<Boolean> commitMove(
      ProducerKey producer, PartitionId partition, int targetPartition) {
    state.getSeals().checkNotSealed(partition);
    ProducerTable.LastWrite last = state.getProducers().getLastWrite(producer);
    ProducerOwner owner = last == null ? null : last.owner();
    if (last == null || (owner != null && owner.partition() != partition.partition())) {
      return CompletableFuture.completedFuture(true);
    }
    var move =
        new LogCommand.MergeProducer(
            partition, last.withOwner(new ProducerOwner(targetPartition, last.getMoveCount() + 1)));
    return views
        .awaitCommit(partition.tableId(), requireNonNull(last.result()))
        .thenCompose(
            isCommitted ->
                isCommitted
                    ? appender.submitCommand(move).thenApply(_ -> true)
                    : CompletableFuture.completedFuture(false));
  }

  private @Nullable ProducerHandover getHandover(ProducerKey producer) {
    ProducerTable.LastWrite last = state.getProducers().getLastWrite(producer);
    return last == null ? null : last.toHandover();
  }

  /** Commits {@code handover} unless this group already knows that move or a later one. */
  private CompletableFuture<Done> acceptHandover(
      ProducerKey producer, PartitionId partition, @Nullable ProducerHandover handover) {
    if (handover == null || isKnown(producer, handover)) {
      return CompletableFuture.completedFuture(Message.DONE);
    }
    return appender
        .submitCommand(
            new LogCommand.MergeProducer(
                partition,
                new ProducerTable.LastWrite(
                    producer,
                    handover.sequence(),
                    handover.result(),
                    null,
                    handover.outcomes(),
                    handover.owner(),
                    null,
                    handover.digest())))
        .thenApply(
            done -> {
              if (!isKnown(producer, handover) && !state.isDropped(partition.tableId())) {
                throw new TermflowException(
                    SqlState.PARTITION_MOVED,
                    partition + " was sealed during a producer's handover");
              }
              return done;
            });
  }

  private boolean isKnown(ProducerKey producer, ProducerHandover handover) {
    ProducerTable.LastWrite last = state.getProducers().getLastWrite(producer);
    return last != null && last.getMoveCount() >= handover.owner().moveCount();
  }

  private <T> CompletableFuture<T> runInOrder(
      ProducerKey producer,
      PartitionId partition,
      @Nullable ProducerHandover handover,
      Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<Done> finished = new CompletableFuture<>();
    CompletableFuture<Done> previous = operationsInProgress.put(producer, finished);
    // The hop through the loop keeps the stack flat when many repeats wait behind one write.
    CompletableFuture<Done> accepted =
        previous == null
            ? acceptHandover(producer, partition, handover)
            : previous.thenComposeAsync(_ -> acceptHandover(producer, partition, handover), loop);
    return accepted
        .thenCompose(_ -> operation.get())
        .whenComplete(
            (_, _) -> {
              operationsInProgress.remove(producer, finished);
              finished.complete(Message.DONE);
            });
  }
}
