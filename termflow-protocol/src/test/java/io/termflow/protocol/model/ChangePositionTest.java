package io.termflow.protocol.model;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.model.KafkaPosition.ChangePosition;
import org.junit.jupiter.api.Test;

final class ChangePositionTest {
  private static ChangePosition createPosition(
      long fileNumber, long offset, long timeMillis, long readMillis, long gtidSequence) {
    return new ChangePosition(
        (fileNumber << ChangePosition.BINLOG_OFFSET_BITS) + offset,
        timeMillis,
        readMillis,
        1,
        1,
        gtidSequence);
  }

  @Test
  void offsetsOfOneFileOverrideUnorderedGtids() {
    ChangePosition truncate = createPosition(7, 100, 1000, 1100, 500);
    ChangePosition change = createPosition(7, 200, 1000, 1200, 20);
    assertTrue(change.isAfter(truncate));
    assertFalse(change.isOrderUncertain(truncate));
  }

  @Test
  void waitingTruncateFromReplicaIsUncertain() {
    ChangePosition change = createPosition(7, 100, 2000, 2200, 499);
    ChangePosition truncate = createPosition(2, 100, 1000, 20_000, 500);
    assertTrue(change.isOrderUncertain(truncate));
    // Expected failure: WRONG-67.
    assertThrows(AssertionError.class, () -> assertFalse(change.isAfter(truncate)));
  }

  @Test
  void laterEventAtALowerLsnHasAnUncertainOrder() {
    var postgresTruncate = new ChangePosition(5000, 100_000, 100_000, 0);
    assertTrue(new ChangePosition(4000, 130_000, 130_000, 0).isOrderUncertain(postgresTruncate));
    assertFalse(new ChangePosition(4000, 100_500, 100_500, 0).isOrderUncertain(postgresTruncate));
    assertFalse(new ChangePosition(6000, 130_000, 130_000, 0).isOrderUncertain(postgresTruncate));
  }
}
