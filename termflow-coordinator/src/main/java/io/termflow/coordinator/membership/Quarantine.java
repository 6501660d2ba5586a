package io.termflow.coordinator.membership;

import io.termflow.coordinator.state.NodeRecord;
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
  private static final long WINDOW_MILLIS = 60_000;
  private static final long FIRST_DURATION_MILLIS = 30_000;
  private static final long MAX_DURATION_MILLIS = 600_000;

  /** Failures closer together than this, such as those of a worker's tasks, count once. */
  private static final long MIN_FAILURE_INTERVAL_MILLIS = 500;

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
    if (!times.isEmpty() && nowMillis - times.getLast() < MIN_FAILURE_INTERVAL_MILLIS) {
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
    times.removeIf(time -> nowMillis - time > WINDOW_MILLIS);
    return times.size();
  }

  private static void extendPeriod(Map<String, Period> periods, String key, long nowMillis) {
    Period previous = periods.get(key);
    if (previous == null || nowMillis - previous.getEndMillis() > MAX_DURATION_MILLIS) {
      periods.put(key, new Period(nowMillis, FIRST_DURATION_MILLIS));
    } else if (nowMillis - previous.startMillis() >= MIN_FAILURE_INTERVAL_MILLIS) {
      periods.put(
          key, new Period(nowMillis, Math.min(MAX_DURATION_MILLIS, 2 * previous.durationMillis())));
    }
  }
}
