package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.cut.CutPlanner;
import io.termflow.coordinator.cut.EpochPlan;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.LeaderLoggers;
import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.coordinator.state.RowFailure;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.core.SqlState;
import io.termflow.core.budget.ByteSizes;
import io.termflow.dataflow.failure.FailureReport;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.MembershipMessage.ResetStatus;
import io.termflow.protocol.message.StatusMessage.OpenBarrier;
import io.termflow.protocol.message.StatusMessage.ViewProgress;
import io.termflow.protocol.message.TaskMessage;
import io.termflow.protocol.message.TaskMessage.Barrier;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.message.TaskMessage.FailureKind;
import io.termflow.protocol.message.TaskMessage.HolderPolicy;
import io.termflow.protocol.message.TaskMessage.RunningTask;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.message.TaskMessage.UpdateHolders;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Connects the {@link TermController} of one term to the members' sessions and to the log. */
final class TermDriver {
  private static final Logger LOGGER = LeaderLoggers.getLogger(TermDriver.class);

  private final LeaderContext context;
  private final ViewRecord initialView;

  /**
   * Whether all tasks start empty and read the log again, because the checkpoint is lost or may not
   * fit.
   */
  private final boolean isRebuilding;

  /** See {@link Deploy#exceededLimitBytes}. */
  private final long exceededLimitBytes;

  private final TermController controller;
  private final LoadMeter meter;
  private final StandbyAssignments standbys;
  private final ViewRegistry.Services services;
  private final Consumer<TermAction.EndTerm> endHandler;
  private final Map<Integer, HolderPolicy> sentPolicies = new HashMap<>();
  private @Nullable ResetStatus unfinishedReset;
  private boolean isStopped;
  private boolean mayBarrierBeLast;
  private long urgentCommitEndMillis;
  private long pauseEndMillis = Long.MIN_VALUE;
  private long diskPauseEndMillis = Long.MIN_VALUE;
  private long commitMicros;
  private Map<Long, Integer> partitionCounts = Map.of();
  private long partitionCountsVersion;
  private long awaitedEpoch = -1;
  private long awaitedSinceMillis;
  private FailureReport failures = FailureReport.EMPTY;

  TermDriver(
      LeaderContext context,
      ViewRecord view,
      boolean isNewTerm,
      long exceededLimitBytes,
      int limitFailureCount,
      long progressTimeoutMillis,
      LoadMeter meter,
      StandbyAssignments standbys,
      ViewRegistry.Services services,
      Consumer<TermAction.EndTerm> endHandler) {
    this.context = context;
    this.meter = meter;
    this.standbys = standbys;
    this.services = services;
    this.endHandler = endHandler;
    initialView = view;
    this.exceededLimitBytes = exceededLimitBytes;
    isRebuilding =
        isNewTerm
            && (CheckpointLocations.needsRebuild(context.state(), view)
                || (exceededLimitBytes > 0 && shouldStartEmpty(context, view, limitFailureCount)));
    unfinishedReset = context.state().findResetInProgress(view.viewId());
    urgentCommitEndMillis =
        context.clock().getMillis() + CoordinatorTiming.URGENT_COMMIT_PERIOD.getMillis();
    controller =
        new TermController(view, progressTimeoutMillis, this::planEpoch, this::getClientEpoch);
    services.getCutPlanner().handleTermStart(view.viewId());
  }

  /**
   * Returns whether the attempt after {@code failureCount} failures at the state limit starts
   * empty, because a restored state also keeps the rows that it retracts. Retention may have
   * removed rows of an append-only table, so a view that reads one alternates between both.
   */
  private static boolean shouldStartEmpty(
      LeaderContext context, ViewRecord view, int failureCount) {
    List<Relation.Table> tables = context.state().getCatalog().listInputTables(view.viewId());
    List<Relation.Table> appendOnlyTables =
        tables.stream().filter(table -> table.primaryKey().isEmpty()).toList();
    boolean hasRetention =
        appendOnlyTables.stream().anyMatch(table -> table.retentionMillis() >= 0);
    return view.committed() != null
        && (appendOnlyTables.isEmpty()
            || (hasRetractions(context, view.viewId()) && hasRetention == (failureCount % 2 == 0)));
  }

