package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.client.node.NodeSession;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.NodeState;
import io.termflow.protocol.message.MembershipMessage.NodeStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.model.ProcessState;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitions that leave each Raft group its majority. Times are simulated. */
final class PartialPartitionTest {
  private ScenarioCluster cluster;

  private void startCluster(long seed, int parallelism) {
    cluster = new ScenarioCluster(seed, 3, 3, 4, 4, _ -> {});
    SimulatedProcess frontend = cluster.world.getMachine("writer").getProcess();
    NodeSession.start(
        frontend,
        frontend,
        frontend.listen(List.of(new NodeEnvironment.Acceptor(frontend, Connection.Handler.NONE))),
        new NodeSession.Listener() {});
    for (int index = 0; index < 4; index++) {
      cluster.createView(Workload.PADDED_SHAPE, parallelism);
    }
    cluster.world.runFor(15_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void leaderWithoutWorkersTransfersItsLeadership(long seed) {
    startCluster(seed, 2);
    List<Long> terms = listTerms();
    blockLinks(List.of(findLeader(Role.COORDINATOR)), listNodeIds(Role.WORKER));
    cluster.world.runFor(3500);
    cluster.listViews().forEach(view -> assertTrue(view.stalenessMillis() < 1500, view::toString));
    cluster.world.runFor(20_000);
    assertEquals(terms, listTerms());
    cluster.checkViewsAreCurrent();
  }

  /** One worker keeps its session, as it does if it shares the leader's host. */
  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, true", "4, true", "1, false", "2, false"})
  void firewallAtTheLeaderResetsNothing(long seed, boolean blocksFollowers) {
    startCluster(seed, 2);
    cluster.world.runFor(70 * seed);
    List<Long> terms = listTerms();
    String leaderId = findLeader(Role.COORDINATOR);
    List<String> initiatorIds = new ArrayList<>(listNodeIds(Role.WORKER));
    initiatorIds.removeFirst();
    if (blocksFollowers) {
      initiatorIds.addAll(listNodeIds(Role.COORDINATOR));
      initiatorIds.addAll(listNodeIds(Role.LOG));
      initiatorIds.remove(leaderId);
    }
    initiatorIds.forEach(nodeId -> cluster.world.getNetwork().blockConnections(nodeId, leaderId));
    cluster.world.runFor(2000);
    assertFalse(List.of(leaderId, "none").contains(findLeader(Role.COORDINATOR)));
    cluster.world.runFor(15_000);
    assertEquals(terms, listTerms());
    cluster.checkViewsAreCurrent();
  }

  /** The follower is not late yet when the worker is, and keeps its session as a busy process. */
  @ParameterizedTest
  @CsvSource({"false, 2000", "true, 4000"})
  void silentFollowerDoesNotPreventTheTransfer(boolean isReachable, long maxTransferMillis) {
    startCluster(1, 2);
    List<Long> terms = listTerms();
    List<String> leaderIds = List.of(findLeader(Role.COORDINATOR));
    List<String> followerIds = new ArrayList<>(listNodeIds(Role.COORDINATOR));
    followerIds.removeAll(leaderIds);
    blockLinks(leaderIds, List.of(cluster.listViews().getFirst().taskNodeIds().getFirst()));
    cluster.world.runFor(300);
    SimulatedMachine follower = cluster.world.getMachine(followerIds.getFirst());
    follower.getProcess().setPausedState(ProcessState.BUSY);
    follower.setPaused(true);
    if (!isReachable) {
      blockLinks(leaderIds, List.of(follower.getName()));
    }
    cluster.world.runFor(maxTransferMillis);
    assertEquals(followerIds.getLast(), findLeader(Role.COORDINATOR));
    cluster.world.runFor(10_000);
    assertEquals(terms, listTerms());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void isolatedMajorityOfCoordinatorsResetsNothing(long seed) {
    startCluster(seed, 2);
    List<Long> terms = listTerms();
    List<String> isolatedIds = new ArrayList<>(listNodeIds(Role.COORDINATOR));
    String leaderId = findLeader(Role.COORDINATOR);
    // With an even seed, the isolated pair elects a leader that no worker ever registers with.
    isolatedIds.remove(
        isolatedIds.stream()
            .filter(nodeId -> nodeId.equals(leaderId) == (seed % 2 == 0))
            .findFirst()
            .orElseThrow());
    blockLinks(
        isolatedIds,
        cluster.world.getMachines().stream()
            .map(SimulatedMachine::getName)
            .filter(nodeId -> !isolatedIds.contains(nodeId))
            .toList());
    cluster.world.runFor(seed <= 2 ? 20_000 : 100_000);
    cluster.world.getNetwork().healPartitions();
    cluster.world.runFor(15_000);
    assertEquals(terms, listTerms());
    cluster.checkViewsAreCurrent();
  }

  /** With TCP's backoff, a connection can resume after twice the outage's duration. */
  @ParameterizedTest
  @CsvSource({"1500, 1", "3200, 1", "3200, 3", "5000, 1", "5000, 3", "7000, 0"})
  void staggeredReturnAfterAShortOutageResetsNothing(long outageMillis, int delayedWorkerCount) {
    startCluster(outageMillis, 2);
    List<Long> terms = listTerms();
    List<String> coordinatorIds = listNodeIds(Role.COORDINATOR);
    blockLinks(coordinatorIds, listNodeIds(Role.WORKER));
    blockLinks(coordinatorIds, listNodeIds(Role.LOG));
    blockLinks(coordinatorIds, List.of("writer"));
    cluster.world.runFor(outageMillis);
    cluster.world.getNetwork().healPartitions();
    blockLinks(coordinatorIds, listNodeIds(Role.WORKER).subList(0, delayedWorkerCount));
    cluster.world.runFor(outageMillis);
    cluster.world.getNetwork().healPartitions();
    cluster.world.runFor(15_000);
    assertEquals(terms, listTerms());
    cluster.checkViewsAreCurrent();
  }

  /** The other workers keep their sessions, so no registration marks the end of the outage. */
  @ParameterizedTest
  @CsvSource({"0, 2500", "1000, 7400"})
  void viewsLeaveAWorkerThatFailsBeforeAShortOutage(long outageDelayMillis, long outageMillis) {
    startCluster(1, 2);
    String workerId = cluster.listViews().getFirst().taskNodeIds().getFirst();
    cluster.world.getMachine(workerId).losePower();
    cluster.world.runFor(outageDelayMillis);
    List<SimulatedMachine> survivors =
        cluster.workers.stream().filter(worker -> !worker.getName().equals(workerId)).toList();
    survivors.forEach(worker -> worker.getProcess().setPausedState(ProcessState.BUSY));
    survivors.forEach(worker -> worker.setPaused(true));
    cluster.world.runFor(outageMillis);
    survivors.forEach(worker -> worker.setPaused(false));
    cluster.world.runFor(12_000);
    cluster.listViews().forEach(view -> assertFalse(view.taskNodeIds().contains(workerId)));
    cluster.checkViewsAreCurrent();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void viewsLeaveAWorkerThatDoesNotReturnWithTheOthers(long seed) {
    startCluster(seed, 2);
    List<String> workerIds = listNodeIds(Role.WORKER);
    blockLinks(listNodeIds(Role.COORDINATOR), workerIds);
    cluster.world.runFor(20_000);
    assertTrue(
        listNodes().stream()
            .filter(node -> node.node().role() == Role.WORKER)
            .allMatch(node -> node.state() == NodeState.DEAD));
    cluster.world.getMachine(workerIds.getFirst()).losePower();
    cluster.world.getNetwork().healPartitions();
    cluster.world.runFor(15_000);
    cluster.checkViewsAreCurrent();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void leadersWithoutFrontendsTransferTheirLeadership(long seed) {
    startCluster(seed, 2);
    List<Long> terms = listTerms();
    for (Role role : List.of(Role.COORDINATOR, Role.LOG)) {
      String leaderId = findLeader(role);
      blockLinks(List.of(leaderId), List.of("writer"));
      cluster.world.runFor(4000);
      for (int second = 0; second < 40; second++) {
        assertFalse(findLeader(role).equals(leaderId), leaderId);
        cluster.world.runFor(1000);
      }
    }
    assertEquals(terms, listTerms());
    cluster.checkViewsAreCurrent();
  }

  @ParameterizedTest
  @CsvSource({"false, 4000", "true, 8000"})
  void logLeaderWithoutCoordinatorsTransfersItsLeadership(
      boolean reachesFrontend, long maxTransferMillis) {
    startCluster(1, 2);
    List<Long> terms = listTerms();
    String leaderId = findLeader(Role.LOG);
    blockLinks(List.of(leaderId), listNodeIds(Role.COORDINATOR));
    if (!reachesFrontend) {
      blockLinks(List.of(leaderId), listNodeIds(Role.WORKER));
      blockLinks(List.of(leaderId), List.of("writer"));
    }
    cluster.world.runFor(maxTransferMillis);
    String successorId = findLeader(Role.LOG);
    assertFalse(List.of(leaderId, "none").contains(successorId), successorId);
    for (int second = 0; second < 20; second++) {
      cluster.world.runFor(1000);
      assertEquals(successorId, findLeader(Role.LOG));
    }
    assertEquals(terms, listTerms());
    cluster.checkViewsAreCurrent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logLeaderMovesIfTheCoordinatorsCannotConnectToItsFollowers(boolean blocksLeader) {
    startCluster(1, 2);
    String leaderId = findLeader(Role.LOG);
    for (String serverId : listNodeIds(Role.LOG)) {
      if (blocksLeader || !serverId.equals(leaderId)) {
        listNodeIds(Role.COORDINATOR)
            .forEach(nodeId -> cluster.world.getNetwork().blockConnections(nodeId, serverId));
      }
    }
    blockLinks(List.of(leaderId), List.of("writer"));
    cluster.world.runFor(4000);
    assertFalse(List.of(leaderId, "none").contains(findLeader(Role.LOG)));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void leaderStaysIfEachCoordinatorLacksAnotherWorker(long seed) {
    startCluster(seed, 2);
    String leaderId = findLeader(Role.COORDINATOR);
    for (int index = 0; index < 3; index++) {
      blockLinks(List.of("coordinator-" + index), List.of("worker-" + index));
    }
    for (int second = 0; second < 30; second++) {
      cluster.world.runFor(1000);
      assertEquals(leaderId, findLeader(Role.COORDINATOR));
    }
    cluster.checkViewsAreCurrent();
  }

  @ParameterizedTest
  @ValueSource(longs = {1800, 4000, 10_000})
  void leaderStaysIfAFollowerAndAllWorkersStall(long stallMillis) {
    startCluster(stallMillis, 2);
    String leaderId = findLeader(Role.COORDINATOR);
    List<String> stalledIds = new ArrayList<>(listNodeIds(Role.COORDINATOR));
    stalledIds.remove(leaderId);
    stalledIds.removeFirst();
    stalledIds.addAll(listNodeIds(Role.WORKER));
    for (int stallIndex = 0; stallIndex < 3; stallIndex++) {
      stalledIds.forEach(nodeId -> cluster.world.getMachine(nodeId).setPaused(true));
      cluster.world.runFor(stallMillis);
      stalledIds.forEach(nodeId -> cluster.world.getMachine(nodeId).setPaused(false));
      cluster.world.runFor(3000);
      assertEquals(leaderId, findLeader(Role.COORDINATOR));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void viewsLeaveAWorkerWithoutTheLog(int parallelism) {
    startCluster(parallelism, parallelism);
    String workerId = cluster.listViews().getFirst().taskNodeIds().getFirst();
    blockLinks(List.of(workerId), listNodeIds(Role.LOG));
    cluster.world.runFor(5000);
    List<Long> terms = listTerms();
    cluster.world.runFor(30_000);
    assertEquals(terms, listTerms());

    cluster.checkViewsAreCurrent();
    cluster.world.getNetwork().healPartitions();
    cluster.world.runFor(30_000);
    listNodes().forEach(node -> assertEquals(NodeState.ALIVE, node.state(), node::toString));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void partitionOfAllWorkersFromTheLogResetsNothing(long seed) {
    startCluster(seed, 2);
    List<Long> terms = listTerms();
    blockLinks(listNodeIds(Role.WORKER), listNodeIds(Role.LOG));
    cluster.world.runFor(20_000 + 300 * seed);
    cluster.world.getNetwork().healPartitions();
    cluster.world.runFor(10_000);
    assertEquals(terms, listTerms());
    cluster.checkViewsAreCurrent();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void overloadCausesNoElection(long seed) {
    startCluster(seed, 2);
    List<Long> terms = listTerms();
    List<String> leaderIds = List.of(findLeader(Role.COORDINATOR), findLeader(Role.LOG));
    cluster.workers.forEach(worker -> worker.throttleProcessor(10, 700));
    cluster.world.getMachine("writer").throttleProcessor(10, 700);
    for (int second = 0; second < 30; second++) {
      cluster.world.runFor(1000);
      assertEquals(leaderIds, List.of(findLeader(Role.COORDINATOR), findLeader(Role.LOG)));
    }
    assertEquals(terms, listTerms());
  }

  private void blockLinks(List<String> firstIds, List<String> secondIds) {
    for (String firstId : firstIds) {
      for (String secondId : secondIds) {
        cluster.world.getNetwork().blockLink(firstId, secondId);
        cluster.world.getNetwork().blockLink(secondId, firstId);
      }
    }
  }

  private List<Long> listTerms() {
    return cluster.listViews().stream().map(ViewStatus::term).toList();
  }

  private List<NodeStatus> listNodes() {
    return cluster.callCoordinator(new GetClusterStatus()).nodes();
  }

  private List<String> listNodeIds(Role role) {
    return cluster.world.getMachines().stream()
        .filter(machine -> machine.getConfig().role() == role)
        .map(SimulatedMachine::getName)
        .toList();
  }

  private String findLeader(Role role) {
    return listNodes().stream()
        .filter(node -> node.isLeader() && node.node().role() == role)
        .map(node -> node.node().nodeId())
        .findFirst()
        .orElse("none");
  }
}
