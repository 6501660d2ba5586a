package io.termflow.coordinator.state;

import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.core.SqlState;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EpochStep;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Queries about what a view reads, directly or through other views. */
public final class ViewInputs {
  private ViewInputs() {}

  /** Returns the direct and indirect input views; each precedes its dependents. */
  public static List<ViewRecord> listUpstreamViews(ClusterState state, long viewId) {
    Map<Long, ViewRecord> upstream = new TreeMap<>();
    for (var pending = new ArrayDeque<>(state.listInputViews(viewId)); !pending.isEmpty(); ) {
      ViewRecord view = pending.remove();
      if (upstream.put(view.viewId(), view) == null) {
        pending.addAll(state.listInputViews(view.viewId()));
      }
    }
    return List.copyOf(upstream.values());
  }

  /** Returns the tables that the view and its upstream views read. */
  public static List<Relation.Table> listBaseTables(ClusterState state, long viewId) {
    return Stream.concat(
            listUpstreamViews(state, viewId).stream().map(ViewRecord::viewId), Stream.of(viewId))
        .flatMap(id -> state.getCatalog().listInputTables(id).stream())
        .distinct()
        .toList();
  }

  /** Returns the epoch that the view's readers and dependents receive, if it has one. */
  public static @Nullable PinnedEpoch findServedEpoch(ViewRecord view) {
    CommittedEpoch epoch = view.committed();
    return epoch == null ? null : new PinnedEpoch(view.viewId(), epoch, view.holderIndex());
  }

  /** Returns those of the steps' owners and holders that are alive. */
  public static List<WorkerEndpoint> listLiveWorkers(ClusterState state, List<EpochStep> steps) {
    Map<String, WorkerEndpoint> workers = new LinkedHashMap<>();
    for (EpochStep step : steps) {
      state.getNodes().collectLiveEndpoints(step.to(), workers);
      if (step.from() != null) {
        state.getNodes().collectLiveEndpoints(step.from(), workers);
      }
    }
    return List.copyOf(workers.values());
  }

  public static @Nullable ViewRecord findSuspendedInput(ClusterState state, long viewId) {
    return listUpstreamViews(state, viewId).stream()
        .filter(input -> input.state() == ViewState.SUSPENDED)
        .findFirst()
        .orElse(null);
  }

  /** Returns the SQLSTATE that has suspended the view or one of its upstream views. */
  public static @Nullable SqlState findErrorState(ClusterState state, ViewRecord view) {
    ViewRecord suspended =
        view.state() == ViewState.SUSPENDED ? view : findSuspendedInput(state, view.viewId());
    return suspended == null ? null : suspended.errorState();
  }

  /** Returns the view's own error, or else that of an upstream view, preferably a suspended one. */
  public static @Nullable String findError(ClusterState state, ViewRecord view) {
    if (view.lastError() != null) {
      return view.lastError();
    }
    return listUpstreamViews(state, view.viewId()).stream()
        .filter(input -> input.lastError() != null)
        .min(Comparator.comparing(input -> input.state() != ViewState.SUSPENDED))
        .map(input -> describeInputError(state, input))
        .orElse(null);
  }

  public static String describeInputError(ClusterState state, ViewRecord input) {
    return "input view \""
        + state.getCatalog().getView(input.viewId()).name()
        + "\" is "
        + input.state().name().toLowerCase(Locale.ROOT)
        + ": "
        + input.lastError();
  }
}
