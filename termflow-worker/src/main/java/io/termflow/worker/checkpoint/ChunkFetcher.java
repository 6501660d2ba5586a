package io.termflow.worker.checkpoint;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.ChangeMessage.GetHolders;
import io.termflow.protocol.message.ChangeMessage.Holders;
import io.termflow.protocol.message.CheckpointMessage.FetchChunks;
import io.termflow.protocol.message.CheckpointMessage.FetchedChunks;
import io.termflow.protocol.message.CheckpointMessage.StoreChunks;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import io.termflow.worker.runtime.Peers;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Obtains chunks from this worker's disk or else from any holder that has an intact copy. */
public final class ChunkFetcher {
  private static final int ROUND_COUNT = 3;

  private final EventLoop loop;
  private final Peers peers;
  private final Supplier<CompletableFuture<List<WorkerEndpoint>>> workerSource;
  private final Set<String> failedNodeIds = new HashSet<>();

  /** Chunks from {@code firstSequence} on, and whether they came from another worker. */
  public record Fetched(
      TaskId writer, long firstSequence, FetchedChunks response, boolean isRemote) {}

  /** {@code workerSource} supplies the workers to ask, if this worker lacks a chunk. */
  public ChunkFetcher(
      EventLoop loop, Peers peers, Supplier<CompletableFuture<List<WorkerEndpoint>>> workerSource) {
    this.loop = loop;
    this.peers = peers;
    this.workerSource = workerSource;
  }

  /** Returns a fetcher that asks the coordinator for the live holders of {@code checkpoint}. */
  public static ChunkFetcher createForCheckpoint(
      EventLoop loop,
      Peers peers,
      CoordinatorClient coordinator,
      long viewId,
      Checkpoint checkpoint) {
    return new ChunkFetcher(
        loop,
        peers,
        () ->
            coordinator
                .call(
                    new GetHolders(viewId, checkpoint),
                    WorkerTiming.COORDINATOR_TIMEOUT.getMillis())
                .thenApply(Holders::workers));
  }

  /**
   * Covers at least the first requested chunk. Fails with {@code DATA_CORRUPTED} if all {@code
   * holders} answer that they lack it, and with {@code SERIALIZATION_FAILURE} if a worker that may
   * have it is unreachable.
   */
  public CompletableFuture<Fetched> fetchChunks(FetchChunks request, List<String> holders) {
    return peers
        .getLoopback()
        .call(request, 0)
        .thenCompose(
            local ->
                local.nextSequence() > request.firstSequence()
                    ? CompletableFuture.completedFuture(
                        new Fetched(request.writer(), request.firstSequence(), local, false))
                    : workerSource
                        .get()
                        .thenCompose(
                            workers -> {
                              CompletableFuture<Fetched> result = new CompletableFuture<>();
                              Comparator<WorkerEndpoint> order =
                                  Comparator.comparing(
                                          (WorkerEndpoint worker) ->
                                              failedNodeIds.contains(worker.nodeId()))
                                      .thenComparing(worker -> !holders.contains(worker.nodeId()))
                                      // The first holder ran the task, and is the likeliest cause
                                      // of a reset.
                                      .thenComparing(
                                          worker -> holders.indexOf(worker.nodeId()) == 0);
                              Queue<Attempt> attempts = new ArrayDeque<>();
                              workers.stream()
                                  .filter(worker -> !worker.nodeId().equals(peers.getOwnNodeId()))
                                  .distinct()
                                  .sorted(order)
                                  .forEach(worker -> attempts.add(new Attempt(worker, 0)));
                              tryNextWorker(
                                  request,
                                  holders,
                                  attempts,
                                  new HashSet<>(Set.of(peers.getOwnNodeId())),
                                  result);
                              return result;
                            }));
  }

  /** Completes when this worker's disk has the chunks of {@code fetched}. */
  public CompletableFuture<Message.Done> storeLocalCopy(Fetched fetched) {
    return fetched.isRemote()
        ? peers
            .getLoopback()
            .call(
                new StoreChunks(
                    fetched.writer(), fetched.firstSequence(), fetched.response().chunks()),
                0)
        : CompletableFuture.completedFuture(Message.DONE);
  }

  private record Attempt(WorkerEndpoint worker, int round) {}

  private void tryNextWorker(
      FetchChunks request,
      List<String> holders,
      Queue<Attempt> attempts,
      Set<String> lackingIds,
      CompletableFuture<Fetched> result) {
    Attempt attempt = attempts.poll();
    if (attempt == null) {
      result.completeExceptionally(
          new TermflowException(
              lackingIds.containsAll(holders) && lackingIds.containsAll(failedNodeIds)
                  ? SqlState.DATA_CORRUPTED
                  : SqlState.SERIALIZATION_FAILURE,
              "no reachable worker has checkpoint chunk "
                  + request.firstSequence()
                  + " of task "
                  + request.writer().taskIndex()
                  + " in term "
                  + request.writer().term()
                  + "; its holders are "
                  + holders));
      return;
    }
    WorkerEndpoint worker = attempt.worker();
    loop.observe(
        peers
            .getBulkConnection(worker)
            .call(request, WorkerTiming.FIRST_CHUNK_TIMEOUT.getMillis() << attempt.round()),
        response -> {
          if (response.nextSequence() > request.firstSequence()) {
            result.complete(new Fetched(request.writer(), request.firstSequence(), response, true));
          } else {
            lackingIds.add(worker.nodeId());
            tryNextWorker(request, holders, attempts, lackingIds, result);
          }
        },
        _ -> {
          failedNodeIds.add(worker.nodeId());
          if (attempt.round() + 1 < ROUND_COUNT) {
            attempts.add(new Attempt(worker, attempt.round() + 1));
          }
          tryNextWorker(request, holders, attempts, lackingIds, result);
        });
  }
}
