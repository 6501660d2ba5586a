package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.client.node.NodeSession;
import io.termflow.coordinator.CoordinatorNode;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.log.LogNode;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.DropRelations;
import io.termflow.protocol.message.CatalogMessage.GetCatalog;
import io.termflow.protocol.message.CatalogMessage.Rebalance;
import io.termflow.protocol.message.CatalogMessage.SetDraining;
import io.termflow.protocol.message.CatalogMessage.SetRetention;
import io.termflow.protocol.message.MembershipMessage.ClusterStatus;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.protocol.runtime.OperatorRequest;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedDisk;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.simulation.SimulatedProcess;
import io.termflow.worker.WorkerNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator or log server without peers must stop if its directory has lost entries. */
final class OlderDiskTest {
  private static final long TIMEOUT_MILLIS = 60_000;

  private final List<SimulatedMachine> machines = new ArrayList<>();
  private SimulatedCluster cluster;
  private SimulatedClient client;
  private int writeCount;
  private Runnable emptyLog;

  @ParameterizedTest
  @CsvSource({
    "log-0, older, false, has lost acknowledged writes",
    "log-0, older, true, has lost acknowledged writes",
    "log-0, empty, false, has lost the acknowledged writes",
    "coordinator-0, older, false, has lost committed changes",
    "coordinator-0, older, true, has lost committed changes",
    "coordinator-0, empty, false, has lost committed changes",
    "coordinator-0, empty, true, has lost committed changes"
  })
  void nodeIsRefusedUntilItsCurrentDirectoryReturns(
      String name, String diskKind, boolean restartsAll, String expectedError) {
    startCluster(1);
    SimulatedMachine machine = cluster.getMachine(name);
    SimulatedDisk replacement =
        diskKind.equals("older") ? machine.getDisk().copyDisk() : new SimulatedDisk();
    Runnable replacementLog = diskKind.equals("older") ? cluster.copyCoordinatorLog() : emptyLog;
    writeAndCreateView();
    List<SimulatedMachine> restarted = restartsAll ? machines : List.of(machine);
    restarted.forEach(SimulatedMachine::losePower);
    SimulatedDisk current = machine.getDisk();
    machine.replaceDisk(replacement);
    Runnable currentLog = cluster.copyCoordinatorLog();
    boolean isCoordinator = machine.getConfig().role() == Role.COORDINATOR;
    if (isCoordinator) {
      replacementLog.run();
    }

    // Each start appends entries, which must not make the older log acceptable.
    for (int attempt = 0; attempt < 20; attempt++) {
      assertNodeIsRefused(machine, expectedError);
    }

    machine.replaceDisk(current);
    if (isCoordinator) {
      currentLog.run();
    }
    startStoppedNodes();
    cluster.runFor(2000);
    writeAndCreateView();
    assertEquals(2, getStatus().views().size());
    assertTrue(machines.stream().allMatch(SimulatedMachine::isRunning));
  }

  /** The running nodes do not register with a leader below the term that they have witnessed. */
  @Test
  void olderCopyWithALowerTermIsRefusedByTheRunningLogServer() {
    startCluster(1);
    SimulatedMachine coordinator = cluster.getMachine("coordinator-0");
    Runnable olderLog = cluster.copyCoordinatorLog();
    Runnable olderTerm = cluster.copyCoordinatorTerm();
    for (int restart = 0; restart < 3; restart++) {
      coordinator.killProcess();
      startStoppedNodes();
      cluster.runFor(3000);
    }
    writeAndCreateView();
    coordinator.killProcess();
    Runnable currentLog = cluster.copyCoordinatorLog();
    Runnable currentTerm = cluster.copyCoordinatorTerm();
    olderLog.run();
    olderTerm.run();
    assertNodeIsRefused(coordinator, "node log-0 has seen");

    currentLog.run();
    currentTerm.run();
    startStoppedNodes();
    cluster.runFor(2000);
    writeAndCreateView();
    assertTrue(machines.stream().allMatch(SimulatedMachine::isRunning));
  }

