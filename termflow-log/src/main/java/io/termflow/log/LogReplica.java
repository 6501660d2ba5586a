package io.termflow.log;

import static java.util.Objects.requireNonNull;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.consensus.GroupSeed;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.Reservation;
import io.termflow.core.codec.DiskFormat;
import io.termflow.log.index.TableIndexes;
import io.termflow.log.leader.BlockReplicator;
import io.termflow.log.leader.DiskSpace;
import io.termflow.log.leader.LogLeader;
import io.termflow.log.limits.LogLimits;
import io.termflow.log.limits.StatementMemory;
import io.termflow.log.state.LogCommand;
import io.termflow.log.state.LogState;
import io.termflow.log.state.PartitionBounds;
import io.termflow.log.storage.LocalJournal;
import io.termflow.log.storage.PartitionId;
import io.termflow.log.storage.PendingBlocks;
import io.termflow.log.storage.SegmentStore;
import io.termflow.log.storage.SegmentStores;
import io.termflow.protocol.message.LogMessage.CopyBlocks;
import io.termflow.protocol.message.LogMessage.GetLogProgress;
import io.termflow.protocol.message.LogMessage.GetRecoveryTarget;
import io.termflow.protocol.message.LogMessage.LogProgress;
import io.termflow.protocol.message.LogMessage.StoreBlock;
import io.termflow.protocol.message.MembershipMessage.LogAssignment;
import io.termflow.protocol.message.MembershipMessage.LogStatus;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.ReconfigurationMessage.CopyPartition;
import io.termflow.protocol.message.ReconfigurationMessage.GroupMembers;
import io.termflow.protocol.message.ReconfigurationMessage.PartitionCopied;
import io.termflow.protocol.message.ReconfigurationMessage.RequestLeadership;
import io.termflow.protocol.message.ReconfigurationMessage.SetMembership;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.EntryPosition;
import io.termflow.protocol.model.LogGroups;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.HistoryIdentity;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This server's copy of the log, on the main loop: the state machine, and its role in the group.
 */
final class LogReplica implements ConsensusGroup.StateMachine, HistoryIdentity.Witness {
  private static final long PROGRESS_TIMEOUT_MILLIS = 2_000;
  private static final long MAX_LEADER_CATCH_UP_MILLIS = 300;

  private static final long REGISTRATION_CHECK_MILLIS = 500;

  /** Bounds the entries that wait behind one whose rows are being copied. */
  private static final long MAX_BACKLOG_BYTES = 16 << 20;

  private static final long COMMAND_OVERHEAD_BYTES = 512;

  /** A leader's network also carries every write to the followers, and fetches delay those. */
  private static final long LEADER_READ_PENALTY_MILLIS = 8;

  /** What remembers how far this server's log has come. Called on the main loop. */
  interface Witness {
    Witness NONE = new Witness() {};

    /** Completes if a server with this many entries may serve, and makes that count durable. */
    default CompletableFuture<?> requestAdmission(long entryCount) {
      return CompletableFuture.completedFuture(Message.DONE);
    }

    /** Completes when every coordinator has synced {@code position} of a single server. */
    default CompletableFuture<?> savePosition(EntryPosition position) {
      return CompletableFuture.completedFuture(Message.DONE);
    }

    /** Makes durable that this server's group has committed {@code position}. */
    default CompletableFuture<?> recordPosition(EntryPosition position, long historyId) {
      return CompletableFuture.completedFuture(Message.DONE);
    }
  }

  private final NodeEnvironment environment;

  private final Witness witness;
  private final GroupAssignment assignment;
  private final EventLoop loop;
  private final CoordinatorClient coordinator;
  private final LogLimits limits;
  private final SegmentStores stores;
  private final LogState state;
  private final Reservation outcomeMemory;
  private final ReadLease lease;
  private final DiskSpace diskSpace;
  private final TableIndexes indexes;
  private final PartitionCopier copier;
  private final PendingBlocks pendingBlocks;

  /** An entry waits for its blocks. A leader has all of its own, so its entries never do. */
  private final OrderedSteps steps;

  private long backlogBytes;
  private boolean hasRecoveryTarget;
  private final BlockReplicator replicator;
  private boolean isSingle = true;
  private @Nullable Address ownAddress;
  private LogState.StoreRecovery recovery = this::verifyStore;
  private volatile @Nullable ConsensusGroup group;
  private @Nullable LogLeader leader;
  private @Nullable AcknowledgementGate gate;
  private volatile @Nullable StoreRepair repair;
  private volatile long leaderTerm;

