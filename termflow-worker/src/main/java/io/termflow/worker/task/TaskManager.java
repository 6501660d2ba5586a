package io.termflow.worker.task;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.dataflow.task.TaskPrograms;
import io.termflow.protocol.message.ReadMessage.ReadResult;
import io.termflow.protocol.message.StatusMessage;
import io.termflow.protocol.message.StatusMessage.TaskActivity;
import io.termflow.protocol.message.StatusMessage.TaskPhase;
import io.termflow.protocol.message.TaskMessage;
import io.termflow.protocol.message.TaskMessage.AdvanceStandby;
import io.termflow.protocol.message.TaskMessage.Barrier;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.message.TaskMessage.DropStandby;
import io.termflow.protocol.message.TaskMessage.FailureKind;
import io.termflow.protocol.message.TaskMessage.FenceView;
import io.termflow.protocol.message.TaskMessage.PrepareRescale;
import io.termflow.protocol.message.TaskMessage.RunningTask;
import io.termflow.protocol.message.TaskMessage.StandbyStatus;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.message.TaskMessage.UpdateHolders;
import io.termflow.protocol.message.TaskMessage.WarmUpView;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.MemoryShares;
import io.termflow.protocol.timing.WorkerTiming;
import io.termflow.worker.channel.ChannelGate;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tasks of one worker, at most one per view, and the coordinator's commands to them. */
public final class TaskManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskManager.class);

  private static final double MAX_POOL_UTILIZATION = 0.95;

  private record MonitoredTask(Task task, StallMonitor monitor) {}

  private final WorkerServices services;
  private final ChannelGate gate;
  private final Map<Long, MonitoredTask> tasks = new TreeMap<>();
  private final RetiredStates retiredStates;

  /** Failures of tasks that could not be created or were evicted, by view. */
  private final Map<Long, TaskFailed> removedTaskFailures = new TreeMap<>();

  private final Standbys standbys;
  private final WarmUpRuns warmUpRuns;
  private final MemoryArbiter arbiter;

  public TaskManager(WorkerServices services, ChannelGate gate) {
    this.services = services;
    this.gate = gate;
    retiredStates = new RetiredStates(services.loop(), services.memory().getBudget());
    services.memory().getBudget().addReclaimer(retiredStates);
    standbys = new Standbys(services, this::enforceMemoryLimits);
    warmUpRuns = new WarmUpRuns(services);
    arbiter =
        new MemoryArbiter(
            services, () -> tasks.values().stream().map(MonitoredTask::task), standbys);
  }

  public void startMonitoring() {
    services
        .loop()
        .scheduleRepeating(
            WorkerTiming.STALL_CHECK_INTERVAL.getMillis(),
            () -> {
              tasks.values().forEach(entry -> entry.monitor().handleTick());
              standbys.dropExpiredStandbys();
            });
  }

  public void handleMessage(TaskMessage message) {
    switch (message) {
      case Deploy deployment -> deployTask(deployment);
      case FenceView(long viewId, long term) -> fenceView(viewId, term);
      case WarmUpView request -> warmUpRuns.startWarmUp(request);
      case DropStandby request -> standbys.dropStandby(request);
      case Barrier barrier -> withTask(barrier.task(), task -> task.handleBarrier(barrier));
      case UpdateHolders update ->
          withTask(update.task(), task -> task.updateHolders(update.holders()));
      default -> LOGGER.warn("ignoring unexpected message {}", message.getClass().getSimpleName());
    }
  }

  public StandbyStatus advanceStandby(AdvanceStandby request) {
    return standbys.advanceStandby(request, arbiter.getBytesForNewStandby());
  }

  public StandbyStatus prepareRescale(PrepareRescale request) {
    return standbys.prepareRescale(request, arbiter.getBytesForNewStandby());
  }

  public List<RunningTask> describeTasks() {
    return tasks.values().stream().map(entry -> entry.task().describeTask()).toList();
  }

  public TaskActivity describeActivity(TaskId id) {
    Task task = findTask(id);
    return task == null ? new TaskActivity(TaskPhase.ABSENT, null) : task.describeActivity();
  }

  public StatusMessage.TaskProfile profileTask(TaskId id) {
    Task task = findTask(id);
    return task == null || task.isStopped()
        ? new StatusMessage.TaskProfile(0, 0, List.of())
        : new StatusMessage.TaskProfile(
            services.loop().getMonotonicMillis(),
            task.getState().getProgram().getStateBytes(),
            task.getState().getProgram().collectStatistics());
  }

  public void resendReports() {
    tasks.values().forEach(entry -> entry.task().resendReports());
    removedTaskFailures.values().forEach(services.coordinatorOutput());
  }

  /** Ends every task permanently, after this worker was declared dead. */
  public void fenceAllTasks() {
    for (MonitoredTask entry : List.copyOf(tasks.values())) {
      TaskId task = entry.task().getDeployment().task();
      fenceView(task.viewId(), task.term() + 1);
    }
  }

  public void handleConnectionClose(Connection connection) {
    tasks.values().forEach(entry -> entry.task().getChannels().handleConnectionClose(connection));
  }

  /** Returns the rows of a committed epoch, if a task or a standby has them in memory. */
  public @Nullable ResultStore findResult(ReadResult read) {
    MonitoredTask current = tasks.get(read.viewId());
    ResultStore result = current == null ? null : current.task().getState().findResult(read);
    if (result == null) {
      result = retiredStates.findResult(read);
    }
    TaskState standby = result == null ? standbys.findState(read.viewId(), read.taskIndex()) : null;
    return standby == null ? result : standby.findResult(read);
  }

  /** Returns whether the view's task or one of its standbys is still building that index. */
  public boolean requestIndex(long viewId, List<SortKey> keys) {
    MonitoredTask current = tasks.get(viewId);
    boolean isBuilding = current != null && current.task().getState().requestIndex(keys);
    for (TaskState standby : standbys.listStates(viewId)) {
      isBuilding |= standby.requestIndex(keys);
    }
    return isBuilding;
  }

  /** Completes at once, or when a standby that is just behind has had time to reach the epoch. */
  public CompletableFuture<?> awaitEpoch(ReadResult read) {
    MonitoredTask current = tasks.get(read.viewId());
    TaskState state =
        current != null && current.task().getDeployment().task().taskIndex() == read.taskIndex()
            ? current.task().getState()
            : standbys.findState(read.viewId(), read.taskIndex());
    return state == null ? CompletableFuture.completedFuture(null) : state.awaitEpoch(read.epoch());
  }

  /** Returns the part of the budget that tasks and standbys leave. */
  public long getFreeBytes() {
    return services.memory().getBudget().getCapacityBytes()
        - arbiter.countTaskBytes()
        - standbys.countBytes();
  }

  /** Prefers the state of an earlier term, and then {@code standby}, to an empty one. */
  private TaskState obtainState(
      Deploy deployment, @Nullable TaskState standby, TaskProgram.ExchangeOutput output) {
    TaskId id = deployment.task();
    TaskState retired =
        retiredStates.removeState(id.viewId(), state -> state.takeOver(deployment, output));
    if (standby != null) {
      if (retired == null && standby.takeOver(deployment, output)) {
        return standby;
      }
      standby.close();
    }
    return retired != null
        ? retired
        : new TaskState(
            services,
            id.viewId(),
            deployment.plan(),
            id.taskIndex(),
            deployment.members().size(),
            output);
  }

  private void deployTask(Deploy deployment) {
    TaskId id = deployment.task();
    fenceView(id.viewId(), id.term());
    if (id.term() < gate.getTerm(id.viewId()) || tasks.containsKey(id.viewId())) {
      return;
    }
    long expectedBytes =
        MemoryShares.getMinimumMemoryBytes(deployment.estimateStateBytes())
            + TaskPrograms.estimateBufferBytes(deployment.plan());
    if (!arbiter.canAdmitTask(expectedBytes)) {
      refuseTask(
          new TaskFailed(
              id,
              FailureKind.CAPACITY,
              SqlState.OUT_OF_MEMORY,
              arbiter.describeShortage(expectedBytes, arbiter.countTaskBytes()),
              null,
              expectedBytes));
      return;
    }
    TaskState standby = standbys.removeStandby(deployment);
    Task task;
    try {
      task =
          new Task(
              services,
              deployment,
              this::enforceMemoryLimits,
              this::handleOutOfMemory,
              output -> obtainState(deployment, standby, output));
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
      LOGGER.error(
          "view {} term {}: cannot create the task", deployment.viewName(), id.term(), failure);
      TermflowException error = TermflowException.from(failure);
      FailureKind kind =
          switch (error.getSqlState()) {
            case OUT_OF_MEMORY, DISK_FULL -> FailureKind.CAPACITY;
            case IO_ERROR -> FailureKind.WORKER;
            default -> FailureKind.QUERY;
          };
      refuseTask(
          new TaskFailed(id, kind, error.getSqlState(), error.getMessage(), null, expectedBytes));
      return;
    }
    if (task.getMemory().isNewView()) {
      // What fitted before this view arrived is not the cause of a shortage after that.
      tasks.values().forEach(other -> other.task().getMemory().resetGrowth());
    }
    tasks.put(id.viewId(), new MonitoredTask(task, new StallMonitor(services, task)));
    gate.admitTask(id, task.getChannels());
    // The task has reserved its size, and allocates only from its first step on.
    enforceMemoryLimits();
  }

  private void refuseTask(TaskFailed failure) {
    removedTaskFailures.put(failure.task().viewId(), failure);
    services.coordinatorOutput().accept(failure);
  }

  private void fenceView(long viewId, long term) {
    if (term == Long.MAX_VALUE) {
      standbys.dropView(viewId);
    }
    removedTaskFailures.computeIfPresent(
        viewId, (_, failure) -> failure.task().term() < term ? null : failure);
    if (term <= gate.getTerm(viewId)) {
      return;
    }
    gate.raiseFence(viewId, term);
    MonitoredTask fenced = tasks.remove(viewId);
    if (fenced != null) {
      Task task = fenced.task();
      task.stop();
      task.getMemory().close();
      retiredStates.addState(task.getDeployment().task(), task.getState(), task.isStateIntact());
    }
  }

  /** Returns whether this worker runs {@code id}, and its term has no other task. */
  public boolean isOnlyTask(TaskId id) {
    Task task = findTask(id);
    return task != null && task.getDeployment().members().size() == 1;
  }

  private void withTask(TaskId id, Consumer<Task> action) {
    Task task = findTask(id);
    if (task != null) {
      action.accept(task);
    }
  }

  private @Nullable Task findTask(TaskId id) {
    MonitoredTask entry = tasks.get(id.viewId());
    return entry != null && entry.task().getDeployment().task().equals(id) ? entry.task() : null;
  }

  private void enforceMemoryLimits() {
    // A state that the next term has not taken over is not worth spilling anything.
    if (services.memory().getPoolUtilization(0) > MAX_POOL_UTILIZATION) {
      retiredStates.closeStates(tasks::containsKey);
    }
    for (Task task; (task = arbiter.enforceLimits()) != null; ) {
      long byteCount = task.getMemory().getReservedBytes();
      evictTask(task, arbiter.describeShortage(byteCount, arbiter.countTaskBytes() - byteCount));
    }
  }

  /** Releases the task's memory without waiting for the coordinator, which may have no quorum. */
  private void evictTask(Task task, String message) {
    TaskId id = task.getDeployment().task();
    tasks.remove(id.viewId());
    task.getState().close();
    task.failTask(
        FailureKind.CAPACITY, new TermflowException(SqlState.OUT_OF_MEMORY, message), null);
    task.getMemory().close();
    fenceView(id.viewId(), id.term() + 1);
    removedTaskFailures.put(id.viewId(), requireNonNull(task.getFailure()));
  }

  private void handleOutOfMemory(Task task, String cause) {
    retiredStates.reclaimBytes(Long.MAX_VALUE);
    standbys.limitBytes(0);
    evictTask(task, cause + " of worker " + services.peers().getOwnNodeId());
  }
}
