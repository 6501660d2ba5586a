package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.context.EpochTimer;
import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.placement.BrokenLinks;
import io.termflow.coordinator.placement.PlacementRequest;
import io.termflow.coordinator.placement.Placer;
import io.termflow.coordinator.placement.TaskLoad;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.LeaderLoggers;
import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.coordinator.state.ViewInputs;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.core.SqlState;
import io.termflow.protocol.message.CatalogMessage.MoveState;
import io.termflow.protocol.message.MembershipMessage.ResetStatus;
import io.termflow.protocol.message.TaskMessage.FenceView;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Takes one view from term to term. It follows the view's replicated record: a term with members
 * has a {@link TermDriver}, and a term that has ended or has no members gets a placement. Nothing
 * waits for an old term to confirm its end.
 */
final class ViewSupervisor {
  private static final Logger LOGGER = LeaderLoggers.getLogger(ViewSupervisor.class);

  private static final int MAX_ERROR_LENGTH = 1000;

  /**
   * A task is small below this fraction of the default size for a standby, and restores within
   * about 60 ms.
   */
  private static final int SMALL_TASK_DIVISOR = 8;

  private final LeaderContext context;
  private final ViewRegistry.Services services;
  private final long viewId;
  private final EpochTimer timer;
  private final StandbyAssignments standbys;
  private final FailureHistory failures = new FailureHistory();
  private final MemoryDemand demand = new MemoryDemand();
  private final Set<String> avoidedIds = new HashSet<>();
  private @Nullable TermDriver driver;
  private LoadMeter meter;
  private Freshness freshness = Freshness.DEFAULT;
  private List<PartitionRange> committedOffsets = List.of();

  /** When the view last committed new input, or was expedited. */
  private long lastActivityMillis;

  private long expeditedEndMillis;
  private boolean isOverloaded;
  private long smallStandbyResumeMillis;
  private List<Member> unfencedMembers = List.of();
  private List<String> previousMemberIds = List.of();

  /** The members that count towards the workers' load: the proposed ones, or else the current. */
  private List<Member> plannedMembers = List.of();

  private long loggedTerm;
  private String resetCause = "";
  private @Nullable String resetError;
  private @Nullable PlannedMove move;

  /** The last epoch that this leader committed, unless a move has used it; otherwise 0. */
  private long unusedEpoch;

  private long nextCapacityCheckMillis;
  private boolean isProposing;

  /** Whether a task has missed a chunk, so that no term starts before the holders have answered. */
  private boolean isCheckpointInDoubt;

  private boolean isSurveying;

  ViewSupervisor(LeaderContext context, ViewRegistry.Services services, ViewRecord view) {
    this.context = context;
    this.services = services;
    viewId = view.viewId();
    timer = context.createEpochTimer();
    standbys = new StandbyAssignments(context, this::getStandbyThresholdBytes);
    loggedTerm = view.term();
    CommittedEpoch committed = view.committed();
    meter =
        new LoadMeter(
            0,
            context.clock().getMillis(),
            context.clock().getMillis(),
            committed == null ? context.loop().getWallMicros() : committed.getFreshMicros());
  }

  ViewRecord getView() {
    return requireNonNull(context.state().findView(viewId));
  }

  long getViewId() {
    return viewId;
  }

  Freshness getFreshness() {
    return freshness;
  }

  void setFreshness(Freshness newFreshness) {
    freshness = newFreshness;
    meter.setPauseMillis(freshness.getPauseMillis());
  }

  /**
   * Returns the freshness that sets the epoch interval. Resets, moves, replacements and waiting
   * clients all advance by commits.
   */
  Freshness getPace() {
    long defaultMillis = CoordinatorTiming.MIN_EPOCH_INTERVAL.getMillis();
    if (isOverloaded && freshness.getEpochIntervalMillis(defaultMillis) < defaultMillis) {
      return Freshness.DEFAULT;
    }
    return freshness.includesDefault()
            || (context.clock().getMillis() >= expeditedEndMillis
                && isRunning()
                && !context.state().getCatalog().getView(viewId).isReplacement())
        ? freshness
        : freshness.combineWith(Freshness.DEFAULT);
  }