  /** Returns whether the view reads a keyed table or another view. */
  static boolean hasRetractions(LeaderContext context, long viewId) {
    return !context.state().listInputViews(viewId).isEmpty()
        || context.state().getCatalog().listInputTables(viewId).stream()
            .anyMatch(table -> !table.primaryKey().isEmpty());
  }

  private @Nullable EpochPlan planEpoch(@Nullable EpochPlan openEpoch) {
    if (isPaused()) {
      return null;
    }
    mayBarrierBeLast = services.isQuiet(getViewId());
    ViewRecord view = getView();
    boolean isFirstEpoch =
        openEpoch == null && view.getCommittedEpoch() == initialView.getCommittedEpoch();
    return services
        .getCutPlanner()
        .planEpoch(new CutPlanner.Request(view.viewId(), openEpoch, isRebuilding && isFirstEpoch));
  }

  private long getClientEpoch(long taskEpoch) {
    return context.state().getClientEpoch(getViewId(), taskEpoch + getView().getIdleEpochCount());
  }

  private ViewRecord getView() {
    return requireNonNull(context.state().findView(getViewId()));
  }

  /**
   * Returns whether the view may become idle now: its tasks expect that, and nothing is in
   * progress.
   */
  boolean canBecomeIdle() {
    return isActive() && mayBarrierBeLast && !isPaused() && controller.isQuiescent();
  }

  /** Call it before an idle epoch with {@code timeMicros} is proposed. */
  void advanceTime(long timeMicros) {
    controller.advanceTime(timeMicros);
  }

  /**
   * Counts skipped rows too. Only the tasks' epochs report them, and apply the error policy to
   * them.
   */
  boolean hasFailingRows() {
    return failures.rowCount() > 0;
  }

  void announceToStandbys() {
    standbys.handleCommit(getViewId(), sentPolicies);
  }

  /**
   * Returns whether every chunk of the committed epoch has the copies that the task's policy asks
   * for, on usable workers.
   */
  boolean hasAllCopies() {
    ViewRecord view = getView();
    NodeTable nodes = context.state().getNodes();
    List<Checkpoint> checkpoints = requireNonNull(view.committed()).checkpoints();
    for (int taskIndex = 0; taskIndex < checkpoints.size(); taskIndex++) {
      HolderPolicy policy = sentPolicies.get(taskIndex);
      for (Checkpoint.ChunkRange range : checkpoints.get(taskIndex).ranges()) {
        if (policy == null
            || range.holders().size() < policy.copyCount()
            || !range.holders().stream()
                .allMatch(
                    nodeId ->
                        nodes.hasKeptStorage(nodeId, view.holderIndex())
                            && nodes.getNode(nodeId).isAlive()
                            && !nodes.getNode(nodeId).isDraining())) {
          return false;
        }
      }
    }
    return true;
  }

  boolean canOpenEpoch() {
    return !isPaused() && controller.canOpenEpoch();
  }

  /** Open epochs still commit. */
  void pauseEpochs(long durationMillis) {
    pauseEndMillis = context.clock().getMillis() + durationMillis;
  }

  private boolean isPaused() {
    long nowMillis = context.clock().getMillis();
    return nowMillis < pauseEndMillis
        || (nowMillis < diskPauseEndMillis && nowMillis >= urgentCommitEndMillis);
  }

  /**
   * Keeps the view within its share of congested disks: a longer epoch writes a row that changes
   * often only once. The epochs of a backlog are long already, and a freshness sets its own
   * interval.
   */
  private void scheduleDiskPause(TermAction.ProposeCommit proposal) {
    boolean isExempt = proposal.hasBacklog() || getFreshness().millis() > 0;
    long intervalMillis = isExempt ? 0 : proposal.sumDiskIntervalMillis();
    diskPauseEndMillis =
        context.clock().getMillis()
            - commitMicros / 1000
            + Math.min(intervalMillis, CoordinatorTiming.MAX_CONGESTED_EPOCH_INTERVAL.getMillis());
  }

  long getViewId() {
    return initialView.viewId();
  }

  Freshness getFreshness() {
    return services.getFreshness(initialView.viewId());
  }

  /** Returns whether the view leaves a silent member before that member is degraded or dead. */
  boolean movesEarly() {
    long defaultMillis = CoordinatorTiming.SUSPICION_DELAY.getMillis();
    return getFreshness().getSilenceTimeoutMillis(defaultMillis) < defaultMillis;
  }

  long getTerm() {
    return initialView.term();
  }

