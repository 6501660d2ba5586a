package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.CatalogMessage.ChangeCatalog;
import io.termflow.protocol.message.CatalogMessage.ResetView;
import io.termflow.protocol.message.CatalogMessage.SetParallelism;
import io.termflow.protocol.message.MembershipMessage.ClusterStatus;
import io.termflow.protocol.message.MembershipMessage.NodeState;
import io.termflow.protocol.message.MembershipMessage.ResetOutcome;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class LeaderChangeTest {
  @Test
  void newLeaderAdoptsOpenBarriersAndResetsNothing() {
    for (int seed = 0; seed < 12; seed++) {
      TestCluster cluster = new TestCluster(seed, 3, 8, 4, 10);
      Map<Long, Long> terms = cluster.getTerms();
      // One task per view lags, so that barriers with earlier times are open at the change.
      cluster.script.isStalled = task -> task.taskIndex() == 0;
      cluster.simulation.runFor(300 + 70 * seed);
      String leader = cluster.getLeaderName();
      switch (seed % 3) {
        case 0 -> cluster.getMachine(leader).killProcess();
        case 1 -> cluster.getMachine(leader).setPaused(true);
        default -> cluster.simulation.getNetwork().isolateMachine(leader);
      }
      cluster.simulation.runFor(2000);
      cluster.resumeTasks();
      cluster.waitUntilRunning();
      cluster.waitUntil(() -> cluster.getNodeState(leader) == NodeState.DEAD);

      cluster.getMachine(leader).setPaused(false);
      cluster.simulation.getNetwork().healPartitions();
      cluster.simulation.runFor(5000);
      cluster.waitUntilRunning();
      assertEquals(terms, cluster.getTerms(), "seed " + seed);
    }
  }

  @Test
  void restartedCoordinatorIsQuarantinedUntilItHasCaughtUp() {
    TestCluster cluster = new TestCluster(1, 3, 8, 4, 10);
    String leader = cluster.getLeaderName();
    String follower = leader.equals("coordinator-0") ? "coordinator-1" : "coordinator-0";
    cluster.getMachine(follower).killProcess();
    cluster.waitUntil(() -> cluster.getNodeState(follower) == NodeState.DEAD);

    AtomicBoolean isRecovering = new AtomicBoolean(true);
    CoordinatorNode.start(
        cluster.getMachine(follower).startProcess(),
        (_, _, _, _) ->
            new ConsensusGroup() {
              @Override
              public CompletableFuture<?> appendEntry(long term, byte[] entry) {
                throw new AssertionError("a follower appended an entry in term " + term);
              }

              @Override
              public CompletableFuture<?> confirmLeadership(long term) {
                throw new AssertionError("a follower confirmed its leadership of term " + term);
              }

              @Override
              public boolean isRecovering() {
                return isRecovering.get();
              }
            });
    for (int index = 0; index < 1000; index++) {
      assertNotEquals(NodeState.ALIVE, cluster.getNodeState(follower));
      cluster.simulation.runFor(1);
    }
    assertEquals(NodeState.QUARANTINED, cluster.getNodeState(follower));
    isRecovering.set(false);
    cluster.waitUntil(() -> cluster.getNodeState(follower) == NodeState.ALIVE);
  }

  @Test
  void workerThatDiesWithTheLeaderIsReplaced() {
    TestCluster cluster = new TestCluster(1, 3, 8, 4, 10);
    Map<Long, Long> terms = cluster.getTerms();
    Set<Long> hostedViews = cluster.findHostedViews("worker-3");
    cluster.getMachine(cluster.getLeaderName()).killProcess();
    cluster.getMachine("worker-3").killProcess();
    cluster.waitUntilRunning();
    assertEquals(hostedViews, cluster.findResetViews(terms));
  }

  @Test
  void restartOfTheWholeClusterRestoresEachViewOnItsWorkers() {
    TestCluster cluster = new TestCluster(1, 3, 12, 4, 10);
    List<ViewStatus> before = cluster.getStatus().views();
    List<String> names =
        cluster.simulation.getMachines().stream()
            .map(SimulatedMachine::getName)
            .filter(name -> !name.equals("client"))
            .toList();
    names.forEach(name -> cluster.getMachine(name).losePower());
    for (String name : names) {
      cluster.startNode(name);
      cluster.simulation.runFor(1500);
    }
    cluster.waitUntilRunning();
    for (ViewStatus view : before) {
      assertEquals(view.taskNodeIds(), cluster.getView(view.viewId()).taskNodeIds());
      assertEquals(2, cluster.getView(view.viewId()).term());
    }
  }

  @Test
  void epochTimeNeverDecreasesWhenTheClockStepsBack() {
    TestCluster cluster = new TestCluster(1, 1, 2, 2, 1);
    long timeMicros = cluster.readEpochs().get(cluster.viewIds.getFirst()).timeMicros();
    assertTrue(
        timeMicros <= cluster.simulation.getWallMicros()
            && timeMicros > cluster.simulation.getWallMicros() - 1_300_000);
    cluster.getMachine("coordinator-0").setClockOffsetMicros(-3_600_000_000L);
    cluster.waitUntilRunning();
    cluster.changeCatalog(new ResetView(cluster.viewIds.getFirst()));
    cluster.waitUntilRunning();
    assertTrue(cluster.readEpochs().get(cluster.viewIds.getFirst()).timeMicros() >= timeMicros);
  }

  /** The script checks that no term is issued twice, and that reads never go backwards. */
  @Test
  void everyViewCommitsAgainAfterRandomFaults() {
    for (int seed = 0; seed < Integer.getInteger("seedCount", 40); seed++) {
      try {
        runRandomFaults(seed);
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed, failure);
      }
    }
  }

  private static void runRandomFaults(long seed) {
    TestCluster cluster = new TestCluster(seed, 3, 7, 4, 6);
    RandomGenerator random = new SplittableRandom(seed);
    List<String> names =
        cluster.simulation.getMachines().stream()
            .map(SimulatedMachine::getName)
            .filter(name -> !name.equals("client"))
            .toList();
    cluster.simulation.getNetwork().setMaxDelayMicros(random.nextLong(100, 30_000));
    for (int round = 0; round < 8; round++) {
      for (int fault = random.nextInt(1, 5); fault > 0; fault--) {
        cluster.script.logEndOffset++;
        injectFault(
            cluster,
            cluster.getMachine(names.get(random.nextInt(names.size()))),
            names.get(random.nextInt(names.size())),
            random);
        cluster.simulation.runFor(random.nextInt(random.nextBoolean() ? 20 : 1500));
      }
      cluster.simulation.getNetwork().healPartitions();
      for (String name : names) {
        cluster.getMachine(name).setPaused(false);
        if (!cluster.getMachine(name).isRunning()) {
          cluster.startNode(name);
        }
      }
      cluster.readEpochs();
    }
    cluster.simulation.runFor(5000);
    cluster.waitUntilRunning();
    ClusterStatus status = cluster.getStatus();
    assertTrue(status.views().stream().allMatch(view -> view.state() == ViewState.RUNNING));
    assertTrue(
        status.resets().stream().noneMatch(reset -> reset.outcome() == ResetOutcome.IN_PROGRESS));
    assertEquals(
        status.views().stream().mapToInt(view -> view.taskNodeIds().size()).sum(),
        cluster.workers.values().stream().mapToInt(worker -> worker.listTasks().size()).sum(),
        "stale tasks are fenced");
  }

  private static void injectFault(
      TestCluster cluster, SimulatedMachine machine, String otherName, RandomGenerator random) {
    switch (random.nextInt(7)) {
      case 0 -> machine.killProcess();
      case 1 -> machine.losePower();
      case 2 -> machine.setPaused(true);
      case 3 -> cluster.simulation.getNetwork().isolateMachine(machine.getName());
      case 4 -> cluster.simulation.getNetwork().blockLink(machine.getName(), otherName);
      case 5 ->
          cluster.startCall(
              new ChangeCatalog(
                  random.nextLong(),
                  new SetParallelism(cluster.viewIds.get(random.nextInt(6)), random.nextInt(4))));
      default -> {
        if (machine.isRunning()) {
          machine.getProcess().breakConnections();
        }
      }
    }
  }
}