  /**
   * Returns whether the view has had neither input nor any other reason for an epoch for a while.
   */
  boolean isQuiet() {
    return context.clock().getMillis() - lastActivityMillis
        >= CoordinatorTiming.IDLE_DELAY.getMillis();
  }

  /**
   * Short epochs and the standbys of small tasks are fixed costs, which prolong a general overload
   * and cannot shorten the staleness in it.
   */
  void setOverloaded(boolean isGeneralOverload) {
    isOverloaded = isGeneralOverload;
    if (isOverloaded && !freshness.equals(Freshness.DEFAULT)) {
      // The random part keeps the views from loading their standbys together.
      long pauseMillis = CoordinatorTiming.SMALL_STANDBY_PAUSE.getMillis();
      smallStandbyResumeMillis =
          context.clock().getMillis()
              + pauseMillis
              + context.loop().getRandom().nextLong(pauseMillis);
    }
  }

  private long getStandbyThresholdBytes() {
    long thresholdBytes = freshness.getStandbyThresholdBytes(context.standbyThresholdBytes());
    return context.clock().getMillis() < smallStandbyResumeMillis
        ? Math.max(thresholdBytes, context.standbyThresholdBytes() / SMALL_TASK_DIVISOR)
        : thresholdBytes;
  }

  void expediteEpochs() {
    lastActivityMillis = context.clock().getMillis();
    expeditedEndMillis =
        context.clock().getMillis() + CoordinatorTiming.EXPEDITED_PERIOD.getMillis();
  }

  EpochTimer getTimer() {
    return timer;
  }

  LoadMeter getMeter() {
    return meter;
  }

  /** Returns the driver of the current term, unless that has ended or has no members. */
  @Nullable TermDriver findActiveDriver() {
    return driver != null && driver.isActive() ? driver : null;
  }

  long getIdleMillis() {
    return meter.getIdleMillis(context.clock().getMillis());
  }

  /** Returns false during a planned move too. */
  boolean isRunning() {
    return move == null && findActiveDriver() != null && getView().state() == ViewState.RUNNING;
  }

  boolean isProposing() {
    return isProposing;
  }

  boolean needsPlacement() {
    return findActiveDriver() == null
        && !isProposing
        && (getView().state() != ViewState.SUSPENDED
            || ViewInputs.haveInputsResumed(context.state(), getView())
            || (getView().isWaitingForCapacity()
                && context.clock().getMillis() >= nextCapacityCheckMillis));
  }

  void handleEvent(TermEvent event) {
    if (driver != null) {
      if (event instanceof TermEvent.EpochDue) {
        driver.checkForLoss();
      }
      driver.handleEvent(event);
    }
  }

  /**
   * Follows a change of the view's record.
   *
   * @param isNewTerm whether this leader started the term, so that no worker runs it yet
   */
  void synchronizeWithRecord(boolean isNewTerm) {
    ViewRecord view = getView();
    services.expediteEpochs(viewId);
    if (view.term() != loggedTerm) {
      loggedTerm = view.term();
      ResetStatus reset = context.state().findResetInProgress(viewId);
      LOGGER.info(
          "view {} resets to term {} on {}: {}",
          getName(),
          view.term(),
          view.getMemberIds(),
          reset == null ? "" : reset.cause());
    }
    if (driver != null && (driver.getTerm() != view.term() || view.members().isEmpty())) {
      stopDriver();
    }
    if (!isProposing) {
      plannedMembers = view.members();
    }
    if (view.state() == ViewState.SUSPENDED) {
      fenceOldMembers(view.term() + 1, List.of());
      failures.resetFailureCount();
      failures.cancelBackoff();
      avoidedIds.clear();
      nextCapacityCheckMillis =
          context.clock().getMillis() + CoordinatorTiming.CAPACITY_CHECK_INTERVAL.getMillis();
    } else if (view.members().isEmpty()) {
      services.schedulePlacement();
    } else if (driver == null) {
      startDriver(view, isNewTerm);
    }
    // This follows the deployments, which take over the standbys that they can use.
    if (move != null && (driver == null || view.term() != move.getPlacement().currentTerm())) {
      move.dropStandbys();
      move = null;
    }
  }

