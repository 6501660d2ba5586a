package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.protocol.message.MembershipMessage.NodeState;
import io.termflow.protocol.message.MembershipMessage.ResetOutcome;
import io.termflow.protocol.message.MembershipMessage.ResetStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.TaskMessage.FailureKind;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.ProcessState;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedDisk;
import io.termflow.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WorkerFailureTest {
  private final TestCluster cluster = new TestCluster(1, 1, 12, 6, 12);
  private final SimulatedCluster simulation = cluster.simulation;
  private final long viewId = cluster.viewIds.getFirst();
  private final List<String> memberIds = cluster.getView(viewId).taskNodeIds();
  private final Map<Long, Long> initialTerms = cluster.getTerms();

  @Test
  void killResetsOnlyTheWorkersViewsOntoAHolder() {
    Set<Long> hostedViews = cluster.findHostedViews(memberIds.get(0));
    List<String> holderIds =
        cluster.readEpochs().get(viewId).checkpoints().get(0).ranges().getFirst().holders();
    cluster.getMachine(memberIds.get(0)).killProcess();

    assertTrue(cluster.waitUntil(() -> cluster.readEpochs().get(viewId).term() == 2) < 100);
    cluster.waitUntilRunning();
    assertEquals(hostedViews, cluster.findResetViews(initialTerms));
    List<String> newMemberIds = cluster.getView(viewId).taskNodeIds();
    assertEquals(memberIds.get(1), newMemberIds.get(1));
    assertTrue(holderIds.contains(newMemberIds.get(0)));
    assertEquals(
        hostedViews.size(),
        cluster.getStatus().resets().stream()
            .filter(reset -> reset.outcome() == ResetOutcome.FINISHED)
            .count());
  }

  @Test
  void frozenWorkerIsReplacedAndFencedWhenItWakes() {
    String frozenId = memberIds.get(1);
    ScriptedWorker frozen = cluster.workers.get(frozenId);
    cluster.getMachine(frozenId).setPaused(true);
    long detectionMillis = cluster.waitUntil(() -> cluster.getView(viewId).term() == 2);
    assertTrue(
        detectionMillis > 1500 && detectionMillis < 2100, "detected after " + detectionMillis);
    cluster.waitUntilRunning();

    Map<Long, Long> terms = cluster.getTerms();
    cluster.getMachine(frozenId).setPaused(false);
    cluster.waitUntil(() -> frozen.listTasks().isEmpty());
    assertEquals(2, frozen.session.getIncarnation());
    assertEquals(NodeState.ALIVE, cluster.getNodeState(frozenId));
    assertEquals(terms, cluster.getTerms());
  }

  @Test
  void workerInALongCollectionIsNotReplaced() {
    SimulatedMachine machine = cluster.getMachine(memberIds.get(1));
    machine.getProcess().setPausedState(ProcessState.BUSY);
    machine.setPaused(true);
    simulation.runFor(5000);
    machine.setPaused(false);
    cluster.waitUntilRunning();
    assertEquals(initialTerms, cluster.getTerms());
  }

  @Test
  void seriesOfShortCollectionsMovesNoViewUnlessItLasts() {
    SimulatedMachine machine = cluster.getMachine(memberIds.get(1));
    machine.getProcess().setPausedState(ProcessState.BUSY);
    machine.throttleProcessor(100, 500);
    simulation.runFor(2500);
    assertEquals(initialTerms, cluster.getTerms());

    assertTrue(cluster.waitUntil(() -> cluster.getView(viewId).term() == 2) < 5000);
  }

  @Test
  void cutOffWorkerIsReplaced() {
    simulation.getNetwork().isolateMachine(memberIds.get(1));
    assertTrue(cluster.waitUntil(() -> cluster.getView(viewId).term() == 2) < 2300);
  }

  @Test
  void epochDoesNotCommitWhenTheLastAwaitedWorkerFails() {
    cluster.script.isStalled =
        task -> task.viewId() == viewId && (task.taskIndex() == 1 || task.term() > 1);
    simulation.runFor(1000);
    CommittedEpoch committed = cluster.readEpochs().get(viewId);
    cluster.getMachine(memberIds.get(1)).killProcess();
    simulation.runFor(1000);

    assertEquals(committed, cluster.readEpochs().get(viewId));
    assertEquals(
        committed,
        cluster.script.deployments.get(new WorkerScript.TermKey(viewId, 2)).restoredEpoch());
    cluster.resumeTasks();
    cluster.waitUntilRunning();
  }

  @Test
  void failureDuringAResetSupersedesIt() {
    cluster.script.isStalled = task -> task.viewId() == viewId && task.term() == 2;
    cluster.getMachine(memberIds.get(0)).killProcess();
    simulation.runFor(100);
    cluster.getMachine(memberIds.get(1)).killProcess();
    cluster.waitUntilRunning();

    assertEquals(
        List.of(ResetOutcome.SUPERSEDED, ResetOutcome.FINISHED),
        cluster.getStatus().resets().stream()
            .filter(reset -> reset.viewName().equals("view_0"))
            .map(ResetStatus::outcome)
            .toList());
  }

  @Test
  void twoTaskFailuresInOneTermCauseOneReset() {
    cluster.script.findFailure =
        deploy ->
            deploy.task().viewId() == viewId && deploy.task().term() == 1
                ? new TaskFailed(
                    deploy.task(), FailureKind.WORKER, SqlState.DISK_FULL, "disk full", null)
                : null;
    simulation.runFor(3000);
    cluster.waitUntilRunning();
    assertEquals(2, cluster.getView(viewId).term());
    assertEquals(Set.of(viewId), cluster.findResetViews(initialTerms));
  }

  @Test
  void workerThatReachesNoPeerLosesItsTasksWithoutResettingOthers() {
    String isolatedId = memberIds.get(0);
    Set<Long> hostedViews = cluster.findHostedViews(isolatedId);
    cluster.script.findFailure =
        deploy ->
            deploy.members().get(deploy.task().taskIndex()).nodeId().equals(isolatedId)
                ? new TaskFailed(
                    deploy.task(),
                    FailureKind.PEER_UNREACHABLE,
                    SqlState.CONNECTION_FAILURE,
                    "no answer",
                    deploy.members().get(1 - deploy.task().taskIndex()).nodeId())
                : null;
    assertTrue(cluster.waitUntil(() -> cluster.findHostedViews(isolatedId).isEmpty()) < 1000);
    cluster.waitUntilRunning();
    assertEquals(hostedViews, cluster.findResetViews(initialTerms));
  }

  @Test
  void stalledViewResetsWithGrowingDeadlinesAndDelaysNoOther() {
    cluster.script.isStalled = task -> task.viewId() == viewId;
    assertTrue(cluster.waitUntil(() -> cluster.getView(viewId).term() == 2) > 10_000);
    assertTrue(cluster.waitUntil(() -> cluster.getView(viewId).term() == 3) > 20_000);
    assertTrue(
        cluster.getStatus().views().stream()
            .allMatch(view -> view.viewId() == viewId || view.stalenessMillis() < 500));
    cluster.resumeTasks();
    cluster.waitUntilRunning();
    assertEquals(Set.of(viewId), cluster.findResetViews(initialTerms));
  }

  @Test
  void viewThatFitsNoWorkerIsSuspendedWithoutQuarantiningAny() {
    cluster.script.findFailure =
        deploy ->
            deploy.task().viewId() == viewId
                ? new TaskFailed(
                    deploy.task(),
                    FailureKind.CAPACITY,
                    SqlState.OUT_OF_MEMORY,
                    "heap is full",
                    null)
                : null;
    simulation.runFor(10_000);
    ViewStatus view = cluster.getView(viewId);
    assertEquals(List.of(ViewState.SUSPENDED, 3L), List.of(view.state(), view.term()));
    assertTrue(
        cluster.getStatus().nodes().stream().allMatch(node -> node.state() == NodeState.ALIVE));
    assertEquals(Set.of(viewId), cluster.findResetViews(initialTerms));
  }

  @Test
  void viewThatFailsForeverBacksOffAndDelaysNoOther() {
    cluster.script.findFailure =
        deploy ->
            deploy.task().viewId() == viewId
                ? new TaskFailed(
                    deploy.task(),
                    FailureKind.CHECKPOINT_UNAVAILABLE,
                    SqlState.SERIALIZATION_FAILURE,
                    "chunk 7 is missing",
                    null)
                : null;
    simulation.runFor(60_000);
    ViewStatus view = cluster.getView(viewId);
    assertTrue(view.term() < 20, "term " + view.term());
    assertTrue(view.lastError().contains("waiting for a holder"), view.lastError());
    assertEquals(Set.of(viewId), cluster.findResetViews(initialTerms));
  }

  @Test
  void viewWaitsForAHolderInsteadOfRestoringOlderState() {
    List<String> holderIds = killHolders();
    CommittedEpoch committed = cluster.readEpochs().get(viewId);
    simulation.runFor(20_000);
    assertEquals(ViewState.RESETTING, cluster.getView(viewId).state());
    assertTrue(cluster.getView(viewId).lastError().contains("waiting for one of the workers"));

    cluster.startNode(holderIds.get(2));
    cluster.waitUntil(() -> cluster.getView(viewId).state() == ViewState.RUNNING);
    assertEquals(
        committed,
        cluster
            .script
            .deployments
            .get(new WorkerScript.TermKey(viewId, cluster.getView(viewId).term()))
            .restoredEpoch());
    assertNull(cluster.getView(viewId).lastError());
  }

  @Test
  void lossOfEveryCopyRebuildsTheViewAfterItsCommittedEpoch() {
    List<String> holderIds = killHolders();
    CommittedEpoch committed = cluster.readEpochs().get(viewId);
    for (String holderId : holderIds) {
      cluster.getMachine(holderId).replaceDisk(new SimulatedDisk());
      cluster.startNode(holderId);
    }
    cluster.waitUntil(() -> cluster.getView(viewId).state() == ViewState.RUNNING);
    assertEquals(
        new CommittedEpoch(
            committed.term(),
            committed.epoch(),
            committed.timeMicros(),
            committed.offsets(),
            List.of(),
            List.of()),
        cluster
            .script
            .deployments
            .get(new WorkerScript.TermKey(viewId, cluster.getView(viewId).term()))
            .restoredEpoch());
  }

  private List<String> killHolders() {
    List<String> holderIds =
        cluster.readEpochs().get(viewId).checkpoints().get(0).ranges().getFirst().holders();
    cluster.script.findFailure =
        deploy ->
            deploy.task().viewId() == viewId
                    && deploy.task().term() > 1
                    && holderIds.stream().noneMatch(id -> cluster.getMachine(id).isRunning())
                ? new TaskFailed(
                    deploy.task(),
                    FailureKind.CHECKPOINT_UNAVAILABLE,
                    SqlState.SERIALIZATION_FAILURE,
                    "no holder answers",
                    null)
                : null;
    holderIds.forEach(id -> cluster.getMachine(id).killProcess());
    simulation.runFor(500);
    return holderIds;
  }

  @Test
  void deathOfAHolderChangesOnlyThePolicy() {
    ScriptedWorker owner = cluster.workers.get(memberIds.get(0));
    List<WorkerEndpoint> candidates = owner.getHolders(viewId).candidates();
    assertEquals(4, candidates.stream().map(WorkerEndpoint::hostId).distinct().count());
    // The first candidate is the view's other member.
    List<WorkerEndpoint> survivors = new ArrayList<>(candidates);
    cluster.getMachine(survivors.remove(1).nodeId()).killProcess();
    simulation.runFor(100);

    assertTrue(owner.getHolders(viewId).candidates().containsAll(survivors));
    assertFalse(owner.getHolders(viewId).candidates().contains(candidates.get(1)));
    assertEquals(1, cluster.getView(viewId).term());
  }

  @Test
  void onlyRepeatedDeathsQuarantineAWorker() {
    List<NodeState> states = new ArrayList<>();
    for (int death = 0; death < 3; death++) {
      cluster.getMachine("worker-0").killProcess();
      simulation.runFor(1000);
      cluster.startNode("worker-0");
      simulation.runFor(1000);
      states.add(cluster.getNodeState("worker-0"));
    }
    assertEquals(List.of(NodeState.ALIVE, NodeState.ALIVE, NodeState.QUARANTINED), states);
    cluster.createView(0);
    cluster.waitUntilRunning();
    assertEquals(Set.of(), cluster.findHostedViews("worker-0"));
    cluster.waitUntil(() -> cluster.getNodeState("worker-0") == NodeState.ALIVE);
  }

  @Test
  void hostIsQuarantinedAtItsSecondFailure() {
    for (int failure = 0; failure < 2; failure++) {
      List.of("worker-0", "worker-6").forEach(id -> cluster.getMachine(id).killProcess());
      simulation.runFor(1000);
      List.of("worker-0", "worker-6").forEach(cluster::startNode);
      simulation.runFor(1000);
    }
    assertEquals(NodeState.QUARANTINED, cluster.getNodeState("worker-6"));
    assertEquals(NodeState.ALIVE, cluster.getNodeState("worker-1"));
  }

  @Test
  void lastWorkerToFallSilentIsNotDegraded() {
    TestCluster small = new TestCluster(1, 1, 3, 3, 6);
    Map<Long, Long> terms = small.getTerms();
    for (String nodeId : small.workers.keySet()) {
      small.simulation.getNetwork().isolateMachine(nodeId);
      small.simulation.runFor(200);
    }
    small.simulation.runFor(10_000);
    small.simulation.getNetwork().healPartitions();
    small.waitUntilRunning();
    assertEquals(terms, small.getTerms());
    small
        .workers
        .keySet()
        .forEach(nodeId -> assertEquals(NodeState.ALIVE, small.getNodeState(nodeId)));
  }

  @Test
  void pausesOfTheCoordinatorOrOfManyWorkersResetNothing() {
    List<String> halfOfWorkers = List.copyOf(cluster.workers.keySet()).subList(0, 6);
    for (List<String> names : List.of(List.of("coordinator-0"), halfOfWorkers)) {
      names.forEach(name -> cluster.getMachine(name).setPaused(true));
      simulation.runFor(4000);
      names.forEach(name -> cluster.getMachine(name).setPaused(false));
      cluster.waitUntilRunning();
    }
    assertEquals(initialTerms, cluster.getTerms());
  }
}
