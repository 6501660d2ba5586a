package io.termflow.consensus;

import static java.util.Objects.requireNonNull;

import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.EventLoop;
import java.io.IOException;
import java.net.ConnectException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread per peer, which renews the lease, starts elections, and makes a slow leader resign. A
 * second one confirms the leadership for reads.
 */
final class PeerMonitors {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerMonitors.class);

  static final long RENEWAL_INTERVAL_MILLIS = 30;

  private static final long CONFIRMER_EXIT_CHECK_MILLIS = 1000;

  /** Replaces the lease renewal interval while an election is imminent or in progress. */
  static final long ELECTION_POLL_MILLIS = 10;

  private static final long FOLLOWER_POLL_MILLIS = 60;

  /** For how long a transfer delays appends, while the successor receives the earlier ones. */
  private static final long TRANSFER_TIMEOUT_MILLIS = 150;

  /** Keeps a connection between followers open, so that an election needs no TLS handshake. */
  private static final long KEEP_ALIVE_MILLIS = 20_000;

  /** The member. All but {@link #handleRoleChange} are called on the monitors' threads. */
  interface Owner {
    boolean isClosed();

    boolean isLeading(long term);

    MemberSet getMemberSet();

    void checkRecovery() throws IOException;

    void renewMarker(RaftServer.Division member);

    void publishRecords(RaftServer.Division member);

    void handleLeaseGrant();

    void handleLeadershipRequest(long term, int memberIndex);

    void handleRoleChange();

    void handleFailure(Throwable failure);
  }

  private final Owner owner;
  private final EventLoop loop;
  private final GroupLayout layout;
  private final MemberTracker members;
  private final VoteGuard guard;
  private final Candidacy candidacy;
  private final PeerTransport transport;
  private final Set<Integer> monitoredIndexes = ConcurrentHashMap.newKeySet();
  private final Set<Thread> monitorThreads = ConcurrentHashMap.newKeySet();

  /** By member index, the status of each follower that has answered its last lease renewal. */
  private final Map<Integer, MemberStatus> followerStatuses = new ConcurrentHashMap<>();

  private final LeaderDiskMonitor diskMonitor;
  private final LeaderLinkMonitor linkMonitor;
  private final ConfirmationRounds rounds = new ConfirmationRounds();
  private final CandidateSelector selector;
  private volatile RaftServer.@Nullable Division division;

  PeerMonitors(
      Owner owner,
      EventLoop loop,
      GroupLayout layout,
      MemberTracker members,
      VoteGuard guard,
      Candidacy candidacy,
      PeerTransport transport) {
    this.owner = owner;
    this.loop = loop;
    this.layout = layout;
    this.members = members;
    this.guard = guard;
    this.candidacy = candidacy;
    this.transport = transport;
    selector =
        new CandidateSelector(layout.selfIndex(), () -> members.getLoggedMembers().getMajority());
    linkMonitor = new LeaderLinkMonitor(() -> members.getLoggedMembers().getMemberCount() - 1);
    diskMonitor = new LeaderDiskMonitor(loop::getMonotonicMillis);
  }

  void start(RaftServer.Division started) {
    division = started;
    startMonitors();
  }

  /**
   * Call it once the owner is closed; it waits for the start of an election that is in progress.
   */
  synchronized void stop() {
    unparkMonitors();
  }

  boolean hasHadPeers() {
    return !monitoredIndexes.isEmpty();
  }

  LeaderDiskMonitor getDiskMonitor() {
    return diskMonitor;
  }

  ConfirmationRounds getRounds() {
    return rounds;
  }

  /**
   * Starts a thread for each new peer, and with the first peer those for the storage marker and the
   * replication record.
   */
  void startMonitors() {
    MemberSet current = owner.getMemberSet();
    if (division == null
        || owner.isClosed()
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
                Thread.ofPlatform()
                    .daemon()
                    .name("raft-marker")
                    .start(() -> owner.renewMarker(member));
                Thread.ofPlatform()
                    .daemon()
                    .name("raft-replication-record")
                    .start(() -> owner.publishRecords(member));
              } else {
                transport.addPeer(index, address);
                Thread monitor =
                    Thread.ofPlatform()
                        .daemon()
                        .name("raft-probe-" + index)
                        .start(() -> monitorPeer(index, member.getInfo()));
                Thread.ofPlatform()
                    .daemon()
                    .name("raft-confirm-" + index)
                    .start(() -> confirmRounds(index, member.getInfo(), monitor));
              }
            });
  }

  void unparkMonitors() {
    monitorThreads.forEach(LockSupport::unpark);
  }

  /** Ends this member's lease before any follower can learn of the resignation. */
  private void resignLeadership(long term, int successorIndex) {
    guard.recordResignation(new Resignation(term, successorIndex));
    loop.execute(owner::handleRoleChange);
    unparkMonitors();
  }

  private void resignAsSlow(long term) {
    candidacy.startBackoff();
    resignLeadership(term, -1);
  }

  /** Runs on the submitter, and so holds back later appends. */
  boolean tryTransfer(long term, int memberIndex, boolean isForced) {
    long deadlineMillis = loop.getMonotonicMillis() + TRANSFER_TIMEOUT_MILLIS;
    while (owner.isLeading(term) && loop.getMonotonicMillis() < deadlineMillis) {
      List<Integer> indexes = listSuccessors(memberIndex, isForced);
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

  /** A leader that asks for any member cannot continue, so even a slow successor is better. */
  private List<Integer> listSuccessors(int memberIndex, boolean isForced) {
    List<Integer> preferredIndexes =
        listFollowers(isForced ? MemberStatus::isRecovered : MemberStatus::canTakeOver);
    if (memberIndex != ConsensusGroup.ANY_MEMBER) {
      return preferredIndexes.contains(memberIndex) ? List.of(memberIndex) : List.of();
    }
    return preferredIndexes.isEmpty() ? listFollowers(MemberStatus::isRecovered) : preferredIndexes;
  }

  /** The order begins after this member, so that repeated transfers reach every member. */
  private List<Integer> listFollowers(Predicate<MemberStatus> condition) {
    return followerStatuses.entrySet().stream()
        .filter(entry -> condition.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .sorted(
            Comparator.comparing((Integer index) -> index < layout.selfIndex())
                .thenComparing(Comparator.naturalOrder()))
        .toList();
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
      while (!owner.isClosed() && owner.getMemberSet().hasMember(peerIndex)) {
        startMonitors();
        long term = info.getCurrentTerm();
        if (owner.isLeading(term)) {
          guard.admitLeader(term);
          resignIfDiskLags(term);
        }
        if (!guard.needsPeerStatus() && owner.isLeading(term)) {
          renewalDueMillis = Math.min(renewalDueMillis, loop.getMonotonicMillis());
          if (renewLease(peerIndex, term, renewalDueMillis)) {
            renewalDueMillis = loop.getMonotonicMillis() + RENEWAL_INTERVAL_MILLIS;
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
        owner.checkRecovery();
        long overdueMillis = guard.getSilenceMillis() - VoteGuard.VOTE_DELAY_MILLIS;
        LockSupport.parkNanos(
            TimeUnit.MILLISECONDS.toNanos(
                info.isLeader()
                    ? RENEWAL_INTERVAL_MILLIS
                    : overdueMillis > VoteGuard.VOTE_DELAY_MILLIS
                        ? FOLLOWER_POLL_MILLIS
                        : Math.clamp(-overdueMillis, ELECTION_POLL_MILLIS, FOLLOWER_POLL_MILLIS)));
      }
    } catch (IOException | RuntimeException failure) {
      // Ratis closes the log of a removed member before it reports the shutdown.
      if (info.isAlive()) {
        owner.handleFailure(failure);
      }
      return;
    }
    followerStatuses.remove(peerIndex);
    linkMonitor.removeFollower(peerIndex);
    monitorThreads.remove(Thread.currentThread());
    monitoredIndexes.remove(peerIndex);
    if (!owner.isClosed()) {
      // Without this peer, the grants so far can be a majority.
      owner.handleLeaseGrant();
    }
  }

  /**
   * Probes a selected peer as soon as a read waits. The renewals repeat a round whose probe fails.
   */
  private void confirmRounds(int peerIndex, DivisionInfo info, Thread monitor) {
    rounds.registerConfirmer(peerIndex);
    try {
      for (long probedRound = 0; monitor.isAlive(); ) {
        long round = rounds.getLatestRound();
        if (round > probedRound && rounds.isSelected(peerIndex)) {
          probedRound = round;
          long term = info.getCurrentTerm();
          if (owner.isLeading(term) && requestLease(peerIndex, term) == null) {
            Thread.sleep(RENEWAL_INTERVAL_MILLIS);
          }
        } else {
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(CONFIRMER_EXIT_CHECK_MILLIS));
        }
        resignIfRenewalsAreOverdue();
      }
    } catch (InterruptedException | RuntimeException failure) {
      if (info.isAlive()) {
        owner.handleFailure(failure);
      }
    } finally {
      rounds.unregisterConfirmer(peerIndex);
    }
  }

  /** Returns null if the peer does not answer. */
  private @Nullable MemberStatus requestLease(int peerIndex, long term) {
    long round = rounds.getLatestRound();
    try {
      MemberStatus status = transport.probePeer(peerIndex, term);
      if (status.isLeaseGranted()) {
        rounds.addGrant(peerIndex, term, round);
        owner.handleLeaseGrant();
      }
      if (status.isLeadershipRequested()) {
        owner.handleLeadershipRequest(term, peerIndex);
      }
      return status;
    } catch (IOException failure) {
      LOGGER.debug("cannot renew the lease with member {}", peerIndex, failure);
      if (failure instanceof ConnectException) {
        // The follower is down, so neither its silence nor its next response measures a delay.
        linkMonitor.removeFollower(peerIndex);
      }
      return null;
    }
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
      if (owner.isClosed()
          || leaderId == null
          || leaderId.equals(member.getId())
          || !members.getLoggedMembers().hasMember(layout.selfIndex())
          || own.lastEntry().term() != own.term()
          || !guard.admitCandidate(layout.selfIndex())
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
    MemberStatus status = requestLease(peerIndex, term);
    if (status == null) {
      followerStatuses.remove(peerIndex);
      return false;
    }
    followerStatuses.put(peerIndex, status);
    if (!status.isLeaseGranted()) {
      return false;
    }
    if (linkMonitor.addRenewal(term, peerIndex, dueMillis, loop.getMonotonicMillis())) {
      resignForSlowLink(term);
    }
    return true;
  }

  /** Other requests can keep the followers from an election while the renewals are overdue. */
  void resignIfRenewalsAreOverdue() {
    RaftServer.Division member = division;
    long term = member == null ? 0 : member.getInfo().getCurrentTerm();
    if (owner.isLeading(term) && linkMonitor.checkDelays(term, loop.getMonotonicMillis())) {
      resignForSlowLink(term);
    }
  }

  private void resignForSlowLink(long term) {
    // With fewer than three members, the followers cannot do without the leader.
    if (members.getLoggedMembers().current().size() > 2) {
      LOGGER.warn(
          "Raft member {} resigns in term {}: its requests to all followers were recently delayed by {} ms in all",
          layout.selfIndex(),
          term,
          LeaderLinkMonitor.MAX_DELAY_MILLIS);
      resignAsSlow(term);
    }
  }
}
