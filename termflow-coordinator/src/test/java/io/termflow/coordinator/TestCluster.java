package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.client.node.LeaderClient;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.ChangeCatalog;
import io.termflow.protocol.message.CatalogMessage.GetEpochs;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.MembershipMessage.ClusterStatus;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.NodeState;
import io.termflow.protocol.message.MembershipMessage.NodeStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.SchedulingSettings;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Production coordinators and scripted workers in the simulator, with one table and a client. */
final class TestCluster {
  static final SchedulingSettings TWO_TASKS_PER_VIEW =
      new SchedulingSettings(2, false, 0, Integer.MAX_VALUE);

  static final long TIMEOUT_MILLIS = 60_000;

  static {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.io.termflow", "error");
  }

  final SimulatedCluster simulation;
  final WorkerScript script = new WorkerScript();
  final Map<String, ScriptedWorker> workers = new LinkedHashMap<>();
  final List<Long> viewIds = new ArrayList<>();
  final long tableId;
  private final Map<String, CoordinatorNode> coordinators = new LinkedHashMap<>();
  private final LeaderClient client;
  private long nextRequestId;
  private ConsensusGroup.StateMachine latestReplica;

  TestCluster(long seed, int coordinatorCount, int workerCount, int hostCount, int viewCount) {
    this(seed, coordinatorCount, workerCount, hostCount, viewCount, SchedulingSettings.DEFAULT);
  }

  TestCluster(
      long seed,
      int coordinatorCount,
      int workerCount,
      int hostCount,
      int viewCount,
      SchedulingSettings settings) {
    simulation = new SimulatedCluster(seed, coordinatorCount, 1);
    simulation.setSchedulingSettings(settings);
    for (int index = 0; index < coordinatorCount; index++) {
      simulation.addMachine("coordinator-" + index, Role.COORDINATOR, "coordinator-host-" + index);
      startNode("coordinator-" + index);
    }
    for (int index = 0; index < workerCount; index++) {
      addWorker("host-" + index % hostCount);
    }
    client =
        new LeaderClient(
            simulation.addMachine("client", Role.FRONTEND, "client").startProcess(),
            simulation.getCoordinators());
    waitUntil(() -> getStatus().nodes().size() == coordinatorCount + workerCount);
    tableId = changeCatalog(TestRelations.createTable("events"));
    for (int index = 0; index < viewCount; index++) {
      createView(0);
    }
    waitUntilRunning();
    // Lets the longer failure timeout of new processes end.
    simulation.runFor(workerCount > 100 ? 0 : 11_000);
  }

  String addWorker(String hostId) {
    String name = "worker-" + workers.size();
    simulation.addMachine(name, Role.WORKER, hostId);
    startNode(name);
    return name;
  }

  void startNode(String name) {
    SimulatedProcess process = getMachine(name).startProcess();
    if (name.startsWith("worker")) {
      workers.put(name, new ScriptedWorker(process, process, script));
    } else {
      coordinators.put(
          name,
          CoordinatorNode.start(
              process,
              (environment, loop, members, replica) -> {
                latestReplica = replica;
                return simulation.getConsensus().joinGroup(environment, loop, members, replica);
              }));
    }
  }

  SimulatedMachine getMachine(String name) {
    return simulation.getMachine(name);
  }

  byte[] takeSnapshot() {
    return latestReplica.takeSnapshot().join();
  }

  String getLeaderName() {
    return getStatus().nodes().stream()
        .filter(NodeStatus::isLeader)
        .findFirst()
        .orElseThrow()
        .node()
        .nodeId();
  }

  <R extends Message> CompletableFuture<R> startCall(Request<R> request) {
    return client.call(request, TIMEOUT_MILLIS);
  }

  <R extends Message> R call(Request<R> request) {
    return simulation.await(startCall(request), 2 * TIMEOUT_MILLIS);
  }

  long changeCatalog(CatalogChange change) {
    return call(new ChangeCatalog(nextRequestId++, change)).relationId();
  }

  long createView(int parallelism) {
    long viewId =
        changeCatalog(TestRelations.createView("view_" + viewIds.size(), tableId, parallelism));
    viewIds.add(viewId);
    return viewId;
  }

  ClusterStatus getStatus() {
    return call(new GetClusterStatus());
  }

  ViewStatus getView(long viewId) {
    return getStatus().views().stream()
        .filter(view -> view.viewId() == viewId)
        .findFirst()
        .orElseThrow();
  }

  NodeState getNodeState(String nodeId) {
    return getStatus().nodes().stream()
        .filter(node -> node.node().nodeId().equals(nodeId))
        .findFirst()
        .orElseThrow()
        .state();
  }

  Map<Long, Long> getTerms() {
    return getStatus().views().stream()
        .collect(Collectors.toMap(ViewStatus::viewId, ViewStatus::term));
  }

  Set<Long> findResetViews(Map<Long, Long> earlierTerms) {
    return getStatus().views().stream()
        .filter(view -> view.term() != earlierTerms.get(view.viewId()))
        .map(ViewStatus::viewId)
        .collect(Collectors.toSet());
  }

  Set<Long> findHostedViews(String nodeId) {
    return getStatus().views().stream()
        .filter(view -> view.taskNodeIds().contains(nodeId))
        .map(ViewStatus::viewId)
        .collect(Collectors.toSet());
  }

  Map<String, Long> countTasksByWorker() {
    return getStatus().views().stream()
        .flatMap(view -> view.taskNodeIds().stream())
        .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
  }

  /** Reads all views, and checks their epochs against the model. */
  Map<Long, CommittedEpoch> readEpochs() {
    Map<Long, CommittedEpoch> epochs = new HashMap<>();
    for (ViewEpoch view : call(new GetEpochs(viewIds)).views()) {
      if (view.committed() != null) {
        script.checkRead(view.viewId(), view.committed());
        epochs.put(view.viewId(), view.committed());
      }
    }
    return epochs;
  }

  /** Returns the simulated milliseconds until {@code condition} held; it may call the cluster. */
  long waitUntil(BooleanSupplier condition) {
    long startMicros = simulation.getTimeMicros();
    while (!condition.getAsBoolean()) {
      assertTrue(
          simulation.getTimeMicros() - startMicros < 3 * TIMEOUT_MILLIS * 1000,
          () -> "timed out with " + getStatus().views());
      simulation.runFor(20);
    }
    return (simulation.getTimeMicros() - startMicros) / 1000;
  }

  /** Waits until every view that is not suspended has committed three more epochs. */
  void waitUntilRunning() {
    Map<Long, CommittedEpoch> earlier = readEpochs();
    waitUntil(
        () ->
            getStatus().views().stream()
                .allMatch(
                    view ->
                        view.state() == ViewState.SUSPENDED
                            || (view.state() == ViewState.RUNNING
                                && view.committedEpoch()
                                    >= (earlier.containsKey(view.viewId())
                                            ? earlier.get(view.viewId()).epoch()
                                            : 0)
                                        + 3)));
    readEpochs();
  }

  void resumeTasks() {
    script.isStalled = _ -> false;
    workers.forEach(
        (name, worker) -> {
          if (getMachine(name).isRunning()) {
            getMachine(name).getProcess().execute(worker::resumeTasks);
          }
        });
  }
}
