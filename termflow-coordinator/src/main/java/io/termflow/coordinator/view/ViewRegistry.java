package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.cut.CutPlanner;
import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.placement.HolderSelector;
import io.termflow.coordinator.placement.Placer;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.RowFailure;
import io.termflow.coordinator.state.ViewInputs;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.logclient.LogClient;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.AttachKafkaSource;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.ChangeParallelism;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.DropRelations;
import io.termflow.protocol.message.CatalogMessage.MoveState;
import io.termflow.protocol.message.CatalogMessage.Rebalance;
import io.termflow.protocol.message.CatalogMessage.ReplacePlainView;
import io.termflow.protocol.message.CatalogMessage.ResetView;
import io.termflow.protocol.message.CatalogMessage.SetDraining;
import io.termflow.protocol.message.CatalogMessage.SetParallelism;
import io.termflow.protocol.message.CatalogMessage.SetRetention;
import io.termflow.protocol.message.StatusMessage.ViewProgress;
import io.termflow.protocol.message.TaskMessage;
import io.termflow.protocol.message.TaskMessage.Acknowledge;
import io.termflow.protocol.message.TaskMessage.AvailableDisk;
import io.termflow.protocol.message.TaskMessage.FenceView;
import io.termflow.protocol.message.TaskMessage.RunningTask;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.message.TaskMessage.TaskProgress;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leader's views: routes events to their supervisors, and runs their timers and placements. */
public final class ViewRegistry implements Membership.Listener {

  private static final int MAX_HOLDER_UPDATES_PER_TICK = 16;

  /** What a supervisor needs from the registry. */
  interface Services {
    HolderSelector getHolderSelector();

    CutPlanner getCutPlanner();

    void addDriver(TermDriver driver);

    void removeDriver(TermDriver driver);

    /** Records whether the term waits for a barrier or for its members' reports. */
    void setWaiting(TermDriver driver, boolean isWaiting);

    Freshness getFreshness(long viewId);

    /**
     * Gives the view the default epoch interval for a while, unless its own is shorter, and ends
     * its idleness.
     */
    void expediteEpochs(long viewId);

    /**
     * Returns whether the view runs, and waits for its next epoch as long as its freshness allows.
     */
    boolean isPausing(long viewId);

    /** Returns whether the view can become idle, if its next epoch has no input either. */
    boolean isQuiet(long viewId);

    /** The view's tasks have no open epoch, and know that none may follow. */
    void offerIdleView(long viewId);

    /** Places all views that need it, after the events that are pending. */
    void schedulePlacement();

    Placer createPlacer();

    void handleCommit(long viewId);

    /** The view was placed or suspended. */
    void handleViewChange(long viewId);
  }

  private final LeaderContext context;
  private final Consumer<Long> changeListener;
  private final Map<Long, ViewSupervisor> supervisors = new LinkedHashMap<>();

  private final Map<Member, Set<TermDriver>> driversByMember = new HashMap<>();

  /**
   * An adopted task has a policy already, so computing the current one must not delay the adoption
   * of others.
   */
  private final Queue<Runnable> holderUpdates = new ArrayDeque<>();

  /** The terms that wait for a barrier, or for their members' reports. */
  private final Set<TermDriver> waitingDrivers = new LinkedHashSet<>();

  private final Services services = new RegistryServices();
  private final Map<String, Long> availableDiskBytes = new HashMap<>();
  private final TaskMover mover;
  private final WarmUpScheduler warmUps;
  private final CutPlanner cuts;
  private final EpochSchedule schedule;
  private final IdleViews idleViews;
  private final IdleCheckpointRepair idleRepair;
  private final ProgressMonitor progressMonitor;
  private @Nullable HolderSelector holderSelector;
  private boolean areHoldersOutdated;
  private boolean isPlacementScheduled;
  private boolean isStopped;
  private long nextMaintenanceMillis;

