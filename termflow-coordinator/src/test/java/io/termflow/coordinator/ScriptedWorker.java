package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.client.node.NodeSession;
import io.termflow.dataflow.failure.FailureReport;
import io.termflow.protocol.message.CatalogMessage.HoldChannels;
import io.termflow.protocol.message.ChangeMessage.ChunkSpan;
import io.termflow.protocol.message.CheckpointMessage.CopyChunks;
import io.termflow.protocol.message.CheckpointMessage.ListChunks;
import io.termflow.protocol.message.CheckpointMessage.StoredChunks;
import io.termflow.protocol.message.MembershipMessage.ProbePeers;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.TaskMessage;
import io.termflow.protocol.message.TaskMessage.Acknowledge;
import io.termflow.protocol.message.TaskMessage.Barrier;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.message.TaskMessage.FenceView;
import io.termflow.protocol.message.TaskMessage.HolderPolicy;
import io.termflow.protocol.message.TaskMessage.RunningTask;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.message.TaskMessage.UpdateHolders;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A worker without operators or channels: it follows the task protocol and its script. */
final class ScriptedWorker implements NodeSession.Listener {
  /** The chunks of 8 tasks in 64 terms. */
  private static final List<ChunkSpan> ALL_CHUNKS =
      IntStream.range(0, 8 * 64)
          .mapToObj(index -> new ChunkSpan(1 + index / 8, index % 8, 0, Long.MAX_VALUE))
          .toList();

  private static final class Task {
    final Deploy deploy;
    final NavigableMap<Long, Barrier> openBarriers = new TreeMap<>();
    final NavigableMap<Long, Acknowledge> acknowledgements = new TreeMap<>();
    HolderPolicy holders;
    long lastBarrierEpoch;
    long lastAcknowledgedEpoch;
    TaskFailed failure;
    boolean isProcessing;
    double offset;

    Task(Deploy deploy) {
      this.deploy = deploy;
      holders = deploy.holders();
      lastBarrierEpoch = deploy.restoredEpoch() == null ? 0 : deploy.restoredEpoch().epoch();
      lastAcknowledgedEpoch = lastBarrierEpoch;
      offset = listRestoredOffsets().stream().mapToLong(PartitionRange::endOffset).min().orElse(0);
    }

    List<PartitionRange> listRestoredOffsets() {
      return deploy.restoredEpoch() == null ? List.of() : deploy.restoredEpoch().offsets();
    }
  }

  final List<HoldChannels> channelHolds = new ArrayList<>();
  final NodeSession session;
  final Set<Long> standbyViewIds = new HashSet<>();
  boolean isStandbyStalled;
  private final EventLoop loop;
  private final WorkerScript script;
  private final ProcessorModel processor;
  private final String nodeId;
  private final Map<Long, Task> tasks = new TreeMap<>();
  private final Map<Long, Long> fences = new HashMap<>();

  ScriptedWorker(NodeEnvironment environment, EventLoop loop, WorkerScript script) {
    this.loop = loop;
    this.script = script;
    processor = new ProcessorModel(loop);
    nodeId = environment.getConfig().nodeId();
    session = NodeSession.start(environment, loop, environment.getConfig().listenAddress(), this);
  }

  List<TaskId> listTasks() {
    return tasks.values().stream().map(task -> task.deploy.task()).toList();
  }

  HolderPolicy getHolders(long viewId) {
    return tasks.get(viewId).holders;
  }

  @Override
  public List<RunningTask> getRunningTasks() {
    return tasks.values().stream()
        .map(task -> new RunningTask(task.deploy.task(), List.copyOf(task.openBarriers.values())))
        .toList();
  }

  @Override
  public void handleRegistered(NodeSession registeredSession) {
    for (Task task : tasks.values()) {
      task.acknowledgements.values().forEach(session::send);
      if (task.failure != null) {
        session.send(task.failure);
      }
    }
  }

