package io.termflow.coordinator.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.coordinator.TestNodes;
import io.termflow.coordinator.TestRelations;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.model.ChangeMode;
import io.termflow.protocol.model.ChangeProgress;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EpochCursor;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Sink;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ChangeTaskTableTest {
  private static final long TABLE_ID = 1;
  private static final long VIEW_ID = 2;
  private static final long LOG_ID = 3;
  private static final long REPLACEMENT_ID = 4;
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final Member WORKER = new Member("a", 1);
  private static final Member FRONTEND = new Member("frontend", 1);

  private ClusterState state = new ClusterState();
  private long wallMicros;
  private long requestId;

  ChangeTaskTableTest() {
    applyChange(TestNodes.createWorkerRegistration(WORKER.nodeId()));
    alterCatalog(TestRelations.createTable("events"));
    startView("totals", VIEW_ID);
    Sink sink =
        new Sink("s", "kafka", Map.of(), List.of(), List.of(), ChangeMode.INSERTIONS, true, false);
    alterCatalog(new CatalogMessage.CreateSink(VIEW_ID, sink));
    assertTrue(applyChange(new Change.AssignChangeTask(LOG_ID, 0, FRONTEND)));
  }

  @Test
  void unrecordedEpochsOutlastAStopOfTheCluster() {
    commitEpochs(VIEW_ID, 2, 100);
    wallMicros += 24 * HOUR_MICROS;
    reloadSnapshot();
    commitEpochs(VIEW_ID, 101, 101);
    assertEquals(1, getOldestEpoch(VIEW_ID));
    reportProgress(1, createProgress(VIEW_ID, 90));
    commitEpochs(VIEW_ID, 102, 102);
    assertEquals(90, getOldestEpoch(VIEW_ID));
  }

  @Test
  void duplicateKeysKeepOnlyTheRecordedEpoch() {
    commitEpochs(VIEW_ID, 2, 200);
    reportProgress(1, createProgress(VIEW_ID, 3).withChecked(new EpochCursor(VIEW_ID, 199)));
    commitEpochs(VIEW_ID, 201, 201);
    assertEquals(
        List.of(3L, 199L, 200L),
        state
            .getRetainedEpochs()
            .getHistory(VIEW_ID)
            .streamEpochs()
            .map(CommittedEpoch::epoch)
            .toList());
  }

  @Test
  void repairedCopiesAreKnownWhileTheirEpochIsNeeded() {
    commitEpochs(VIEW_ID, 2, 5);
    reportProgress(1, createProgress(VIEW_ID, 3));
    applyChange(new Change.RecordHandover(VIEW_ID, List.of("b")));
    wallMicros += HOUR_MICROS;
    commitEpochs(VIEW_ID, 6, 20);
    assertEquals(List.of("b"), state.getRetainedEpochs().listHandoverTargets(VIEW_ID));
    reportProgress(1, createProgress(VIEW_ID, 20));
    commitEpochs(VIEW_ID, 21, 22);
    assertEquals(List.of(), state.getRetainedEpochs().listHandoverTargets(VIEW_ID));
  }

  @Test
  void retainedChangesBeginAgainAfterALostEpoch() {
    alterCatalog(new CatalogMessage.RetainChanges(VIEW_ID, 1000));
    commitEpochs(VIEW_ID, 2, 9);
    var report =
        new Change.RecordChangeProgress.TaskProgress(
            LOG_ID + 1, 0, createProgress(VIEW_ID, 2).withRecordingError("lost"));
    applyChange(new Change.RecordChangeProgress(List.of(report)));
    ChangeTask task = state.getChangeTasks().findTask(LOG_ID + 1);
    assertEquals(new EpochCursor(VIEW_ID, 9), task.start());
    assertEquals(createProgress(VIEW_ID, 9), task.progress());
  }

  @Test
  void historyOfAStalledTaskIsBounded() {
    commitEpochs(VIEW_ID, 2, RetainedEpochs.MAX_HISTORY_COUNT + 5);
    assertEquals(4, state.getRetainedEpochs().getHistory(VIEW_ID).getLastRemovedEpoch());
  }

  @Test
  void reportOfAnOldTermChangesNothing() {
    assertFalse(applyChange(new Change.AssignChangeTask(LOG_ID, 0, FRONTEND)));
    assertTrue(applyChange(new Change.AssignChangeTask(LOG_ID, 1, FRONTEND)));
    reportProgress(1, createProgress(VIEW_ID, 5).withDeliveryError("late"));
    assertEquals(createProgress(VIEW_ID, 1), state.getChangeTasks().findTask(LOG_ID).progress());
  }

  @Test
  void replacedViewKeepsItsEpochsUntilTheyAreRecorded() {
    commitEpochs(VIEW_ID, 2, 3);
    startView("totals" + Relation.REPLACEMENT_SUFFIX, REPLACEMENT_ID);
    alterCatalog(
        new CatalogMessage.ReplaceViews(
            Map.of(VIEW_ID, REPLACEMENT_ID), Map.of(), true, List.of(), List.of()));
    reloadSnapshot();
    commitEpochs(REPLACEMENT_ID, 2, 3);
    assertEquals(3, state.getRetainedEpochs().getHistory(VIEW_ID).getEpochCount());
    assertEquals(1, getOldestEpoch(REPLACEMENT_ID));
    assertNotNull(state.getChangeTasks().findReplacedView(VIEW_ID));
    reportProgress(1, createProgress(REPLACEMENT_ID, 1));
    assertFalse(state.getRetainedEpochs().hasHistory(VIEW_ID));
    assertNull(state.getChangeTasks().findReplacedView(VIEW_ID));
  }

  @Test
  void dropEndsOnlyAHistoryWithoutSubscribers() {
    alterCatalog(new CatalogMessage.DropChangeLogs(List.of(LOG_ID)));
    assertFalse(state.getRetainedEpochs().hasHistory(VIEW_ID));
    alterCatalog(new CatalogMessage.RetainChanges(VIEW_ID, 1000));
    applyChange(new Change.RetainHistory(VIEW_ID));
    alterCatalog(new CatalogMessage.DropChangeLogs(List.of(LOG_ID + 1)));
    assertTrue(state.getRetainedEpochs().hasSubscriber(VIEW_ID));
  }

  private void reloadSnapshot() {
    byte[] snapshot = state.encodeSnapshot();
    state = ClusterState.decodeSnapshot(snapshot);
    assertArrayEquals(snapshot, state.encodeSnapshot());
  }

  private long getOldestEpoch(long viewId) {
    return state.getRetainedEpochs().getOldestEpoch(state.findView(viewId));
  }

  private static ChangeProgress createProgress(long viewId, long epoch) {
    return ChangeProgress.createInitial(new EpochCursor(viewId, epoch));
  }

  private void reportProgress(long term, ChangeProgress progress) {
    applyChange(
        new Change.RecordChangeProgress(
            List.of(new Change.RecordChangeProgress.TaskProgress(LOG_ID, term, progress))));
  }

  private void startView(String name, long viewId) {
    alterCatalog(TestRelations.createView(name, TABLE_ID, 0));
    assertTrue(applyChange(new Change.PlaceView(viewId, 1, List.of(WORKER), 1, "test", null)));
    commitEpochs(viewId, 1, 1);
  }

  private void commitEpochs(long viewId, long firstEpoch, long lastEpoch) {
    for (long epoch = firstEpoch; epoch <= lastEpoch; epoch++) {
      assertTrue(
          applyChange(
              new Change.CommitEpoch(
                  viewId, 1, epoch, 0, List.of(), List.of(new Checkpoint(List.of(), 0)))));
    }
  }

  private void alterCatalog(CatalogMessage.CatalogChange change) {
    assertTrue(applyChange(new Change.AlterCatalog(++requestId, change)));
  }

  private boolean applyChange(Change change) {
    return state.applyChange(change, 1, wallMicros).isApplied();
  }
}
