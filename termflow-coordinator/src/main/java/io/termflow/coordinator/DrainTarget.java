package io.termflow.coordinator;

import io.termflow.coordinator.placement.HolderSelector;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.ViewInputs;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.coordinator.view.CheckpointLocations;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.ViewState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The workers with one node id or host id, and what the cluster would lose if they stopped now. */
final class DrainTarget {
  private final ClusterState state;
  private final Set<String> targetIds = new HashSet<>();
  private final Map<String, String> domainsByDestinationId = new HashMap<>();
  private final List<String> fullDiskWorkerIds = new ArrayList<>();
  private final int availableDomainCount;
  private final int destinationDomainCount;
  private boolean isDraining = true;

  DrainTarget(ClusterState state, String target, Predicate<NodeRecord> isDiskFull) {
    this.state = state;
    Set<String> knownHosts = new HashSet<>();
    for (NodeRecord worker : state.getNodes().listWorkers()) {
      if (worker.isAlive() || !worker.isDraining()) {
        knownHosts.add(worker.getHostId());
      }
      if (worker.isNamedBy(target)) {
        targetIds.add(worker.getNodeId());
        isDraining &= worker.isDraining();
      } else if (worker.isAlive() && !worker.isDraining()) {
        domainsByDestinationId.put(worker.getNodeId(), worker.getHostId());
        if (isDiskFull.test(worker)) {
          fullDiskWorkerIds.add(worker.getNodeId());
        }
      }
    }
    if (knownHosts.size() == 1) {
      domainsByDestinationId.replaceAll((nodeId, _) -> nodeId);
    }
    Set<String> domains = new HashSet<>(domainsByDestinationId.values());
    int minDomainCount = Math.min(domains.size(), HolderSelector.MIN_DOMAIN_COUNT);
    // A task can have any worker of a domain as its holder, so one full disk excludes the domain.
    fullDiskWorkerIds.forEach(nodeId -> domains.remove(domainsByDestinationId.get(nodeId)));
    availableDomainCount = domains.size();
    destinationDomainCount = Math.max(availableDomainCount, minDomainCount);
  }

  /** {@code hasHandedOver} is asked about each live worker, once no latest epoch needs them. */
  CatalogMessage.MoveProgress computeProgress(Predicate<NodeRecord> hasHandedOver) {
    int taskCount = 0;
    int checkpointCount = 0;
    int movableViewCount = 0;
    List<String> suspendedViews = new ArrayList<>();
    for (ViewRecord view : state.getViews()) {
      int viewTaskCount = (int) view.getMemberIds().stream().filter(targetIds::contains).count();
      int viewCheckpointCount =
          view.committed() == null
              ? 0
              : countCheckpoints(view.committed(), view.holderIndex(), true);
      taskCount += viewTaskCount;
      checkpointCount += viewCheckpointCount;
      if (viewTaskCount + viewCheckpointCount == 0) {
        continue;
      }
      if (view.state() == ViewState.SUSPENDED) {
        suspendedViews.add(state.getCatalog().getView(view.viewId()).name());
      } else if (CheckpointLocations.isInputLost(state, view, view.getCommittedEpoch())
          && ViewInputs.findSuspendedInput(state, view.viewId()) instanceof ViewRecord input) {
        // The view can neither be rebuilt nor move before that input has resumed.
        suspendedViews.add(
            state.getCatalog().getView(view.viewId()).name()
                + " (waits for "
                + state.getCatalog().getView(input.viewId()).name()
                + ")");
      } else {
        movableViewCount++;
      }
    }
    if (isDraining && taskCount + checkpointCount == 0 && destinationDomainCount > 0) {
      checkpointCount = countRetainedCheckpoints(hasHandedOver);
      movableViewCount = Math.min(1, checkpointCount);
    }
    return new CatalogMessage.MoveProgress(
        isDraining,
        taskCount,
        checkpointCount,
        movableViewCount,
        suspendedViews,
        destinationDomainCount,
        availableDomainCount < destinationDomainCount ? fullDiskWorkerIds : List.of(),
        state.isRebalancing());
  }

  /** A dependent view's pin outlasts a handover, so it must name other holders. */
  private int countRetainedCheckpoints(Predicate<NodeRecord> hasHandedOver) {
    return state.getRetainedEpochs().listPins().stream()
            .filter(pin -> !state.getNodes().isLost(pin.epoch(), pin.holderIndex()))
            .mapToInt(pin -> countCheckpoints(pin.epoch(), pin.holderIndex(), false))
            .sum()
        + (int)
            targetIds.stream()
                .map(state.getNodes()::getNode)
                .filter(NodeRecord::isAlive)
                .filter(hasHandedOver.negate())
                .count();
  }

  /** The owners of a superseded epoch never change, and its readers do not need them. */
  private int countCheckpoints(CommittedEpoch epoch, long holderIndex, boolean isLatest) {
    return (int)
        IntStream.range(0, epoch.checkpoints().size())
            .filter(
                task ->
                    (isLatest && targetIds.contains(epoch.owners().get(task)))
                        || epoch.checkpoints().get(task).ranges().stream()
                            .anyMatch(range -> needsTarget(range, holderIndex)))
            .count();
  }

  /**
   * With too few other domains a draining worker keeps receiving copies, so those cannot be
   * awaited. A holder whose directory was replaced after {@code holderIndex} has no copy.
   */
  private boolean needsTarget(Checkpoint.ChunkRange range, long holderIndex) {
    List<String> holderIds =
        range.holders().stream()
            .filter(nodeId -> state.getNodes().hasKeptStorage(nodeId, holderIndex))
            .toList();
    return !Collections.disjoint(holderIds, targetIds)
        && holderIds.stream()
                .filter(domainsByDestinationId::containsKey)
                .map(domainsByDestinationId::get)
                .distinct()
                .count()
            < Math.clamp(destinationDomainCount, 1, Checkpoint.COPY_COUNT);
  }
}
