package io.termflow.coordinator.state;

import io.termflow.protocol.model.ChangeProgress;
import io.termflow.protocol.model.EpochCursor;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of the task that records a change log and delivers it to its sink.
 *
 * @param term rises with each assignment
 * @param owner a frontend; null while the task waits for one
 * @param start the epoch after which the log has all changes
 * @param resumedOffset where the sink stood at its latest RESUME, or -1
 */
public record ChangeTask(
    long logId,
    long term,
    @Nullable Member owner,
    EpochCursor start,
    ChangeProgress progress,
    long resumedOffset) {
  ChangeTask withProgress(ChangeProgress newProgress) {
    return new ChangeTask(logId, term, owner, start, newProgress, resumedOffset);
  }

  ChangeTask assignTo(Member frontend) {
    return new ChangeTask(logId, term + 1, frontend, start, progress, resumedOffset);
  }

  /** The new term keeps a late report of the stop from taking effect again. */
  ChangeTask resumeDelivery() {
    return new ChangeTask(
        logId,
        term + 1,
        owner,
        start,
        progress.withDeliveryError(null),
        progress.deliveredOffset());
  }

  /** After a lost epoch, the changes for subscribers begin again. */
  ChangeTask restartAt(EpochCursor newStart) {
    return new ChangeTask(
        logId, term + 1, owner, newStart, ChangeProgress.createInitial(newStart), resumedOffset);
  }
}
