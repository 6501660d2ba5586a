package io.termflow.worker.store;

import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.timing.WorkerTiming;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Predicts whether more deltas of a view's epoch are about to arrive. An epoch commits only when
 * all of its deltas are synced, so waiting for them delays nothing and lets them share one sync.
 */
final class DeltaPredictor {

  private record Term(long viewId, long term) {}

  /** The time of each task's latest write, by task index. */
  private final Map<Term, Map<Integer, Long>> writeMillisByTerm = new HashMap<>();

  private long nextCleanupMillis = Long.MIN_VALUE;

  /** Returns the number of terms with a write in the last few seconds. */
  int getTermCount() {
    return writeMillisByTerm.size();
  }

  /** Records a write, and returns whether another task of the writer's term is due to follow. */
  boolean recordWrite(TaskId writer, long nowMillis) {
    if (nowMillis >= nextCleanupMillis) {
      nextCleanupMillis = nowMillis + WorkerTiming.PREDICTION_CLEANUP_INTERVAL.getMillis();
      writeMillisByTerm
          .values()
          .removeIf(
              times ->
                  nowMillis - Collections.max(times.values())
                      > WorkerTiming.MAX_PREDICTED_EPOCH.getMillis());
    }
    Map<Integer, Long> writeMillis =
        writeMillisByTerm.computeIfAbsent(
            new Term(writer.viewId(), writer.term()), _ -> new HashMap<>());
    writeMillis.put(writer.taskIndex(), nowMillis);
    for (long millis : writeMillis.values()) {
      if (nowMillis - millis >= WorkerTiming.MIN_PREDICTED_EPOCH.getMillis()
          && nowMillis - millis <= WorkerTiming.MAX_PREDICTED_EPOCH.getMillis()) {
        return true;
      }
    }
    return false;
  }
}
