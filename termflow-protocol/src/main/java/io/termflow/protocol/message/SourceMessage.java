package io.termflow.protocol.message;

import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import io.termflow.protocol.model.ConnectorPosition;
import io.termflow.protocol.model.ExternalTable;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Source;
import io.termflow.protocol.model.SourceProgress;
import io.termflow.protocol.model.SourceTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Requests to the coordinator leader about sources. */
public sealed interface SourceMessage extends Message {
  /** From every frontend, several times a second, with a report of each task that it runs. */
  record SyncSourceTasks(String nodeId, List<SourceReport> reports)
      implements SourceMessage, Request<SourceStatuses> {}

  /**
   * @param isConnected whether the task receives the changes of its database
   * @param failure why the task is retrying
   * @param lagBytes the part of the database's log that the source has not confirmed
   * @param stalenessMillis the time since which the latest commit can lack transactions; -1 if
   *     unknown
   * @param isSnapshotFailure whether {@code failure} affects only the tables that need a snapshot
   */
  record SourceReport(
      long sourceId,
      long term,
      boolean isConnected,
      @Nullable String failure,
      long lagBytes,
      @Added @Since(value = 2, isOptional = true) long stalenessMillis,
      @Added @Since(value = 2, isOptional = true) boolean isSnapshotFailure) {
    /** See {@link SourceStatus#findStaleCause}. */
    public static @Nullable String findStaleCause(
        SourceTask task, Relation.Table table, @Nullable SourceReport report) {
      List<Long> tableIds = List.of(table.id());
      boolean isCurrent = task.progress().isCurrent(tableIds);
      if (task.findTableError(table) instanceof String error) {
        return error;
      } else if (report != null
          && report.failure() != null
          && !(isCurrent && report.isSnapshotFailure())) {
        return "source \"" + task.source().name() + "\" is failing: " + report.failure();
      }
      return isCurrent || task.progress().findCommit(tableIds) == null
          ? null
          : "table \""
              + table.name()
              + "\" is waiting for a new snapshot from source \""
              + task.source().name()
              + "\"";
    }

    /** Returns whether the tables that have a snapshot receive their changes. */
    public boolean isReplicating() {
      return isConnected && (failure == null || isSnapshotFailure);
    }
  }

  /** Fails with 55000 unless the term of {@code update} is current. */
  record UpdateSource(SourceUpdate update) implements SourceMessage, Request<Done> {}

  /**
   * A change of a {@link SourceProgress}; a null component keeps its value.
   *
   * @param ranges those of a new {@link SourceCommit}
   * @param tableStops are added to the stored ones
   * @param freshMicros raises that of the latest commit, before {@code ranges} add another
   */
  record SourceUpdate(
      long sourceId,
      long term,
      long sequence,
      @Nullable ConnectorPosition position,
      @Nullable List<PartitionRange> ranges,
      Map<Long, String> tableStops,
      @Nullable String stopCause,
      @Added @Since(value = 2, isOptional = true) long freshMicros) {}

  /** From the task of a dropped source, which has finished. */
  record ReleaseSource(long sourceId) implements SourceMessage, Request<Done> {}

  /** Linearizable. */
  record GetSources() implements SourceMessage, Request<SourceStatuses> {}

  record SourceStatuses(List<SourceStatus> sources) implements SourceMessage {
    /** Returns the range at its latest commit of each of {@code tables} that has a source. */
    public List<PartitionRange> listRanges(List<Relation.Table> tables) {
      List<PartitionRange> ranges = new ArrayList<>();
      for (Relation.Table table : tables) {
        if (table.source() instanceof ExternalTable external) {
          SourceStatus status = findSource(source -> source.id() == external.sourceId());
          ranges.add(
              (status == null ? SourceProgress.INITIAL : status.task().progress())
                  .getRange(table.id()));
        }
      }
      return ranges;
    }

    /** Returns null if the source is unknown or dropped. */
    public @Nullable SourceStatus findSource(Predicate<Source> condition) {
      return sources.stream()
          .filter(status -> !status.task().isDropped() && condition.test(status.task().source()))
          .findFirst()
          .orElse(null);
    }
  }

  enum SourceState {
    STARTING,
    SNAPSHOTTING,
    RUNNING,
    FAILING,
    STOPPED,
    DROPPING
  }

  /** {@code report} is null unless the current term has sent one. */
  record SourceStatus(
      SourceTask task,
      List<Relation.Table> tables,
      @Nullable String nodeId,
      @Nullable SourceReport report) {
    public SourceState getState() {
      if (task.isDropped()) {
        return SourceState.DROPPING;
      } else if (task.progress().stopCause() != null) {
        return SourceState.STOPPED;
      } else if (report != null && report.failure() != null) {
        return SourceState.FAILING;
      } else if (report == null || !report.isConnected()) {
        return SourceState.STARTING;
      }
      return tables.stream().anyMatch(table -> getTableState(table) == SourceState.SNAPSHOTTING)
          ? SourceState.SNAPSHOTTING
          : SourceState.RUNNING;
    }

    /** Returns null until the current term has reached the database. */
    public @Nullable Long findLagBytes() {
      return report != null && report.isConnected() ? report.lagBytes() : null;
    }

    public SourceState getTableState(Relation.Table table) {
      if (task.findTableError(table) != null) {
        return SourceState.STOPPED;
      }
      return task.progress().isCurrent(List.of(table.id()))
          ? SourceState.RUNNING
          : SourceState.SNAPSHOTTING;
    }

    /**
     * Returns why {@code table} receives no changes, unless it awaits its first snapshot; or null.
     */
    public @Nullable String findStaleCause(Relation.Table table) {
      return SourceReport.findStaleCause(task, table, report);
    }

    /** Returns the source's own error, or else that of its first stopped table. */
    public @Nullable String findError() {
      if (task.needsFrontend() && report != null && report.failure() != null) {
        return report.failure();
      }
      for (Relation.Table table : tables) {
        if (task.findTableError(table) instanceof String error) {
          return error;
        }
      }
      return task.isDropped() ? null : task.findSourceError();
    }
  }
}
