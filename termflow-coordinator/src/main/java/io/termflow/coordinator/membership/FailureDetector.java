package io.termflow.coordinator.membership;

import static java.util.Objects.requireNonNull;

import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.model.ProcessState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when a silent node is dead. Silence alone cannot tell a stopped or cut-off process from
 * one that is starved or collects garbage, so another node on its machine inspects the process.
 * Without such an inspector, the timeout is estimated from signs of overload. All times are of the
 * {@link ActiveClock}.
 */
final class FailureDetector {
  private static final long STOPPED_TIMEOUT_MILLIS = 700;
  private static final long MIN_TIMEOUT_MILLIS = 1000;
  private static final long MAX_TIMEOUT_MILLIS = 8000;
  private static final long MAX_OVERLOAD_TIMEOUT_MILLIS = 3000;
  private static final long MAX_MACHINE_TIMEOUT_MILLIS = 1500;
  private static final long BASELINE_GAP_MILLIS = 450;
  private static final long BASELINE_LATENCY_MILLIS = 150;
  private static final long PING_DELAY_MILLIS = 350;
  private static final long LATE_MILLIS = 550;
  private static final long INSPECTION_INTERVAL_MILLIS = 100;

  /** Nodes that were silent together resume one after another, so the last ones get more time. */
  private static final long RESUME_GRACE_MILLIS = 500;

  private static final long MAX_STALL_MILLIS = 15_000;
  private static final long WARM_UP_MILLIS = 10_000;
  private static final long WARM_UP_TIMEOUT_MILLIS = 2500;
  private static final long BUSY_INSPECTION_INTERVAL_MILLIS = 300;

  /** One inspection can miss the moment at which a thread wakes another. */
  private static final int MIN_IDLE_INSPECTION_COUNT = 3;

  /** This many processes of one machine do not all pause for reasons of their own. */
  private static final int MIN_SILENT_MACHINE_NODE_COUNT = 3;

  /**
   * A collection stops heartbeats for a time in proportion to the heap, which it may have to move.
   */
  private static final long PAUSE_MILLIS_PER_HEAP_MIB = 2;

  /** A recorded gap shrinks by 1 ms in this many. */
  private static final long GAP_DECAY_DIVISOR = 20;

  /** Node {@code inspectorId} is to inspect the process of {@code suspect}. */
  record Inspection(NodeInfo suspect, String inspectorId, long requestMillis) {}

  private static final class History {
    final NodeInfo node;
    final long warmUpEndMillis;
    long lastContactMillis;
    long peakGapMillis;
    long peakTimeMillis;
    long stallMillis;
    long maxPauseMillis;
    int inspectionCount;
    long nextInspectionMillis;

    // What inspectors have reported since the last contact.
    ProcessState processState = ProcessState.UNKNOWN;
    boolean hasBeenBusy;
    int idleCount;

    History(NodeInfo node, long nowMillis, long warmUpEndMillis) {
      this.node = node;
      this.warmUpEndMillis = warmUpEndMillis;
      lastContactMillis = nowMillis;
    }

    long getRecentGapMillis(long nowMillis) {
      return Math.max(0, peakGapMillis - (nowMillis - peakTimeMillis) / GAP_DECAY_DIVISOR);
    }

    boolean isLate(long nowMillis) {
      return nowMillis - lastContactMillis > LATE_MILLIS;
    }

    boolean sharesAddressWith(History other) {
      return node.address().host().equals(other.node.address().host());
    }
  }

  private final Map<String, History> histories = new LinkedHashMap<>();
  private long commitLatencyMillis;
  private long widespreadEndMillis = Long.MIN_VALUE;

  void addNode(NodeInfo node, boolean isNewProcess, long nowMillis) {
    histories.put(
        node.nodeId(), new History(node, nowMillis, isNewProcess ? nowMillis + WARM_UP_MILLIS : 0));
  }

  /** {@code latencyMillis} is the time that most views recently needed to commit an epoch. */
  void setCommitLatency(long latencyMillis) {
    commitLatencyMillis = latencyMillis;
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
    long gapMillis = nowMillis - history.lastContactMillis;
    if (gapMillis > history.getRecentGapMillis(nowMillis)) {
      history.peakGapMillis = gapMillis;
      history.peakTimeMillis = nowMillis;
    }
    history.lastContactMillis = nowMillis;

    history.processState = ProcessState.UNKNOWN;
    history.hasBeenBusy = false;
    history.idleCount = 0;
  }

  void setHeapSize(String nodeId, long heapBytes) {
    requireNonNull(histories.get(nodeId)).maxPauseMillis =
        (heapBytes >> 20) * PAUSE_MILLIS_PER_HEAP_MIB;
  }

  /** Returns whether the node has left a ping unanswered, so that it should get no new work. */
  boolean isLate(String nodeId, long nowMillis) {
    History history = histories.get(nodeId);
    return history == null || history.isLate(nowMillis);
  }

  boolean isDelayExplained(String nodeId, long nowMillis) {
    History history = requireNonNull(histories.get(nodeId));
    return history.hasBeenBusy || nowMillis < history.warmUpEndMillis;
  }