  LogReplica(
      NodeEnvironment environment,
      EventLoop loop,
      CoordinatorClient coordinator,
      LogLimits limits,
      Witness witness,
      GroupAssignment assignment) {
    this.assignment = assignment;
    LogGroups.checkServerCount(environment.getConfig().logServers().size());
    this.witness = witness;
    this.environment = environment;
    this.loop = loop;
    this.coordinator = coordinator;
    this.limits = limits;
    stores = new SegmentStores(environment, loop, limits.segmentBytes());
    state = new LogState(stores, limits.cacheBytes(), loop::getMonotonicMillis);
    outcomeMemory =
        environment.getMemoryBudget().createReservation(StatementMemory.STORED_OUTCOMES);
    lease = new ReadLease(loop, state);
    pendingBlocks =
        new PendingBlocks(
            environment, loop, stores.getRowFiles(), limits.getReplicationWindowBytes());
    replicator =
        new BlockReplicator(
            loop,
            () -> environment.createEventLoop("log-replication"),
            pendingBlocks,
            limits.getReplicationWindowBytes());
    steps = new OrderedSteps(loop, environment::halt);
    diskSpace = new DiskSpace(loop, environment.getDisk(), limits);
    copier = new PartitionCopier(loop, stores, diskSpace);
    indexes =
        new TableIndexes(
            environment.getDisk(),
            environment.getMemoryBudget(),
            limits,
            state,
            environment.getSeedSource(),
            (target, byteCount) ->
                diskSpace.consumeBytes(DiskSpace.Use.COMPACTION, target, byteCount));
  }

  /** Starts recovery. {@code address} is this server's entry in the configured log servers. */
  void joinGroup(ConsensusGroup.Factory consensus, Address address) {
    List<Address> servers = environment.getConfig().logServers();
    List<Address> members =
        LogGroups.getMembers(servers, LogGroups.getServerGroup(servers, address));
    if (members.size() <= 1 && !environment.getConfig().isJoining()) {
      group = new LocalJournal(environment, loop, this, limits.snapshotIntervalBytes());
      gate =
          new AcknowledgementGate(
              loop,
              group,
              AcknowledgementGate.Quorum.COORDINATORS,
              witness::savePosition,
              position -> witness.recordPosition(position, 0));
      startReclaiming(address, List::of);
      return;
    }
    if (LocalJournal.hasJournal(getDisk())) {
      loop.observe(convertJournal(), _ -> joinGroup(consensus, address), environment::halt);
      return;
    }
    isSingle = false;
    ownAddress = address;
    recovery = new PeerRecovery(loop, stores, diskSpace, this::updatePeers);
    group = consensus.joinGroup(environment, loop, members, this);
    gate =
        new AcknowledgementGate(
            loop,
            group,
            AcknowledgementGate.Quorum.LOG_SERVERS,
            this::awaitAllMembers,
            this::recordGroupPosition);
    repair = new StoreRepair(loop, state, stores, this::updatePeers);
    repair.startWhen(lease::wasGranted);
    startReclaiming(address, this::updatePeers);
    ConnectionPool connections = new ConnectionPool(loop, Connection.Handler.NONE);
    lease.startRenewing(
        () ->
            leader != null
                ? List.of(leader.getProgress().whenComplete((_, _) -> updatePeers()))
                : updatePeers().stream()
                    .map(peer -> askProgress(connections.getConnection(peer)))
                    .toList());
  }

  /** The members' disks suffice only once the coordinator would refuse those of another history. */
  private CompletableFuture<?> awaitAllMembers(EntryPosition position) {
    return findHistoryId() != null && assignment.getRecordedHistoryId() == null
        ? new CompletableFuture<>()
        : requireNonNull(group).awaitAllMembers(position);
  }

  /** A leader that reaches no coordinator cannot acknowledge writes, but a follower may. */
  private CompletableFuture<?> recordGroupPosition(EntryPosition position) {
    return witness
        .recordPosition(position, getHistory().getHistoryId())
        .whenComplete(
            (_, failure) -> {
              if (failure != null && !requireNonNull(gate).isReleased(position)) {
                var _ =
                    requireNonNull(group)
                        .transferLeadership(position.term(), ConsensusGroup.ANY_MEMBER);
              }
            });
  }

  private void startReclaiming(Address address, Supplier<List<Address>> peers) {
    var reclaimer = new SpaceReclaimer(loop, stores, state, coordinator, diskSpace, address, peers);
    var copies = new AbandonedCopies(loop, state, stores, copier, steps, coordinator, address);
    loop.scheduleRepeating(
        limits.retentionIntervalMillis(),
        () -> {
          reclaimer.reclaimSpace();
          copies.checkCopies();
        });
    new IndexMaintainer(loop, state, indexes, diskSpace, this::isLeader)
        .startWhen(lease::wasGranted);
  }