  /**
   * {@code changeListener} receives the id of a view that committed, or was suspended or dropped.
   */
  public ViewRegistry(LeaderContext context, LogClient log, Consumer<Long> changeListener) {
    this.context = context;
    this.changeListener = changeListener;
    schedule = new EpochSchedule(context);
    progressMonitor =
        new ProgressMonitor(
            context,
            supervisors,
            schedule.getViews(),
            waitingDrivers,
            this::getTypicalLatencyMillis);
    idleRepair = new IdleCheckpointRepair(context, services);
    warmUps = new WarmUpScheduler(context, supervisors.values());
    mover = new TaskMover(context, supervisors, this::createPlacer);
    PlannedViews plannedViews = new PlannedViews();
    cuts = new CutPlanner(context, log, plannedViews);
    idleViews = new IdleViews(context, log, services, schedule, plannedViews::getEpochTimeMicros);
  }

  /** Returns the epochs of the view whose chunks only this leader knows to be needed. */
  public List<CommittedEpoch> listRetainedEpochs(long viewId) {
    return Stream.concat(
            cuts.listCandidateEpochs(viewId).stream(),
            requireNonNull(supervisors.get(viewId)).listRetainedEpochs().stream())
        .toList();
  }

  /** Returns live workers for all copies of a checkpoint that has none. */
  public List<NodeRecord> selectHolders(long key) {
    return services.getHolderSelector().selectHolders(key, List.of());
  }

  /** Takes over the views from the previous leader, whose workers still run their terms. */
  public void adoptViews() {
    context.state().getViews().forEach(this::addSupervisor);
    updateFreshness();
    cuts.synchronizeWithCatalog();
    supervisors.values().forEach(supervisor -> supervisor.synchronizeWithRecord(false));
  }

  /** Ends the use of the replicated state, which another leader changes from now on. */
  public void stop() {
    isStopped = true;
    idleViews.stop();
  }

  private ViewSupervisor addSupervisor(ViewRecord view) {
    ViewSupervisor supervisor = new ViewSupervisor(context, services, view);
    supervisors.put(view.viewId(), supervisor);
    schedule.addView(supervisor);

    return supervisor;
  }

  /** Follows an applied change of the catalog. */
  public void handleCatalogChange(CatalogChange change, long createdId) {
    synchronizeSupervisors(change, createdId);
    idleViews.checkDefinitions();
    updateFreshness();
  }

  /**
   * Runs {@code action} once each view whose parallelism {@code change} has set is placed, or
   * cannot be placed at the moment. Never runs it if the leadership ends first.
   */
  public void runAfterPlacement(CatalogChange change, Runnable action) {
    if (!isPlacing(change)) {
      action.run();
    } else if (!isStopped) {
      context.loop().schedule(1, () -> runAfterPlacement(change, action));
    }
  }

  private boolean isPlacing(CatalogChange change) {
    return switch (change) {
      case CatalogMessage.PublishDefinitions publication ->
          publication.actions().stream().anyMatch(this::isPlacing);
      case SetParallelism(long viewId, _) ->
          supervisors.get(viewId) instanceof ViewSupervisor supervisor
              && (supervisor.isProposing()
                  || (isPlacementScheduled && supervisor.needsPlacement()));
      default -> false;
    };
  }

  private void updateFreshness() {
    Map<Long, Freshness> freshnessByView = ViewFreshness.computeFreshness(context.state());
    supervisors.forEach(
        (viewId, supervisor) -> {
          Freshness freshness = freshnessByView.getOrDefault(viewId, Freshness.DEFAULT);
          if (!freshness.equals(supervisor.getFreshness())) {
            supervisor.setFreshness(freshness);
            // The tasks learn the freshness, and the standbys are assigned, with the next epoch.
            services.expediteEpochs(viewId);
          }
        });
  }

