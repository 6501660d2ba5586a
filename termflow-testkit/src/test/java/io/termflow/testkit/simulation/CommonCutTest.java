package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.CatalogMessage.HoldChannels;
import io.termflow.protocol.message.CatalogMessage.SetDraining;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.model.ViewState;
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
  private final ScriptedCluster cluster = new ScriptedCluster(4);
  private final Map<String, History.View> views = new LinkedHashMap<>();

  /** The views that a test stalls or moves; no other may be reset. */
  private final Set<String> resetNames = new HashSet<>();

  @BeforeEach
  void createViews() {
    for (Workload.Shape shape : Workload.UPSTREAM_SHAPES) {
      cluster.history.addUpstreamView(shape.view().id());
      views.put(shape.view().name(), cluster.createView(shape, 2));
    }
    views.put("top", cluster.createView(Workload.NESTED_DIAMOND_SHAPE, 2));
    cluster.startWrites(10);
    cluster.runFor(3000);
    cluster.writer.readViews(List.copyOf(views.values()));
  }

  @AfterEach
  void checkViewsAreFreshAndExact() {
    cluster.stopWrites();
    for (String name : views.keySet()) {
      assertTrue(getStatus(name).term() == 1 || resetNames.contains(name), name);
      checkStalenessBelow(name, 600);
    }
    cluster.checkReads(views.values());
  }

  private Map<String, ViewStatus> getStatuses() {
    List<ViewStatus> statuses = cluster.listViews();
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
    resetNames.add(name);
    cluster.callCoordinator(new HoldChannels(views.get(name).id(), isStalled ? Long.MAX_VALUE : 0));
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
    cluster.restartCoordinator();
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
  void dependentsResumeAfterCutsThatHadNoOffsets() {
    // Inputs that read to the log's end on their own then rarely reach the same offsets.
    for (int index = 0; index < 20; index++) {
      cluster.writer.writeEvents("producer-" + index, 1, 10, false);
    }
    cluster.simulation.getNetwork().setMaxDelayMicros(20_000);
    cluster.simulation.getNetwork().blockLink("coordinator-0", "log-0");
    cluster.runFor(10_000);
    cluster.simulation.getNetwork().healPartitions();
    cluster.simulation.getNetwork().setMaxDelayMicros(1000);
    cluster.runFor(10_000);
    checkStalenessBelow("top", 600);
  }

  @Test
  void drainFinishesWhileADependentPinsTheLastGoodEpochOfItsInput() {
    cluster.client.createView(Workload.RATIO_DIAMOND_SHAPE, 2, view -> views.put("diamond", view));
    cluster.runFor(3000);
    cluster.client.writeLabel(new WriteId("poison", 1), 50, Workload.POISON_VALUE, () -> {});
    cluster.runFor(2000);
    String workerId = getStatus("ratios").taskNodeIds().getFirst();
    views.keySet().stream()
        .filter(name -> getStatus(name).taskNodeIds().contains(workerId))
        .forEach(resetNames::add);
    cluster.changeCatalog(new SetDraining(workerId, true));
    cluster.checkDrainFinishes(workerId, 30);
    cluster.client.writeLabel(new WriteId("poison", 2), 50, 1L, () -> {});
  }

  @Test
  void inputsRunWhileTheCoordinatorCannotReachTheLog() {
    cluster.simulation.getNetwork().blockLink("coordinator-0", "log-0");
    for (int sample = 0; sample < 100; sample++) {
      cluster.runFor(100);
      List.of("recent", "totals", "labelled").forEach(name -> checkStalenessBelow(name, 700));
    }
    cluster.simulation.getNetwork().healPartitions();
  }

  @Test
  void diamondResumesWhenTheFailingRowOfOneSideIsCorrected() {
    cluster.client.createView(Workload.RATIO_DIAMOND_SHAPE, 2, view -> views.put("diamond", view));
    cluster.runFor(3000);
    cluster.client.writeLabel(new WriteId("poison", 1), 50, Workload.POISON_VALUE, () -> {});
    cluster.runFor(2000);
    long lastGoodEpoch = getStatus("ratios").committedEpoch();
    cluster.restartCoordinator();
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
    cluster.client.readView(views.get("diamond"), 0);
    cluster.client.writeLabel(new WriteId("poison", 2), 50, 1L, () -> {});
  }
}
