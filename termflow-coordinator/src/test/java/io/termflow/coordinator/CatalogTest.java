package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.client.node.NodeSession;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.CatalogMessage.AwaitOffsets;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.CatalogSnapshot;
import io.termflow.protocol.message.CatalogMessage.ChangeCatalog;
import io.termflow.protocol.message.CatalogMessage.DropRelations;
import io.termflow.protocol.message.CatalogMessage.GetCatalog;
import io.termflow.protocol.message.CatalogMessage.GetRetention;
import io.termflow.protocol.message.CatalogMessage.HoldChannels;
import io.termflow.protocol.message.CatalogMessage.ResetView;
import io.termflow.protocol.message.CatalogMessage.SetDraining;
import io.termflow.protocol.message.CatalogMessage.SetRetention;
import io.termflow.protocol.message.CatalogMessage.TableRetention;
import io.termflow.protocol.message.MembershipMessage.ResetOutcome;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.TaskMessage.FailureKind;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.ViewState;
import io.termflow.simulation.SimulatedDisk;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.simulation.SimulatedProcess;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CatalogTest {
  private final TestCluster cluster = new TestCluster(1, 1, 4, 4, 2);
  private final long viewId = cluster.viewIds.getFirst();

  private SqlState getRefusal(CatalogChange change) {
    return assertThrows(TermflowException.class, () -> cluster.changeCatalog(change)).getSqlState();
  }

  @Test
  void repeatedRequestChangesNothing() {
    ChangeCatalog creation = new ChangeCatalog(-1, TestRelations.createTable("other"));
    assertEquals(cluster.call(creation), cluster.call(creation));
    ChangeCatalog reset = new ChangeCatalog(-2, new ResetView(viewId));
    cluster.call(reset);
    cluster.call(reset);
    cluster.waitUntilRunning();
    assertEquals(2, cluster.getView(viewId).term());
  }

  @Test
  void refusesRelationsBeyondTheMemoryBudget() {
    String padding = "x".repeat(2 << 20);
    long lastId = 0;
    for (int index = 0; index < 10; index++) {
      lastId =
          cluster
              .call(new ChangeCatalog(-1L - index, TestRelations.createTable(index + padding)))
              .relationId();
    }
    assertEquals(SqlState.OUT_OF_MEMORY, getRefusal(TestRelations.createTable(padding)));
    cluster.call(new ChangeCatalog(-20, new DropRelations(List.of(lastId), false)));
    assertEquals(
        lastId + 1,
        cluster.call(new ChangeCatalog(-21, TestRelations.createTable(padding))).relationId());
  }

  @Test
  void invalidChangesAreRefused() {
    CatalogSnapshot catalog = cluster.call(new GetCatalog());
    assertEquals(SqlState.DUPLICATE_TABLE, getRefusal(TestRelations.createTable("view_0")));
    assertEquals(SqlState.UNDEFINED_TABLE, getRefusal(TestRelations.createView("other", 99, 0)));
    assertEquals(
        SqlState.INVALID_PARAMETER_VALUE,
        getRefusal(TestRelations.createView("other", cluster.tableId, -1)));
    assertEquals(
        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        getRefusal(new DropRelations(List.of(cluster.tableId, viewId), false)));
    assertEquals(SqlState.WRONG_OBJECT_TYPE, getRefusal(new ResetView(cluster.tableId)));
    assertEquals(SqlState.WRONG_OBJECT_TYPE, getRefusal(new SetRetention(viewId, 1)));
    assertEquals(SqlState.UNDEFINED_OBJECT, getRefusal(new SetDraining("nowhere", true)));
    assertEquals(catalog, cluster.call(new GetCatalog()));
  }

  @Test
  void queryFailureSuspendsUntilReset() {
    cluster.script.findFailure =
        deploy ->
            deploy.task().viewId() == viewId && deploy.task().term() == 1
                ? new TaskFailed(
                    deploy.task(),
                    FailureKind.QUERY,
                    SqlState.DIVISION_BY_ZERO,
                    "division by zero",
                    null)
                : null;
    cluster.simulation.runFor(30_000);
    ViewStatus view = cluster.getView(viewId);
    assertEquals(
        List.of(ViewState.SUSPENDED, 1L, "division by zero"),
        List.of(view.state(), view.term(), view.lastError()));
    assertNotNull(cluster.readEpochs().get(viewId));
    assertEquals(
        2, cluster.workers.values().stream().mapToInt(worker -> worker.listTasks().size()).sum());

    cluster.script.logEndOffset = 50;
    assertEquals(
        List.of(),
        cluster
            .call(
                new AwaitOffsets(
                    cluster.viewIds, List.of(new PartitionRange(cluster.tableId, 1, 0, 50))))
            .viewIds());
    TableRetention retention = cluster.call(new GetRetention()).tables().getFirst();
    assertArrayEquals(new long[] {0, 0, 0, 0}, retention.committedOffsets());
    assertArrayEquals(new long[] {50, 50, 50, 50}, retention.activeOffsets());

    cluster.changeCatalog(new ResetView(viewId));
    cluster.waitUntilRunning();
    assertEquals(2, cluster.readEpochs().get(viewId).term());
  }

  @Test
  void dropAtEachStepOfAResetLeavesNoTask() {
    for (int delayMicros = 0; delayMicros < 15_000; delayMicros += 500) {
      long droppedId = cluster.createView(0);
      cluster.startCall(new ChangeCatalog(-1 - delayMicros, new ResetView(droppedId)));
      CompletableFuture<Boolean> delay = new CompletableFuture<>();
      cluster.simulation.scheduleMicros(delayMicros, () -> delay.complete(true));
      cluster.simulation.await(delay, 1000);
      cluster.changeCatalog(new DropRelations(List.of(droppedId), false));
    }
    cluster.waitUntilRunning();
    assertEquals(Set.of(1L), Set.copyOf(cluster.getTerms().values()));

    cluster.changeCatalog(new DropRelations(List.of(cluster.tableId), true));
    cluster.simulation.runFor(100);
    assertTrue(cluster.workers.values().stream().allMatch(worker -> worker.listTasks().isEmpty()));
    assertTrue(
        cluster.getStatus().resets().stream()
            .noneMatch(reset -> reset.outcome() == ResetOutcome.IN_PROGRESS));
    assertEquals(List.of(), cluster.call(new GetCatalog()).relations());
  }

  @Test
  void waitingClientsAndBacklogsStartEpochsAtOnce() {
    long startMicros = cluster.simulation.getTimeMicros();
    for (int write = 1; write <= 10; write++) {
      cluster.script.logEndOffset = write;
      assertEquals(
          List.of(),
          cluster
              .call(
                  new AwaitOffsets(
                      cluster.viewIds, List.of(new PartitionRange(cluster.tableId, 0, 0, write))))
              .viewIds());
    }
    assertTrue(cluster.simulation.getTimeMicros() - startMicros < 250_000);
    assertEquals(
        cluster.viewIds,
        cluster
            .call(
                new AwaitOffsets(
                    cluster.viewIds, List.of(new PartitionRange(cluster.tableId, 0, 0, 11))))
            .viewIds());

    cluster.script.hasBacklog = task -> task.viewId() == viewId;
    Map<Long, CommittedEpoch> before = cluster.readEpochs();
    cluster.simulation.runFor(2000);
    Map<Long, CommittedEpoch> after = cluster.readEpochs();
    assertTrue(after.get(viewId).epoch() - before.get(viewId).epoch() > 100);
    assertEquals(
        2000.0 / 300,
        (double) (after.get(viewId + 1).epoch() - before.get(viewId + 1).epoch()),
        1.0);
  }

  @Test
  void channelHoldsReachLaterWorkers() {
    cluster.call(new HoldChannels(viewId, 5));
    assertEquals(
        List.of(new HoldChannels(viewId, 5)), cluster.workers.get("worker-0").channelHolds);
    String laterId = cluster.addWorker("host-9");
    cluster.simulation.runFor(500);
    assertEquals(List.of(new HoldChannels(viewId, 5)), cluster.workers.get(laterId).channelHolds);
  }

  @Test
  void singleLogServerThatLostItsDiskIsRefused() {
    SimulatedMachine log = cluster.simulation.addMachine("log-0", Role.LOG, "log");
    log.expectHalt();
    for (int start = 0; start < 3; start++) {
      log.killProcess();
      if (start == 2) {
        log.replaceDisk(new SimulatedDisk());
      }
      SimulatedProcess process = log.startProcess();
      NodeSession.start(
          process, process, log.getConfig().listenAddress(), new NodeSession.Listener() {});
      cluster.simulation.runFor(1000);
      assertEquals(start < 2, log.isRunning());
    }
    assertTrue(log.getHaltCause().getMessage().contains("has lost the acknowledged writes"));
  }
}
