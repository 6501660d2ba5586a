package io.termflow.frontend.sink;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.sink.SinkContext;
import io.termflow.core.TermflowException;
import io.termflow.frontend.changelog.ChangeLogMemory;
import io.termflow.frontend.changelog.ChangeRecorder;
import io.termflow.frontend.changelog.ChangeTaskState;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.service.Services;
import io.termflow.protocol.message.SinkMessage.ChangeAssignment;
import io.termflow.protocol.message.SinkMessage.ChangeTasks;
import io.termflow.protocol.message.SinkMessage.SyncChangeTasks;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.Sink;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and ends the change logs' tasks as the coordinator assigns them, and reports on them. */
public final class ChangeTaskService {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChangeTaskService.class);
  private static final long BUSY_INTERVAL_NANOS = 100_000_000;
  private static final long IDLE_INTERVAL_NANOS = 400_000_000;
  private static final long RELEASE_RETRY_NANOS = 5_000_000_000L;

  /** By then a target has ended the transaction of a dropped sink by itself. */
  private static final long RELEASE_TIMEOUT_MILLIS = 900_000;

  private record RunningTask(ChangeTaskState state, @Nullable Thread delivery) {}

  private final Services services;
  private final ClusterGateway cluster;
  private final ChangeLogMemory memory;
  private final Map<Long, RunningTask> tasks = new HashMap<>();

  /** By id, the sinks of the whole cluster. */
  private final Map<Long, Sink> knownSinks = new HashMap<>();

  private ChangeTaskService(Services services) {
    this.services = services;
    cluster = services.cluster();
    memory = new ChangeLogMemory(cluster.getMemoryBudget());
  }

  public static void startThread(Services services) {
    ChangeTaskService service = new ChangeTaskService(services);
    startDaemon(
        "change-tasks",
        () -> {
          while (true) {
            try {
              service.syncTasks();
            } catch (TermflowException failure) {
              LOGGER.debug("the change logs keep their assignment: {}", failure.getMessage());
            }
            LockSupport.parkNanos(
                service.tasks.isEmpty() ? IDLE_INTERVAL_NANOS : BUSY_INTERVAL_NANOS);
          }
        });
  }

  private void syncTasks() {
    ChangeTasks assigned =
        cluster.callCoordinator(
            new SyncChangeTasks(
                cluster.getConfig().nodeId(),
                tasks.values().stream().map(task -> task.state().createReport()).toList()),
            new Cancellation());
    Set<Long> endedIds = new HashSet<>(tasks.keySet());
    assigned.keptLogIds().forEach(endedIds::remove);
    for (long logId : endedIds) {
      RunningTask task = requireNonNull(tasks.remove(logId));
      task.state().endTask();
      if (task.delivery() != null) {
        task.delivery().interrupt();
      }
    }
    assigned.started().forEach(assignment -> startTask(assignment, assigned.clusterId()));
    if (!knownSinks.keySet().equals(Set.copyOf(assigned.sinkIds()))) {
      updateKnownSinks(assigned.clusterId());
    }
  }

  private void startTask(ChangeAssignment assignment, long clusterId) {
    ChangeLog log = assignment.log();
    LOGGER.info("starting term {} of the {}", assignment.term(), log.toTable().name());
    ChangeTaskState state = new ChangeTaskState(assignment, cluster);
    startDaemon(
        "recorder-" + log.id(),
        new ChangeRecorder(
                cluster, memory, state, new SinkDefectFinder(services, assignment.progress()))
            ::recordChanges);
    Thread delivery = null;
    if (log.sink() != null) {
      knownSinks.put(log.id(), log.sink());
      SinkContext context = createContext(clusterId, log.id(), log.sink());
      delivery =
          startDaemon(
              "sink-" + log.id(), new SinkDelivery(cluster, state, context)::deliverChanges);
    }
    tasks.put(log.id(), new RunningTask(state, delivery));
  }

  /** Every frontend releases a dropped sink, because its own can be dead or paused. */
  private void updateKnownSinks(long clusterId) {
    List<ChangeLog> logs = services.catalogCache().getCurrent(new Cancellation()).getChangeLogs();
    Map<Long, Sink> dropped = new HashMap<>(knownSinks);
    knownSinks.clear();
    for (ChangeLog log : logs) {
      if (log.sink() != null && !log.sink().isRestored()) {
        knownSinks.put(log.id(), log.sink());
        dropped.remove(log.id());
      }
    }
    dropped.forEach(
        (id, sink) ->
            startDaemon(
                "sink-release-" + id, () -> releaseSink(createContext(clusterId, id, sink))));
  }

  private void releaseSink(SinkContext context) {
    long deadlineMillis = cluster.getMonotonicMillis() + RELEASE_TIMEOUT_MILLIS;
    while (true) {
      try {
        SinkConnectors.getConnector(context.sink().connector()).releaseSink(context);
        return;
      } catch (RuntimeException failure) {
        if (cluster.getMonotonicMillis() >= deadlineMillis) {
          LOGGER.warn(
              "the target keeps the progress of the dropped sink {}: {}",
              context.sink().name(),
              failure.getMessage());
          return;
        }
        LockSupport.parkNanos(RELEASE_RETRY_NANOS);
      }
    }
  }

  private SinkContext createContext(long clusterId, long sinkId, Sink sink) {
    return new SinkContext(clusterId, sinkId, sink, cluster.getConfig(), cluster.getMemoryBudget());
  }

  private static Thread startDaemon(String name, Runnable body) {
    return Thread.ofPlatform().daemon().name(name).start(body);
  }
}
