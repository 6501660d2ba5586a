package io.termflow.coordinator;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.membership.ActiveClock;
import io.termflow.coordinator.membership.LeaderReachability;
import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.placement.BrokenLinks;
import io.termflow.coordinator.reconfiguration.MembershipCommands;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.Proposer;
import io.termflow.coordinator.view.ViewRegistry;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.logclient.RemoteLogClient;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.BackupMessage;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.AwaitOffsets;
import io.termflow.protocol.message.CatalogMessage.CatalogChanged;
import io.termflow.protocol.message.CatalogMessage.CatalogSnapshot;
import io.termflow.protocol.message.CatalogMessage.ChangeCatalog;
import io.termflow.protocol.message.CatalogMessage.ChangeParallelism;
import io.termflow.protocol.message.CatalogMessage.GetCatalog;
import io.termflow.protocol.message.CatalogMessage.GetEpochs;
import io.termflow.protocol.message.CatalogMessage.GetRetention;
import io.termflow.protocol.message.CatalogMessage.GetViewPlan;
import io.termflow.protocol.message.CatalogMessage.HoldChannels;
import io.termflow.protocol.message.CatalogMessage.MoveState;
import io.termflow.protocol.message.CatalogMessage.ParallelismChange;
import io.termflow.protocol.message.CatalogMessage.ViewPlan;
import io.termflow.protocol.message.ChangeMessage.AwaitNextEpoch;
import io.termflow.protocol.message.ChangeMessage.GetHolders;
import io.termflow.protocol.message.ChangeMessage.GetInputSteps;
import io.termflow.protocol.message.ChangeMessage.GetNeededChunks;
import io.termflow.protocol.message.ChangeMessage.RenewEpochs;
import io.termflow.protocol.message.KafkaMessage.GetKafkaTables;
import io.termflow.protocol.message.MembershipMessage.AdmitLogServer;
import io.termflow.protocol.message.MembershipMessage.CheckPartitionCopy;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.GetHostWorkers;
import io.termflow.protocol.message.MembershipMessage.GetLeader;
import io.termflow.protocol.message.MembershipMessage.GetLogServers;
import io.termflow.protocol.message.MembershipMessage.Heartbeat;
import io.termflow.protocol.message.MembershipMessage.PartitionCopyStatus;
import io.termflow.protocol.message.MembershipMessage.RecordLogPosition;
import io.termflow.protocol.message.MembershipMessage.Register;
import io.termflow.protocol.message.MembershipMessage.Registered;
import io.termflow.protocol.message.MembershipMessage.SavedLogPosition;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.ReconfigurationMessage.ChangeMembership;
import io.termflow.protocol.message.ReconfigurationMessage.FinalizeUpgrade;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.SinkMessage;
import io.termflow.protocol.message.SourceMessage;
import io.termflow.protocol.message.StatusMessage.GetClusterProgress;
import io.termflow.protocol.message.TaskMessage;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The coordinator during one Raft term in which it leads. All that is not replicated lives here and
 * is discarded when it steps down; the next leader rebuilds it from the nodes' registrations.
 */
final class Leader {
  private static final int TICKS_PER_DEADLINE_CHECK = 2;
  private static final int TICKS_PER_HISTORY_CHECK = 80;

  private final NodeConfig config;
  private final StorageCheck storageCheck;
  private final CatalogWitnesses witnesses;
  private final ClockQuorum clocks;
  private final ViewTimeCheck timeCheck;

  /** Its wall clock is the cluster's time. */
  private final EventLoop loop;

  private final ClusterState state;
  private final long term;
  private final CatalogMemory catalogMemory;
  private final HistoryLimiter historyLimiter;
  private final Proposer proposer;
  private final ActiveClock clock;
  private final Membership membership;
  private final LeaderReachability reachability;
  private final OffsetWaiters waiters;
  private final ChangeRequests changes;
  private final ChangeTaskSupervisor changeTasks;
  private final SourceEpochRequests sourceEpochs;
  private final SourceSupervisor sources;
  private final ChunkRequests chunks;
  private final BackupLeases backups;
  private final DrainRequests drains;
  private final ViewRegistry views;
  private final StateQueries queries;
  private final RetentionOffsets retention;
  private final Runnable statusAnnouncer;
  private final MembershipCommands commands;
  private final VersionChanges versions;
  private boolean isStopped;
  private long tickCount;

