package io.termflow.coordinator;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.TaskMessage.AvailableDisk;
import io.termflow.protocol.message.TaskMessage.FailureKind;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.runtime.MemoryShares;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Placement under memory limits. Each worker has 1 GiB, of which 665 MiB are for state. */
class CapacityTest {
  @Test
  void tasksAreNotMergedIntoFewerThatDoNotFit() {
    TestCluster cluster = new TestCluster(1, 1, 3, 3, 0);
    cluster.script.stateBytes = MemoryShares.getMaximumStateBytes(1500 << 20);
    long viewId = cluster.createView(3);
    cluster.waitUntilRunning();
    cluster.getMachine("worker-0").killProcess();
    cluster.simulation.runFor(2000);
    assertEquals(ViewState.SUSPENDED, cluster.getView(viewId).state());
    assertEquals(1, cluster.getView(viewId).term());
    cluster.startNode("worker-0");
    cluster.simulation.runFor(3000);
    assertEquals(ViewState.RUNNING, cluster.getView(viewId).state());
    assertEquals(3, cluster.getView(viewId).taskNodeIds().size());
  }

  @Test
  void smallStateWithLargeChainHasAStandby() {
    TestCluster cluster = new TestCluster(1, 1, 3, 3, 0);
    cluster.script.stateBytes = 10 << 20;
    cluster.createView(1);
    for (int standbyCount = 0; standbyCount <= 1; standbyCount++) {
      cluster.script.chainBytes = (7L + standbyCount) << 20;
      cluster.simulation.runFor(5000);
      assertEquals(
          standbyCount,
          cluster.workers.values().stream().mapToInt(worker -> worker.standbyViewIds.size()).sum());
    }
  }

  @Test
  void tasksShareTheirThirdHolderOnlyWhileTheirStandbysAreSmall() {
    TestCluster cluster = new TestCluster(1, 1, 4, 4, 0);
    long viewId = cluster.createView(2);
    for (int holderCount = 1; holderCount <= 2; holderCount++) {
      cluster.script.stateBytes = (holderCount * 120L) << 20;
      cluster.simulation.runFor(5000);
      assertEquals(holderCount, countThirdHolders(cluster, viewId));
    }
  }

  /** A worker of 192 MiB spills above 86 MiB. */
  @Test
  void tasksShareTheirThirdHolderOnlyWhileItsMemoryHoldsBothStandbys() {
    TestCluster cluster = new TestCluster(1, 1, 4, 4, 0);
    for (String nodeId : List.copyOf(cluster.workers.keySet())) {
      cluster.getMachine(nodeId).killProcess();
      cluster.getMachine(nodeId).setMemoryBytes(192 << 20);
      cluster.startNode(nodeId);
    }
    cluster.simulation.runFor(11_000);
    long viewId = cluster.createView(2);
    for (int holderCount = 1; holderCount <= 2; holderCount++) {
      cluster.script.stateBytes = (holderCount * 60L) << 20;
      cluster.simulation.runFor(5000);
      assertEquals(holderCount, countThirdHolders(cluster, viewId));
    }
  }

  private static long countThirdHolders(TestCluster cluster, long viewId) {
    return cluster.getView(viewId).taskNodeIds().stream()
        .map(nodeId -> cluster.workers.get(nodeId).getHolders(viewId).candidates().get(1))
        .distinct()
        .count();
  }

  @Test
  void failoverKeepsTheStandbyOfTheOtherLargeTask() {
    for (int failedIndex = 0; failedIndex < 2; failedIndex++) {
      TestCluster cluster = new TestCluster(1, 1, 6, 6, 0);
      cluster.script.stateBytes = 200 << 20;
      long viewId = cluster.createView(2);
      cluster.simulation.runFor(5000);
      List<String> standbyIds =
          List.of(findStandbyId(cluster, viewId, 0), findStandbyId(cluster, viewId, 1));
      cluster.getMachine(cluster.getView(viewId).taskNodeIds().get(failedIndex)).killProcess();
      cluster.simulation.runFor(5000);
      assertEquals(
          standbyIds.get(failedIndex), cluster.getView(viewId).taskNodeIds().get(failedIndex));
      assertEquals(
          standbyIds.get(1 - failedIndex), findStandbyId(cluster, viewId, 1 - failedIndex));
      assertNotEquals(findStandbyId(cluster, viewId, 0), findStandbyId(cluster, viewId, 1));
    }
  }

  @Test
  void standbyIsPromotedOnTheHostOfAnotherTask() {
    TestCluster cluster = new TestCluster(1, 1, 8, 4, 0);
    cluster.script.stateBytes = 200 << 20;
    long viewId = cluster.createView(4);
    cluster.simulation.runFor(5000);
    String standbyId = findStandbyId(cluster, viewId, 0);
    cluster.getMachine(cluster.getView(viewId).taskNodeIds().getFirst()).killProcess();
    cluster.simulation.runFor(2000);
    assertEquals(standbyId, cluster.getView(viewId).taskNodeIds().getFirst());
  }

