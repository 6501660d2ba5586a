package io.termflow.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;

final class LeaderLinkMonitorTest {
  /** Returns the times of the resignations in 30 s of renewals with two followers. */
  private static List<Long> listResignations(IntBinaryOperator roundTripByPeerAndRound) {
    LeaderLinkMonitor monitor = new LeaderLinkMonitor(() -> 2);
    List<Long> resignations = new ArrayList<>();
    for (int round = 0; round < 300; round++) {
      for (int peer = 0; peer < 2; peer++) {
        long nowMillis = 100L * round;
        if (monitor.addRenewal(
            1, peer, nowMillis - roundTripByPeerAndRound.applyAsInt(peer, round), nowMillis)) {
          resignations.add(nowMillis);
        }
      }
    }
    return resignations;
  }

  @Test
  void leaderThatLosesPacketsResignsOnce() {
    assertEquals(List.of(900L), listResignations((_, round) -> round % 5 == 4 ? 205 : 1));
  }

  @Test
  void leaderResignsAgainForANewFault() {
    assertEquals(
        List.of(200L, 10_200L, 20_200L),
        listResignations((_, round) -> round % 100 == 1 || round % 100 == 2 ? 205 : 1));
  }

  @Test
  void resignedMemberStandsAgainWhileTheGroupHasNoLeader() {
    Candidacy candidacy = new Candidacy(() -> 0);
    candidacy.startBackoff();
    assertEquals(
        List.of(false, true),
        List.of(candidacy.canStandForElection(500), candidacy.canStandForElection(1000)));
  }

  @Test
  void leaderBehindAFullQueueResigns() {
    assertEquals(List.of(500L), listResignations((_, round) -> round > 0 ? 100 : 1));
  }

  @Test
  void slowFollowerDistantFollowersAndRarePausesCauseNoResignation() {
    assertEquals(List.of(), listResignations((peer, round) -> peer == 0 && round > 0 ? 400 : 1));
    assertEquals(List.of(), listResignations((_, _) -> 180));
    assertEquals(List.of(), listResignations((_, round) -> round % 20 == 19 ? 300 : 1));
  }
}
