package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.client.node.LeaderClient;
import io.termflow.client.read.EpochClient;
import io.termflow.client.read.MemoryAccount;
import io.termflow.client.read.ViewReader;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.CatalogMessage.GetEpochs;
import io.termflow.protocol.message.CatalogMessage.GetMoveProgress;
import io.termflow.protocol.message.CatalogMessage.MoveProgress;
import io.termflow.protocol.message.CatalogMessage.SetDraining;
import io.termflow.protocol.message.CatalogMessage.SetParallelism;
import io.termflow.protocol.message.CatalogMessage.SetRetention;
import io.termflow.protocol.message.ChangeMessage.AwaitNextEpoch;
import io.termflow.protocol.message.ChangeMessage.EpochSteps;
import io.termflow.protocol.message.ChangeMessage.RenewEpochs;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.model.EpochStep;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.ViewState;
import io.termflow.simulation.SimulatedDisk;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Chunks that disappear although their holders keep their storage ids, or are drained. */
final class CheckpointLossTest {
  private ScenarioCluster cluster;
  private List<SimulatedDisk> oldDisks;

  private void startCluster(int workerCount, boolean hasDependentViews) {
    cluster = new ScenarioCluster(1, 1, workerCount, workerCount);
    if (hasDependentViews) {
      cluster.createUpstreamViews();
      Workload.DEPENDENT_SHAPES.forEach(shape -> cluster.createView(shape, 2));
    } else {
      cluster.createView(Workload.PADDED_SHAPE, 1);
    }
    cluster.world.runFor(2000);
    oldDisks = cluster.workers.stream().map(worker -> worker.getDisk().copyDisk()).toList();
    cluster.world.runFor(3000);
  }

  private void restartWithOldDisk(int workerIndex) {
    SimulatedMachine worker = cluster.workers.get(workerIndex);
    worker.killProcess();
    worker.replaceDisk(oldDisks.get(workerIndex));
    ScenarioCluster.startWorker(worker);
  }

  private void checkViewsRecover() {
    cluster.world.runFor(20_000);
    cluster.checkViewsAreCurrent();
    cluster.listViews().forEach(view -> assertTrue(view.term() <= 6, view::toString));
  }

  @ParameterizedTest
  @CsvSource({"1, false", "3, false", "3, true"})
  void viewsAreRebuiltWhenAllHoldersReturnWithOlderDirectories(
      int workerCount, boolean hasDependentViews) {
    startCluster(workerCount, hasDependentViews);
    IntStream.range(0, workerCount).forEach(this::restartWithOldDisk);
    checkViewsRecover();
  }

  @Test
  void viewIsRebuiltWhenItsOnlyWorkerHasCorruptChunks() {
    startCluster(1, false);
    SimulatedMachine worker = cluster.workers.getFirst();
    worker.killProcess();
    FaultInjector.corruptChunks(worker, cluster.world.getRandom());
    ScenarioCluster.startWorker(worker);
    checkViewsRecover();
  }

  @Test
  void idleViewIsRebuiltWhenItsCommitNamesAnEmptyHolder() {
    startCluster(3, false);
    cluster.writer.stop();
    cluster.world.runFor(3000);
    String ownerId = cluster.listViews().getFirst().taskNodeIds().getFirst();
    List<SimulatedMachine> workers = new ArrayList<>(cluster.workers);
    workers.sort(Comparator.comparing(worker -> worker.getName().equals(ownerId)));
    for (SimulatedMachine worker : workers) {
      worker.killProcess();
      worker.replaceDisk(new SimulatedDisk());
      ScenarioCluster.startWorker(worker);
      // Longer than an epoch, and shorter than the delay of the task's repair.
      cluster.world.runFor(worker == workers.getFirst() ? 450 : 0);
    }
    checkViewsRecover();
  }

  @Test
  void viewWaitsInOneTermForTheLastHolder() {
    startCluster(3, false);
    cluster.workers.getLast().killProcess();
    IntStream.range(0, 2).forEach(this::restartWithOldDisk);
    cluster.world.runFor(10_000);
    long term = cluster.listViews().getFirst().term();
    cluster.world.runFor(120_000);
    ViewStatus view = cluster.listViews().getFirst();
    assertEquals(term, view.term());
    assertTrue(
        view.lastError().contains("waiting for one of the workers [worker-2]"), view::toString);
    ScenarioCluster.startWorker(cluster.workers.getLast());
    checkViewsRecover();
  }

