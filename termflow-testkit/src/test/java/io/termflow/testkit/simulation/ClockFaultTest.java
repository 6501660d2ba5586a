package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.client.node.LeaderClient;
import io.termflow.coordinator.CoordinatorNode;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.log.LogNode;
import io.termflow.logclient.LogClient;
import io.termflow.logclient.RemoteLogClient;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.DropRelations;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.GetEpochs;
import io.termflow.protocol.message.CatalogMessage.SetDraining;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.SteadyClock;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.simulation.SimulatedProcess;
import io.termflow.worker.WorkerNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Epoch time and retention under clock steps, wrong clocks, suspensions and outages. */
class ClockFaultTest {
  private static final long TIMEOUT_MILLIS = 90_000;
  private static final long DAY_MICROS = 86_400_000_000L;
  private static final long RETENTION_MILLIS = 600_000;

  private final History history = new History();
  private final List<SimulatedMachine> machines = new ArrayList<>();
  private final List<History.View> views = new ArrayList<>();
  private SimulatedCluster cluster;
  private CommitObserver observer;
  private SimulatedClient client;
  private LogClient log;

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "1, 1, -1", "3, 3, 1"})
  void briefStepOfEveryClockIsIgnoredAcrossCoordinatorRestart(
      int replicaCount, int hostCount, int sign) {
    startCluster(1, replicaCount, hostCount);
    machines.forEach(machine -> machine.setClockOffsetMicros(sign * DAY_MICROS));
    assertTimeIsCorrectAfter(5000);
    machines.getFirst().killProcess();
    startNode(machines.getFirst());
    assertTimeIsCorrectAfter(10_000);
    machines.forEach(machine -> machine.setClockOffsetMicros(0));
    assertTimeIsCorrectAfter(20_000);
    assertEquals(0, countRemovedRows());
  }

  @ParameterizedTest
  @CsvSource({"1, 2, 1", "1, 2, -1", "1, 3, 1", "1, 3, -1", "3, 3, 1", "3, 3, -1"})
  void wrongClockOfOneHostMovesNeitherEpochsNorRetention(
      int replicaCount, int hostCount, int sign) {
    startCluster(2, replicaCount, hostCount);
    client.stop();
    listMachines(0).forEach(machine -> machine.setClockOffsetMicros(sign * DAY_MICROS));
    assertTimeIsCorrectAfter(SteadyClock.CONFIRMATION_MILLIS + 10_000);
    client.writeEvents("late", 1, 10, false);
    assertTimeIsCorrectAfter(10_000);
    assertEquals(0, countRemovedRows());
    assertTimeIsCorrectAfter(RETENTION_MILLIS - 30_000);
    long rowCount = listRanges().stream().mapToLong(PartitionRange::endOffset).sum();
    assertTrue(countRemovedRows() > 0 && countRemovedRows() < rowCount);
    assertTimeIsCorrectAfter(30_000);
    assertEquals(rowCount, countRemovedRows());
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 0", "1, 2, 1", "1, 3, 1", "1, 3, -1", "3, 3, 1", "3, 3, -1"})
  void timeIsCorrectAfterLongOutage(int replicaCount, int hostCount, int sign) {
    startCluster(3, replicaCount, hostCount);
    stopClusterForOneHour();
    listMachines(0).forEach(machine -> machine.setClockOffsetMicros(sign * DAY_MICROS));
    listMachines(0).forEach(this::startNode);
    cluster.runFor(60_000);
    machines.forEach(this::startNode);
    assertTimeIsCorrectAfter(15_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void wrongClockIsIgnoredWhileTheOtherHostsAreDown(int hostCount) {
    startCluster(5, 1, hostCount);
    client.stop();
    listMachines(0).forEach(machine -> machine.setClockOffsetMicros(DAY_MICROS));
    assertTimeIsCorrectAfter(SteadyClock.CONFIRMATION_MILLIS + 10_000);
    for (int hostIndex = 1; hostIndex < hostCount; hostIndex++) {
      listMachines(hostIndex).forEach(SimulatedMachine::killProcess);
    }
    cluster.runFor(10_000);
    machines.forEach(this::startNode);
    assertTimeIsCorrectAfter(15_000);
    assertEquals(0, countRemovedRows());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void wrongClockOfTheOnlyLiveHostIsIgnoredAcrossCoordinatorRestart(int hostCount) {
    startCluster(6, 1, hostCount);
    stopClusterForOneHour();
    listMachines(0).forEach(machine -> machine.setClockOffsetMicros(DAY_MICROS));
    listMachines(0).forEach(this::startNode);
    cluster.runFor(2 * SteadyClock.CONFIRMATION_MILLIS);
    machines.forEach(this::startNode);
    assertTimeIsCorrectAfter(15_000);
  }

  @Test
  void lastHostSetsTheTimeOnceTheOtherIsDrained() {
    startCluster(7, 1, 2);
    stopClusterForOneHour();
    listMachines(0).forEach(this::startNode);
    cluster.runFor(60_000);
    cluster.await(client.changeCatalog(new SetDraining("host-1", true)), TIMEOUT_MILLIS);
    assertTimeIsCorrectAfter(SteadyClock.CONFIRMATION_MILLIS);
  }

  @Test
  void clockThatIsCorrectedSoonAfterStartIsIgnored() {
    startCluster(4, 1, 1);
    stopClusterForOneHour();
    machines.forEach(machine -> machine.setClockOffsetMicros(DAY_MICROS));
    machines.forEach(this::startNode);
    cluster.runFor(2000);
    machines.forEach(machine -> machine.setClockOffsetMicros(0));
    assertTimeIsCorrectAfter(15_000);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, -1", "3, 1", "3, -1"})
  void briefStepSoonAfterStartIsIgnored(int hostCount, int sign) {
    startCluster(8, 1, hostCount);
    stopClusterForMillis(1000);
    machines.forEach(this::startNode);
    assertTimeIsCorrectAfter(10_000);
    machines.forEach(machine -> machine.setClockOffsetMicros(sign * DAY_MICROS));
    assertTimeIsCorrectAfter(60_000);
    machines.forEach(machine -> machine.setClockOffsetMicros(0));
    assertTimeIsCorrectAfter(20_000);
    assertEquals(0, countRemovedRows());
  }

  @ParameterizedTest
  @CsvSource({"1, 60000", "2, 400000", "3, 400000"})
  void hostThatStartsAheadRemovesNoRowsWithoutViews(int hostCount, long errorMillis) {
    startCluster(9, 1, hostCount);
    stopClusterForMillis(1000);
    machines.forEach(this::startNode);
    cluster.await(
        client.changeCatalog(new DropRelations(List.of(views.getFirst().id()), false)),
        TIMEOUT_MILLIS);
    stopClusterForMillis(1000);
    listMachines(0).forEach(machine -> machine.setClockOffsetMicros(DAY_MICROS));
    listMachines(0).forEach(this::startNode);
    cluster.runFor(10_000);
    machines.forEach(this::startNode);
    cluster.runFor(errorMillis);
    machines.forEach(machine -> machine.setClockOffsetMicros(0));
    cluster.runFor(100_000);
    assertEquals(0, countRemovedRows());
    cluster.runFor(RETENTION_MILLIS);
    assertTrue(countRemovedRows() > 0);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 30000", "1, 400000", "3, 1", "3, 30000", "3, 400000"})
  void rowsThatWereWrittenWithALateClockStayForTheRetention(
      int hostCount, long restartDelayMillis) {
    startCluster(10, 1, hostCount);
    stopClusterForMillis(3_600_000);
    listMachines(0).forEach(machine -> machine.setClockOffsetMicros(-3_000_000_000L));
    listMachines(0).forEach(this::startNode);
    cluster.runFor(20_000);
    long oldRowCount = listRanges().stream().mapToLong(PartitionRange::endOffset).sum();
    var row = Workload.EVENTS.columns().stream().map(_ -> Value.NULL).toList();
    var rows = List.of(Batch.fromRows(Workload.EVENTS.getColumnTypes(), List.of(row)));
    cluster.await(
        log.write(Workload.EVENTS, new InsertRows(rows, null, "UTC"), null), TIMEOUT_MILLIS);
    machines.forEach(machine -> machine.setClockOffsetMicros(0));
    machines.forEach(this::startNode);
    if (restartDelayMillis > 0) {
      cluster.runFor(restartDelayMillis);
      cluster.getMachine("log-0").killProcess();
      machines.forEach(this::startNode);
    }
    cluster.runFor(RETENTION_MILLIS - 30_000 - restartDelayMillis);
    assertTrue(countRemovedRows() <= oldRowCount);
    cluster.runFor(restartDelayMillis == 0 ? 60_000 : 400_000);
    assertEquals(oldRowCount + 1, countRemovedRows());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void correctionOfAllClocksDuringAnOutageRemovesNoRows(boolean restartsAgain) {
    startCluster(10, 1, 1);
    client.stop();
    cluster.runFor(330_000);
    long oldRowCount = listRanges().stream().mapToLong(PartitionRange::endOffset).sum();
    client.writeEvents("later_producer", 1, 10, false);
    stopClusterForMillis(1000);
    machines.forEach(machine -> machine.setClockOffsetMicros(DAY_MICROS));
    machines.forEach(this::startNode);
    cluster.runFor(20_000);
    if (restartsAgain) {
      cluster.getMachine("log-0").killProcess();
      machines.forEach(this::startNode);
    }
    cluster.runFor(RETENTION_MILLIS - 50_000);
    assertTrue(countRemovedRows() <= oldRowCount);
    cluster.runFor(80_000);
    assertTrue(countRemovedRows() > oldRowCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void timeSurvivesRandomRestartsAndSuspensionsWithOneWrongClock(int seed) {
    startCluster(seed, seed % 2 == 0 ? 1 : 3, 3);
    RandomGenerator random = cluster.getRandom();
    List<SimulatedMachine> wrongHost = listMachines(seed % 3);
    for (int round = 0; round < 5; round++) {
      long offsetMicros = random.nextLong(-DAY_MICROS, DAY_MICROS);
      wrongHost.forEach(machine -> machine.setClockOffsetMicros(offsetMicros));
      List<SimulatedMachine> stopped =
          random.nextInt(4) == 0 ? machines : listMachines(random.nextInt(3));
      stopped.forEach(
          random.nextBoolean() ? SimulatedMachine::losePower : machine -> machine.setPaused(true));
      cluster.runFor(random.nextLong(20_000));
      stopped.forEach(machine -> machine.setPaused(false));
      stopped.forEach(this::startNode);
      assertTimeIsCorrectAfter(20_000);
    }
    assertEquals(0, countRemovedRows());
    client.stop();
    cluster.runUntil(client::isIdle, TIMEOUT_MILLIS);
    history.checkHistory();
  }

  /** All clocks step together and stay, with or without a restart, also before any confirmation. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void clocksThatStayWrongExpireNoRowEarly(int seed) {
    startCluster(seed, seed % 3 == 0 ? 3 : 1, seed % 2 == 0 ? 3 : 1);
    client.stop();
    cluster.runUntil(client::isIdle, TIMEOUT_MILLIS);
    cluster.await(
        client.changeCatalog(new DropRelations(List.of(views.getFirst().id()), false)),
        TIMEOUT_MILLIS);
    RandomGenerator random = cluster.getRandom();
    var row = Workload.EVENTS.columns().stream().map(_ -> Value.NULL).toList();
    var rows = List.of(Batch.fromRows(Workload.EVENTS.getColumnTypes(), List.of(row)));
    long initialRowCount = listRanges().stream().mapToLong(PartitionRange::endOffset).sum();
    List<Long> writeMicros = new ArrayList<>();
    for (int step = 0; step < 40; step++) {
      if (random.nextInt(6) == 0) {
        long offsetMicros = random.nextLong(-1, 3) * DAY_MICROS / (random.nextBoolean() ? 1 : 200);
        machines.forEach(machine -> machine.setClockOffsetMicros(offsetMicros));
      }
      if (random.nextInt(8) == 0) {
        int roleIndex = random.nextInt(3);
        machines.stream()
            .filter(
                machine ->
                    roleIndex == 2
                        || machine.getConfig().role()
                            == (roleIndex == 0 ? Role.LOG : Role.COORDINATOR))
            .forEach(SimulatedMachine::losePower);
        machines.forEach(this::startNode);
      }
      writeMicros.add(cluster.getWallMicros());
      cluster.await(
          log.write(Workload.EVENTS, new InsertRows(rows, null, "UTC"), null), TIMEOUT_MILLIS);
      cluster.runFor(random.nextLong(100_000));
      long removedCount = countRemovedRows() - initialRowCount;
      long cutoffMicros = cluster.getWallMicros() - RETENTION_MILLIS * 1000 + 2_000_000;
      long expiredCount = writeMicros.stream().filter(micros -> micros < cutoffMicros).count();
      assertTrue(
          removedCount <= expiredCount,
          "step "
              + step
              + ": "
              + removedCount
              + " rows are removed, but "
              + expiredCount
              + " have expired");
    }
  }

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("termflow.clock.seeds", 4));
  }

  private void startCluster(long seed, int replicaCount, int hostCount) {
    cluster = new SimulatedCluster(seed, replicaCount, replicaCount);
    observer = new CommitObserver(cluster.getConsensus(), history);
    for (Role role : List.of(Role.COORDINATOR, Role.LOG, Role.WORKER)) {
      for (int index = 0; index < (role == Role.WORKER ? 3 : replicaCount); index++) {
        machines.add(
            cluster.addMachine(
                role.name().toLowerCase(Locale.ROOT) + "-" + index,
                role,
                "host-" + index % hostCount));
      }
    }
    machines.forEach(this::startNode);
    SimulatedProcess process =
        cluster.addMachine("client", Role.FRONTEND, "clients").startProcess();
    client = new SimulatedClient(process, history);
    log =
        new RemoteLogClient(process, new LeaderClient(process, process.getConfig().coordinators()));
    cluster.runFor(60_000);
    for (Relation table :
        List.of(Workload.EVENTS.withRetention(RETENTION_MILLIS), Workload.LABELS)) {
      cluster.await(client.changeCatalog(new CreateRelation(table, 0)), TIMEOUT_MILLIS);
    }
    client.createView(Workload.SHAPES.getFirst(), 1, views::add);
    client.writeEvents("producer", 1, 10, false);
    assertTimeIsCorrectAfter(5000);
    client.readViews(views);
  }

  private void startNode(SimulatedMachine machine) {
    if (!machine.isRunning()) {
      switch (machine.getConfig().role()) {
        case COORDINATOR -> CoordinatorNode.start(machine.startProcess(), observer);
        case LOG -> LogNode.start(machine.startProcess(), cluster.getConsensus());
        default -> WorkerNode.start(machine.startProcess());
      }
    }
  }

  private void stopClusterForOneHour() {
    stopClusterForMillis(3_600_000);
  }

  private void stopClusterForMillis(long outageMillis) {
    client.stop();
    cluster.runUntil(client::isIdle, TIMEOUT_MILLIS);
    machines.forEach(SimulatedMachine::killProcess);
    cluster.runFor(outageMillis);
  }

  private List<SimulatedMachine> listMachines(int hostIndex) {
    return machines.stream()
        .filter(machine -> machine.getConfig().hostId().equals("host-" + hostIndex))
        .toList();
  }

  /** Epoch time never decreases, so this also detects an earlier step forward. */
  private void assertTimeIsCorrectAfter(long delayMillis) {
    cluster.runFor(delayMillis);
    Epochs epochs =
        cluster.await(
            client.callCoordinator(new GetEpochs(List.of(views.getFirst().id()))), TIMEOUT_MILLIS);
    long lagMicros = cluster.getWallMicros() - epochs.views().getFirst().committed().timeMicros();
    assertTrue(
        lagMicros >= 0 && lagMicros < 2_000_000, "the epoch's time lags by " + lagMicros + " us");
  }

  private List<PartitionRange> listRanges() {
    return cluster.await(log.getOffsets(List.of(Workload.EVENTS)), TIMEOUT_MILLIS);
  }

  private long countRemovedRows() {
    return listRanges().stream().mapToLong(PartitionRange::startOffset).sum();
  }
}
