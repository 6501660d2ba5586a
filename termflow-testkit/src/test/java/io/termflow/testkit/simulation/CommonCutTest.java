package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.coordinator.CoordinatorNode;
import io.termflow.log.LogNode;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.HoldChannels;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.runtime.NodeConfig.Role;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.worker.WorkerNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Views on views whose inputs run at different speeds; {@link History} checks every commit. */
final class CommonCutTest {
  private static final long TIMEOUT_MILLIS = 90_000;

  private final SimulatedCluster cluster = new SimulatedCluster(2, 1, 1);
  private final History history = new History();
  private final CommitObserver observer = new CommitObserver(cluster.getConsensus(), history);
  private final SimulatedMachine coordinator =
      cluster.addMachine("coordinator-0", Role.COORDINATOR, "coordinators");
  private final SimulatedClient client = createClient("client");
  private final SimulatedClient writer = createClient("writer");
  private final Map<String, History.View> views = new LinkedHashMap<>();

  /** The coordinator resets a view that makes no progress, but must not reset any other. */
  private final Set<String> stalledNames = new HashSet<>();

  private SimulatedClient createClient(String name) {
    return new SimulatedClient(
        cluster.addMachine(name, Role.FRONTEND, name).startProcess(), history);
  }

  @BeforeEach
  void createViews() {
    CoordinatorNode.start(coordinator.startProcess(), observer);
    LogNode.start(
        cluster.addMachine("log-0", Role.LOG, "logs").startProcess(), cluster.getConsensus());
    for (int index = 0; index < 4; index++) {
      WorkerNode.start(
          cluster.addMachine("worker-" + index, Role.WORKER, "host-" + index).startProcess());
    }
    cluster.runFor(2000);
    createRelation(Workload.EVENTS, 0);
    createRelation(Workload.LABELS, 0);
    for (Workload.Shape shape : Workload.UPSTREAM_SHAPES) {
      history.addUpstreamView(shape.view().id());
      views.put(
          shape.view().name(),
          new History.View(createRelation(shape.view(), 2), shape.view(), shape));
    }
    client.createView(Workload.NESTED_DIAMOND_SHAPE, 2, view -> views.put("top", view));
    writer.writeEvents("producer", 1, 10, false);
    writer.writeLabels(1, 10);
    cluster.runFor(3000);
    writer.readViews(List.copyOf(views.values()));
  }

  private long createRelation(Relation relation, int parallelism) {
    return cluster
        .await(client.changeCatalog(new CreateRelation(relation, parallelism)), TIMEOUT_MILLIS)
        .relationId();
  }

  @AfterEach
  void checkViewsAreFreshAndExact() {
    writer.stop();
    cluster.runUntil(writer::isIdle, TIMEOUT_MILLIS);
    cluster.runFor(3000);
    views.forEach(
        (name, view) -> {
          assertTrue(getStatus(name).term() == 1 || stalledNames.contains(name), name);
          checkStalenessBelow(name, 600);
          client.readView(view, 0);
        });
    cluster.runUntil(client::isIdle, TIMEOUT_MILLIS);
    history.checkHistory();
  }

  private Map<String, ViewStatus> getStatuses() {
    List<ViewStatus> statuses =
        cluster.await(client.callCoordinator(new GetClusterStatus()), TIMEOUT_MILLIS).views();
    Map<String, ViewStatus> statusesByName = new HashMap<>();
    views.keySet().forEach(name -> statusesByName.put(name, statuses.get(statusesByName.size())));
    return statusesByName;
  }

  private ViewStatus getStatus(String name) {
    return getStatuses().get(name);
  }

  private void checkStalenessBelow(String name, long limitMillis) {
    ViewStatus status = getStatus(name);
    assertTrue(status.stalenessMillis() < limitMillis, status::toString);
  }

  private void setStalled(String name, boolean isStalled) {
    stalledNames.add(name);
    cluster.await(
        client.callCoordinator(
            new HoldChannels(views.get(name).id(), isStalled ? Long.MAX_VALUE : 0)),
        TIMEOUT_MILLIS);
  }

