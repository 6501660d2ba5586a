package io.termflow.coordinator;

import io.termflow.coordinator.membership.ActiveClock;
import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.ViewInputs;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.coordinator.view.ViewRegistry;
import io.termflow.protocol.message.CatalogMessage.Retention;
import io.termflow.protocol.message.CatalogMessage.TableRetention;
import io.termflow.protocol.model.ExternalTable;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Determines which rows of each table the views still need. */
final class RetentionOffsets {
  private final ClusterState state;
  private final Membership membership;
  private final ViewRegistry views;
  private final ActiveClock clock;
  private final SourceStaleness sourceStaleness;

  /** When a worker or log server was last seen down or recovering. */
  private long lastFailureMillis = Long.MIN_VALUE;

  RetentionOffsets(
      ClusterState state,
      Membership membership,
      ViewRegistry views,
      ActiveClock clock,
      SourceStaleness sourceStaleness) {
    this.sourceStaleness = sourceStaleness;
    this.state = state;
    this.membership = membership;
    this.views = views;
    this.clock = clock;
  }

  void checkNodes() {
    if (state.getNodes().getNodes().stream().anyMatch(this::hasFailed)) {
      lastFailureMillis = clock.getMillis();
    }
  }

  Retention getRetention(
      long wallMicros,
      boolean isTimeConfirmed,
      List<TableRetention> changeLogs,
      List<PartitionRange> backupOffsets) {
    Map<Long, TableRetention> tables = new LinkedHashMap<>();
    for (Relation.Table table : state.getCatalog().listTables()) {
      long[] offsets = new long[table.partitionCount()];
      // Queries and new views read a source's table at its commit, which can precede a base.
      Arrays.fill(
          offsets,
          table.source() instanceof ExternalTable external
              ? state
                  .getSources()
                  .getTask(external.sourceId())
                  .progress()
                  .getRange(table.id())
                  .endOffset()
              : Long.MAX_VALUE);
      tables.put(table.id(), new TableRetention(table, offsets, offsets.clone()));
    }
    for (ViewRecord view : state.getViews()) {
      // A view with failing rows keeps committing, but its dependents stay at its last good epoch.
      // A view on a stopped table also keeps committing, at one commit of its source.
      boolean isActive =
          isCommittingOrWaiting(view)
              && sourceStaleness.getBlockedMillis(view.viewId())
                  < CoordinatorTiming.STALLED_VIEW_AGE.getMillis()
              && ViewInputs.listUpstreamViews(state, view.viewId()).stream()
                  .allMatch(
                      input ->
                          isCommittingOrWaiting(input)
                              && state.getRetainedEpochs().findFailure(input.viewId()) == null);
      for (PartitionRange range : listCommittedOffsets(view)) {
        TableRetention table = tables.get(range.relationId());
        if (table != null) {
          int partition = range.partition();
          table.committedOffsets()[partition] =
              Math.min(table.committedOffsets()[partition], range.endOffset());
          if (isActive) {
            table.activeOffsets()[partition] =
                Math.min(table.activeOffsets()[partition], range.endOffset());
          }
        }
      }
    }
    // A backup is not an active reader, so a short disk fails it rather than the writes.
    for (PartitionRange range : backupOffsets) {
      if (tables.get(range.relationId()) instanceof TableRetention table) {
        long[] offsets = table.committedOffsets();
        offsets[range.partition()] = Math.min(offsets[range.partition()], range.endOffset());
      }
    }
    return new Retention(
        state.getCatalog().getLastRelationId(),
        Stream.concat(tables.values().stream(), changeLogs.stream()).toList(),
        wallMicros,
        isTimeConfirmed);
  }

  private List<PartitionRange> listCommittedOffsets(ViewRecord view) {
    return PartitionRange.listReaderOffsets(
        state.getCatalog().listInputTables(view.viewId()), view.committed());
  }

  /**
   * A failed machine can stop any view: as its member, as a holder of its checkpoint, as the server
   * of another input, or as the capacity that it needs. Only an error of the view's own excludes
   * it.
   */
  private boolean isCommittingOrWaiting(ViewRecord view) {
    boolean isSuspended = view.state() == ViewState.SUSPENDED;
    if (isSuspended && !view.isWaitingForCapacity()) {
      return false;
    }
    long idleMillis = views.getIdleMillis(view.viewId());
    long stallMillis = CoordinatorTiming.STALLED_VIEW_AGE.getMillis();
    long recoveryMillis =
        Math.min(idleMillis + stallMillis, CoordinatorTiming.VIEW_RECOVERY_TIMEOUT.getMillis());
    return (!isSuspended && idleMillis < stallMillis)
        || lastFailureMillis >= clock.getMillis() - recoveryMillis;
  }

  private boolean hasFailed(NodeRecord node) {
    boolean isDown = !node.isAlive() || membership.isLate(node.getNodeId());
    return switch (node.info().role()) {
      case WORKER -> !node.isDraining() && (isDown || membership.isQuarantined(node));
      case LOG ->
          state.getNodes().getLogLayout().findGroup(node.info().address()) != null
              && (isDown || membership.isRecovering(node.getNodeId()));

      case COORDINATOR, FRONTEND -> false;
    };
  }
}