  void stopDriver() {
    if (driver != null) {
      driver.stop();
      services.removeDriver(driver);
      unfencedMembers = driver.getMembers();
      previousMemberIds = unfencedMembers.stream().map(Member::nodeId).toList();
      driver = null;
    }
  }

  private void startDriver(ViewRecord view, boolean isNewTerm) {
    fenceOldMembers(view.term(), view.members());
    isCheckpointInDoubt = false;
    resetError = null;
    meter = meter.startTerm(view.members().size(), context.clock().getMillis());
    TermDriver started =
        new TermDriver(
            context,
            view,
            isNewTerm,
            demand.getExceededLimitBytes(getStateLimitBytes()),
            demand.getLimitFailureCount(),
            failures.getProgressTimeoutMillis(),
            meter,
            standbys,
            services,
            this::handleTermEnd);
    driver = started;
    services.addDriver(started);
    started.updateAwaitedEpoch();
    view.members().forEach(member -> checkMember(member.nodeId()));
    for (int taskIndex = 0; isNewTerm && taskIndex < view.members().size(); taskIndex++) {
      if (context.membership().hasSession(view.members().get(taskIndex).nodeId())) {
        started.reportMember(taskIndex, null);
      }
    }
  }

  /** Ends the term if the worker is a member and is dead or has restarted. */
  void checkMember(String nodeId) {
    for (Member member : driver == null ? List.<Member>of() : driver.getMembers()) {
      if (member.nodeId().equals(nodeId) && !context.state().getNodes().isAlive(member)) {
        boolean hasRestarted = context.state().getNodes().getNode(nodeId).isAlive();
        handleEvent(
            new TermEvent.ResetRequired(
                "worker " + nodeId + (hasRestarted ? " restarted" : " failed")));
      }
    }
  }

  /**
   * Ends the term, and keeps the next one off the failure domain of {@code nodeId}, if the view's
   * budget allows it.
   */
  void leaveSilentMember(String nodeId) {
    if (!failures.tryRecordEarlyMove(context.clock().getMillis())) {
      return;
    }
    List<String> memberIds = getView().getMemberIds();
    handleEvent(
        new TermEvent.ResetRequired(
            "worker "
                + nodeId
                + " was silent for a quarter of the freshness of "
                + freshness.millis()
                + " ms"));
    avoidedIds.add(nodeId);
    context.membership().getSilentWorkers().listDomainWorkerIds(nodeId).stream()
        .filter(id -> !memberIds.contains(id))
        .forEach(avoidedIds::add);
  }

  /** Returns whether the view waits for a worker that has yet to register with this leader. */
  private boolean isExpected(String nodeId) {
    return context.membership().isExpected(nodeId)
        && !(avoidedIds.contains(nodeId)
            && context.membership().getSilentWorkers().isSilent(nodeId));
  }

  /**
   * Lets a view that waits for its checkpoint retry at once if {@code worker} holds a part of it.
   */
  void handleWorkerReturn(NodeRecord worker) {
    demand.handleNewCapacity(worker.getNodeId());
    CommittedEpoch committed = getView().committed();
    if (needsPlacement()
        && committed != null
        && committed.checkpoints().stream()
            .flatMap(checkpoint -> checkpoint.ranges().stream())
            .anyMatch(range -> range.holders().contains(worker.getNodeId()))) {
      failures.cancelBackoff();
    }
  }

