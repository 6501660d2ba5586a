package io.termflow.consensus;

import static java.util.Objects.requireNonNull;

import io.termflow.core.Checks;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.ConsensusGroup.StateMachine;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member: its Ratis server, its leadership as the event loop sees it, and its lease. */
final class RatisGroup implements ConsensusGroup, RatisStateMachine.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(RatisGroup.class);

  /** Replaces the lease renewal interval while an election is imminent or in progress. */
  private static final long ELECTION_POLL_MILLIS = 10;

  private static final long FOLLOWER_POLL_MILLIS = 60;

  /** For how long a transfer delays appends, while the successor receives the earlier ones. */
  private static final long TRANSFER_TIMEOUT_MILLIS = 150;

  /** Keeps a connection between followers open, so that an election needs no TLS handshake. */
  private static final long KEEP_ALIVE_MILLIS = 20_000;

  private static final long MARKER_RENEWAL_MILLIS = 1000;

  /**
   * Log followers serve reads, so they are sent the commit index unless another entry carries it
   * this soon.
   */
  private static final long COMMIT_NOTICE_DELAY_MILLIS = 8;

  private final NodeEnvironment environment;
  private final EventLoop loop;
  private final GroupLayout layout;
  private final StateMachine target;
  private final long snapshotIntervalBytes;
  private final long startMillis;
  private final StorageMarker marker;
  private final RaftLogFiles logFiles;
  private final MemberTracker members;
  private final Set<Integer> monitoredIndexes = ConcurrentHashMap.newKeySet();
  private final VoteGuard guard;
  private final LeaderDiskMonitor diskMonitor;
  private final LeaderLinkMonitor linkMonitor;
  private final Consumer<Throwable> failureHandler;
  private final LeaderLease lease;
  private final Candidacy candidacy;
  private final Set<Thread> monitorThreads = ConcurrentHashMap.newKeySet();
  private final Set<Integer> possibleSuccessors = ConcurrentHashMap.newKeySet();
  private final CandidateSelector selector;
  private final PeerTransport transport;
  private final RatisStateMachine stateMachine;
  private final ExecutorService submitter =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("raft-submit").factory());
  private volatile RaftServer.@Nullable Division division;
  private volatile @Nullable GroupSeed seed;
  private volatile boolean isStarted;
  private volatile boolean hasStoppedDuringRemoval;
  private volatile boolean isClosed;
  private volatile long openingMillis;
  private volatile boolean hasWaitingReads;

  /** Unlike {@link VoteGuard#isRecovered}, true only once the storage marker is written. */
  private volatile boolean hasRecovered;

  // Confined to the submitter.
  private final ClientId clientId = ClientId.randomId();
  private long nextCallId;
  private long submissionTerm;
  private long refusedTerm;

  // Confined to the loop.
  private final Queue<CompletableFuture<Boolean>> pendingAppends = new ArrayDeque<>();
  private final Queue<CompletableFuture<Boolean>> waitingReads = new ArrayDeque<>();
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
    guard =
        new VoteGuard(
            layout.selfIndex(),
            members::getLatestMembers,
            marker.verifyStorage(),
            loop::getMonotonicMillis);
    lease = new LeaderLease();
    selector =
        new CandidateSelector(layout.selfIndex(), () -> members.getLoggedMembers().getMajority());
    this.failureHandler = failureHandler;
    linkMonitor = new LeaderLinkMonitor(() -> members.getLoggedMembers().getMemberCount() - 1);
    diskMonitor = new LeaderDiskMonitor(loop::getMonotonicMillis);
    candidacy = new Candidacy(loop::getMonotonicMillis);
    transport =
        new PeerTransport(
            layout,
            members,
            logFiles,
            marker,
            guard,
            candidacy,
            this::unparkMonitors,
            this::handleReport);
    transport.setSeeding(seed != null);
    stateMachine =
        new RatisStateMachine(loop, target, this, logFiles, snapshotIntervalBytes, appliedEntry);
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
                    environment.getConfig().role() == Role.LOG))
            .setParameters(transport.createParameters())
            .build();
    RaftServer.Division member = server.getDivision(group.getGroupId());
    division = member;
    server.start();
    openingMillis = loop.getMonotonicMillis() - startMillis;
    members.setDivision(member);
    guard.startRecovery();
    hasRecovered = guard.isRecovered();
    isStarted = true;
    transport.startServing(member);
    startMonitors();
  }

  /** Starts a thread for each new peer, and with the first peer one for the storage marker. */
  private void startMonitors() {
    MemberSet current = getMemberSet();
    if (!isStarted
        || isClosed
        || (current.getMemberCount() == 1 && current.hasMember(layout.selfIndex()))) {
      return;
    }
    RaftServer.Division member = requireNonNull(division);
    current
        .getAddresses()
        .forEach(
            (index, address) -> {
              if (!monitoredIndexes.add(index)) {
                return;
              }
              if (index == layout.selfIndex()) {
                Thread.ofPlatform().daemon().name("raft-marker").start(() -> renewMarker(member));
              } else {
                transport.addPeer(index, address);
                Thread.ofPlatform()
                    .daemon()
                    .name("raft-probe-" + index)
                    .start(() -> monitorPeer(index, member.getInfo()));
              }
            });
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
    startMonitors();
  }

  /** Replaces the storage marker after changes to the term or the log, until this member closes. */
  private void renewMarker(RaftServer.Division member) {
    LogPosition markedPosition = null;
    try {
      while (!isClosed) {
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

  synchronized void close() {
    isClosed = true;
    stateMachine.detachFromLoop();
    submitter.shutdown();
    marker.close();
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

  private void unparkMonitors() {
    monitorThreads.forEach(LockSupport::unpark);
  }

  /** Ends this member's lease before any follower can learn of the resignation. */
  private void resignLeadership(long term, int successorIndex) {
    guard.recordResignation(new Resignation(term, successorIndex));
    loop.execute(this::handleRoleChange);
    unparkMonitors();
  }

  private void resignAsSlow(long term) {
    candidacy.startBackoff();
    resignLeadership(term, -1);
  }

  @Override
  public CompletableFuture<Boolean> transferLeadership(long term, Address successor) {
    return getMemberSet().getAddresses().entrySet().stream()
        .filter(entry -> entry.getValue().equals(successor))
        .findFirst()
        .map(entry -> transferLeadership(term, entry.getKey()))
        .orElse(CompletableFuture.completedFuture(false));
  }

  @Override
  public CompletableFuture<Boolean> transferLeadership(long term, int memberIndex) {
    try {
      return CompletableFuture.supplyAsync(() -> tryTransfer(term, memberIndex), submitter)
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
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(ELECTION_POLL_MILLIS));
      }
    }
  }

  /** Runs on the submitter, and so holds back later appends. */
  private boolean tryTransfer(long term, int memberIndex) {
    long deadlineMillis = loop.getMonotonicMillis() + TRANSFER_TIMEOUT_MILLIS;
    while (isLeading(term) && loop.getMonotonicMillis() < deadlineMillis) {
      List<Integer> indexes =
          possibleSuccessors.stream()
              .filter(index -> memberIndex == ANY_MEMBER || index == memberIndex)
              .toList();
      if (indexes.isEmpty()) {
        break;
      }
      long lastIndex = requireNonNull(division).getRaftLog().getNextIndex() - 1;
      for (int index : indexes) {
        if (transport.getMatchIndex(index) >= lastIndex) {
          LOGGER.info(
              "Raft member {} transfers its leadership of term {} to member {}",
              layout.selfIndex(),
              term,
              index);
          resignLeadership(term, index);
          return true;
        }
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
    return false;
  }

  private void resignIfDiskLags(long term) {
    long followerIndex = transport.getFollowerQuorumIndex(members.getLoggedMembers().getMajority());
    if (diskMonitor.addSample(
        term, followerIndex, requireNonNull(division).getRaftLog().getFlushIndex())) {
      LOGGER.warn(
          "Raft member {} resigns in term {}: its disk is more than {} ms behind those of its followers",
          layout.selfIndex(),
          term,
          LeaderDiskMonitor.MAX_LAG_MILLIS);
      resignAsSlow(term);
    }
  }

  private void monitorPeer(int peerIndex, DivisionInfo info) {
    monitorThreads.add(Thread.currentThread());
    long renewalDueMillis = Long.MAX_VALUE;
    long keepAliveDueMillis = Long.MIN_VALUE;
    try {
      while (!isClosed && getMemberSet().hasMember(peerIndex)) {
        startMonitors();
        long term = info.getCurrentTerm();
        if (isLeading(term)) {
          guard.admitLeader(term);
          resignIfDiskLags(term);
        }
        if (!guard.needsPeerStatus() && isLeading(term)) {
          renewalDueMillis = Math.min(renewalDueMillis, loop.getMonotonicMillis());
          if (renewLease(peerIndex, term, renewalDueMillis)) {
            renewalDueMillis = loop.getMonotonicMillis() + LeaderLease.RENEWAL_INTERVAL_MILLIS;
          }
        } else {
          renewalDueMillis = Long.MAX_VALUE;
          // Ratis still reports a resigned member as the leader, and its probes announce the
          // resignation.
          if (guard.needsPeerStatus() || info.isLeader()) {
            requestStatus(peerIndex);
          } else if (transport.isLeaderSilent(info)) {
            requestStatus(peerIndex);
            standForElectionIfSelected();
          } else if (loop.getMonotonicMillis() >= keepAliveDueMillis) {
            keepAliveDueMillis = loop.getMonotonicMillis() + KEEP_ALIVE_MILLIS;
            Thread.startVirtualThread(() -> requestStatus(peerIndex));
          }
        }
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
        long overdueMillis = guard.getSilenceMillis() - VoteGuard.VOTE_DELAY_MILLIS;
        LockSupport.parkNanos(
            TimeUnit.MILLISECONDS.toNanos(
                info.isLeader()
                    ? LeaderLease.RENEWAL_INTERVAL_MILLIS
                    : overdueMillis > VoteGuard.VOTE_DELAY_MILLIS
                        ? FOLLOWER_POLL_MILLIS
                        : Math.clamp(-overdueMillis, ELECTION_POLL_MILLIS, FOLLOWER_POLL_MILLIS)));
      }
    } catch (IOException | RuntimeException failure) {
      handleFailure(failure);
      return;
    }
    possibleSuccessors.remove(peerIndex);
    linkMonitor.removeFollower(peerIndex);
    monitorThreads.remove(Thread.currentThread());
    monitoredIndexes.remove(peerIndex);
  }

  /**
   * Uses Ratis's leadership transfer in the name of the silent leader, which requires an entry of
   * that leader's term.
   */
  private synchronized void standForElectionIfSelected() {
    RaftServer.Division member = requireNonNull(division);
    RaftPeerId leaderId = member.getInfo().getLeaderId();
    try {
      MemberStatus own = transport.describeMember(member);
      if (isClosed
          || leaderId == null
          || leaderId.equals(member.getId())
          || !members.getLoggedMembers().hasMember(layout.selfIndex())
          || own.lastEntry().term() != own.term()
          || !selector.isSelected(
              own, guard.getSuccessorIndex(own.term()), loop.getMonotonicMillis())) {
        return;
      }
      guard.ignoreLeader(own.term());
      LOGGER.info(
          "Raft member {} stands for election: the leader of term {} has been silent for {} ms",
          layout.selfIndex(),
          own.term(),
          guard.getSilenceMillis());
      member
          .getRaftServer()
          .startLeaderElection(
              StartLeaderElectionRequestProto.newBuilder()
                  .setServerRequest(
                      RaftRpcRequestProto.newBuilder()
                          .setRequestorId(leaderId.toByteString())
                          .setReplyId(member.getId().toByteString())
                          .setRaftGroupId(
                              ProtoUtils.toRaftGroupIdProtoBuilder(
                                  member.getMemberId().getGroupId())))
                  .setLeaderLastEntry(
                      TermIndexProto.newBuilder()
                          .setTerm(own.term())
                          .setIndex(own.lastEntry().index()))
                  .build());
    } catch (IOException failure) {
      LOGGER.debug("cannot start an election", failure);
    }
  }

  private void requestStatus(int peerIndex) {
    long requestMillis = loop.getMonotonicMillis();
    try {
      MemberStatus status = transport.probePeer(peerIndex, 0);
      members.addReport(requireNonNull(status.members()));
      guard.addPeerStatus(peerIndex, status);
      selector.addPeerStatus(peerIndex, status, requestMillis);
    } catch (IOException failure) {
      LOGGER.debug("cannot probe member {}", peerIndex, failure);
    }
  }

  /** Returns whether the peer granted the lease. */
  private boolean renewLease(int peerIndex, long term, long dueMillis) {
    long requestMillis = loop.getMonotonicMillis();
    MemberStatus status;
    try {
      status = transport.probePeer(peerIndex, term);
    } catch (IOException failure) {
      LOGGER.debug("cannot renew the lease with member {}", peerIndex, failure);
      possibleSuccessors.remove(peerIndex);
      return false;
    }
    if (status.canTakeOver()) {
      possibleSuccessors.add(peerIndex);
    } else {
      possibleSuccessors.remove(peerIndex);
    }
    if (!status.isLeaseGranted()) {
      return false;
    }
    lease.addGrant(peerIndex, term, requestMillis);
    // With fewer than three members, the followers cannot do without the leader.
    if (linkMonitor.addRenewal(term, peerIndex, dueMillis, loop.getMonotonicMillis())
        && members.getLoggedMembers().current().size() > 2) {
      LOGGER.warn(
          "Raft member {} resigns in term {}: its requests to all followers were recently delayed by {} ms in all",
          layout.selfIndex(),
          term,
          LeaderLinkMonitor.MAX_DELAY_MILLIS);
      resignAsSlow(term);
    }
    if (hasWaitingReads) {
      loop.execute(this::completeWaitingReads);
    }
    return true;
  }

  private boolean isLeading(long term) {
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
    if (hasLease()) {
      result.complete(true);
    } else {
      waitingReads.add(result);
      hasWaitingReads = true;
    }
    return result;
  }

  @Override
  public List<Address> getMembers() {
    return List.copyOf(getMemberSet().getAddresses().values());
  }

  private MemberSet getMemberSet() {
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
    return isClosed || !hasRecovered;
  }

  private boolean hasLease() {
    return lease.isValid(leaderTerm, members.getLoggedMembers(), loop.getMonotonicMillis())
        && isLeading(leaderTerm);
  }

  private void completeWaitingReads() {
    while (!waitingReads.isEmpty() && hasLease()) {
      waitingReads.remove().complete(true);
    }
    hasWaitingReads = !waitingReads.isEmpty();
  }

  @Override
  public void handleEntryCommitted() {
    RaftServer.Division member = division;
    try {
      if (member != null && member.getInfo().isLeader() && !monitoredIndexes.isEmpty()) {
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
  public void handleLeaderReady(long term) {
    if (seed != null) {
      seed = null;
      transport.setSeeding(false);
      loop.observe(
          loop.runBlocking(
              Executors.callable(() -> GroupSeed.deleteSeed(environment.getDisk()), true)),
          _ -> {},
          this::handleFailure);
    }
    startMonitors();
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
    for (Queue<CompletableFuture<Boolean>> futures : List.of(pendingAppends, waitingReads)) {
      while (!futures.isEmpty()) {
        futures.remove().completeExceptionally(error);
      }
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
