package io.termflow.benchmark.workload;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Postings for measuring recovery against the size of the state. The first ones open 10 accounts
 * per event on average, until all exist. The others change random accounts, so the state stays
 * constant.
 */
public final class LedgerGenerator implements StepSource {
  private static final int ROUNDS_PER_SIZE = 1200;
  private static final int EVENTS_PER_ROUND = 2500;
  private static final int OPENINGS_PER_ROUND = 25;
  private static final int ACCOUNTS_PER_OPENING = 1000;
  private static final long ROUND_NANOS = 50_000_000;

  private final long seed;
  private final int accountCount;
  private final int activePercent;
  private final List<Step> steps = new ArrayList<>();

  public LedgerGenerator(long seed, int size, int accountCount, int activePercent) {
    this.activePercent = activePercent;
    this.seed = seed;
    this.accountCount = accountCount;
    for (int round = 0; round < ROUNDS_PER_SIZE * size; round++) {
      steps.add(new Step(round, "postings", true, EVENTS_PER_ROUND, round * ROUND_NANOS));
    }
  }

  @Override
  public List<Step> getSteps() {
    return steps;
  }

  @Override
  public void writePayload(Step step, Instant loadStart, CsvBuffer output) {
    output.clear();
    var random = new SplittableRandom(seed * 1_000_000_007L + step.index());
    for (int row = 0; row < step.rowCount(); row++) {
      long openCount =
          ((long) step.index() * OPENINGS_PER_ROUND + Math.min(row, OPENINGS_PER_ROUND))
              * ACCOUNTS_PER_OPENING;
      boolean isOpening = row < OPENINGS_PER_ROUND && openCount < accountCount;
      long endAccount = Math.min(openCount, accountCount);
      long firstAccount =
          isOpening
              ? openCount
              : random.nextLong(endAccount * (100 - activePercent) / 100, endAccount);
      output.appendLong(firstAccount);
      output.appendLong(
          isOpening ? Math.min(openCount + ACCOUNTS_PER_OPENING, accountCount) - 1 : firstAccount);
      output.appendLong(random.nextInt(1_000_000));
      output.endRow();
    }
  }
}