  Leader(
      NodeEnvironment environment,
      ClockQuorum clocks,
      ClusterState state,
      ConsensusGroup group,
      RemoteLogClient log,
      long term,
      Runnable statusAnnouncer) {
    this.statusAnnouncer = statusAnnouncer;
    config = environment.getConfig();
    this.clocks = clocks;
    loop = clocks.createLoop();
    this.state = state;
    this.term = term;
    catalogMemory =
        new CatalogMemory(state.getCatalog(), state.getNodes(), environment.getMemoryBudget());
    proposer = new Proposer(loop, group, term);
    historyLimiter = new HistoryLimiter(state, proposer, environment.getMemoryBytes());
    clock = new ActiveClock(loop.getMonotonicMillis());
    membership = new Membership(loop, state, proposer, clock, term);
    reachability =
        new LeaderReachability(
            loop,
            state.getNodes(),
            membership,
            clock,
            config.nodeId(),
            successor -> group.forceLeadershipTransfer(term, successor));
    waiters = new OffsetWaiters(loop, state);
    timeCheck = new ViewTimeCheck(state, clocks);
    changes = new ChangeRequests(loop, state, proposer, timeCheck);
    changeTasks = new ChangeTaskSupervisor(loop, state, proposer, membership);
    sourceEpochs = new SourceEpochRequests(loop, state, changes);
    sources = new SourceSupervisor(loop, state, proposer, membership);
    drains = new DrainRequests(loop, state, proposer, membership);
    storageCheck = new StorageCheck(environment, state, proposer, membership, term);
    witnesses = new CatalogWitnesses(loop, config, state, group, membership, term);
    views =
        new ViewRegistry(
            new LeaderContext(
                loop,
                state,
                proposer,
                membership,
                clock,
                new BrokenLinks(),
                environment.getStandbyThresholdBytes(),
                environment.getSchedulingSettings()),
            log,
            this::handleViewChange);
    backups = new BackupLeases(state, clock);
    chunks = new ChunkRequests(state, views, backups);
    queries = new StateQueries(state, membership, views, group, timeCheck, sources.getStaleness());
    retention = new RetentionOffsets(state, membership, views, clock, sources.getStaleness());
    commands = new MembershipCommands(loop, state, proposer, membership, log);
    versions = new VersionChanges(environment, state, proposer, membership);
    membership.setListener(views);
  }

  /** Precedes {@link #start}. See {@link ChangeTaskSupervisor#handleCopiedState}. */
  void handleCopiedState(Runnable listener) {
    changeTasks.handleCopiedState(listener);
  }

  void start() {
    storageCheck.start();
    views.adoptViews();
    handleTick();
  }

  void stop() {
    isStopped = true;
    catalogMemory.close();
    views.stop();
    commands.stop();
  }

  Membership getMembership() {
    return membership;
  }

  long getTerm() {
    return term;
  }

  boolean canAbandonLog() {
    return storageCheck.isAwaitingWitness() || witnesses.isLogMissing();
  }

  void abandonLog() {
    storageCheck.stopAwaitingWitness();
    witnesses.abandonLog();
  }

  CompletableFuture<?> recordSavedPositions(List<SavedLogPosition> positions) {
    return storageCheck.recordSavedPositions(positions);
  }

  void handleOutcome(ClusterState.Outcome outcome) {
    storageCheck.announcePosition();
    proposer.handleOutcome(outcome);
  }

  private void handleViewChange(long viewId) {
    waiters.handleViewChange(viewId);
    changes.handleViewChange(viewId);
  }

  private void handleTick() {
    if (isStopped) {
      return;
    }
    if (storageCheck.isAwaitingWitness()) {
      // No node can register yet, so no deadline runs.
      loop.schedule(CoordinatorTiming.TICK.getMillis(), this::handleTick);
      return;
    }
    clock.advanceTo(loop.getMonotonicMillis());
    loop.schedule(
        CoordinatorTiming.TICK.getMillis() - clock.getMillis() % CoordinatorTiming.TICK.getMillis(),
        this::handleTick);
    views.handleTick();
    commands.handleTick();
    versions.identifyCluster();
    statusAnnouncer.run();
    if (tickCount % TICKS_PER_HISTORY_CHECK == 0) {
      historyLimiter.trimHistories();
    }
    if (++tickCount % TICKS_PER_DEADLINE_CHECK == 0) {
      membership.checkDeadlines();
      reachability.checkLateNodes();
      retention.checkNodes();
      changeTasks.superviseTasks();
      sources.superviseTasks();
      witnesses.checkLogReturn();
    }
  }

  void handleMessage(Connection connection, Message message) {
    Member sender = membership.findSender(connection);
    if (sender != null && message instanceof TaskMessage taskMessage) {
      membership.recordContact(sender);
      views.handleTaskMessage(sender, taskMessage);
    }
  }