  @Test
  void twoLevelsAddLessThanHalfAnEpoch() {
    long maxSourceMillis = 0;
    long maxTopMillis = 0;
    for (int sample = 0; sample < 500; sample++) {
      Map<String, ViewStatus> statuses = getStatuses();
      maxSourceMillis = Math.max(maxSourceMillis, statuses.get("totals").stalenessMillis());
      maxTopMillis = Math.max(maxTopMillis, statuses.get("top").stalenessMillis());
      assertTrue(statuses.get("top").stalenessMillis() >= statuses.get("totals").stalenessMillis());
      cluster.runFor(7);
    }
    assertTrue(maxTopMillis - maxSourceMillis < 150, maxTopMillis + " and " + maxSourceMillis);
  }

  @Test
  void stalledInputDelaysOnlyItsDependentsAcrossLeaders() {
    setStalled("recent", true);
    cluster.runFor(45_000);
    coordinator.killProcess();
    CoordinatorNode.start(coordinator.startProcess(), observer);
    cluster.runFor(45_000);
    for (String name : List.of("histogram", "expired", "top")) {
      assertTrue(getStatus(name).stalenessMillis() >= 90_000, name);
    }
    checkStalenessBelow("totals", 600);
    checkStalenessBelow("labelled", 600);
    setStalled("recent", false);
  }

  @Test
  void stalledDependentDelaysNoInput() {
    setStalled("expired", true);
    for (int second = 0; second < 60; second++) {
      cluster.runFor(1000);
      List.of("recent", "totals", "labelled").forEach(name -> checkStalenessBelow(name, 600));
    }
    setStalled("expired", false);
  }

  @ParameterizedTest
  @CsvSource({"recent,totals", "labelled,expired", "recent,labelled"})
  void inputsThatNeverRunTogetherReachCommonCuts(String first, String second) {
    setStalled(first, true);
    setStalled(second, true);
    for (int round = 0; round < 30; round++) {
      String name = round % 2 == 0 ? first : second;
      cluster.runFor(2000);
      setStalled(name, false);
      cluster.runFor(1000);
      setStalled(name, true);
      checkStalenessBelow("top", 20_000);
    }
    setStalled(first, false);
    setStalled(second, false);
  }

  @Test
  void inputsRunWhileTheCoordinatorCannotReachTheLog() {
    cluster.getNetwork().blockLink("coordinator-0", "log-0");
    for (int sample = 0; sample < 100; sample++) {
      cluster.runFor(100);
      List.of("recent", "totals", "labelled").forEach(name -> checkStalenessBelow(name, 700));
    }
    cluster.getNetwork().healPartitions();
  }

  @Test
  void diamondResumesWhenTheFailingRowOfOneSideIsCorrected() {
    client.createView(Workload.RATIO_DIAMOND_SHAPE, 2, view -> views.put("diamond", view));
    cluster.runFor(3000);
    client.writeLabel(new WriteId("poison", 1), 50, Workload.POISON_VALUE, () -> {});
    cluster.runFor(2000);
    long lastGoodEpoch = getStatus("ratios").committedEpoch();
    coordinator.killProcess();
    CoordinatorNode.start(coordinator.startProcess(), observer);
    // Holders delete the chunks of an epoch that nothing retains within this time.
    cluster.runFor(60_000);
    ViewStatus suspended = getStatus("ratios");
    assertEquals(
        List.of(
            ViewState.SUSPENDED,
            lastGoodEpoch,
            "division by zero, in row (k, label)=(50, 1000) of labels"),
        List.of(suspended.state(), suspended.committedEpoch(), suspended.lastError()));
    assertTrue(getStatus("diamond").lastError().endsWith(suspended.lastError()));
    checkStalenessBelow("top", 600);
    client.readView(views.get("diamond"), 0);
    client.writeLabel(new WriteId("poison", 2), 50, 1L, () -> {});
  }
}
