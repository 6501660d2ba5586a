package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.CatalogMessage.ChangeParallelism;
import io.termflow.protocol.message.CatalogMessage.MoveState;
import io.termflow.protocol.message.CatalogMessage.ResetView;
import io.termflow.protocol.message.CatalogMessage.SetDraining;
import io.termflow.protocol.message.CatalogMessage.SetParallelism;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.model.ViewState;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves of a view whose state takes many epoch intervals to copy. */
final class PlannedMoveTest {
  enum Interruption {
    RESET,
    MEMBER_FAILURE,
    TARGET_FAILURE,
    LEADER_CHANGE
  }

  private ScriptedCluster cluster;
  private History.View view;

  @BeforeEach
  void fillState() {
    fillState(2);
  }

  private void fillState(long seed) {
    cluster = new ScriptedCluster(seed, 6);
    view = cluster.createView(Workload.PADDED_SHAPE, 2);
    cluster.writer.setLargeStatementCount(3);
    cluster.writer.writeEvents("producer", 1, 200, false);
    cluster.client.writeLabels(1, 200);
    cluster.runFor(30_000);
    // The change of a label would send the padding of all its events through an exchange.
    cluster.client.stop();
    cluster.runFor(1000);
    assertTrue(getStatus().stateBytes() > 20_000_000, getStatus()::toString);
    cluster.simulation.getNetwork().setBytesPerMicrosecond(8);
    cluster.writer.readViews(List.of(view));
  }

  @AfterEach
  void checkResultAfterRestoringTheNewChains() {
    cluster.simulation.getNetwork().setBytesPerMicrosecond(Long.MAX_VALUE);
    // The holders delete the chunks that they consider obsolete.
    cluster.runFor(45_000);
    cluster.changeCatalog(
        new SetParallelism(view.id(), getStatus().taskNodeIds().size() == 1 ? 2 : 1));
    cluster.stopWrites();
    assertEquals(ViewState.RUNNING, getStatus().state());
    cluster.checkReads(List.of(view));
  }

  private ViewStatus getStatus() {
    return cluster.listViews().getFirst();
  }

  private MoveState requestParallelism(int parallelism) {
    return cluster.callCoordinator(new ChangeParallelism(view.id(), parallelism)).state();
  }

  private void checkViewStaysFreshUntilTermTwo() {
    long startMicros = cluster.simulation.getTimeMicros();
    for (int samplesInNewTerm = 0; samplesInNewTerm < 100; cluster.runFor(10)) {
      ViewStatus status = getStatus();
      assertTrue(status.stalenessMillis() < 600, status::toString);
      assertTrue(cluster.simulation.getTimeMicros() - startMicros < 200_000_000, "no new term");
      samplesInNewTerm += status.term() == 2 ? 1 : 0;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4})
  void changeOfParallelismKeepsTheViewFresh(int parallelism) {
    assertEquals(MoveState.PENDING, requestParallelism(parallelism));
    checkViewStaysFreshUntilTermTwo();
    assertEquals(MoveState.FINISHED, requestParallelism(parallelism));
    assertEquals(parallelism, getStatus().taskNodeIds().size());
  }

  /** With this seed, the standby has loaded the state long before it has stored its chunks. */
  @Test
  void slowUploadOfInitialChunksKeepsTheViewFresh() {
    fillState(5);
    changeOfParallelismKeepsTheViewFresh(1);
  }

  @Test
  void drainKeepsTheViewFresh() {
    String drainedId = getStatus().taskNodeIds().getFirst();
    cluster.changeCatalog(new SetDraining(drainedId, true));
    checkViewStaysFreshUntilTermTwo();
    assertFalse(getStatus().taskNodeIds().contains(drainedId));
  }

  @ParameterizedTest
  @EnumSource
  void interruptedMoveStartsAgain(Interruption interruption) {
    requestParallelism(6);
    cluster.runFor(1500);
    assertEquals(1, getStatus().term());
    switch (interruption) {
      case RESET -> cluster.changeCatalog(new ResetView(view.id()));
      case MEMBER_FAILURE ->
          cluster.simulation.getMachine(getStatus().taskNodeIds().getFirst()).killProcess();
      case TARGET_FAILURE ->
          cluster.simulation.getMachine(listIdleWorkers().getFirst()).killProcess();
      case LEADER_CHANGE -> cluster.restartCoordinator();
    }
    for (int attempt = 0; requestParallelism(6) != MoveState.FINISHED; attempt++) {
      assertTrue(attempt < 500, getStatus()::toString);
      cluster.runFor(200);
    }
    boolean hasWorkerFailed =
        interruption == Interruption.MEMBER_FAILURE || interruption == Interruption.TARGET_FAILURE;
    assertEquals(hasWorkerFailed ? 5 : 6, getStatus().taskNodeIds().size());
  }

  @Test
  void chunksOfAnAbandonedMoveAreDeleted() {
    requestParallelism(3);
    cluster.runFor(1500);
    assertTrue(hasPreparedChunks());
    cluster.changeCatalog(new ResetView(view.id()));
    cluster.runFor(60_000);
    assertFalse(hasPreparedChunks());
  }

  /** Only a prepared chunk has a sequence number of 19 digits. */
  private boolean hasPreparedChunks() {
    return RetentionCheck.listReachableObjects(cluster.workers).stream()
        .filter(object -> object.getClass().getSimpleName().equals("Location"))
        .anyMatch(location -> location.toString().matches(".*sequence=\\d{19}.*"));
  }

  private List<String> listIdleWorkers() {
    List<String> memberIds = getStatus().taskNodeIds();
    return cluster.workers.keySet().stream().filter(name -> !memberIds.contains(name)).toList();
  }
}