  @Override
  public CompletableFuture<? extends Message> handleRequest(Request<?> request) {
    if (request instanceof TaskMessage.AdvanceStandby advance) {
      standbyViewIds.add(advance.viewId());
      script.standbyIds.put(
          new WorkerScript.TaskKey(advance.viewId(), advance.taskIndex()), nodeId);
    }
    if (request instanceof TaskMessage) {
      long epoch =
          request instanceof TaskMessage.AdvanceStandby advance && !isStandbyStalled
              ? advance.epoch().epoch()
              : 0;
      return CompletableFuture.completedFuture(new TaskMessage.StandbyStatus(true, epoch, epoch));
    }
    if (request instanceof ProbePeers probe) {
      return script.probePeers.apply(probe);
    }
    if (request instanceof ListChunks(Long viewId)) {
      return CompletableFuture.completedFuture(
          new StoredChunks(viewId == null ? Map.of() : Map.of(viewId, ALL_CHUNKS)));
    }
    if (!(request instanceof CopyChunks)) {
      channelHolds.add((HoldChannels) request);
    }
    return CompletableFuture.completedFuture(Message.DONE);
  }

  @Override
  public void handleMessage(Message message) {
    switch (message) {
      case Deploy deploy -> {
        script.checkDeployment(deploy);
        assertTrue(
            deploy.task().term() >= fences.getOrDefault(deploy.task().viewId(), 0L),
            "a fenced term is not deployed");
        fenceView(deploy.task().viewId(), deploy.task().term());
        tasks.putIfAbsent(deploy.task().viewId(), new Task(deploy));
      }
      case FenceView(long viewId, long term) -> fenceView(viewId, term);
      case UpdateHolders update -> getTask(update.task()).holders = update.holders();
      case TaskMessage.DropStandby _ -> {}
      case TaskMessage.WarmUpView warmUp ->
          script.warmedWorkerIds.add(warmUp.input().members().getFirst().nodeId());
      case Barrier barrier -> handleBarrier(getTask(barrier.task()), barrier);
      default -> throw new AssertionError(message);
    }
  }

  private Task getTask(TaskId id) {
    Task task = tasks.get(id.viewId());
    assertEquals(
        id, task == null ? null : task.deploy.task(), "a message follows its task's deployment");
    return task;
  }

  private void fenceView(long viewId, long term) {
    fences.merge(viewId, term, Math::max);
    tasks.computeIfPresent(viewId, (_, task) -> task.deploy.task().term() < term ? null : task);
  }

  private void handleBarrier(Task task, Barrier barrier) {
    script.checkBarrier(barrier);
    assertTrue(barrier.epoch() <= task.lastBarrierEpoch + 1, "epochs are consecutive");
    task.lastBarrierEpoch = Math.max(task.lastBarrierEpoch, barrier.epoch());
    task.openBarriers.put(barrier.epoch(), barrier);
    task.openBarriers.headMap(barrier.committedEpoch(), true).clear();
    task.acknowledgements.headMap(barrier.committedEpoch(), true).clear();
    if (task.failure == null) {
      task.failure = script.findFailure.apply(task.deploy);
      if (task.failure != null) {
        session.send(task.failure);
      }
    }
    long delayMillis =
        script.delayMillisByView.getOrDefault(
            task.deploy.task().viewId(), script.acknowledgementDelayMillis);
    if (script.demandByView.containsKey(barrier.task().viewId())) {
      processNextEpoch(task, delayMillis);
    } else if (delayMillis == 0) {
      acknowledgeBarriers(task);
    } else {
      loop.schedule(delayMillis, () -> acknowledgeBarriers(task));
    }
  }

  /** Continues the tasks that the script no longer stalls. */
  void resumeTasks() {
    tasks.values().forEach(this::acknowledgeBarriers);
  }