  List<Member> getMembers() {
    return initialView.members();
  }

  ViewProgress describeProgress(Map<Long, Long> committedOffsets, @Nullable String laggingInput) {
    OpenBarrier barrier = controller.findOpenBarrier();
    return new ViewProgress(
        commitMicros,
        meter.getMaxBusyFraction(),
        meter.getTotalBusyFraction(),
        committedOffsets,
        barrier == null
            ? null
            : new OpenBarrier(
                getClientEpoch(barrier.epoch()), barrier.startMicros(), barrier.pendingTasks()),
        laggingInput,
        RowFailure.createDescriber(context.state().getCatalog(), initialView.viewId())
            .describeRows(failures));
  }

  boolean isActive() {
    return !isStopped && controller.getPhase() != TermController.Phase.ENDED;
  }

  /** Called when the replicated state has left this term; late callbacks then do nothing. */
  void stop() {
    isStopped = true;
  }

  /**
   * {@code task} is what the member's worker runs of this term. A rebuild that an earlier leader
   * began starts again in a new term, because this driver would send changes to its empty tasks.
   */
  void reportMember(int taskIndex, @Nullable RunningTask task) {
    sentPolicies.remove(taskIndex);
    if (task != null
        && task.isRebuilding()
        && !isRebuilding
        && requireNonNull(initialView.committed()).term() != getTerm()) {
      handleEvent(new TermEvent.ResetRequired("the leader changed while the view was rebuilt"));
    } else {
      handleEvent(new TermEvent.MemberReported(taskIndex, task));
    }
  }

  /** Speeds up the next commits for a waiting client. */
  void expediteCommits() {
    urgentCommitEndMillis =
        context.clock().getMillis() + CoordinatorTiming.URGENT_COMMIT_PERIOD.getMillis();
  }

  void handleEvent(TermEvent event) {
    if (!isStopped) {
      controller
          .handleEvent(event, context.clock().getMillis(), context.loop().getWallMicros())
          .forEach(this::executeAction);
      updateAwaitedEpoch();
    }
  }

  /** Ends the term if it depends on a lost checkpoint, its own or an input's. */
  void checkForLoss() {
    ViewRecord view = getView();
    long epoch = view.getCommittedEpoch();
    if ((!(isRebuilding && epoch == initialView.getCommittedEpoch())
            && CheckpointLocations.needsRebuild(context.state(), view))
        || CheckpointLocations.isInputLost(context.state(), view, epoch + 1)) {
      handleEvent(
          new TermEvent.ResetRequired(
              "a checkpoint that epoch "
                  + context.state().getClientEpoch(getViewId(), epoch + 1)
                  + " needs is lost"));
    }
  }

  /** Returns for how long the term has waited for the same barrier, or for its members' reports. */
  long getBarrierAgeMillis() {
    return awaitedEpoch < 0 ? 0 : context.clock().getMillis() - awaitedSinceMillis;
  }

  /** Call it after the construction, and after each event. */
  void updateAwaitedEpoch() {
    long epoch = isActive() ? controller.getAwaitedEpoch() : -1;
    if (epoch != awaitedEpoch) {
      awaitedEpoch = epoch;
      awaitedSinceMillis = context.clock().getMillis();
      services.setWaiting(this, epoch >= 0);
    }
  }

  /** Sends new holder policies to the deployed tasks whose policies are outdated. */
  void refreshHolders() {
    for (int taskIndex = 0; taskIndex < getMembers().size(); taskIndex++) {
      HolderPolicy sent = sentPolicies.get(taskIndex);
      String standbyId = standbys.findNodeId(taskIndex);
      if (sent != null
          && (!services.getHolderSelector().isCurrent(sent)
              || sent.candidates().stream()
                  .skip(sent.copyCount() - 1L)
                  .anyMatch(substitute -> substitute.nodeId().equals(standbyId)))) {
        updateHolders(taskIndex);
      }
    }
  }

  /** Sends the task its holder policy, unless it is known to have it. */
  void updateHolders(int taskIndex) {
    HolderPolicy previous = sentPolicies.get(taskIndex);
    if (isActive()) {
      HolderPolicy policy = chooseHolders(taskIndex);
      if (!policy.equals(previous)) {
        sendToTask(taskIndex, new UpdateHolders(getTaskId(taskIndex), policy));
        // A task replaces lost copies after an epoch.
        services.expediteEpochs(initialView.viewId());
      }
    }
  }

