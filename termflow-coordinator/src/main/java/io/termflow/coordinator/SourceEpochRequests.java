package io.termflow.coordinator;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.ChangeTask;
import io.termflow.coordinator.state.ChangeTaskTable;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.RetainedEpochs;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.SinkMessage.AwaitSourceEpochs;
import io.termflow.protocol.message.SinkMessage.ConfirmChangeTask;
import io.termflow.protocol.message.SinkMessage.RecordedEpoch;
import io.termflow.protocol.message.SinkMessage.SourceEpoch;
import io.termflow.protocol.message.SinkMessage.SourceEpochs;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EpochCursor;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Sink;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tells the task of a change log which epochs to record, also across replacements of its view. */
final class SourceEpochRequests {
  private static final int MAX_EPOCH_COUNT = 16;
  private static final SourceEpochs LOST = new SourceEpochs(List.of(), List.of(), true);

  private final EventLoop loop;
  private final ClusterState state;
  private final RetainedEpochs retained;
  private final ChangeRequests changes;

  SourceEpochRequests(EventLoop loop, ClusterState state, ChangeRequests changes) {
    this.loop = loop;
    this.state = state;
    this.changes = changes;
    retained = state.getRetainedEpochs();
  }

  Message confirmTask(ConfirmChangeTask request) {
    checkTerm(request.logId(), request.term());
    return Message.DONE;
  }

  RecordedEpoch getRecordedEpoch(long logId) {
    ChangeTask task = state.getChangeTasks().findTask(logId);
    if (task == null) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the option retain_changes was reset");
    }
    return new RecordedEpoch(task.start(), task.progress().recorded());
  }

  CompletableFuture<SourceEpochs> awaitEpochs(AwaitSourceEpochs request) {
    SourceEpochs epochs = listEpochs(request);
    return epochs.epochs().isEmpty() && !epochs.isLost()
        ? changes.awaitViewChange(request.cursor().viewId()).thenApply(_ -> listEpochs(request))
        : CompletableFuture.completedFuture(epochs);
  }

  private void checkTerm(long logId, long term) {
    ChangeTask task = state.getChangeTasks().findTask(logId);
    if (task == null || task.term() != term) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "term " + term + " of change log " + logId + " has ended");
    }
  }

  private SourceEpochs listEpochs(AwaitSourceEpochs request) {
    checkTerm(request.logId(), request.term());
    ChangeLog log = requireNonNull(state.getCatalog().findChangeLog(request.logId()));
    List<SourceEpoch> epochs = new ArrayList<>();
    EpochCursor cursor = request.cursor();
    boolean includesCursor = request.includesCursor();
    while (epochs.size() < MAX_EPOCH_COUNT) {
      long minEpoch = Math.max(1, cursor.epoch() + (includesCursor ? 0 : 1));
      CommittedEpoch next = findFirstEpoch(cursor.viewId(), minEpoch);
      if (!retained.hasHistory(cursor.viewId())
          || ((next == null || next.epoch() > minEpoch)
              && retained.getHistory(cursor.viewId()).getLastRemovedEpoch() >= minEpoch)) {
        return epochs.isEmpty() ? LOST : createResponse(epochs);
      }
      ChangeTaskTable.ReplacedView replaced =
          state.getChangeTasks().findReplacedView(cursor.viewId());
      if (next != null) {
        Relation.View view =
            replaced == null ? state.getCatalog().getView(cursor.viewId()) : replaced.view();
        epochs.add(describeEpoch(log.sink(), view, next));
        cursor = epochs.getLast().getCursor();
        includesCursor = false;
      } else if (replaced != null) {
        cursor = replaced.successor();
        includesCursor = true;
      } else {
        break;
      }
    }
    if (state.findView(cursor.viewId()) instanceof ViewRecord view) {
      changes.checkReadable(view);
    }
    return createResponse(epochs);
  }

  private @Nullable CommittedEpoch findFirstEpoch(long viewId, long minEpoch) {
    CommittedEpoch past = retained.getHistory(viewId).findFirstEpoch(minEpoch);
    ViewRecord view = state.findView(viewId);
    if (past != null || view == null) {
      return past;
    }
    RetainedEpochs.PinnedEpoch served = retained.findServedEpoch(view);
    return served != null && served.epoch().epoch() >= minEpoch ? served.epoch() : null;
  }

  private SourceEpoch describeEpoch(@Nullable Sink sink, Relation.View view, CommittedEpoch epoch) {
    List<Integer> positions = sink == null ? view.listVisiblePositions() : sink.mapColumns(view);
    long commitMicros = retained.getHistory(view.id()).getCommitMicros(epoch.epoch());
    return new SourceEpoch(
        view.id(),
        view.name(),
        epoch,
        view.getEpochOffset() + epoch.epoch(),
        commitMicros == 0 ? loop.getWallMicros() : commitMicros,
        positions,
        positions.stream().map(view.getColumnTypes()::get).toList(),
        view.plan().timeZone(),
        sink != null && sink.hasUniqueKeyIn(view));
  }

  private SourceEpochs createResponse(List<SourceEpoch> epochs) {
    Map<String, WorkerEndpoint> workers = new LinkedHashMap<>();
    epochs.forEach(epoch -> state.getNodes().collectLiveEndpoints(epoch.committed(), workers));
    return new SourceEpochs(epochs, List.copyOf(workers.values()), false);
  }
}
