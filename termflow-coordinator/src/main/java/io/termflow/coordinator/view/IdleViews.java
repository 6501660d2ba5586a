package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.state.Change;
import io.termflow.dataflow.expression.TimeDependence;
import io.termflow.logclient.LogClient;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Commits the epochs of views without new input, with no message to their workers. Views of the
 * same tables form a group, whose {@link InputMonitor} polls the log once per epoch for all of
 * them.
 *
 * <p>A quiet view is first watched, and becomes idle with its next epoch on the tasks. An idle
 * epoch is exact whatever the log has received since the poll: its offsets cover no further row
 * that passes the view's filters, and it has a later time only if the rows do not depend on that.
 */
final class IdleViews {
  /**
   * Bounds the time for which one record occupies the coordinators. Reads are answered between the
   * records of a larger group.
   */
  private static final int MAX_VIEWS_PER_RECORD = 2500;

  private static final class IdleView {
    final ViewSupervisor supervisor;
    final TermDriver driver;
    final Group group;
    final Relation.View definition;

    /**
     * Such a view stays in the schedule, and has an epoch on its tasks whenever the time changes.
     */
    final boolean usesTime;

    long nextEpochMillis;
    long nextCheckMillis;
    boolean isRemoved;

    IdleView(ViewSupervisor supervisor, TermDriver driver, Group group, Relation.View definition) {
      this.supervisor = supervisor;
      this.driver = driver;
      this.group = group;
      this.definition = definition;
      usesTime = TimeDependence.usesTime(definition.plan().root());
    }
  }

  private static final class Group {
    final List<Long> tableIds;
    final InputMonitor monitor;
    final Set<IdleView> views = new LinkedHashSet<>();
    long pollMillis;
    long offerMillis;

    /**
     * Extends the poll's timeout by the time that an epoch on the tasks takes. Otherwise the
     * barriers of many views could delay every poll, and so keep all of those views from becoming
     * idle.
     */
    long commitMillis;

    boolean isPolling;
    boolean isCommitting;

    Group(List<Long> tableIds, InputMonitor monitor) {
      this.tableIds = tableIds;
      this.monitor = monitor;
    }
  }

  private final LeaderContext context;
  private final LogClient log;
  private final ViewRegistry.Services services;
  private final EpochSchedule schedule;
  private final LongSupplier epochTimeMicros;
  private final long intervalMillis;
  private final Map<List<Long>, Group> groups = new LinkedHashMap<>();

  /** The views that a monitor watches or is about to watch, which include the idle ones. */
  private final Map<ViewSupervisor, Group> groupsByView = new HashMap<>();

  private final Map<ViewSupervisor, IdleView> views = new HashMap<>();
  private boolean isStopped;

  IdleViews(
      LeaderContext context,
      LogClient log,
      ViewRegistry.Services services,
      EpochSchedule schedule,
      LongSupplier epochTimeMicros) {
    this.context = context;
    this.log = log;
    this.services = services;
    this.schedule = schedule;
    this.epochTimeMicros = epochTimeMicros;
    int fixedMillis = context.schedulingSettings().fixedEpochMillis();
    intervalMillis =
        fixedMillis > 0 ? fixedMillis : CoordinatorTiming.MIN_EPOCH_INTERVAL.getMillis();
  }

  void stop() {
    isStopped = true;
  }

  /**
   * A view that moves early needs its barriers to find a silent member. Views on views and their
   * inputs end on common cuts.
   */
  private boolean isQuiet(ViewSupervisor supervisor) {
    long viewId = supervisor.getViewId();
    return supervisor.isQuiet()
        && supervisor.isRunning()
        && !requireNonNull(supervisor.findActiveDriver()).movesEarly()
        && !services.getCutPlanner().isConnected(viewId)
        && !context.state().getCatalog().getView(viewId).isReplacement()
        && !requireNonNull(supervisor.findActiveDriver()).hasFailingRows()
        && context.state().getChannelHolds().getOrDefault(viewId, 0L) == 0;
  }

  /** The tasks replace lost copies, and report them with their epochs. */
  private boolean canBeIdle(ViewSupervisor supervisor) {
    return isQuiet(supervisor) && requireNonNull(supervisor.findActiveDriver()).hasAllCopies();
  }

  /** Returns whether the view can become idle after its next epoch. */
  boolean isCandidate(ViewSupervisor supervisor) {
    return groupsByView.get(supervisor) instanceof Group group
        && group.monitor.isWatching(supervisor)
        && isQuiet(supervisor);
  }