  /** Returns the worker to which the task's latest epoch was announced. */
  private static String findStandbyId(TestCluster cluster, long viewId, int taskIndex) {
    return requireNonNull(
        cluster.script.standbyIds.get(new WorkerScript.TaskKey(viewId, taskIndex)));
  }

  @Test
  void onlyViewsOfLostWorkersWaitForMemory() {
    TestCluster cluster = new TestCluster(1, 3, 6, 6, 0);
    // A fixed parallelism keeps these large tasks from being divided.
    for (int count = 0; count < 30; count++) {
      cluster.createView(2);
    }
    cluster.waitUntilRunning();
    cluster.script.stateBytes = MemoryShares.getMaximumStateBytes(106 << 20);
    cluster.simulation.runFor(2000);
    List<String> lostIds = List.of("worker-0", "worker-1");
    List<ViewStatus> otherViews =
        cluster.getStatus().views().stream()
            .filter(view -> Collections.disjoint(view.taskNodeIds(), lostIds))
            .toList();
    lostIds.forEach(nodeId -> cluster.getMachine(nodeId).killProcess());
    cluster.simulation.runFor(20_000);
    assertTrue(Collections.max(cluster.countTasksByWorker().values()) * 53 <= 665);
    assertTrue(
        cluster.getStatus().views().stream()
                .filter(view -> view.state() == ViewState.RUNNING)
                .count()
            >= 21);
    otherViews.forEach(
        view -> assertEquals(view.taskNodeIds(), cluster.getView(view.viewId()).taskNodeIds()));
    lostIds.forEach(cluster::startNode);
    cluster.waitUntilRunning();
    otherViews.forEach(view -> assertEquals(1, cluster.getView(view.viewId()).term()));
  }

  @Test
  void returnedAndNewWorkersGetTheirShareOnceTheClusterIsStable() {
    TestCluster cluster = new TestCluster(1, 1, 5, 5, 30, TestCluster.TWO_TASKS_PER_VIEW);
    cluster.getMachine("worker-0").killProcess();
    cluster.simulation.runFor(3000);
    cluster.startNode("worker-0");
    Map<Long, Long> terms = cluster.getTerms();
    cluster.simulation.runFor(25_000);
    cluster.addWorker("host-5");
    cluster.simulation.runFor(25_000);
    assertEquals(terms, cluster.getTerms());
    cluster.simulation.runFor(30_000);
    Map<String, Long> taskCounts = cluster.countTasksByWorker();
    assertEquals(6, taskCounts.size());
    assertTrue(Collections.min(taskCounts.values()) >= 9, taskCounts::toString);
    terms = cluster.getTerms();
    cluster.simulation.runFor(300_000);
    assertEquals(terms, cluster.getTerms());
  }

  @Test
  void viewRegainsItsParallelism() {
    TestCluster cluster = new TestCluster(1, 1, 2, 2, 1);
    cluster.getMachine("worker-0").killProcess();
    cluster.simulation.runFor(3000);
    cluster.startNode("worker-0");
    cluster.simulation.runFor(40_000);
    assertEquals(2, cluster.getView(cluster.viewIds.getFirst()).taskNodeIds().size());
  }

  @Test
  void busyViewsThatShareAWorkerAreSeparatedOnlyIfAnotherHasRoom() {
    TestCluster cluster = new TestCluster(1, 1, 4, 4, 0);
    for (int count = 0; count < 12; count++) {
      cluster.createView(1);
    }
    cluster.waitUntilRunning();
    Set<Long> busyIds = cluster.findHostedViews("worker-0");
    assertEquals(3, busyIds.size());
    busyIds.forEach(viewId -> cluster.script.busyMicrosByView.put(viewId, 120_000L));
    cluster.simulation.runFor(300_000);
    assertEquals(
        3,
        busyIds.stream().map(viewId -> cluster.getView(viewId).taskNodeIds()).distinct().count());
    assertEquals(2, cluster.getStatus().resets().size());
    cluster.script.busyMicros = 90_000;
    cluster.simulation.runFor(300_000);
    assertEquals(2, cluster.getStatus().resets().size());
  }

  @Test
  void severalOverloadedWorkersAreRelievedTogetherAndNoViewMovesTwice() {
    TestCluster cluster = new TestCluster(1, 1, 12, 12, 0);
    for (int count = 0; count < 72; count++) {
      cluster.createView(1);
    }
    cluster.waitUntilRunning();
    Map<Long, Long> busyMicros = cluster.script.busyMicrosByView;
    // Three workers are 96% busy, and the others 42%, so that no task fits below 48%.
    cluster.viewIds.forEach(viewId -> busyMicros.put(viewId, 21_000L));
    for (String nodeId : List.of("worker-0", "worker-1", "worker-2")) {
      cluster.findHostedViews(nodeId).forEach(viewId -> busyMicros.put(viewId, 48_000L));
    }
    cluster.simulation.runFor(40_000);
    for (String nodeId : cluster.workers.keySet()) {
      long epochMicros = cluster.findHostedViews(nodeId).stream().mapToLong(busyMicros::get).sum();
      assertTrue(epochMicros <= 0.7 * 300_000, nodeId + " is busy for " + epochMicros + " us");
    }
    cluster.simulation.runFor(700_000);
    assertEquals(6, cluster.getStatus().resets().size());
  }

