package io.termflow.worker.task;

import io.termflow.protocol.message.TaskMessage.WarmUpView;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The warm-up runs of one worker, at most one per view. */
final class WarmUpRuns {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUpRuns.class);
  private static final double WARM_UP_HEAP_SHARE = 0.01;
  private static final int MAX_WARM_UP_COUNT = 4;

  private final WorkerServices services;
  private final long heapBytes;
  private final Map<Long, WarmUpRun> runs = new TreeMap<>();

  WarmUpRuns(WorkerServices services, long heapBytes) {
    this.services = services;
    this.heapBytes = heapBytes;
  }

  /** Ignores the request if the view has a run, or the limit of runs is reached. */
  void startWarmUp(WarmUpView request) {
    long viewId = request.input().task().viewId();
    if (!runs.containsKey(viewId) && runs.size() < MAX_WARM_UP_COUNT) {
      try {
        runs.put(
            viewId,
            new WarmUpRun(
                services,
                request,
                (long) (WARM_UP_HEAP_SHARE * heapBytes),
                () -> runs.remove(viewId)));
      } catch (RuntimeException | StackOverflowError failure) {
        LOGGER.warn("view {}: cannot start the warm-up run", request.input().viewName(), failure);
      }
    }
  }
}
