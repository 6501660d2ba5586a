package io.termflow.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.EntryPosition;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VoteGuardTest {
  private static final LogPosition LATEST_ENTRY = new LogPosition(4, 90);
  private static final LogPosition OLDER_ENTRY = new LogPosition(3, 95);

  private long nowMillis;
  private boolean canStartEmpty;
  private boolean hasIndependentWitness = true;
  private boolean hasSurvivingWitness = true;
  private ReplicationRecord storedRecord = ReplicationRecord.NONE;
  private boolean isWitnessRequired = true;
  private EntryPosition witnessedPosition = EntryPosition.NONE;

  private VoteGuard createGuard(int memberCount, boolean isStorageIntact) {
    VoteGuard guard =
        new VoteGuard(
            0,
            () -> createMembers(memberCount),
            isStorageIntact,
            new ReplicationStore.State(storedRecord, LogPosition.EMPTY),
            () -> witnessedPosition,
            () -> hasIndependentWitness,
            _ -> hasSurvivingWitness,
            () -> canStartEmpty,
            isWitnessRequired,
            () -> nowMillis);
    nowMillis += VoteGuard.VOTE_DELAY_MILLIS;
    return guard;
  }

  private static void reportPeers(VoteGuard guard) {
    guard.addPeerStatus(
        1,
        new MemberStatus(
            3, OLDER_ENTRY, true, false, false, true, false, null, ReplicationStore.State.NONE));
    guard.addPeerStatus(
        2,
        new MemberStatus(
            5, LATEST_ENTRY, true, false, false, true, false, null, ReplicationStore.State.NONE));
  }

  @Test
  void recoveringMemberRespectsVotesThatItMayHaveLost() {
    VoteGuard guard = createGuard(3, true);
    assertFalse(guard.admitLeader(5));
    assertFalse(guard.admitVote(6, LATEST_ENTRY, false));
    reportPeers(guard);

    assertFalse(guard.admitLeader(4));
    assertTrue(guard.admitLeader(5));
    assertFalse(guard.admitVote(6, OLDER_ENTRY, false));
    assertFalse(guard.admitVote(5, LATEST_ENTRY, false));
    assertTrue(guard.admitVote(6, LATEST_ENTRY, false));
    assertFalse(guard.finishRecovery(LATEST_ENTRY));
    assertTrue(guard.finishRecovery(new LogPosition(5, 91)));
  }

  @Test
  void onlyIntactStorageStopsWaitingForPeers() {
    VoteGuard intact = createGuard(3, true);
    VoteGuard replaced = createGuard(3, false);
    nowMillis += VoteGuard.RECOVERY_TIMEOUT_MILLIS;
    assertTrue(intact.finishRecovery(LogPosition.EMPTY));
    assertFalse(replaced.finishRecovery(LogPosition.EMPTY));
  }

  @Test
  void intactStorageWaitsForTheWitnessesAndRespectsTheirEntry() {
    witnessedPosition = null;
    VoteGuard guard = createGuard(3, true);
    nowMillis += VoteGuard.RECOVERY_TIMEOUT_MILLIS;
    assertFalse(guard.finishRecovery(LogPosition.EMPTY));

    witnessedPosition = new EntryPosition(LATEST_ENTRY.term(), LATEST_ENTRY.index());
    assertTrue(guard.finishRecovery(LogPosition.EMPTY));
    assertFalse(guard.finishRecovery(OLDER_ENTRY));
    assertFalse(guard.admitLeader(OLDER_ENTRY.term()));
    assertFalse(guard.admitVote(6, OLDER_ENTRY, false));
    assertTrue(guard.admitVote(6, LATEST_ENTRY, false));
  }

  /**
   * Each row gives the holders in this member's record of version 10, and what one peer reports.
   */
  @ParameterizedTest
  @CsvSource({
    "0 1 2, 10, 0 1 2, 9, true", // A power loss of all members.
    "0 1 2, 11, 0 1 2, 10, true",
    "0 1 2, 12, 0 1 2, 11, false", // This disk has lost version 11.
    "0 1, 3, 0 1 2, 2, false", // The peer was down, and member 1 is missing.
    "0 2, 10, 0 2, 9, true", // The missing member was down.
    "0 1, 20, 1 2, 10, true", // The peer has caught up since.
    "0 1 2, 20, 0 1, 10, false"
  })
  void timeoutNeedsAnotherHolderThatKnowsNoLaterVersion(
      String ownHolders,
      long peerVersion,
      String peerHolders,
      long savedVersion,
      boolean isExpected) {
    hasIndependentWitness = false;
    storedRecord = createRecord(10, ownHolders, 9);
    VoteGuard guard = createGuard(3, true);
    nowMillis += VoteGuard.RECOVERY_TIMEOUT_MILLIS;
    assertFalse(guard.finishRecovery(LogPosition.EMPTY));
    assertFalse(guard.canAcceptLoss());

    reportRecord(guard, 2, createRecord(peerVersion, peerHolders, savedVersion));
    assertEquals(!isExpected, guard.canAcceptLoss());
    assertEquals(isExpected, guard.finishRecovery(LogPosition.EMPTY));
    guard.acceptLoss();
    assertEquals(!isExpected, guard.finishRecovery(LogPosition.EMPTY));
    assertFalse(guard.admitVote(6, OLDER_ENTRY, false), "the peer has committed a later entry");
    assertTrue(guard.admitVote(6, LATEST_ENTRY, false));
  }

  @Test
  void oneOfFiveNeedsAMajorityBesidesAHolder() {
    hasIndependentWitness = false;
    storedRecord = createRecord(10, "0 1 2", 9);
    VoteGuard guard = createGuard(5, true);
    nowMillis += VoteGuard.RECOVERY_TIMEOUT_MILLIS;
    reportRecord(guard, 1, storedRecord);
    assertFalse(guard.finishRecovery(LogPosition.EMPTY));
    reportRecord(guard, 4, createRecord(3, "0 1 2 3 4", 2));
    assertTrue(guard.finishRecovery(LogPosition.EMPTY));
  }

  @ParameterizedTest
  @ValueSource(strings = {"witness", "holder", "member", "operator"})
  void restartedHolderDoesNotConfirmTheStorageAlone(String evidence) {
    hasIndependentWitness = false;
    hasSurvivingWitness = false;
    storedRecord = createRecord(10, "0 1 2", 9);
    VoteGuard guard = createGuard(3, true);
    nowMillis += VoteGuard.RECOVERY_TIMEOUT_MILLIS;
    reportRecord(guard, 2, storedRecord);
    assertFalse(guard.finishRecovery(LogPosition.EMPTY));
    assertFalse(guard.isStorageCurrent());
    assertTrue(guard.canAcceptLoss());

    var stored = new ReplicationStore.State(storedRecord, LATEST_ENTRY);
    switch (evidence) {
      case "witness" -> hasSurvivingWitness = true;
      case "holder" ->
          guard.addPeerStatus(
              2, new MemberStatus(4, LATEST_ENTRY, true, false, false, false, false, null, stored));
      case "member" -> reportRecord(guard, 1, storedRecord);
      default -> guard.acceptLoss();
    }
    assertTrue(guard.isStorageCurrent());
    assertTrue(guard.finishRecovery(LogPosition.EMPTY));
    assertEquals(evidence.equals("operator"), guard.canConfirmPeers());
  }

  private static ReplicationRecord createRecord(long version, String holders, long savedVersion) {
    return new ReplicationRecord(
        new LogPosition(4, version),
        Stream.of(holders.split(" ")).map(Integer::valueOf).toList(),
        Map.of(0, new LogPosition(4, savedVersion)),
        Map.of());
  }

  private static void reportRecord(VoteGuard guard, int peerIndex, ReplicationRecord replication) {
    var stored = new ReplicationStore.State(replication, LATEST_ENTRY);
    guard.addPeerStatus(
        peerIndex,
        new MemberStatus(4, LATEST_ENTRY, false, false, false, false, false, null, stored));
  }

  @Test
  void allPeersDoNotOverrideTheWitnesses() {
    witnessedPosition = null;
    VoteGuard guard = createGuard(3, false);
    reportPeers(guard);
    assertFalse(guard.admitVote(6, LATEST_ENTRY, false));
    witnessedPosition = new EntryPosition(4, 91);
    assertFalse(guard.admitVote(6, LATEST_ENTRY, false));
    assertTrue(guard.admitVote(6, new LogPosition(4, 91), false));
  }

  @Test
  void onlyAnEmptyGroupCanOverrideTheWitnesses() {
    witnessedPosition = new EntryPosition(9, 500);
    VoteGuard emptyGuard = createGuard(3, false);
    VoteGuard olderGuard = createGuard(3, false);
    reportEmptyPeer(emptyGuard, 1);
    reportEmptyPeer(emptyGuard, 2);
    reportPeers(olderGuard);
    assertFalse(emptyGuard.admitVote(1, LogPosition.EMPTY, false));
    canStartEmpty = true;
    assertTrue(emptyGuard.admitVote(1, LogPosition.EMPTY, false));
    assertFalse(olderGuard.admitVote(6, LATEST_ENTRY, false));
  }

  @Test
  void coordinatorFollowsItsLeaderDespiteAWitnessOfAnotherCluster() {
    isWitnessRequired = false;
    witnessedPosition = new EntryPosition(9, 500);
    VoteGuard guard = createGuard(3, false);
    reportPeers(guard);
    assertTrue(guard.admitLeader(5));
    LogPosition appliedEntry = new LogPosition(5, 91);
    assertTrue(guard.finishRecovery(appliedEntry));
    assertFalse(guard.finishRecovery(appliedEntry));
    assertTrue(guard.admitVote(6, appliedEntry, false));
  }

  @Test
  void logServerAcceptsALossBeforeItsRegistrationAndStillNeedsTheWitnessedEntry() {
    hasIndependentWitness = false;
    witnessedPosition = null;
    storedRecord = new ReplicationRecord(new LogPosition(4, 9), List.of(0, 1), Map.of(), Map.of());
    VoteGuard guard = createGuard(3, true);
    assertFalse(guard.canAcceptLoss(), "without a majority");
    guard.addPeerStatus(
        2,
        new MemberStatus(
            3, OLDER_ENTRY, false, false, false, true, false, null, ReplicationStore.State.NONE));
    nowMillis += VoteGuard.RECOVERY_TIMEOUT_MILLIS;
    assertFalse(guard.isStorageCurrent());
    assertTrue(guard.canAcceptLoss());
    assertTrue(guard.describeWait(LATEST_ENTRY).contains("[host1:1]"));

    guard.acceptLoss();
    assertTrue(guard.isStorageCurrent());
    assertFalse(guard.finishRecovery(LogPosition.EMPTY));
    assertFalse(guard.admitVote(6, LATEST_ENTRY, false));

    witnessedPosition = new EntryPosition(LATEST_ENTRY.term(), LATEST_ENTRY.index());
    assertTrue(guard.finishRecovery(LogPosition.EMPTY));
    assertFalse(guard.admitVote(6, OLDER_ENTRY, false));
    assertTrue(guard.admitVote(6, LATEST_ENTRY, false));
  }

  @Test
  void emptiedPeerNoLongerBoundsTheCandidates() {
    VoteGuard guard = createGuard(3, false);
    reportPeers(guard);
    reportEmptyPeer(guard, 2);
    assertFalse(guard.admitVote(6, LogPosition.EMPTY, false));
    assertTrue(guard.admitVote(6, OLDER_ENTRY, false));
  }

  private static void reportEmptyPeer(VoteGuard guard, int peerIndex) {
    guard.addPeerStatus(
        peerIndex,
        new MemberStatus(
            0,
            LogPosition.EMPTY,
            false,
            false,
            false,
            false,
            false,
            null,
            ReplicationStore.State.NONE));
  }

  @Test
  void oneOfFourNeedsTwoRecoveredPeers() {
    VoteGuard guard = createGuard(4, false);
    guard.addPeerStatus(
        1,
        new MemberStatus(
            5, LATEST_ENTRY, true, false, false, true, false, null, ReplicationStore.State.NONE));
    assertTrue(guard.needsPeerStatus());
    reportPeers(guard);
    assertFalse(guard.needsPeerStatus());
  }

  @Test
  void oneOfFiveNeedsThreeRecoveredPeers() {
    VoteGuard guard = createGuard(5, false);
    reportPeers(guard);
    guard.addPeerStatus(
        3,
        new MemberStatus(
            0,
            LogPosition.EMPTY,
            false,
            false,
            false,
            true,
            false,
            null,
            ReplicationStore.State.NONE));
    assertTrue(guard.needsPeerStatus());
    guard.addPeerStatus(
        3,
        new MemberStatus(
            5, LATEST_ENTRY, true, false, false, true, false, null, ReplicationStore.State.NONE));
    assertFalse(guard.needsPeerStatus());
  }

  @Test
  void resignationEndsOnlyTheLeaseOfItsTerm() {
    VoteGuard guard = createGuard(3, true);
    reportPeers(guard);
    assertTrue(guard.grantLease(6, 6));
    guard.recordResignation(new Resignation(5, -1));
    assertFalse(guard.admitVote(7, LATEST_ENTRY, true));
    assertTrue(guard.getSilenceMillis() < VoteGuard.VOTE_DELAY_MILLIS);

    guard.recordResignation(new Resignation(6, -1));
    assertFalse(guard.grantLease(6, 6), "a delayed renewal");
    assertTrue(guard.getSilenceMillis() >= VoteGuard.VOTE_DELAY_MILLIS);
    assertTrue(guard.admitVote(7, LATEST_ENTRY, false));
  }

  @Test
  void delayedRenewalDoesNotPreventAnAnnouncedVote() {
    VoteGuard guard = createGuard(3, true);
    reportPeers(guard);
    guard.ignoreLeader(5);
    assertFalse(guard.grantLease(5, 5));
    assertTrue(guard.admitVote(6, LATEST_ENTRY, true));

    nowMillis += VoteGuard.ELECTION_WINDOW_MILLIS;
    assertTrue(guard.grantLease(5, 5), "no election took place");
  }

  @Test
  void memberThatHasVotedConfirmsNoFurtherRound() {
    VoteGuard guard = createGuard(3, true);
    reportPeers(guard);
    var rounds = new ConfirmationRounds();
    long round = rounds.startRound(createMembers(3));
    assertTrue(guard.grantLease(5, 5));
    rounds.addGrant(1, 5, round);
    assertTrue(rounds.isConfirmed(5, round, createMembers(3)));
    assertFalse(rounds.isConfirmed(6, round, createMembers(3)));
    assertFalse(rounds.isConfirmed(5, round, createMembers(5)));
    assertFalse(rounds.isConfirmed(5, rounds.startRound(createMembers(3)), createMembers(3)));

    while (!guard.admitVote(6, LATEST_ENTRY, false)) {
      nowMillis++;
    }
    assertFalse(guard.grantLease(5, 5));
  }

  private static MemberSet createMembers(int memberCount) {
    return MemberSet.createFounding(
        IntStream.range(0, memberCount).mapToObj(index -> new Address("host" + index, 1)).toList());
  }
}
