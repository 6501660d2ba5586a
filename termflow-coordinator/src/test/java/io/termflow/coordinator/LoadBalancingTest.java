package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import java.util.List;
import java.util.Random;
import java.util.Set;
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

  private static void assertStaysFresh(TestCluster cluster, int seconds) {
    for (int second = 0; second < seconds; second++) {
      cluster.simulation.runFor(1000);
      long stalenessMillis = getMaxStalenessMillis(cluster);
      assertTrue(stalenessMillis < 2000, stalenessMillis + " ms stale in second " + second);
    }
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
  void skewedViewsCatchUpOnWorkersThatAreThreeQuartersBusy() {
    TestCluster cluster = createCluster(12, 150, 0);
    cluster.script.acknowledgementDelayMillis = 120;
    Random random = new Random(1);
    startInput(cluster, _ -> Math.exp(1.5 * random.nextGaussian()));
    double totalDemand =
        cluster.script.demandByView.values().stream().mapToDouble(demand -> demand).sum();
    cluster.script.demandByView.replaceAll((_, demand) -> demand * 0.75 * 12 / totalDemand);
    cluster.simulation.runFor(30_000);
    assertStaysFresh(cluster, 60);
    int resetCount = cluster.getStatus().resets().size();
    assertStaysFresh(cluster, 300);
    assertEquals(resetCount, cluster.getStatus().resets().size());
  }

  @Test
  void saturatedWorkerIsRelievedWithinSeconds() {
    TestCluster cluster = createCluster(4, 24, 1);
    Set<Long> busyIds = cluster.findHostedViews("worker-0");
    startInput(cluster, viewId -> busyIds.contains(viewId) ? 0.25 : 0.02);
    cluster.simulation.runFor(18_000);
    assertStaysFresh(cluster, 30);
  }

  @Test
  void equalViewsLagEquallyInAnOverload() {
    TestCluster cluster = createCluster(4, 24, 1);
    Set<Long> busyIds = cluster.findHostedViews("worker-0");
    busyIds.addAll(cluster.findHostedViews("worker-1"));
    busyIds.addAll(cluster.findHostedViews("worker-2"));
    long twinId = cluster.findHostedViews("worker-3").iterator().next();
    busyIds.add(twinId);
    startInput(cluster, viewId -> busyIds.contains(viewId) ? 0.26 : 0.001);
    cluster.simulation.runFor(120_000);
    List<Long> stalenessMillis =
        busyIds.stream().map(id -> cluster.getView(id).stalenessMillis()).sorted().toList();
    // Four workers cannot share 19 tasks evenly.
    assertTrue(stalenessMillis.getLast() < 35_000, stalenessMillis::toString);
    assertTrue(stalenessMillis.getFirst() > 4000, stalenessMillis::toString);
    int resetCount = cluster.getStatus().resets().size();
    cluster.simulation.runFor(120_000);
    assertEquals(resetCount, cluster.getStatus().resets().size());
  }
}
