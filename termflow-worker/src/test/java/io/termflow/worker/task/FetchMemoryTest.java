package io.termflow.worker.task;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.timing.WorkerTiming;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FetchMemoryTest {
  /** This many first responses of 4 MiB are a quarter of the simulated worker's 1 GiB. */
  private static final int MAX_FETCH_COUNT = 64;

  private static final int WAITER_COUNT = 3;

  private final WorkerFixture worker = new WorkerFixture();
  private final FetchMemory lightTask = new FetchMemory(worker.services.memory());
  private final List<FetchMemory> fetchingTasks = new ArrayList<>();

  @BeforeEach
  void requestFetchesAboveLimit() {
    assertTrue(lightTask.tryRetainResponse(1000, 10, () -> {}));
    lightTask.releaseInput(1000);
    for (int index = 0; index < MAX_FETCH_COUNT + WAITER_COUNT; index++) {
      FetchMemory task = new FetchMemory(worker.services.memory());
      task.reserveResponse(() -> fetchingTasks.add(task));
    }
  }

  @Test
  void limitsLargeFetchesAlthoughBudgetHasFreeMemory() {
    worker.cluster.runFor(50);
    assertEquals(MAX_FETCH_COUNT, fetchingTasks.size());
    assertFalse(fetchingTasks.getFirst().canFetchAhead());
    fetchingTasks.getFirst().close();
    worker.cluster.runFor(50);
    assertEquals(MAX_FETCH_COUNT + 1, fetchingTasks.size());
  }

  @Test
  void stalledTasksDoNotBlockOtherFetches() {
    lightTask.reserveResponse(() -> fetchingTasks.add(lightTask));
    assertEquals(lightTask, fetchingTasks.getLast());
    worker.cluster.runFor((WAITER_COUNT + 1) * WorkerTiming.MAX_MEMORY_GRANT_INTERVAL.getMillis());
    assertEquals(MAX_FETCH_COUNT + WAITER_COUNT + 1, fetchingTasks.size());
  }
}
