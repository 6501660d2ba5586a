package io.termflow.client.read;

import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.ArrayList;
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
  private record Report(ViewEpoch status, long receivedMillis) {}

  private final Map<String, WorkerEndpoint> liveWorkers = new ConcurrentHashMap<>();
  private final Map<Long, Report> latestReports = new ConcurrentHashMap<>();

  @Nullable WorkerEndpoint findLiveWorker(String nodeId) {
    return liveWorkers.get(nodeId);
  }

  @Nullable CommittedEpoch findLatestEpoch(long viewId) {
    Report report = latestReports.get(viewId);
    return report == null ? null : report.status.committed();
  }

  @Nullable ViewEpoch findStatusSince(long viewId, long minReceivedMillis) {
    Report report = latestReports.get(viewId);
    return report == null || report.receivedMillis < minReceivedMillis ? null : report.status;
  }

  /**
   * Returns {@code epochs} with the earlier instance of each unchanged status, which makes the
   * comparison of each read cheap. An entry that stays is never absent meanwhile, which would
   * divert a concurrent read.
   */
  Epochs recordEpochs(List<Long> viewIds, Epochs epochs, long nowMillis) {
    List<ViewEpoch> statuses = new ArrayList<>(epochs.views().size());
    Set<Long> uncommittedViewIds = new HashSet<>(viewIds);
    Set<String> deadNodeIds = new HashSet<>();
    for (ViewEpoch view : epochs.views()) {
      Report previous = latestReports.get(view.viewId());
      ViewEpoch status = previous != null && previous.status.equals(view) ? previous.status : view;
      statuses.add(status);
      if (view.committed() != null) {
        uncommittedViewIds.remove(view.viewId());
        deadNodeIds.addAll(EpochClient.getWorkerIds(view.committed()));
      }
    }
    epochs.workers().forEach(worker -> deadNodeIds.remove(worker.nodeId()));
    uncommittedViewIds.forEach(latestReports::remove);
    deadNodeIds.forEach(liveWorkers::remove);
    addWorkers(epochs.workers());
    // A reader that finds a new status must also find its workers.
    for (ViewEpoch status : statuses) {
      if (status.committed() != null) {
        latestReports.put(status.viewId(), new Report(status, nowMillis));
      }
    }
    return new Epochs(epochs.catalogVersion(), statuses, epochs.workers());
  }

  void addWorkers(List<WorkerEndpoint> workers) {
    for (WorkerEndpoint worker : workers) {
      liveWorkers.put(worker.nodeId(), worker);
    }
  }
}
