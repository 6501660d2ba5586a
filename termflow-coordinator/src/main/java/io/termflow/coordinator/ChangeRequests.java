package io.termflow.coordinator;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.Proposer;
import io.termflow.coordinator.state.RetainedEpochs;
import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.coordinator.state.ViewInputs;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.ChangeMessage.AwaitNextEpoch;
import io.termflow.protocol.message.ChangeMessage.EpochSteps;
import io.termflow.protocol.message.ChangeMessage.GetInputSteps;
import io.termflow.protocol.message.ChangeMessage.RenewEpochs;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EpochStep;
import io.termflow.protocol.model.Predecessor;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Answers the readers of committed changes: dependent views and subscribers. */
final class ChangeRequests {

  /** A subscriber that is further behind is lagging: its epochs are either merged or renewed. */
  static final int MAX_SEPARATE_EPOCH_COUNT = 64;

  private static final long RENEWAL_INTERVAL_MILLIS = 20_000;

  private static final EpochSteps NO_STEPS = new EpochSteps(List.of(), List.of());

  private final EventLoop loop;
  private final ClusterState state;
  private final RetainedEpochs retained;
  private final Proposer proposer;
  private final ViewTimeCheck timeCheck;

  /** By view id, the futures that its next commit, suspension or drop completes. */
  private final Map<Long, CompletableFuture<Boolean>> viewChanges = new HashMap<>();

  /**
   * By view id, the oldest epoch that was renewed for a lagging subscriber in the last interval.
   */
  private final Map<Long, Long> renewedEpochs = new HashMap<>();

  ChangeRequests(EventLoop loop, ClusterState state, Proposer proposer, ViewTimeCheck timeCheck) {
    this.timeCheck = timeCheck;
    this.loop = loop;
    this.state = state;
    this.proposer = proposer;
    retained = state.getRetainedEpochs();
  }

  CompletableFuture<EpochSteps> awaitNextEpoch(AwaitNextEpoch request) {
    CompletableFuture<?> ready =
        retained.hasSubscriber(request.viewId())
            ? proposer.confirmLeadership()
            : proposeChange(new Change.RetainHistory(request.viewId()));
    return ready.thenCompose(
        _ -> {
          EpochSteps steps = getNextStep(request);
          return steps.steps().isEmpty()
              ? awaitViewChange(request.viewId())
                  .thenApply(hasChanged -> hasChanged ? getNextStep(request) : NO_STEPS)
              : CompletableFuture.completedFuture(steps);
        });
  }

  CompletableFuture<Message> renewEpochs(RenewEpochs request) {
    return proposeChange(new Change.RenewHistory(request.viewId(), request.epochs()))
        .thenApply(_ -> Message.DONE);
  }

  void handleViewChange(long viewId) {
    CompletableFuture<Boolean> change = viewChanges.remove(viewId);
    if (change != null) {
      change.complete(true);
    }
  }

  private CompletableFuture<?> proposeChange(Change change) {
    CompletableFuture<ClusterState.Outcome> applied = new CompletableFuture<>();
    proposer.proposeChange(change, applied::complete);
    return applied;
  }

  /** The result is false after a timeout. */
  CompletableFuture<Boolean> awaitViewChange(long viewId) {
    return viewChanges.computeIfAbsent(
        viewId,
        _ -> {
          CompletableFuture<Boolean> change = new CompletableFuture<>();
          loop.schedule(
              CoordinatorTiming.LONG_POLL_TIMEOUT.getMillis(),
              () -> {
                viewChanges.remove(viewId, change);
                change.complete(false);
              });
          return change;
        });
  }

  EpochSteps getInputSteps(GetInputSteps request) {
    ViewRecord view = state.findView(request.viewId());
    if (view == null || view.term() != request.term()) {
      return NO_STEPS;
    }
    List<PinnedEpoch> targets = retained.findInputs(view, request.epoch());
    List<PinnedEpoch> sources = retained.findInputs(view, request.epoch() - 1);

    if (targets == null || (sources == null && request.epoch() > 1)) {
      return NO_STEPS;
    }
    List<EpochStep> steps = new ArrayList<>();
    for (int index = 0; index < targets.size(); index++) {
      PinnedEpoch target = targets.get(index);
      PinnedEpoch source = sources == null ? null : sources.get(index);

      steps.add(
          new EpochStep(
              target.viewId(),
              getName(target.viewId()),
              source == null ? null : source.epoch(),
              target.epoch()));
    }
    return createResponse(steps);
  }

