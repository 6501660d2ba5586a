package io.termflow.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.consensus.TestGroup.Replica;
import io.termflow.protocol.model.Address;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FollowerRestartTest {
  private static final long OUTAGE_MILLIS = 2 * LeaderLinkMonitor.MAX_DELAY_MILLIS;

  @TempDir Path directory;

  /** The members have no relays, so that the port of a stopped one refuses connections. */
  @Test
  void leaderKeepsItsTermWhileItsFollowersStopInTurn() throws Exception {
    try (TestGroup group = new TestGroup(directory, 3)) {
      List<Address> addresses = group.listFixedAddresses();
      for (int index = 0; index < 3; index++) {
        group.startMember(index, addresses);
      }
      group.appendValues(1, 4);
      group.waitUntilConverged();
      int restartedIndex = (group.appendValues(1, 4).index + 1) % 3;
      group.stopMember(restartedIndex);
      Thread.sleep(OUTAGE_MILLIS);
      Replica restarted = group.startMember(restartedIndex, addresses);
      group.waitUntilConverged();
      TestGroup.waitUntil(() -> !restarted.group.isRecovering());

      Replica leader = group.appendValues(1, 4);
      long term = leader.leaderTerm;
      group.stopMember(
          leader.index == restartedIndex
              ? (restartedIndex + 1) % 3
              : 3 - leader.index - restartedIndex);
      Thread.sleep(OUTAGE_MILLIS);
      assertEquals(term, group.appendValues(1, 4).leaderTerm);
    }
  }
}
