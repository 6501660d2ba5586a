package io.termflow.coordinator;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.ViewInputs;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.SourceMessage.SourceReport;
import io.termflow.protocol.message.SourceMessage.SourceStatus;
import io.termflow.protocol.model.ExternalTable;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceCommit;
import io.termflow.protocol.model.SourceTask;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Determines how far views are behind the databases of their sources, and why. A view commits
 * epochs also while its source delivers nothing, so its own progress does not show that.
 */
final class SourceStaleness {
  /** A healthy idle source compares its position with its database's only twice a second. */
  private static final long TOLERANCE_MICROS = 2_000_000;

  /** A table had {@code endOffset} while it was complete only up to {@code freshMicros}. */
  private record Delay(long endOffset, long freshMicros) {}

  private final EventLoop loop;
  private final ClusterState state;
  private final Function<SourceTask, @Nullable SourceReport> reports;
  private final long startMicros;

  /** By table id, the time up to which its latest commit has every transaction, as reported. */
  private final Map<Long, Long> reportedMicros = new HashMap<>();

  /** By table id, the latest delay, which lasts for a view until it has read the later rows. */
  private final Map<Long, Delay> delays = new HashMap<>();

  /** By source id, when its task last reported a connection. */
  private final Map<Long, Long> connectedMicros = new HashMap<>();

  SourceStaleness(
      EventLoop loop, ClusterState state, Function<SourceTask, @Nullable SourceReport> reports) {
    this.loop = loop;
    this.state = state;
    this.reports = reports;
    startMicros = loop.getWallMicros();
  }

  void recordStatus(SourceStatus status) {
    long nowMicros = loop.getWallMicros();
    SourceReport report = status.report();
    if (report != null && report.isConnected()) {
      connectedMicros.put(status.task().source().id(), nowMicros);
    }
    for (Relation.Table table : status.tables()) {
      if (report != null
          && report.isReplicating()
          && report.stalenessMillis() >= 0
          && status.task().progress().isCurrent(List.of(table.id()))) {
        reportedMicros.merge(table.id(), nowMicros - 1000 * report.stalenessMillis(), Math::max);
      }
      long endOffset = status.task().progress().getRange(table.id()).endOffset();
      long freshMicros = getFreshMicros(status.task(), table);
      if (nowMicros - freshMicros > TOLERANCE_MICROS) {
        delays.put(table.id(), new Delay(endOffset, freshMicros));
      } else if (delays.get(table.id()) instanceof Delay delay && delay.endOffset() == endOffset) {
        delays.remove(table.id());
      }
    }
  }

  void removeDroppedObjects() {
    reportedMicros.keySet().removeIf(id -> state.getCatalog().findRelationById(id) == null);
    delays.keySet().removeIf(id -> state.getCatalog().findRelationById(id) == null);
    connectedMicros.keySet().removeIf(id -> state.getSources().findOwner(id) == null);
  }

  /**
   * Returns the time up to which the view has every transaction; the current one if it is recent.
   */
  long getFreshMicros(ViewRecord view) {
    long nowMicros = loop.getWallMicros();
    long freshMicros = nowMicros;
    for (Relation.Table table : listSourceTables(view.viewId())) {
      SourceTask task = getTask(table);
      freshMicros = Math.min(freshMicros, getFreshMicros(task, table));
      if (delays.get(table.id()) instanceof Delay delay
          && delay.endOffset() < task.progress().getRange(table.id()).endOffset()
          && !hasRowsAfter(view, table, delay.endOffset())) {
        freshMicros = Math.min(freshMicros, delay.freshMicros());
      }
    }
    return nowMicros - freshMicros > TOLERANCE_MICROS || findError(view.viewId()) != null
        ? freshMicros
        : nowMicros;
  }

  /**
   * Returns for how long a table that is stopped or has no snapshot has kept the view at a commit.
   */
  long getBlockedMillis(long viewId) {
    return listSourceTables(viewId).stream()
        .filter(table -> !getTask(table).progress().isCurrent(List.of(table.id())))
        .mapToLong(table -> (loop.getWallMicros() - getFreshMicros(getTask(table), table)) / 1000)
        .max()
        .orElse(0);
  }

  private long getFreshMicros(SourceTask task, Relation.Table table) {
    SourceCommit commit = task.progress().findCommit(List.of(table.id()));
    long knownMicros =
        Math.max(
            reportedMicros.getOrDefault(table.id(), 0L), commit == null ? 0 : commit.freshMicros());
    return knownMicros != 0
        ? knownMicros
        : reportedMicros.computeIfAbsent(table.id(), _ -> loop.getWallMicros());
  }

  private boolean hasRowsAfter(ViewRecord view, Relation.Table table, long offset) {
    return Stream.concat(
            Stream.of(view), ViewInputs.listUpstreamViews(state, view.viewId()).stream())
        .map(ViewRecord::committed)
        .noneMatch(
            epoch ->
                epoch != null
                    && PartitionRange.findRange(epoch.offsets(), table.id(), 0)
                        instanceof PartitionRange range
                    && range.endOffset() <= offset);
  }

  /** Gives each view without an error the one that {@link #findError} finds. */
  Epochs addErrors(Epochs epochs) {
    if (state.getSources().getTasks().stream().noneMatch(this::canHaveStaleTable)) {
      return epochs;
    }
    List<ViewEpoch> views =
        epochs.views().stream()
            .map(
                view ->
                    view.lastError() == null && findError(view.viewId()) instanceof String error
                        ? addError(view, error)
                        : view)
            .toList();
    return new Epochs(epochs.catalogVersion(), views, epochs.workers());
  }

  private static ViewEpoch addError(ViewEpoch view, String error) {
    return new ViewEpoch(
        view.viewId(),
        view.state(),
        view.term(),
        error,
        view.errorState(),
        view.committed(),
        view.isLost(),
        /* hasStoppedInput= */ true,
        view.furtherRanges());
  }

  /** Returns why one of the view's base tables receives no changes, or null. */
  @Nullable String findError(long viewId) {
    for (Relation.Table table : listSourceTables(viewId)) {
      SourceTask task = getTask(table);
      if (SourceReport.findStaleCause(task, table, reports.apply(task)) instanceof String cause) {
        return cause;
      } else if (isDisconnected(task) && task.progress().isCurrent(List.of(table.id()))) {
        return "source \"" + task.source().name() + "\" is not connected to its database";
      }
    }
    return null;
  }

  private boolean canHaveStaleTable(SourceTask task) {
    return task.progress().commits().size() > 1
        || isDisconnected(task)
        || (reports.apply(task) instanceof SourceReport report && report.failure() != null);
  }

  /** A new term or leader has no report for a moment. */
  private boolean isDisconnected(SourceTask task) {
    return loop.getWallMicros() - connectedMicros.getOrDefault(task.source().id(), startMicros)
        > TOLERANCE_MICROS;
  }

  private List<Relation.Table> listSourceTables(long viewId) {
    return state.getSources().getTasks().isEmpty()
        ? List.of()
        : ViewInputs.listBaseTables(state, viewId).stream()
            .filter(table -> table.source() != null)
            .toList();
  }

  private SourceTask getTask(Relation.Table table) {
    ExternalTable external = requireNonNull(table.source());
    return state.getSources().getTask(external.sourceId());
  }
}
