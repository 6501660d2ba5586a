package io.termflow.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.protocol.model.Address;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ConfirmationRoundsTest {
  private static final long TERM = 5;

  private final ConfirmationRounds rounds = new ConfirmationRounds();

  @Test
  void onlyTheFastestPeersOfAMajorityAreSelected() {
    MemberSet members = createMembers(5);
    long round = rounds.startRound(members);
    assertEquals(List.of(1, 2, 3, 4), listSelectedPeers(members));

    List.of(4, 2, 1, 3).forEach(peerIndex -> rounds.addGrant(peerIndex, TERM, round));
    assertEquals(List.of(2, 4), listSelectedPeers(members));
  }

  @Test
  void renewalOfAnotherPeerReplacesASilentOne() {
    MemberSet members = createMembers(3);
    rounds.addGrant(1, TERM, rounds.startRound(members));
    assertEquals(List.of(1), listSelectedPeers(members));

    long round = rounds.startRound(members);
    rounds.addGrant(2, TERM, round);
    rounds.addGrant(1, TERM, round);
    assertEquals(List.of(2), listSelectedPeers(members));
  }

  @Test
  void removedPeerIsNotCounted() {
    MemberSet members = createMembers(4);
    long round = rounds.startRound(members);
    List.of(3, 2, 1).forEach(peerIndex -> rounds.addGrant(peerIndex, TERM, round));

    Map<Integer, Address> remaining = members.getAddresses();
    remaining.remove(3);
    MemberSet smaller = new MemberSet(1, remaining, Map.of());
    rounds.startRound(smaller);
    assertEquals(List.of(2), listSelectedPeers(smaller));
  }

  private List<Integer> listSelectedPeers(MemberSet members) {
    return members.current().keySet().stream()
        .filter(index -> index != 0 && rounds.isSelected(index))
        .toList();
  }

  private static MemberSet createMembers(int memberCount) {
    return MemberSet.createFounding(
        IntStream.range(0, memberCount).mapToObj(index -> new Address("host" + index, 1)).toList());
  }
}
