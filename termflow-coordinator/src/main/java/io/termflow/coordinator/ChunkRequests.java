package io.termflow.coordinator;

import io.termflow.coordinator.state.ChunkLocations;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.RetainedEpochs;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.coordinator.view.ViewRegistry;
import io.termflow.protocol.message.BackupMessage;
import io.termflow.protocol.message.ChangeMessage.GetHolders;
import io.termflow.protocol.message.ChangeMessage.Holders;
import io.termflow.protocol.message.ChangeMessage.NeededChunks;
import io.termflow.protocol.message.ChangeMessage.ViewChunks;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Tells workers where checkpoint chunks are, and which of them are still needed. */
final class ChunkRequests {

  private final ClusterState state;
  private final RetainedEpochs retained;
  private final ViewRegistry registry;
  private final BackupLeases backups;

  ChunkRequests(ClusterState state, ViewRegistry registry, BackupLeases backups) {
    this.backups = backups;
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
    // The epoch can have gained holders since the reader received it.
    state
        .getNodes()
        .collectLiveEndpoints(
            List.copyOf(ChunkLocations.listPossibleHolders(state, request.viewId())), workers);
    return new Holders(List.copyOf(workers.values()));
  }

  Holders selectHolders(BackupMessage.SelectHolders request) {
    return new Holders(
        registry
            .selectHolders(request.viewId() * Relation.View.MAX_PARALLELISM + request.taskIndex())
            .stream()
            .map(NodeRecord::toEndpoint)
            .toList());
  }

  NeededChunks getNeededChunks(List<Long> viewIds) {
    List<ViewChunks> views = new ArrayList<>(viewIds.size());
    for (long viewId : viewIds) {
      ViewRecord view = state.findView(viewId);
      if (view != null) {
        List<CommittedEpoch> epochs = retained.listPinnedEpochs(viewId);
        epochs.addAll(registry.listRetainedEpochs(viewId));
        epochs.addAll(backups.listEpochs(viewId));
        if (view.committed() != null) {
          epochs.add(view.committed());
        }
        views.add(
            new ViewChunks(viewId, view.term(), retained.getHistory(viewId).listSpans(epochs)));
      } else if (retained.hasHistory(viewId) || !backups.listEpochs(viewId).isEmpty()) {
        // A change log or a backup still needs epochs of this replaced or dropped view.
        views.add(
            new ViewChunks(
                viewId,
                Long.MAX_VALUE,
                retained.getHistory(viewId).listSpans(backups.listEpochs(viewId))));
      } else if (viewId > state.getCatalog().getLastRelationId()) {
        // The view was not dropped: this coordinator has lost entries, and has not been stopped
        // yet.
        views.add(new ViewChunks(viewId, 0, List.of()));
      }
    }
    return new NeededChunks(views);
  }
}
