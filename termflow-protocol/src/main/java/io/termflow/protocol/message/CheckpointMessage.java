package io.termflow.protocol.message;

import io.termflow.dataflow.state.StateDelta;
import io.termflow.protocol.message.ChangeMessage.ChunkSpan;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Requests to a holder of checkpoint chunks. A chunk is named by its writer and sequence number.
 */
public sealed interface CheckpointMessage extends Message {
  /** Completes when the consecutive {@code chunks} are synced. */
  record StoreChunks(TaskMessage.TaskId writer, long firstSequence, List<StateDelta.Chunk> chunks)
      implements CheckpointMessage, Request<Done> {}

  /** Reads a few MiB of consecutive chunks, up to the first one that the holder lacks. */
  record FetchChunks(
      TaskMessage.TaskId writer, long firstSequence, long endSequence, Selection selection)
      implements CheckpointMessage, Request<FetchedChunks> {}

  /**
   * From the coordinator. Completes when the worker has synced {@code range}, from any of {@code
   * sources}.
   */
  record CopyChunks(
      TaskMessage.TaskId writer, Checkpoint.ChunkRange range, List<WorkerEndpoint> sources)
      implements CheckpointMessage, Request<Done> {}

  /** From the coordinator: lists the intact chunks of one view, or of all if it is null. */
  record ListChunks(@Nullable Long viewId) implements CheckpointMessage, Request<StoredChunks> {}

  record StoredChunks(Map<Long, List<ChunkSpan>> spansByViewId) implements CheckpointMessage {
    public List<ChunkSpan> listSpans(long viewId) {
      return spansByViewId.getOrDefault(viewId, List.of());
    }
  }

  /** Which of the chunks that the holder has are returned. */
  enum Selection {
    ALL,
    RESULT,
    NONE
  }

  /** The holder has every chunk from the requested one up to {@code nextSequence}. */
  record FetchedChunks(long nextSequence, List<StateDelta.Chunk> chunks)
      implements CheckpointMessage {}
}
