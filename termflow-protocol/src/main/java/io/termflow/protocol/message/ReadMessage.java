package io.termflow.protocol.message;

import io.termflow.core.batch.Batch;
import io.termflow.core.schema.Since;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.result.RowSlice;
import io.termflow.protocol.model.Checkpoint;
import java.util.List;

/** Requests from a frontend or a dependent view to a worker. */
public sealed interface ReadMessage extends Message {
  /**
   * Reads one task's rows at a committed epoch. The owner answers from memory, and any worker from
   * the checkpoint, for at least 30 seconds after a later epoch has committed. The error is {@code
   * SERIALIZATION_FAILURE} if this worker cannot obtain the epoch; another holder may.
   */
  record ReadResult(
      long viewId,
      long term,
      long epoch,
      int taskIndex,
      Checkpoint checkpoint,
      ScanSpec scan,
      RowSlice slice)
      implements ReadMessage, Request<ResultPage> {}

  /**
   * Reads the rows of {@code to} minus those of {@code from}, which differs only in its epoch. The
   * error is {@code SERIALIZATION_FAILURE} unless one task has both epochs in memory.
   */
  record ReadChanges(ReadResult from, ReadResult to) implements ReadMessage, Request<ResultPage> {}

  /**
   * Like {@code changes}, for a reader of every epoch. Any worker answers it, if necessary from the
   * chunks between both checkpoints, and keeps the result for the next request.
   */
  @Since(2)
  record ReplayChanges(ReadChanges changes, long fromTimeMicros, long toTimeMicros)
      implements ReadMessage, Request<ResultPage> {}

  /**
   * Like {@code read}, but if the task's rows have at most {@code maxValueCount} values of 8 bytes,
   * returns all of them with all columns, so that the reader can cache them.
   */
  record ReadResultOrWhole(ReadResult read, int maxValueCount)
      implements ReadMessage, Request<ResultPage> {}

  /** Continues a read on the same connection. An unused cursor is closed after 60 seconds. */
  record ReadNextPage(long cursorId) implements ReadMessage, Request<ResultPage> {}

  /** One-way; abandons a read. */
  record CloseCursor(long cursorId) implements ReadMessage {}

  /**
   * Only changes have negative weights.
   *
   * @param cursorId 0 on the last page
   * @param isWhole on the first page of a {@link ReadResultOrWhole}, whether its scan was ignored
   */
  record ResultPage(List<Batch> batches, long cursorId, boolean isWhole) implements ReadMessage {
    public ResultPage(List<Batch> batches, long cursorId) {
      this(batches, cursorId, false);
    }
  }

  /** Makes the worker's task and standbys of a view keep the ordered index on {@code keys}. */
  record RequestIndex(long viewId, List<SortKey> keys)
      implements ReadMessage, Request<IndexStatus> {}

  /** {@code isBuilding} is false if the worker has no state of the view. */
  record IndexStatus(boolean isBuilding) implements ReadMessage {}

  record GetRefusals() implements ReadMessage, Request<Refusals> {}

  record Refusals(List<RefusalCount> counts) implements ReadMessage {}

  enum RefusalReason {
    STALE_TERM,
    TERM_NOT_READY
  }

  record RefusalCount(long viewId, RefusalReason reason, long count) {}
}
