package io.termflow.protocol.message;

import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.EpochStep;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.List;

/** Requests to the coordinator leader from the readers of a view's committed changes. */
public sealed interface ChangeMessage extends Message {
  /**
   * Returns a step for each view that {@code viewId} reads: from what its previous epoch contains
   * to what {@code epoch} contains. A task asks after a failed read, to learn the live workers; a
   * lost checkpoint is an error.
   */
  record GetInputSteps(long viewId, long term, long epoch)
      implements ChangeMessage, Request<EpochSteps> {}

  /**
   * Returns the step of a subscriber that has received {@code fromEpoch}, or 0 for a snapshot.
   * Waits up to 2 seconds for a later epoch.
   *
   * @param mergesEpochs whether the step may span several epochs
   */
  record AwaitNextEpoch(long viewId, long fromEpoch, boolean mergesEpochs)
      implements ChangeMessage, Request<EpochSteps> {
    public AwaitNextEpoch(long viewId, long fromEpoch) {
      this(viewId, fromEpoch, false);
    }
  }

  /** Restarts the retention of {@code epochs}, which a subscriber is still reading. */
  record RenewEpochs(long viewId, List<Long> epochs) implements ChangeMessage, Request<Done> {}

  /**
   * Without {@code steps}, the request should be repeated.
   *
   * @param workers those of the steps' owners and holders that are alive
   */
  record EpochSteps(List<EpochStep> steps, List<WorkerEndpoint> workers) implements ChangeMessage {}

  /**
   * Returns the live workers that hold chunks of {@code checkpoint} or of the view's other retained
   * epochs. For a view that no longer exists, these are all live workers.
   */
  record GetHolders(long viewId, Checkpoint checkpoint)
      implements ChangeMessage, Request<Holders> {}

  record Holders(List<WorkerEndpoint> workers) implements ChangeMessage {}

  /** From a holder of chunks of the views {@code viewIds}, every few seconds. */
  record GetNeededChunks(List<Long> viewIds) implements ChangeMessage, Request<NeededChunks> {}

  /** Dropped views are absent. */
  record NeededChunks(List<ViewChunks> views) implements ChangeMessage {}

  /**
   * @param term the current term, which can commit further chunks
   * @param spans the chunks of the latest epoch, of pinned epochs and of the history; disjoint, and
   *     ascending for each writer
   */
  record ViewChunks(long viewId, long term, List<ChunkSpan> spans) {}

  /** The chunks {@code [firstSequence, endSequence)} that a task wrote in {@code term}. */
  record ChunkSpan(long term, int taskIndex, long firstSequence, long endSequence) {}
}
