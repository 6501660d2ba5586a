package io.termflow.frontend.source;

import io.termflow.connector.ConnectorContext;
import io.termflow.connector.source.SourceConnector;
import io.termflow.connector.source.SourceContext;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.SourceMessage;
import io.termflow.protocol.message.SourceMessage.SourceStatus;
import io.termflow.protocol.model.Source;
import io.termflow.protocol.model.SourceTask;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and ends the sources' tasks as the coordinator assigns them, and reports on them. */
public final class SourceTaskService {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceTaskService.class);
  private static final long BUSY_INTERVAL_NANOS = 100_000_000;
  private static final long IDLE_INTERVAL_NANOS = 500_000_000;
  private static final long RELEASE_RETRY_NANOS = 2_000_000_000;

  private static final Duration RELEASE_TIMEOUT = Duration.ofDays(1);

  private final ConnectorContext cluster;
  private Map<Long, SourceContext> tasks = Map.of();

  private SourceTaskService(ConnectorContext cluster) {
    this.cluster = cluster;
  }

  public static void startThread(ConnectorContext cluster) {
    Thread.ofPlatform()
        .daemon()
        .name("source-tasks")
        .start(new SourceTaskService(cluster)::followAssignments);
  }

  private void followAssignments() {
    while (true) {
      try {
        syncTasks();
      } catch (TermflowException failure) {
        LOGGER.debug("the sources keep their assignment: {}", failure.getMessage());
      }
      LockSupport.parkNanos(tasks.isEmpty() ? IDLE_INTERVAL_NANOS : BUSY_INTERVAL_NANOS);
    }
  }

  private void syncTasks() {
    List<SourceStatus> assigned =
        cluster
            .callCoordinator(
                new SourceMessage.SyncSourceTasks(
                    cluster.getConfig().nodeId(),
                    tasks.values().stream().map(SourceContext::createReport).toList()))
            .sources();
    for (SourceContext context : tasks.values()) {
      if (assigned.stream().noneMatch(status -> isSameTerm(status.task(), context.getTask()))) {
        context.endTerm();
      }
    }
    Map<Long, SourceContext> current = new HashMap<>();
    for (SourceStatus status : assigned) {
      long sourceId = status.task().source().id();
      SourceContext context = tasks.get(sourceId);
      if (context == null || context.hasEnded()) {
        context = startTask(status);
      }
      context.setTables(status.tables());
      current.put(sourceId, context);
    }

    tasks = current;
  }

  private static boolean isSameTerm(SourceTask first, SourceTask second) {
    return first.source().id() == second.source().id() && first.term() == second.term();
  }

  private SourceContext startTask(SourceStatus status) {
    SourceTask task = status.task();
    LOGGER.info("starting term {} of source {}", task.term(), task.source().name());
    var context = new SourceContext(cluster, task, status.tables());
    SourceConnector connector = SourceConnectors.getConnector(task.source().connector());
    Thread.ofPlatform()
        .daemon()
        .name("source-" + task.source().name())
        .start(
            task.isDropped()
                ? () -> releaseSource(connector, context)
                : () -> runTask(connector, context));
    return context;
  }

  /** A task that was paused or cut off can have created its slot after the source was released. */
  private void runTask(SourceConnector connector, SourceContext context) {
    connector.runTask(context);
    Source source = context.getTask().source();
    try {
      if (cluster.callCoordinator(new SourceMessage.GetSources()).sources().stream()
          .noneMatch(status -> status.task().source().id() == source.id())) {
        connector.releaseSource(source, cluster.getConfig());
      }
    } catch (TermflowException failure) {
      LOGGER.warn(
          "source {} may have left a slot {}*: {}",
          source.name(),
          source.getSlotPrefix(),
          failure.getMessage());
    }
  }

  private void releaseSource(SourceConnector connector, SourceContext context) {
    Source source = context.getTask().source();
    long startNanos = System.nanoTime();
    while (!context.hasEnded()) {
      try {
        if (System.nanoTime() - startNanos < RELEASE_TIMEOUT.toNanos()) {
          connector.releaseSource(source, cluster.getConfig());
        } else {
          LOGGER.warn(
              "the database of the dropped source {} may keep the slots {}*",
              source.name(),
              source.getSlotPrefix());
        }
        cluster.callCoordinator(new SourceMessage.ReleaseSource(source.id()));
        return;
      } catch (TermflowException failure) {
        context.reportFailure(failure.getMessage());
        LockSupport.parkNanos(RELEASE_RETRY_NANOS);
      }
    }
  }
}