  /** {@code delayMillis} passes between the end of the processing and the acknowledgement. */
  private void processNextEpoch(Task task, long delayMillis) {
    TaskId id = task.deploy.task();
    if (task.isProcessing
        || task.lastAcknowledgedEpoch == task.lastBarrierEpoch
        || tasks.get(id.viewId()) != task) {
      return;
    }
    task.isProcessing = true;
    processor.startEpoch(
        task.offset,
        (loop.getWallMicros() - script.inputStartMicros) / 1000,
        script.demandByView.get(id.viewId()) / task.deploy.members().size(),
        epoch -> {
          Barrier barrier = task.openBarriers.get(++task.lastAcknowledgedEpoch);
          task.isProcessing = false;
          task.offset = epoch.offset;
          loop.schedule(delayMillis, () -> acknowledgeProcessedEpoch(task, barrier, epoch));
          processNextEpoch(task, delayMillis);
        });
  }

  private void acknowledgeProcessedEpoch(Task task, Barrier barrier, ProcessorModel.Epoch epoch) {
    List<PartitionRange> offsets = listOffsets(task, (long) epoch.offset);
    List<PartitionRange> unreadRanges =
        offsets.stream()
            .filter(range -> range.endOffset() < epoch.targetOffset)
            .map(
                range ->
                    new PartitionRange(
                        range.relationId(),
                        range.partition(),
                        range.endOffset(),
                        epoch.targetOffset))
            .toList();
    sendAcknowledgement(
        task,
        barrier,
        offsets,
        (long) (1000 * epoch.busyMillis),
        !unreadRanges.isEmpty(),
        unreadRanges);
  }

  private void acknowledgeBarriers(Task task) {
    TaskId id = task.deploy.task();
    while (task.failure == null
        && !script.isStalled.test(id)
        && task.lastAcknowledgedEpoch < task.lastBarrierEpoch) {
      sendAcknowledgement(
          task,
          task.openBarriers.get(++task.lastAcknowledgedEpoch),
          listOffsets(task, script.logEndOffset),
          script.busyMicrosByView.getOrDefault(id.viewId(), script.busyMicros),
          script.hasBacklog.test(id),
          List.of());
    }
  }

  private void sendAcknowledgement(
      Task task,
      Barrier barrier,
      List<PartitionRange> offsets,
      long busyMicros,
      boolean hasBacklog,
      List<PartitionRange> unreadRanges) {
    TaskId id = task.deploy.task();
    List<String> holderIds = new ArrayList<>(List.of(nodeId));
    task.holders.candidates().stream()
        .limit(task.holders.copyCount() - 1)
        .forEach(holder -> holderIds.add(holder.nodeId()));
    Checkpoint checkpoint =
        new Checkpoint(
            List.of(new Checkpoint.ChunkRange(id.term(), 0, barrier.epoch(), holderIds)),
            script.stateBytes / task.deploy.members().size(),
            script.chainBytes);
    Acknowledge acknowledgement =
        new Acknowledge(
            id,
            barrier.epoch(),
            barrier.timeMicros(),
            offsets,
            checkpoint,
            busyMicros,
            script.rowCount,
            100,
            script.diskIntervalMillisByView.getOrDefault(id.viewId(), 0L),
            hasBacklog,
            unreadRanges,
            FailureReport.EMPTY);
    task.acknowledgements.put(barrier.epoch(), acknowledgement);
    script.recordAcknowledgement(id, barrier.epoch());
    session.send(acknowledgement);
  }

  private List<PartitionRange> listOffsets(Task task, long endOffset) {
    Deploy deploy = task.deploy;
    boolean isModeled = script.demandByView.containsKey(deploy.task().viewId());
    List<PartitionRange> offsets = new ArrayList<>();
    for (int tableIndex = 0; tableIndex < deploy.tables().size(); tableIndex++) {
      Relation.Table table = deploy.tables().get(tableIndex);
      for (int partition = 0; partition < table.partitionCount(); partition++) {
        if ((tableIndex + partition) % deploy.members().size() == deploy.task().taskIndex()) {
          PartitionRange restored =
              PartitionRange.findRange(task.listRestoredOffsets(), table.id(), partition);
          long minOffset = isModeled && restored != null ? restored.endOffset() : 0;
          offsets.add(new PartitionRange(table.id(), partition, 0, Math.max(minOffset, endOffset)));
        }
      }
    }
    return offsets;
  }
}
