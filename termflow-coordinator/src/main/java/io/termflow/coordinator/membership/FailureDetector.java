package io.termflow.coordinator.membership;

import static java.util.Objects.requireNonNull;

import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.model.ProcessState;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides when a silent node is dead. Views do not wait for that, because {@link DegradedWorkers}
 * moves them earlier. Silence alone cannot tell a stopped or cut-off process from one that is
 * starved or collects garbage, so another node on its machine inspects the process. All times are
 * of the {@link ActiveClock}.
 */
final class FailureDetector {
  /** One inspection can miss the moment at which a thread wakes another. */
  private static final int MIN_IDLE_INSPECTION_COUNT = 3;

  /**
   * A collection stops heartbeats for a time in proportion to the heap, which it may have to move.
   */
  private static final long PAUSE_MILLIS_PER_HEAP_MIB = 2;

  /**
   * TCP doubles its retransmission timeout, so a connection can resume as long after an outage as
   * that lasted. This multiple of the outage's duration includes a margin.
   */
  private static final int RESUME_TIMEOUT_FACTOR = 2;

  /** Node {@code inspectorId} is to inspect the process of {@code suspect}. */
  record Inspection(NodeInfo suspect, String inspectorId, long requestMillis) {}

  private static final class History {
    final NodeInfo node;
    final long warmUpEndMillis;
    long lastContactMillis;

    /** Until then, a worker's silence and delay are attributed to an outage of all workers. */
    long resumeEndMillis;

    long stallMillis;
    long maxPauseMillis;
    int inspectionCount;
    long nextInspectionMillis;

    // What inspectors have reported since the last contact.
    ProcessState processState = ProcessState.UNKNOWN;
    boolean hasBeenBusy;
    boolean isInspectionRequested;
    int idleCount;

    History(NodeInfo node, long nowMillis, long warmUpEndMillis) {
      this.node = node;
      this.warmUpEndMillis = warmUpEndMillis;
      lastContactMillis = nowMillis;
    }

    boolean isLate(long nowMillis) {
      return nowMillis - lastContactMillis > CoordinatorTiming.LATE_NODE.getMillis();
    }

    boolean isResuming(long nowMillis) {
      return nowMillis < resumeEndMillis && processState != ProcessState.STOPPED;
    }

    boolean needsInspection(long nowMillis) {
      return isInspectionRequested || isLate(nowMillis);
    }
  }

  private final Map<String, History> histories = new LinkedHashMap<>();

  private long widespreadEndMillis = Long.MIN_VALUE;

  void addNode(NodeInfo node, boolean isNewProcess, long nowMillis) {
    histories.put(
        node.nodeId(),
        new History(
            node,
            nowMillis,
            isNewProcess ? nowMillis + CoordinatorTiming.PROCESS_WARM_UP.getMillis() : 0));
  }

  void removeNode(String nodeId) {
    histories.remove(nodeId);
  }

  void recordHeartbeat(String nodeId, long stallMillis, long nowMillis) {
    recordContact(nodeId, nowMillis);
    requireNonNull(histories.get(nodeId)).stallMillis = stallMillis;
  }

  void recordContact(String nodeId, long nowMillis) {
    History history = requireNonNull(histories.get(nodeId));
    history.isInspectionRequested = false;
    history.lastContactMillis = nowMillis;

    history.processState = ProcessState.UNKNOWN;
    history.hasBeenBusy = false;
    history.idleCount = 0;
  }

  void setHeapSize(String nodeId, long heapBytes) {
    requireNonNull(histories.get(nodeId)).maxPauseMillis =
        (heapBytes >> 20) * PAUSE_MILLIS_PER_HEAP_MIB;
  }

  long getSilenceMillis(String nodeId, long nowMillis) {
    return nowMillis - requireNonNull(histories.get(nodeId)).lastContactMillis;
  }

  /** Returns whether the node has left a ping unanswered, so that it should get no new work. */
  boolean isLate(String nodeId, long nowMillis) {
    History history = histories.get(nodeId);
    return history == null || history.isLate(nowMillis);
  }

