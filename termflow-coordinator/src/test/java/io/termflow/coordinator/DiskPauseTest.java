package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskPauseTest {
  private static final int DEFAULT_EPOCH_COUNT = 100;

  private final TestCluster cluster = new TestCluster(1, 1, 4, 4, 0);
  private final long heavyId = cluster.createView(2);
  private final long lightId = cluster.createView(2);

  private long countEpochs(long viewId) {
    long firstEpoch = cluster.readEpochs().get(viewId).epoch();
    cluster.simulation.runFor(30_000);
    return cluster.readEpochs().get(viewId).epoch() - firstEpoch;
  }

  /** The intervals of the two tasks add up, and end at the next multiple of 300 ms. */
  @ParameterizedTest
  @CsvSource({"400, 33", "60000, 14"})
  void onlyTheViewAboveItsShareHasLongerEpochs(long taskIntervalMillis, long expectedCount) {
    cluster.waitUntilRunning();
    Map<Long, Long> terms = cluster.getTerms();
    cluster.script.diskIntervalMillisByView.put(heavyId, taskIntervalMillis);
    cluster.script.diskIntervalMillisByView.put(lightId, 100L);
    assertEquals(DEFAULT_EPOCH_COUNT, countEpochs(lightId), 2);
    assertEquals(expectedCount, countEpochs(heavyId), 2);

    cluster.script.diskIntervalMillisByView.clear();
    cluster.simulation.runFor(3000);
    assertEquals(DEFAULT_EPOCH_COUNT, countEpochs(heavyId), 2);
    assertEquals(terms, cluster.getTerms());
  }

  @Test
  void viewWithABacklogIsNotPaused() {
    cluster.waitUntilRunning();
    cluster.script.diskIntervalMillisByView.put(heavyId, 1000L);
    cluster.script.hasBacklog = task -> task.viewId() == heavyId;
    assertTrue(countEpochs(heavyId) >= DEFAULT_EPOCH_COUNT - 2);
  }
}
