package io.termflow.coordinator.view;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.membership.DegradedWorkers;
import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.core.SqlState;
import io.termflow.protocol.message.TaskMessage.FailureKind;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Resets a view whose barrier is late, if another placement would help: a member is degraded, or
 * cannot reach another worker. A view that is late from its own work, its input or a general
 * overload has no such member, and keeps its term.
 */
final class ProgressMonitor {

  private record ViewMember(long viewId, String nodeId) {}

  private final LeaderContext context;
  private final Collection<ViewSupervisor> supervisors;
  private final LongSupplier typicalLatencyMillis;
  private final DegradedWorkers degraded;
  private final Map<ViewMember, Long> backoffEndMillis = new HashMap<>();
  private final Map<ViewMember, Long> nextLinkCheckMillis = new HashMap<>();
  private long nextCheckMillis;

  ProgressMonitor(
      LeaderContext context,
      Collection<ViewSupervisor> supervisors,
      LongSupplier typicalLatencyMillis) {
    this.context = context;
    this.supervisors = supervisors;
    this.typicalLatencyMillis = typicalLatencyMillis;
    degraded = context.membership().getDegradedWorkers();
  }

  void handleTick() {
    long nowMillis = context.clock().getMillis();
    if (nowMillis < nextCheckMillis) {
      return;
    }
    nextCheckMillis =
        nowMillis
            + CoordinatorTiming.PROGRESS_CHECK_INTERVAL.getMillis()
            - nowMillis % CoordinatorTiming.PROGRESS_CHECK_INTERVAL.getMillis();
    backoffEndMillis.values().removeIf(endMillis -> endMillis <= nowMillis);
    nextLinkCheckMillis.values().removeIf(endMillis -> endMillis <= nowMillis);
    long overloadMillis =
        Math.clamp(
            typicalLatencyMillis.getAsLong() - CoordinatorTiming.LATE_BARRIER.getMillis(),
            0,
            CoordinatorTiming.MAX_OVERLOAD_DELAY.getMillis());
    List<TermDriver> lateTerms =
        supervisors.stream()
            .map(ViewSupervisor::findActiveDriver)
            .filter(Objects::nonNull)
            .filter(
                driver ->
                    driver.getBarrierAgeMillis()
                            > CoordinatorTiming.LATE_BARRIER.getMillis() + 2 * overloadMillis
                        || !listMemberIds(driver).stream()
                            .allMatch(context.membership()::hasSession))
            .toList();
    lateTerms.forEach(driver -> listMemberIds(driver).forEach(degraded::suspectWorker));
    degraded.handleTick(overloadMillis);
    for (TermDriver driver : lateTerms) {
      for (String nodeId : listMemberIds(driver)) {
        if (degraded.isDegraded(nodeId)) {
          resetView(
              driver, nodeId, new TermEvent.ResetRequired("worker " + nodeId + " is degraded"));
        } else {
          checkLinks(driver, nodeId);
        }
      }
    }
  }

  /** The reference workers show which end of a broken link is cut off from others too. */
  private void checkLinks(TermDriver driver, String sourceId) {
    if (nextLinkCheckMillis.putIfAbsent(
            createKey(driver, sourceId),
            context.clock().getMillis() + CoordinatorTiming.LINK_TIMEOUT.getMillis() / 2)
        != null) {
      return;
    }
    Set<String> peerIds = new LinkedHashSet<>(listMemberIds(driver));
    peerIds.addAll(degraded.getReferenceIds());
    context
        .loop()
        .observe(
            LinkCheck.findBrokenLinks(
                context, sourceId, peerIds, CoordinatorTiming.LINK_TIMEOUT.getMillis()),
            brokenIds ->
                handleBrokenLinks(
                    driver, sourceId, brokenIds, brokenIds.size() == peerIds.size() - 1),
            _ -> {});
  }

  private void handleBrokenLinks(
      TermDriver driver, String sourceId, List<String> peerIds, boolean isIsolated) {
    peerIds.forEach(peerId -> recordBrokenLink(sourceId, peerId));
    List<String> memberIds = listMemberIds(driver);
    for (String peerId : peerIds) {
      if ((isIsolated || memberIds.contains(peerId))
          && driver.getBarrierAgeMillis() > CoordinatorTiming.LATE_BARRIER.getMillis()) {
        resetView(
            driver,
            sourceId,
            new TermEvent.TaskStopped(
                new TaskFailed(
                    driver.getTaskId(memberIds.indexOf(sourceId)),
                    FailureKind.PEER_UNREACHABLE,
                    SqlState.CONNECTION_FAILURE,
                    "worker " + peerId + " does not answer worker " + sourceId,
                    peerId)));
      }
    }
  }

  /** A partition separates machines, so it applies to all workers of two different hosts. */
  private void recordBrokenLink(String sourceId, String peerId) {
    List<String> sourceIds = listHostWorkerIds(sourceId);
    boolean isLocal = sourceIds.contains(peerId);
    List<String> targetIds = isLocal ? List.of(peerId) : listHostWorkerIds(peerId);
    for (String firstId : isLocal ? List.of(sourceId) : sourceIds) {
      targetIds.forEach(
          secondId ->
              context.brokenLinks().addLink(firstId, secondId, context.clock().getMillis()));
    }
  }

  private List<String> listHostWorkerIds(String nodeId) {
    NodeTable nodes = context.state().getNodes();
    String hostId = nodes.getNode(nodeId).getHostId();
    return nodes.listWorkers().stream()
        .filter(worker -> worker.getHostId().equals(hostId))
        .map(NodeRecord::getNodeId)
        .toList();
  }

  private void resetView(TermDriver driver, String nodeId, TermEvent event) {
    ViewMember key = createKey(driver, nodeId);
    if (driver.isActive() && !backoffEndMillis.containsKey(key) && hasSpareWorker(driver)) {
      backoffEndMillis.put(
          key, context.clock().getMillis() + CoordinatorTiming.FAILOVER_BACKOFF.getMillis());
      driver.handleEvent(event);
    }
  }

  private boolean hasSpareWorker(TermDriver driver) {
    return context.state().getNodes().listWorkers().stream()
        .anyMatch(
            worker ->
                context.membership().hasSession(worker.getNodeId())
                    && !context.isDeprioritized(worker)
                    && !driver.getMembers().contains(worker.toMember()));
  }

  private static ViewMember createKey(TermDriver driver, String nodeId) {
    return new ViewMember(driver.getTaskId(0).viewId(), nodeId);
  }

  private static List<String> listMemberIds(TermDriver driver) {
    return driver.getMembers().stream().map(Member::nodeId).toList();
  }
}
