package io.termflow.coordinator;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ChangeTask;
import io.termflow.coordinator.state.ChangeTaskTable;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.Proposer;
import io.termflow.protocol.message.CatalogMessage.TableRetention;
import io.termflow.protocol.message.SinkMessage.ChangeAssignment;
import io.termflow.protocol.message.SinkMessage.ChangeTaskReport;
import io.termflow.protocol.message.SinkMessage.ChangeTasks;
import io.termflow.protocol.message.SinkMessage.SinkState;
import io.termflow.protocol.message.SinkMessage.SinkStatus;
import io.termflow.protocol.message.SinkMessage.SinkStatuses;
import io.termflow.protocol.message.SinkMessage.SyncChangeTasks;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.Sink;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Assigns the tasks of change logs to live frontends, and stores the progress that they report. */
final class ChangeTaskSupervisor {
  /** A view keeps the checkpoints of about this long for its change logs. */
  private static final long PROGRESS_INTERVAL_MILLIS = 1000;

  /** A task that has not reported for this long is assumed to have delivered nothing since. */
  private static final long REPORT_TIMEOUT_MILLIS = 1000;

  /** The log servers free space by the segment, so discarding less would gain nothing. */
  private static final long MIN_DISCARDED_BYTES = 32 << 20;

  private static final String COPY_ERROR =
      "the cluster has started from a copy of its directories, so the target can have changes that it lacks; if the copy is the latest state, run ALTER SINK ... RESUME; after a start from an older copy, drop the sink, clear what the target has derived from it, and create it again";

  private record Report(ChangeTaskReport task, long receiptMillis) {}

  private final EventLoop loop;
  private final ClusterState state;
  private final ChangeTaskTable tasks;
  private final Proposer proposer;
  private final Membership membership;

  /** By log id, the latest report; it can be of an earlier term. */
  private final Map<Long, Report> reports = new HashMap<>();

  /** By log id, the owners whose assignment is not applied yet. */
  private final Map<Long, Member> proposedOwners = new HashMap<>();

  private long nextProgressMillis = Long.MIN_VALUE;

  /** Not null until the sinks that {@link #handleCopiedState} stops are stopped. */
  private @Nullable Runnable copyListener;

  private boolean areCopyStopsProposed;

  ChangeTaskSupervisor(
      EventLoop loop, ClusterState state, Proposer proposer, Membership membership) {
    this.loop = loop;
    this.state = state;
    this.proposer = proposer;
    this.membership = membership;
    tasks = state.getChangeTasks();
  }

  /**
   * The state can be an older copy. Stops the sinks whose targets cannot reveal that, before they
   * run, and then calls {@code listener}.
   */
  void handleCopiedState(Runnable listener) {
    copyListener = listener;
  }

  private boolean needsCopyStop(ChangeTask task) {
    return copyListener != null
        && state.getVersion().featureVersion() >= 2
        && getLog(task).sink() instanceof Sink sink
        && !sink.hasProgressInTarget()
        && task.progress().findStopCause() == null;
  }

  private void proposeCopyStops(Runnable listener) {
    areCopyStopsProposed = true;
    proposer.proposeChange(
        new Change.RecordChangeProgress(
            tasks.getTasks().stream()
                .filter(this::needsCopyStop)
                .map(
                    task ->
                        new Change.RecordChangeProgress.TaskProgress(
                            task.logId(),
                            task.term(),
                            task.progress().withDeliveryError(COPY_ERROR)))
                .toList()),
        outcome -> {
          if (outcome.isApplied()) {
            copyListener = null;
            listener.run();
          }
        });
  }

  void superviseTasks() {
    if (copyListener != null && !areCopyStopsProposed) {
      proposeCopyStops(copyListener);
    }
    reports.keySet().removeIf(logId -> tasks.findTask(logId) == null);
    for (ChangeTask task : tasks.getTasks()) {
      if (!task.progress().isDiscarded()
          && !proposedOwners.containsKey(task.logId())
          && (task.owner() == null || !state.getNodes().isAlive(task.owner()))) {
        assignTask(task);
      }
    }
    if (loop.getMonotonicMillis() >= nextProgressMillis) {
      storeProgress();
    }
  }

  private void assignTask(ChangeTask task) {
    if (membership.selectFrontend(this::countTasks) instanceof Member owner) {
      proposedOwners.put(task.logId(), owner);
      proposer.proposeChange(
          new Change.AssignChangeTask(task.logId(), task.term(), owner),
          _ -> proposedOwners.remove(task.logId()));
    }
  }

  private long countTasks(Member frontend) {
    return Stream.concat(
            tasks.getTasks().stream().map(ChangeTask::owner), proposedOwners.values().stream())
        .filter(frontend::equals)
        .count();
  }

  private void storeProgress() {
    nextProgressMillis = loop.getMonotonicMillis() + PROGRESS_INTERVAL_MILLIS;
    List<Change.RecordChangeProgress.TaskProgress> changed = new ArrayList<>();
    for (ChangeTask task : tasks.getTasks()) {
      if (findCurrentReport(task) instanceof ChangeTaskReport report
          && !task.progress().mergeWith(report.progress()).equals(task.progress())) {
        var progress =
            new Change.RecordChangeProgress.TaskProgress(
                task.logId(), task.term(), report.progress());
        if (report.progress().findStopCause() == null) {
          changed.add(progress);
        } else {
          // Together, the errors of many tasks could exceed the size of a change.
          proposeProgress(List.of(progress));
        }
      }
    }
    if (!changed.isEmpty()) {
      proposeProgress(changed);
    }
  }

