package io.termflow.coordinator.cut;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.coordinator.state.ViewInputs;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EpochInput;
import io.termflow.protocol.model.EpochStep;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the epochs of one view that reads other views. An epoch contains input epochs whose cuts
 * match, takes their time, and reads the tables that it shares with them up to the same offsets.
 * While there are no newer such epochs, it repeats the previous one.
 */
final class DependentPlanner {
  /** What an epoch of the view contains. */
  private record Position(List<PinnedEpoch> inputs, Cut cut) {}

  private final ClusterState state;
  private final SourceCommitPlanner sourceCommits;
  private final long viewId;
  private final InputCandidates candidates;
  private List<Candidate> chosenEpochs = List.of();
  private long freshMicros;

  DependentPlanner(
      ClusterState state, SourceCommitPlanner sourceCommits, long viewId, long freshMicros) {
    this.state = state;
    this.sourceCommits = sourceCommits;
    this.viewId = viewId;
    this.freshMicros = freshMicros;
    candidates =
        new InputCandidates(state.listInputViews(viewId).stream().map(ViewRecord::viewId).toList());
  }

  InputCandidates getCandidates() {
    return candidates;
  }

  /** Forgets the uncommitted epochs of the previous term. */
  void startTerm(long committedFreshMicros) {
    freshMicros = committedFreshMicros;
  }

  /** Returns whether the next epoch would contain a newer epoch of an input. */
  boolean hasNewInput(@Nullable Cut targetCut) {
    return findInputEpochs(targetCut, chosenEpochs) != null;
  }

  /**
   * Returns null if the view has to wait for its inputs.
   *
   * @param targetCut no input epoch may exceed it
   * @param nextCut limits the tables that no input view reads
   */
  @Nullable EpochPlan planEpoch(
      CutPlanner.Request request,
      boolean hasBacklog,
      @Nullable Cut targetCut,
      @Nullable Cut nextCut) {
    Position previous = findPosition(request.openEpoch());
    boolean isEmpty = previous == null || request.isRebuilding();
    List<Candidate> epochs = findInputEpochs(targetCut, List.of());
    Position next = epochs == null ? null : combineEpochs(epochs);
    if (epochs != null && next != null && (previous == null || isSuccessor(previous, next))) {
      chosenEpochs = epochs;
      next.inputs().forEach(candidates::discardEpochsBefore);
    } else if (previous == null) {
      checkInputsNotSuspended();
      sourceCommits.checkTablesNotStopped(viewId);
      return null;
    } else if (isEmpty
        && !previous.inputs().stream().allMatch(pin -> Candidate.isReadable(state, pin))) {
      return null;
    } else {
      next = previous;
    }
    Cut cut = next.cut();
    List<PinnedEpoch> sources = isEmpty ? null : requireNonNull(previous).inputs();
    boolean isUnchanged =
        previous != null
            && !hasBacklog
            && !cut.exceedsCut(previous.cut())
            && cut.freshMicros() <= freshMicros
            && (targetCut == null || !cut.matchesCut(targetCut));
    if (isUnchanged || cut.freshMicros() == EpochPlan.UNCHANGED) {
      // The limit 0 keeps each table at its current offset.
      return createPlan(
          sources, next, EpochPlan.UNCHANGED, state.getCatalog().listZeroOffsets(viewId));
    }
    freshMicros = Math.max(freshMicros, cut.freshMicros());
    return nextCut == null
        ? createPlan(sources, next, freshMicros, List.of())
        : createPlan(
            sources, next, Math.min(freshMicros, nextCut.freshMicros()), nextCut.listOffsets());
  }

  private @Nullable List<Candidate> findInputEpochs(
      @Nullable Cut targetCut, List<Candidate> oldestEpochs) {
    return candidates.findMatchingEpochs(
        candidate ->
            (targetCut == null || !candidate.cut().exceedsCut(targetCut))
                && Candidate.isReadable(state, candidate.pin())
                && sourceCommits.canFollowCut(viewId, candidate.cut()),
        oldestEpochs);
  }

  private static Position combineEpochs(List<Candidate> epochs) {
    return new Position(
        epochs.stream().map(Candidate::pin).toList(),
        Cut.create(
            epochs.getFirst().cut().timeMicros(),
            epochs.stream().mapToLong(epoch -> epoch.cut().freshMicros()).min().orElseThrow(),
            epochs.stream().flatMap(epoch -> epoch.cut().ranges().values().stream())));
  }

  /** Returns the position of the last open epoch, or else of the committed one. */
  private @Nullable Position findPosition(@Nullable EpochPlan openEpoch) {
    if (openEpoch != null) {
      return new Position(
          openEpoch.listInputEpochs(),
          Cut.create(
              openEpoch.timeMicros(),
              EpochPlan.UNCHANGED,
              openEpoch.input().requiredOffsets().stream()));
    }
    ViewRecord view = requireNonNull(state.findView(viewId));
    CommittedEpoch committed = view.committed();
    return committed == null
        ? null
        : new Position(
            requireNonNull(state.getRetainedEpochs().findInputs(view, committed.epoch())),
            Cut.fromEpoch(state, committed, EpochPlan.UNCHANGED));
  }

  /** An epoch that release 1c89524 committed can be ahead of its inputs, in time or in a table. */
  private static boolean isSuccessor(Position previous, Position next) {
    return !previous.cut().exceedsCut(next.cut())
        && IntStream.range(0, next.inputs().size())
            .allMatch(
                index ->
                    next.inputs().get(index).epoch().epoch()
                        >= previous.inputs().get(index).epoch().epoch());
  }

  private void checkInputsNotSuspended() {
    ViewRecord suspended = ViewInputs.findSuspendedInput(state, viewId);
    if (suspended != null) {
      throw new TermflowException(
          SqlState.INPUT_SUSPENDED,
          "it starts once its input views have a common prefix and time, but "
              + ViewInputs.describeInputError(state, suspended));
    }
  }

  /** Without {@code sources}, the epoch reads the whole result of each input. */
  private EpochPlan createPlan(
      @Nullable List<PinnedEpoch> sources,
      Position next,
      long planFreshMicros,
      List<PartitionRange> maxOffsets) {
    List<EpochInput.ViewInput> inputs = new ArrayList<>();
    for (int index = 0; index < next.inputs().size(); index++) {
      PinnedEpoch target = next.inputs().get(index);
      EpochStep step =
          new EpochStep(
              target.viewId(),
              state.getCatalog().getView(target.viewId()).name(),
              sources == null ? null : sources.get(index).epoch(),
              target.epoch());
      inputs.add(new EpochInput.ViewInput(step, target.holderIndex()));
    }
    List<WorkerEndpoint> workers =
        ViewInputs.listLiveWorkers(state, inputs.stream().map(EpochInput.ViewInput::step).toList());
    return new EpochPlan(
        next.cut().timeMicros(),
        planFreshMicros,
        new EpochInput(maxOffsets, next.cut().listOffsets(), inputs, workers, Map.of()));
  }
}
