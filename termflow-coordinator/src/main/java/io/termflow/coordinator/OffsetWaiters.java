package io.termflow.coordinator;

import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.SourceTaskTable;
import io.termflow.coordinator.state.ViewInputs;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.message.CatalogMessage.AwaitOffsets;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.PendingViews;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.SourceCommit;
import io.termflow.protocol.model.SourceProgress;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The pending {@link AwaitOffsets} requests. */
final class OffsetWaiters {

  private record Waiter(
      List<PartitionRange> offsets,
      Set<Long> pendingViewIds,
      CompletableFuture<PendingViews> response) {}

  private final EventLoop loop;
  private final ClusterState state;
  private final SkippedFlushes skippedFlushes;
  private final List<Waiter> waiters = new ArrayList<>();

  OffsetWaiters(EventLoop loop, ClusterState state) {
    this.loop = loop;
    this.state = state;
    skippedFlushes = new SkippedFlushes(state);
  }

  /** Calls {@code requestEpoch} for each view that does not contain the offsets yet. */
  CompletableFuture<PendingViews> awaitOffsets(AwaitOffsets request, Consumer<Long> requestEpoch) {
    Waiter waiter =
        new Waiter(
            request.offsets(), new LinkedHashSet<>(request.viewIds()), new CompletableFuture<>());
    waiter.pendingViewIds().removeIf(viewId -> tryEndWait(viewId, request.offsets()));
    if (waiter.pendingViewIds().isEmpty()) {
      return CompletableFuture.completedFuture(new PendingViews(List.of()));
    }
    waiters.add(waiter);
    List.copyOf(waiter.pendingViewIds()).forEach(requestEpoch);
    loop.schedule(CoordinatorTiming.LONG_POLL_TIMEOUT.getMillis(), () -> sendResponse(waiter));
    return waiter.response();
  }

  /** Marks the views that still lack the offsets of a wait which their suspension has ended. */
  Epochs markUnflushedViews(Epochs epochs) {
    return skippedFlushes.markViews(epochs);
  }

  void handleViewChange(long viewId) {
    skippedFlushes.handleViewChange(viewId);
    for (Waiter waiter : List.copyOf(waiters)) {
      if (waiter.pendingViewIds().contains(viewId) && tryEndWait(viewId, waiter.offsets())) {
        waiter.pendingViewIds().remove(viewId);
        if (waiter.pendingViewIds().isEmpty()) {
          sendResponse(waiter);
        }
      }
    }
  }

  private void sendResponse(Waiter waiter) {
    waiter.response().complete(new PendingViews(List.copyOf(waiter.pendingViewIds())));
    waiters.removeIf(other -> other.response().isDone());
  }

  private boolean tryEndWait(long viewId, List<PartitionRange> offsets) {
    if (!isSatisfied(viewId, offsets)) {
      return false;
    }
    if (state.findView(viewId) instanceof ViewRecord view
        && (view.state() == ViewState.SUSPENDED
            || ViewInputs.findSuspendedInput(state, viewId) != null)) {
      skippedFlushes.recordOffsets(view, offsets);
    }
    return true;
  }

  /** Offsets of partitions that the view does not read are ignored. */
  private boolean isSatisfied(long viewId, List<PartitionRange> offsets) {
    ViewRecord view = state.findView(viewId);
    if (view == null || view.state() == ViewState.SUSPENDED) {
      return true;
    }
    CommittedEpoch committed = view.committed();
    // An input with failing rows may resume by the time that it reaches the offsets.
    ViewRecord suspendedInput = ViewInputs.findSuspendedInput(state, viewId);
    if (committed != null
        && suspendedInput != null
        && isSatisfied(suspendedInput.viewId(), offsets)) {
      return true;
    }
    return committed != null
        && limitToSourceCommits(viewId, offsets).stream()
            .noneMatch(required -> required.isAheadOf(committed.offsets()));
  }

  /**
   * While a table is stopped or has no snapshot, its views stay behind its source's other tables.
   */
  private List<PartitionRange> limitToSourceCommits(long viewId, List<PartitionRange> offsets) {
    if (state.getSources().getTasks().isEmpty()) {
      return offsets;
    }
    List<PartitionRange> limited = new ArrayList<>(offsets);
    for (Map.Entry<Long, List<Long>> source :
        SourceTaskTable.groupBySource(ViewInputs.listBaseTables(state, viewId)).entrySet()) {
      long sourceId = source.getKey();
      List<Long> tableIds = source.getValue();
      SourceProgress progress = state.getSources().getTask(sourceId).progress();
      if (progress.isCurrent(tableIds)) {
        continue;
      }
      if (!state.listInputViews(viewId).isEmpty()) {
        // It cannot take a newer epoch of an input view either.
        return List.of();
      }
      limited.removeIf(
          range -> range.relationId() == sourceId || tableIds.contains(range.relationId()));
      if (progress.findCommit(tableIds) instanceof SourceCommit last) {
        limited.addAll(last.selectRanges(tableIds));
      }
    }
    return limited;
  }
}