  boolean isDelayExplained(String nodeId, long nowMillis) {
    History history = requireNonNull(histories.get(nodeId));
    return (history.hasBeenBusy && history.isLate(nowMillis))
        || nowMillis < history.warmUpEndMillis
        || history.isResuming(nowMillis);
  }

  /** Returns whether the worker is late, and still has time to return from a common outage. */
  boolean isAwaited(String nodeId, long nowMillis) {
    History history = histories.get(nodeId);
    return history != null && history.isLate(nowMillis) && history.isResuming(nowMillis);
  }

  boolean areAllWorkersLate(long nowMillis) {
    return streamWorkers().allMatch(history -> history.isLate(nowMillis));
  }

  /**
   * Called while all workers are late, to give each the time to follow the first that resumes.
   * Repeated outages do not extend the timeout of a worker that stays silent.
   */
  void recordOutage(long nowMillis) {
    long maxSilenceMillis = CoordinatorTiming.MAX_SILENCE.getMillis();
    long outageMillis =
        streamWorkers().mapToLong(history -> nowMillis - history.lastContactMillis).min().orElse(0);
    long endMillis = nowMillis + Math.min(RESUME_TIMEOUT_FACTOR * outageMillis, maxSilenceMillis);
    streamWorkers()
        .filter(history -> nowMillis - history.lastContactMillis <= maxSilenceMillis)
        .forEach(history -> history.resumeEndMillis = Math.max(history.resumeEndMillis, endMillis));
  }

  private Stream<History> streamWorkers() {
    return histories.values().stream().filter(history -> history.node.role() == Role.WORKER);
  }

  /** Returns whether the process was found busy since the last contact. */
  boolean hasBeenBusy(String nodeId) {
    History history = histories.get(nodeId);
    return history != null && history.hasBeenBusy;
  }

  boolean isStopped(String nodeId) {
    History history = histories.get(nodeId);
    return history != null && history.processState == ProcessState.STOPPED;
  }

  /** Has the node's process inspected until the next contact, even if the node is not late yet. */
  void requestInspection(String nodeId) {
    History history = histories.get(nodeId);
    if (history != null) {
      history.isInspectionRequested = true;
    }
  }

  /** Returns the nodes that need a ping. */
  List<String> listNodeIdsToPing(long nowMillis) {
    return histories.values().stream()
        .filter(
            history ->
                nowMillis - history.lastContactMillis >= CoordinatorTiming.PING_DELAY.getMillis())
        .map(history -> history.node.nodeId())
        .toList();
  }

  /**
   * Returns one inspection per late node, each time by another inspector, so that a slow inspector
   * delays nothing.
   */
  List<Inspection> planInspections(long nowMillis) {
    List<History> lateNodes = listLateNodes(nowMillis);
    List<Inspection> inspections = new ArrayList<>();
    for (History suspect :
        isSilenceWidespread(lateNodes) ? List.<History>of() : histories.values()) {
      List<String> inspectors =
          nowMillis < suspect.nextInspectionMillis || !suspect.needsInspection(nowMillis)
              ? List.of()
              : listInspectorIds(suspect.node, nowMillis);
      if (!inspectors.isEmpty()) {
        int inspectorIndex =
            Math.floorMod(
                suspect.node.nodeId().hashCode() + suspect.inspectionCount++, inspectors.size());
        suspect.nextInspectionMillis =
            nowMillis + CoordinatorTiming.INSPECTION_INTERVAL.getMillis();
        inspections.add(new Inspection(suspect.node, inspectors.get(inspectorIndex), nowMillis));
      }
    }
    return inspections;
  }

