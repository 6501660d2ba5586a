package io.termflow.frontend.backup;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.frontend.session.Execution;
import io.termflow.protocol.message.BackupMessage;
import io.termflow.protocol.message.ChangeMessage;
import io.termflow.protocol.message.CheckpointMessage;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.TaskMessage;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Stores the checkpoint chunks of a backup on workers of this cluster. */
final class ChunkImport {
  private static final long MAX_REQUEST_BYTES = 2 << 20;

  private record Task(long viewId, int index) {}

  private record ChunkId(TaskMessage.TaskId writer, long sequence) {}

  private final Execution execution;
  private final Map<Task, ChunkId> firstChunks = new HashMap<>();
  private final Map<Task, ChunkId> lastChunks = new HashMap<>();
  private final Map<Task, List<WorkerEndpoint>> holders = new HashMap<>();
  private final List<StateDelta.Chunk> pendingChunks = new ArrayList<>();
  private TaskMessage.@Nullable TaskId pendingWriter;
  private long nextSequence;
  private long pendingBytes;

  /** The holders sync one request while the next is read. */
  private CompletableFuture<?> lastRequest = CompletableFuture.completedFuture(Message.DONE);

  ChunkImport(Execution execution) {
    this.execution = execution;
  }

  /** {@code writer} has the view's new id. */
  void addChunk(TaskMessage.TaskId writer, long sequence, StateDelta.Chunk chunk) {
    if (!writer.equals(pendingWriter)
        || sequence != nextSequence
        || pendingBytes >= MAX_REQUEST_BYTES) {
      sendChunks();
    }
    var task = new Task(writer.viewId(), writer.taskIndex());
    firstChunks.putIfAbsent(task, new ChunkId(writer, sequence));
    lastChunks.put(task, new ChunkId(writer, sequence));
    pendingWriter = writer;
    pendingChunks.add(chunk);
    pendingBytes += chunk.bytes().length;
    nextSequence = sequence + 1;
  }

  /**
   * Returns when every holder has synced its chunks. The coordinator does not know of those yet, so
   * this removes the holders that were drained and stopped, or got another directory, meanwhile.
   */
  void finishImport() {
    sendChunks();
    execution.cancellation.await(lastRequest);
    firstChunks.forEach(
        (task, first) -> {
          List<String> selectedIds =
              getHolders(task.viewId(), task.index()).stream().map(WorkerEndpoint::nodeId).toList();
          ChunkId last = requireNonNull(lastChunks.get(task));
          List<WorkerEndpoint> confirmed =
              listLiveWorkers(task.viewId(), selectedIds).stream()
                  .filter(worker -> hasChunk(worker, first) && hasChunk(worker, last))
                  .toList();
          if (confirmed.isEmpty()) {
            throw new TermflowException(
                SqlState.SERIALIZATION_FAILURE,
                "nothing was restored, because the workers "
                    + selectedIds
                    + " were stopped or replaced while they held the only copies of a view's state; repeat the restore");
          }
          holders.put(task, confirmed);
        });
  }

  /** A worker that has restarted has another endpoint. */
  private List<WorkerEndpoint> listLiveWorkers(long viewId, List<String> nodeIds) {
    var checkpoint = new Checkpoint(List.of(new Checkpoint.ChunkRange(0, 0, 1, nodeIds)), 0);
    return execution
        .cluster
        .callCoordinator(new ChangeMessage.GetHolders(viewId, checkpoint), execution.cancellation)
        .workers();
  }

  private boolean hasChunk(WorkerEndpoint worker, ChunkId chunk) {
    var request =
        new CheckpointMessage.FetchChunks(
            chunk.writer(),
            chunk.sequence(),
            chunk.sequence() + 1,
            CheckpointMessage.Selection.ALL);
    return execution.cancellation.await(
        execution
            .cluster
            .startChunkCall(worker, request)
            .thenApply(fetched -> !fetched.chunks().isEmpty())
            .exceptionally(_ -> false));
  }

  /** Returns {@code epoch} of the view with the new id {@code viewId}, with its new holders. */
  CommittedEpoch assignHolders(long viewId, CommittedEpoch epoch) {
    CommittedEpoch moved =
        epoch.withHolders(
            taskIndex ->
                getHolders(viewId, taskIndex).stream().map(WorkerEndpoint::nodeId).toList());
    return epoch.isMarkedLost() ? moved.markLost() : moved;
  }

  private void sendChunks() {
    if (pendingWriter == null || pendingChunks.isEmpty()) {
      return;
    }
    execution.cancellation.await(lastRequest);
    var request =
        new CheckpointMessage.StoreChunks(
            pendingWriter, nextSequence - pendingChunks.size(), List.copyOf(pendingChunks));
    lastRequest =
        CompletableFuture.allOf(
            getHolders(pendingWriter.viewId(), pendingWriter.taskIndex()).stream()
                .map(worker -> execution.cluster.startChunkCall(worker, request))
                .toArray(CompletableFuture<?>[]::new));
    pendingChunks.clear();
    pendingBytes = 0;
  }

  private List<WorkerEndpoint> getHolders(long viewId, int taskIndex) {
    List<WorkerEndpoint> workers =
        holders.computeIfAbsent(
            new Task(viewId, taskIndex),
            _ ->
                execution
                    .cluster
                    .callCoordinator(
                        new BackupMessage.SelectHolders(viewId, taskIndex), execution.cancellation)
                    .workers());
    if (workers.isEmpty()) {
      throw new TermflowException(
          SqlState.CANNOT_CONNECT_NOW,
          "no worker is alive to store the state of the restored views");
    }
    return workers;
  }
}
