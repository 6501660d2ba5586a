package io.termflow.coordinator.view;

import io.termflow.coordinator.cut.EpochPlan;
import io.termflow.coordinator.state.Change;
import io.termflow.dataflow.failure.FailureReport;
import io.termflow.protocol.message.TaskMessage.Acknowledge;
import io.termflow.protocol.message.TaskMessage.Barrier;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.model.PartitionRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An output of a {@link TermController}. */
sealed interface TermAction {
  record DeployTask(int taskIndex) implements TermAction {}

  record SendBarrier(Barrier barrier) implements TermAction {}

  /** Precedes the commit of an epoch that reads other views. */
  record ProposePin(Change.PinEpochs pin) implements TermAction {}

  /**
   * Every task has acknowledged the epoch.
   *
   * @param startMicros the wall time at which its barrier was sent
   */
  record ProposeCommit(
      Change.CommitEpoch commit,
      List<Acknowledge> acknowledgements,
      FailureReport failures,
      long startMicros,
      EpochPlan plan)
      implements TermAction {
    boolean hasBacklog() {
      return acknowledgements.stream().anyMatch(Acknowledge::hasBacklog);
    }

    List<PartitionRange> listUnreadRanges() {
      return acknowledgements.stream().flatMap(task -> task.unreadRanges().stream()).toList();
    }

    /** Returns the time that the epoch's deltas take at the view's share of congested disks. */
    long sumDiskIntervalMillis() {
      return acknowledgements.stream().mapToLong(Acknowledge::diskIntervalMillis).sum();
    }
  }

  /**
   * The last action of a term.
   *
   * @param failure the report that ended it, if any
   * @param mayRepeat whether the next term can end for the same reason, so that it needs a backoff
   */
  record EndTerm(String cause, @Nullable TaskFailed failure, boolean mayRepeat)
      implements TermAction {}
}
