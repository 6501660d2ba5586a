package io.termflow.consensus;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.consensus.TestGroup.Replica;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.server.raftlog.segmented.LogWorkers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFaultTest {
  @TempDir Path directory;

  @Test
  void leaderWithAHungDiskIsReplaced() throws Exception {
    LogWorkers workers = LogWorkers.observeWorkers();
    try (TestGroup group = new TestGroup(directory, 3)) {
      group.startAll();
      group.appendValues(5, 4);
      group.waitUntilConverged();
      Replica leader = group.appendValues(1, 4);
      CompletableFuture<Boolean> release = new CompletableFuture<>();
      try {
        workers.blockWorker(GroupLayout.toPeerId(leader.index), release);
        assertNotEquals(leader.index, group.appendValues(5, 4).index);
      } finally {
        release.complete(true);
      }
      group.waitUntilConverged();
    }
  }

  /** At a quota the file system still reports free space, so only the error shows the cause. */
  @Test
  void memberResumesAfterExceedingItsQuota() throws Exception {
    LogWorkers workers = LogWorkers.observeWorkers();
    try (TestGroup group = new TestGroup(directory, 1)) {
      group.startAll();
      Replica member = group.appendValues(5, 4);
      long term = member.leaderTerm;
      workers.failWorker(GroupLayout.toPeerId(0), new IOException("Disk quota exceeded"));
      group.appendValues(5, 4);
      group.waitUntilConverged();
      assertTrue(member.leaderTerm > term, "the Raft server was not restarted");
    }
  }

  @Test
  void leaderResignsOnlyIfItsFollowersAreAhead() {
    var clock = new AtomicLong();
    var monitor = new LeaderDiskMonitor(clock::get);
    for (int sample = 0; sample < 10; sample++) {
      assertFalse(monitor.addSample(1, 7, 7), "all disks are slow");
      clock.addAndGet(LeaderDiskMonitor.MAX_LAG_MILLIS);
    }
    assertFalse(monitor.addSample(1, 8, 7));
    clock.addAndGet(LeaderDiskMonitor.MAX_LAG_MILLIS);
    assertTrue(monitor.addSample(1, 8, 7));
  }

  @Test
  void slowMemberStandsForElectionSoonerThanItAcceptsATransfer() {
    var clock = new AtomicLong();
    var candidacy = new Candidacy(clock::get);
    assertTrue(
        candidacy.canStandForElection(VoteGuard.VOTE_DELAY_MILLIS) && candidacy.canTakeOver());
    candidacy.startBackoff();
    assertFalse(candidacy.canStandForElection(VoteGuard.VOTE_DELAY_MILLIS));
    clock.addAndGet(5000);
    assertTrue(candidacy.canStandForElection(VoteGuard.VOTE_DELAY_MILLIS));
    assertFalse(candidacy.canTakeOver());
  }

  /**
   * The values exceed a snapshot interval, so the restarted server loads a snapshot and replays
   * entries.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void leaderWithAFullDiskResumesWithoutRepeatingEntries(int memberCount) throws Exception {
    try (TestGroup group = new TestGroup(directory, memberCount)) {
      group.startAll();
      group.appendValues(50, 8 << 10);
      group.waitUntilConverged();
      for (int valueCount : new int[] {3, 200}) {
        Replica leader = group.appendValues(1, 4);
        leader.freeBytes.set(0);
        TestGroup.waitUntil(() -> leader.leaderTerm == 0);
        assertTrue(leader.group.isRecovering());
        if (memberCount > 1) {
          group.appendValues(valueCount, 8 << 10);
        }
        leader.freeBytes.set(Long.MAX_VALUE);
        group.appendValues(3, 4);
        group.waitUntilConverged();
        TestGroup.waitUntil(() -> !leader.group.isRecovering());
      }
    }
  }
}
