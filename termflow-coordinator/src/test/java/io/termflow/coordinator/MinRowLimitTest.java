package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.CatalogMessage.ResetView;
import io.termflow.protocol.message.TaskMessage.Barrier;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MinRowLimitTest {
  @Test
  void rowLimitFollowsBusyTimeAcrossSlowCommitsWithinOneTerm() {
    TestCluster cluster = new TestCluster(1, 1, 2, 2, 1);
    long viewId = cluster.viewIds.getFirst();
    List<Barrier> barriers = new ArrayList<>();
    cluster.script.barrierListener = barriers::add;
    cluster.script.rowCount = 100_000;
    cluster.script.busyMicros = 50_000;
    cluster.script.acknowledgementDelayMillis = 3000;
    cluster.simulation.runFor(10_000);
    assertEquals(1_000_000, barriers.getLast().minRowLimit());

    cluster.script.rowCount = 0;
    cluster.simulation.runFor(10_000);
    long term = cluster.getView(viewId).term();
    cluster.changeCatalog(new ResetView(viewId));
    cluster.waitUntil(() -> barriers.getLast().task().term() > term);
    barriers.removeIf(barrier -> barrier.task().term() <= term);
    assertEquals(0, barriers.getFirst().minRowLimit());
  }

  @Test
  void firstEpochOfATermCoversAShortOutageOfASteadyInput() {
    TestCluster cluster = startInput(10_000);
    long rowLimit = resetView(cluster);
    assertTrue(rowLimit >= 300_000 && rowLimit <= 600_000, rowLimit + " rows");
  }

  @Test
  void burstRaisesNoLimitOfTheNextTerm() {
    assertEquals(0, resetView(startInput(900)));
  }

  @Test
  void backlogRaisesNoLimitOfTheNextTerm() {
    TestCluster cluster = startInput(10_000);
    cluster.script.hasBacklog = _ -> true;
    cluster.simulation.runFor(500);
    assertEquals(0, resetView(cluster));
  }

  @Test
  void resetOfAStalledViewStartsWithASmallEpoch() {
    TestCluster cluster = startInput(10_000);
    cluster.script.isStalled = _ -> true;
    cluster.simulation.runFor(6000);
    assertEquals(0, resetView(cluster));
  }

  /** Returns a cluster whose view has read 100,000 rows per epoch for {@code durationMillis}. */
  private static TestCluster startInput(long durationMillis) {
    TestCluster cluster = new TestCluster(1, 1, 2, 2, 1);
    cluster.script.rowCount = 100_000;
    cluster.script.busyMicros = 50_000;
    cluster.simulation.runFor(durationMillis);
    return cluster;
  }

  /** Returns the row limit of the next term's first barrier. */
  private static long resetView(TestCluster cluster) {
    long viewId = cluster.viewIds.getFirst();
    long term = cluster.getView(viewId).term();
    List<Barrier> barriers = new ArrayList<>();
    cluster.script.barrierListener =
        barrier -> {
          if (barrier.task().term() > term) {
            barriers.add(barrier);
          }
        };
    cluster.changeCatalog(new ResetView(viewId));
    cluster.waitUntil(() -> !barriers.isEmpty());
    return barriers.getFirst().minRowLimit();
  }
}
