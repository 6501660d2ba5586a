package io.termflow.client.read;

import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Where the coordinator has last reported the views' rows to be. It only directs reads to workers,
 * which check the epoch themselves. Thread-safe, so that readers on several loops can share it.
 */
final class WorkerDirectory {
  private final Map<String, WorkerEndpoint> liveWorkers = new ConcurrentHashMap<>();
  private final Map<Long, CommittedEpoch> latestEpochs = new ConcurrentHashMap<>();

  @Nullable WorkerEndpoint findLiveWorker(String nodeId) {
    return liveWorkers.get(nodeId);
  }

  @Nullable CommittedEpoch findLatestEpoch(long viewId) {
    return latestEpochs.get(viewId);
  }

  /** An entry that stays is never absent meanwhile, which would divert a concurrent read. */
  void recordEpochs(List<Long> viewIds, Epochs epochs) {
    Set<Long> uncommittedViewIds = new HashSet<>(viewIds);
    Set<String> deadNodeIds = new HashSet<>();
    for (ViewEpoch view : epochs.views()) {
      if (view.committed() != null) {
        uncommittedViewIds.remove(view.viewId());
        latestEpochs.put(view.viewId(), view.committed());
        deadNodeIds.addAll(EpochClient.getWorkerIds(view.committed()));
      }
    }
    epochs.workers().forEach(worker -> deadNodeIds.remove(worker.nodeId()));
    uncommittedViewIds.forEach(latestEpochs::remove);
    deadNodeIds.forEach(liveWorkers::remove);
    addWorkers(epochs.workers());
  }

  void addWorkers(List<WorkerEndpoint> workers) {
    for (WorkerEndpoint worker : workers) {
      liveWorkers.put(worker.nodeId(), worker);
    }
  }
}