  @Test
  void slowViewsOfBusyWorkersAreNoGeneralOverload() {
    TestCluster cluster = new TestCluster(1, 1, 8, 8, 0);
    for (int count = 0; count < 24; count++) {
      cluster.createView(1);
    }
    cluster.waitUntilRunning();
    // Five workers are 90% busy and have most of the views. The other three are idle.
    Set<Long> slowIds = new HashSet<>();
    for (int index = 0; index < 5; index++) {
      slowIds.addAll(cluster.findHostedViews("worker-" + index));
    }
    slowIds.forEach(viewId -> cluster.script.busyMicrosByView.put(viewId, 90_000L));
    slowIds.forEach(viewId -> cluster.script.delayMillisByView.put(viewId, 160L));
    cluster.simulation.runFor(120_000);
    for (int index = 5; index < 8; index++) {
      assertTrue(cluster.findHostedViews("worker-" + index).stream().anyMatch(slowIds::contains));
    }
  }

  @Test
  void generalOverloadStartsNoMove() {
    TestCluster cluster = new TestCluster(1, 1, 6, 6, 0);
    for (int count = 0; count < 12; count++) {
      cluster.createView(0);
    }
    cluster.waitUntilRunning();
    cluster
        .findHostedViews("worker-0")
        .forEach(viewId -> cluster.script.busyMicrosByView.put(viewId, 100_000L));
    cluster.script.acknowledgementDelayMillis = 250;
    cluster.script.hasBacklog = _ -> true;
    cluster.simulation.runFor(120_000);
    assertEquals(List.of(), cluster.getStatus().resets());
  }

  @Test
  void returnedWorkerGetsOnlyViewsThatAFailureDisplaced() {
    TestCluster cluster = new TestCluster(1, 1, 5, 5, 30, TestCluster.TWO_TASKS_PER_VIEW);
    Map<Long, Long> terms = cluster.getTerms();
    Set<Long> hostedIds = cluster.findHostedViews("worker-0");
    cluster.simulation.runFor(2000);
    cluster.getMachine("worker-0").killProcess();
    cluster.simulation.runFor(20_000);
    cluster.startNode("worker-0");
    cluster.simulation.runFor(120_000);
    assertEquals(hostedIds, cluster.findResetViews(terms));
    assertTrue(cluster.findHostedViews("worker-0").size() >= hostedIds.size() - 1);
  }

  @Test
  void epochOverTheStateLimitDoesNotCommitUntilTheStateShrinks() {
    TestCluster cluster = new TestCluster(1, 1, 3, 3, 1);
    Relation.View definition = (Relation.View) TestRelations.createView("limited", 1, 2).relation();
    long viewId = cluster.changeCatalog(new CreateRelation(definition.withStateLimit(8 << 20), 2));
    cluster.waitUntilRunning();
    cluster.script.stateBytes = 10 << 20;
    cluster.simulation.runFor(100_000);
    ViewStatus view = cluster.getView(viewId);
    assertEquals(
        List.of(ViewState.SUSPENDED, 3L, 1000L),
        List.of(view.state(), view.term(), view.stateBytes()));
    assertEquals("the view's state of 10MB exceeds its state_limit of 8MB", view.lastError());
    cluster.script.stateBytes = 8 << 20;
    cluster.simulation.runFor(120_000);
    assertEquals(ViewState.RUNNING, cluster.getView(viewId).state());
    assertEquals(1, cluster.getView(cluster.viewIds.getFirst()).term());
  }

  @Test
  void viewLeavesAFullDiskEvenIfItThenHasFewerTasks() {
    TestCluster cluster = new TestCluster(1, 1, 2, 2, 1);
    cluster.script.findFailure =
        deploy ->
            deploy.members().get(deploy.task().taskIndex()).nodeId().equals("worker-0")
                ? new TaskFailed(
                    deploy.task(), FailureKind.CAPACITY, SqlState.DISK_FULL, "disk is full", null)
                : null;
    cluster.simulation.runFor(5000);
    assertEquals(List.of("worker-1"), cluster.getView(cluster.viewIds.getFirst()).taskNodeIds());
  }

  @Test
  void newViewWaitsWhileTheLossOfAHostCouldNotBeAbsorbed() {
    TestCluster cluster = new TestCluster(1, 1, 2, 2, 1);
    cluster.script.stateBytes = 1000 << 20;
    cluster.workers.values().forEach(worker -> worker.session.send(new AvailableDisk(100 << 20)));
    cluster.simulation.runFor(1000);
    long viewId = cluster.createView(2);
    cluster.simulation.runFor(5000);
    assertEquals(ViewState.SUSPENDED, cluster.getView(viewId).state());
    cluster.workers.values().forEach(worker -> worker.session.send(new AvailableDisk(1 << 30)));
    cluster.simulation.runFor(3000);
    assertEquals(ViewState.RUNNING, cluster.getView(viewId).state());
  }
}
