package io.termflow.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class CandidateSelectorTest {
  private static MemberStatus createStatus(long lastIndex, boolean isLeaderSilent) {
    return new MemberStatus(
        4,
        new LogPosition(4, lastIndex),
        true,
        false,
        isLeaderSilent,
        true,
        false,
        null,
        ReplicationStore.State.NONE);
  }

  private static boolean isSelected(
      int selfIndex, MemberStatus own, int peerIndex, MemberStatus peer) {
    CandidateSelector selector = new CandidateSelector(selfIndex, () -> 2);
    selector.addPeerStatus(peerIndex, peer, 0);
    return selector.isSelected(own, -1, 0);
  }

  @Test
  void exactlyOneOfTwoFollowersIsSelected() {
    for (long secondIndex = 9; secondIndex <= 11; secondIndex++) {
      MemberStatus first = createStatus(10, true);
      MemberStatus second = createStatus(secondIndex, true);
      assertEquals(secondIndex <= 10, isSelected(1, first, 2, second));
      assertEquals(secondIndex > 10, isSelected(2, second, 1, first));
    }
  }

  @Test
  void successorWinsAmongEqualLogsOnly() {
    CandidateSelector successor = new CandidateSelector(2, () -> 2);
    assertTrue(successor.isSelected(createStatus(10, true), 2, 0), "the other follower is down");
    successor.addPeerStatus(1, createStatus(10, true), 0);
    assertTrue(successor.isSelected(createStatus(10, true), 2, 0));
    assertFalse(successor.isSelected(createStatus(9, true), 2, 0));

    CandidateSelector other = new CandidateSelector(1, () -> 2);
    other.addPeerStatus(2, createStatus(10, true), 0);
    assertFalse(other.isSelected(createStatus(10, true), 2, 0));
  }

  @Test
  void followerThatAloneLostContactIsNotSelected() {
    assertFalse(isSelected(0, createStatus(10, true), 1, createStatus(10, false)));
    assertFalse(isSelected(0, createStatus(10, false), 1, createStatus(10, true)));
  }

  @Test
  void selectionNeedsRecentStatusesOfAMajority() {
    CandidateSelector selector = new CandidateSelector(0, () -> 3);
    selector.addPeerStatus(1, createStatus(10, true), 0);
    assertFalse(selector.isSelected(createStatus(10, true), -1, 0));
    selector.addPeerStatus(2, createStatus(10, true), 0);
    assertTrue(selector.isSelected(createStatus(10, true), -1, 0));
    assertFalse(selector.isSelected(createStatus(10, true), -1, 1000));
  }
}