  /**
   * Starts to move a running view's tasks or to change its parallelism. The view resets once the
   * new tasks are prepared.
   *
   * @param sourceIds the workers that lose their tasks
   */
  void moveTasks(String cause, List<String> sourceIds, int parallelism) {
    startMove(cause, sourceIds, parallelism, getView().isParallelismFixed());
  }

  /** Handles one of the repeated {@link ChangeParallelism} requests of a statement. */
  MoveState changeParallelism(int parallelism) {
    ViewRecord view = getView();
    if (view.getRequestedParallelism() == parallelism) {
      return MoveState.FINISHED;
    }
    if (isRunning() && !context.areAllWorkersKnown()) {
      return MoveState.PENDING;
    }
    if (isRunning()) {
      startMove(
          ClusterState.describeParallelismChange(parallelism),
          List.of(),
          parallelism == 0 ? context.schedulingSettings().defaultParallelism() : parallelism,
          parallelism != 0);
    }
    return move == null ? MoveState.NOT_RUNNING : MoveState.PENDING;
  }

  /** Does nothing if the placer finds no members, or the move would change nothing. */
  private void startMove(String cause, List<String> sourceIds, int parallelism, boolean isFixed) {
    ViewRecord view = getView();
    avoidedIds.clear();
    avoidedIds.addAll(sourceIds);
    planMembers(view, services.createPlacer(), parallelism, isFixed);
    boolean isUnchanged =
        plannedMembers.equals(view.members())
            && parallelism == view.parallelism()
            && isFixed == view.isParallelismFixed();
    if (plannedMembers.isEmpty() || isUnchanged) {
      plannedMembers = view.members();
      return;
    }
    LOGGER.info("view {} prepares a move: {}", getName(), cause);
    services.expediteEpochs(viewId);
    move =
        new PlannedMove(
            context,
            requireNonNull(driver),
            new Change.PlaceView(
                viewId,
                view.term(),
                plannedMembers,
                Math.max(parallelism, plannedMembers.size()),
                cause,
                null,
                isFixed));
    if (view.getCommittedEpoch() == unusedEpoch) {
      move.announceEpoch(requireNonNull(view.committed()));
    }
    unusedEpoch = 0;
  }

  void handleCommit() {
    List<PartitionRange> offsets = requireNonNull(getView().committed()).listRelationOffsets();
    if (!offsets.equals(committedOffsets)) {
      committedOffsets = offsets;
      lastActivityMillis = context.clock().getMillis();
    }
    demand.handleCommit();
    unusedEpoch = move == null ? getView().getCommittedEpoch() : 0;
    if (move != null && findActiveDriver() != null) {
      move.handleCommit(requireNonNull(getView().committed()));
      if (!move.areMembersUsable()) {
        // The cause of the move persists, and starts another.
        move.dropStandbys();
        move = null;
        plannedMembers = getView().members();
      } else if (move.isPrepared()) {
        handleEvent(new TermEvent.ResetRequired(move.getPlacement().cause()));
      }
    }
  }

  /** Returns the superseded epochs that a planned move still reads. */
  List<CommittedEpoch> listRetainedEpochs() {
    return move == null ? List.of() : move.listRetainedEpochs();
  }

  private void handleTermEnd(TermAction.EndTerm end) {
    ViewRecord view = getView();
    long nowMillis = context.clock().getMillis();
    services.expediteEpochs(viewId);
    resetCause = truncateText(end.cause());
    if (view.state() == ViewState.RUNNING
        && meter.getAgeMillis(nowMillis) - meter.getIdleMillis(nowMillis)
            >= CoordinatorTiming.STABLE_TERM.getMillis()) {
      failures.resetFailureCount();
      avoidedIds.clear();
    }
    if (end.mayRepeat()) {
      resetError = resetCause;
      failures.recordFailure(nowMillis);
    }
    if (end.failure() != null) {
      handleTaskFailure(view, end.failure());
    }
    services.schedulePlacement();
  }

