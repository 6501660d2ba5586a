package io.termflow.coordinator;

import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.RetainedEpochs;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.coordinator.view.ViewRegistry;
import io.termflow.protocol.message.ChangeMessage.ChunkSpan;
import io.termflow.protocol.message.ChangeMessage.GetHolders;
import io.termflow.protocol.message.ChangeMessage.Holders;
import io.termflow.protocol.message.ChangeMessage.NeededChunks;
import io.termflow.protocol.message.ChangeMessage.ViewChunks;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Tells workers where checkpoint chunks are, and which of them are still needed. */
final class ChunkRequests {

  private static final Comparator<ChunkSpan> SPAN_ORDER =
      Comparator.comparingLong(ChunkSpan::term)
          .thenComparingInt(ChunkSpan::taskIndex)
          .thenComparingLong(ChunkSpan::firstSequence);

  private final ClusterState state;
  private final RetainedEpochs retained;
  private final ViewRegistry registry;

  ChunkRequests(ClusterState state, ViewRegistry registry) {
    this.registry = registry;
    this.state = state;
    retained = state.getRetainedEpochs();
  }

  Holders getHolders(GetHolders request) {
    Map<String, WorkerEndpoint> workers = new LinkedHashMap<>();
    request
        .checkpoint()
        .ranges()
        .forEach(range -> state.getNodes().collectLiveEndpoints(range.holders(), workers));
    // A pinned epoch can have gained holders since the reader received it.
    retained
        .listPinnedEpochs(request.viewId())
        .forEach(epoch -> state.getNodes().collectLiveEndpoints(epoch, workers));
    ViewRecord view = state.findView(request.viewId());
    if (view != null && view.committed() != null) {
      state.getNodes().collectLiveEndpoints(view.committed(), workers);
    }
    state.getNodes().collectLiveEndpoints(retained.listHandoverTargets(request.viewId()), workers);
    return new Holders(List.copyOf(workers.values()));
  }

  NeededChunks getNeededChunks(List<Long> viewIds) {
    List<ViewChunks> views = new ArrayList<>(viewIds.size());
    for (long viewId : viewIds) {
      ViewRecord view = state.findView(viewId);
      if (view != null) {
        List<CommittedEpoch> epochs = retained.listEpochs(viewId);
        epochs.addAll(registry.listRetainedEpochs(viewId));
        if (view.committed() != null) {
          epochs.add(view.committed());
        }
        views.add(new ViewChunks(viewId, view.term(), mergeSpans(epochs)));
      } else if (viewId > state.getCatalog().getLastRelationId()) {
        // The view was not dropped: this coordinator has lost entries, and has not been stopped
        // yet.
        views.add(new ViewChunks(viewId, 0, List.of()));
      }
    }
    return new NeededChunks(views);
  }

  private static List<ChunkSpan> mergeSpans(List<CommittedEpoch> epochs) {
    List<ChunkSpan> spans = new ArrayList<>();
    for (CommittedEpoch epoch : epochs) {
      for (int taskIndex = 0; taskIndex < epoch.checkpoints().size(); taskIndex++) {
        for (Checkpoint.ChunkRange range : epoch.checkpoints().get(taskIndex).ranges()) {
          spans.add(
              new ChunkSpan(range.term(), taskIndex, range.firstSequence(), range.endSequence()));
        }
      }
    }
    spans.sort(SPAN_ORDER);
    List<ChunkSpan> merged = new ArrayList<>();
    for (ChunkSpan span : spans) {
      ChunkSpan last = merged.isEmpty() ? null : merged.getLast();
      if (last != null
          && last.term() == span.term()
          && last.taskIndex() == span.taskIndex()
          && last.endSequence() >= span.firstSequence()) {
        merged.set(
            merged.size() - 1,
            new ChunkSpan(
                last.term(),
                last.taskIndex(),
                last.firstSequence(),
                Math.max(last.endSequence(), span.endSequence())));
      } else {
        merged.add(span);
      }
    }
    return merged;
  }
}
