package io.termflow.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.consensus.TestGroup.Replica;
import io.termflow.protocol.model.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes the members of real Ratis groups, whose addresses stay the same across restarts. */
class MemberChangeTest {
  @TempDir Path directory;
  private final List<Address> addresses = new ArrayList<>();
  private TestGroup group;

  @BeforeEach
  void createGroup() throws IOException {
    group = new TestGroup(directory, 6);
    addresses.addAll(group.listFixedAddresses());
  }

  @AfterEach
  void closeGroup() throws IOException {
    group.close();
  }

  @Test
  void singleMemberGrowsAndIsRemoved() throws Exception {
    growSingleMember();
    group.stopMember(0);
    group.appendValues(5, 4);
    group.startMember(0, addresses.subList(0, 1));
    group.waitUntilConverged();
    for (int index : List.of(0, 1)) {
      setMembership(index, false);
      group.appendValues(5, 4);
      group.stopMember(index);
    }
    group.stopMember(2);
    group.startMember(2, List.of());
    assertEquals(List.of(addresses.get(2)), group.appendValues(5, 4).group.getMembers());
    group.waitUntilConverged();
  }

  @Test
  void formerSingleMemberLeadsAgainAfterLosingItsMajority() throws Exception {
    growSingleMember();
    group.stopMember(1);
    group.appendValues(5, 4);
    group.stopMember(2);
    TestGroup.waitUntil(() -> group.findLeader() == null);
    group.startMember(1, List.of());
    assertEquals(0, group.appendValues(5, 4).index);
    group.waitUntilConverged();
  }

  @Test
  void deadMemberAndLeaderAreReplaced() throws Exception {
    List<Address> founders = addresses.subList(0, 3);
    for (int index = 0; index < 3; index++) {
      group.startMember(index, founders);
    }
    int leader = group.appendValues(5, 4).index;
    group.waitUntilConverged();
    int dead = (leader + 1) % 3;
    int remaining = (leader + 2) % 3;
    group.stopMember(dead);
    addMember(3);
    setMembership(dead, false);
    addMember(4);
    setMembership(leader, false);
    group.stopMember(leader);

    // The last founder loses its disk, and its settings name only removed members.
    group.stopMember(remaining);
    Files.move(group.getDirectory(remaining), directory.resolve("lost"));
    group.appendValues(200, 8 << 10);
    Replica replacement = group.startMember(remaining, founders);
    group.waitUntilConverged();
    assertTrue(replacement.hasRestoredSnapshot);
    assertEquals(
        Set.of(addresses.get(remaining), addresses.get(3), addresses.get(4)),
        Set.copyOf(replacement.group.getMembers()));
    group.stopMember(3);
    group.appendValues(5, 4);
    group.waitUntilConverged();
  }

  @Test
  void additionOfAnUnreachableMemberFailsAndCanBeRepeated() throws Exception {
    group.startMember(0, addresses.subList(0, 1));
    group.appendValues(5, 4);
    assertFalse(trySetMembership(1, true));
    group.appendValues(5, 4);
    addMember(1);
  }

  @Test
  void conversionByRestartSurvivesInterruptions() throws Exception {
    List<Address> founders = addresses.subList(0, 3);
    Path seedFile = group.getDirectory(0).resolve("raft-seed");
    group.startMember(0, addresses.subList(0, 1));
    group.appendValues(100, 8 << 10);
    group.stopMember(0);
    for (int delayMillis : List.of(0, 20, 80)) {
      group.startMember(0, founders);
      Thread.sleep(delayMillis);
      group.stopMember(0);
    }
    group.startMember(0, founders);
    group.startMember(1, founders);
    TestGroup.waitUntil(() -> Files.exists(seedFile));
    group.stopMember(0);

    // The two empty members are a majority, but must not elect one of themselves.
    group.startMember(2, founders);
    Thread.sleep(VoteGuard.RECOVERY_TIMEOUT_MILLIS + 1500);
    assertNull(group.findLeader());

    group.startMember(0, founders);
    group.appendValues(1, 4);
    group.stopMember(1);
    Files.move(group.getDirectory(1), directory.resolve("lost"));
    group.startMember(1, founders);
    group.waitUntilConverged();
    group.stopMember(0);
    group.appendValues(5, 4);
    group.waitUntilConverged();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberVotesUntilItsRemovalIsCommitted(boolean isRestarted) throws Exception {
    List<Address> founders = addresses.subList(0, 3);
    for (int index = 0; index < 3; index++) {
      group.startMember(index, founders);
    }
    group.appendValues(5, 4);
    group.waitUntilConverged();
    int leader = group.appendValues(1, 4).index;
    int removed = (leader + 1) % 3;
    int remaining = (leader + 2) % 3;
    addMember(3);
    group.stopMember(3);
    group.stopMember(remaining);
    assertFalse(trySetMembership(removed, false));

    // The joint configuration is uncommitted, and needs three of the four previous members.
    if (isRestarted) {
      group.stopMember(removed);
      group.startMember(removed, founders);
    } else {
      // Longer than the election timeout, after which Ratis stops the member.
      Thread.sleep(1500);
    }
    group.startMember(remaining, founders);
    group.appendValues(5, 4);
  }

  @Test
  void memberThatMissedAChangeVotesForTheAddedMember() throws Exception {
    List<Address> founders = addresses.subList(0, 3);
    for (int index = 0; index < 3; index++) {
      group.startMember(index, founders);
    }
    group.appendValues(5, 4);
    group.waitUntilConverged();
    group.stopMember(2);
    addMember(3);
    setMembership(0, false);
    group.stopMember(0);
    group.appendValues(5, 4);
    group.stopMember(1);

    // Member 2 knows only the founders, and its log is too short for it to be elected.
    group.startMember(2, founders);
    group.appendValues(5, 4);
    group.waitUntilConverged();
  }

  @Test
  void addedMemberThatLostItsDiskCompletesTheMajority() throws Exception {
    List<Address> founders = addresses.subList(0, 3);
    for (int index = 0; index < 3; index++) {
      group.startMember(index, founders);
    }
    group.appendValues(5, 4);
    group.waitUntilConverged();
    group.stopMember(2);
    addMember(3);
    group.stopMember(3);
    TestGroup.waitUntil(() -> group.findLeader() == null);
    Files.move(group.getDirectory(3), directory.resolve("lost"));
    group.startMember(3, List.of());
    group.appendValues(5, 4);
    group.waitUntilConverged();
  }

  private void growSingleMember() throws Exception {
    group.startMember(0, addresses.subList(0, 1));
    group.appendValues(200, 8 << 10);
    addMember(1);
    addMember(2);
  }

  private void addMember(int index) throws Exception {
    group.startMember(index, List.of());
    setMembership(index, true);
    group.appendValues(5, 4);
    group.waitUntilConverged();
  }

  private void setMembership(int index, boolean isMember) throws InterruptedException {
    TestGroup.waitUntil(() -> trySetMembership(index, isMember));
  }

  private boolean trySetMembership(int index, boolean isMember) {
    Replica leader = group.findLeader();
    return leader != null
        && CompletableFuture.supplyAsync(
                () -> leader.group.setMembership(leader.leaderTerm, addresses.get(index), isMember),
                leader.loop)
            .thenCompose(change -> change.handle((_, failure) -> failure == null))
            .orTimeout(30, TimeUnit.SECONDS)
            .join();
  }
}