  private void synchronizeSupervisors(CatalogChange change, long createdId) {
    switch (change) {
      case CatalogMessage.StartRestoredViews start ->
          start.views().forEach(view -> handleNewDefinition(view.viewId()));
      case CreateRelation _, CatalogMessage.CreateRestoredView _ -> {
        ViewRecord view = context.state().findView(createdId);
        if (view != null) {
          ViewSupervisor supervisor = addSupervisor(view);
          cuts.synchronizeWithCatalog();
          context
              .state()
              .listInputViews(createdId)
              .forEach(input -> services.expediteEpochs(input.viewId()));
          supervisor.synchronizeWithRecord(true);
        }
      }
      case DropRelations _,
          CatalogMessage.AlterSchema _,
          CatalogMessage.PublishTables _,
          CatalogMessage.SourceDefinitionChange _ ->
          removeDroppedViews();

      case CatalogMessage.ReplaceViews replacement -> {
        removeDroppedViews();
        replacement.replacementIds().values().forEach(this::handleNewDefinition);
      }
      case CatalogMessage.PublishDefinitions publication -> {
        removeDroppedViews();
        publication.actions().forEach(action -> synchronizeSupervisors(action, 0));
        publication.listChangedIds().forEach(this::handleNewDefinition);
      }
      case ResetView(long viewId) ->
          requireNonNull(supervisors.get(viewId)).synchronizeWithRecord(true);
      case CatalogMessage.SetErrorPolicy(long viewId, _) -> services.handleViewChange(viewId);
      case SetParallelism(long viewId, _) ->
          requireNonNull(supervisors.get(viewId)).synchronizeWithRecord(true);
      case SetDraining _ -> {
        invalidateHolders();
        idleViews.checkViews();
      }
      case SetRetention _,
          CatalogMessage.SetPartitionCount _,
          AttachKafkaSource _,
          CatalogMessage.PublishRestore _,
          CatalogMessage.AcceptInputRanges _,
          CatalogMessage.InputChange _,
          CatalogMessage.ChangeLogChange _,
          ReplacePlainView _,
          Rebalance _,
          CatalogMessage.AlterAccess _,
          CatalogMessage.RoleChange _ -> {}
    }
  }

  /** The definition can have another parallelism and error policy. */
  private void handleNewDefinition(long relationId) {
    ViewSupervisor supervisor = supervisors.get(relationId);
    if (supervisor != null) {
      supervisor.synchronizeWithRecord(true);
      services.handleViewChange(relationId);
    }
  }

  private void removeDroppedViews() {
    List.copyOf(supervisors.keySet()).stream()
        .filter(id -> context.state().findView(id) == null)
        .forEach(this::removeSupervisor);
    cuts.synchronizeWithCatalog();
  }

  private void removeSupervisor(long viewId) {
    ViewSupervisor supervisor = requireNonNull(supervisors.remove(viewId));
    idleViews.removeView(supervisor);
    schedule.removeView(supervisor);
    supervisor.stopDriver();

    // Any worker may hold copies of the view's checkpoints.
    for (NodeRecord worker : context.state().getNodes().listWorkers()) {
      context.membership().sendMessage(worker.toMember(), new FenceView(viewId, Long.MAX_VALUE));
    }
    changeListener.accept(viewId);
  }

  /** Handles a message on the session of {@code sender}; one about another's task is ignored. */
  public void handleTaskMessage(Member sender, TaskMessage message) {
    switch (message) {
      case Acknowledge acknowledgement ->
          routeEvent(
              sender, acknowledgement.task(), new TermEvent.TaskAcknowledged(acknowledgement));
      case TaskProgress progress ->
          routeEvent(sender, progress.task(), new TermEvent.TaskAdvanced(progress.task()));
      case AvailableDisk(long byteCount) -> recordAvailableDisk(sender.nodeId(), byteCount);
      case TaskFailed failure ->
          routeEvent(sender, failure.task(), new TermEvent.TaskStopped(failure));
      default -> {}
    }
  }

  /** Returns whether {@code worker} last reported no space above its reserve. */
  public boolean isDiskFull(NodeRecord worker) {
    return availableDiskBytes.getOrDefault(worker.getNodeId(), Long.MAX_VALUE) <= 0;
  }

  private void recordAvailableDisk(String nodeId, long byteCount) {
    Long previousBytes = availableDiskBytes.put(nodeId, byteCount);
    if (previousBytes != null && byteCount > 2 * Math.max(0, previousBytes)) {
      NodeRecord worker = context.state().getNodes().getNode(nodeId);
      supervisors.values().forEach(supervisor -> supervisor.handleWorkerReturn(worker));
    }
  }

  private void routeEvent(Member sender, TaskId task, TermEvent event) {
    ViewSupervisor supervisor = supervisors.get(task.viewId());
    TermDriver driver = supervisor == null ? null : supervisor.findActiveDriver();
    if (driver != null && driver.getMembers().indexOf(sender) == task.taskIndex()) {
      driver.handleEvent(event);
    }
  }

