package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.coordinator.CoordinatorNode;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.log.LogNode;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.DropRelations;
import io.termflow.protocol.message.CatalogMessage.ResetView;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.runtime.MemoryShares;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.worker.WorkerNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Six workers of 64 MiB, which halt above that, with views of about 12 MB and one light view. */
class MemoryPressureTest {
  private static final long MEMORY_BYTES = 64 << 20;
  private static final int WORKER_COUNT = 6;
  private static final long TIMEOUT_MILLIS = 90_000;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 1, 1);
  private final History history = new History();
  private final SlowPrograms programs = new SlowPrograms();
  private final Map<String, WorkerNode> workers = new TreeMap<>();
  private final List<History.View> views = new ArrayList<>();
  private final SimulatedClient client =
      new SimulatedClient(
          cluster.addMachine("client", Role.FRONTEND, "clients").startProcess(), history);

  @BeforeEach
  void startCluster() {
    cluster.setStandbyThresholdBytes(4 << 20);
    LogNode.start(
        cluster.addMachine("log-0", Role.LOG, "log").startProcess(), cluster.getConsensus());
    CoordinatorNode.start(
        cluster.addMachine("coordinator-0", Role.COORDINATOR, "log").startProcess(),
        new CommitObserver(cluster.getConsensus(), history));
    for (int index = 0; index < WORKER_COUNT; index++) {
      cluster
          .addMachine("worker-" + index, Role.WORKER, "host-" + index)
          .setMemoryBytes(MEMORY_BYTES);
      startWorker("worker-" + index);
    }
    cluster.runFor(2000);
    changeCatalog(new CreateRelation(Workload.EVENTS, 0));
    changeCatalog(new CreateRelation(Workload.LABELS, 0));
    client.writeEvents("producer", 1, 200, false);
    client.writeLabels(1, 200);
    createView(Workload.SHAPES.get(1));
    createView(Workload.PADDED_SHAPE);
    client.setLargeStatementCount(1);
    while (listViews().getLast().stateBytes() < 10 << 20) {
      cluster.runFor(250);
    }
  }

  @Test
  void losingAThirdOfTheWorkersAtEightyPercentEndsNoOther() {
    while (listViews().stream().mapToLong(ViewStatus::stateBytes).sum()
        < 0.8 * WORKER_COUNT * MemoryShares.getStateLimitBytes(MEMORY_BYTES)) {
      createView(Workload.PADDED_SHAPE);
    }
    client.readViews(views);
    List<String> lostIds = List.of("worker-0", "worker-1");
    List<ViewStatus> before = listViews();
    lostIds.forEach(nodeId -> cluster.getMachine(nodeId).killProcess());
    runWithinMemory(15_000);
    assertTrue(listViews().getFirst().stalenessMillis() < 500, listViews().getFirst().toString());
    lostIds.forEach(this::startWorker);
    runWithinMemory(10_000);
    for (int index = 0; index < before.size(); index++) {
      ViewStatus view = listViews().get(index);
      assertEquals(ViewState.RUNNING, view.state(), view.toString());
      assertTrue(
          view.term() == before.get(index).term()
              || !Collections.disjoint(before.get(index).taskNodeIds(), lostIds),
          view.toString());
    }
    checkResults();
  }

  /** A statement of 12 MB arrives every 10 s, and takes a heavy view over 20 s. */
  @Test
  void twiceTheSustainableInputEndsNoWorkerAndDelaysNoLightView() {
    programs.setStepsPerInputByte(0);
    createView(Workload.PADDED_SHAPE);
    createView(Workload.PADDED_SHAPE);
    client.createView(Workload.SHAPES.get(1), WORKER_COUNT, views::add);
    runWithinMemory(2000);
    workers.keySet().forEach(nodeId -> cluster.getMachine(nodeId).setYieldMicros(2000));
    programs.setStepsPerInputByte(0.5);

    for (int second = 0; second < 60; second++) {
      if (second % 10 == 0) {
        client.setLargeStatementCount(1);
      }
      runWithinMemory(1000);
      ViewStatus lightView = listViews().getLast();
      assertTrue(lightView.stalenessMillis() < 500, lightView::toString);
    }
    assertTrue(listViews().get(2).stalenessMillis() > 20_000, listViews()::toString);

    programs.setStepsPerInputByte(0);
    runWithinMemory(15_000);
    for (ViewStatus view : listViews()) {
      assertTrue(
          view.state() == ViewState.RUNNING && view.stalenessMillis() < 1000, view::toString);
    }
    checkResults();
  }

  @Test
  void newViewsNeverResetEarlierOnes() {
    for (int count = 0; count < 24; count++) {
      List<Long> terms = listViews().stream().map(ViewStatus::term).toList();
      createView(Workload.PADDED_SHAPE);
      assertEquals(terms, listViews().stream().map(ViewStatus::term).limit(terms.size()).toList());
      if (listViews().getLast().state() != ViewState.RUNNING) {
        // As CREATE MATERIALIZED VIEW does.
        changeCatalog(new DropRelations(List.of(views.removeLast().id()), false));
      }
    }
    assertTrue(views.size() >= 12, views.size() + " views fit");
    checkResults();
  }

  @Test
  void frequentResetsKeepFewOldStates() {
    for (int count = 0; count < 40; count++) {
      changeCatalog(new ResetView(views.getFirst().id()));
      runWithinMemory(100);
    }
    // Each view has a task or a standby, and the first also two retired states.
    workers.values().forEach(worker -> assertTrue(listPrograms(worker).size() <= 6));
    checkResults();
  }

  private void startWorker(String nodeId) {
    workers.put(nodeId, WorkerNode.start(cluster.getMachine(nodeId).startProcess(), programs));
  }

  private void changeCatalog(CatalogChange change) {
    cluster.await(client.changeCatalog(change), TIMEOUT_MILLIS);
  }

  private void createView(Workload.Shape shape) {
    client.createView(shape, 0, views::add);
    runWithinMemory(2000);
  }

  private List<ViewStatus> listViews() {
    return cluster.await(client.callCoordinator(new GetClusterStatus()), TIMEOUT_MILLIS).views();
  }

  private static List<TaskProgram> listPrograms(WorkerNode worker) {
    return RetentionCheck.listReachableObjects(worker).stream()
        .filter(TaskProgram.class::isInstance)
        .map(TaskProgram.class::cast)
        .toList();
  }

  /** Measures the reachable state, which does not rely on the workers' own accounts. */
  private void runWithinMemory(long durationMillis) {
    for (long remainingMillis = durationMillis; remainingMillis > 0; remainingMillis -= 500) {
      cluster.runFor(Math.min(500, remainingMillis));
      workers.forEach(
          (nodeId, worker) -> {
            long stateBytes = RetentionCheck.measureResidentBytes(worker);
            assertTrue(
                stateBytes <= MEMORY_BYTES, nodeId + " has " + stateBytes + " bytes of state");
          });
    }
  }

  private void checkResults() {
    client.stop();
    cluster.runFor(2000);
    views.forEach(view -> client.readView(view, 0));
    cluster.runUntil(client::isIdle, TIMEOUT_MILLIS);
    assertTrue(history.getReadCount() >= views.size());
    history.checkHistory();
  }
}
