package io.termflow.consensus;

import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.EntryPosition;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Restricts a member's part in Raft beyond what Ratis checks. Thread-safe.
 *
 * <p>Recovery: the disk may be empty or an older copy, so after every start the member may have
 * lost entries, its term and its vote. It first asks its peers for their terms and last entries,
 * whose maxima bound what it can have lost. It then follows only leaders of at least that term, and
 * votes only in later terms, for candidates (itself included) whose log reaches that entry. It has
 * recovered once it has applied that entry.
 *
 * <p>Witnesses: a missing peer may have the only other copy of an entry that this member has lost,
 * and no local check can exclude that. Nodes outside the group know the latest such entry. Once
 * they have answered, a member whose storage shows no sign of replacement stops waiting for its
 * peers after {@link #RECOVERY_TIMEOUT_MILLIS} without a leader. Until it has applied the witnessed
 * entry, it votes only for logs that reach it. A witness can belong to a previous cluster, so it
 * does not keep a member that has its peers' bounds from following their leader, nor always an
 * empty group from electing one.
 *
 * <p>Images: the witnesses can be rolled back together with this member's machine. Unless they are
 * independent of it, the timeout also needs the answers of a majority, among them another holder of
 * the latest {@link ReplicationRecord}, and no record of a version that this disk has lost. A
 * holder that has restarted too can have missed any number of entries after its last record, so it
 * counts only together with all other members, unless {@code isRestartHarmless}. An operator can
 * waive these conditions on the disk, but not the witnessed entry.
 *
 * <p>Leases: after granting a lease to a leader, the member refuses all votes for a while, or until
 * it learns of that leader's {@link Resignation}. That only prevents needless elections; reads use
 * {@link ConfirmationRounds}.
 *
 * <p>Transfers: for {@link #SUCCESSOR_TIMEOUT_MILLIS} after a resignation, only the successor that
 * it names can be elected.
 */
final class VoteGuard {
  /** Also the silence after which followers replace their leader. */
  static final long VOTE_DELAY_MILLIS = 300;

  /** Covers the time from the selection of a candidate to the vote. */
  static final long ELECTION_WINDOW_MILLIS = 150;

  static final long RECOVERY_TIMEOUT_MILLIS = 5000;
  static final long SUCCESSOR_TIMEOUT_MILLIS = 3 * VOTE_DELAY_MILLIS;

  private final int selfIndex;
  private final Supplier<MemberSet> latestMembers;
  private final boolean isStorageIntact;
  private final Supplier<@Nullable EntryPosition> witnessedPosition;
  private final ReplicationStore.State stored;
  private final BooleanSupplier hasIndependentWitness;
  private final Predicate<MemberStatus> isRestartHarmless;
  private final BooleanSupplier canStartEmpty;
  private final boolean isWitnessRequired;
  private final LongSupplier clock;
  private final Map<Integer, MemberStatus> peerStatuses = new HashMap<>();
  private final long initialVoteDelayEndMillis;
  private boolean hasBounds;
  private boolean isRecovered;
  private boolean hasWitnessedEntry;
  private boolean isLossAccepted;
  private long minTerm;
  private LogPosition minEntry = LogPosition.EMPTY;

  /** Replaces {@link #minEntry}, which may be uncommitted, after the timeout. */
  private LogPosition minCommittedEntry = LogPosition.EMPTY;

  private long lastLeaderContactMillis;
  private long voteDelayEndMillis;
  private long highestVoteTerm;
  private long refusedVoteTerm;
  private long highestLeaderTerm;
  private long leaseTerm;
  private long ignoredTerm;
  private long ignoringEndMillis;
  private long successorDeadlineMillis;
  private volatile Resignation resignation = Resignation.NONE;

  /**
   * With {@code isWitnessRequired}, the statuses of all peers do not replace the witnesses' answer.
   */
  VoteGuard(
      int selfIndex,
      Supplier<MemberSet> latestMembers,
      boolean isStorageIntact,
      ReplicationStore.State stored,
      Supplier<@Nullable EntryPosition> witnessedPosition,
      BooleanSupplier hasIndependentWitness,
      Predicate<MemberStatus> isRestartHarmless,
      BooleanSupplier canStartEmpty,
      boolean isWitnessRequired,
      LongSupplier clock) {
    this.stored = stored;
    this.hasIndependentWitness = hasIndependentWitness;
    this.isRestartHarmless = isRestartHarmless;
    this.canStartEmpty = canStartEmpty;
    this.witnessedPosition = witnessedPosition;
    this.isWitnessRequired = isWitnessRequired;
    this.selfIndex = selfIndex;
    this.latestMembers = latestMembers;
    this.isStorageIntact = isStorageIntact;
    this.clock = clock;
    lastLeaderContactMillis = clock.getAsLong();
    // The previous process may have granted a lease just before it stopped.
    initialVoteDelayEndMillis = lastLeaderContactMillis + VOTE_DELAY_MILLIS;
    voteDelayEndMillis = initialVoteDelayEndMillis;
  }

  /** Restarts the recovery timeout, which must not include the time to load the log. */
  synchronized void startRecovery() {
    isRecovered = latestMembers.get().getAddresses().keySet().equals(Set.of(selfIndex));
    lastLeaderContactMillis = clock.getAsLong();
  }

  synchronized boolean isRecovered() {
    return isRecovered;
  }

  /**
   * Returns whether this process has had a leader, or an operator has accepted a loss. A recovery
   * by the timeout is evidence only for this member's own disk.
   */
  synchronized boolean canConfirmPeers() {
    return isRecovered && (highestLeaderTerm > 0 || isLossAccepted);
  }

  /** Returns the time since a leader's last message, or 0 while the member cannot vote. */
  synchronized long getSilenceMillis() {
    return needsPeerStatus() ? 0 : clock.getAsLong() - lastLeaderContactMillis;
  }

  /** Returns whether the member still needs the statuses of its peers. */
  synchronized boolean needsPeerStatus() {
    return !isRecovered && !hasBounds;
  }

  /**
   * A peer whose directory was emptied lowers the required entry, as a restart of this member
   * would.
   */
  synchronized void addPeerStatus(int peerIndex, MemberStatus status) {
    if (isRecovered) {
      return;
    }
    peerStatuses.put(peerIndex, status);
    MemberSet members = latestMembers.get();
    if (coversQuorums(members.current().keySet()) && coversQuorums(members.previous().keySet())) {
      LogPosition latestEntry =
          peerStatuses.values().stream()
              .map(MemberStatus::lastEntry)
              .reduce(LogPosition.EMPTY, LogPosition::selectLater);
      if (!hasBounds) {
        hasBounds = true;
        minTerm = peerStatuses.values().stream().mapToLong(MemberStatus::term).max().orElseThrow();
        minEntry = latestEntry;
      } else if (minEntry.isAtLeast(latestEntry)) {
        minEntry = latestEntry;
      }
    }
  }

  /** Half of the members, without this one, intersect every quorum that included it. */
  private boolean coversQuorums(Set<Integer> indexes) {
    long recoveredCount =
        indexes.stream()
            .map(peerStatuses::get)
            .filter(status -> status != null && status.isRecovered())
            .count();
    return 2 * recoveredCount >= indexes.size()
        || indexes.stream()
            .allMatch(index -> index == selfIndex || peerStatuses.containsKey(index));
  }

  /** Returns true once, when the member has recovered. */
  synchronized boolean finishRecovery(LogPosition appliedEntry) {
    LogPosition witnessed = findWitnessedEntry();

    boolean hasCaughtUp =
        hasBounds
            && appliedEntry.isAtLeast(minEntry)
            && appliedEntry.term() >= Math.max(minTerm, 1);
    if (isRecovered) {
      hasWitnessedEntry |=
          witnessed == null
              || appliedEntry.isAtLeast(witnessed)
              || (hasCaughtUp && !isWitnessRequired && appliedEntry.term() == highestLeaderTerm);
      return false;
    }
    if (hasCaughtUp) {
      isRecovered = true;
    } else if (witnessed != null
        && clock.getAsLong() - lastLeaderContactMillis >= RECOVERY_TIMEOUT_MILLIS
        && (isLossAccepted || isStorageTrusted())) {
      isRecovered = true;
      minCommittedEntry =
          peerStatuses.values().stream()
              .map(status -> status.stored().committedEntry())
              .reduce(stored.committedEntry(), LogPosition::selectLater);
    }
    return isRecovered;
  }

  private boolean isStorageTrusted() {
    return (isStorageIntact && hasIndependentWitness.getAsBoolean()) || isConfirmedByPeers();
  }

  private boolean isConfirmedByPeers() {
    return isStorageIntact && hasHeardMajority() && hasHeardHolder() && !isOlderImage();
  }

  /** Returns false while a rollback of this member's machine is neither excluded nor accepted. */
  synchronized boolean isStorageCurrent() {
    return isRecovered || isLossAccepted || isConfirmedByPeers();
  }

  private boolean hasHeardMajority() {
    Set<Integer> indexes = latestMembers.get().current().keySet();
    return 2
            * indexes.stream()
                .filter(index -> index == selfIndex || peerStatuses.containsKey(index))
                .count()
        > indexes.size();
  }

  private ReplicationRecord mergeRecords() {
    return peerStatuses.values().stream()
        .map(status -> status.stored().replication())
        .reduce(stored.replication(), ReplicationRecord::mergeRecord);
  }

  private boolean hasHeardHolder() {
    ReplicationRecord latest = mergeRecords();
    return peerStatuses.entrySet().stream()
        .anyMatch(
            peer ->
                latest.isHolder(peer.getKey())
                    && (canConfirmAlone(peer.getValue()) || haveAllPeersAnswered()));
  }

  /** A holder whose directory was emptied has nothing to compare this one with. */
  private boolean canConfirmAlone(MemberStatus holder) {
    return !holder.lastEntry().equals(LogPosition.EMPTY)
        && (holder.canConfirmPeers() || isRestartHarmless.test(holder));
  }

  private boolean haveAllPeersAnswered() {
    return latestMembers.get().getAddresses().keySet().stream()
        .allMatch(index -> index == selfIndex || peerStatuses.containsKey(index));
  }

  private boolean isOlderImage() {
    return !stored.replication().version().isAtLeast(mergeRecords().getSavedVersion(selfIndex));
  }

  /**
   * Returns whether this member would vote if it could trust its own disk. A log server need not
   * have heard its witness, because the only coordinator waits for {@link #isStorageCurrent}.
   */
  synchronized boolean canAcceptLoss() {
    return needsPeerStatus()
        && !isLossAccepted
        && hasHeardMajority()
        && !isStorageTrusted()
        && (findWitnessedEntry() != null || (isWitnessRequired && isStorageIntact));
  }

  synchronized void acceptLoss() {
    isLossAccepted = true;
  }

  /** Returns null until the witnesses have answered, and no entry once this member has it. */
  private @Nullable LogPosition findWitnessedEntry() {
    EntryPosition position = hasWitnessedEntry ? EntryPosition.NONE : witnessedPosition.get();
    return position == null ? null : new LogPosition(position.term(), position.index());
  }

  private boolean reachesWitnessedEntry(LogPosition lastEntry) {
    if (hasBounds && minEntry.equals(LogPosition.EMPTY) && canStartEmpty.getAsBoolean()) {
      return true;
    }
    LogPosition witnessed = findWitnessedEntry();
    return witnessed == null ? isRecovered || !isWitnessRequired : lastEntry.isAtLeast(witnessed);
  }

  /** Returns whether the member has started, and has since been without a leader for long. */
  synchronized boolean isWaiting() {
    return !hasWitnessedEntry
        && clock.getAsLong() - lastLeaderContactMillis >= 2 * RECOVERY_TIMEOUT_MILLIS;
  }

  /** Returns why a member without a leader cannot elect one with its own log, or null. */
  synchronized @Nullable String describeWait(LogPosition lastEntry) {
    LogPosition witnessed = findWitnessedEntry();
    if (witnessed != null && !lastEntry.isAtLeast(witnessed)) {
      return "its log ends at index "
          + lastEntry.index()
          + ", but its group has committed index "
          + witnessed.index()
          + "; start a member with its current data directory"
          + (isWitnessRequired ? ", or drop the tables that the group stores" : "");
    } else if (isRecovered) {
      return null;
    } else if (witnessed == null && (isStorageIntact || hasBounds)) {
      return "no other node has confirmed that its data directory is current; start "
          + (isWitnessRequired ? "the coordinators" : "a log server, or the other members")
          + (isWitnessRequired && !hasBounds ? " and the members " + listMissingPeers() : "");
    } else if (isStorageIntact && !isOlderImage()) {
      return "only the members "
          + listMissingPeers()
          + " can confirm that its data directory is current; start them";
    }
    return "its data directory is empty or was restored; start the other members, with an empty directory if theirs is lost";
  }

  private Collection<Address> listMissingPeers() {
    Map<Integer, Address> missing = latestMembers.get().getAddresses();
    missing.keySet().removeIf(index -> index == selfIndex || peerStatuses.containsKey(index));
    return missing.values();
  }

  /**
   * Returns whether entries or a snapshot from the leader of {@code leaderTerm} may be accepted.
   */
  synchronized boolean admitLeader(long leaderTerm) {
    LogPosition witnessed = findWitnessedEntry();
    // Before its registration, a new directory could receive the entries of a previous cluster.
    boolean needsRegistration = isWitnessRequired && witnessed == null && !isStorageIntact;
    if (needsPeerStatus()
        || needsRegistration
        || leaderTerm < minTerm
        || (witnessed != null && leaderTerm < witnessed.term() && (isWitnessRequired || !hasBounds))
        || leaderTerm <= resignation.term()
        || (leaderTerm <= ignoredTerm && clock.getAsLong() < ignoringEndMillis)) {
      return false;
    }
    highestLeaderTerm = Math.max(highestLeaderTerm, leaderTerm);
    lastLeaderContactMillis = clock.getAsLong();
    return true;
  }

  /** Returns whether the member may vote for a candidate, which may be the member itself. */
  synchronized boolean admitVote(long term, LogPosition candidateLastEntry, boolean isPreVote) {
    if (needsPeerStatus()
        || clock.getAsLong() < voteDelayEndMillis
        || !reachesWitnessedEntry(candidateLastEntry)
        || !candidateLastEntry.isAtLeast(isRecovered ? minCommittedEntry : minEntry)) {
      return false;
    } else if (isPreVote) {
      return true;
    } else if (term <= Math.max(minTerm, refusedVoteTerm)) {
      return false;
    }
    highestVoteTerm = Math.max(highestVoteTerm, term);
    return true;
  }

  /**
   * Refuses further votes up to {@code term}, in which Ratis may not know of this member's vote.
   */
  synchronized void refuseVotes(long term) {
    refusedVoteTerm = Math.max(refusedVoteTerm, term);
  }

  /** {@code currentTerm} is this member's Raft term. */
  synchronized boolean grantLease(long leaderTerm, long currentTerm) {
    if (leaderTerm < Math.max(currentTerm, highestVoteTerm) || !admitLeader(leaderTerm)) {
      return false;
    }
    voteDelayEndMillis = clock.getAsLong() + VOTE_DELAY_MILLIS;
    leaseTerm = Math.max(leaseTerm, leaderTerm);
    return true;
  }

  /** Returns the member that the leader of {@code term} named when it resigned, or -1. */
  synchronized int getSuccessorIndex(long term) {
    return resignation.term() == term ? resignation.successorIndex() : -1;
  }

  /** Returns the only member that may be elected now, or -1 without a transfer in progress. */
  synchronized int getAwaitedSuccessorIndex() {
    return highestLeaderTerm <= resignation.term() && clock.getAsLong() < successorDeadlineMillis
        ? resignation.successorIndex()
        : -1;
  }

  boolean admitCandidate(int candidateIndex) {
    int successorIndex = getAwaitedSuccessorIndex();
    return successorIndex < 0 || successorIndex == candidateIndex;
  }

  /**
   * Refuses the silent leader of {@code term} during the election that follows. One delayed message
   * of it would otherwise make this member withhold its vote.
   */
  synchronized void ignoreLeader(long term) {
    ignoredTerm = term;
    ignoringEndMillis = clock.getAsLong() + ELECTION_WINDOW_MILLIS;
  }

  Resignation getResignation() {
    return resignation;
  }

  /**
   * Ends the lease and the election timeout of the resigned leader. Returns false if it was known.
   */
  synchronized boolean recordResignation(Resignation reported) {
    if (reported.term() <= resignation.term()) {
      return false;
    }
    resignation = reported;
    successorDeadlineMillis = clock.getAsLong() + SUCCESSOR_TIMEOUT_MILLIS;
    if (leaseTerm <= reported.term()) {
      voteDelayEndMillis = initialVoteDelayEndMillis;
    }
    if (highestLeaderTerm <= reported.term()) {
      lastLeaderContactMillis =
          Math.min(lastLeaderContactMillis, clock.getAsLong() - VOTE_DELAY_MILLIS);
    }
    return true;
  }
}
