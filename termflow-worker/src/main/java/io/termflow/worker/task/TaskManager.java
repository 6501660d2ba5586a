package io.termflow.worker.task;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.protocol.message.ReadMessage.ReadResult;
import io.termflow.protocol.message.StatusMessage.TaskActivity;
import io.termflow.protocol.message.StatusMessage.TaskPhase;
import io.termflow.protocol.message.TaskMessage;
import io.termflow.protocol.message.TaskMessage.AdvanceStandby;
import io.termflow.protocol.message.TaskMessage.Barrier;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.message.TaskMessage.DropStandby;
import io.termflow.protocol.message.TaskMessage.FailureKind;
import io.termflow.protocol.message.TaskMessage.FenceView;
import io.termflow.protocol.message.TaskMessage.RunningTask;
import io.termflow.protocol.message.TaskMessage.StandbyStatus;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.message.TaskMessage.UpdateHolders;
import io.termflow.protocol.message.TaskMessage.WarmUpView;
import io.termflow.protocol.runtime.Connection;
import io.termflow.worker.channel.ChannelGate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tasks of one worker, at most one per view, and the coordinator's commands to them. */
public final class TaskManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskManager.class);

  /** For how long a fenced task answers reads of its committed epochs from memory. */
  private static final long RETIREMENT_MILLIS = 3000;

  private static final long MEMORY_CHECK_INTERVAL_MILLIS = 20;
  private static final double MAX_TASK_HEAP_SHARE = 0.5;
  private static final double MAX_TOTAL_HEAP_SHARE = 0.65;

  /** Below the limit at which standbys are dropped, so that they are not loaded over and over. */
  private static final double MAX_HEAP_SHARE_WITH_NEW_STANDBY = 0.58;

  private static final double MAX_HEAP_SHARE_WITH_RESULTS = 0.75;

  private record MonitoredTask(Task task, StallMonitor monitor) {}

  private final WorkerServices services;
  private final ChannelGate gate;
  private final long heapBytes;
  private final Map<Long, MonitoredTask> tasks = new TreeMap<>();
  private final Set<Task> retiredTasks = new LinkedHashSet<>();

  /** Failures of tasks that could not be created or were evicted, by view. */
  private final Map<Long, TaskFailed> removedTaskFailures = new TreeMap<>();

  private final Standbys standbys;
  private final WarmUpRuns warmUpRuns;
  private long nextMemoryCheckMillis = Long.MIN_VALUE;

  public TaskManager(WorkerServices services, ChannelGate gate, long heapBytes) {
    this.services = services;
    this.gate = gate;
    this.heapBytes = heapBytes;
    standbys = new Standbys(services, this::enforceMemoryLimits);
    warmUpRuns = new WarmUpRuns(services, heapBytes);
  }

  public void startMonitoring() {
    services
        .loop()
        .scheduleRepeating(
            StallMonitor.TICK_MILLIS,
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
      case DropStandby(long viewId, int taskIndex) -> standbys.dropStandby(viewId, taskIndex);
      case Barrier barrier -> withTask(barrier.task(), task -> task.handleBarrier(barrier));
      case UpdateHolders update ->
          withTask(update.task(), task -> task.updateHolders(update.holders()));
      default -> LOGGER.warn("ignoring unexpected message {}", message.getClass().getSimpleName());
    }
  }

  public StandbyStatus advanceStandby(AdvanceStandby request) {
    long freeBytes =
        (long) (MAX_HEAP_SHARE_WITH_NEW_STANDBY * heapBytes)
            - countTaskBytes()
            - standbys.countBytes();
    return new StandbyStatus(standbys.advanceStandby(request, freeBytes));
  }

  public List<RunningTask> describeTasks() {
    return tasks.values().stream().map(entry -> entry.task().describeTask()).toList();
  }

  public TaskActivity describeActivity(TaskId id) {
    Task task = findTask(id);
    return task == null ? new TaskActivity(TaskPhase.ABSENT, null) : task.describeActivity();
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
    for (Task task : retiredTasks) {
      if (result == null && task.getDeployment().task().viewId() == read.viewId()) {
        result = task.getState().findResult(read);
      }
    }
    TaskState standby = result == null ? standbys.findState(read.viewId(), read.taskIndex()) : null;
    return standby == null ? result : standby.findResult(read);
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

  /**
   * Returns the memory that tasks and standbys leave for results that are loaded from checkpoints.
   */
  public long getFreeBytes() {
    long usedBytes = countTaskBytes() + standbys.countBytes() + countRetiredBytes();
    return Math.max(0, (long) (MAX_HEAP_SHARE_WITH_RESULTS * heapBytes) - usedBytes);
  }

  private long countRetiredBytes() {
    return retiredTasks.stream().mapToLong(Task::getStateBytes).sum();
  }

  private long countTaskBytes() {
    return tasks.values().stream().mapToLong(entry -> entry.task().getStateBytes()).sum();
  }

  /** Returns the states of the task's earlier terms, newest first, and then its standby. */
  private List<TaskState> listResidentStates(TaskId id) {
    List<TaskState> states = new ArrayList<>();
    for (Task task : retiredTasks) {
      if (task.getDeployment().task().viewId() == id.viewId() && task.isStateIntact()) {
        states.addFirst(task.getState());
      }
    }
    TaskState standby = standbys.removeStandby(id.viewId(), id.taskIndex());
    if (standby != null) {
      states.add(standby);
    }
    return states;
  }

  private void deployTask(Deploy deployment) {
    TaskId id = deployment.task();
    fenceView(id.viewId(), id.term());
    if (id.term() < gate.getTerm(id.viewId()) || tasks.containsKey(id.viewId())) {
      return;
    }
    Task task;
    try {
      task =
          new Task(
              services,
              deployment,
              this::enforceMemoryLimits,
              this::handleOutOfMemory,
              listResidentStates(id));
    } catch (RuntimeException | StackOverflowError failure) {
      LOGGER.error(
          "view {} term {}: cannot create the task", deployment.viewName(), id.term(), failure);
      TermflowException error = TermflowException.from(failure);
      removedTaskFailures.put(
          id.viewId(),
          new TaskFailed(id, FailureKind.QUERY, error.getSqlState(), error.getMessage(), null));
      resendReports();
      return;
    }
    retiredTasks.removeIf(retired -> retired.getState() == task.getState());
    tasks.put(id.viewId(), new MonitoredTask(task, new StallMonitor(services, task)));
    gate.admitTask(id, task.getChannels());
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
      fenced.task().stop();
      retiredTasks.add(fenced.task());
      services
          .loop()
          .schedule(RETIREMENT_MILLIS, createRemoval(fenced.task().getDeployment().task()));
    }
  }

  /** The timer names the task by id, so that it does not keep the task's state in memory. */
  private Runnable createRemoval(TaskId id) {
    return () -> retiredTasks.removeIf(task -> task.getDeployment().task().equals(id));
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
    long nowMillis = services.loop().getMonotonicMillis();
    if (nowMillis < nextMemoryCheckMillis) {
      return;
    }
    nextMemoryCheckMillis = nowMillis + MEMORY_CHECK_INTERVAL_MILLIS;
    Task largest = null;
    long largestBytes = 0;
    long totalBytes = 0;
    for (MonitoredTask entry : tasks.values()) {
      long stateBytes = entry.task().isStopped() ? 0 : entry.task().getStateBytes();
      totalBytes += stateBytes;
      if (stateBytes > largestBytes) {
        largest = entry.task();
        largestBytes = stateBytes;
      }
    }
    standbys.limitBytes((long) (MAX_TOTAL_HEAP_SHARE * heapBytes) - totalBytes);
    if (!retiredTasks.isEmpty()
        && totalBytes + standbys.countBytes() + countRetiredBytes()
            > MAX_TASK_HEAP_SHARE * heapBytes) {
      retiredTasks.clear();
    }
    if (largest != null && largestBytes > MAX_TASK_HEAP_SHARE * heapBytes) {
      evictTask(
          largest,
          FailureKind.QUERY,
          "a task's state of "
              + (largestBytes >> 20)
              + " MiB exceeds the memory limit, which is half of the worker's heap of "
              + (heapBytes >> 20)
              + " MiB; raise the view's parallelism or the heap size");
    } else if (largest != null && totalBytes > MAX_TOTAL_HEAP_SHARE * heapBytes) {
      evictTask(
          largest,
          FailureKind.MEMORY,
          "the tasks' state of "
              + (totalBytes >> 20)
              + " MiB does not fit the worker's heap of "
              + (heapBytes >> 20)
              + " MiB");
    }
  }

  /** Releases the task's memory without waiting for the coordinator, which may have no quorum. */
  private void evictTask(Task task, FailureKind kind, String message) {
    task.failTask(kind, new TermflowException(SqlState.OUT_OF_MEMORY, message), null);
    TaskId id = task.getDeployment().task();
    fenceView(id.viewId(), id.term() + 1);
    retiredTasks.remove(task);
    removedTaskFailures.put(id.viewId(), requireNonNull(task.getFailure()));
  }

  private void handleOutOfMemory(Task task) {
    retiredTasks.clear();
    standbys.limitBytes(0);
    evictTask(
        task,
        FailureKind.MEMORY,
        "one step of a task exhausted the worker's heap of " + (heapBytes >> 20) + " MiB");
  }
}