  private void checkNotSuspended(ViewRecord view) {
    if (ViewInputs.getReportedState(state, view) == ViewState.SUSPENDED) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "materialized view \""
              + getName(view.viewId())
              + "\" is suspended at epoch "
              + state.getClientEpoch(view.viewId(), retained.getServedEpoch(view))
              + ": "
              + ViewInputs.findError(state, view));
    }
  }

  /** Fails if the view's epochs can have wrong rows. */
  void checkReadable(ViewRecord view) {
    String conflict = ViewInputs.findRangeConflict(state, view);
    if (conflict != null) {
      throw new TermflowException(
          SqlState.INPUT_RANGES_DIFFER,
          "materialized view \"" + getName(view.viewId()) + "\" cannot be read: " + conflict);
    }
    timeCheck.checkView(view.viewId());
  }

  private EpochSteps getNextStep(AwaitNextEpoch request) {
    ViewRecord view = state.findView(request.viewId());
    if (view == null) {
      throw new TermflowException(
          SqlState.UNDEFINED_TABLE, "the subscribed materialized view was dropped");
    }
    String name = getName(view.viewId());
    checkReadable(view);
    long fromEpoch = request.fromEpoch();
    long servedEpoch = retained.getServedEpoch(view);
    long lag = servedEpoch - fromEpoch;
    if (lag < 0) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "epoch "
              + state.getClientEpoch(view.viewId(), fromEpoch)
              + " of materialized view \""
              + name
              + "\" is not committed; its latest epoch is "
              + state.getClientEpoch(view.viewId(), servedEpoch));
    }
    if (lag == 0 || isBehindPredecessor(view)) {
      checkNotSuspended(view);
      return NO_STEPS;
    }
    CommittedEpoch from = retained.findEpoch(view, fromEpoch);
    if (from == null && fromEpoch > 0) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "epoch "
              + state.getClientEpoch(view.viewId(), fromEpoch)
              + " of materialized view \""
              + name
              + "\" is no longer retained; the oldest retained epoch is "
              + state.getClientEpoch(view.viewId(), retained.getOldestEpoch(view))
              + ", and the retention is "
              + RetainedEpochs.HISTORY_SECONDS
              + " seconds; subscribe without FROM EPOCH to receive a new snapshot");
    }
    long toEpoch =
        from == null || (request.mergesEpochs() && lag > MAX_SEPARATE_EPOCH_COUNT)
            ? servedEpoch
            : retained.getNextEpoch(view, fromEpoch);
    if (from != null && !request.mergesEpochs()) {
      checkNoEpochIsMissing(view, fromEpoch, toEpoch);
      if (lag > MAX_SEPARATE_EPOCH_COUNT) {
        renewLaggingEpoch(view.viewId(), fromEpoch);
      }
    }
    return createResponse(
        List.of(
            new EpochStep(
                view.viewId(), name, from, requireNonNull(retained.findEpoch(view, toEpoch)))));
  }

  /** Numbers can also be absent because their epochs had failing rows, and were never served. */
  private void checkNoEpochIsMissing(ViewRecord view, long fromEpoch, long toEpoch) {
    if (toEpoch > fromEpoch + 1
        && retained.getHistory(view.viewId()).getLastRemovedEpoch() > fromEpoch) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the epochs of materialized view \""
              + getName(view.viewId())
              + "\" that follow epoch "
              + state.getClientEpoch(view.viewId(), fromEpoch)
              + " are no longer all retained; resume WITH (merge_epochs = true) to receive their net changes, or subscribe without FROM EPOCH to receive a new snapshot");
    }
  }

  /** Keeps the epochs from {@code epoch} on from expiring while a subscriber catches up. */
  private void renewLaggingEpoch(long viewId, long epoch) {
    if (epoch < renewedEpochs.getOrDefault(viewId, Long.MAX_VALUE)) {
      renewedEpochs.put(viewId, epoch);
      loop.schedule(RENEWAL_INTERVAL_MILLIS, () -> renewedEpochs.remove(viewId, epoch));
      var _ = proposeChange(new Change.RenewHistory(viewId, List.of(epoch)));
    }
  }

  /** Returns whether a reader of the served epoch would see its time or an offset decrease. */
  private boolean isBehindPredecessor(ViewRecord view) {
    Predecessor predecessor = state.getCatalog().getView(view.viewId()).predecessor();
    PinnedEpoch served = retained.findServedEpoch(view);
    return predecessor != null && served != null && predecessor.isAheadOf(served.epoch());
  }

  private EpochSteps createResponse(List<EpochStep> steps) {
    return new EpochSteps(steps, ViewInputs.listLiveWorkers(state, steps));
  }

  private String getName(long viewId) {
    return state.getCatalog().getView(viewId).name();
  }
}