  private void handleTaskFailure(ViewRecord view, TaskFailed failure) {
    String reporterId = view.members().get(failure.task().taskIndex()).nodeId();
    if (failure.sqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
        && view.committed() == null
        && !context.state().listInputViews(viewId).isEmpty()) {
      // The log no longer has the prefix of an input's last good epoch. A later epoch has another.
      ViewRecord suspended = ViewInputs.findSuspendedInput(context.state(), viewId);
      if (suspended != null) {
        suspendView(
            view,
            SqlState.INPUT_SUSPENDED,
            truncateText(
                "it starts once its inputs have a prefix that the log retains, but "
                    + ViewInputs.describeInputError(context.state(), suspended)));
      }
      return;
    }
    switch (failure.kind()) {
      case QUERY ->
          suspendView(
              view,
              failure.sqlState(),
              truncateText(
                  (CheckpointLocations.needsRebuild(context.state(), view)
                          ? "the checkpoint of epoch "
                              + getClientEpoch(view)
                              + " is lost, and rebuilding it from the log failed: "
                          : "")
                      + failure.error()));
      case STATE_LIMIT -> {
        // Only the next attempt omits the row versions that are no longer in a table.
        boolean isConclusive =
            demand.getExceededLimitBytes(getStateLimitBytes()) > 0
                || !TermDriver.hasRetractions(context, viewId);
        demand.recordExceededLimit(getStateLimitBytes(), isConclusive, context.clock().getMillis());
        if (isConclusive) {
          suspendView(view, failure.sqlState(), failure.error());
        }
      }
      case CAPACITY -> handleCapacityFailure(view, reporterId, failure);
      case CHECKPOINT_UNAVAILABLE -> {
        isCheckpointInDoubt = true;
        resetError =
            truncateText(
                "the checkpoint of epoch "
                    + getClientEpoch(view)
                    + " is unavailable; waiting for a holder: "
                    + failure.error());
        // The reporter may be the one that is cut off.
        avoidedIds.add(reporterId);
      }
      case WORKER -> {
        avoidedIds.add(reporterId);
        context.membership().recordFailure(context.state().getNodes().getNode(reporterId));
      }
      case PEER_UNREACHABLE -> {
        String peerId = failure.peerNodeId();
        if (peerId != null) {
          BrokenLinks links = context.brokenLinks();
          boolean isPeerLate = context.membership().isLate(peerId);
          if (!isPeerLate) {
            links.addLink(reporterId, peerId, context.clock().getMillis());
          }
          avoidedIds.add(
              !isPeerLate && links.countLinks(reporterId) > links.countLinks(peerId)
                  ? reporterId
                  : peerId);
          NodeTable nodes = context.state().getNodes();
          if (nodes.getNode(reporterId).getHostId().equals(nodes.getNode(peerId).getHostId())
              && Math.min(links.countLinks(reporterId), links.countLinks(peerId)) > 1) {
            // Their host is cut off from others too, so a substitute for one end would fail again.
            avoidedIds.add(reporterId);
          }
        }
      }
    }
  }

  /** The worker is not at fault, so this does not count towards its quarantine. */
  private void handleCapacityFailure(ViewRecord view, String reporterId, TaskFailed failure) {
    avoidedIds.add(reporterId);
    demand.recordFailure(view, failure, context.clock().getMillis());
    if (demand.isBackingOff(context.clock().getMillis())) {
      suspendForCapacity(view, failure.sqlState(), failure.error());
    }
  }

  private void suspendForCapacity(ViewRecord view, SqlState sqlState, String cause) {
    // Other views can be placed in the memory that this one leaves.
    plannedMembers = List.of();
    suspendView(
        view,
        sqlState,
        "the view does not fit the workers ("
            + cause
            + "); add workers, memory or disk space, or drop a view");
  }

  private void suspendView(ViewRecord view, SqlState sqlState, String error) {
    LOGGER.warn("view {} is suspended in term {}: {}", getName(), view.term(), error);
    proposeChange(new Change.SuspendView(viewId, view.term(), sqlState, error));
  }

