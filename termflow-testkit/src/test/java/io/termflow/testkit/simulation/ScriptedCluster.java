package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.coordinator.CoordinatorNode;
import io.termflow.log.LogNode;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.GetMoveProgress;
import io.termflow.protocol.message.CatalogMessage.MoveProgress;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Role;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.worker.WorkerNode;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A simulated cluster with the {@link Workload}'s tables, for tests that script their faults. */
final class ScriptedCluster {
  private static final long TIMEOUT_MILLIS = 300_000;

  final SimulatedCluster simulation;
  final History history = new History();
  final SimulatedClient client;
  final SimulatedClient writer;
  final Map<String, WorkerNode> workers = new TreeMap<>();
  private final CommitObserver observer;
  private final SimulatedMachine coordinator;

  ScriptedCluster(int workerCount) {
    this(2, workerCount);
  }

  ScriptedCluster(long seed, int workerCount) {
    simulation = new SimulatedCluster(seed, 1, 1);
    client = createClient("client");
    writer = createClient("writer");
    observer = new CommitObserver(simulation.getConsensus(), history);
    coordinator = simulation.addMachine("coordinator-0", Role.COORDINATOR, "coordinators");
    CoordinatorNode.start(coordinator.startProcess(), observer);
    LogNode.start(
        simulation.addMachine("log-0", Role.LOG, "logs").startProcess(), simulation.getConsensus());
    for (int index = 0; index < workerCount; index++) {
      String name = "worker-" + index;
      workers.put(
          name,
          WorkerNode.start(
              simulation.addMachine(name, Role.WORKER, "host-" + index).startProcess()));
    }
    runFor(2000);
    changeCatalog(new CreateRelation(Workload.EVENTS, 0));
    changeCatalog(new CreateRelation(Workload.LABELS, 0));
  }

  private SimulatedClient createClient(String name) {
    return new SimulatedClient(
        simulation.addMachine(name, Role.FRONTEND, name).startProcess(), history);
  }

  void runFor(long durationMillis) {
    simulation.runFor(durationMillis);
  }

  <R extends Message> R callCoordinator(Request<R> request) {
    return simulation.await(client.callCoordinator(request), TIMEOUT_MILLIS);
  }

  /** Returns the id of a created relation. */
  long changeCatalog(CatalogChange change) {
    return simulation.await(client.changeCatalog(change), TIMEOUT_MILLIS).relationId();
  }

  History.View createView(Workload.Shape shape, int parallelism) {
    return new History.View(
        changeCatalog(new CreateRelation(shape.view(), parallelism)), shape.view(), shape);
  }

  /** In the order of their creation. */
  List<ViewStatus> listViews() {
    return callCoordinator(new GetClusterStatus()).views();
  }

  void startWrites(int keyCount) {
    writer.writeEvents("producer", 1, keyCount, false);
    writer.writeLabels(1, keyCount);
  }

  void stopWrites() {
    writer.stop();
    simulation.runUntil(writer::isIdle, TIMEOUT_MILLIS);
    runFor(3000);
  }

  void checkDrainFinishes(String workerId, int timeoutSeconds) {
    MoveProgress progress = null;
    for (int second = 0; second < timeoutSeconds; second++) {
      runFor(1000);
      progress = callCoordinator(new GetMoveProgress(workerId));
    }
    assertEquals(0, progress.taskCount() + progress.checkpointCount(), progress.toString());
  }

  void restartCoordinator() {
    coordinator.killProcess();
    CoordinatorNode.start(coordinator.startProcess(), observer);
  }

  /** Reads the views, and checks all reads so far. Requires {@link #stopWrites}. */
  void checkReads(Collection<History.View> views) {
    views.forEach(view -> client.readView(view, 0));
    simulation.runUntil(client::isIdle, TIMEOUT_MILLIS);
    history.checkHistory();
  }
}
