package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.coordinator.CoordinatorNode;
import io.termflow.log.LogNode;
import io.termflow.log.limits.LogLimits;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.GetEpochs;
import io.termflow.protocol.message.CatalogMessage.ResetView;
import io.termflow.protocol.message.CatalogMessage.SetPartitionCount;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.NodeState;
import io.termflow.protocol.message.MembershipMessage.NodeStatus;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.ReconfigurationMessage.ChangeMembership;
import io.termflow.protocol.message.ReconfigurationMessage.CommandState;
import io.termflow.protocol.message.ReconfigurationMessage.MembershipOperation;
import io.termflow.protocol.message.ReconfigurationMessage.MembershipProgress;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedDisk;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.simulation.SimulatedProcess;
import io.termflow.worker.WorkerNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A simulated cluster under load, whose members change while machines fail. */
final class ChangingCluster {
  private static final long TIMEOUT_MILLIS = 180_000;

  final SimulatedCluster world;
  final History history = new History();
  final SimulatedClient administrator;
  final SimulatedClient writer;
  private final RandomGenerator random;
  private final CommitObserver observer;
  private final int maxInlineBytes;
  private final boolean hasFaults;
  private final List<History.View> views = new ArrayList<>();
  private SimulatedMachine failedMachine;

  ChangingCluster(long seed, int memberCount, boolean hasFaults) {
    this.hasFaults = hasFaults;
    world = new SimulatedCluster(seed, memberCount, memberCount);
    random = world.getRandom();
    world.getNetwork().setMaxDelayMicros(hasFaults && random.nextBoolean() ? 20_000 : 2_000);
    maxInlineBytes = random.nextBoolean() ? 48 : 64 << 10;
    observer = new CommitObserver(world.getConsensus(), history);
    for (int index = 0; index < memberCount; index++) {
      startNode(world.addMachine("coordinator-" + index, Role.COORDINATOR, "c" + index));
      startNode(world.addMachine("log-" + index, Role.LOG, "l" + index));
    }
    for (int index = 0; index < 3; index++) {
      startNode(world.addMachine("worker-" + index, Role.WORKER, "w" + index));
    }
    administrator = createClient("administrator");
    writer = createClient("writer");
    world.runFor(2000);
    changeCatalog(new CreateRelation(Workload.EVENTS, 0));
    changeCatalog(new CreateRelation(Workload.LABELS, 0));
    for (Workload.Shape shape : Workload.UPSTREAM_SHAPES) {
      history.addUpstreamView(shape.view().id());
      views.add(
          new History.View(
              changeCatalog(new CreateRelation(shape.view(), random.nextInt(4))),
              shape.view(),
              shape));
    }
    Workload.DEPENDENT_SHAPES.forEach(
        shape -> administrator.createView(shape, random.nextInt(4), views::add));
    world.runUntil(administrator::isIdle, TIMEOUT_MILLIS);
    for (int index = 0; index < 12; index++) {
      writer.writeEvents("producer-" + index, 1, 20, false);
    }
    writer.writeLabels(1, 20);
    writer.readViews(views);
    world.runFor(2000);
  }

  private SimulatedClient createClient(String name) {
    return new SimulatedClient(
        world.addMachine(name, Role.FRONTEND, "clients").startProcess(), history);
  }

  private void startNode(SimulatedMachine machine) {
    SimulatedProcess process = machine.startProcess();
    switch (machine.getConfig().role()) {
      case COORDINATOR -> CoordinatorNode.start(process, observer);
      case LOG ->
          LogNode.start(
              process,
              world.getConsensus(),
              LogLimits.createDefault(process.getMemoryBytes(), maxInlineBytes));
      case WORKER -> WorkerNode.start(process);
      case FRONTEND -> throw new AssertionError("clients are not restarted");
    }
  }

  /** Starts nodes with --join; with {@code isLogGroup}, they are each other's --log-servers. */
  void startJoiningNodes(Role role, boolean isLogGroup, String... names) {
    List<Address> group =
        Stream.of(names)
            .filter(_ -> isLogGroup)
            .map(name -> new Address(name, SimulatedCluster.PORT))
            .toList();
    for (String name : names) {
      SimulatedMachine machine = world.addMachine(name, role, name);
      machine.setConfig(machine.getConfig().withMembers(listCoordinators(), group, true));
      startNode(machine);
    }
    world.runFor(2000);
  }

  private List<Address> listCoordinators() {
    return world.getMachines().stream()
        .map(SimulatedMachine::getConfig)
        .filter(config -> config.role() == Role.COORDINATOR)
        .map(NodeConfig::listenAddress)
        .toList();
  }

  /** Removed machines lose their power at once, and never return. */
  void discardMachines(String... names) {
    for (String name : names) {
      world.getMachine(name).losePower();
      failedMachine = failedMachine == world.getMachine(name) ? null : failedMachine;
    }
  }

