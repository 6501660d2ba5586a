package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.CatalogMessage.Rebalance;
import io.termflow.protocol.message.MembershipMessage.SilentPeers;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Eight hosts have three workers each, and three of them also a coordinator. Times are simulated.
 */
class HostFailureTest {
  private static final int HOST_COUNT = 8;

  private final TestCluster cluster = new TestCluster(1, 3, 15, HOST_COUNT - 3, 0);
  private final Map<Long, Long> initialTerms;

  HostFailureTest() {
    for (int index = 0; index < 9; index++) {
      cluster.addWorker("coordinator-host-" + index % 3);
    }
    cluster.simulation.runFor(11_000);
    for (int index = 0; index < 60; index++) {
      cluster.createView(0);
    }
    cluster.waitUntilRunning();
    initialTerms = cluster.getTerms();
  }

  @Test
  void silentHostLosesItsViews() {
    List<String> workerIds = listWorkerIds("host-4");
    checkViewsLeave(
        workerIds, 2000, () -> workerIds.forEach(id -> cluster.getMachine(id).losePower()));
  }

  @Test
  void viewsLeaveTheLostLeadersHost() {
    String leaderId = cluster.getLeaderName();
    List<String> workerIds = listWorkerIds(cluster.getMachine(leaderId).getConfig().hostId());
    checkViewsLeave(
        workerIds,
        1850,
        () -> {
          workerIds.forEach(id -> cluster.getMachine(id).losePower());
          cluster.getMachine(leaderId).losePower();
          cluster.waitUntil(() -> !cluster.getLeaderName().equals(leaderId));
        });
  }

  @Test
  void allViewsLeaveAHostThatLosesPacketsAndOnlyThoseReturn() {
    List<String> workerIds = listWorkerIds("host-0");
    Set<Long> hostedViews = findHostedViews(workerIds);
    checkViewsLeave(
        workerIds,
        2850,
        () -> workerIds.forEach(id -> cluster.simulation.getNetwork().setLossProbability(id, 0.2)));

    cluster.simulation.runFor(90_000);
    assertEquals(Set.of(), findHostedViews(workerIds), "views returned during the fault");

    workerIds.forEach(id -> cluster.simulation.getNetwork().setLossProbability(id, 0));
    cluster.simulation.runFor(120_000);
    workerIds.forEach(id -> assertFalse(cluster.findHostedViews(id).isEmpty(), id));
    assertEquals(hostedViews, cluster.findResetViews(initialTerms));
  }

  @Test
  void viewsLeaveAHostThatAnswersPingsButFinishesNoEpoch() {
    for (int index = 0; index < 20; index++) {
      cluster.createView(2);
    }
    cluster.waitUntilRunning();
    initialTerms.putAll(cluster.getTerms());
    List<String> workerIds = listWorkerIds("host-4");
    Set<Long> hostedViews = findHostedViews(workerIds);
    checkViewsLeave(
        workerIds,
        2600,
        () ->
            cluster.script.isStalled =
                task -> task.term() == 1 && hostedViews.contains(task.viewId()));
  }

  @Test
  void rebalanceMovesNoViewToAWorkerThatCannotPrepareIt() {
    String addedId = cluster.addWorker("host-9");
    cluster.workers.get(addedId).isStandbyStalled = true;
    cluster.simulation.runFor(1000);
    cluster.changeCatalog(new Rebalance());
    cluster.simulation.runFor(40_000);
    assertEquals(Set.of(), cluster.findHostedViews(addedId));
  }

  @Test
  void newLeaderMovesTasksToTheStandbysOfTheLostOne() {
    cluster.script.stateBytes = 70 << 20;
    cluster.simulation.runFor(2000);
    Map<String, Set<Long>> standbyViewIds = new HashMap<>();
    cluster.workers.forEach(
        (id, worker) -> standbyViewIds.put(id, Set.copyOf(worker.standbyViewIds)));
    String leaderId = cluster.getLeaderName();
    List<String> workerIds = listWorkerIds(cluster.getMachine(leaderId).getConfig().hostId());
    Map<Long, List<String>> memberIds = new HashMap<>();
    findHostedViews(workerIds).forEach(id -> memberIds.put(id, cluster.getView(id).taskNodeIds()));

    workerIds.forEach(id -> cluster.getMachine(id).losePower());
    cluster.getMachine(leaderId).losePower();
    cluster.waitUntil(() -> findHostedViews(workerIds).isEmpty());

    assertFalse(memberIds.isEmpty());
    memberIds.forEach(
        (viewId, previousIds) -> {
          for (String nodeId : cluster.getView(viewId).taskNodeIds()) {
            assertTrue(
                previousIds.contains(nodeId) || standbyViewIds.get(nodeId).contains(viewId),
                nodeId);
          }
        });
  }

