package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.CatalogMessage.GetEpochs;
import io.termflow.protocol.message.CatalogMessage.GetMoveProgress;
import io.termflow.protocol.message.CatalogMessage.MoveProgress;
import io.termflow.protocol.message.CatalogMessage.SetDraining;
import io.termflow.protocol.message.CatalogMessage.SetParallelism;
import io.termflow.protocol.message.CatalogMessage.SetRetention;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.model.ViewState;
import io.termflow.simulation.SimulatedDisk;
import io.termflow.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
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