  /** Returns the nodes that need a ping. */
  List<String> listNodeIdsToPing(long nowMillis) {
    return histories.values().stream()
        .filter(history -> nowMillis - history.lastContactMillis >= PING_DELAY_MILLIS)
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
    for (History suspect : isSilenceWidespread(lateNodes) ? List.<History>of() : lateNodes) {
      List<History> inspectors =
          nowMillis < suspect.nextInspectionMillis ? List.of() : listInspectors(suspect, nowMillis);
      if (!inspectors.isEmpty()) {
        int inspectorIndex =
            Math.floorMod(
                suspect.node.nodeId().hashCode() + suspect.inspectionCount++, inspectors.size());
        suspect.nextInspectionMillis = nowMillis + INSPECTION_INTERVAL_MILLIS;
        inspections.add(
            new Inspection(suspect.node, inspectors.get(inspectorIndex).node.nodeId(), nowMillis));
      }
    }
    return inspections;
  }

  /** Prefers the nodes with the suspect's address to those that only share its failure domain. */
  private List<History> listInspectors(History suspect, long nowMillis) {
    List<History> responsiveNodes =
        histories.values().stream().filter(history -> !history.isLate(nowMillis)).toList();
    List<History> neighbors = responsiveNodes.stream().filter(suspect::sharesAddressWith).toList();
    return neighbors.isEmpty()
        ? responsiveNodes.stream()
            .filter(history -> history.node.hostId().equals(suspect.node.hostId()))
            .toList()
        : neighbors;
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
      history.nextInspectionMillis = nowMillis + BUSY_INSPECTION_INTERVAL_MILLIS;
    }
  }

  /** Returns the reason by node id. */
  Map<String, String> findFailedNodes(long nowMillis) {
    Map<String, String> failures = new LinkedHashMap<>();
    for (History history : histories.values()) {
      if (history.stallMillis > MAX_STALL_MILLIS) {
        failures.put(
            history.node.nodeId(), "its event loop is stalled for " + history.stallMillis + " ms");
      }
    }
    List<History> lateNodes = listLateNodes(nowMillis);
    if (isSilenceWidespread(lateNodes)) {
      widespreadEndMillis = nowMillis + RESUME_GRACE_MILLIS;
    }
    boolean isWidespread = nowMillis < widespreadEndMillis;
    long overloadTimeoutMillis = lateNodes.isEmpty() ? 0 : computeOverloadTimeout(nowMillis);
    for (History history : lateNodes) {
      long silenceMillis = nowMillis - history.lastContactMillis;
      if (silenceMillis
          > (isWidespread
              ? MAX_TIMEOUT_MILLIS
              : computeTimeout(history, overloadTimeoutMillis, nowMillis))) {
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

  private long computeTimeout(History history, long overloadTimeoutMillis, long nowMillis) {
    if (history.processState == ProcessState.STOPPED) {
      return STOPPED_TIMEOUT_MILLIS;
    } else if (history.idleCount >= MIN_IDLE_INSPECTION_COUNT) {
      return MIN_TIMEOUT_MILLIS;
    } else if (history.hasBeenBusy) {
      return MAX_TIMEOUT_MILLIS;
    }
    long estimateMillis =
        isMachineSilent(history, nowMillis)
            ? Math.min(MAX_MACHINE_TIMEOUT_MILLIS, overloadTimeoutMillis)
            : Math.max(
                overloadTimeoutMillis,
                Math.max(2 * history.getRecentGapMillis(nowMillis), history.maxPauseMillis));
    return Math.clamp(
        estimateMillis,
        nowMillis < history.warmUpEndMillis ? WARM_UP_TIMEOUT_MILLIS : 0,
        MAX_TIMEOUT_MILLIS);
  }

  private boolean isMachineSilent(History suspect, long nowMillis) {
    List<History> neighbors =
        histories.values().stream().filter(suspect::sharesAddressWith).toList();
    return neighbors.size() >= MIN_SILENT_MACHINE_NODE_COUNT
        && neighbors.stream().allMatch(history -> history.isLate(nowMillis));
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

  private long computeOverloadTimeout(long nowMillis) {
    // The largest gaps are skipped, so that a few slow nodes do not delay all detection.
    long typicalGapMillis =
        histories.values().stream()
            .map(history -> history.getRecentGapMillis(nowMillis))
            .sorted(Comparator.reverseOrder())
            .skip(Math.max(2, histories.size() / 200))
            .findFirst()
            .orElse(0L);
    // Under overload the gaps have a long tail, so the timeout grows much faster than they do.
    // Slow commits show overload before any gap does: a starved collector pauses a JVM abruptly.
    long extraMillis =
        Math.max(
            8 * (typicalGapMillis - BASELINE_GAP_MILLIS),
            16 * (commitLatencyMillis - BASELINE_LATENCY_MILLIS));
    return Math.clamp(
        MIN_TIMEOUT_MILLIS + extraMillis, MIN_TIMEOUT_MILLIS, MAX_OVERLOAD_TIMEOUT_MILLIS);
  }
}
