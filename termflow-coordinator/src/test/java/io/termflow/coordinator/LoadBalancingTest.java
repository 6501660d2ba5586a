package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.api.Test;

/** Views whose backlog and busy time follow from their input; see {@link ProcessorModel}. */
class LoadBalancingTest {
  /** Returns a cluster that has had no fault, and whose terms are old enough for any move. */
  private static TestCluster createCluster(int workerCount, int viewCount, int parallelism) {
    TestCluster cluster = new TestCluster(1, 1, workerCount, workerCount, 0);
    for (int count = 0; count < viewCount; count++) {
      cluster.createView(parallelism);
    }
    cluster.waitUntilRunning();
    cluster.simulation.runFor(30_000);
    return cluster;
  }

  private static void startInput(TestCluster cluster, LongToDoubleFunction demandByView) {
    cluster.script.inputStartMicros = cluster.simulation.getWallMicros();
    cluster.viewIds.forEach(
        viewId -> cluster.script.demandByView.put(viewId, demandByView.applyAsDouble(viewId)));
  }

  private static long getMaxStalenessMillis(TestCluster cluster) {
    return cluster.getStatus().views().stream()
        .mapToLong(ViewStatus::stalenessMillis)
        .max()
        .orElseThrow();
  }

  @Test
  void stalenessFallsWhileAViewCatchesUp() {
    TestCluster cluster = createCluster(2, 1, 1);
    startInput(cluster, _ -> 2);
    cluster.simulation.runFor(40_000);
    assertEquals(20_000, getMaxStalenessMillis(cluster), 2500);
    cluster.script.demandByView.put(cluster.viewIds.getFirst(), 0.5);
    cluster.simulation.runFor(10_000);
    // The view is 10 s behind, and the barriers of its backlog were 2 s apart.
    assertEquals(12_000, getMaxStalenessMillis(cluster), 2500);
  }

  @Test
  void stalenessOfABacklogSurvivesAChangeOfLeader() {
    TestCluster cluster = createCluster(2, 1, 1);
    startInput(cluster, _ -> 2);
    cluster.simulation.runFor(40_000);
    long stalenessMillis = getMaxStalenessMillis(cluster);
    cluster.getMachine("coordinator-0").killProcess();
    cluster.startNode("coordinator-0");
    long elapsedMillis = cluster.waitUntil(() -> getMaxStalenessMillis(cluster) >= 0);
    assertEquals(stalenessMillis + elapsedMillis, getMaxStalenessMillis(cluster), 2500);
  }
}
