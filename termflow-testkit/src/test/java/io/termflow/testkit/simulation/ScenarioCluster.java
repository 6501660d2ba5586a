package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.coordinator.CoordinatorNode;
import io.termflow.log.LogNode;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.GetEpochs;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.ViewState;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.worker.WorkerNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A simulated cluster with the workload's tables, for tests that script their faults. */
final class ScenarioCluster {
  static final long TIMEOUT_MILLIS = 90_000;

  final SimulatedCluster world;
  final History history = new History();
  final SimulatedClient administrator;
  final SimulatedClient writer;
  final List<SimulatedMachine> workers = new ArrayList<>();
  final List<History.View> views = new ArrayList<>();
  private final CommitObserver observer;

  ScenarioCluster(long seed, int coordinatorCount, int workerCount, int hostCount) {
    this(seed, coordinatorCount, workerCount, hostCount, _ -> {});
  }

  ScenarioCluster(
      long seed,
      int coordinatorCount,
      int workerCount,
      int hostCount,
      Consumer<SimulatedMachine> configureWorker) {
    this(seed, coordinatorCount, 1, workerCount, hostCount, configureWorker);
  }

  ScenarioCluster(
      long seed,
      int coordinatorCount,
      int logServerCount,
      int workerCount,
      int hostCount,
      Consumer<SimulatedMachine> configureWorker) {
    world = new SimulatedCluster(seed, coordinatorCount, logServerCount);
    administrator = createClient("administrator");
    writer = createClient("writer");
    observer = new CommitObserver(world.getConsensus(), history);
    for (int index = 0; index < coordinatorCount; index++) {
      CoordinatorNode.start(
          world.addMachine("coordinator-" + index, Role.COORDINATOR, "services").startProcess(),
          observer);
    }
    for (int index = 0; index < logServerCount; index++) {
      LogNode.start(
          world.addMachine("log-" + index, Role.LOG, "services").startProcess(),
          world.getConsensus());
    }
    for (int index = 0; index < workerCount; index++) {
      workers.add(world.addMachine("worker-" + index, Role.WORKER, "host-" + index % hostCount));
      configureWorker.accept(workers.getLast());
      startWorker(workers.getLast());
    }
    world.runFor(2000);
    for (Relation table : List.of(Workload.EVENTS, Workload.LABELS)) {
      changeCatalog(new CreateRelation(table, 0));
    }
    writer.writeEvents("producer", 1, 200, false);
    writer.writeLabels(1, 200);
  }

  private SimulatedClient createClient(String name) {
    return new SimulatedClient(
        world.addMachine(name, Role.FRONTEND, "clients").startProcess(), history);
  }

  static void startWorker(SimulatedMachine machine) {
    WorkerNode.start(machine.startProcess());
  }

  void restartCoordinator(int index) {
    SimulatedMachine coordinator = world.getMachine("coordinator-" + index);
    coordinator.killProcess();
    CoordinatorNode.start(coordinator.startProcess(), observer);
  }

  long changeCatalog(CatalogChange change) {
    return world.await(administrator.changeCatalog(change), TIMEOUT_MILLIS).relationId();
  }

  <R extends Message> R callCoordinator(Request<R> request) {
    return world.await(administrator.callCoordinator(request), TIMEOUT_MILLIS);
  }

  void createView(Workload.Shape shape, int parallelism) {
    administrator.createView(shape, parallelism, views::add);
    world.runUntil(administrator::isIdle, TIMEOUT_MILLIS);
  }

  void createUpstreamViews() {
    for (Workload.Shape shape : Workload.UPSTREAM_SHAPES) {
      history.addUpstreamView(shape.view().id());
      views.add(
          new History.View(
              changeCatalog(new CreateRelation(shape.view(), 1)), shape.view(), shape));
    }
  }

  List<ViewStatus> listViews() {
    return callCoordinator(new GetClusterStatus()).views();
  }

  /** Stops the writer, and checks that every view then has the right result for all writes. */
  void checkViewsAreCurrent() {
    writer.stop();
    world.runFor(3000);
    for (ViewEpoch view :
        callCoordinator(new GetEpochs(views.stream().map(History.View::id).toList())).views()) {
      assertEquals(ViewState.RUNNING, view.state(), view::toString);
      assertTrue(history.containsAllWrites(view.committed()), view::toString);
    }
    views.forEach(view -> administrator.readView(view, 0));
    world.runUntil(administrator::isIdle, TIMEOUT_MILLIS);
    history.checkHistory();
  }
}