  long changeCatalog(CatalogChange change) {
    return world.await(administrator.changeCatalog(change), TIMEOUT_MILLIS).relationId();
  }

  <R extends Message> R callCoordinator(Request<R> request) {
    return world.await(administrator.callCoordinator(request), TIMEOUT_MILLIS);
  }

  /** One view restores an epoch from before the change, and with faults a machine fails. */
  void setPartitionCount(int partitionCount) {
    repairMachine();
    List<NodeStatus> candidates =
        listExpendableNodes(List.of(), MembershipOperation.REMOVE_LOG_GROUP);
    changeCatalog(new SetPartitionCount(Workload.EVENTS.id(), partitionCount));
    writer.setPartitionCount(partitionCount);
    writer.writeEvents(null, 1, 20, false);
    changeCatalog(new ResetView(views.get(random.nextInt(views.size())).id()));
    world.runFor(random.nextLong(500));
    failMachine(candidates);
    world.runFor(3000);
  }

  /** With faults, one machine fails during the command, and stays down until the next one. */
  void runCommand(MembershipOperation operation, String... nodeIds) {
    repairMachine();
    List<NodeStatus> candidates = listExpendableNodes(List.of(nodeIds), operation);
    EventLoop.Timer fault =
        world.scheduleMicros(
            random.nextLong(operation.name().endsWith("GROUP") ? 3_000_000 : 400_000),
            () -> failMachine(candidates));
    long deadlineMicros = world.getTimeMicros() + TIMEOUT_MILLIS * 1000;
    for (boolean isFirstStep = true; ; world.runFor(100)) {
      MembershipProgress progress =
          callCoordinator(new ChangeMembership(operation, List.of(nodeIds), isFirstStep));
      isFirstStep &= progress.state() == CommandState.BLOCKED;
      if (progress.state() == CommandState.FINISHED) {
        fault.cancel();
        return;
      }
      assertTrue(
          world.getTimeMicros() < deadlineMicros,
          () -> operation + " does not finish: " + progress);
    }
  }

  /** Returns the members of groups with a majority to spare, and their leaders a second time. */
  private List<NodeStatus> listExpendableNodes(
      List<String> nodeIds, MembershipOperation operation) {
    List<NodeStatus> members =
        callCoordinator(new GetClusterStatus()).nodes().stream()
            .filter(node -> node.node().role() != Role.WORKER && node.state() != NodeState.DEAD)
            .filter(
                node ->
                    node.state() != NodeState.DRAINING
                        || (operation == MembershipOperation.ADD_LOG_GROUP
                            && node.node().role() == Role.LOG))
            .toList();
    return members.stream()
        .filter(
            node ->
                members.stream()
                        .filter(
                            other ->
                                other.node().role() == node.node().role()
                                    && Objects.equals(other.logGroup(), node.logGroup()))
                        .filter(
                            other ->
                                operation.name().endsWith("GROUP")
                                    || !nodeIds.contains(other.node().nodeId()))
                        .count()
                    >= 3)
        .flatMap(node -> node.isLeader() ? Stream.of(node, node) : Stream.of(node))
        .toList();
  }

  private void failMachine(List<NodeStatus> candidates) {
    if (hasFaults && !candidates.isEmpty()) {
      SimulatedMachine machine =
          world.getMachine(candidates.get(random.nextInt(candidates.size())).node().nodeId());
      if (machine.isRunning()) {
        failedMachine = machine;
        machine.losePower();
      }
    }
  }

  private void repairMachine() {
    if (failedMachine != null) {
      if (random.nextBoolean()) {
        failedMachine.replaceDisk(new SimulatedDisk());
      }
      startNode(failedMachine);
      failedMachine = null;
    }
    world.runFor(hasFaults ? 8000 : 500);
  }

  /** Checks P1 to P6 after a restart of all log servers, which replays their recent entries. */
  void checkPromises() {
    repairMachine();
    assertEquals(
        List.of(),
        callCoordinator(new GetClusterStatus()).resets().stream()
            .filter(reset -> !reset.cause().startsWith("requested"))
            .toList(),
        "P4: a view was reset");
    for (SimulatedMachine machine : world.getMachines()) {
      if (machine.isRunning() && machine.getConfig().role() == Role.LOG) {
        machine.losePower();
        startNode(machine);
      }
    }
    // A new view reads every row from its present group.
    Workload.SHAPES.stream()
        .filter(shape -> !shape.canFail())
        .forEach(shape -> administrator.createView(shape, 1, views::add));
    world.runFor(5000);
    writer.stop();
    world.runUntil(writer::isIdle, TIMEOUT_MILLIS);
    world.runFor(5000);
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