  /** Each start of the copy raises its term above that of the current directory. */
  @Test
  void runningNodesFollowTheCurrentDirectoryAfterRestartsOfAnOlderCopy() {
    startCluster(1);
    Runnable olderLog = cluster.copyCoordinatorLog();
    writeAndCreateView();
    SimulatedMachine coordinator = cluster.getMachine("coordinator-0");
    coordinator.killProcess();
    SimulatedDisk currentDisk = coordinator.getDisk().copyDisk();
    Runnable currentLog = cluster.copyCoordinatorLog();
    Runnable currentTerm = cluster.copyCoordinatorTerm();
    coordinator.replaceDisk(new SimulatedDisk());
    olderLog.run();
    for (int attempt = 0; attempt < 5; attempt++) {
      assertNodeIsRefused(coordinator, "has lost committed changes");
    }

    coordinator.replaceDisk(currentDisk);
    currentLog.run();
    currentTerm.run();
    startStoppedNodes();
    cluster.runFor(2000);
    writeAndCreateView();
    assertEquals(
        List.of(ViewState.RUNNING, ViewState.RUNNING),
        getStatus().views().stream().map(view -> view.state()).toList());
    assertTrue(machines.stream().allMatch(SimulatedMachine::isRunning));
  }

  /** The node fails as soon as one change that the copy lacks is acknowledged. */
  @ParameterizedTest
  @CsvSource({"log-0, has lost acknowledged writes", "coordinator-0, has lost committed changes"})
  void copyThatLacksOnlyTheLastChangeIsRefused(String name, String expectedError) {
    startCluster(1);
    writeAndCreateView();
    SimulatedMachine machine = cluster.getMachine(name);
    SimulatedDisk copy = machine.getDisk().copyDisk();
    Runnable copiedLog = cluster.copyCoordinatorLog();
    if (machine.getConfig().role() == Role.LOG) {
      writeEvents();
      machine.killProcess();
    } else {
      cluster.await(client.changeCatalog(new SetRetention(1, 1000)), TIMEOUT_MILLIS);
      machine.killProcess();
      copiedLog.run();
    }
    assertCopyIsRefused(machine, copy, expectedError);
  }

  @ParameterizedTest
  @CsvSource({"log-0, has lost acknowledged writes", "coordinator-0, has lost committed changes"})
  void copyThatLacksOnlyTheLastChangeIsRefusedAfterAPowerLoss(String name, String expectedError) {
    startCluster(1);
    writeAndCreateView();
    SimulatedMachine machine = cluster.getMachine(name);
    SimulatedDisk copy = machine.getDisk().copyDisk();
    Runnable copiedLog = cluster.copyCoordinatorLog();
    if (machine.getConfig().role() == Role.LOG) {
      writeEvents();
      machines.forEach(SimulatedMachine::losePower);
    } else {
      cluster.await(client.changeCatalog(new SetRetention(1, 1000)), TIMEOUT_MILLIS);
      machines.forEach(SimulatedMachine::losePower);
      copiedLog.run();
    }
    assertCopyIsRefused(machine, copy, expectedError);
  }