  void handleClose(Connection connection) {

    membership.handleClose(connection);
  }

  /** A log server that has witnessed a higher term only probes this leader, and never registers. */
  void checkProbe(GetLeader probe) {
    if (probe.nodeId() != null && probe.observedPosition() != null) {
      storageCheck.checkPosition(probe.nodeId(), probe.observedPosition());
    }
  }

  CompletableFuture<? extends Message> handleRequest(Connection connection, Request<?> request) {
    storageCheck.checkRequest(request);
    RelationCatalog catalog = state.getCatalog();
    return switch (request) {
      case GetEpochs(List<Long> viewIds) ->
          readState(
              () ->
                  waiters.markUnflushedViews(
                      sources
                          .getStaleness()
                          .addErrors(timeCheck.addErrors(state.getEpochs(viewIds)))));
      case CatalogMessage.GetViewsAhead _ -> readState(timeCheck::listViewsAhead);
      case Heartbeat heartbeat -> {
        clocks.recordReading(heartbeat.nodeId(), heartbeat.clock());
        yield CompletableFuture.completedFuture(
            membership.handleHeartbeat(connection, heartbeat, clocks.getBounds()));
      }
      case Register registration -> registerNode(connection, registration);
      case GetCatalog _ ->
          readState(
              () ->
                  new CatalogSnapshot(
                      catalog.getVersion(),
                      catalog.listRelations(),
                      catalog.getAccess().listEntries(),
                      catalog.listChangeLogs()));
      case RecordLogPosition position -> storageCheck.recordLogPosition(position);
      case CheckPartitionCopy copy ->
          readState(() -> new PartitionCopyStatus(commands.isAbandoned(copy)));
      case AdmitLogServer admission -> storageCheck.admitLogServer(admission);
      case GetViewPlan(long viewId) -> readState(() -> new ViewPlan(state.getPlan(viewId)));
      case GetLogServers _ ->
          readState(() -> state.getNodes().getLogLayout().describeLog(state.getCatalog()));
      case CatalogMessage.GetMoveProgress(String target) ->
          readState(() -> drains.getProgress(target, views::isDiskFull));
      case ChangeParallelism change ->
          proposer.confirmLeadership().thenCompose(_ -> changeParallelism(change));
      case ChangeMembership command ->
          proposer.confirmLeadership().thenCompose(_ -> commands.handleCommand(command));
      case FinalizeUpgrade _ -> versions.finalizeUpgrade();
      case GetHostWorkers(String hostId) -> readState(() -> queries.getHostWorkers(hostId));
      case GetRetention _ ->
          readState(
              () ->
                  retention.getRetention(
                      loop.getWallMicros(),
                      clocks.isConfirmed(),
                      changeTasks.listRetention(),
                      backups.listOffsets()));

      case GetClusterStatus _ ->
          readState(() -> queries.getClusterStatus(config.nodeId(), loop.getWallMicros()));
      case GetClusterProgress _ ->
          readState(() -> queries.getClusterProgress(config.nodeId(), loop.getWallMicros()));
      case GetKafkaTables _ -> readState(queries::getKafkaTables);
      case SinkMessage.SyncChangeTasks sync -> readState(() -> changeTasks.syncTasks(sync));
      case SourceMessage.SyncSourceTasks sync -> readState(() -> sources.syncTasks(sync));
      case SourceMessage.GetSources _ -> readState(sources::listSources);
      case SourceMessage.UpdateSource(SourceMessage.SourceUpdate update) ->
          proposer.commitChange(new Change.RecordSourceUpdate(update)).thenApply(_ -> Message.DONE);
      case SourceMessage.ReleaseSource(long sourceId) ->
          proposer.commitChange(new Change.RemoveSource(sourceId)).thenApply(_ -> Message.DONE);
      case SinkMessage.GetSinks _ -> readState(changeTasks::listSinks);
      case SinkMessage.ConfirmChangeTask confirmation ->
          readState(() -> sourceEpochs.confirmTask(confirmation));
      case SinkMessage.GetRecordedEpoch(long logId) ->
          readState(() -> sourceEpochs.getRecordedEpoch(logId));
      case SinkMessage.AwaitSourceEpochs await ->
          proposer.confirmLeadership().thenCompose(_ -> sourceEpochs.awaitEpochs(await));
      case AwaitOffsets await ->
          proposer
              .confirmLeadership()
              .thenCompose(_ -> waiters.awaitOffsets(await, views::requestEpoch));
      case GetInputSteps steps -> readState(() -> changes.getInputSteps(steps));
      case RenewEpochs renewal -> changes.renewEpochs(renewal);
      case AwaitNextEpoch await -> changes.awaitNextEpoch(await);
      case GetNeededChunks(List<Long> viewIds) -> readState(() -> chunks.getNeededChunks(viewIds));
      case BackupMessage.BeginBackup(long backupId) ->
          readState(() -> backups.beginBackup(backupId));
      case BackupMessage.BackupLease lease -> readState(() -> backups.renewLease(lease));
      case BackupMessage.SelectHolders selection ->
          readState(() -> chunks.selectHolders(selection));
      case GetHolders holders -> readState(() -> chunks.getHolders(holders));
      case CatalogMessage.PauseViews pause ->
          readState(
              () -> {
                views.pauseViews(pause);
                return Message.DONE;
              });
      case ChangeCatalog change -> changeCatalog(change);
      case HoldChannels hold -> holdChannels(hold);
      default -> Connection.Handler.NONE.handleRequest(connection, request);
    };
  }

