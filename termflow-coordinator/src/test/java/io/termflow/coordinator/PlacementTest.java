package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.protocol.message.CatalogMessage.ChangeParallelism;
import io.termflow.protocol.message.CatalogMessage.GetMoveProgress;
import io.termflow.protocol.message.CatalogMessage.Rebalance;
import io.termflow.protocol.message.CatalogMessage.SetDraining;
import io.termflow.protocol.message.MembershipMessage.NodeState;
import io.termflow.protocol.message.MembershipMessage.ResetStatus;
import io.termflow.protocol.message.MembershipMessage.SilentPeers;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.TaskMessage.FailureKind;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.runtime.SchedulingSettings;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class PlacementTest {
  @Test
  void everyOneOf400WorkersGetsATaskAndNoneTooMany() {
    TestCluster cluster = new TestCluster(1, 1, 400, 25, 300);
    assertEquals(400, cluster.countTasksByWorker().size());
    for (ViewStatus view : cluster.getStatus().views()) {
      assertEquals(
          2,
          view.taskNodeIds().stream()
              .map(id -> cluster.getMachine(id).getConfig().hostId())
              .distinct()
              .count());
    }
    cluster.script.stateBytes = 100 << 20;
    for (int kill = 0; kill < 30; kill++) {
      Map.Entry<String, Long> busiest =
          Collections.max(cluster.countTasksByWorker().entrySet(), Map.Entry.comparingByValue());
      assertTrue(busiest.getValue() <= 8);
      cluster.getMachine(busiest.getKey()).killProcess();
      cluster.simulation.runFor(100);
    }
    cluster.waitUntilRunning();
  }

  @Test
  void recoveriesOfOneFailureAreSpreadAlthoughOneWorkerIsEmpty() {
    TestCluster cluster =
        new TestCluster(1, 1, 16, 16, 300, new SchedulingSettings(2, false, 0, 1000));
    cluster.script.stateBytes = 2 << 20;
    cluster.addWorker("host-0");
    cluster.simulation.runFor(3000);
    Map<String, Long> earlierCounts = cluster.countTasksByWorker();

    cluster.getMachine("worker-1").killProcess();
    cluster.simulation.runFor(1000);

    assertTrue(earlierCounts.get("worker-1") > 30);
    cluster
        .countTasksByWorker()
        .forEach(
            (nodeId, count) ->
                assertTrue(
                    count - earlierCounts.getOrDefault(nodeId, 0L) <= 6,
                    nodeId + " has " + count + " tasks"));
  }

  @Test
  void everyWorkerWarmsUpOncePerShapeAndProcess() {
    TestCluster cluster = new TestCluster(1, 1, 4, 4, 20);
    cluster.simulation.runFor(20_000);
    assertEquals(
        List.copyOf(cluster.workers.keySet()),
        cluster.script.warmedWorkerIds.stream().sorted().toList());

    cluster.script.warmedWorkerIds.clear();
    cluster.getMachine("worker-0").killProcess();
    cluster.simulation.runFor(1000);
    cluster.startNode("worker-0");
    cluster.simulation.runFor(5000);
    assertEquals(List.of("worker-0"), cluster.script.warmedWorkerIds);
  }

  @Test
  void packedViewsOfTheDefaultParallelismUseOneHostEach() {
    TestCluster cluster = new TestCluster(1, 1, 16, 4, 8, new SchedulingSettings(4, true, 0, 4));
    for (ViewStatus view : cluster.getStatus().views()) {
      assertEquals(4, view.taskNodeIds().size());
      assertEquals(
          1,
          view.taskNodeIds().stream()
              .map(id -> cluster.getMachine(id).getConfig().hostId())
              .distinct()
              .count());
    }
    assertEquals(Set.of(2L), Set.copyOf(cluster.countTasksByWorker().values()));
    List.of(0, 4, 8, 12).forEach(index -> cluster.getMachine("worker-" + index).killProcess());
    cluster.waitUntilRunning();
    assertEquals(2, cluster.getTerms().values().stream().filter(term -> term > 1).count());
  }

  @Test
  void fixedIntervalSetsTheEpochRate() {
    TestCluster cluster = new TestCluster(1, 1, 4, 4, 1, new SchedulingSettings(2, false, 1000, 4));
    long viewId = cluster.viewIds.getFirst();
    long firstEpoch = cluster.readEpochs().get(viewId).epoch();
    cluster.simulation.runFor(30_000);
    assertEquals(30, (double) (cluster.readEpochs().get(viewId).epoch() - firstEpoch), 1);
    assertEquals(List.of(), cluster.getStatus().resets());
  }

  @Test
  void onlyLastingLoadRaisesParallelism() {
    TestCluster cluster = new TestCluster(1, 1, 40, 4, 1);
    cluster.simulation.runFor(60_000);
    cluster.script.busyMicros = 290_000;
    cluster.simulation.runFor(10_000);
    cluster.script.busyMicros = 1000;
    cluster.simulation.runFor(60_000);
    assertEquals(List.of(), cluster.getStatus().resets());

    cluster.script.busyMicros = 290_000;
    cluster.simulation.runFor(30_000);
    assertEquals(1, cluster.getStatus().resets().size());
  }

  @Test
  void laggingViewsAreRaisedTogetherWithinSeconds() {
    TestCluster cluster = new TestCluster(1, 1, 40, 4, 20);
    cluster.simulation.runFor(60_000);
    List<Long> laggingIds = cluster.viewIds.subList(0, 4);
    cluster.script.acknowledgementDelayMillis = 100;
    cluster.script.hasBacklog = task -> task.term() == 1 && laggingIds.contains(task.viewId());
    laggingIds.forEach(viewId -> cluster.script.busyMicrosByView.put(viewId, 40_000L));
    cluster.simulation.runFor(7000);
    for (long viewId : cluster.viewIds) {
      assertEquals(laggingIds.contains(viewId) ? 2 : 1, cluster.getView(viewId).term());
    }
  }

  @Test
  void rescaleOfAViewWithRareCommitsEndsWithTheNextOne() {
    TestCluster cluster = new TestCluster(1, 1, 4, 4, 1, new SchedulingSettings(2, false, 1000, 4));
    long viewId = cluster.viewIds.getFirst();
    cluster.simulation.runFor(10_000);
    long epoch = cluster.getView(viewId).committedEpoch();
    cluster.waitUntil(() -> cluster.getView(viewId).committedEpoch() > epoch);
    cluster.call(new ChangeParallelism(viewId, 4));
    cluster.simulation.runFor(1200);
    assertEquals(4, cluster.getView(viewId).taskNodeIds().size());
  }

  @Test
  void saturatedClusterRaisesNoParallelism() {
    TestCluster cluster = new TestCluster(1, 1, 40, 4, 20);
    cluster.script.acknowledgementDelayMillis = 180;
    cluster.script.busyMicrosByView.put(cluster.viewIds.getFirst(), 170_000L);
    cluster.simulation.runFor(90_000);
    assertEquals(List.of(), cluster.getStatus().resets());

    cluster.script.acknowledgementDelayMillis = 0;
    cluster.simulation.runFor(30_000);
    assertEquals(1, cluster.getStatus().resets().size());
  }

  @Test
  void parallelismIsLimitedByTheWorkers() {
    TestCluster cluster = new TestCluster(1, 1, 1, 1, 1);
    assertEquals(List.of("worker-0"), cluster.getView(cluster.viewIds.getFirst()).taskNodeIds());
    cluster.addWorker("host-0");
    cluster.addWorker("host-0");
    cluster.simulation.runFor(5000);
    long wideId = cluster.createView(8);
    cluster.waitUntilRunning();
    assertEquals(3, cluster.getView(wideId).taskNodeIds().size());
    assertEquals(Set.of(1L), Set.copyOf(cluster.getTerms().values()));
    assertEquals(3, cluster.workers.get("worker-0").getHolders(wideId).copyCount());
  }

  @Test
  void twoWorkersThatCannotReachEachOtherEndInOneTask() {
    TestCluster cluster = new TestCluster(1, 1, 2, 2, 1);
    cluster.script.findFailure =
        deploy ->
            deploy.members().size() == 2
                ? new TaskFailed(
                    deploy.task(),
                    FailureKind.PEER_UNREACHABLE,
                    SqlState.CONNECTION_FAILURE,
                    "no answer",
                    deploy.members().get(1 - deploy.task().taskIndex()).nodeId())
                : null;
    cluster.waitUntilRunning();
    assertEquals(1, cluster.getView(cluster.viewIds.getFirst()).taskNodeIds().size());
  }

  @Test
  void drainAndRebalanceMoveAFewViewsAtATime() {
    TestCluster cluster = new TestCluster(1, 1, 8, 4, 32);
    cluster.script.isStalled = task -> task.term() > 1;
    cluster.changeCatalog(new SetDraining("host-0", true));
    cluster.simulation.runFor(5000);
    assertEquals(4, cluster.getStatus().resets().size());
    cluster.resumeTasks();
    cluster.waitUntil(() -> cluster.countTasksByWorker().size() == 6);
    cluster.waitUntilRunning();
    assertEquals(NodeState.DRAINING, cluster.getNodeState("worker-4"));
    assertTrue(
        cluster.readEpochs().values().stream()
            .flatMap(epoch -> epoch.checkpoints().stream())
            .noneMatch(
                checkpoint -> checkpoint.ranges().getFirst().holders().contains("worker-4")));

    cluster.changeCatalog(new SetDraining("host-0", false));
    cluster.changeCatalog(new Rebalance());
    cluster.simulation.runFor(20_000);
    Collection<Long> taskCounts = cluster.countTasksByWorker().values();
    assertEquals(8, taskCounts.size());
    assertTrue(
        Collections.max(taskCounts) - Collections.min(taskCounts) <= 2, taskCounts::toString);
    Map<Long, Long> terms = cluster.getTerms();
    cluster.addWorker("host-9");
    cluster.simulation.runFor(5000);
    assertEquals(terms, cluster.getTerms());
  }

  @Test
  void rebalanceWaitsForAWorkerThatIsBrieflyLate() {
    // One of the offsets makes the worker late during the check that follows the request.
    for (int offsetMillis = 0; offsetMillis < 1000; offsetMillis += 100) {
      TestCluster cluster = new TestCluster(1, 1, 2, 2, 9, TestCluster.TWO_TASKS_PER_VIEW);
      String addedId = cluster.addWorker("host-2");
      cluster.simulation.runFor(1000 + offsetMillis);
      cluster.getMachine(addedId).setPaused(true);
      cluster.simulation.runFor(700);
      cluster.changeCatalog(new Rebalance());
      cluster.simulation.runFor(500);
      cluster.getMachine(addedId).setPaused(false);
      cluster.waitUntil(() -> !cluster.call(new GetMoveProgress("")).isRebalancing());
      assertEquals(6, cluster.findHostedViews(addedId).size(), "offset " + offsetMillis);
    }
  }

  @Test
  void probeOfAWorkersPreviousProcessBreaksNoLink() {
    TestCluster cluster = new TestCluster(1, 1, 2, 2, 9, TestCluster.TWO_TASKS_PER_VIEW);
    String addedId = cluster.addWorker("host-2");
    cluster.simulation.runFor(1000);
    CompletableFuture<SilentPeers> response = new CompletableFuture<>();
    AtomicBoolean isProbed = new AtomicBoolean();
    cluster.script.probePeers =
        request -> {
          boolean isOldProcess =
              request.peers().stream()
                  .anyMatch(peer -> peer.nodeId().equals(addedId) && peer.incarnation() == 1);
          isProbed.compareAndSet(false, isOldProcess);
          return isOldProcess
              ? response
              : CompletableFuture.completedFuture(new SilentPeers(List.of()));
        };
    cluster.script.isStalled = _ -> true;
    cluster.simulation.runUntil(isProbed::get, TestCluster.TIMEOUT_MILLIS);
    cluster.getMachine(addedId).killProcess();
    cluster.startNode(addedId);
    cluster.resumeTasks();
    cluster.simulation.runFor(1500);
    response.complete(new SilentPeers(List.of(addedId)));

    cluster.changeCatalog(new Rebalance());
    cluster.waitUntil(() -> !cluster.call(new GetMoveProgress("")).isRebalancing());
    assertEquals(6, cluster.findHostedViews(addedId).size());
  }

  @Test
  void largeStateRaisesParallelismOnceUnlessItIsFixed() {
    TestCluster cluster = new TestCluster(1, 1, 12, 4, 1);
    long fixedId = cluster.createView(2);
    cluster.script.stateBytes = 160 << 20;
    cluster.simulation.runFor(200_000);
    assertEquals(List.of(), cluster.getStatus().resets());

    cluster.script.stateBytes = 1200 << 20;
    cluster.simulation.runFor(300_000);
    assertEquals(
        List.of("parallelism raised from 2 to 8: a task has 600 MiB of state"),
        cluster.getStatus().resets().stream().map(ResetStatus::cause).toList());
    assertEquals(8, cluster.getView(cluster.viewIds.getFirst()).taskNodeIds().size());
    assertEquals(2, cluster.getView(fixedId).taskNodeIds().size());
  }
}