  /** Starts an epoch of the view as soon as it has fewer than two uncommitted ones. */
  public void requestEpoch(long viewId) {
    TermDriver driver = requireNonNull(supervisors.get(viewId)).findActiveDriver();
    if (driver != null) {
      driver.expediteCommits();
      services.expediteEpochs(viewId);
      ViewInputs.listUpstreamViews(context.state(), viewId)
          .forEach(upstream -> services.expediteEpochs(upstream.viewId()));
      cuts.requestEpoch(viewId);
    }
  }

  /** Ends the view's idleness after a change that takes effect with its next barrier. */
  public void resumeEpochs(long viewId) {
    if (supervisors.containsKey(viewId)) {
      services.expediteEpochs(viewId);
    }
  }

  public void pauseViews(CatalogMessage.PauseViews request) {
    for (long viewId : request.viewIds()) {
      ViewSupervisor supervisor = supervisors.get(viewId);
      TermDriver driver = supervisor == null ? null : supervisor.findActiveDriver();
      if (driver != null) {
        driver.pauseEpochs(request.durationMillis());
        services.expediteEpochs(viewId);
      }
    }
  }

  public MoveState changeParallelism(ChangeParallelism request) {
    ClusterState.checkParallelism(request.parallelism());
    long viewId = context.state().getCatalog().getView(request.viewId()).id();
    return requireNonNull(supervisors.get(viewId)).changeParallelism(request.parallelism());
  }

  /** Returns the wall time up to which the view's committed epoch contains all input. */
  public long getFreshMicros(long viewId) {
    RowFailure failure = context.state().getRetainedEpochs().findFailure(viewId);
    return failure != null
        ? failure.freshMicros()
        : requireNonNull(supervisors.get(viewId)).getMeter().getFreshMicros();
  }

  public ViewProgress describeProgress(ViewRecord view) {
    Map<Long, Long> offsets = new TreeMap<>();
    if (view.committed() != null) {
      view.committed()
          .listRelationOffsets()
          .forEach(range -> offsets.merge(range.relationId(), range.endOffset(), Long::sum));
    }
    TermDriver driver = requireNonNull(supervisors.get(view.viewId())).findActiveDriver();
    String laggingInput = findLaggingInput(view.viewId());
    return driver == null
        ? new ViewProgress(0, 0, 0, offsets, null, laggingInput, List.of())
        : driver.describeProgress(offsets, laggingInput);
  }

