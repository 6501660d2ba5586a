package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.client.read.EpochClient;
import io.termflow.protocol.message.CatalogMessage.GetEpochs;
import io.termflow.protocol.message.CatalogMessage.SetPartitionCount;
import io.termflow.protocol.message.CatalogMessage.SetRetention;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Views with an equality filter, on a table that receives rows all the time. {@link History} checks
 * every read. Times are simulated.
 */
final class SelectiveViewTest {
  private static final long UNUSED_KEY = 1000;
  private static final int UNUSED_INDEX = 0;
  private static final int RARE_INDEX = 1;

  private final ScenarioCluster cluster = new ScenarioCluster(1, 3, 6, 6);

  @BeforeEach
  void createIdleViews() {
    cluster.createView(Workload.createKeyShape(UNUSED_KEY), 2);
    cluster.createView(Workload.createKeyShape(90), 2);
    cluster.world.runFor(3000);
    cluster.administrator.readViews(cluster.views);
    cluster.world.runFor(5000);
  }

  @AfterEach
  void checkViewsAreCurrent() {
    cluster.administrator.stop();
    cluster.checkViewsAreCurrent();
  }

  private CommittedEpoch getEpoch(int viewIndex) {
    long viewId = cluster.views.get(viewIndex).id();
    return EpochClient.findView(cluster.callCoordinator(new GetEpochs(List.of(viewId))), viewId)
        .committed();
  }

  private static long countRows(CommittedEpoch epoch) {
    return epoch.offsets().stream().mapToLong(PartitionRange::endOffset).sum();
  }

  @Test
  void offsetsAdvanceWithoutTheTasks() {
    CommittedEpoch unused = getEpoch(UNUSED_INDEX);
    CommittedEpoch rare = getEpoch(RARE_INDEX);
    for (int round = 0; round < 60; round++) {
      cluster.writer.pauseWrites(0);
      cluster.world.runFor(2000);
      cluster.writer.pauseWrites(Integer.MAX_VALUE);
      cluster.world.runUntil(cluster.writer::isIdle, 1000);
      cluster.world.runFor(400);
      assertTrue(cluster.history.containsAllWrites(getEpoch(UNUSED_INDEX)));
      assertTrue(cluster.history.containsAllWrites(getEpoch(RARE_INDEX)));
    }
    assertTrue(countRows(getEpoch(UNUSED_INDEX)) > countRows(unused) + 1000);
    assertEquals(unused.getTaskEpoch(), getEpoch(UNUSED_INDEX).getTaskEpoch());
    assertTrue(getEpoch(RARE_INDEX).getTaskEpoch() > rare.getTaskEpoch());
    assertTrue(getEpoch(RARE_INDEX).idleEpochCount() > rare.idleEpochCount());
  }

  @Test
  void tasksSkipTheRowsThatRetentionHasRemoved() {
    cluster.changeCatalog(new SetRetention(Workload.EVENTS.id(), 1000));
    long taskRowCount = countRows(getEpoch(UNUSED_INDEX));
    cluster.world.runFor(400_000);
    assertTrue(
        cluster.world.await(cluster.administrator.getEventOffsets(), 1000).stream()
                .mapToLong(PartitionRange::startOffset)
                .sum()
            > taskRowCount);
    long taskEpoch = getEpoch(UNUSED_INDEX).getTaskEpoch();
    for (int index = 0; index < 3; index++) {
      cluster.restartCoordinator(index);
      cluster.world.runFor(10_000);
    }
    assertTrue(getEpoch(UNUSED_INDEX).getTaskEpoch() > taskEpoch);
    assertEquals(1, getEpoch(UNUSED_INDEX).term());
  }

  @Test
  void viewIsIdleAgainAfterItsTableGrowsAndAMemberFails() {
    cluster.changeCatalog(new SetPartitionCount(Workload.EVENTS.id(), 5));
    cluster.writer.setPartitionCount(5);
    cluster.world.runFor(10_000);
    cluster.world.getMachine(getEpoch(UNUSED_INDEX).owners().getFirst()).losePower();
    cluster.world.runFor(20_000);
    CommittedEpoch recovered = getEpoch(UNUSED_INDEX);
    cluster.world.runFor(3000);
    assertEquals(2, recovered.term());
    assertEquals(5, recovered.offsets().size());
    assertEquals(recovered.getTaskEpoch(), getEpoch(UNUSED_INDEX).getTaskEpoch());
  }
}