  /** Prefers the nodes with the suspect's address to those that only share its failure domain. */
  List<String> listInspectorIds(NodeInfo suspect, long nowMillis) {
    List<NodeInfo> responsiveNodes =
        histories.values().stream()
            .filter(history -> !history.needsInspection(nowMillis))
            .map(history -> history.node)
            .filter(node -> !node.nodeId().equals(suspect.nodeId()))
            .toList();
    List<String> neighborIds =
        responsiveNodes.stream()
            .filter(node -> node.address().host().equals(suspect.address().host()))
            .map(NodeInfo::nodeId)
            .toList();
    return neighborIds.isEmpty()
        ? responsiveNodes.stream()
            .filter(node -> node.hostId().equals(suspect.hostId()))
            .map(NodeInfo::nodeId)
            .toList()
        : neighborIds;
  }

  void recordInspection(Inspection inspection, ProcessState state, long nowMillis) {
    History history = histories.get(inspection.suspect().nodeId());
    if (history == null
        || history.lastContactMillis >= inspection.requestMillis()
        || state == ProcessState.UNKNOWN) {
      return;
    }
    history.processState = state;
    history.idleCount = state == ProcessState.IDLE ? history.idleCount + 1 : 0;
    if (state == ProcessState.BUSY) {
      history.hasBeenBusy = true;
      history.nextInspectionMillis =
          nowMillis + 3 * CoordinatorTiming.INSPECTION_INTERVAL.getMillis();
    }
  }

  /** Returns the reason by node id. */
  Map<String, String> findFailedNodes(Predicate<String> isDegraded, long nowMillis) {
    Map<String, String> failures = new LinkedHashMap<>();
    for (History history : histories.values()) {
      if (history.stallMillis > CoordinatorTiming.MAX_EVENT_LOOP_STALL.getMillis()) {
        failures.put(
            history.node.nodeId(), "its event loop is stalled for " + history.stallMillis + " ms");
      }
    }
    List<History> lateNodes = listLateNodes(nowMillis);
    if (isSilenceWidespread(lateNodes)) {
      widespreadEndMillis = nowMillis + CoordinatorTiming.RESUME_GRACE.getMillis();
    }
    boolean isWidespread = nowMillis < widespreadEndMillis;
    // During an outage, a worker that times out is passed to the grace period and keeps its tasks.
    boolean isOutage = areAllWorkersLate(nowMillis);
    for (History history : lateNodes) {
      long silenceMillis = nowMillis - history.lastContactMillis;
      if (history.node.role() == Role.WORKER
          && (silenceMillis <= CoordinatorTiming.MIN_WORKER_SILENCE.getMillis()
              || (!isOutage && history.isResuming(nowMillis)))) {
        continue;
      }
      if (silenceMillis
          > (isWidespread
              ? CoordinatorTiming.MAX_SILENCE.getMillis()
              : computeTimeout(history, isDegraded.test(history.node.nodeId())))) {
        failures.put(
            history.node.nodeId(),
            "silent for "
                + silenceMillis
                + " ms; the state of its process is "
                + history.processState);
      }
    }
    return failures;
  }

  private static long computeTimeout(History history, boolean isDegraded) {
    if (history.processState == ProcessState.STOPPED
        || history.idleCount >= MIN_IDLE_INSPECTION_COUNT) {
      return CoordinatorTiming.CONFIRMED_SILENCE.getMillis();
    } else if (history.hasBeenBusy) {
      return CoordinatorTiming.MAX_SILENCE.getMillis();
    }
    return Math.clamp(
        history.maxPauseMillis,
        isDegraded
            ? CoordinatorTiming.CONFIRMED_SILENCE.getMillis()
            : CoordinatorTiming.SILENCE_TIMEOUT.getMillis(),
        CoordinatorTiming.MAX_SILENCE.getMillis());
  }

  private List<History> listLateNodes(long nowMillis) {
    return histories.values().stream().filter(history -> history.isLate(nowMillis)).toList();
  }

  /** Silence of many hosts at once indicates a common cause, which resets would make worse. */
  private boolean isSilenceWidespread(List<History> lateNodes) {
    return lateNodes.size() >= 4
        && lateNodes.size() * 4 > histories.size()
        && countHosts(lateNodes) >= Math.min(3, countHosts(histories.values()));
  }

  private static long countHosts(Collection<History> nodes) {
    return nodes.stream().map(history -> history.node.hostId()).distinct().count();
  }
}