  /** Starts an epoch on the view's tasks, unless the view is idle or about to be. */
  void handleTimer(ViewSupervisor supervisor) {
    if (views.containsKey(supervisor)
        && getCommittedEpoch(supervisor).timeMicros() >= epochTimeMicros.getAsLong()) {
      return;
    }
    endIdleness(supervisor);
    if (canBeIdle(supervisor)) {
      TermDriver driver = requireNonNull(supervisor.findActiveDriver());
      Group group = groupsByView.computeIfAbsent(supervisor, this::joinGroup);
      group.offerMillis = context.clock().getMillis();
      group.commitMillis = driver.getCommitMillis();
      if (group.monitor.isWatching(supervisor) && driver.isLastEpochOpen()) {
        // A view whose commits take longer than its interval would always have an open epoch.
        supervisor.handleEvent(new TermEvent.ProgressCheckDue());
        return;
      }
    }
    supervisor.handleEvent(new TermEvent.EpochDue());
  }

  private Group joinGroup(ViewSupervisor supervisor) {
    List<Long> tableIds =
        supervisor.getScanKeys().stream().map(ScanKey::relationId).distinct().sorted().toList();
    Group group =
        groups.computeIfAbsent(
            tableIds, _ -> new Group(tableIds, new InputMonitor(context, log, tableIds)));
    group.monitor.addView(supervisor);
    return group;
  }

  void offerView(ViewSupervisor supervisor) {
    endIdleness(supervisor);
    Group group = groupsByView.get(supervisor);
    if (group == null
        || !canBeIdle(supervisor)
        || !group.monitor.coversOffsets(
            supervisor, getCommittedEpoch(supervisor).listRelationOffsets())) {
      return;
    }
    long nowMillis = context.clock().getMillis();
    IdleView view =
        new IdleView(
            supervisor,
            requireNonNull(supervisor.findActiveDriver()),
            group,
            context.state().getCatalog().getView(supervisor.getViewId()));
    view.nextEpochMillis = nowMillis + supervisor.getFreshness().getPauseMillis();
    view.nextCheckMillis =
        nowMillis
            + context
                .loop()
                .getRandom()
                .nextLong(CoordinatorTiming.IDLE_CHECK_INTERVAL.getMillis());
    views.put(supervisor, view);
    group.views.add(view);
    if (!view.usesTime) {
      schedule.removeView(supervisor);
    }
  }

  /** Returns whether the view is idle, and stays so until an event ends that. */
  boolean isIdleIndefinitely(ViewSupervisor supervisor) {
    return views.get(supervisor) instanceof IdleView view && !view.usesTime;
  }

  /** Stops watching the view, and returns it to its timer if it is idle. */
  void removeView(ViewSupervisor supervisor) {
    if (groupsByView.remove(supervisor) instanceof Group group) {
      group.monitor.removeView(supervisor);
      endIdleness(supervisor);
    }
  }

  private void endIdleness(ViewSupervisor supervisor) {
    IdleView view = views.remove(supervisor);
    if (view == null) {
      return;
    }
    view.isRemoved = true;
    view.group.views.remove(view);
    services.handleIdlenessEnd(supervisor);
    if (!view.usesTime) {
      schedule.restoreView(supervisor);
    }
  }

  /**
   * An option takes effect with a barrier or its commit, so any change of a view's definition ends
   * its idleness.
   */
  void checkDefinition(ViewSupervisor supervisor) {
    IdleView view = views.get(supervisor);
    long viewId = supervisor.getViewId();
    if (view != null && !view.definition.equals(context.state().getCatalog().getView(viewId))) {
      services.expediteEpochs(viewId);
    }
  }

  /** Ends the idleness of the views that a change of the workers concerns. */
  void checkViews() {
    groups.values().stream()
        .flatMap(group -> group.views.stream())
        .filter(view -> !canBeIdle(view.supervisor))
        .toList()
        .forEach(view -> services.expediteEpochs(view.supervisor.getViewId()));
  }

  void handleTick() {
    long nowMillis = context.clock().getMillis();
    for (Group group : List.copyOf(groups.values())) {
      if (group.isPolling) {
        if (isPollOverdue(group, group.commitMillis)) {
          resumeViews(group.monitor.listWatchedViews());
        }
      } else if (!group.monitor.hasViews()
          && nowMillis - group.offerMillis >= CoordinatorTiming.IDLE_DELAY.getMillis()) {
        groups.remove(group.tableIds);
      } else if (!group.isCommitting && nowMillis - group.pollMillis >= intervalMillis) {
        pollLog(group);
      }
    }
  }

