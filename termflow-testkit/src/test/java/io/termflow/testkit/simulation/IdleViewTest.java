package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.client.read.EpochClient;
import io.termflow.protocol.message.CatalogMessage.GetEpochs;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.TaskMessage.AdvanceStandby;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.message.TaskMessage.HolderPolicy;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Views whose tables receive no rows. {@link History} checks every read. Times are simulated. */
final class IdleViewTest {
  private static final int TOTALS_INDEX = 0;
  private static final int WINDOW_INDEX = 1;

  private final ScenarioCluster cluster = new ScenarioCluster(1, 3, 6, 6);

  @BeforeEach
  void createIdleViews() {
    cluster.createView(Workload.PADDED_SHAPE, 2);
    cluster.createView(
        Workload.SHAPES.stream()
            .filter(shape -> shape.view().query().contains("now()"))
            .findFirst()
            .orElseThrow(),
        2);
    cluster.world.runFor(3000);
    cluster.administrator.readViews(cluster.views);
    cluster.writer.pauseWrites(Integer.MAX_VALUE);
    cluster.world.runFor(8000);
  }

  @AfterEach
  void checkViewsFollowNewInput() {
    cluster.writer.pauseWrites(0);
    cluster.world.runFor(2000);
    cluster.administrator.stop();
    cluster.checkViewsAreCurrent();
  }

  private CommittedEpoch getEpoch(int viewIndex) {
    long viewId = cluster.views.get(viewIndex).id();
    return EpochClient.findView(cluster.callCoordinator(new GetEpochs(List.of(viewId))), viewId)
        .committed();
  }

  @Test
  void epochsAndTimeAdvanceWithoutTheTasks() {
    CommittedEpoch totals = getEpoch(TOTALS_INDEX);
    CommittedEpoch window = getEpoch(WINDOW_INDEX);
    for (int step = 0; step < 600; step++) {
      cluster.world.runFor(100);
      for (ViewStatus view : cluster.listViews()) {
        assertTrue(view.term() == 1 && view.stalenessMillis() < 700, view::toString);
      }
      for (int viewIndex : List.of(TOTALS_INDEX, WINDOW_INDEX)) {
        assertTrue(cluster.world.getWallMicros() - getEpoch(viewIndex).timeMicros() < 1_400_000);
      }
    }
    double seconds = (getEpoch(TOTALS_INDEX).timeMicros() - totals.timeMicros()) / 1e6;
    assertEquals(totals.getTaskEpoch(), getEpoch(TOTALS_INDEX).getTaskEpoch());
    assertEquals(seconds / 0.3, getEpoch(TOTALS_INDEX).epoch() - totals.epoch(), 5);
    assertEquals(seconds, getEpoch(WINDOW_INDEX).getTaskEpoch() - window.getTaskEpoch(), 2);
  }

  @Test
  void messagesToWorkersDoNotCountIdleEpochs() {
    CommittedEpoch epoch = getEpoch(TOTALS_INDEX);
    History.View view = cluster.views.get(TOTALS_INDEX);
    Deploy deployment =
        new Deploy(
            new TaskId(view.id(), 2, 0),
            "v",
            view.definition().plan(),
            List.of(),
            List.of(),
            epoch,
            List.of(),
            new HolderPolicy(List.of(), 1));
    assertTrue(epoch.getTaskEpoch() < epoch.epoch());
    assertEquals(epoch.getTaskEpoch(), deployment.restoredEpoch().epoch());
    assertEquals(
        epoch.getTaskEpoch(), new AdvanceStandby(view.id(), 0, epoch, false).epoch().epoch());
  }

  @Test
  void newInputIsCommittedWithinAnInterval() {
    for (int round = 0; round < 10; round++) {
      cluster.writer.pauseWrites(0);
      cluster.world.runUntil(() -> !cluster.writer.isIdle(), 1000);
      cluster.writer.pauseWrites(Integer.MAX_VALUE);
      cluster.world.runUntil(cluster.writer::isIdle, 1000);
      cluster.world.runFor(400);
      assertTrue(cluster.history.containsAllWrites(getEpoch(TOTALS_INDEX)));
      cluster.world.runFor(7000 + 37 * round);
    }
  }

  @Test
  void lostCopiesAreReplacedAndTheViewIsIdleAgain() {
    CommittedEpoch before = getEpoch(TOTALS_INDEX);
    String holderId =
        listHolderIds(before).stream()
            .filter(nodeId -> !before.owners().contains(nodeId))
            .findFirst()
            .orElseThrow();
    cluster.world.getMachine(holderId).killProcess();
    cluster.world.runFor(10_000);

    CommittedEpoch repaired = getEpoch(TOTALS_INDEX);
    assertFalse(listHolderIds(repaired).contains(holderId));
    repaired
        .checkpoints()
        .forEach(
            checkpoint ->
                checkpoint
                    .ranges()
                    .forEach(range -> assertEquals(Checkpoint.COPY_COUNT, range.holders().size())));
    cluster.world.runFor(3000);
    assertEquals(repaired.getTaskEpoch(), getEpoch(TOTALS_INDEX).getTaskEpoch());
    assertEquals(1, repaired.term());
  }

  @Test
  void viewRecoversFromTheLossOfAMemberAndOfAllLeaders() {
    cluster.world.getMachine(getEpoch(TOTALS_INDEX).owners().getFirst()).losePower();
    cluster.world.runFor(15_000);
    for (int index = 0; index < 3; index++) {
      cluster.restartCoordinator(index);
      cluster.world.runFor(10_000);
    }
    CommittedEpoch recovered = getEpoch(TOTALS_INDEX);
    cluster.world.runFor(3000);
    assertEquals(2, recovered.term());
    assertEquals(recovered.getTaskEpoch(), getEpoch(TOTALS_INDEX).getTaskEpoch());
  }

  @Test
  void viewStaysCurrentIfOnlyTheCoordinatorsCannotReachTheLog() {
    for (int index = 0; index < 3; index++) {
      cluster.world.getNetwork().blockLink("coordinator-" + index, "log-0");
    }
    for (int step = 0; step < 200; step++) {
      cluster.world.runFor(100);
      long limitMillis = step < 20 ? 1100 : 400;
      cluster
          .listViews()
          .forEach(view -> assertTrue(view.stalenessMillis() < limitMillis, view::toString));
    }
    cluster.world.getNetwork().healPartitions();
    cluster.world.runFor(5000);
  }

  private static List<String> listHolderIds(CommittedEpoch epoch) {
    return epoch.checkpoints().stream()
        .flatMap(checkpoint -> checkpoint.ranges().stream())
        .flatMap(range -> range.holders().stream())
        .toList();
  }
}