  private CompletableFuture<Message> readState(Supplier<Message> query) {
    return proposer.confirmLeadership().thenApply(_ -> query.get());
  }

  private CompletableFuture<Registered> registerNode(Connection connection, Register request) {
    clocks.recordReading(request.node().nodeId(), request.clock());
    CompletableFuture<Registered> response = membership.registerNode(connection, request);
    if (request.node().role() == Role.WORKER) {
      // Deferred, so that the response goes first.
      response.thenRun(
          () ->
              loop.execute(
                  () ->
                      state
                          .getChannelHolds()
                          .forEach(
                              (viewId, maxTerm) ->
                                  connection.call(
                                      new HoldChannels(viewId, maxTerm),
                                      CoordinatorTiming.HOLD_CHANNELS_TIMEOUT.getMillis()))));
    }
    return response;
  }

  private CompletableFuture<CatalogChanged> changeCatalog(ChangeCatalog request) {
    return witnesses.commitChange(request.requestId(), () -> commitCatalogChange(request));
  }

  private CompletableFuture<CatalogChanged> commitCatalogChange(ChangeCatalog request) {
    if (isStopped) {
      throw new TermflowException(
          SqlState.CANNOT_CONNECT_NOW,
          "coordinator " + config.nodeId() + " no longer leads term " + term);
    }
    CompletableFuture<CatalogChanged> response = new CompletableFuture<>();
    long admittedBytes =
        state.findResponse(request.requestId()) == null
            ? catalogMemory.admitChange(request.change())
            : 0;
    proposer.proposeChange(
        new Change.AlterCatalog(request.requestId(), request.change(), request.expectedSchemas()),
        outcome -> {
          catalogMemory.finishChange(admittedBytes);
          if (outcome.error() != null) {
            response.completeExceptionally(outcome.error());
            return;
          }
          CatalogChanged changed = requireNonNull(state.findResponse(request.requestId()));
          if (outcome.isApplied()) {
            views.handleCatalogChange(request.change(), changed.relationId());
            drains.removeEndedHandovers();
          }
          views.runAfterPlacement(request.change(), () -> response.complete(changed));
        });
    return response;
  }

  /** The delay of a pending response paces the client's requests. */
  private CompletableFuture<Message> changeParallelism(ChangeParallelism request) {
    MoveState moveState = views.changeParallelism(request);
    CompletableFuture<Message> response = new CompletableFuture<>();
    loop.schedule(
        moveState == MoveState.PENDING ? CoordinatorTiming.MOVE_POLL_INTERVAL.getMillis() : 0,
        () -> response.complete(new ParallelismChange(moveState)));
    return response;
  }

  /** Responds once every worker has confirmed, failed or timed out. */
  private CompletableFuture<Message> holdChannels(HoldChannels request) {
    if (!config.isFaultInjectionEnabled()) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "fault injection is disabled; start the cluster with --fault-injection");
    }
    CompletableFuture<Message> response = new CompletableFuture<>();
    proposer.proposeChange(
        new Change.SetChannelHold(request.viewId(), request.maxTerm()),
        outcome -> {
          if (outcome.error() != null) {
            response.completeExceptionally(outcome.error());
            return;
          }
          views.resumeEpochs(request.viewId());
          List<CompletableFuture<?>> calls = new ArrayList<>();
          for (NodeRecord worker : state.getNodes().listWorkers()) {
            Connection session = membership.findConnection(worker.getNodeId());
            if (session != null) {
              calls.add(session.call(request, CoordinatorTiming.HOLD_CHANNELS_TIMEOUT.getMillis()));
            }
          }
          CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new))
              .whenComplete((_, _) -> response.complete(Message.DONE));
        });
    return response;
  }
}
