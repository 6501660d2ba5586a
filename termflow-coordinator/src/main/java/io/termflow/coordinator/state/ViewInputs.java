package io.termflow.coordinator.state;

import io.termflow.core.SqlState;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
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

  /** Returns the state that users see: a view with failing rows runs, but counts as suspended. */
  public static ViewState getReportedState(ClusterState state, ViewRecord view) {
    return state.getRetainedEpochs().findFailure(view.viewId()) == null
        ? view.state()
        : ViewState.SUSPENDED;
  }

  private static @Nullable String findOwnError(ClusterState state, ViewRecord view) {
    RowFailure failure = state.getRetainedEpochs().findFailure(view.viewId());
    String storedError = view.lastError();
    if (storedError != null) {
      // The error can precede the switch, at which the view and its inputs lost the suffix.
      return state.getCatalog().getView(view.viewId()).isReplacement()
          ? storedError
          : storedError.replace(Relation.REPLACEMENT_SUFFIX, "");
    }
    return failure == null
        ? null
        : failure.row().message()
            + ViewEpoch.ROW_PREFIX
            + RowFailure.createDescriber(state.getCatalog(), view.viewId())
                .describeRow(failure.row());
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
        .filter(input -> getReportedState(state, input) == ViewState.SUSPENDED)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the view could not start while an input was suspended, and now can. */
  public static boolean haveInputsResumed(ClusterState state, ViewRecord view) {
    return view.errorState() == SqlState.INPUT_SUSPENDED
        && findSuspendedInput(state, view.viewId()) == null
        && state.getSources().findStopError(listBaseTables(state, view.viewId())) == null;
  }

  /** See {@link InputRangeCheck}. */
  public static @Nullable String findRangeConflict(ClusterState state, ViewRecord view) {
    return InputRangeCheck.findConflict(state, view);
  }

  /**
   * Returns the SQLSTATE of a range conflict, or that which has suspended the view or an upstream
   * view.
   */
  public static @Nullable SqlState findErrorState(ClusterState state, ViewRecord view) {
    if (findRangeConflict(state, view) != null) {
      return SqlState.INPUT_RANGES_DIFFER;
    }
    ViewRecord suspended =
        getReportedState(state, view) == ViewState.SUSPENDED
            ? view
            : findSuspendedInput(state, view.viewId());
    if (suspended == null) {
      return null;
    }
    RowFailure failure = state.getRetainedEpochs().findFailure(suspended.viewId());
    return failure == null || suspended.errorState() != null
        ? suspended.errorState()
        : failure.row().sqlState();
  }

  /**
   * Returns the view's own error, or else that of an upstream view, preferably a suspended one, or
   * else that of a stopped table.
   */
  public static @Nullable String findError(ClusterState state, ViewRecord view) {
    String conflict = findRangeConflict(state, view);
    String ownError = conflict != null ? conflict : findOwnError(state, view);
    if (ownError != null) {
      return ownError;
    }
    return listUpstreamViews(state, view.viewId()).stream()
        .filter(input -> findOwnError(state, input) != null)
        .min(Comparator.comparing(input -> getReportedState(state, input) != ViewState.SUSPENDED))
        .map(input -> describeInputError(state, input))
        .orElse(findStoppedInputError(state, view.viewId()));
  }

  /** Returns why the connector of one of the view's base tables has stopped, or null. */
  public static @Nullable String findStoppedInputError(ClusterState state, long viewId) {
    if (!state.getCatalog().hasStoppedTable() && !state.getSources().hasStops()) {
      return null;
    }
    List<Relation.Table> tables = listBaseTables(state, viewId);
    for (Relation.Table table : tables) {
      if (table.findInputError() instanceof String error) {
        return error;
      }
    }
    return state.getSources().findStopError(tables);
  }

  public static String describeInputError(ClusterState state, ViewRecord input) {
    return ViewEpoch.INPUT_PREFIX
        + state.getCatalog().getView(input.viewId()).name()
        + "\" is "
        + getReportedState(state, input).name().toLowerCase(Locale.ROOT)
        + ": "
        + findOwnError(state, input);
  }
}