  /** Makes the state of a server that was the only one the seed of its replicated group. */
  private CompletableFuture<?> convertJournal() {
    CompletableFuture<?> seeded =
        GroupSeed.isStored(getDisk())
            ? CompletableFuture.completedFuture(Message.DONE)
            : GroupSeed.createSeed(
                getDisk(),
                loop,
                this,
                () -> witness.requestAdmission(state.getEntryCount()),
                recorder ->
                    new LocalJournal(environment, loop, recorder, limits.snapshotIntervalBytes()));
    return seeded.thenCompose(
        _ -> stores.submitChange(() -> LocalJournal.deleteJournal(getDisk())));
  }

  Disk getDisk() {
    return environment.getDisk();
  }

  LogState getState() {
    return state;
  }

  TableIndexes getIndexes() {
    return indexes;
  }

  SegmentStores getStores() {
    return stores;
  }

  /** May be called from any thread. */
  LogStatus getStatus() {
    long term = leaderTerm;
    return term == 0
        ? LogStatus.NONE
        : new LogStatus(
            term, requireNonNull(group).getAppliedPosition(), getHistory().getHistoryId());
  }

  private HistoryIdentity getHistory() {
    return HistoryIdentity.fromGroup(group);
  }

  /** Returns null unless the history id is fixed. May be called from any thread. */
  @Nullable Long findHistoryId() {
    HistoryIdentity history = getHistory();
    return history.isHistoryFixed() ? history.getHistoryId() : null;
  }

  /** Stops a server whose log belongs to another history. May be called from any thread. */
  void updateAssignment(LogAssignment received) {
    Long historyId = findHistoryId();
    NodeConfig config = environment.getConfig();
    try {
      if (historyId != null) {
        received.checkHistory(config.nodeId(), config.dataDirectory().toString(), historyId);
      }
      assignment.updateAssignment(received);
    } catch (TermflowException failure) {
      environment.halt(failure);
    }
  }

  GroupAssignment getAssignment() {
    return assignment;
  }

  @Override
  public @Nullable EntryPosition getWitnessedPosition() {
    return assignment.getRecordedPosition();
  }

  @Override
  public @Nullable Long getWitnessedHistoryId() {
    return assignment.getRecordedHistoryId();
  }

  @Override
  public boolean hasIndependentWitness() {
    return assignment.isRecordIndependent();
  }

  /** A coordinator that has kept running is an independent witness. */
  @Override
  public boolean hasSurvivingWitness() {
    return false;
  }

  /**
   * Returns true until the member has recovered and has also applied the entries that were
   * committed meanwhile, which its first read lease shows, and while it lacks older rows. May be
   * called from any thread.
   */
  boolean isRecovering() {
    ConsensusGroup member = group;
    StoreRepair started = repair;
    return member == null
        || member.isRecovering()
        || !lease.wasGranted()
        || (started != null && started.isIncomplete());
  }

  /** See {@link ConsensusGroup#isStorageCurrent}. */
  boolean isStorageCurrent() {
    ConsensusGroup member = group;
    return member != null && member.isStorageCurrent();
  }

  /** May be called from any thread. */
  boolean isLeader() {
    return leaderTerm > 0;
  }

  /** May be called from any thread. */
  boolean canServeReads() {
    return lease.isValid();
  }

  /** May be called from any thread. */
  long getReadPenaltyMillis() {
    return leaderTerm > 0 ? LEADER_READ_PENALTY_MILLIS : lease.getLagMillis();
  }

  /**
   * Runs {@code action} on the main loop if this server leads, and completes on {@code callerLoop},
   * from which it is called.
   */
  <T> CompletableFuture<T> callLeader(
      EventLoop callerLoop, Function<LogLeader, CompletableFuture<T>> action) {
    return callMainLoop(callerLoop, () -> action.apply(getLeader()));
  }

  /** Like {@link #callLeader}, for an {@code action} whose response acknowledges an entry. */
  <T> CompletableFuture<T> commitAtLeader(
      EventLoop callerLoop, Function<LogLeader, CompletableFuture<T>> action) {
    return callLeader(
        callerLoop,
        current ->
            action
                .apply(current)
                .thenCompose(
                    result -> requireNonNull(gate).awaitAppliedEntries().thenApply(_ -> result)));
  }

