package io.termflow.coordinator.membership;

import io.termflow.coordinator.state.NodeRecord;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds flapping workers and hosts. A worker flaps at its third failure in a minute, and a host
 * when most of its workers have failed twice. Each quarantine that follows another lasts twice as
 * long.
 */
final class Quarantine {

  private record Period(long startMillis, long durationMillis) {
    long getEndMillis() {
      return startMillis + durationMillis;
    }
  }

  private final Map<String, Deque<Long>> failureTimes = new HashMap<>();
  private final Map<String, Period> workerPeriods = new HashMap<>();
  private final Map<String, Period> hostPeriods = new HashMap<>();

  void recordFailure(NodeRecord worker, List<NodeRecord> allWorkers, long nowMillis) {
    Deque<Long> times = failureTimes.computeIfAbsent(worker.getNodeId(), _ -> new ArrayDeque<>());
    if (!times.isEmpty()
        && nowMillis - times.getLast() < CoordinatorTiming.MIN_NODE_FAILURE_INTERVAL.getMillis()) {
      return;
    }
    times.add(nowMillis);
    if (countFailures(worker, nowMillis) >= 3) {
      extendPeriod(workerPeriods, worker.getNodeId(), nowMillis);
    }
    List<NodeRecord> hostWorkers =
        allWorkers.stream().filter(other -> other.getHostId().equals(worker.getHostId())).toList();
    long repeatCount =
        hostWorkers.stream().filter(other -> countFailures(other, nowMillis) >= 2).count();
    if (repeatCount >= 2 && repeatCount * 2 > hostWorkers.size()) {
      extendPeriod(hostPeriods, worker.getHostId(), nowMillis);
    }
  }

  boolean isQuarantined(NodeRecord worker, long nowMillis) {
    return isActive(workerPeriods.get(worker.getNodeId()), nowMillis)
        || isActive(hostPeriods.get(worker.getHostId()), nowMillis);
  }

  private static boolean isActive(@Nullable Period period, long nowMillis) {
    return period != null && nowMillis < period.getEndMillis();
  }

  private int countFailures(NodeRecord worker, long nowMillis) {
    Deque<Long> times = failureTimes.get(worker.getNodeId());
    if (times == null) {
      return 0;
    }
    times.removeIf(time -> nowMillis - time > CoordinatorTiming.QUARANTINE_WINDOW.getMillis());
    return times.size();
  }

  private static void extendPeriod(Map<String, Period> periods, String key, long nowMillis) {
    Period previous = periods.get(key);
    if (previous == null
        || nowMillis - previous.getEndMillis() > CoordinatorTiming.MAX_QUARANTINE.getMillis()) {
      periods.put(key, new Period(nowMillis, CoordinatorTiming.FIRST_QUARANTINE.getMillis()));
    } else if (nowMillis - previous.startMillis()
        >= CoordinatorTiming.MIN_NODE_FAILURE_INTERVAL.getMillis()) {
      periods.put(
          key,
          new Period(
              nowMillis,
              Math.min(
                  CoordinatorTiming.MAX_QUARANTINE.getMillis(), 2 * previous.durationMillis())));
    }
  }
}
