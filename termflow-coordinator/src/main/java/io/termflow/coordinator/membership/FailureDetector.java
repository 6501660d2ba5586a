package io.termflow.coordinator.membership;

import static java.util.Objects.requireNonNull;

import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when a silent node is dead. The timeout is one second in a calm cluster. It grows with
 * the heartbeat gaps that nodes recently survived, and while many hosts are silent at once, because
 * both indicate overload, which resets would make worse. All times are of the {@link ActiveClock}.
 */
final class FailureDetector {
  private static final long MIN_TIMEOUT_MILLIS = 1000;
  private static final long MAX_TIMEOUT_MILLIS = 8000;
  private static final long MAX_OVERLOAD_TIMEOUT_MILLIS = 3000;
  private static final long CALM_GAP_MILLIS = 300;
  private static final long CALM_LATENCY_MILLIS = 150;
  private static final long LATE_MILLIS = 500;
  private static final long MAX_STALL_MILLIS = 15_000;
  private static final long WARM_UP_MILLIS = 10_000;
  private static final long WARM_UP_TIMEOUT_MILLIS = 2500;

  /**
   * A collection stops heartbeats for a time in proportion to the heap, which it may have to move.
   */
  private static final long PAUSE_MILLIS_PER_HEAP_MIB = 2;

  /** A recorded gap shrinks by 1 ms in this many. */
  private static final long GAP_DECAY_DIVISOR = 20;

  private static final class History {
    final String hostId;
    final long warmUpEndMillis;
    long lastHeartbeatMillis;
    long peakGapMillis;
    long peakTimeMillis;
    long stallMillis;
    long maxPauseMillis;

    History(String hostId, long nowMillis, long warmUpEndMillis) {
      this.hostId = hostId;
      this.warmUpEndMillis = warmUpEndMillis;
      lastHeartbeatMillis = nowMillis;
    }

    long getRecentGapMillis(long nowMillis) {
      return Math.max(0, peakGapMillis - (nowMillis - peakTimeMillis) / GAP_DECAY_DIVISOR);
    }
  }

  private final Map<String, History> histories = new LinkedHashMap<>();
  private long commitLatencyMillis;

  void addNode(NodeInfo node, boolean isNewProcess, long nowMillis) {
    histories.put(
        node.nodeId(),
        new History(node.hostId(), nowMillis, isNewProcess ? nowMillis + WARM_UP_MILLIS : 0));
  }

  /** {@code latencyMillis} is the time that most views recently needed to commit an epoch. */
  void setCommitLatency(long latencyMillis) {
    commitLatencyMillis = latencyMillis;
  }

  void removeNode(String nodeId) {
    histories.remove(nodeId);
  }

  void recordHeartbeat(String nodeId, long stallMillis, long nowMillis) {
    History history = requireNonNull(histories.get(nodeId));
    long gapMillis = nowMillis - history.lastHeartbeatMillis;
    if (gapMillis > history.getRecentGapMillis(nowMillis)) {
      history.peakGapMillis = gapMillis;
      history.peakTimeMillis = nowMillis;
    }
    history.lastHeartbeatMillis = nowMillis;
    history.stallMillis = stallMillis;
  }

  void setHeapSize(String nodeId, long heapBytes) {
    requireNonNull(histories.get(nodeId)).maxPauseMillis =
        (heapBytes >> 20) * PAUSE_MILLIS_PER_HEAP_MIB;
  }

  /** Returns whether the node has missed heartbeats, so that it should get no new work. */
  boolean isLate(String nodeId, long nowMillis) {
    History history = histories.get(nodeId);
    return history == null || nowMillis - history.lastHeartbeatMillis > LATE_MILLIS;
  }

  /** Returns the reason by node id. */
  Map<String, String> findFailedNodes(long nowMillis) {
    Map<String, String> failures = new LinkedHashMap<>();
    long clusterTimeoutMillis = 0;
    for (Map.Entry<String, History> entry : histories.entrySet()) {
      History history = entry.getValue();
      long silenceMillis = nowMillis - history.lastHeartbeatMillis;
      if (history.stallMillis > MAX_STALL_MILLIS) {
        failures.put(
            entry.getKey(), "its event loop is stalled for " + history.stallMillis + " ms");
      } else if (silenceMillis > MIN_TIMEOUT_MILLIS) {
        if (clusterTimeoutMillis == 0) {
          clusterTimeoutMillis = computeClusterTimeout(nowMillis);
        }
        long ownTimeoutMillis =
            Math.max(
                Math.max(2 * history.getRecentGapMillis(nowMillis), history.maxPauseMillis),
                nowMillis < history.warmUpEndMillis ? WARM_UP_TIMEOUT_MILLIS : 0);
        if (silenceMillis
            > Math.min(MAX_TIMEOUT_MILLIS, Math.max(clusterTimeoutMillis, ownTimeoutMillis))) {
          failures.put(entry.getKey(), "no heartbeat for " + silenceMillis + " ms");
        }
      }
    }
    return failures;
  }

  private long computeClusterTimeout(long nowMillis) {
    List<History> lateNodes =
        histories.values().stream()
            .filter(history -> nowMillis - history.lastHeartbeatMillis > LATE_MILLIS)
            .toList();
    long lateHostCount = lateNodes.stream().map(history -> history.hostId).distinct().count();
    long hostCount = histories.values().stream().map(history -> history.hostId).distinct().count();
    if (lateNodes.size() >= 4
        && lateNodes.size() * 4 > histories.size()
        && lateHostCount >= Math.min(3, hostCount)) {
      return MAX_TIMEOUT_MILLIS;
    }
    // The largest gaps are skipped, so that a few slow nodes do not delay all detection.
    long typicalGapMillis =
        histories.values().stream()
            .map(history -> history.getRecentGapMillis(nowMillis))
            .sorted(Comparator.reverseOrder())
            .skip(Math.max(2, histories.size() / 200))
            .findFirst()
            .orElse(0L);
    // Under overload the gaps have a long tail, so the timeout grows much faster than they do.
    // Slow commits show overload even before any gap does: a starved collector pauses a JVM
    // abruptly.
    long extraMillis =
        Math.max(
            8 * (typicalGapMillis - CALM_GAP_MILLIS),
            16 * (commitLatencyMillis - CALM_LATENCY_MILLIS));
    return Math.clamp(
        MIN_TIMEOUT_MILLIS + extraMillis, MIN_TIMEOUT_MILLIS, MAX_OVERLOAD_TIMEOUT_MILLIS);
  }
}
