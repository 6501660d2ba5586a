package io.termflow.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.consensus.TestGroup.Replica;
import io.termflow.core.TermflowException;
import io.termflow.protocol.runtime.ConsensusGroup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RatisConsensusTest {
  @TempDir Path directory;

  @Test
  void singleMemberPurgesItsLogAndRestartsFromSnapshot() throws Exception {
    try (TestGroup group = new TestGroup(directory, 1)) {
      group.startAll();
      group.appendValues(300, 16 << 10);
      group.appendValues(1, ConsensusGroup.MAX_ENTRY_BYTES);
      group.stopAll();
      try (Stream<Path> files = Files.walk(directory)) {
        assertTrue(files.noneMatch(file -> file.getFileName().toString().startsWith("log_0-")));
      }
      group.startAll();
      group.appendValues(1, 4);
      group.waitUntilConverged();
      assertTrue(group.getReplica(0).hasRestoredSnapshot);
    }
  }

  @Test
  void fiveMembersSurviveTwoLeadersAndRestartTogether() throws Exception {
    try (TestGroup group = new TestGroup(directory, 5)) {
      group.startAll();
      group.appendValues(10, 4);
      group.waitUntilConverged();
      group.stopMember(group.appendValues(10, 4).index);
      group.stopMember(group.appendValues(10, 4).index);
      group.appendValues(10, 4);
      group.stopAll();
      group.startAll();
      group.appendValues(1, 4);
      group.waitUntilConverged();
    }
  }

  @Test
  void isolatedLeaderNeitherCommitsNorConfirms() throws Exception {
    try (TestGroup group = startGroupOfThree()) {
      Replica deposed = group.appendValues(1, 4);
      long term = deposed.leaderTerm;
      // The frozen loop learns nothing, so the calls below reach a member whose state is still that
      // of a leader.
      CompletableFuture<Boolean> resumption = new CompletableFuture<>();
      deposed.loop.execute(resumption::join);
      CompletableFuture<?> append = deposed.appendValue(term, -1, 4);
      CompletableFuture<?> confirmation = deposed.confirmLeadership(term);
      group.setIsolated(deposed.index, true);
      TestGroup.waitUntil(() -> group.findLeader() != deposed);
      group.appendValues(5, 4);
      resumption.complete(true);

      assertThrows(ExecutionException.class, append::get);
      assertThrows(ExecutionException.class, confirmation::get);
      group.setIsolated(deposed.index, false);
      group.waitUntilConverged();
      assertFalse(deposed.values.contains(-1));
    }
  }

  /** The leader's clock may have missed a pause, so no earlier grant may confirm a read. */
  @Test
  void leaderConfirmsNothingRightAfterItsIsolation() throws Exception {
    try (TestGroup group = startGroupOfThree()) {
      Replica leader = group.appendValues(1, 4);
      long term = leader.leaderTerm;
      leader.confirmLeadership(term).handle((_, _) -> true).get();
      group.setIsolated(leader.index, true);
      assertThrows(ExecutionException.class, leader.confirmLeadership(term)::get);
    }
  }

  @Test
  void leadershipMovesToTheChosenMemberAndEndsTheOldLease() throws Exception {
    try (TestGroup group = startGroupOfThree()) {
      // On a saturated machine an election timeout can precede the successor's candidacy.
      for (int transferCount = 0, attemptCount = 0; transferCount < 4; attemptCount++) {
        assertTrue(
            attemptCount < 20,
            "only " + transferCount + " of 20 transfers reached their successor");
        Replica previous = group.appendValues(5, 4);
        long term = previous.leaderTerm;
        // Without a successor, the follower with the lower index would be elected.
        int successorIndex = previous.index == 2 ? 1 : 2;
        TestGroup.waitUntil(
            () ->
                previous.leaderTerm != term
                    || previous.transferLeadership(term, successorIndex).join());
        assertThrows(ExecutionException.class, previous.confirmLeadership(term)::get);
        Replica next = group.appendValues(5, 4);
        transferCount += next.index == successorIndex && next.leaderTerm == term + 1 ? 1 : 0;
      }
      group.waitUntilConverged();

      Replica leader = group.appendValues(1, 4);
      group.stopMember((leader.index + 1) % 3);
      group.appendValues(1, 4);
      assertFalse(leader.transferLeadership(leader.leaderTerm, (leader.index + 1) % 3).get());
      assertEquals(leader, group.appendValues(1, 4));
    }
  }

  /** A stall of the machine can cause an election, so only a measured one voids a failure. */
  @Test
  void everyTransferReachesItsSuccessor() throws Exception {
    for (int attempt = 1; ; attempt++) {
      try (TestGroup group = new TestGroup(directory.resolve("attempt-" + attempt), 3)) {
        group.startAll();
        try (StallMeter meter = new StallMeter(directory.resolve("stalls"))) {
          try {
            checkTransfers(group);
            return;
          } catch (AssertionError failure) {
            if (meter.getMaxStallMillis() < VoteGuard.VOTE_DELAY_MILLIS / 3 || attempt == 5) {
              throw failure;
            }
          }
        }
      }
    }
  }

  @Test
  void otherMembersWaitForADelayedSuccessor() throws Exception {
    try (TestGroup group = new TestGroup(directory, 5)) {
      group.startAll();
      group.appendValues(1, 4);
      group.waitUntilConverged();
      Replica previous = group.appendValues(1, 4);
      int successorIndex = (previous.index + 1) % 5;
      // The successor answers the others, but its own requests do not arrive.
      group.setRequestsBlocked(successorIndex, true);
      TestGroup.waitUntil(
          () -> previous.transferLeadership(previous.leaderTerm, successorIndex).join());
      Thread.sleep(VoteGuard.ELECTION_WINDOW_MILLIS);
      group.setRequestsBlocked(successorIndex, false);
      assertEquals(successorIndex, group.appendValues(1, 4).index);
    }
  }

  @Test
  void forcedTransferAcceptsAMemberThatResignedAsSlow() throws Exception {
    try (TestGroup group = startGroupOfThree()) {
      Replica slow = group.appendValues(1, 4);
      // Each delay is below the election timeout, and their sum causes the resignation.
      for (int delayCount = 0; slow.leaderTerm != 0; delayCount++) {
        assertTrue(delayCount < 400, "the leader has not resigned");
        group.setIsolated(slow.index, true);
        Thread.sleep(150);
        group.setIsolated(slow.index, false);
        Thread.sleep(60);
      }
      TestGroup.waitUntil(
          () ->
              group.findLeader() instanceof Replica leader
                  && leader
                      .forceLeadershipTransfer(leader == slow ? (slow.index + 1) % 3 : slow.index)
                      .join()
                  && leader != slow);
    }
  }

  private static void checkTransfers(TestGroup group) throws Exception {
    for (int offset : new int[] {1, 2, 2, 1}) {
      Replica previous = group.appendValues(5, 4);
      long term = previous.leaderTerm;
      int successorIndex = (previous.index + offset) % 3;
      TestGroup.waitUntil(
          () ->
              previous.leaderTerm != term
                  || previous.transferLeadership(term, successorIndex).join());
      assertThrows(ExecutionException.class, previous.confirmLeadership(term)::get);
      assertEquals(successorIndex, group.appendValues(5, 4).index);
    }
  }

  @Test
  void emptyMemberCatchesUpWhileTheGroupIsIdle() throws Exception {
    try (TestGroup group = startGroupOfThree()) {
      for (int valueCount : new int[] {5, 200}) {
        int follower = (group.appendValues(valueCount, 8 << 10).index + 1) % 3;
        group.waitUntilConverged();
        group.stopMember(follower);
        Files.move(group.getDirectory(follower), directory.resolve("lost-" + valueCount));
        Replica replacement = group.startMember(follower);
        group.waitUntilConverged();
        assertEquals(valueCount == 200, replacement.hasRestoredSnapshot);
      }
      group.stopMember(group.appendValues(1, 4).index);
      group.appendValues(1, 4);
      group.stopAll();
      group.startAll();
      group.waitUntilConverged();
    }
  }

  @Test
  void memberWithOlderCopyOfItsDiskDoesNotElectALaggingMember() throws Exception {
    try (TestGroup group = startGroupOfThree()) {
      group.stopAll();
      StorageMarkerTest.runShell(directory, "cp -a member-1 backup");
      // Members 0 and 1 resume alone, because their storage is intact.
      group.startMember(0);
      group.startMember(1);
      group.appendValues(10, 4);
      group.stopAll();
      Files.move(group.getDirectory(1), directory.resolve("lost"));
      Files.move(directory.resolve("backup"), group.getDirectory(1));

      // Only member 0 has the last values; a leader among the others would discard them.
      group.startMember(1);
      group.startMember(2);
      Thread.sleep(VoteGuard.RECOVERY_TIMEOUT_MILLIS + 2000);
      assertNull(group.findLeader());

      group.startMember(0);
      group.appendValues(1, 4);
      group.waitUntilConverged();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void memberRestoredWithoutItsLastEntryDoesNotVote(boolean isLeaderRestored) throws Exception {
    try (TestGroup group = startGroupOfThree()) {
      int leader = group.appendValues(1, 4).index;
      int follower = (leader + 1) % 3;
      int lagging = (leader + 2) % 3;
      int restored = isLeaderRestored ? leader : follower;
      group.stopMember(lagging);
      // Lets the periodic replacement of the marker finish, so that the copy has the latest one.
      Thread.sleep(1200);
      StorageMarkerTest.runShell(directory, "rsync -a member-%d/ copy".formatted(restored));
      group.appendValues(1, 4);
      group.stopAll();
      StorageMarkerTest.runShell(
          directory,
          "rsync -ac --inplace copy/ member-%d && chown -R $(id -u) .".formatted(restored));

      group.startMember(restored);
      group.startMember(lagging);
      Thread.sleep(VoteGuard.RECOVERY_TIMEOUT_MILLIS + 2000);
      assertNull(group.findLeader());

      // The two intact members resume alone, although their owner was changed too.
      group.stopMember(restored);
      group.startMember(isLeaderRestored ? follower : leader);
      group.appendValues(1, 4);
      group.startMember(restored);
      group.waitUntilConverged();
    }
  }

  @Test
  void refusesAnotherMemberCountForReplicatedStorage() throws Exception {
    try (TestGroup group = new TestGroup(directory, 3)) {
      group.startAll();
    }
    for (int memberCount : new int[] {1, 5}) {
      try (TestGroup group = new TestGroup(directory, memberCount)) {
        TermflowException error = assertThrows(TermflowException.class, () -> group.startMember(0));
        assertTrue(error.getMessage().contains("member 0 of 3"), error.getMessage());
      }
    }
  }

  @Test
  void withholdsEntriesFromAFollowerWithAFullBacklog() throws Exception {
    try (TestGroup group = startGroupOfThree()) {
      Replica follower = group.getReplica((group.appendValues(1, 4).index + 1) % 3);
      group.waitUntilConverged();
      int valueCount = follower.values.size();
      follower.isBacklogFull = true;
      group.appendValues(20, 4);
      assertEquals(valueCount, follower.values.size());
      follower.isBacklogFull = false;
      group.waitUntilConverged();
    }
  }

  private TestGroup startGroupOfThree() throws Exception {
    TestGroup group = new TestGroup(directory, 3);
    group.startAll();
    group.appendValues(5, 4);
    group.waitUntilConverged();
    return group;
  }
}
