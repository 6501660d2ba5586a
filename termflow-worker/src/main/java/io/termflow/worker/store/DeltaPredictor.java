package io.termflow.worker.store;

import io.termflow.protocol.message.TaskMessage.TaskId;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Predicts whether more deltas of a view's epoch are about to arrive. An epoch commits only when
 * all of its deltas are synced, so waiting for them delays nothing and lets them share one sync.
 */
final class DeltaPredictor {
  /** A more recent write belongs to the current epoch. */
  private static final long MIN_EPOCH_MILLIS = 100;

  /** A writer that was silent for longer has no changes, or stores them elsewhere. */
  private static final long MAX_EPOCH_MILLIS = 1000;

  /** In the order of their latest writes. */
  private final LinkedHashMap<TaskId, Long> writeMillis = new LinkedHashMap<>();

  /** Records a write, and returns whether another task of the writer's term is due to follow. */
  boolean recordWrite(TaskId writer, long nowMillis) {
    writeMillis.putLast(writer, nowMillis);
    for (var entries = writeMillis.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<TaskId, Long> entry = entries.next();
      long ageMillis = nowMillis - entry.getValue();
      if (ageMillis > MAX_EPOCH_MILLIS) {
        entries.remove();
      } else if (ageMillis >= MIN_EPOCH_MILLIS
          && entry.getKey().viewId() == writer.viewId()
          && entry.getKey().term() == writer.term()) {
        return true;
      }
    }
    return false;
  }
}