  /** Proposes the next placement, or records why the view has to wait for one. */
  void placeView(Placer placer) {
    ViewRecord view = getView();
    CommittedEpoch committed = view.committed();
    List<String> ownerIds = committed == null ? List.of() : committed.owners();
    CheckpointLocations.Loss loss = CheckpointLocations.findLoss(context.state(), view);
    if (view.isWaitingForCapacity()) {
      nextCapacityCheckMillis =
          context.clock().getMillis() + CoordinatorTiming.CAPACITY_CHECK_INTERVAL.getMillis();
      if ((committed != null || placer.findIrreplaceableDomain() == null)
          && !demand.isBackingOff(context.clock().getMillis())
          && !demand.hasExceededLimit(getStateLimitBytes(), context.clock().getMillis())) {
        resetCause = "capacity is available";
        resetError = null;
        proposePlacement(view, placer);
      }

    } else if (view.state() == ViewState.SUSPENDED) {
      resetCause = "the input views have resumed";
      resetError = null;
      proposePlacement(view, placer);
    } else if (loss != null && !loss.isPermanent()) {
      deferPlacement(view, loss.message());
    } else if (loss == null && isCheckpointInDoubt) {
      surveyCheckpoint(view);
      deferPlacement(view, resetError);
    } else if (failures.isBackingOff(context.clock().getMillis())
        || ownerIds.stream().anyMatch(this::isExpected)) {
      deferPlacement(view, resetError);
    } else if (committed == null && placer.findIrreplaceableDomain() instanceof String hostId) {
      suspendForCapacity(
          view,
          SqlState.DISK_FULL,
          "the remaining memory and disk space are needed if host " + hostId + " fails");
    } else {
      proposePlacement(view, placer);
    }
  }

  private void planMembers(ViewRecord view, Placer placer, int parallelism, boolean isFixed) {
    forEachPlannedTask(placer::removeTask);

    plannedMembers =
        placer.chooseMembers(
            taskCount -> createRequest(view, taskCount),
            parallelism,
            isFixed ? parallelism : ParallelismPolicy.MAX_AUTOMATIC_PARALLELISM);
    forEachPlannedTask(placer::addTask);
  }

  private void proposePlacement(ViewRecord view, Placer placer) {
    if (move != null && move.isPrepared() && move.areMembersUsable()) {
      proposeChange(move.getPlacement());
      return;
    }
    int parallelism =
        view.parallelism() > 0
            ? view.parallelism()
            : ParallelismPolicy.chooseInitialTaskCount(
                context.schedulingSettings(), placer.getMeanTaskCount());
    planMembers(view, placer, parallelism, view.isParallelismFixed());
    if (!plannedMembers.isEmpty()) {
      proposeChange(
          new Change.PlaceView(
              viewId,
              view.term(),
              plannedMembers,
              Math.max(parallelism, plannedMembers.size()),
              resetCause,
              resetError));
    } else if (view.state() == ViewState.SUSPENDED) {
      return;
    } else if (placer.hasWorkers()) {
      suspendForCapacity(
          view,
          demand.getExcludedIds(context.clock().getMillis()).isEmpty()
              ? SqlState.OUT_OF_MEMORY
              : SqlState.DISK_FULL,
          (view.getStateBytes() >> 20) + " MiB are committed; " + resetCause);
    } else {
      deferPlacement(view, "no worker is alive");
    }
  }