  private Map<Long, Integer> getPartitionCounts() {
    RelationCatalog catalog = context.state().getCatalog();
    if (partitionCountsVersion != catalog.getVersion()) {
      partitionCountsVersion = catalog.getVersion();
      partitionCounts = catalog.getRaisedPartitionCounts(initialView.viewId());
    }
    return partitionCounts;
  }

  private void executeAction(TermAction action) {
    long eventMicros = context.loop().getWallMicros();
    switch (action) {
      case TermAction.SendBarrier(Barrier barrier) ->
          sendToTask(
              barrier.task().taskIndex(),
              barrier.withSettings(
                  getPartitionCounts(),
                  meter.getMinRowLimit(),
                  context.state().getRetainedEpochs().hasSubscriber(initialView.viewId()),
                  context.state().getRetainedEpochs().getNeededEpochs(initialView.viewId()).floor()
                      - getView().getIdleEpochCount(),
                  getFreshness(),
                  mayBarrierBeLast,
                  context.state().getCatalog().listIndexKeys(initialView.viewId())));
      case TermAction.DeployTask(int taskIndex) -> deployTask(taskIndex);
      case TermAction.EndTerm end -> endHandler.accept(end);
      case TermAction.ProposePin(Change.PinEpochs pin) -> proposePin(pin);
      case TermAction.ProposeCommit proposal
          when findLimitFailure(proposal) instanceof TaskFailed failure ->
          handleEvent(new TermEvent.TaskStopped(failure));
      case TermAction.ProposeCommit proposal ->
          context
              .proposer()
              .proposeChange(
                  proposal.commit().withFreshMicros(meter.getFreshMicrosAfter(proposal)),
                  context.clock().getMillis() < urgentCommitEndMillis,
                  outcome -> {
                    if (outcome.isApplied()) {
                      meter.recordEpoch(
                          proposal, context.clock().getMillis(), context.loop().getWallMicros());
                      commitMicros =
                          Math.max(0, context.loop().getWallMicros() - proposal.startMicros());
                      announceToStandbys();
                      scheduleDiskPause(proposal);
                      logCommit(proposal);
                      logResetEnd(proposal, eventMicros);
                      failures = proposal.failures();
                      services
                          .getCutPlanner()
                          .handleCommit(
                              initialView.viewId(), proposal.plan(), proposal.hasBacklog());
                      services.handleCommit(initialView.viewId());
                    }
                    handleEvent(new TermEvent.CommitDecided(outcome.isApplied()));
                    if (canBecomeIdle()) {
                      services.offerIdleView(getViewId());
                    }
                  });
    }
  }

  private void proposePin(Change.PinEpochs pin) {
    context
        .proposer()
        .proposeChange(
            pin,
            false,
            outcome -> {
              if (!outcome.isApplied() && !isStopped) {
                handleEvent(
                    new TermEvent.ResetRequired(
                        "the inputs of epoch "
                            + getClientEpoch(pin.epoch())
                            + " cannot be pinned"));
              }
            });
  }

  private @Nullable TaskFailed findLimitFailure(TermAction.ProposeCommit proposal) {
    long limitBytes = context.state().getCatalog().getView(initialView.viewId()).stateLimitBytes();
    long stateBytes =
        proposal.commit().checkpoints().stream().mapToLong(Checkpoint::stateBytes).sum();
    return limitBytes == 0 || stateBytes <= limitBytes
        ? null
        : new TaskFailed(
            getTaskId(0),
            FailureKind.STATE_LIMIT,
            SqlState.OUT_OF_MEMORY,
            "the view's state of %s exceeds its state_limit of %s"
                .formatted(ByteSizes.formatSize(stateBytes), ByteSizes.formatSize(limitBytes)),
            null);
  }

  /** {@code bin/termflow-phases} reads this line. */
  private void logCommit(TermAction.ProposeCommit proposal) {
    if (LOGGER.isDebugEnabled()) {
      LOGGER.debug(
          "view {} term {} epoch {}: barrier {}, committed {}",
          initialView.viewId(),
          getTerm(),
          proposal.commit().epoch(),
          proposal.startMicros(),
          proposal.startMicros() + commitMicros);
    }
  }

