package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.cut.EpochPlan;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.failure.FailureReport;
import io.termflow.protocol.message.StatusMessage.OpenBarrier;
import io.termflow.protocol.message.TaskMessage.Acknowledge;
import io.termflow.protocol.message.TaskMessage.Barrier;
import io.termflow.protocol.message.TaskMessage.FailureKind;
import io.termflow.protocol.message.TaskMessage.RunningTask;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Drives one term of one view: a state machine without I/O, clock or knowledge of other views.
 *
 * <pre>
 * ADOPTING --all members reported--&gt; RUNNING
 * ADOPTING, RUNNING --failure, stall or required reset--&gt; ENDED
 * </pre>
 *
 * <p>While ADOPTING it collects open barriers and acknowledgements but starts no epoch, because a
 * member that has not reported may hold a barrier of the previous leader. ENDED ignores every
 * event, and every phase ignores duplicates and the messages of other terms. The tasks whose
 * acknowledgements a commit needs are fixed by the term's placement. Epochs have their {@linkplain
 * CommittedEpoch#getTaskEpoch numbers for workers}.
 */
final class TermController {
  static final int MAX_OPEN_EPOCHS = 2;

  private static final Comparator<PartitionRange> PARTITION_ORDER =
      Comparator.comparingLong(PartitionRange::relationId)
          .thenComparingInt(PartitionRange::partition);

  enum Phase {
    ADOPTING,
    RUNNING,
    ENDED
  }

  /** Plans the term's epochs. */
  interface Planner {
    /**
     * Returns the epoch after {@code openEpoch} or the committed one, or null if it cannot start
     * yet. A {@link TermflowException} suspends the view.
     */
    @Nullable EpochPlan planEpoch(@Nullable EpochPlan openEpoch);
  }

  private record OpenEpoch(
      EpochPlan plan, long startMicros, Map<Integer, Acknowledge> acknowledgements) {}

  private final long viewId;
  private final long term;
  private final int taskCount;
  private final long progressTimeoutMillis;
  private final Planner planner;
  private final LongUnaryOperator clientEpochs;
  private final BitSet reportedTasks = new BitSet();
  private final NavigableMap<Long, OpenEpoch> openEpochs = new TreeMap<>();
  private Phase phase = Phase.ADOPTING;
  private long committedEpoch;
  private long proposedEpoch;
  private long latestTimeMicros;
  private long lastProgressMillis;
  private boolean hasTermCommitted;
  private boolean isEpochDue = true;

  /** {@code clientEpochs} converts an epoch to the number that clients see, for messages. */
  TermController(
      ViewRecord view,
      long progressTimeoutMillis,
      Planner planner,
      LongUnaryOperator clientEpochs) {
    this.clientEpochs = clientEpochs;
    this.planner = planner;
    this.progressTimeoutMillis = progressTimeoutMillis;
    viewId = view.viewId();
    term = view.term();
    taskCount = view.members().size();
    committedEpoch = view.getCommittedEpoch() - view.getIdleEpochCount();
    proposedEpoch = committedEpoch;
    CommittedEpoch committed = view.committed();
    if (committed != null) {
      latestTimeMicros = committed.timeMicros();
      hasTermCommitted = committed.term() == term;
    }
  }

  Phase getPhase() {
    return phase;
  }

  /** Returns whether the term has committed, and no epoch is open or due. */
  boolean isQuiescent() {
    return phase == Phase.RUNNING && hasTermCommitted && openEpochs.isEmpty() && !isEpochDue;
  }

  /** Later epochs have at least this time. */
  void advanceTime(long timeMicros) {
    latestTimeMicros = Math.max(latestTimeMicros, timeMicros);
  }

  boolean canOpenEpoch() {
    return phase == Phase.RUNNING && openEpochs.size() < MAX_OPEN_EPOCHS;
  }

  /**
   * Returns the oldest open epoch if it lacks an acknowledgement, 0 while ADOPTING, and otherwise
   * -1.
   */
  long getAwaitedEpoch() {
    if (phase == Phase.ADOPTING) {
      return 0;
    }
    return openEpochs.isEmpty() || proposedEpoch > committedEpoch ? -1 : committedEpoch + 1;
  }

  @Nullable OpenBarrier findOpenBarrier() {
    Map.Entry<Long, OpenEpoch> oldest = openEpochs.firstEntry();
    if (oldest == null) {
      return null;
    }
    OpenEpoch epoch = oldest.getValue();
    return new OpenBarrier(
        oldest.getKey(),
        epoch.startMicros(),
        IntStream.range(0, taskCount)
            .boxed()
            .filter(task -> !epoch.acknowledgements().containsKey(task))
            .toList());
  }

