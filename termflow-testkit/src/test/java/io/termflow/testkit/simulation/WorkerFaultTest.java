package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.coordinator.CoordinatorNode;
import io.termflow.core.SqlState;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.dataflow.task.TaskPrograms;
import io.termflow.log.LogNode;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.GetEpochs;
import io.termflow.protocol.message.CatalogMessage.HoldChannels;
import io.termflow.protocol.message.CatalogMessage.ResetView;
import io.termflow.protocol.message.CatalogMessage.SetParallelism;
import io.termflow.protocol.message.CatalogMessage.SetRetention;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.ViewState;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedDisk;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.worker.WorkerNode;
import io.termflow.worker.channel.TaskChannels;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that take too long or need too exact a setup for the random simulation. */
class WorkerFaultTest {
  private static final long TIMEOUT_MILLIS = 90_000;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 1, 1);
  private final History history = new History();
  private final Map<String, WorkerNode> workers = new TreeMap<>();
  private final List<History.View> views = new ArrayList<>();
  private final SimulatedClient administrator = createClient("administrator");
  private final SimulatedClient writer = createClient("writer");

  private TaskProgram.Factory programs = new TaskPrograms();

  private SimulatedClient createClient(String name) {
    return new SimulatedClient(
        cluster.addMachine(name, Role.FRONTEND, "clients").startProcess(), history);
  }

  private void startCluster(int workerCount, Workload.Shape shape) {
    startCluster(workerCount, shape, 1);
  }

  private void startCluster(int workerCount, Workload.Shape shape, int parallelism) {
    startEmptyCluster(workerCount);
    administrator.createView(shape, parallelism, views::add);
    writer.writeEvents("producer", 1, 200, shape.canFail());
    writer.writeLabels(1, 200);
    cluster.runFor(5000);
  }

  private void startEmptyCluster(int workerCount) {
    CoordinatorNode.start(
        cluster.addMachine("coordinator-0", Role.COORDINATOR, "services").startProcess(),
        new CommitObserver(cluster.getConsensus(), history));
    LogNode.start(
        cluster.addMachine("log-0", Role.LOG, "services").startProcess(), cluster.getConsensus());
    for (int index = 0; index < workerCount; index++) {
      startWorker(cluster.addMachine("worker-" + index, Role.WORKER, "host-" + index));
    }
    cluster.runFor(2000);
    for (Relation table : List.of(Workload.EVENTS, Workload.LABELS)) {
      cluster.await(administrator.changeCatalog(new CreateRelation(table, 0)), TIMEOUT_MILLIS);
    }
  }

  private void startWorker(SimulatedMachine machine) {
    workers.put(machine.getName(), WorkerNode.start(machine.startProcess(), programs));
  }

  private void restartWorkers(long memoryBytes) {
    for (String name : List.copyOf(workers.keySet())) {
      SimulatedMachine machine = cluster.getMachine(name);
      machine.killProcess();
      machine.setMemoryBytes(memoryBytes);
      startWorker(machine);
    }
  }

  private ViewStatus getStatus() {
    return cluster
        .await(administrator.callCoordinator(new GetClusterStatus()), TIMEOUT_MILLIS)
        .views()
        .getFirst();
  }

  private ViewEpoch getEpoch() {
    return cluster
        .await(
            administrator.callCoordinator(new GetEpochs(List.of(views.getFirst().id()))),
            TIMEOUT_MILLIS)
        .views()
        .getFirst();
  }

  private void checkViewCommitsAndIsCorrect() {
    long earlierEpoch = getStatus().committedEpoch();
    writer.stop();
    cluster.runFor(2000);
    assertTrue(getStatus().committedEpoch() > earlierEpoch, getStatus().toString());
    administrator.readView(views.getFirst(), 0);
    cluster.runUntil(administrator::isIdle, TIMEOUT_MILLIS);
    history.checkHistory();
  }

  /** Returns the most memory that the tasks and loaded results of one worker occupy. */
  private long measureMaxStateBytes() {
    return workers.values().stream()
        .mapToLong(RetentionCheck::measureResidentBytes)
        .max()
        .orElseThrow();
  }

  /**
   * Returns the number of tasks and result loaders that start empty while a killed task recovers.
   */
  private int countLoadsAfterKill(long standbyThresholdBytes) {
    AtomicInteger loadCount = new AtomicInteger();
    programs =
        new TaskProgram.Factory() {
          @Override
          public TaskProgram createProgram(
              DataflowPlan plan,
              int taskIndex,
              int taskCount,
              TaskProgram.ExchangeOutput output,
              PageSpace space) {
            // Standbys and warm-up runs have no channels.
            loadCount.addAndGet(output instanceof TaskChannels ? 1 : 0);
            return new TaskPrograms().createProgram(plan, taskIndex, taskCount, output, space);
          }

          @Override
          public ResultStore.Loader createResultLoader(DataflowPlan plan, PageSpace space) {
            loadCount.incrementAndGet();
            return new TaskPrograms().createResultLoader(plan, space);
          }
        };
    cluster.setStandbyThresholdBytes(standbyThresholdBytes);
    startCluster(6, Workload.PADDED_SHAPE, 2);
    int recoveryLoadCount = 0;
    for (int round = 0; round < 3; round++) {
      ViewStatus before = getStatus();
      loadCount.set(0);
      cluster.getMachine(before.taskNodeIds().get(round % 2)).killProcess();
      administrator.readView(views.getFirst(), 0);
      while (getEpoch().committed().term() == before.term()) {
        cluster.runFor(1);
      }
      recoveryLoadCount += loadCount.get();
      cluster.runFor(5000);
    }
    checkViewCommitsAndIsCorrect();
    return recoveryLoadCount;
  }

  @Test
  void standbyAndSurvivorRecoverAndServeReadsWithoutLoading() {
    assertEquals(0, countLoadsAfterKill(0));
  }

  @Test
  void smallTasksAreLoadedFromTheirCheckpoints() {
    assertTrue(countLoadsAfterKill(Long.MAX_VALUE) >= 6);
  }

  @Test
  void standbysStayWithinTheHeap() {
    cluster.setStandbyThresholdBytes(0);
    startCluster(3, Workload.PADDED_SHAPE, 2);
    // The third worker has the memory for only one of the two standbys.
    ViewStatus status = getStatus();
    long heapBytes = status.stateBytes() * 13 / 10;
    SimulatedMachine holder =
        cluster.getMachine(
            workers.keySet().stream()
                .filter(name -> !status.taskNodeIds().contains(name))
                .findFirst()
                .orElseThrow());
    holder.killProcess();
    holder.setMemoryBytes(heapBytes);
    startWorker(holder);
    cluster.runFor(10_000);
    long stateBytes = RetentionCheck.measureResidentBytes(workers.get(holder.getName()));
    assertTrue(
        stateBytes > 0 && stateBytes <= heapBytes * 0.65,
        stateBytes + " bytes in a heap of " + heapBytes);
    checkViewCommitsAndIsCorrect();
  }

  private void replaceAllWorkerDisks() {
    for (String name : workers.keySet()) {
      cluster.getMachine(name).losePower();
    }
    for (String name : List.copyOf(workers.keySet())) {
      cluster.getMachine(name).replaceDisk(new SimulatedDisk());
      startWorker(cluster.getMachine(name));
    }
    cluster.runFor(30_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5, 6})
  void viewWithoutAnyCheckpointCopyIsRebuiltFromTheLog(int shapeIndex) {
    startCluster(3, Workload.SHAPES.get(shapeIndex), 2);
    administrator.readView(views.getFirst(), 0);
    cluster.runUntil(administrator::isIdle, TIMEOUT_MILLIS);
    replaceAllWorkerDisks();
    checkViewCommitsAndIsCorrect();
  }

  @Test
  void viewIsSuspendedIfItsCheckpointAndItsInputAreLost() {
    startCluster(3, Workload.PADDED_SHAPE, 2);
    cluster.await(
        administrator.changeCatalog(new SetRetention(Workload.EVENTS.id(), 1000)), TIMEOUT_MILLIS);
    cluster.runFor(120_000);
    replaceAllWorkerDisks();
    assertEquals(ViewState.SUSPENDED, getStatus().state());
    assertTrue(
        getStatus().lastError().contains("rebuilding it from the log failed"),
        getStatus().lastError());
  }

  @Test
  void viewLeavesAWorkerWhoseDiskHangs() {
    startCluster(4, Workload.PADDED_SHAPE);
    cluster.getMachine(getStatus().taskNodeIds().getFirst()).setMaxDiskDelayMicros(1L << 50);
    cluster.runFor(40_000);
    checkViewCommitsAndIsCorrect();
  }

  @Test
  void viewLeavesAWorkerThatReachesNoHolder() {
    startCluster(4, Workload.PADDED_SHAPE);
    String ownerId = getStatus().taskNodeIds().getFirst();
    workers.keySet().forEach(name -> cluster.getNetwork().blockLink(ownerId, name));
    cluster.runFor(40_000);
    checkViewCommitsAndIsCorrect();
  }

  @Test
  void corruptCopiesOfUnreadChunksAreReplaced() {
    startCluster(3, Workload.PADDED_SHAPE);
    writer.stop();
    for (String name : workers.keySet()) {
      cluster.runFor(1000);
      FaultInjector.corruptChunks(cluster.getMachine(name), cluster.getRandom());
      cluster.runFor(16 * 60_000);
    }
    cluster.await(
        administrator.changeCatalog(new ResetView(views.getFirst().id())), TIMEOUT_MILLIS);
    checkViewCommitsAndIsCorrect();
  }

  @Test
  void smallChangesDoNotRewriteAStateOfWideRows() {
    startCluster(3, Workload.PADDED_SHAPE);
    writer.setLargeStatementCount(1);
    while (getStatus().stateBytes() < 10 << 20) {
      cluster.runFor(250);
    }
    cluster.runFor(10_000);
    long usedBytes = cluster.getMachine("worker-0").getDisk().getUsedBytes();
    assertTrue(usedBytes < 50 << 20, "40 epochs with 12 MB of state wrote " + usedBytes + " bytes");
    checkViewCommitsAndIsCorrect();
  }

  @Test
  void readsOfManyOldEpochsStayWithinTheHeap() {
    startCluster(3, Workload.PADDED_SHAPE);
    long heapBytes = 4 * getStatus().stateBytes();
    restartWorkers(heapBytes);
    cluster.runFor(5000);
    for (int index = 0; index < 20; index++) {
      administrator.readView(views.getFirst(), 8000 - 250 * index);
      cluster.runFor(250);
    }

    while (!administrator.isIdle()) {
      cluster.runFor(20);
      long stateBytes = measureMaxStateBytes();
      assertTrue(stateBytes <= heapBytes, stateBytes + " bytes in a heap of " + heapBytes);
    }

    assertEquals(20, history.getReadCount());
    checkViewCommitsAndIsCorrect();
  }

  @Test
  void viewOfThreeTimesAllMemoryStaysExactAcrossKills() {
    cluster.setStandbyThresholdBytes(0);
    startCluster(3, Workload.PADDED_SHAPE);
    long heapBytes = 1 << 20;
    restartWorkers(heapBytes);
    writer.setLargeStatementCount(1);
    while (getStatus().stateBytes() < 3 * workers.size() * heapBytes) {
      assertNotEquals(ViewState.SUSPENDED, getStatus().state());
      cluster.runFor(250);
    }
    for (int round = 0; round < 3; round++) {
      cluster.runFor(5000);
      ViewStatus before = getStatus();
      SimulatedMachine owner = cluster.getMachine(before.taskNodeIds().getFirst());
      owner.killProcess();
      cluster.runFor(2000);
      assertTrue(getEpoch().committed().term() > before.term(), getStatus().toString());
      assertTrue(measureMaxStateBytes() <= heapBytes * 0.65);
      startWorker(owner);
    }
    checkViewCommitsAndIsCorrect();
  }

  @Test
  void taskThatCannotSpillIsReleasedAtOnceAndResumesWhenItCan() {
    startCluster(3, Workload.PADDED_SHAPE);
    restartWorkers(8 << 20);
    workers.keySet().forEach(name -> cluster.getMachine(name).getDisk().setFullPath("spill"));
    writer.setLargeStatementCount(1);
    while (getStatus().state() != ViewState.SUSPENDED) {
      cluster.runFor(50);
    }
    assertEquals(0, measureMaxStateBytes());
    assertEquals(SqlState.OUT_OF_MEMORY, getEpoch().errorState());
    workers.keySet().forEach(name -> cluster.getMachine(name).getDisk().setFullPath(null));
    cluster.runFor(150_000);
    checkViewCommitsAndIsCorrect();
  }

  @Test
  void suspensionKeepsTheSqlStateOfTheDataError() {
    startCluster(
        3, Workload.SHAPES.stream().filter(Workload.Shape::canFail).findFirst().orElseThrow());
    cluster.runFor(60_000);
    assertEquals(SqlState.DIVISION_BY_ZERO, getEpoch().errorState());
  }

  @Test
  void suspendedViewSurvivesTheSuccessiveLossOfAllDisks() {
    startCluster(
        4, Workload.SHAPES.stream().filter(Workload.Shape::canFail).findFirst().orElseThrow());

    while (getStatus().state() != ViewState.SUSPENDED) {
      cluster.runFor(1000);
    }
    writer.stop();
    replaceDisksSuccessively();
    administrator.readView(views.getFirst(), 0);
    cluster.runUntil(() -> history.getReadCount() == 1, TIMEOUT_MILLIS);
    history.checkHistory();
  }

  @Test
  void corruptCopiesOfASuspendedViewAreReplaced() {
    startCluster(
        3, Workload.SHAPES.stream().filter(Workload.Shape::canFail).findFirst().orElseThrow());
    while (getStatus().state() != ViewState.SUSPENDED) {
      cluster.runFor(1000);
    }
    writer.stop();
    for (String name : workers.keySet()) {
      SimulatedMachine machine = cluster.getMachine(name);
      cluster.runFor(1000);
      FaultInjector.corruptChunks(machine, cluster.getRandom());
      // Only a start reads the record headers, which may be corrupt too.
      machine.killProcess();
      startWorker(machine);
      cluster.runFor(6 * 60_000);
    }
    restartWorkers(1 << 30);
    administrator.readView(views.getFirst(), 0);
    cluster.runUntil(() -> history.getReadCount() == 1, TIMEOUT_MILLIS);
    history.checkHistory();
  }

  /** The input's chain is superseded, so only the dependent view's pin needs the older chunks. */
  @Test
  void pinnedEpochSurvivesTheSuccessiveLossOfAllDisks() {
    startEmptyCluster(4);
    writer.writeEvents("producer", 1, 200, false);
    Workload.Shape input = Workload.UPSTREAM_SHAPES.getFirst();
    history.addUpstreamView(input.view().id());
    cluster.await(administrator.changeCatalog(new CreateRelation(input.view(), 1)), TIMEOUT_MILLIS);
    administrator.createView(Workload.DEPENDENT_SHAPES.get(3), 2, views::add);
    cluster.runFor(5000);
    long dependentId = views.getFirst().id();
    cluster.await(
        administrator.callCoordinator(new HoldChannels(dependentId, Long.MAX_VALUE)),
        TIMEOUT_MILLIS);
    cluster.runFor(1000);
    cluster.await(
        administrator.changeCatalog(new SetParallelism(input.view().id(), 2)), TIMEOUT_MILLIS);
    replaceDisksSuccessively();
    long stalledEpoch = getEpoch().committed().epoch();
    cluster.await(administrator.callCoordinator(new HoldChannels(dependentId, 0)), TIMEOUT_MILLIS);
    cluster.runFor(15_000);
    assertTrue(getEpoch().committed().epoch() > stalledEpoch + 2, getEpoch().toString());
  }

  @Test
  void holdStallsAViewWithOneTask() {
    startEmptyCluster(3);
    writer.writeEvents("producer", 1, 200, false);
    administrator.createView(Workload.SHAPES.getFirst(), 1, views::add);
    cluster.runFor(5000);
    long viewId = views.getFirst().id();
    cluster.await(
        administrator.callCoordinator(new HoldChannels(viewId, Long.MAX_VALUE)), TIMEOUT_MILLIS);
    cluster.runFor(1000);
    long stalledEpoch = getEpoch().committed().epoch();
    cluster.runFor(60_000);
    assertEquals(stalledEpoch, getEpoch().committed().epoch());
    cluster.await(administrator.callCoordinator(new HoldChannels(viewId, 0)), TIMEOUT_MILLIS);
    cluster.runFor(5000);
    assertTrue(getEpoch().committed().epoch() > stalledEpoch + 2, getEpoch().toString());
  }

  private void replaceDisksSuccessively() {
    for (String name : List.copyOf(workers.keySet())) {
      SimulatedMachine machine = cluster.getMachine(name);
      machine.killProcess();
      machine.replaceDisk(new SimulatedDisk());
      startWorker(machine);
      cluster.runFor(25_000);
    }
  }

  @Test
  void viewThatExhaustsTheHeapIsSuspendedAndStopsNoWorker() {
    startCluster(3, Workload.PADDED_SHAPE);
    programs =
        new TaskProgram.Factory() {
          @Override
          public TaskProgram createProgram(
              DataflowPlan plan,
              int taskIndex,
              int taskCount,
              TaskProgram.ExchangeOutput output,
              PageSpace space) {
            TaskProgram program =
                new TaskPrograms().createProgram(plan, taskIndex, taskCount, output, space);
            return (TaskProgram)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {TaskProgram.class},
                    (_, method, arguments) -> {
                      if (method.getName().equals("addInput")) {
                        throw new OutOfMemoryError("Java heap space");
                      }
                      return method.invoke(program, arguments);
                    });
          }

          @Override
          public ResultStore.Loader createResultLoader(DataflowPlan plan, PageSpace space) {
            return new TaskPrograms().createResultLoader(plan, space);
          }
        };
    restartWorkers(1 << 30);
    cluster.runFor(10_000);
    assertEquals(SqlState.OUT_OF_MEMORY, getEpoch().errorState());
    administrator.readView(views.getFirst(), 0);
    cluster.runUntil(() -> history.getReadCount() == 1, TIMEOUT_MILLIS);
  }
}
