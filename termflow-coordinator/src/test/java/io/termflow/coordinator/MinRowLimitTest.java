package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;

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
}