  /**
   * {@code activeMillis} measures deadlines; {@code wallMicros} dates the barriers of new epochs.
   */
  List<TermAction> handleEvent(TermEvent event, long activeMillis, long wallMicros) {
    List<TermAction> actions = new ArrayList<>();
    if (phase == Phase.ENDED) {
      return actions;
    }
    switch (event) {
      case TermEvent.MemberReported report -> adoptTask(report, activeMillis, actions);
      case TermEvent.EpochDue _ -> {
        isEpochDue = true;
        checkProgress(activeMillis, actions);
      }
      case TermEvent.TaskAcknowledged(Acknowledge acknowledgement) ->
          collectAcknowledgement(acknowledgement, activeMillis, actions);
      case TermEvent.TaskAdvanced(TaskId task) -> {
        if (isOwnTask(task)) {
          lastProgressMillis = activeMillis;
        }
      }
      case TermEvent.TaskStopped(TaskFailed failure) -> {
        if (isOwnTask(failure.task())) {
          endTerm(
              new TermAction.EndTerm(
                  "task " + failure.task().taskIndex() + " failed: " + failure.error(),
                  failure,
                  true),
              actions);
        }
      }
      case TermEvent.CommitDecided(boolean isAccepted) ->
          finishEpoch(isAccepted, activeMillis, actions);
      case TermEvent.ResetRequired(String cause) ->
          endTerm(new TermAction.EndTerm(cause, null, false), actions);
    }
    if (isEpochDue && canOpenEpoch()) {
      startEpoch(activeMillis, wallMicros, actions);
    }
    return actions;
  }

  private boolean isOwnTask(TaskId task) {
    return task.viewId() == viewId
        && task.term() == term
        && task.taskIndex() >= 0
        && task.taskIndex() < taskCount;
  }

  private void adoptTask(
      TermEvent.MemberReported report, long activeMillis, List<TermAction> actions) {
    RunningTask task = report.task();
    if (task == null) {
      if (hasTermCommitted || proposedEpoch > committedEpoch) {
        endWithFault("task " + report.taskIndex() + " is missing on its worker", actions);
        return;
      }
      actions.add(new TermAction.DeployTask(report.taskIndex()));
    } else if (!adoptBarriers(task.openBarriers(), actions)) {
      endWithFault(
          "task " + report.taskIndex() + " reported a barrier that contradicts another", actions);
      return;
    }
    reportedTasks.set(report.taskIndex());
    lastProgressMillis = activeMillis;
    if (phase == Phase.RUNNING) {
      openEpochs.keySet().forEach(epoch -> sendBarrier(epoch, report.taskIndex(), actions));
    } else if (reportedTasks.cardinality() == taskCount) {
      phase = Phase.RUNNING;
      openEpochs.keySet().forEach(epoch -> broadcastBarrier(epoch, actions));
    }
  }

  /**
   * Returns false if the barriers do not continue the known epochs with the same times and inputs.
   */
  private boolean adoptBarriers(List<Barrier> barriers, List<TermAction> actions) {
    for (Barrier barrier :
        barriers.stream().sorted(Comparator.comparingLong(Barrier::epoch)).toList()) {
      OpenEpoch known = openEpochs.get(barrier.epoch());
      if (known != null) {
        if (known.plan().timeMicros() != barrier.timeMicros()
            || !known.plan().input().hasSamePlan(barrier.input())) {
          return false;
        }
      } else if (barrier.epoch() > committedEpoch) {
        if (barrier.epoch() != getNextEpoch()) {
          return false;
        }
        // The previous leader may have failed before its pin was appended.
        openEpoch(EpochPlan.fromBarrier(barrier), barrier.timeMicros(), actions);
      }
    }
    return true;
  }

  private long getNextEpoch() {
    return committedEpoch + openEpochs.size() + 1;
  }

  private void startEpoch(long activeMillis, long wallMicros, List<TermAction> actions) {
    EpochPlan plan;
    try {
      plan =
          planner.planEpoch(openEpochs.isEmpty() ? null : openEpochs.lastEntry().getValue().plan());
    } catch (TermflowException error) {
      TaskFailed failure =
          new TaskFailed(
              new TaskId(viewId, term, 0),
              FailureKind.QUERY,
              error.getSqlState(),
              error.getMessage(),
              null);
      endTerm(new TermAction.EndTerm(error.getMessage(), failure, true), actions);
      return;
    }
    if (plan == null) {
      return;
    }
    isEpochDue = false;
    if (openEpochs.isEmpty()) {
      lastProgressMillis = activeMillis;
    }
    openEpoch(
        new EpochPlan(
            Math.max(latestTimeMicros, plan.timeMicros()), plan.freshMicros(), plan.input()),
        wallMicros,
        actions);
    broadcastBarrier(openEpochs.lastKey(), actions);
  }

  private void openEpoch(EpochPlan plan, long startMicros, List<TermAction> actions) {
    long epoch = getNextEpoch();
    openEpochs.put(epoch, new OpenEpoch(plan, startMicros, new TreeMap<>()));
    latestTimeMicros = Math.max(latestTimeMicros, plan.timeMicros());
    if (!plan.input().views().isEmpty()) {
      actions.add(
          new TermAction.ProposePin(
              new Change.PinEpochs(viewId, term, epoch, plan.listInputEpochs())));
    }
  }