  @Test
  void dependentThatWaitsForItsRebuildStaysExactThroughAChangeOfLeader() {
    cluster = new ScenarioCluster(1, 1, 12, 12);
    cluster.createUpstreamViews();
    long inputId = Workload.DEPENDENT_SHAPES.getFirst().view().listDependencyIds().getFirst();
    IntStream.range(0, 24)
        .forEach(_ -> cluster.createView(Workload.DEPENDENT_SHAPES.getFirst(), 1));
    cluster.world.runFor(3000);
    cluster.writer.stop();
    cluster.world.runFor(3000);
    List<String> holderIds =
        cluster
            .callCoordinator(new GetEpochs(List.of(inputId)))
            .views()
            .getFirst()
            .committed()
            .checkpoints()
            .stream()
            .flatMap(checkpoint -> checkpoint.ranges().stream())
            .flatMap(range -> range.holders().stream())
            .toList();
    // The input is only unavailable, and the dependents without a copy on its holders are lost.
    cluster.workers.forEach(SimulatedMachine::killProcess);
    for (SimulatedMachine worker : cluster.workers) {
      if (!holderIds.contains(worker.getName())) {
        worker.replaceDisk(new SimulatedDisk());
        ScenarioCluster.startWorker(worker);
      }
    }
    for (int count = 0; count < 3; count++) {
      cluster.world.runFor(10_000);
      cluster.restartCoordinator(0);
    }
    cluster.world.runFor(10_000);
    cluster.workers.stream()
        .filter(worker -> holderIds.contains(worker.getName()))
        .forEach(ScenarioCluster::startWorker);
    cluster.world.runFor(60_000);
    cluster.checkViewsAreCurrent();
  }

  @Test
  void readOfALostEpochFailsAtOnce() {
    startCluster(3, false);
    cluster.changeCatalog(new SetRetention(Workload.EVENTS.id(), 1000));
    cluster.world.runFor(120_000);
    IntStream.range(0, 3).forEach(this::restartWithOldDisk);
    cluster.world.runFor(10_000);
    ViewStatus view = cluster.listViews().getFirst();
    assertEquals(ViewState.SUSPENDED, view.state());
    cluster.history.addCheckpointLoss(view.viewId(), view.committedEpoch());
    cluster.administrator.readView(cluster.views.getFirst(), 0);
    cluster.world.runUntil(cluster.administrator::isIdle, 200);
    assertEquals(0, cluster.history.getReadCount());
  }

