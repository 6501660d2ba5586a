package io.termflow.frontend.backup;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.frontend.session.Execution;
import io.termflow.protocol.message.ChangeMessage;
import io.termflow.protocol.message.CheckpointMessage;
import io.termflow.protocol.message.TaskMessage;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Reads the checkpoint chunks of a backup from their holders. */
final class ChunkExport {
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final long RETRY_DELAY_NANOS = 1_000_000_000;

  private final Execution execution;
  private final Consumer<BackupRecord> output;

  ChunkExport(Execution execution, Consumer<BackupRecord> output) {
    this.execution = execution;
    this.output = output;
  }

  /** Sends each chunk of the view's {@code epochs} once, and returns their total size. */
  long sendChunks(Relation view, List<CommittedEpoch> epochs) {
    record Span(TaskMessage.TaskId writer, Checkpoint.ChunkRange range) {}
    List<Span> spans = new ArrayList<>();
    for (CommittedEpoch epoch : epochs) {
      for (int taskIndex = 0;
          taskIndex < epoch.checkpoints().size() && !epoch.isMarkedLost();
          taskIndex++) {
        for (Checkpoint.ChunkRange range : epoch.checkpoints().get(taskIndex).ranges()) {
          spans.add(new Span(new TaskMessage.TaskId(view.id(), range.term(), taskIndex), range));
        }
      }
    }
    spans.sort(
        Comparator.comparingInt((Span span) -> span.writer().taskIndex())
            .thenComparingLong(span -> span.writer().term())
            .thenComparingLong(span -> span.range().firstSequence()));

    long byteCount = 0;
    Map<TaskMessage.TaskId, Long> sentEnds = new HashMap<>();
    for (Span span : spans) {
      long sequence =
          Math.max(span.range().firstSequence(), sentEnds.getOrDefault(span.writer(), 0L));
      while (sequence < span.range().endSequence()) {
        for (StateDelta.Chunk chunk : fetchChunks(view, span.writer(), span.range(), sequence)) {
          output.accept(new BackupRecord.SavedChunk(span.writer(), sequence++, chunk));
          byteCount += chunk.bytes().length;
        }
      }
      sentEnds.put(span.writer(), sequence);
    }
    return byteCount;
  }

  /** Returns at least one chunk. The owner is asked last, because it also runs the task. */
  private List<StateDelta.Chunk> fetchChunks(
      Relation view, TaskMessage.TaskId writer, Checkpoint.ChunkRange range, long sequence) {
    var request =
        new CheckpointMessage.FetchChunks(
            writer, sequence, range.endSequence(), CheckpointMessage.Selection.ALL);
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      List<WorkerEndpoint> workers =
          new ArrayList<>(
              execution
                  .cluster
                  .callCoordinator(
                      new ChangeMessage.GetHolders(view.id(), new Checkpoint(List.of(range), 0)),
                      execution.cancellation)
                  .workers());
      workers.sort(Comparator.comparingInt(worker -> -range.holders().indexOf(worker.nodeId())));
      for (WorkerEndpoint worker : workers) {
        List<StateDelta.Chunk> chunks =
            execution.cancellation.await(
                execution
                    .cluster
                    .startChunkCall(worker, request)
                    .thenApply(CheckpointMessage.FetchedChunks::chunks)
                    .exceptionally(_ -> List.of()));
        if (!chunks.isEmpty()) {
          return chunks;
        }
      }
      LockSupport.parkNanos(RETRY_DELAY_NANOS);
    }
    throw new TermflowException(
        SqlState.SERIALIZATION_FAILURE,
        "no reachable worker has the checkpoint of materialized view \""
            + view.name()
            + "\"; its holders are "
            + range.holders()
            + "; repeat the backup when the view runs");
  }
}