  /** Returns the name of the first upstream view that is at least half as stale as the view. */
  private @Nullable String findLaggingInput(long viewId) {
    long thresholdMicros = (getFreshMicros(viewId) + context.loop().getWallMicros()) / 2;
    return ViewInputs.listUpstreamViews(context.state(), viewId).stream()
        .filter(input -> getFreshMicros(input.viewId()) <= thresholdMicros)
        .map(input -> context.state().getCatalog().getView(input.viewId()).name())
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the median over the views that are not idle of their recent peak commit latency. Only
   * epochs that commit count, so a silent worker does not raise it.
   */
  public long getTypicalLatencyMillis() {
    long[] latencies =
        schedule.getViews().stream()
            .mapToLong(supervisor -> supervisor.getMeter().getPeakLatencyMillis())
            .sorted()
            .toArray();
    return latencies.length == 0 ? 0 : latencies[(latencies.length - 1) / 2];
  }

  /** Returns for how long the view has committed nothing. */
  public long getIdleMillis(long viewId) {
    return requireNonNull(supervisors.get(viewId)).getIdleMillis();
  }

  @Override
  public void handleWorkerRegistered(
      NodeRecord worker, boolean isNewIncarnation, List<RunningTask> tasks) {
    Member member = worker.toMember();
    if (isNewIncarnation) {
      handleWorkerChange(worker);
      supervisors.values().forEach(supervisor -> supervisor.handleWorkerReturn(worker));
      context
          .state()
          .listDroppedViewIds()
          .forEach(
              id -> context.membership().sendMessage(member, new FenceView(id, Long.MAX_VALUE)));
    }
    tasks.forEach(task -> fenceIfStale(member, task.task()));
    for (TermDriver driver : List.copyOf(driversByMember.getOrDefault(member, Set.of()))) {
      if (driver.isActive()) {
        TaskId expected = driver.getTaskId(driver.getMembers().indexOf(member));
        RunningTask running =
            tasks.stream().filter(task -> task.task().equals(expected)).findFirst().orElse(null);
        driver.reportMember(expected.taskIndex(), running);
        if (running != null) {
          holderUpdates.add(() -> driver.updateHolders(expected.taskIndex()));
        }
      }
    }
    services.schedulePlacement();
  }

  private void fenceIfStale(Member member, TaskId task) {
    ViewRecord view = context.state().findView(task.viewId());
    if (view == null) {
      context.membership().sendMessage(member, new FenceView(task.viewId(), Long.MAX_VALUE));
    } else if (task.term() < view.term()) {
      context.membership().sendMessage(member, new FenceView(task.viewId(), view.term()));
    } else if (!view.members().contains(member)) {
      // The view is suspended, or its term had this worker's previous incarnation and is ending.
      context.membership().sendMessage(member, new FenceView(task.viewId(), view.term() + 1));
    }
  }

  @Override
  public void handleWorkerDeath(NodeRecord worker) {
    handleWorkerChange(worker);
  }

  private void handleWorkerChange(NodeRecord worker) {
    context.brokenLinks().removeWorker(worker.getNodeId());
    invalidateHolders();
    for (ViewSupervisor supervisor : supervisors.values()) {
      supervisor.checkMember(worker.getNodeId());
    }
    idleViews.checkViews();
    services.schedulePlacement();
  }

  private void invalidateHolders() {
    holderSelector = null;
    areHoldersOutdated = true;
  }

  /** Called about every {@link CoordinatorTiming#TICK}. */
  public void handleTick() {
    long nowMillis = context.clock().getMillis();
    while (schedule.pollDueView() instanceof ViewSupervisor supervisor) {
      supervisor.setOverloaded(progressMonitor.isOverloadGeneral());
      if (!cuts.isPacingView(supervisor.getViewId()) && idleViews.needsEpoch(supervisor)) {
        supervisor.handleEvent(new TermEvent.EpochDue());
      }
      if (supervisor.needsPlacement()) {
        services.schedulePlacement();
      }
    }
    cuts.handleTick();
    idleViews.handleTick();
    for (int count = 0; count < MAX_HOLDER_UPDATES_PER_TICK && !holderUpdates.isEmpty(); count++) {
      holderUpdates.remove().run();
    }
    progressMonitor.handleTick();
    if (nowMillis >= nextMaintenanceMillis) {
      nextMaintenanceMillis = nowMillis + CoordinatorTiming.MAINTENANCE_INTERVAL.getMillis();
      // Quarantines and broken links expire without an event.
      context.brokenLinks().removeExpiredLinks(nowMillis);
      invalidateHolders();
      mover.startMoves();
      idleRepair.startCopies();
      warmUps.startWarmUps();
      services.schedulePlacement();
    }
  }

  private void placeViews() {
    isPlacementScheduled = false;
    if (isStopped) {
      return;
    }
    List<ViewSupervisor> waitingViews =
        supervisors.values().stream().filter(ViewSupervisor::needsPlacement).toList();
    if (!waitingViews.isEmpty()) {
      // The worker that a view leaves may have just been degraded, and must hold no new copies.
      invalidateHolders();
      Placer placer = createPlacer();
      waitingViews.forEach(supervisor -> supervisor.placeView(placer));
    }
    if (areHoldersOutdated) {
      areHoldersOutdated = false;
      for (ViewSupervisor supervisor : supervisors.values()) {
        TermDriver driver = supervisor.findActiveDriver();
        if (driver != null) {
          driver.refreshHolders();
        }
      }
    }
  }

  private Placer createPlacer() {
    Placer placer = new Placer(context.brokenLinks(), context.schedulingSettings().isPacked());
    for (NodeRecord worker : context.state().getNodes().listWorkers()) {
      if (context.membership().hasSession(worker.getNodeId())
          && !context.membership().getDegradedWorkers().isPartitionedFromLog(worker.getNodeId())) {
        placer.addWorker(
            worker,
            context.isDeprioritized(worker) || context.isSuspected(worker),
            availableDiskBytes.getOrDefault(worker.getNodeId(), Long.MAX_VALUE));
      }
    }
    supervisors.values().forEach(supervisor -> supervisor.forEachPlannedTask(placer::addTask));
    return placer;
  }

  private final class PlannedViews implements CutPlanner.Views {
    @Override
    public long getEpochTimeMicros() {
      long wallMicros = context.loop().getWallMicros();
      return wallMicros - Math.floorMod(wallMicros, 1_000_000L);
    }

    @Override
    public long getFreshMicros(long viewId) {
      return ViewRegistry.this.getFreshMicros(viewId);
    }

    @Override
    public long getLatencyMillis(long viewId) {
      return requireNonNull(supervisors.get(viewId)).getMeter().getLatencyMillis();
    }

    @Override
    public Freshness getPace(long viewId) {
      return requireNonNull(supervisors.get(viewId)).getPace();
    }

    @Override
    public boolean canOpenEpoch(long viewId) {
      TermDriver driver = requireNonNull(supervisors.get(viewId)).findActiveDriver();
      return driver != null && driver.canOpenEpoch();
    }

    @Override
    public void openEpoch(long viewId) {
      if (!isStopped) {
        requireNonNull(supervisors.get(viewId)).handleEvent(new TermEvent.EpochDue());
      }
    }
  }

  private final class RegistryServices implements Services {
    @Override
    public CutPlanner getCutPlanner() {
      return cuts;
    }

    @Override
    public HolderSelector getHolderSelector() {
      if (holderSelector == null) {
        holderSelector =
            new HolderSelector(
                context.state().getNodes().listWorkers(),
                context::isDeprioritized,
                ViewRegistry.this::isDiskFull);
      }
      return holderSelector;
    }

    @Override
    public void addDriver(TermDriver driver) {
      driver
          .getMembers()
          .forEach(
              member ->
                  driversByMember.computeIfAbsent(member, _ -> new LinkedHashSet<>()).add(driver));
    }

    @Override
    public void setWaiting(TermDriver driver, boolean isWaiting) {
      if (isWaiting) {
        waitingDrivers.add(driver);
      } else {
        waitingDrivers.remove(driver);
      }
    }

    @Override
    public Freshness getFreshness(long viewId) {
      return requireNonNull(supervisors.get(viewId)).getFreshness();
    }

    @Override
    public boolean isPausing(long viewId) {
      ViewSupervisor supervisor = requireNonNull(supervisors.get(viewId));
      return supervisor.isRunning()
          && supervisor.getIdleMillis() < supervisor.getFreshness().getPauseMillis();
    }

    @Override
    public boolean isQuiet(long viewId) {
      return idleViews.isQuiet(requireNonNull(supervisors.get(viewId)));
    }

    @Override
    public void offerIdleView(long viewId) {
      idleViews.offerView(requireNonNull(supervisors.get(viewId)));
    }

    @Override
    public void expediteEpochs(long viewId) {
      ViewSupervisor supervisor = requireNonNull(supervisors.get(viewId));
      supervisor.expediteEpochs();
      idleViews.removeView(supervisor);
      schedule.rescheduleView(supervisor);
    }

    @Override
    public void removeDriver(TermDriver driver) {
      waitingDrivers.remove(driver);
      for (Member member : driver.getMembers()) {
        driversByMember.computeIfPresent(
            member, (_, drivers) -> drivers.remove(driver) && drivers.isEmpty() ? null : drivers);
      }
    }

    @Override
    public void schedulePlacement() {
      if (!isPlacementScheduled) {
        isPlacementScheduled = true;
        context.loop().schedule(0, ViewRegistry.this::placeViews);
      }
    }

    @Override
    public Placer createPlacer() {
      return ViewRegistry.this.createPlacer();
    }

    @Override
    public void handleCommit(long viewId) {
      requireNonNull(supervisors.get(viewId)).handleCommit();
      handleViewChange(viewId);
    }

    @Override
    public void handleViewChange(long viewId) {
      changeListener.accept(viewId);
    }
  }
}
