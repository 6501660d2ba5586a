package io.termflow.worker.task;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.LongSummaryStatistics;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class EpochRowLimitTest {
  private final EpochRowLimit limit = new EpochRowLimit();
  private long nowMillis;
  private long epoch;

  @Test
  void expensiveRowsShortenEpochs() {
    runEpochs(5, rowCount -> 10 + rowCount / 1000);
    runEpochs(2, rowCount -> rowCount);
    LongSummaryStatistics rowCounts = runEpochs(50, rowCount -> rowCount);
    assertTrue(rowCounts.getMax() <= 10_000 && rowCounts.getAverage() > 2000, rowCounts::toString);
  }

  @Test
  void fixedCostDoesNotShrinkEpochs() {
    for (long fixedMillis : new long[] {3000, 4900, 6000, 30_000}) {
      LongSummaryStatistics rowCounts = runEpochs(100, rowCount -> fixedMillis + rowCount);
      assertTrue(rowCounts.getAverage() > (double) fixedMillis, rowCounts::toString);
    }
  }

  @Test
  void limitRecoversAfterStall() {
    runEpochs(2, _ -> 600_000);
    runEpochs(3, rowCount -> 20 + rowCount / 1000);
    assertTrue(limit.beginEpoch(nowMillis) > 1_000_000);
  }

  @Test
  void singleStallCausesNoProbe() {
    limit.finishEpoch(++epoch, limit.beginEpoch(nowMillis), 1000);
    nowMillis += 20_000;
    limit.handleCommit(epoch, nowMillis);
    limit.raiseLimit(100_000);
    assertTrue(limit.beginEpoch(nowMillis) >= 100_000);
  }

  /** A stall that counts as busy time looks like expensive rows, which limit the growth. */
  @Test
  void singleStallWithinAnEpochCausesNoProbe() {
    long rowCount = runEpochs(1, _ -> 20_000).getMax();
    limit.raiseLimit(100_000);
    assertEquals(2 * rowCount, limit.beginEpoch(nowMillis));
  }

  @Test
  void expensiveRowsLowerTheLimitBeforeTheirCommit() {
    runEpochs(5, rowCount -> 10 + rowCount / 1000);
    limit.beginEpoch(nowMillis);
    limit.finishEpoch(++epoch, 500, 500_000);
    limit.raiseLimit(500_000);
    assertEquals(5000, limit.beginEpoch(nowMillis + 500));
  }

  /** Returns the row counts of epochs over an endless backlog. */
  private LongSummaryStatistics runEpochs(int epochCount, LongUnaryOperator computeMillis) {
    LongSummaryStatistics rowCounts = new LongSummaryStatistics();
    for (int index = 0; index < epochCount; index++) {
      long rowCount = limit.beginEpoch(nowMillis);
      rowCounts.accept(rowCount);
      long busyMillis = computeMillis.applyAsLong(rowCount);
      nowMillis += busyMillis;
      limit.finishEpoch(++epoch, rowCount, 1000 * busyMillis);
      limit.handleCommit(epoch, nowMillis);
    }
    return rowCounts;
  }
}
