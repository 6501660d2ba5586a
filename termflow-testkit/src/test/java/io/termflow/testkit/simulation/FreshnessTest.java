package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.NodeState;
import io.termflow.protocol.message.MembershipMessage.NodeStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.model.ProcessState;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.worker.WorkerNode;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The {@code freshness} option, with and without faults. Times are simulated. */
final class FreshnessTest {
  private static final long NO_OPTION = 0;
  private static final long MINUTE_MILLIS = 60_000;
  private static final int SEED_COUNT = 5;

  private final Map<Long, Long> freshMillisByViewId = new HashMap<>();
  private ScenarioCluster cluster;

  /** Starts a cluster with a view of two tasks for each of {@code freshnessMillis}. */
  private void startCluster(long seed, int workerCount, int hostCount, long... freshnessMillis) {
    cluster = new ScenarioCluster(seed, 3, workerCount, hostCount);
    for (long millis : freshnessMillis) {
      createView(Workload.PADDED_SHAPE, 2, millis);
    }
    awaitSteadyState();
  }

  private void awaitSteadyState() {
    cluster.world.runFor(12_000 + cluster.world.getRandom().nextLong(300));
    freshMillisByViewId.clear();
    recordStaleness(new HashMap<>());
  }

  private void createView(Workload.Shape shape, int parallelism, long freshnessMillis) {
    Relation.View view =
        shape
            .view()
            .withSchema("view_" + cluster.views.size(), shape.view().columns(), List.of())
            .withFreshness(freshnessMillis);
    cluster.views.add(
        new History.View(
            cluster.changeCatalog(new CreateRelation(view, parallelism)), view, shape));
  }

  /** The last view depends on all others, which have {@code inputMillis}. */
  private void startDependentViews(long seed, long inputMillis, long dependentMillis) {
    startDependentViews(seed, 8, inputMillis, dependentMillis);
  }

  private void startDependentViews(
      long seed, int workerCount, long inputMillis, long dependentMillis) {
    cluster = new ScenarioCluster(seed, 3, workerCount, workerCount);
    for (Workload.Shape shape : Workload.UPSTREAM_SHAPES) {
      cluster.history.addUpstreamView(shape.view().id());
      createView(shape, 2, inputMillis);
    }
    createView(Workload.NESTED_DIAMOND_SHAPE, 2, dependentMillis);
    awaitSteadyState();
  }

  @ParameterizedTest
  @ValueSource(longs = {500, 1000, 2000, 10_000, MINUTE_MILLIS})
  void viewStaysWithinHalfWithoutAFault(long freshnessMillis) {
    startCluster(1, 6, 6, freshnessMillis, NO_OPTION);
    List<ViewStatus> before = cluster.listViews();
    long maxMillis = measureStalenessMillis(0, 40_000);
    List<ViewStatus> after = cluster.listViews();

    assertTrue(maxMillis <= freshnessMillis / 2, maxMillis + " ms");
    assertEquals(
        List.of(freshnessMillis, NO_OPTION),
        after.stream().map(ViewStatus::freshnessMillis).toList());
    assertEquals(40_000.0 / Math.min(freshnessMillis / 4, 8000), countEpochs(before, after, 0), 2);
    assertEquals(40_000.0 / 300, countEpochs(before, after, 1), 2);
    assertEquals(List.of(1L, 1L), listTerms());
  }

