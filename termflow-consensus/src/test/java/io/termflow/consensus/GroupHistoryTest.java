package io.termflow.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.consensus.TestGroup.Replica;
import io.termflow.core.codec.FeatureVersion;
import io.termflow.protocol.runtime.HistoryIdentity;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two groups at the same addresses, without a witness that knows which one is current. */
class GroupHistoryTest {
  @TempDir Path directory;

  @AfterEach
  void restoreFeatureVersion() {
    FeatureVersion.resetActive(FeatureVersion.getLatest());
  }

  private static long getHistoryId(Replica replica) {
    return HistoryIdentity.fromGroup(replica.group).getHistoryId();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void memberOfAnEarlierGroupTakesNoPart(int earlierFeatureVersion) throws Exception {
    Path earlierDirectory = Files.createDirectory(directory.resolve("earlier"));
    FeatureVersion.resetActive(earlierFeatureVersion);
    long earlierId;
    try (TestGroup earlier = new TestGroup(earlierDirectory, 3)) {
      earlier.startAll();
      earlierId = getHistoryId(earlier.appendValues(30, 4));
      earlier.waitUntilConverged();
    }
    assertEquals(earlierFeatureVersion == 1, earlierId == 0);

    FeatureVersion.resetActive(2);
    try (TestGroup group = new TestGroup(directory, 3)) {
      group.startAll();
      long id = getHistoryId(group.appendValues(3, 4));
      assertNotEquals(earlierId, id);
      group.waitUntilConverged();

      // An election with the longer, earlier log present.
      group.stopAll();
      Files.move(group.getDirectory(2), directory.resolve("current-2"));
      Files.move(earlierDirectory.resolve("member-2"), group.getDirectory(2));
      group.startAll();
      assertEquals(id, getHistoryId(group.appendValues(3, 4)));
      Replica foreign = group.getReplica(2);
      assertEquals(earlierId, getHistoryId(foreign));
      assertTrue(foreign.group.isRecovering());

      group.stopMember(2);
      Files.move(group.getDirectory(2), directory.resolve("earlier-2"));
      Replica emptied = group.startMember(2);
      group.waitUntilConverged();
      assertEquals(id, getHistoryId(emptied));
    }
  }
}
