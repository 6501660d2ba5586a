package io.termflow.worker.task;

import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import io.termflow.protocol.message.TaskMessage.WarmUpView;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The warm-up runs of one worker, at most one per view. */
final class WarmUpRuns {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUpRuns.class);
  private static final double WARM_UP_BUDGET_SHARE = 0.015;
  private static final int MAX_WARM_UP_COUNT = 12;

  private final WorkerServices services;
  private final Map<Long, WarmUpRun> runs = new TreeMap<>();

  WarmUpRuns(WorkerServices services) {
    this.services = services;
  }

  /** Ignores the request if the view has a run, or there are too many runs or too little memory. */
  void startWarmUp(WarmUpView request) {
    long viewId = request.input().task().viewId();
    Budget budget = services.memory().getBudget();
    Reservation reservation = budget.createReservation("warm-up runs");
    if (!runs.containsKey(viewId)
        && runs.size() < MAX_WARM_UP_COUNT
        && reservation.tryReserveFreeBytes(
            (long) (WARM_UP_BUDGET_SHARE * budget.getCapacityBytes()))) {
      try {
        runs.put(
            viewId,
            new WarmUpRun(
                services,
                request,
                reservation.getReservedBytes(),
                () -> {
                  runs.remove(viewId);
                  reservation.close();
                }));
      } catch (RuntimeException | StackOverflowError failure) {
        reservation.close();
        LOGGER.warn("view {}: cannot start the warm-up run", request.input().viewName(), failure);
      }
    }
  }
}
