package io.termflow.consensus;

import static org.junit.jupiter.api.Assertions.assertNull;

import io.termflow.consensus.TestGroup.Replica;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Groups without outside witnesses, and disks that show no sign of their rollback. */
class RollbackTest {
  /** Exceeds the interval around a member's failure in which an image is not detected. */
  private static final long IMAGE_DISTANCE_MILLIS = 3000;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void groupWaitsForTheOnlyMemberWithTheLastEntries(
      boolean isImageBeforeFailure, boolean isLeaderRestored) throws Exception {
    try (TestGroup group = startGroup()) {
      int leader = group.appendValues(1, 4).index;
      int lagging = (leader + 2) % 3;
      int restored = isLeaderRestored ? leader : (leader + 1) % 3;
      if (isImageBeforeFailure) {
        copyRaftFiles("member-" + restored, "image");
        Thread.sleep(IMAGE_DISTANCE_MILLIS);
        group.stopMember(lagging);
      } else {
        group.stopMember(lagging);
        Thread.sleep(IMAGE_DISTANCE_MILLIS);
        copyRaftFiles("member-" + restored, "image");
      }
      group.appendValues(3, 4);
      group.stopAll();
      copyRaftFiles("image", "member-" + restored);

      group.startMember(restored);
      group.startMember(lagging);
      Thread.sleep(VoteGuard.RECOVERY_TIMEOUT_MILLIS + 2500);
      assertNull(group.findLeader());

      group.startMember(3 - restored - lagging);
      group.appendValues(1, 4);
      group.waitUntilConverged();
    }
  }

  @Test
  void majorityResumesAfterAFailureOfAllMembers() throws Exception {
    try (TestGroup group = startGroup()) {
      Thread.sleep(IMAGE_DISTANCE_MILLIS);
      Replica leader = group.appendValues(3, 4);
      // The leader stops first, and so cannot record that a follower is missing.
      group.stopMember(leader.index);
      group.stopAll();
      for (int restartCount = 0; restartCount < 2; restartCount++) {
        group.startMember((leader.index + 1) % 3);
        group.startMember((leader.index + 2) % 3);
        group.appendValues(1, 4);
        group.waitUntilConverged();
        Thread.sleep(IMAGE_DISTANCE_MILLIS);
        group.stopAll();
      }
    }
  }

  private TestGroup startGroup() throws Exception {
    TestGroup group = new TestGroup(directory, 3);
    group.hasIndependentWitness = false;
    group.startAll();
    group.appendValues(5, 4);
    group.waitUntilConverged();
    // An image has to overwrite the records, so they must exist by then.
    for (int index = 0; index < 3; index++) {
      Path recordFile = group.findLogDirectory(index).resolveSibling("replication");
      TestGroup.waitUntil(() -> Files.exists(recordFile));
    }
    return group;
  }

  /** Overwrites the files in place, which keeps the birth times that {@link StorageMarker} has. */
  private void copyRaftFiles(String source, String target) throws Exception {
    Files.createDirectories(directory.resolve(target));
    StorageMarkerTest.runShell(
        directory.resolve(source),
        "find raft -type f ! -name '*.tmp' -exec cp --parents {} ../" + target + " ';'");
  }
}
