package io.termflow.protocol.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.protocol.model.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CoordinatorListTest {
  private static final List<Address> GROUP =
      List.of(new Address("a", 1), new Address("b", 1), new Address("c", 1));
  private static final List<Address> SINGLE = GROUP.subList(0, 1);

  @Test
  void termOfTheOnlyCoordinatorDecreasesToTheWitnessedTerm() {
    var list = new CoordinatorList(SINGLE);
    list.recordWitnessedTerm(3);
    list.addReport(9, SINGLE);
    list.addReport(2, SINGLE);
    assertEquals(9, list.getLeaderTerm());
    list.addReport(3, SINGLE);
    assertEquals(3, list.getLeaderTerm());
    list.addReport(3, GROUP);
    assertEquals(GROUP, list.getAddresses());
  }

  @Test
  void copyFromBeforeTheGrowthDoesNotHideTheGroup() {
    var list = new CoordinatorList(SINGLE);
    list.addReport(3, GROUP);
    list.recordWitnessedTerm(3);
    list.addReport(9, SINGLE);
    assertEquals(GROUP.subList(1, 3), list.listFormerAddresses());
    list.addReport(4, GROUP);
    assertEquals(4, list.getLeaderTerm());
    assertEquals(GROUP, list.getAddresses());
    assertEquals(List.of(), list.listFormerAddresses());
  }

  @Test
  void termOfAGroupNeverDecreases() {
    var list = new CoordinatorList(SINGLE);
    list.addReport(9, GROUP);
    list.addReport(8, GROUP);
    list.addReport(8, SINGLE);
    assertEquals(9, list.getLeaderTerm());
    assertEquals(GROUP, list.getAddresses());
  }

  @Test
  void removedCoordinatorDoesNotLowerTheTerm() {
    var list = new CoordinatorList(GROUP);
    list.addReport(9, SINGLE);
    list.addReport(8, GROUP.subList(1, 2));
    assertEquals(9, list.getLeaderTerm());
    assertEquals(SINGLE, list.getAddresses());
  }
}