  private void pollLog(Group group) {
    group.isPolling = true;
    group.pollMillis =
        Math.max(
            group.pollMillis + intervalMillis,
            context.clock().getMillis() - CoordinatorTiming.TICK.getMillis());
    long pollMicros = context.loop().getWallMicros();
    long timeMicros = epochTimeMicros.getAsLong();
    context
        .loop()
        .observe(
            group.monitor.startPoll(),
            poll -> {
              group.isPolling = false;
              if (isStopped) {
                return;
              }
              boolean isOverdue = isPollOverdue(group, group.commitMillis);
              if (!isPollOverdue(group, 0)) {
                group.commitMillis = 0;
              }
              resumeViews(isOverdue ? group.monitor.listWatchedViews() : poll.matches());
              group.monitor.finishPoll(poll, !isOverdue);
              commitEpochs(
                  group, List.copyOf(group.views).iterator(), timeMicros, pollMicros, false);
            },
            _ -> {
              group.isPolling = false;
              if (!isStopped) {
                resumeViews(group.monitor.listWatchedViews());
              }
            });
  }

  private boolean isPollOverdue(Group group, long extensionMillis) {
    return context.clock().getMillis() - group.pollMillis
        >= CoordinatorTiming.IDLE_POLL_TIMEOUT.getMillis() + extensionMillis;
  }

  /** The first epochs start at once, because their input has already waited for the poll. */
  private void resumeViews(Collection<ViewSupervisor> supervisors) {
    for (ViewSupervisor supervisor : supervisors) {
      if (views.containsKey(supervisor)) {
        services.expediteEpochs(supervisor.getViewId());
        if (supervisor.getFreshness().includesDefault()) {
          supervisor.handleEvent(new TermEvent.EpochDue());
        }
      } else {
        removeView(supervisor);
      }
    }
  }

  /**
   * Commits the next record for {@code candidates}, the group's views at its poll, and then the
   * remaining ones.
   */
  private void commitEpochs(
      Group group,
      Iterator<IdleView> candidates,
      long timeMicros,
      long pollMicros,
      boolean isUrgent) {
    long nowMillis = context.clock().getMillis();
    List<IdleView> dueViews = new ArrayList<>();
    while (!isStopped && candidates.hasNext() && dueViews.size() < MAX_VIEWS_PER_RECORD) {
      IdleView view = candidates.next();
      if (view.isRemoved) {
        continue;
      }
      if (!view.driver.canBecomeIdle() || (nowMillis >= view.nextCheckMillis && !checkView(view))) {
        services.expediteEpochs(view.supervisor.getViewId());
      } else if (nowMillis >= view.nextEpochMillis
          && (!view.usesTime || getCommittedEpoch(view.supervisor).timeMicros() >= timeMicros)) {
        // The polls are an interval apart, so the last one before the end of the pause counts.
        view.nextEpochMillis =
            nowMillis + view.supervisor.getFreshness().getPauseMillis() - intervalMillis;
        view.driver.prepareIdleEpoch(timeMicros, group.monitor.getEnds());
        dueViews.add(view);
      }
    }
    if (dueViews.isEmpty()) {
      return;
    }
    // The next poll waits for the commit, so that records do not accumulate.
    group.isCommitting = true;
    context
        .proposer()
        .proposeChange(
            new Change.CommitIdleEpochs(
                timeMicros,
                dueViews.stream().map(view -> view.supervisor.getViewId()).toList(),
                group.monitor.getEnds()),
            isUrgent,
            _ -> {
              group.isCommitting = false;
              for (IdleView view : dueViews) {
                if (view.driver.isActive()) {
                  view.supervisor.handleIdleCommit(pollMicros);
                  services.handleViewChange(view.supervisor.getViewId());
                }
              }
              commitEpochs(group, candidates, timeMicros, pollMicros, true);
            });
  }

  /** Returns whether the view stays idle. */
  private boolean checkView(IdleView view) {
    view.nextCheckMillis =
        context.clock().getMillis() + CoordinatorTiming.IDLE_CHECK_INTERVAL.getMillis();
    if (!canBeIdle(view.supervisor)) {
      return false;
    }
    view.driver.announceToStandbys();
    view.driver.refreshHolders();
    return !view.isRemoved;
  }

  private static CommittedEpoch getCommittedEpoch(ViewSupervisor supervisor) {
    return requireNonNull(supervisor.getView().committed());
  }
}
