package io.termflow.coordinator;

import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.coordinator.state.ViewInputs;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.expression.TimeDependence;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.CatalogMessage.ViewsAhead;
import io.termflow.protocol.model.CommittedEpoch;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the views that have followed clocks which were ahead. An epoch's time never decreases, and
 * the windows have expired their rows, so only a replacement can return to the right time.
 */
final class ViewTimeCheck {
  private final ClusterState state;
  private final ClockQuorum clocks;

  ViewTimeCheck(ClusterState state, ClockQuorum clocks) {
    this.state = state;
    this.clocks = clocks;
  }

  /** Until the hosts agree, a replacement would get the same time. */
  ViewsAhead listViewsAhead() {
    long maxMicros = clocks.isAgreed() ? clocks.getMaxEpochMicros() : Long.MAX_VALUE;
    return new ViewsAhead(
        state.getViews().stream()
            .filter(view -> isAfter(view.committed(), maxMicros))
            .map(ViewRecord::viewId)
            .toList());
  }

  /** Gives each view for which {@link #findError} finds one that error. */
  Epochs addErrors(Epochs epochs) {
    long maxMicros = clocks.getMaxEpochMicros();
    for (ViewEpoch view : epochs.views()) {
      if (isAfter(view.committed(), maxMicros)) {
        List<ViewEpoch> views = epochs.views().stream().map(this::addError).toList();
        return new Epochs(epochs.catalogVersion(), views, epochs.workers());
      }
    }
    return epochs;
  }

  private ViewEpoch addError(ViewEpoch view) {
    String error = findError(view.viewId());
    return error == null
        ? view
        : new ViewEpoch(
            view.viewId(),
            view.state(),
            view.term(),
            error,
            SqlState.VIEW_TIME_AHEAD,
            view.committed(),
            view.isLost(),
            view.hasStoppedInput(),
            view.furtherRanges());
  }

  /** Throws the error of {@link #findError}. */
  void checkView(long viewId) {
    if (findError(viewId) instanceof String error) {
      throw new TermflowException(
          SqlState.VIEW_TIME_AHEAD,
          "materialized view \""
              + state.getCatalog().getView(viewId).name()
              + "\" cannot be read: "
              + error);
    }
  }

  /** Returns null unless the view is ahead, and its rows depend on its time. */
  @Nullable String findError(long viewId) {
    ViewRecord view = state.findView(viewId);
    CommittedEpoch served =
        view != null && state.getRetainedEpochs().findServedEpoch(view) instanceof PinnedEpoch pin
            ? pin.epoch()
            : null;
    if (served == null || !isAfter(served, clocks.getMaxEpochMicros()) || !usesTime(viewId)) {
      return null;
    }
    return "its now() is "
        + Instant.EPOCH.plus(served.timeMicros(), ChronoUnit.MICROS)
        + ", over a minute ahead of the hosts' clocks; it is replaced automatically if the log retains its input;"
        + " otherwise wait for that time, or run CREATE OR REPLACE MATERIALIZED VIEW with allow_removed_rows = true";
  }

  private boolean usesTime(long viewId) {
    return Stream.concat(
            Stream.of(viewId),
            ViewInputs.listUpstreamViews(state, viewId).stream().map(ViewRecord::viewId))
        .anyMatch(id -> TimeDependence.usesTime(state.getCatalog().getView(id).plan().root()));
  }

  private static boolean isAfter(@Nullable CommittedEpoch epoch, long maxMicros) {
    return epoch != null && epoch.timeMicros() > maxMicros;
  }
}
