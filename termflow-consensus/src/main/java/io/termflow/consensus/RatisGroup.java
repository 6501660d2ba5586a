package io.termflow.consensus;

import static java.util.Objects.requireNonNull;

import io.termflow.core.Checks;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.FeatureVersion;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.EntryPosition;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.ConsensusGroup.StateMachine;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.HistoryIdentity;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.protocol.runtime.OperatorRequest;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member: its Ratis server, its leadership as the event loop sees it, and its lease. */
final class RatisGroup
    implements ConsensusGroup, HistoryIdentity, RatisStateMachine.Listener, PeerMonitors.Owner {
  private static final Logger LOGGER = LoggerFactory.getLogger(RatisGroup.class);

  private static final long MARKER_RENEWAL_MILLIS = 1000;
  private static final long WAIT_WARNING_INTERVAL_MILLIS = 30_000;

  /**
   * Log followers serve reads, so they are sent the commit index unless another entry carries it
   * this soon.
   */
  private static final long COMMIT_NOTICE_DELAY_MILLIS = 8;

  private record WaitingRead(long round, CompletableFuture<Boolean> result) {}

  private record AwaitedEntry(long index, CompletableFuture<Boolean> result) {}

  private final NodeEnvironment environment;
  private final EventLoop loop;
  private final GroupLayout layout;
  private final StateMachine target;
  private final long snapshotIntervalBytes;
  private final long startMillis;
  private final StorageMarker marker;
  private final RaftLogFiles logFiles;
  private final ReplicationStore store;
  private final GroupHistory history;
  private final ReplicationPublisher publisher;
  private final MemberTracker members;
  private final VoteGuard guard;
  private final Consumer<Throwable> failureHandler;
  private final PeerMonitors monitors;
  private final PeerTransport transport;
  private final RatisStateMachine stateMachine;
  private final ExecutorService submitter =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("raft-submit").factory());
  private volatile RaftServer.@Nullable Division division;
  private volatile @Nullable GroupSeed seed;
  private volatile boolean hasStoppedDuringRemoval;
  private volatile boolean isClosed;
  private volatile long openingMillis;
  private volatile boolean hasWaitingReads;
  private volatile @Nullable AwaitedEntry awaitedEntry;

  /** Unlike {@link VoteGuard#isRecovered}, true only once the storage marker is written. */
  private volatile boolean hasRecovered;

  /** The version of the {@link ReplicationRecord} on the disk at the start. */
  private final LogPosition initialVersion;

  private volatile boolean hasBeenHolder;

  // Confined to the submitter.
  private final ClientId clientId = ClientId.randomId();
  private long nextCallId;
  private long submissionTerm;
  private long refusedTerm;

  // Confined to the loop.
  private final Queue<CompletableFuture<Boolean>> pendingAppends = new ArrayDeque<>();
  private final Queue<WaitingRead> waitingReads = new ArrayDeque<>();
  private long leaderTerm;
  private EventLoop.Timer commitNotice = () -> {};

  RatisGroup(
      NodeEnvironment environment,
      EventLoop loop,
      GroupLayout layout,
      StateMachine target,
      long snapshotIntervalBytes,
      LogPosition appliedEntry,
      Consumer<Throwable> failureHandler)
      throws IOException {
    this.environment = environment;
    this.loop = loop;
    this.layout = layout;
    this.target = target;
    startMillis = loop.getMonotonicMillis();
    this.snapshotIntervalBytes = snapshotIntervalBytes;
    marker =
        new StorageMarker(environment.getDisk(), environment.getConfig().dataDirectory(), layout);
    seed =
        GroupSeed.isStored(environment.getDisk())
            ? GroupSeed.readSeed(environment.getDisk())
            : null;
    logFiles = new RaftLogFiles(marker.getGroupDirectory());
    members = new MemberTracker(environment.getDisk(), layout);
    store =
        new ReplicationStore(
            environment.getDisk(),
            environment.getConfig(),
            marker.getGroupDirectory(),
            this::handleFailure);
    history = new GroupHistory(environment, marker.getGroupDirectory(), store, target, seed);
    initialVersion = store.getState().replication().version();
    OperatorRequest.ACCEPT_LOSS.discardRequest(environment.getDisk());
    guard =
        new VoteGuard(
            layout.selfIndex(),
            members::getLatestMembers,
            marker.verifyStorage(),
            store.getState(),
            target::getWitnessedPosition,
            target::hasIndependentWitness,
            this::isRestartHarmless,
            target::canStartEmpty,
            environment.getConfig().role() == Role.LOG,
            loop::getMonotonicMillis);
    this.failureHandler = failureHandler;
    var candidacy = new Candidacy(loop::getMonotonicMillis);
    transport =
        new PeerTransport(
            layout,
            environment.getConfig().hostId(),
            environment.getClusterIdentity(),
            members,
            logFiles,
            marker,
            store,
            history,
            guard,
            candidacy,
            this::unparkMonitors,
            this::handleReport,
            this::handleFollowerProgress);
    monitors = new PeerMonitors(this, loop, layout, members, guard, candidacy, transport);
    publisher = new ReplicationPublisher(layout.selfIndex(), members, store, guard, transport);
    stateMachine =
        new RatisStateMachine(
            loop,
            target,
            this,
            logFiles,
            snapshotIntervalBytes,
            environment.getMemoryBytes(),
            appliedEntry);
  }

  void start() {
    submitter.execute(
        () -> {
          try {
            startServer();
          } catch (IOException | RuntimeException failure) {
            handleFailure(failure);
          }
        });
  }

  private synchronized void startServer() throws IOException {
    if (isClosed) {
      return;
    }
    logFiles.recoverLog();
    RaftGroup group = layout.toRaftGroup();
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(GroupLayout.toPeerId(layout.selfIndex()))
            .setGroup(group)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStateMachine(stateMachine)
            .setProperties(
                RatisSettings.createProperties(
                    marker.getRaftDirectory(),
                    isConfiguredAsSingle(),
                    snapshotIntervalBytes,
                    environment.getMemoryBytes(),
                    environment.getConfig().role() == Role.LOG))
            .setParameters(transport.createParameters())
            .build();
    RaftServer.Division member = server.getDivision(group.getGroupId());
    division = member;
    server.start();
    openingMillis = loop.getMonotonicMillis() - startMillis;
    members.setDivision(member);
    history.inspectLog(member);
    guard.refuseVotes(member.getInfo().getCurrentTerm());
    guard.startRecovery();
    hasRecovered = guard.isRecovered();
    transport.startServing(member);
    monitors.start(member);
  }

  /**
   * Returns whether a {@code holder} that has restarted may confirm this member's disk. One on the
   * same host may, because the rollback of that machine would be one of a whole majority.
   */
  private boolean isRestartHarmless(MemberStatus holder) {
    return !FeatureVersion.isActive(2)
        || HistoryIdentity.Witness.fromStateMachine(target).hasSurvivingWitness()
        || environment.getConfig().hostId().equals(holder.hostId());
  }

  private void handleReport() {
    // A joint configuration may be an entry that this member sent, but never synced.
    MemberSet latest = members.getLatestMembers();
    if (isConfiguredAsSingle()
        && latest.getMemberCount() > 1
        && latest.previous().isEmpty()
        && members.getLoggedMembers().getMemberCount() == 1) {
      handleFailure(
          new TermflowException(
              SqlState.CONFIG_FILE_ERROR,
              "node "
                  + environment.getConfig().nodeId()
                  + " has the settings of a single member, but its group now is "
                  + latest.getAddresses().values()
                  + "; start it with an empty directory and --join"));
    }
    monitors.startMonitors();
  }

  /** Replaces the storage marker after changes to the term or the log, until this member closes. */
  @Override
  public void renewMarker(RaftServer.Division member) {
    LogPosition markedPosition = null;
    long nextWarningMillis = Long.MIN_VALUE;
    try {
      while (!isClosed) {
        if (guard.canAcceptLoss() && OperatorRequest.ACCEPT_LOSS.tryAccept(environment.getDisk())) {
          LOGGER.warn(
              "node {} no longer waits for the missing members of its Raft group, by request of an operator",
              environment.getConfig().nodeId());
          guard.acceptLoss();
        }
        // The peers' monitors check this sooner, but the last peer may have been removed.
        checkRecovery();
        if (loop.getMonotonicMillis() >= nextWarningMillis && warnIfWaiting(member)) {
          nextWarningMillis = loop.getMonotonicMillis() + WAIT_WARNING_INTERVAL_MILLIS;
        }
        LogPosition position = LogPosition.getSyncedPosition(member);
        if (hasRecovered && !position.equals(markedPosition)) {
          members.storeMembers(members.getLoggedMembers());
          marker.markRecovered();
          markedPosition = position;
        }
        Thread.sleep(MARKER_RENEWAL_MILLIS);
      }
    } catch (IOException | InterruptedException | RuntimeException failure) {
      handleFailure(failure);
    }
  }

  /** Publishes replication records while this member leads, until it closes. */
  @Override
  public void publishRecords(RaftServer.Division member) {
    try {
      store.openCommitFile();
      while (!isClosed) {
        long term = member.getInfo().getCurrentTerm();
        if (isLeading(term)) {
          publisher.publishRecord(member, term);
        }
        Thread.sleep(ReplicationPublisher.INTERVAL_MILLIS);
      }
    } catch (InterruptedException | RuntimeException failure) {
      // Ratis closes the log of a removed member before it reports the shutdown.
      if (member.getInfo().isAlive()) {
        handleFailure(failure);
      }
    }
  }

  private boolean warnIfWaiting(RaftServer.Division member) {
    String reason =
        member.getInfo().isLeader() || !guard.isWaiting()
            ? null
            : guard.describeWait(LogPosition.getLastEntry(member));
    if (reason != null) {
      LOGGER.warn(
          "node {} waits for its Raft group: {}{}",
          environment.getConfig().nodeId(),
          reason,
          guard.canAcceptLoss()
              ? "; if the missing members are lost, run "
                  + OperatorRequest.ACCEPT_LOSS.formatCommand(environment.getConfig())
              : "");
    }
    return reason != null;
  }

  synchronized void close() {
    isClosed = true;
    stateMachine.detachFromLoop();
    monitors.stop();
    submitter.shutdown();
    marker.close();
    store.close();
    RaftServer.Division member = division;
    try {
      transport.close();
      if (member != null) {
        member.getRaftServer().close();
      }
    } catch (IOException failure) {
      throw TermflowException.from(failure);
    }
  }

  /**
   * Closes this member while the node keeps running, and completes with the last entry in the
   * node's state machine once that has received all callbacks.
   */
  CompletableFuture<LogPosition> retire() {
    isClosed = true;
    loop.execute(this::handleRoleChange);
    close();
    return stateMachine.awaitCallbacks();
  }

  @Override
  public CompletableFuture<Boolean> transferLeadership(long term, Address successor) {
    return submitTransfer(term, successor, false);
  }

  @Override
  public CompletableFuture<Boolean> transferLeadership(long term, int memberIndex) {
    return submitTransfer(term, memberIndex, false);
  }

  @Override
  public CompletableFuture<Boolean> forceLeadershipTransfer(long term, Address successor) {
    return submitTransfer(term, successor, true);
  }

  @Override
  public void requestLeadership(List<Address> leaders, boolean isForced) {
    RaftServer.Division member = division;
    if (member == null) {
      return;
    }
    long term = member.getInfo().getCurrentTerm();
    RaftPeerId leaderId = member.getInfo().getLeaderId();
    if (leaderId != null
        && getMemberSet().getAddresses().get(GroupLayout.parseMemberIndex(leaderId))
            instanceof Address leader
        && leaders.contains(leader)) {
      transport.requestLeadership(term, isForced);
    }
  }

  @Override
  public void handleLeadershipRequest(long term, int memberIndex) {
    var _ = submitTransfer(term, memberIndex, true);
  }

  private CompletableFuture<Boolean> submitTransfer(
      long term, Address successor, boolean isForced) {
    return getMemberSet().getAddresses().entrySet().stream()
        .filter(entry -> entry.getValue().equals(successor))
        .findFirst()
        .map(entry -> submitTransfer(term, entry.getKey(), isForced))
        .orElse(CompletableFuture.completedFuture(false));
  }

  private CompletableFuture<Boolean> submitTransfer(long term, int memberIndex, boolean isForced) {
    try {
      return CompletableFuture.supplyAsync(
              () -> monitors.tryTransfer(term, memberIndex, isForced), submitter)
          .thenApplyAsync(hasResigned -> hasResigned, loop);
    } catch (RejectedExecutionException closed) {
      return CompletableFuture.completedFuture(false);
    }
  }

  /**
   * Transfers any leadership, and waits until a successor has asked for votes or the followers'
   * timeout ends.
   */
  void yieldLeadership() {
    RaftServer.Division member = division;
    long term = member == null ? 0 : member.getInfo().getCurrentTerm();
    if (member != null
        && transferLeadership(term, ANY_MEMBER)
            .completeOnTimeout(false, VoteGuard.VOTE_DELAY_MILLIS, TimeUnit.MILLISECONDS)
            .join()) {
      long deadlineMillis = loop.getMonotonicMillis() + VoteGuard.VOTE_DELAY_MILLIS;
      while (member.getInfo().getCurrentTerm() == term
          && loop.getMonotonicMillis() < deadlineMillis) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(PeerMonitors.ELECTION_POLL_MILLIS));
      }
    }
  }

  private void unparkMonitors() {
    monitors.unparkMonitors();
  }

  @Override
  public void checkRecovery() throws IOException {
    if (guard.finishRecovery(stateMachine.getAppliedEntry()) && !isClosed) {
      marker.markRecovered();
      LOGGER.info(
          "Raft member {} has recovered at {} after {} ms, of which {} ms opened its log",
          layout.selfIndex(),
          stateMachine.getAppliedEntry(),
          loop.getMonotonicMillis() - startMillis,
          openingMillis);
      hasRecovered = true;
    }
  }

  @Override
  public void handleLeaseGrant() {
    if (hasWaitingReads) {
      loop.execute(this::completeWaitingReads);
    }
  }

  @Override
  public boolean isClosed() {
    return isClosed;
  }

  @Override
  public boolean isLeading(long term) {
    RaftServer.Division member = division;
    return !isClosed
        && term > guard.getResignation().term()
        && member != null
        && member.getInfo().getCurrentTerm() == term
        && member.getInfo().isLeader()
        && member.getInfo().getCurrentTerm() == term;
  }

  @Override
  public CompletableFuture<?> appendEntry(long term, byte[] entry) {
    Checks.checkState(entry.length <= MAX_ENTRY_BYTES, "a Raft entry exceeds MAX_ENTRY_BYTES");
    if (term != leaderTerm) {
      return CompletableFuture.failedFuture(createNotLeaderError(term));
    }
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    try {
      submitter.execute(() -> submitEntry(term, entry));
      pendingAppends.add(result);
      commitNotice.cancel();
    } catch (RejectedExecutionException closed) {
      result.completeExceptionally(createNotLeaderError(term));
    }
    return result;
  }

  /** Ratis appends to its log, or refuses, before the call returns; that preserves the order. */
  private void submitEntry(long term, byte[] entry) {
    if (term <= refusedTerm) {
      return;
    }
    RaftServer.Division member = requireNonNull(division);
    submissionTerm = term;
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(member.getId())
            .setGroupId(member.getMemberId().getGroupId())
            .setCallId(nextCallId++)
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
            .build();
    try {
      RaftClientReply reply = member.getRaftServer().submitClientRequestAsync(request).getNow(null);
      if (reply != null && !reply.isSuccess()) {
        throw reply.getException();
      }
    } catch (IOException | RuntimeException failure) {
      refusedTerm = term;
      if (isLeading(term)) {
        handleFailure(failure);
      }
    }
  }

  @Override
  public CompletableFuture<?> confirmLeadership(long term) {
    if (term != leaderTerm) {
      return CompletableFuture.failedFuture(createNotLeaderError(term));
    }
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    // Set first, because the grant can arrive before the read is queued.
    hasWaitingReads = true;
    long round = monitors.getRounds().startRound(members.getLoggedMembers());
    if (isConfirmed(round)) {
      result.complete(true);
    } else {
      waitingReads.add(new WaitingRead(round, result));
    }
    return result;
  }

  @Override
  public EntryPosition getAppliedPosition() {
    LogPosition applied = stateMachine.getAppliedEntry();
    return new EntryPosition(applied.term(), applied.index());
  }

  @Override
  public CompletableFuture<?> awaitAllMembers(EntryPosition position) {
    var awaited = new AwaitedEntry(position.index(), new CompletableFuture<>());
    awaitedEntry = awaited;
    if (isOnAllMembers(awaited.index())) {
      awaited.result().complete(true);
    }
    return awaited.result();
  }

  private void handleFollowerProgress() {
    monitors.resignIfRenewalsAreOverdue();
    AwaitedEntry awaited = awaitedEntry;
    if (awaited != null && !awaited.result().isDone() && isOnAllMembers(awaited.index())) {
      loop.execute(() -> awaited.result().complete(true));
    }
  }

  /** A leader commits only entries that it has synced itself. */
  private boolean isOnAllMembers(long index) {
    return isLeading(stateMachine.getAppliedEntry().term())
        && members.getLoggedMembers().getAddresses().keySet().stream()
            .allMatch(peer -> peer == layout.selfIndex() || transport.getMatchIndex(peer) >= index);
  }

  @Override
  public List<Address> getMembers() {
    return List.copyOf(getMemberSet().getAddresses().values());
  }

  @Override
  public MemberSet getMemberSet() {
    return hasRecovered ? members.getLoggedMembers() : members.getLatestMembers();
  }

  @Override
  public CompletableFuture<?> setMembership(long term, Address address, boolean isMember) {
    if (term != leaderTerm) {
      return CompletableFuture.failedFuture(createNotLeaderError(term));
    }
    var change = MemberChange.create(members.getLoggedMembers(), address, isMember);
    if (!change.target().containsKey(layout.selfIndex())) {
      return transferLeadership(term, ANY_MEMBER)
          .thenRun(
              () -> {
                throw new TermflowException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "waiting until " + address + " has transferred its leadership");
              });
    }
    change.target().forEach(transport::addPeer);
    return loop.runBlocking(() -> change.submitChange(requireNonNull(division)))
        .thenCompose(committed -> committed)
        .handleAsync(
            (_, failure) -> {
              if (failure != null) {
                throw new TermflowException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "the change of member " + address + " is incomplete: " + failure.getMessage());
              }
              return loop.runBlocking(
                  Executors.callable(() -> members.storeMembers(members.getLoggedMembers()), true));
            },
            loop)
        .thenCompose(stored -> stored);
  }

  @Override
  public void handleShutdown() {
    if (members.getLoggedMembers().current().containsKey(layout.selfIndex())) {
      handleFailure(new IOException("the Raft server stopped; its error is logged above"));
    } else if (members.getLatestMembers().hasMember(layout.selfIndex())) {
      hasStoppedDuringRemoval = true;
    } else if (!isClosed) {
      LOGGER.info("Raft member {} was removed from its group", layout.selfIndex());
      isClosed = true;
      loop.execute(this::handleRoleChange);
    }
  }

  private boolean isConfiguredAsSingle() {
    return layout.members().getMemberCount() == 1 && layout.members().hasMember(layout.selfIndex());
  }

  /** Ratis stops a member as soon as its removal begins, when its vote may still be needed. */
  boolean needsRestart() {
    return hasStoppedDuringRemoval || needsGroupSettings();
  }

  /** With a single member's settings, Ratis never stands again after it has lost its majority. */
  private boolean needsGroupSettings() {
    RaftServer.Division member = division;
    return isConfiguredAsSingle()
        && !isClosed
        && member != null
        && members.getLoggedMembers().getMemberCount() > 1
        && member.getInfo().isFollower()
        && guard.getSilenceMillis() >= VoteGuard.RECOVERY_TIMEOUT_MILLIS;
  }

  @Override
  public boolean isRecovering() {
    if (hasRecovered && !hasBeenHolder) {
      // Before that, this member could not confirm a peer's disk after a failure of all members.
      ReplicationRecord saved = store.getState().replication();
      hasBeenHolder =
          members.getLoggedMembers().getMemberCount() == 1
              || (!saved.version().equals(initialVersion) && saved.isHolder(layout.selfIndex()));
    }
    return isClosed || !hasBeenHolder;
  }

  @Override
  public boolean isStorageCurrent() {
    return guard.isStorageCurrent();
  }

  @Override
  public long getHistoryId() {
    return history.getId();
  }

  @Override
  public boolean isHistoryFixed() {
    return history.isFixed();
  }

  private boolean isConfirmed(long round) {
    return monitors.getRounds().isConfirmed(leaderTerm, round, members.getLoggedMembers())
        && isLeading(leaderTerm);
  }

  private void completeWaitingReads() {
    while (!waitingReads.isEmpty() && isConfirmed(waitingReads.element().round())) {
      waitingReads.remove().result().complete(true);
    }
    hasWaitingReads = !waitingReads.isEmpty();
  }

  @Override
  public void handleEntryCommitted(LogPosition position) {
    monitors.getDiskMonitor().runCommitWrite(() -> recordCommit(position));
  }

  private void recordCommit(LogPosition position) {
    RaftServer.Division member = division;
    if (member != null && member.getInfo().getCurrentTerm() == position.term()) {
      store.recordCommit(position);
    }
    try {
      if (member != null && member.getInfo().isLeader() && monitors.hasHadPeers()) {
        marker.recordEntries(LogPosition.getSyncedPosition(member));
      }
    } catch (IOException failure) {
      handleFailure(failure);
    }
  }

  @Override
  public void handleEntryApplied(long term) {
    if (term == leaderTerm) {
      pendingAppends.remove().complete(true);
      // No grant follows the removal of the last peer.
      completeWaitingReads();
      if (environment.getConfig().role() == Role.LOG && pendingAppends.isEmpty()) {
        commitNotice = loop.schedule(COMMIT_NOTICE_DELAY_MILLIS, transport::triggerHeartbeats);
      }
    }
  }

  @Override
  public @Nullable GroupSeed getSeed() {
    return seed;
  }

  @Override
  public void handleLeaderReady(LogPosition position) {
    long term = position.term();
    publisher.recordEntry(position);
    if (seed != null) {
      seed = null;

      loop.observe(
          loop.runBlocking(
              Executors.callable(() -> GroupSeed.deleteSeed(environment.getDisk()), true)),
          _ -> {},
          this::handleFailure);
    }
    monitors.startMonitors();
    handleRoleChange();
    if (leaderTerm == 0 && isLeading(term)) {
      leaderTerm = term;
      LOGGER.info("Raft member {} leads term {}", layout.selfIndex(), term);
      target.handleLeadership(term);
    }
  }

  @Override
  public void handleRoleChange() {
    if (leaderTerm == 0 || isLeading(leaderTerm)) {
      return;
    }
    LOGGER.info("Raft member {} no longer leads term {}", layout.selfIndex(), leaderTerm);
    TermflowException error = createNotLeaderError(leaderTerm);
    leaderTerm = 0;
    while (!pendingAppends.isEmpty()) {
      pendingAppends.remove().completeExceptionally(error);
    }
    while (!waitingReads.isEmpty()) {
      waitingReads.remove().result().completeExceptionally(error);
    }
    target.handleStepDown();
  }

  @Override
  public boolean isSubmissionCurrent() {
    return isLeading(submissionTerm);
  }

  @Override
  public void handleFailure(Throwable failure) {
    if (!isClosed) {
      failureHandler.accept(failure);
    }
  }

  /** Not CANNOT_CONNECT_NOW, because an appended entry may still commit. */
  private TermflowException createNotLeaderError(long term) {
    return new TermflowException(
        SqlState.CONNECTION_FAILURE,
        "node " + environment.getConfig().nodeId() + " no longer leads Raft term " + term);
  }
}