  private void logResetEnd(TermAction.ProposeCommit proposal, long proposalMicros) {
    ResetStatus reset = unfinishedReset;
    if (reset != null) {
      unfinishedReset = null;
      LOGGER.info(
          "view {} finished its reset to term {}: deployed after {} ms, acknowledged after {} ms more, committed after {} ms more",
          reset.viewName(),
          reset.term(),
          (proposal.startMicros() - reset.startedMicros()) / 1000,
          (proposalMicros - proposal.startMicros()) / 1000,
          (context.loop().getWallMicros() - proposalMicros) / 1000);
    }
  }

  /** An earlier leader may have told the other tasks to rebuild, and all must do the same. */
  private void deployTask(int taskIndex) {
    if (!isRebuilding && CheckpointLocations.isLost(context.state().getNodes(), initialView)) {
      handleEvent(
          new TermEvent.ResetRequired(
              "the checkpoint of epoch "
                  + context.state().getClientEpoch(getViewId(), initialView.getCommittedEpoch())
                  + " is lost"));
    } else {
      sendToTask(taskIndex, createDeployment(taskIndex));
    }
  }

  private void sendToTask(int taskIndex, TaskMessage message) {
    context.membership().sendMessage(getMembers().get(taskIndex), message);
  }

  TaskId getTaskId(int taskIndex) {
    return new TaskId(initialView.viewId(), getTerm(), taskIndex);
  }

  /**
   * The controller deploys only before the term's first commit, so the initial epoch is current.
   */
  private Deploy createDeployment(int taskIndex) {
    CommittedEpoch restored = initialView.committed();
    if (restored != null && isRebuilding) {
      restored =
          new CommittedEpoch(
              restored.term(),
              restored.getTaskEpoch(),
              restored.timeMicros(),
              restored.offsets(),
              List.of(),
              List.of());
    }
    return createDeployment(getTaskId(taskIndex), getMembers(), restored, chooseHolders(taskIndex));
  }

  private Deploy createDeployment(
      TaskId task, List<Member> members, @Nullable CommittedEpoch restored, HolderPolicy holders) {
    NodeTable nodes = context.state().getNodes();
    RelationCatalog catalog = context.state().getCatalog();
    Relation.View view = catalog.getView(task.viewId());
    Map<String, WorkerEndpoint> checkpointWorkers = new LinkedHashMap<>();
    if (restored != null) {
      nodes.collectLiveEndpoints(restored, checkpointWorkers);
    }
    return new Deploy(
        task,
        view.name(),
        view.plan(),
        catalog.listInputTables(view.id()),
        members.stream().map(member -> nodes.getNode(member.nodeId()).toEndpoint()).toList(),
        restored,
        List.copyOf(checkpointWorkers.values()),
        holders,
        task.term() == getTerm() ? exceededLimitBytes : 0);
  }

  /**
   * Returns the deployment that the next term would have with {@code members} after {@code epoch}.
   */
  Deploy createNextDeployment(int taskIndex, List<Member> members, CommittedEpoch epoch) {
    TaskId task = new TaskId(initialView.viewId(), getTerm() + 1, taskIndex);
    NodeRecord owner = context.state().getNodes().getNode(members.get(taskIndex).nodeId());
    List<String> memberIds = members.stream().map(Member::nodeId).toList();
    return createDeployment(
        task,
        members,
        epoch,
        services
            .getHolderSelector()
            .createPolicy(
                task,
                owner,
                listPreferredHolders(taskIndex),
                standbys.findNodeId(taskIndex),
                memberIds,
                listSilentWorkers()));
  }

  private List<NodeRecord> listSilentWorkers() {
    return movesEarly() ? context.membership().getSilentWorkers().listSilentWorkers() : List.of();
  }

  private List<String> listPreferredHolders(int taskIndex) {
    NodeTable nodes = context.state().getNodes();
    ViewRecord view = getView();
    return CheckpointLocations.listHolders(nodes, view, taskIndex);
  }

  private HolderPolicy chooseHolders(int taskIndex) {
    NodeRecord owner = context.state().getNodes().getNode(getMembers().get(taskIndex).nodeId());
    HolderPolicy policy =
        services
            .getHolderSelector()
            .createPolicy(
                getTaskId(taskIndex),
                owner,
                listPreferredHolders(taskIndex),
                standbys.findNodeId(taskIndex),
                initialView.getMemberIds(),
                listSilentWorkers());
    sentPolicies.put(taskIndex, policy);
    return policy;
  }
}