  CompletableFuture<Message.Done> receiveBlock(EventLoop callerLoop, StoreBlock block) {
    diskSpace.consumeBytes(
        DiskSpace.Use.REPLICATION,
        "log server " + environment.getConfig().nodeId(),
        block.address().length());
    return callMainLoop(callerLoop, () -> pendingBlocks.receiveBlock(block));
  }

  CompletableFuture<Message.Done> storeRows(EventLoop callerLoop, CopyBlocks request) {
    return callMainLoop(
        callerLoop,
        () ->
            state
                .storeRows(
                    new PartitionId(request.tableId(), request.partition()), request.fromOffset())
                .thenApply(_ -> Message.DONE));
  }

  private List<Address> updatePeers() {
    List<Address> peers =
        requireNonNull(group).getMembers().stream()
            .filter(member -> !member.equals(ownAddress))
            .toList();
    replicator.setPeers(peers);
    return peers;
  }

  /** Returns progress that includes every statement whose rows went to the previous members. */
  CompletableFuture<LogProgress> setMembership(EventLoop callerLoop, SetMembership request) {
    return callLeader(
        callerLoop,
        current ->
            requireNonNull(group)
                .setMembership(leaderTerm, request.address(), request.isMember())
                .thenRun(this::updatePeers)
                .thenCompose(_ -> current.getRecoveryTarget()));
  }

  CompletableFuture<Message.Done> requestLeadership(
      EventLoop callerLoop, RequestLeadership request) {
    return callMainLoop(
        callerLoop,
        () -> {
          requireNonNull(group).requestLeadership(request.leaders(), request.isForced());
          return CompletableFuture.completedFuture(Message.DONE);
        });
  }

  CompletableFuture<GroupMembers> describeMembers(EventLoop callerLoop) {
    return callMainLoop(
        callerLoop,
        () ->
            CompletableFuture.completedFuture(
                new GroupMembers(requireNonNull(group).getMembers(), state.getEntryCount())));
  }

  CompletableFuture<PartitionCopied> copyPartition(EventLoop callerLoop, CopyPartition request) {
    return callMainLoop(callerLoop, () -> copier.copyPartition(request));
  }

  private <T> CompletableFuture<T> callMainLoop(
      EventLoop callerLoop, Supplier<CompletableFuture<T>> action) {
    // Each future is used on one loop only: a stage added to a completed future runs on the adding
    // thread.
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(
        () ->
            loop.observe(
                CompletableFuture.completedFuture(action).thenCompose(_ -> action.get()),
                value -> callerLoop.execute(() -> result.complete(value)),
                failure -> callerLoop.execute(() -> result.completeExceptionally(failure))));
    return result;
  }

  @Override
  public void applyEntry(long index, byte[] bytes) {
    LogCommand.LogEntry entry =
        DiskFormat.LOG.decodeRecord(LogCommand.LogEntry.class, bytes, "an entry of the log");
    long entryMillis = loop.getMonotonicMillis();
    var sources =
        new BlockResolver.Sources(loop, state, pendingBlocks, stores, isSingle ? null : recovery);
    for (LogCommand command : entry.commands()) {
      if (command instanceof LogCommand.CommitStatement commit && !commit.blocks().isEmpty()) {
        var _ =
            steps.addStep(
                () ->
                    new BlockResolver(sources, commit, entryMillis)
                        .findRows()
                        .thenAccept(
                            rows -> state.commitStatement(commit, rows, entry.timeMicros())));
      } else {
        if (command instanceof LogCommand.AdoptGeneration(PartitionBounds bounds)) {
          var _ = steps.addStep(() -> recoverAdoptedRows(bounds));
        }
        steps.addAction(() -> state.applyCommand(command, entry.timeMicros()));
      }
    }
    long entryBytes = bytes.length + COMMAND_OVERHEAD_BYTES * entry.commands().size();
    backlogBytes += entryBytes;
    steps.addAction(() -> finishEntry(entryBytes));
  }

  private CompletableFuture<Message.Done> recoverAdoptedRows(PartitionBounds bounds) {
    return state.lacksAdoptedRows(bounds)
        ? recovery.recoverStore(bounds).thenApply(_ -> Message.DONE)
        : CompletableFuture.completedFuture(Message.DONE);
  }

  @Override
  public boolean isBacklogFull() {
    // A replay is not paced by the leader, and would otherwise outrun the disk.
    return backlogBytes > MAX_BACKLOG_BYTES
        || (leader == null
            && !lease.wasGranted()
            && state.getUnwrittenBytes() > limits.cacheBytes() / 2);
  }