  /** One coordinator is rolled back with the log server, and another one does not return. */
  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "1, 0", "1, 2", "2, 0", "2, 1"})
  void olderLogIsRefusedByAnyMajorityOfCoordinators(int olderIndex, int lostIndex) {
    startCluster(3, 1);
    writeAndCreateView();
    SimulatedMachine log = cluster.getMachine("log-0");
    SimulatedDisk logCopy = log.getDisk().copyDisk();
    SimulatedDisk coordinatorCopy = machines.get(olderIndex).getDisk().copyDisk();
    writeEvents();
    machines.forEach(SimulatedMachine::losePower);
    machines.get(olderIndex).replaceDisk(coordinatorCopy);
    machines.remove(lostIndex);
    assertCopyIsRefused(log, logCopy, "has lost acknowledged writes");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void olderLogIsRefusedAfterAWriteThatOneCoordinatorMissed(int stoppedIndex) {
    startCluster(3, 1);
    writeAndCreateView();
    machines.get(stoppedIndex).killProcess();
    cluster.runFor(3000);
    SimulatedMachine log = cluster.getMachine("log-0");
    SimulatedDisk logCopy = log.getDisk().copyDisk();
    writeEvents();
    machines.forEach(SimulatedMachine::losePower);
    assertCopyIsRefused(log, logCopy, "has lost acknowledged writes");
  }

  @Test
  void olderLogIsRefusedAfterEveryCoordinatorHasLostItsDiskInTurn() {
    startCluster(3, 1);
    writeAndCreateView();
    SimulatedMachine log = cluster.getMachine("log-0");
    SimulatedDisk logCopy = log.getDisk().copyDisk();
    writeEvents();
    log.losePower();
    machines.remove(log);
    for (SimulatedMachine coordinator : machines.subList(0, 3)) {
      cluster.runFor(3000);
      coordinator.losePower();
      coordinator.replaceDisk(new SimulatedDisk());
      startStoppedNodes();
    }
    machines.add(log);
    assertCopyIsRefused(log, logCopy, "has lost acknowledged writes");
  }

  /** The coordinators still have the higher position of the abandoned log. */
  @Test
  void logThatReplacedAnAbandonedOneRestarts() {
    startCluster(1);
    client.writeEvents("producer", 1, 10, false);
    cluster.runFor(20_000);
    client.stop();
    cluster.runUntil(client::isIdle, TIMEOUT_MILLIS);
    SimulatedMachine log = cluster.getMachine("log-0");
    log.losePower();
    cluster.runFor(1000);
    abandonLog();
    cluster.await(client.changeCatalog(new DropRelations(List.of(1L, 2L), false)), 1000);
    log.replaceDisk(new SimulatedDisk());
    startStoppedNodes();
    cluster.runFor(5000);
    Relation table = Workload.createTable(3, "CREATE TABLE later (k bigint)");
    cluster.await(client.changeCatalog(new CreateRelation(table, 0)), TIMEOUT_MILLIS);
    log.killProcess();
    startStoppedNodes();
    cluster.runFor(5000);
    assertTrue(log.isRunning());
  }

  @Test
  void writeIsAcknowledgedOnlyAfterTheCoordinatorReturns() {
    startCluster(1);
    writeAndCreateView();
    cluster.getMachine("coordinator-0").killProcess();
    client.writeEvents("producer", ++writeCount, 10, false);
    cluster.runFor(15_000);
    assertFalse(client.isIdle());
    startStoppedNodes();
    cluster.runUntil(client::isIdle, TIMEOUT_MILLIS);
  }

  static List<CatalogChange> listChanges() {
    return List.of(
        new SetRetention(1, 1000),
        new DropRelations(List.of(2L), false),
        new SetDraining("worker-0", true),
        new Rebalance());
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void catalogChangeIsAcknowledgedOnlyAfterTheLogServerReturns(CatalogChange change) {
    startCluster(1);
    cluster.getMachine("log-0").killProcess();
    cluster.runFor(1000);
    CompletableFuture<?> response = client.changeCatalog(change);
    cluster.runFor(8000);
    assertFalse(response.isDone());
    startStoppedNodes();
    cluster.await(response, TIMEOUT_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void dropNeedsHalfOfTheLogServersUnlessTheLogIsAbandoned(int logServerCount) {
    startCluster(logServerCount);
    killLogServers(logServerCount / 2 + 1);
    assertDropIsRefused(2);
    abandonLog();
    cluster.await(client.changeCatalog(new DropRelations(List.of(2L), false)), 1000);

    startStoppedNodes();
    cluster.runFor(15_000);
    killLogServers(logServerCount / 2 + 1);
    assertDropIsRefused(1);
  }

  @Test
  void fullLogDiskStillWitnessesADrop() {
    startCluster(1);
    SimulatedDisk disk = cluster.getMachine("log-0").getDisk();
    disk.setCapacityBytes(disk.getUsedBytes());
    cluster.await(client.changeCatalog(new DropRelations(List.of(2L), false)), 1000);
  }

  /** Of three log servers, the one that has missed the change starts long before the others. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void olderCopyNeverAnswers(int logServerCount) {
    startCluster(logServerCount);
    killLogServers(logServerCount / 2);
    Runnable olderLog = cluster.copyCoordinatorLog();
    cluster.await(client.changeCatalog(new SetRetention(1, 1000)), 1000);
    machines.forEach(SimulatedMachine::losePower);
    Runnable currentLog = cluster.copyCoordinatorLog();
    olderLog.run();
    SimulatedMachine coordinator = cluster.getMachine("coordinator-0");
    CoordinatorNode.start(coordinator.startProcess(), cluster.getConsensus());
    WorkerNode.start(cluster.getMachine("worker-0").startProcess());
    machines.add(cluster.addMachine("frontend-0", Role.FRONTEND, "host"));
    startFrontend(machines.getLast().startProcess());
    if (logServerCount > 1) {
      LogNode.start(cluster.getMachine("log-0").startProcess(), cluster.getConsensus());
    }
    cluster.runFor(TIMEOUT_MILLIS);
    CompletableFuture<?> response = client.callCoordinator(new GetCatalog());
    cluster.runFor(TIMEOUT_MILLIS);
    assertNotEquals(Future.State.SUCCESS, response.state());
    assertNodeIsRefused(coordinator, "has lost committed changes");

    currentLog.run();
    startStoppedNodes();
    writeAndCreateView();
    assertTrue(machines.stream().allMatch(SimulatedMachine::isRunning));
  }

  @Test
  void restartedCoordinatorServesWithoutItsLostLogOnceThatIsAbandoned() {
    startCluster(1);
    machines.forEach(SimulatedMachine::losePower);
    SimulatedMachine log = cluster.getMachine("log-0");
    assertCopyIsRefused(log, new SimulatedDisk(), "abandon-log");
    CompletableFuture<?> drop = client.changeCatalog(new DropRelations(List.of(1L, 2L), false));
    cluster.runFor(10_000);
    assertFalse(drop.isDone());
    abandonLog();
    cluster.await(drop, TIMEOUT_MILLIS);
    startStoppedNodes();
    cluster.runFor(5000);
    cluster.await(client.changeCatalog(new CreateRelation(Workload.EVENTS, 0)), 1000);
    assertTrue(log.isRunning());
  }

  private void killLogServers(int serverCount) {
    for (int index = 0; index < serverCount; index++) {
      cluster.getMachine("log-" + index).killProcess();
    }
    cluster.runFor(1000);
  }

  private void abandonLog() {
    SimulatedDisk disk = cluster.getMachine("coordinator-0").getDisk();
    disk.replaceFile(OperatorRequest.ABANDON_LOG.getRequestPath(), new byte[0]);
    cluster.runFor(2000);
  }

  private void assertDropIsRefused(long tableId) {
    CompletableFuture<?> drop = client.changeCatalog(new DropRelations(List.of(tableId), false));
    cluster.runUntil(drop::isDone, TIMEOUT_MILLIS);
    assertEquals(
        SqlState.LOG_UNAVAILABLE, TermflowException.from(drop.exceptionNow()).getSqlState());
    assertTrue(
        cluster.await(client.callCoordinator(new GetCatalog()), TIMEOUT_MILLIS).relations().stream()
            .anyMatch(relation -> relation.id() == tableId));
  }

  @Test
  void logCopyFromBeforeTheLastStartIsRefusedAfterAnImmediatePowerLoss() {
    startCluster(1);
    writeAndCreateView();
    SimulatedMachine machine = cluster.getMachine("log-0");
    machine.killProcess();
    SimulatedDisk copy = machine.getDisk().copyDisk();
    startStoppedNodes();
    writeEvents();
    machines.forEach(SimulatedMachine::losePower);
    assertCopyIsRefused(machine, copy, "has lost acknowledged writes");
  }

  @Test
  void workersKeepTheirCheckpointsUnderAnOlderCoordinatorWithoutALogServer() {
    startCluster(1);
    Runnable olderLog = cluster.copyCoordinatorLog();
    writeAndCreateView();
    machines.forEach(SimulatedMachine::losePower);
    Runnable currentLog = cluster.copyCoordinatorLog();
    olderLog.run();
    SimulatedMachine coordinator = cluster.getMachine("coordinator-0");
    CoordinatorNode.start(coordinator.startProcess(), cluster.getConsensus());
    WorkerNode.start(cluster.getMachine("worker-0").startProcess());
    cluster.runFor(TIMEOUT_MILLIS);
    coordinator.killProcess();
    currentLog.run();
    startStoppedNodes();
    cluster.runFor(20_000);
    assertEquals(ViewState.RUNNING, getStatus().views().getFirst().state());
    assertTrue(getStatus().views().getFirst().stalenessMillis() < 2000);
  }

  @Test
  void workerStopsAnEmptyCoordinatorAfterARestartOfAllNodes() {
    startCluster(1);
    writeAndCreateView();
    machines.forEach(SimulatedMachine::losePower);
    cluster.getMachine("log-0").replaceDisk(new SimulatedDisk());
    emptyLog.run();
    assertCopyIsRefused(
        cluster.getMachine("coordinator-0"), new SimulatedDisk(), "node worker-0 has seen");
  }

  private void assertCopyIsRefused(
      SimulatedMachine machine, SimulatedDisk copy, String expectedError) {
    machine.replaceDisk(copy);
    assertNodeIsRefused(machine, expectedError);
  }

  private void assertNodeIsRefused(SimulatedMachine machine, String expectedError) {
    machine.expectHalt();
    startStoppedNodes();
    cluster.runUntil(() -> !machine.isRunning(), TIMEOUT_MILLIS);
    assertTrue(
        machine.getHaltCause().getMessage().contains(expectedError),
        machine.getHaltCause().getMessage());
  }

  private void writeEvents() {
    client.writeEvents("producer", ++writeCount, 10, false);
    cluster.runUntil(client::isIdle, TIMEOUT_MILLIS);
  }

  @Test
  void copyOfAStoppedClusterIsAccepted() {
    startCluster(1);
    writeAndCreateView();
    machines.forEach(SimulatedMachine::losePower);
    machines.forEach(machine -> machine.replaceDisk(machine.getDisk().copyDisk()));
    startStoppedNodes();
    writeAndCreateView();
    assertTrue(machines.stream().allMatch(SimulatedMachine::isRunning));
  }

  @Test
  void statusNamesTheLogLeader() {
    startCluster(3);
    List<String> leaders = listLogLeaders();
    assertEquals(1, leaders.size());
    cluster.getMachine(leaders.getFirst()).setPaused(true);
    cluster.runFor(3000);
    assertEquals(1, listLogLeaders().size());
    assertNotEquals(leaders, listLogLeaders());
  }

  private List<String> listLogLeaders() {
    return getStatus().nodes().stream()
        .filter(node -> node.isLeader() && node.node().role() == Role.LOG)
        .map(node -> node.node().nodeId())
        .toList();
  }

  private void startCluster(int logServerCount) {
    startCluster(1, logServerCount);
  }

  private void startCluster(int coordinatorCount, int logServerCount) {
    cluster = new SimulatedCluster(1, coordinatorCount, logServerCount);
    emptyLog = cluster.copyCoordinatorLog();
    for (int index = 0; index < coordinatorCount; index++) {
      machines.add(cluster.addMachine("coordinator-" + index, Role.COORDINATOR, "host"));
    }
    machines.add(cluster.addMachine("worker-0", Role.WORKER, "host"));
    for (int index = 0; index < logServerCount; index++) {
      machines.add(cluster.addMachine("log-" + index, Role.LOG, "host"));
    }
    startStoppedNodes();
    client =
        new SimulatedClient(
            cluster.addMachine("client", Role.FRONTEND, "client").startProcess(), new History());
    cluster.runFor(2000);
    for (Relation table : List.of(Workload.EVENTS, Workload.LABELS)) {
      cluster.await(client.changeCatalog(new CreateRelation(table, 0)), TIMEOUT_MILLIS);
    }
  }

  /** Returns after a write has succeeded and the witnesses have saved a later position. */
  private void writeAndCreateView() {
    client.createView(Workload.SHAPES.getFirst(), 1, _ -> {});
    client.stop();
    writeEvents();
    cluster.runFor(3000);
  }

  private ClusterStatus getStatus() {
    return cluster.await(client.callCoordinator(new GetClusterStatus()), TIMEOUT_MILLIS);
  }

  private void startStoppedNodes() {
    for (SimulatedMachine machine : machines) {
      if (!machine.isRunning()) {
        switch (machine.getConfig().role()) {
          case COORDINATOR -> CoordinatorNode.start(machine.startProcess(), cluster.getConsensus());
          case LOG -> LogNode.start(machine.startProcess(), cluster.getConsensus());
          case FRONTEND -> startFrontend(machine.startProcess());
          default -> WorkerNode.start(machine.startProcess());
        }
      }
    }
  }

  private static void startFrontend(SimulatedProcess process) {
    NodeSession.start(
        process,
        process,
        process.listen(List.of(new NodeEnvironment.Acceptor(process, Connection.Handler.NONE))),
        new NodeSession.Listener() {});
  }
}