  private PlacementRequest createRequest(ViewRecord view, int parallelism) {
    boolean isMoving = findActiveDriver() != null;
    List<String> ownerIds = view.committed() == null ? List.of() : view.committed().owners();
    List<String> memberIds = view.members().isEmpty() ? previousMemberIds : view.getMemberIds();
    List<PlacementRequest.Task> tasks = new ArrayList<>();
    for (int taskIndex = 0; taskIndex < parallelism; taskIndex++) {
      List<String> previousIds = new ArrayList<>();
      for (List<String> nodeIds : List.of(ownerIds, memberIds)) {
        if (taskIndex < nodeIds.size()) {
          previousIds.add(nodeIds.get(taskIndex));
        }
      }
      // A planned move aims at balance, not at the fastest restore.
      List<String> holderIds =
          isMoving
              ? List.of()
              : CheckpointLocations.listHolders(context.state().getNodes(), view, taskIndex);
      tasks.add(
          new PlacementRequest.Task(
              previousIds,
              holderIds,
              isMoving ? null : standbys.findLikelyNodeId(view, taskIndex),
              getTaskLoad(view, taskIndex, parallelism)));
    }
    return new PlacementRequest(
        viewId,
        tasks,
        avoidedIds,
        demand.getExcludedIds(context.clock().getMillis()),
        !isMoving && view.committed() != null);
  }

  private void surveyCheckpoint(ViewRecord view) {
    if (isSurveying) {
      return;
    }
    isSurveying = true;
    context
        .loop()
        .observe(
            CheckpointSurvey.surveyEpoch(
                context,
                new PinnedEpoch(viewId, requireNonNull(view.committed()), view.holderIndex())),
            awaitedIds -> {
              isSurveying = false;
              if (awaitedIds.isEmpty()) {
                isCheckpointInDoubt = false;
                services.schedulePlacement();
              } else if (isCheckpointInDoubt && context.state().findView(viewId) != null) {
                resetError = CheckpointLocations.describeWait(getClientEpoch(view), awaitedIds);
              }
            },
            _ -> {});
  }

  private void deferPlacement(ViewRecord view, @Nullable String error) {
    if (!view.members().isEmpty() || (error != null && !error.equals(view.lastError()))) {
      proposeChange(
          new Change.PlaceView(
              viewId, view.term(), List.of(), view.parallelism(), resetCause, error));
    } else {
      fenceOldMembers(view.term(), List.of());
    }
  }

  /** A rejected change means that the record has changed, and the view is considered again. */
  private void proposeChange(Change change) {
    isProposing = true;
    context
        .proposer()
        .proposeChange(
            change,
            _ -> {
              isProposing = false;
              if (context.state().findView(viewId) != null) {
                synchronizeWithRecord(true);
                services.handleViewChange(viewId);
                services.schedulePlacement();
              }
            });
  }

  /** Visits the worker and load of each task that the view has or is about to have. */
  void forEachPlannedTask(BiConsumer<String, TaskLoad> visitor) {
    ViewRecord view = getView();
    for (int taskIndex = 0; taskIndex < plannedMembers.size(); taskIndex++) {
      visitor.accept(
          plannedMembers.get(taskIndex).nodeId(),
          getTaskLoad(view, taskIndex, plannedMembers.size()));
    }
  }

  private TaskLoad getTaskLoad(ViewRecord view, int taskIndex, int taskCount) {
    return new TaskLoad(
        meter.getBusyFraction(taskIndex, taskCount),
        demand.getTaskBytes(view, taskIndex, taskCount, context.clock().getMillis()));
  }

  /** A member that stays needs no fence, because its deployment is one. */
  private void fenceOldMembers(long term, List<Member> stayingMembers) {
    for (Member member : unfencedMembers) {
      if (!stayingMembers.contains(member)) {
        context.membership().sendMessage(member, new FenceView(viewId, term));
      }
    }
    unfencedMembers = List.of();
  }

  private long getStateLimitBytes() {
    return context.state().getCatalog().getView(viewId).stateLimitBytes();
  }

  private long getClientEpoch(ViewRecord view) {
    return context.state().getClientEpoch(viewId, view.getCommittedEpoch());
  }

  String getName() {
    return context.state().getCatalog().getView(viewId).name();
  }

  private static String truncateText(String text) {
    return text.length() <= MAX_ERROR_LENGTH ? text : text.substring(0, MAX_ERROR_LENGTH) + "...";
  }
}