  private void finishEntry(long entryBytes) {
    backlogBytes -= entryBytes;
    state.finishEntry();
    outcomeMemory.setReservedBytes(state.getProducers().getOutcomeBytes());
    lease.handleEntryApplied();
  }

  @Override
  public CompletableFuture<byte[]> takeSnapshot() {
    // Later entries wait for the capture of the state, but not for the syncs.
    return steps
        .addStep(() -> CompletableFuture.completedFuture(state.takeSnapshot()))
        .thenCompose(snapshot -> snapshot);
  }

  @Override
  public CompletableFuture<?> restoreSnapshot(long index, byte[] snapshot) {
    return steps.addStep(
        () -> state.restoreSnapshot(snapshot, recovery).thenApply(_ -> Message.DONE));
  }

  @Override
  public void handleLeadership(long term) {
    // A member can be elected with all entries but without their rows, which another member has.
    EventLoop.Timer transfer =
        loop.schedule(
            MAX_LEADER_CATCH_UP_MILLIS,
            () -> {
              var _ = requireNonNull(group).transferLeadership(term, ConsensusGroup.ANY_MEMBER);
            });
    steps.addAction(
        () -> {
          transfer.cancel();
          acceptLeadership(term);
        });
  }

  private void acceptLeadership(long term) {
    if (isSingle) {
      // The empty entry makes every copy from before this start an older one.
      byte[] emptyEntry =
          DiskFormat.LOG.encodeRecord(
              LogCommand.LogEntry.class,
              new LogCommand.LogEntry(loop.getWallMicros(), List.of()),
              16);
      loop.observe(
          witness
              .requestAdmission(state.getEntryCount())
              .thenCompose(_ -> requireNonNull(group).appendEntry(term, emptyEntry))
              .thenCompose(_ -> witness.requestAdmission(state.getEntryCount())),
          _ -> startLeading(term),
          environment::halt);
    } else {
      startLeading(term);
      scheduleRegistrationCheck(term);
    }
  }

  /**
   * A leader that has not registered refuses every client, so it transfers its leadership. It may
   * still be elected, because it can be the only running member with the latest entries.
   */
  private void scheduleRegistrationCheck(long term) {
    if (assignment.isRegistered()) {
      return;
    }
    loop.schedule(
        REGISTRATION_CHECK_MILLIS,
        () -> {
          if (leaderTerm == term && !assignment.isRegistered()) {
            var _ = requireNonNull(group).transferLeadership(term, ConsensusGroup.ANY_MEMBER);
            scheduleRegistrationCheck(term);
          }
        });
  }

  private void startLeading(long term) {
    stopLeading();
    updatePeers();
    leaderTerm = term;
    leader =
        new LogLeader(
            loop,
            requireNonNull(group),
            term,
            state,
            coordinator,
            replicator,
            diskSpace,
            indexes,
            limits);
    if (isSingle) {
      lease.grantPermanently();
    }
  }

  @Override
  public void handleStepDown() {
    steps.addAction(this::stopLeading);
  }

  private void stopLeading() {
    if (leader != null) {
      leader.stopLeading();
      leader = null;
      leaderTerm = 0;
    }
  }

  private LogLeader getLeader() {
    if (leader == null) {
      throw new TermflowException(
          SqlState.CANNOT_CONNECT_NOW,
          "log server " + environment.getConfig().nodeId() + " is not the leader");
    }
    return leader;
  }

  private CompletableFuture<LogProgress> askProgress(Connection connection) {
    return connection
        .call(
            hasRecoveryTarget ? new GetLogProgress() : new GetRecoveryTarget(),
            PROGRESS_TIMEOUT_MILLIS)
        .thenApply(
            progress -> {
              if (progress.historyId() != getHistory().getHistoryId()) {
                throw new TermflowException(
                    SqlState.CANNOT_CONNECT_NOW, "the log leader has another history id");
              }
              return progress;
            })
        .whenComplete(
            (_, failure) -> {
              hasRecoveryTarget |= failure == null;
              if (failure != null
                  && TermflowException.from(failure).getSqlState() == SqlState.CONNECTION_FAILURE) {
                connection.close();
              }
            });
  }

  /** A single server has no other copy, so rows that are missing from its segments stop it. */
  private CompletableFuture<?> verifyStore(PartitionBounds bounds) {
    return stores.submitChange(
        () -> {
          SegmentStore store = stores.getStore(bounds.id(), bounds.generation());
          store.openFiles(bounds.endOffset());
          store.raiseFloor(bounds.floorOffset());
        });
  }
}