  private void broadcastBarrier(long epoch, List<TermAction> actions) {
    for (int taskIndex = 0; taskIndex < taskCount; taskIndex++) {
      sendBarrier(epoch, taskIndex, actions);
    }
  }

  private void sendBarrier(long epoch, int taskIndex, List<TermAction> actions) {
    EpochPlan plan = requireNonNull(openEpochs.get(epoch)).plan();
    actions.add(
        new TermAction.SendBarrier(
            new Barrier(
                new TaskId(viewId, term, taskIndex),
                epoch,
                plan.timeMicros(),
                committedEpoch,
                plan.input())));
  }

  private void collectAcknowledgement(
      Acknowledge acknowledgement, long activeMillis, List<TermAction> actions) {
    OpenEpoch epoch = openEpochs.get(acknowledgement.epoch());
    if (!isOwnTask(acknowledgement.task()) || epoch == null) {
      return;
    }
    String deviation = findDeviation(acknowledgement, epoch.plan());
    if (deviation != null) {
      endWithFault(
          "task "
              + acknowledgement.task().taskIndex()
              + " acknowledged epoch "
              + clientEpochs.applyAsLong(acknowledgement.epoch())
              + " with "
              + deviation,
          actions);
      return;
    }
    if (epoch.acknowledgements().putIfAbsent(acknowledgement.task().taskIndex(), acknowledgement)
        != null) {
      return;
    }
    lastProgressMillis = activeMillis;
    isEpochDue |= acknowledgement.hasBacklog() && acknowledgement.epoch() == openEpochs.lastKey();
    for (OpenEpoch next;
        (next = openEpochs.get(proposedEpoch + 1)) != null
            && next.acknowledgements().size() == taskCount; ) {
      actions.add(createCommit(++proposedEpoch, next));
    }
  }

  /** Describes how {@code acknowledgement} differs from what {@code plan} requires, if it does. */
  private static @Nullable String findDeviation(Acknowledge acknowledgement, EpochPlan plan) {
    if (acknowledgement.timeMicros() != plan.timeMicros()) {
      return "another time";
    }
    for (PartitionRange range : acknowledgement.offsets()) {
      PartitionRange required =
          PartitionRange.findRange(
              plan.input().requiredOffsets(), range.relationId(), range.partition());
      if (required != null && required.endOffset() != range.endOffset()) {
        return "offset %d instead of %d in partition %d of relation %d"
            .formatted(
                range.endOffset(), required.endOffset(), range.partition(), range.relationId());
      }
    }
    return null;
  }

  private TermAction createCommit(long epoch, OpenEpoch open) {
    List<Acknowledge> acknowledgements = List.copyOf(open.acknowledgements().values());
    Set<PartitionRange> offsets = new TreeSet<>(PARTITION_ORDER);
    List<Checkpoint> checkpoints = new ArrayList<>();
    for (Acknowledge acknowledgement : acknowledgements) {
      offsets.addAll(acknowledgement.offsets());
      checkpoints.add(acknowledgement.checkpoint());
    }
    // This adds only the partitions that no task reads.
    offsets.addAll(open.plan().input().requiredOffsets());
    FailureReport failures =
        FailureReport.mergeReports(acknowledgements.stream().map(Acknowledge::failures).toList());
    return new TermAction.ProposeCommit(
        new Change.CommitEpoch(
            viewId,
            term,
            epoch,
            open.plan().timeMicros(),
            List.copyOf(offsets),
            checkpoints,
            failures.rowCount() == 0 ? null : failures.rows().getFirst(),
            0),
        acknowledgements,
        failures,
        open.startMicros(),
        open.plan());
  }

  private void finishEpoch(boolean isAccepted, long activeMillis, List<TermAction> actions) {
    if (proposedEpoch == committedEpoch) {
      return;
    }
    if (!isAccepted) {
      endWithFault(
          "epoch "
              + clientEpochs.applyAsLong(committedEpoch + 1)
              + " does not continue the committed offsets",
          actions);
      return;
    }
    openEpochs.remove(++committedEpoch);
    hasTermCommitted = true;
    lastProgressMillis = activeMillis;
  }

  /**
   * A commit in flight is the coordinator's own delay, and the failure detector covers ADOPTING.
   */
  private void checkProgress(long activeMillis, List<TermAction> actions) {
    if (phase == Phase.RUNNING
        && !openEpochs.isEmpty()
        && proposedEpoch == committedEpoch
        && activeMillis - lastProgressMillis > progressTimeoutMillis) {
      endWithFault(
          "epoch "
              + clientEpochs.applyAsLong(committedEpoch + 1)
              + " made no progress for "
              + progressTimeoutMillis
              + " ms",
          actions);
    }
  }

  private void endWithFault(String cause, List<TermAction> actions) {
    endTerm(new TermAction.EndTerm(cause, null, true), actions);
  }

  private void endTerm(TermAction.EndTerm action, List<TermAction> actions) {
    phase = Phase.ENDED;
    actions.add(action);
  }
}