  private void proposeProgress(List<Change.RecordChangeProgress.TaskProgress> reports) {
    proposer.proposeChange(new Change.RecordChangeProgress(reports), false, _ -> {});
  }

  private @Nullable ChangeTaskReport findCurrentReport(ChangeTask task) {
    Report report = reports.get(task.logId());
    return report != null && report.task().term() == task.term() ? report.task() : null;
  }

  ChangeTasks syncTasks(SyncChangeTasks request) {
    Set<Long> keptIds = new TreeSet<>();
    for (ChangeTaskReport report : request.reports()) {
      ChangeTask task = tasks.findTask(report.logId());
      if (task != null && task.term() == report.term() && isRunBy(task, request.nodeId())) {
        keptIds.add(task.logId());
        reports.put(task.logId(), new Report(report, loop.getMonotonicMillis()));
        if (report.progress().findStopCause() != null && task.progress().findStopCause() == null) {
          nextProgressMillis = Long.MIN_VALUE;
        }
      }
    }
    List<ChangeAssignment> started = new ArrayList<>();
    List<Long> sinkIds = new ArrayList<>();
    for (ChangeTask task : tasks.getTasks()) {
      ChangeLog log = getLog(task);
      if (isRunBy(task, request.nodeId()) && !keptIds.contains(task.logId())) {
        started.add(new ChangeAssignment(log, task.term(), task.progress(), task.resumedOffset()));
      }
      if (log.sink() != null && !log.sink().isRestored()) {
        sinkIds.add(log.id());
      }
    }
    return new ChangeTasks(state.getVersion().clusterId(), List.copyOf(keptIds), started, sinkIds);
  }

  private boolean isRunBy(ChangeTask task, String nodeId) {
    return task.owner() != null
        && task.owner().nodeId().equals(nodeId)
        && !task.progress().isDiscarded()
        && !needsCopyStop(task);
  }

  /**
   * A sink keeps its last delivered frame, by which it recognizes its progress. On a short disk, a
   * sink that is far behind loses its backlog, so that it does not stop the writes of tables. So do
   * the changes that are retained for subscribers.
   */
  List<TableRetention> listRetention() {
    List<TableRetention> retention = new ArrayList<>();
    for (ChangeTask task : tasks.getTasks()) {
      ChangeLog log = getLog(task);
      long neededOffset =
          log.sink() == null || task.progress().isDiscarded()
              ? Long.MAX_VALUE
              : Math.max(0, task.progress().deliveredOffset() - 1);
      boolean isExpendable =
          findCurrentReport(task) instanceof ChangeTaskReport report
              && report.backlogBytes() >= MIN_DISCARDED_BYTES
              && (report.failure() != null
                  || report.progress().deliveryError() != null
                  || report.lagMillis() > CoordinatorTiming.STALLED_VIEW_AGE.getMillis());
      retention.add(
          new TableRetention(
              log.toTable(),
              new long[] {neededOffset},
              new long[] {isExpendable ? Long.MAX_VALUE : neededOffset},
              /* isExpendable= */ log.sink() == null
                  && findCurrentReport(task) instanceof ChangeTaskReport latest
                  && latest.backlogBytes() >= MIN_DISCARDED_BYTES));
    }
    return retention;
  }

  SinkStatuses listSinks() {
    Map<Long, String> viewNames = new HashMap<>();
    state
        .getCatalog()
        .getViewsById()
        .values()
        .forEach(view -> viewNames.put(view.getFirstViewId(), view.name()));
    List<SinkStatus> statuses = new ArrayList<>();
    for (ChangeTask task : tasks.getTasks()) {
      ChangeLog log = getLog(task);
      if (log.sink() != null) {
        statuses.add(
            describeSink(task, log.sink(), requireNonNull(viewNames.get(log.firstViewId()))));
      }
    }
    return new SinkStatuses(statuses);
  }

  /** A sink is STOPPED only once that is stored, so that a RESUME after it takes effect. */
  private SinkStatus describeSink(ChangeTask task, Sink sink, String viewName) {
    ChangeTaskReport current = findCurrentReport(task);
    String error = task.progress().findStopCause();
    SinkState sinkState = error == null ? SinkState.STARTING : SinkState.STOPPED;
    if (error == null && current != null) {
      error = current.failure() == null ? current.progress().findStopCause() : current.failure();
      if (error != null) {
        sinkState = SinkState.FAILING;
      } else if (current.isDelivering()) {
        sinkState = SinkState.RUNNING;
      }
    }
    Report last = reports.get(task.logId());
    long silenceMillis = last == null ? 0 : loop.getMonotonicMillis() - last.receiptMillis();
    return new SinkStatus(
        sink.name(),
        viewName,
        sink.connector(),
        sinkState,
        Math.max(
            task.progress().deliveredEpoch(),
            last == null ? 0 : last.task().progress().deliveredEpoch()),
        (last == null ? 0 : last.task().lagMillis())
            + (silenceMillis > REPORT_TIMEOUT_MILLIS ? silenceMillis : 0),
        error,
        last == null || task.progress().isDiscarded() ? 0 : last.task().backlogBytes(),
        task.owner() == null ? null : task.owner().nodeId(),
        task.term());
  }

  private ChangeLog getLog(ChangeTask task) {
    return requireNonNull(state.getCatalog().findChangeLog(task.logId()));
  }
}
