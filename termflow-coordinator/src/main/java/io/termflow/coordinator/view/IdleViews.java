package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.state.Change;
import io.termflow.dataflow.expression.TimeDependence;
import io.termflow.logclient.LogClient;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Commits the epochs of views without new input, with no message to their workers. Views with the
 * same committed offsets form a group, which takes one request to the log per epoch.
 *
 * <p>Such an epoch is exact whatever the log has received meanwhile: it has the previous one's
 * offsets, and a later time only if the rows do not depend on that. The log's answer decides only
 * when the tasks get barriers again.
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
    /** With the start offset 0. */
    final List<PartitionRange> ends;

    final Set<IdleView> views = new LinkedHashSet<>();
    long pollMillis;
    long offerMillis;

    /**
     * Whether the last poll found these ends in time. Until then, the views keep their barriers.
     */
    boolean isConfirmed;

    boolean isPolling;
    boolean isCommitting;

    Group(List<PartitionRange> ends) {
      this.ends = ends;
    }
  }

  private final LeaderContext context;
  private final LogClient log;
  private final ViewRegistry.Services services;
  private final EpochSchedule schedule;
  private final LongSupplier epochTimeMicros;
  private final long intervalMillis;
  private final Map<List<PartitionRange>, Group> groups = new LinkedHashMap<>();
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
  boolean isQuiet(ViewSupervisor supervisor) {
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

  void offerView(ViewSupervisor supervisor) {
    removeView(supervisor);
    if (!canBeIdle(supervisor)) {
      return;
    }
    List<PartitionRange> ends =
        getCommittedEpoch(supervisor).listRelationOffsets().stream()
            .map(
                range ->
                    new PartitionRange(range.relationId(), range.partition(), 0, range.endOffset()))
            .toList();
    long nowMillis = context.clock().getMillis();
    Group group = groups.computeIfAbsent(ends, Group::new);
    group.offerMillis = nowMillis;
    if (!group.isConfirmed) {
      return;
    }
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

  /** Returns the view to its timer, if it is idle. */
  void removeView(ViewSupervisor supervisor) {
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
   * Returns whether a view whose timer has fired needs an epoch on its tasks, and then ends its
   * idleness.
   */
  boolean needsEpoch(ViewSupervisor supervisor) {
    if (views.containsKey(supervisor)
        && getCommittedEpoch(supervisor).timeMicros() >= epochTimeMicros.getAsLong()) {
      return false;
    }
    removeView(supervisor);
    return true;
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
        if (isPollOverdue(group)) {
          resumeGroup(group);
        }
      } else if (group.views.isEmpty()
          && nowMillis - group.offerMillis >= CoordinatorTiming.IDLE_DELAY.getMillis()) {
        groups.remove(group.ends);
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
            fetchEnds(group),
            ends -> {
              group.isPolling = false;
              if (!isStopped
                  && ends.size() == group.ends.size()
                  && ends.containsAll(group.ends)
                  && !isPollOverdue(group)) {
                group.isConfirmed = true;
                commitEpochs(
                    group, List.copyOf(group.views).iterator(), timeMicros, pollMicros, false);
              } else {
                resumeGroup(group);
              }
            },
            _ -> {
              group.isPolling = false;
              resumeGroup(group);
            });
  }

  private boolean isPollOverdue(Group group) {
    return context.clock().getMillis() - group.pollMillis
        >= CoordinatorTiming.IDLE_POLL_TIMEOUT.getMillis();
  }

  private CompletableFuture<Set<PartitionRange>> fetchEnds(Group group) {
    List<PartitionRead> reads = new ArrayList<>();
    for (long tableId : group.ends.stream().map(PartitionRange::relationId).distinct().toList()) {
      if (context.state().getCatalog().findRelationById(tableId) instanceof Relation.Table table) {
        for (int partition = 0; partition < table.partitionCount(); partition++) {
          reads.add(new PartitionRead(tableId, partition, PartitionRead.END, -1, List.of()));
        }
      }
    }
    return reads.isEmpty()
        ? CompletableFuture.completedFuture(Set.of())
        : log.fetch(reads)
            .thenApply(
                response ->
                    IntStream.range(0, reads.size())
                        .mapToObj(
                            index ->
                                new PartitionRange(
                                    reads.get(index).tableId(),
                                    reads.get(index).partition(),
                                    0,
                                    response.get(index).endOffset()))
                        .collect(Collectors.toSet()));
  }

  /** The first epochs start at once, because their input has already waited for the poll. */
  private void resumeGroup(Group group) {
    group.isConfirmed = false;
    for (IdleView view : isStopped ? List.<IdleView>of() : List.copyOf(group.views)) {
      services.expediteEpochs(view.supervisor.getViewId());
      if (view.supervisor.getFreshness().includesDefault()) {
        view.supervisor.handleEvent(new TermEvent.EpochDue());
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
        view.driver.advanceTime(timeMicros);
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
                timeMicros, dueViews.stream().map(view -> view.supervisor.getViewId()).toList()),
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