  /** Returns a snapshot whose epoch is in the history, and shares no chunk with the latest one. */
  private EpochStep startHistory() {
    long viewId = cluster.views.getFirst().id();
    EpochStep snapshot = cluster.callCoordinator(new AwaitNextEpoch(viewId, 0)).steps().getFirst();
    cluster.changeCatalog(new SetParallelism(viewId, 2));
    cluster.world.runFor(2000);
    return snapshot;
  }

  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "6, false"})
  void historySurvivesDisksThatAreReplacedOneAtATime(int workerCount, boolean isOlderCopy) {
    startCluster(workerCount, false);
    History.View view = cluster.views.getFirst();
    cluster.changeCatalog(new SetParallelism(view.id(), 3));
    cluster.world.runFor(2000);
    EpochStep snapshot = startHistory();
    if (!isOlderCopy) {
      oldDisks = Stream.generate(SimulatedDisk::new).limit(workerCount).toList();
    }
    for (int index = 0; index < workerCount; index++) {
      restartWithOldDisk(index);
      cluster.world.runFor(10_000);
    }
    EpochSteps steps =
        cluster.callCoordinator(new AwaitNextEpoch(view.id(), snapshot.to().epoch()));
    SimulatedProcess reader =
        cluster.world.addMachine("reader", Role.FRONTEND, "clients").startProcess();
    ViewReader views =
        new ViewReader(
            reader, new EpochClient(reader, new LeaderClient(reader, reader.getCoordinators())));
    views.addWorkers(steps.workers());
    ViewReader.ViewRead read =
        new ViewReader.ViewRead(
            view.id(), "view", snapshot.to(), List.of(0, 1, 2), view.createScan(), 3000);
    cluster.history.addRead(
        view,
        snapshot.to(),
        cluster.world.await(views.readView(read, MemoryAccount.UNLIMITED), 10_000));
    cluster.checkViewsAreCurrent();
  }

  @Test
  void subscriberOfALostEpochGetsAnError() {
    startCluster(3, false);
    EpochStep snapshot = startHistory();
    oldDisks = Stream.generate(SimulatedDisk::new).limit(3).toList();
    IntStream.range(0, 3).forEach(this::restartWithOldDisk);
    cluster.world.runFor(10_000);
    AwaitNextEpoch request = new AwaitNextEpoch(snapshot.viewId(), snapshot.to().epoch());
    assertEquals(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        assertThrows(TermflowException.class, () -> cluster.callCoordinator(request))
            .getSqlState());
  }

  @Test
  void renewalKeepsTheFollowingEpochsUntilTheLagLimit() {
    startCluster(3, false);
    EpochStep snapshot = startHistory();
    long viewId = snapshot.viewId();
    long epoch = snapshot.to().epoch();
    renewEpoch(viewId, epoch, 300_000);
    assertEquals(epoch + 1, getNextEpoch(new AwaitNextEpoch(viewId, epoch)));

    renewEpoch(viewId, epoch, 340_000);
    AwaitNextEpoch request = new AwaitNextEpoch(viewId, epoch);
    assertEquals(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        assertThrows(TermflowException.class, () -> getNextEpoch(request)).getSqlState());
    assertTrue(
        getNextEpoch(new AwaitNextEpoch(viewId, epoch, /* mergesEpochs= */ true)) > epoch + 1);
  }

  @Test
  void subscriberThatResumesLateCanCatchUpSlowly() {
    startCluster(3, false);
    EpochStep snapshot = startHistory();
    cluster.world.runFor(110_000);
    for (long epoch = snapshot.to().epoch(); epoch < snapshot.to().epoch() + 10; epoch++) {
      assertEquals(epoch + 1, getNextEpoch(new AwaitNextEpoch(snapshot.viewId(), epoch)));
      cluster.world.runFor(10_000);
    }
  }

  private long getNextEpoch(AwaitNextEpoch request) {
    return cluster.callCoordinator(request).steps().getFirst().to().epoch();
  }

  private void renewEpoch(long viewId, long epoch, long durationMillis) {
    for (long millis = 0; millis < durationMillis; millis += 20_000) {
      cluster.callCoordinator(new RenewEpochs(viewId, List.of(epoch)));
      cluster.world.runFor(20_000);
    }
  }

  @Test
  void secondDrainOfAWorkerHandsOverAgain() {
    cluster = new ScenarioCluster(1, 1, 2, 1);
    SimulatedMachine first = cluster.workers.getFirst();
    SimulatedMachine second = cluster.workers.getLast();
    cluster.createView(Workload.PADDED_SHAPE, 1);
    drainWorker(first);
    setDraining(first, false);
    cluster.world.runFor(3000);
    second.killProcess();
    cluster.world.runFor(5000);
    History.View view = cluster.views.getFirst();
    cluster.administrator.readView(view, 25_000);
    cluster.world.runFor(500);
    cluster.changeCatalog(new SetParallelism(view.id(), 2));
    cluster.world.runFor(6000);
    second.replaceDisk(new SimulatedDisk());
    ScenarioCluster.startWorker(second);
    cluster.world.runFor(1000);
    drainWorker(first);
    first.killProcess();
    assertEquals(0, cluster.history.getReadCount(), "the drain took longer than the pin");
    cluster.world.runUntil(() -> cluster.history.getReadCount() == 1, 30_000);
  }

  @Test
  void drainKeepsSupersededEpochsReadable() {
    cluster = new ScenarioCluster(1, 1, 9, 9);
    cluster.workers.subList(3, 9).forEach(worker -> setDraining(worker, true));
    cluster.createView(Workload.PADDED_SHAPE, 1);
    cluster.world.runFor(3000);
    History.View view = cluster.views.getFirst();
    cluster.administrator.readView(view, 29_000);
    for (int first = 0; first < 6; first += 3) {
      cluster.world.runFor(500);
      // Another parallelism starts new chains, so the latest epoch shares no chunk with the read.
      cluster.changeCatalog(new SetParallelism(view.id(), first == 0 ? 2 : 1));
      cluster.workers.subList(first + 3, first + 6).forEach(worker -> setDraining(worker, false));
      for (SimulatedMachine worker : cluster.workers.subList(first, first + 3)) {
        drainWorker(worker);
        worker.killProcess();
      }
    }
    assertEquals(0, cluster.history.getReadCount(), "the drains took longer than the pin");
    cluster.world.runUntil(() -> cluster.history.getReadCount() == 1, 30_000);
    cluster.checkViewsAreCurrent();
  }

  private void setDraining(SimulatedMachine worker, boolean isDraining) {
    cluster.changeCatalog(new SetDraining(worker.getName(), isDraining));
  }

  private void drainWorker(SimulatedMachine worker) {
    setDraining(worker, true);
    for (int count = 0; count < 200; count++) {
      MoveProgress progress = cluster.callCoordinator(new GetMoveProgress(worker.getName()));
      if (progress.taskCount() + progress.checkpointCount() == 0) {
        return;
      }
      cluster.world.runFor(100);
    }
    throw new AssertionError("the drain of " + worker.getName() + " does not finish");
  }
}