  @Test
  void shortPausesOfAHostResetNothing() {
    Set<Long> hostedViews = findHostedViews(listWorkerIds("host-4").subList(0, 1));
    cluster.script.isStalled = task -> hostedViews.contains(task.viewId());
    for (int count = 0; count < 3; count++) {
      cluster.simulation.runFor(2500);
      listWorkerIds("host-4").forEach(id -> cluster.getMachine(id).setPaused(true));
      cluster.simulation.runFor(250);
      listWorkerIds("host-4").forEach(id -> cluster.getMachine(id).setPaused(false));
    }
    assertEquals(initialTerms, cluster.getTerms());
  }

  @ParameterizedTest
  @ValueSource(longs = {500, 1000, 1500})
  void stallOfAWorkerOrHostResetsNothing(long stallMillis) {
    String leaderId = cluster.getLeaderName();
    List<String> leaderHostIds =
        new ArrayList<>(listWorkerIds(cluster.getMachine(leaderId).getConfig().hostId()));
    leaderHostIds.add(leaderId);
    for (List<String> nodeIds :
        List.of(List.of("worker-0"), listWorkerIds("host-4"), leaderHostIds)) {
      nodeIds.forEach(id -> cluster.getMachine(id).setPaused(true));
      cluster.simulation.runFor(stallMillis);
      nodeIds.forEach(id -> cluster.getMachine(id).setPaused(false));
      cluster.simulation.runFor(3000);
      assertEquals(Set.of(), cluster.findResetViews(initialTerms), nodeIds::toString);
    }
  }

  @Test
  void separateStallsOfAHostDoNotAddUp() {
    List<String> workerIds = listWorkerIds("host-4");
    for (int count = 0; count < 10; count++) {
      workerIds.forEach(id -> cluster.getMachine(id).setPaused(true));
      cluster.simulation.runFor(1000);
      workerIds.forEach(id -> cluster.getMachine(id).setPaused(false));
      cluster.simulation.runFor(1200);
    }
    assertEquals(Set.of(), cluster.findResetViews(initialTerms));
  }

  @Test
  void brokenLinkResetsNoViewThatCommits() {
    cluster.script.acknowledgementDelayMillis = 280;
    cluster.script.probePeers =
        request ->
            CompletableFuture.completedFuture(
                new SilentPeers(
                    request.peers().stream()
                        .filter(peer -> peer.hostId().equals("host-4"))
                        .map(WorkerEndpoint::nodeId)
                        .toList()));
    cluster.simulation.runFor(5000);
    assertEquals(Set.of(), cluster.findResetViews(initialTerms));
  }

  @Test
  void longerPauseOfAHostResetsNothingWhileAllViewsAreLate() {
    cluster.script.isStalled = _ -> true;
    listWorkerIds("host-4").forEach(id -> cluster.getMachine(id).setPaused(true));
    cluster.simulation.runFor(800);
    listWorkerIds("host-4").forEach(id -> cluster.getMachine(id).setPaused(false));
    cluster.resumeTasks();
    cluster.waitUntilRunning();
    assertEquals(initialTerms, cluster.getTerms());
  }

  @Test
  void lateViewsShareTheProbesBetweenTwoHosts() {
    AtomicInteger linkCount = new AtomicInteger();
    cluster.script.probePeers =
        request -> {
          linkCount.addAndGet(request.peers().size());
          return new CompletableFuture<>();
        };
    cluster.script.isStalled = _ -> true;
    cluster.simulation.runFor(CoordinatorTiming.LINK_TIMEOUT.getMillis() / 2 + 100);
    assertTrue(
        linkCount.get() > 0 && linkCount.get() <= HOST_COUNT * HOST_COUNT, linkCount + " links");
  }

  private void checkViewsLeave(List<String> workerIds, long maxMillis, Runnable fault) {
    Set<Long> hostedViews = findHostedViews(workerIds);
    fault.run();
    long elapsedMillis = cluster.waitUntil(() -> findHostedViews(workerIds).isEmpty());
    assertTrue(elapsedMillis <= maxMillis, "the views left after " + elapsedMillis + " ms");
    cluster.waitUntilRunning();
    assertEquals(hostedViews, cluster.findResetViews(initialTerms));
  }

  private Set<Long> findHostedViews(List<String> workerIds) {
    return workerIds.stream()
        .flatMap(id -> cluster.findHostedViews(id).stream())
        .collect(Collectors.toSet());
  }

  private List<String> listWorkerIds(String hostId) {
    return cluster.workers.keySet().stream()
        .filter(id -> cluster.getMachine(id).getConfig().hostId().equals(hostId))
        .toList();
  }
}