  @ParameterizedTest
  @CsvSource({
    // workers, hosts, freshness, whole host, limit
    "8, 8, 1000, false, 650", "8, 1, 1000, false, 650", "16, 4, 1000, true, 650",
    "8, 8, 500, false, 400", "8, 8, 4000, false, 2200", "3, 3, 1000, false, 1000"
  })
  void viewLeavesASilentMemberInTime(
      int workerCount, int hostCount, long freshnessMillis, boolean isHostLost, long limitMillis) {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      startCluster(seed, workerCount, hostCount, freshnessMillis, freshnessMillis, NO_OPTION);
      SimulatedMachine member = getMember(0);
      if (isHostLost) {
        listHostWorkers(member).forEach(SimulatedMachine::losePower);
      } else {
        member.setPaused(true);
      }
      long maxMillis = measureStalenessMillis(0, 6000);
      assertTrue(maxMillis <= limitMillis, "seed " + seed + ": " + maxMillis + " ms");
      assertEquals(2, listTerms().getFirst());
      cluster.checkViewsAreCurrent();
    }
  }

  @Test
  void dependentOnThreeMachinesWaitsForASilentHolderOnce() {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      startDependentViews(seed, 3, 1000, 1000);
      int dependentIndex = cluster.views.size() - 1;
      getMember(dependentIndex).setPaused(true);
      long maxMillis = measureStalenessMillis(dependentIndex, 6000);
      assertTrue(maxMillis <= 1000, "seed " + seed + ": " + maxMillis + " ms");
      cluster.checkViewsAreCurrent();
    }
  }

  @Test
  void viewLeavesAMemberThatFailsWithTheLeader() {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      startCluster(seed, 12, 6, 1000, 1000, 1000);
      List<SimulatedMachine> lostWorkers = listHostWorkers(getMember(0));
      List<String> lostIds = lostWorkers.stream().map(SimulatedMachine::getName).toList();
      List<Long> expectedTerms =
          cluster.listViews().stream()
              .map(view -> Collections.disjoint(view.taskNodeIds(), lostIds) ? 1L : 2L)
              .toList();
      getLeader().losePower();
      lostWorkers.forEach(SimulatedMachine::losePower);
      long maxMillis = measureStalenessMillis(0, 6000);
      assertTrue(maxMillis <= 1250, "seed " + seed + ": " + maxMillis + " ms");
      assertEquals(expectedTerms, listTerms());
      cluster.checkViewsAreCurrent();
    }
  }

  @Test
  void stallMovesOnlyTheViewThatAsksAndChangesNoNodeState() {
    startCluster(1, 4, 4, 1000);
    LongStream.of(NO_OPTION, MINUTE_MILLIS)
        .forEach(millis -> createView(Workload.PADDED_SHAPE, 4, millis));
    awaitSteadyState();
    SimulatedMachine member = getMember(0);
    for (int step = 0; step < 100; step++) {
      member.setPaused(step < 30);
      cluster.world.runFor(50);
      listNodes().forEach(node -> assertEquals(NodeState.ALIVE, node.state(), node::toString));
    }
    assertEquals(List.of(2L, 1L, 1L), listTerms());
  }

  @Test
  void shorterStallsMoveNothing() {
    startCluster(1, 6, 6, 1000);
    for (int round = 0; round < 50; round++) {
      pauseMachines(List.of(getMember(0)), 180);
      cluster.world.runFor(337);
    }
    assertEquals(List.of(1L), listTerms());
  }

  @Test
  void collectionMovesNothing() {
    startCluster(1, 12, 6, 1000);
    getMember(0).getProcess().setPausedState(ProcessState.BUSY);
    pauseMachines(List.of(getMember(0)), 1400);
    cluster.world.runFor(3000);
    assertEquals(List.of(1L), listTerms());
  }

  @Test
  void ownWorkMovesNothing() {
    assertTrue(measureOverload(4, 2, 1000).getFirst() > 5000);
    assertEquals(List.of(1L), listTerms());
  }

  @Test
  void shorterFreshnessGetsMoreOfAnOverloadedWorker() {
    List<Long> maxMillis = measureOverload(1, 1, MINUTE_MILLIS, NO_OPTION, 1000);
    assertTrue(
        maxMillis.get(2) < 0.75 * maxMillis.get(1) && maxMillis.get(1) < 0.8 * maxMillis.get(0),
        maxMillis::toString);
  }

  /**
   * Returns the worst staleness of each view, while all process a statement that takes one of them
   * 10 s.
   */
  private List<Long> measureOverload(int workerCount, int parallelism, long... freshnessMillis) {
    SlowPrograms programs = new SlowPrograms();
    programs.setStepsPerInputByte(0);
    cluster = new ScenarioCluster(1, 1, workerCount, workerCount);
    for (SimulatedMachine worker : cluster.workers) {
      worker.killProcess();
      WorkerNode.start(worker.startProcess(), programs);
      worker.setYieldMicros(2000);
    }
    cluster.world.runFor(2000);
    LongStream.of(freshnessMillis)
        .forEach(millis -> createView(Workload.PADDED_SHAPE, parallelism, millis));
    awaitSteadyState();
    programs.setStepsPerInputByte(0.2);
    cluster.writer.setLargeStatementCount(1);
    Map<Long, Long> maxMillis = measureStalenessByViewId(60_000);
    return cluster.views.stream().map(view -> maxMillis.get(view.id())).toList();
  }

  @Test
  void overloadOfAllWorkersMovesNothing() {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      startCluster(seed, 12, 6, 1000, 1000, 1000, 1000, 1000, 1000);
      for (SimulatedMachine worker : cluster.workers) {
        worker.throttleProcessor(10, 400);
        cluster.world.runFor(33);
      }
      cluster.world.runFor(20_000);
      assertEquals(Collections.nCopies(6, 1L), listTerms(), "seed " + seed);
    }
  }

  @Test
  void generalOverloadLengthensShortEpochsUntilItEnds() {
    startCluster(1, 6, 6, LongStream.generate(() -> 1000).limit(16).toArray());
    cluster.workers.forEach(worker -> worker.setMaxDiskDelayMicros(220_000));
    cluster.world.runFor(10_000);
    List<ViewStatus> before = cluster.listViews();
    cluster.world.runFor(10_000);
    long overloadedEpochCount = countEpochs(before, cluster.listViews(), 0);
    assertTrue(overloadedEpochCount <= 34, overloadedEpochCount + " epochs");

    cluster.workers.forEach(worker -> worker.setMaxDiskDelayMicros(2000));
    awaitSteadyState();
    before = cluster.listViews();
    cluster.world.runFor(10_000);
    assertEquals(40, countEpochs(before, cluster.listViews(), 0), 1);
    getMember(0).setPaused(true);
    assertTrue(measureStalenessMillis(0, 3000) <= 750);
    cluster.checkViewsAreCurrent();
  }

  @ParameterizedTest
  @ValueSource(longs = {200, 280, 600, 3000})
  void pauseOfTheLeaderMovesNothing(long pauseMillis) {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      startCluster(seed, 12, 6, 500, 1000, 1000, 1000);
      pauseMachines(List.of(getLeader()), pauseMillis);
      cluster.world.runFor(5000);
      assertEquals(Collections.nCopies(4, 1L), listTerms(), "seed " + seed);
    }
  }

  @Test
  void movesHaveABudget() {
    startCluster(1, 8, 8, 1000);
    for (int round = 0; round < 6; round++) {
      pauseMachines(List.of(getMember(0)), 700);
      cluster.world.runFor(500);
    }
    assertEquals(List.of(4L), listTerms());

    cluster.world.runFor(5000);
    pauseMachines(List.of(getMember(0)), 700);
    assertEquals(List.of(5L), listTerms());
    cluster.checkViewsAreCurrent();
  }

  @ParameterizedTest
  @CsvSource({"60000, 1000, 500", "0, 500, 250", "60000, 0, 600", "60000, 60000, 30000"})
  void inputsAreAsFreshAsTheirDependentNeeds(
      long inputMillis, long dependentMillis, long limitMillis) {
    startDependentViews(1, inputMillis, dependentMillis);
    List<ViewStatus> before = cluster.listViews();
    long maxMillis = measureStalenessMillis(cluster.views.size() - 1, 40_000);
    assertTrue(maxMillis <= limitMillis, maxMillis + " ms");
    assertEquals(
        dependentMillis == MINUTE_MILLIS, countEpochs(before, cluster.listViews(), 0) < 10);
  }

  @Test
  void inputsLeaveASilentMemberForTheirDependent() {
    for (long seed = 1; seed <= 3 * SEED_COUNT; seed++) {
      startDependentViews(seed, MINUTE_MILLIS, 1000);
      getMember(0).setPaused(true);
      long maxMillis = measureStalenessMillis(cluster.views.size() - 1, 5000);
      assertTrue(maxMillis <= 1000, "seed " + seed + ": " + maxMillis + " ms");
      assertNotEquals(1, listTerms().getFirst());
    }
  }

  private static long countEpochs(List<ViewStatus> before, List<ViewStatus> after, int viewIndex) {
    return after.get(viewIndex).committedEpoch() - before.get(viewIndex).committedEpoch();
  }

  private void pauseMachines(List<SimulatedMachine> machines, long durationMillis) {
    machines.forEach(machine -> machine.setPaused(true));
    cluster.world.runFor(durationMillis);
    machines.forEach(machine -> machine.setPaused(false));
  }

  private SimulatedMachine getMember(int viewIndex) {
    return cluster.world.getMachine(cluster.listViews().get(viewIndex).taskNodeIds().getFirst());
  }

  private SimulatedMachine getLeader() {
    return listNodes().stream()
        .filter(node -> node.isLeader() && node.node().role() == Role.COORDINATOR)
        .map(node -> cluster.world.getMachine(node.node().nodeId()))
        .findFirst()
        .orElseThrow();
  }

  private List<SimulatedMachine> listHostWorkers(SimulatedMachine member) {
    return cluster.workers.stream()
        .filter(worker -> worker.getConfig().hostId().equals(member.getConfig().hostId()))
        .toList();
  }

  private List<NodeStatus> listNodes() {
    return cluster.callCoordinator(new GetClusterStatus()).nodes();
  }

  private List<Long> listTerms() {
    return cluster.listViews().stream().map(ViewStatus::term).toList();
  }

  private long measureStalenessMillis(int viewIndex, long durationMillis) {
    return measureStalenessByViewId(durationMillis).get(cluster.views.get(viewIndex).id());
  }

  /** A new leader's estimate is up to a second too high, so each view keeps its best one. */
  private Map<Long, Long> measureStalenessByViewId(long durationMillis) {
    Map<Long, Long> maxMillis = new HashMap<>();
    for (long endMicros = cluster.world.getTimeMicros() + durationMillis * 1000;
        cluster.world.getTimeMicros() < endMicros;
        cluster.world.runFor(10)) {
      recordStaleness(maxMillis);
    }
    return maxMillis;
  }

  private void recordStaleness(Map<Long, Long> maxMillis) {
    List<ViewStatus> views = cluster.listViews();
    long nowMillis = cluster.world.getTimeMicros() / 1000;
    for (ViewStatus view : views) {
      long freshMillis =
          freshMillisByViewId.merge(view.viewId(), nowMillis - view.stalenessMillis(), Math::max);
      maxMillis.merge(view.viewId(), nowMillis - freshMillis, Math::max);
    }
  }
}
