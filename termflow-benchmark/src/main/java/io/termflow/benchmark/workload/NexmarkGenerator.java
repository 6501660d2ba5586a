package io.termflow.benchmark.workload;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The auction site of the Nexmark benchmark: of every 50 events, 1 is a person, 3 are auctions and
 * 46 are bids. Event times are unique, and increase at the given rate.
 */
public final class NexmarkGenerator implements StepSource {
  private static final int GROUP_SIZE = 50;
  private static final int AUCTIONS_PER_GROUP = 3;
  private static final int BIDS_PER_GROUP = 46;
  private static final int GROUPS_PER_ROUND = 100;
  private static final int LABEL_COUNT = 10_000;
  private static final int OPEN_AUCTION_COUNT = 100;
  private static final int ACTIVE_PERSON_COUNT = 1000;
  private static final String[] STATES = {"AZ", "CA", "ID", "OR", "WA", "WY"};
  private static final String[] MAIN_CHANNELS = {"Web", "Mobile", "Partner", "Email"};

  private final long seed;
  private final int eventsPerSecond;
  private final List<Step> steps = new ArrayList<>();

  /** {@code eventsPerSecond} is at most 1 million, so that times are unique. */
  public NexmarkGenerator(long seed, int eventsPerSecond, int seconds) {
    this.seed = seed;
    this.eventsPerSecond = eventsPerSecond;
    steps.add(new Step(0, "labels", true, LABEL_COUNT, Step.BEFORE_LOAD));
    for (long event = 0;
        event < (long) eventsPerSecond * seconds;
        event += GROUP_SIZE * GROUPS_PER_ROUND) {
      long scheduledNanos = getMicros(event) * 1000;
      steps.add(new Step(steps.size(), "persons", true, GROUPS_PER_ROUND, scheduledNanos));
      steps.add(
          new Step(
              steps.size(),
              "auctions",
              true,
              GROUPS_PER_ROUND * AUCTIONS_PER_GROUP,
              scheduledNanos));
      steps.add(
          new Step(steps.size(), "bids", true, GROUPS_PER_ROUND * BIDS_PER_GROUP, scheduledNanos));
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
    long firstGroup = (step.index() - 1L) / 3 * GROUPS_PER_ROUND;
    long startMicros = loadStart.toEpochMilli() * 1000;
    for (int row = 0; row < step.rowCount(); row++) {
      switch (step.table()) {
        case "persons" -> writePerson(firstGroup + row, startMicros, random, output);
        case "auctions" ->
            writeAuction(firstGroup * AUCTIONS_PER_GROUP + row, startMicros, random, output);
        case "bids" -> writeBid(firstGroup * BIDS_PER_GROUP + row, startMicros, random, output);
        default -> {
          output.appendLong(row);
          output.appendText("label-" + row);
        }
      }
      output.endRow();
    }
  }

  private void writePerson(
      long person, long startMicros, SplittableRandom random, CsvBuffer output) {
    output.appendLong(person);
    output.appendText("Person " + random.nextInt(10_000));
    output.appendText("City " + random.nextInt(10));
    output.appendText(STATES[random.nextInt(STATES.length)]);
    output.appendTimestamp(startMicros + getMicros(person * GROUP_SIZE));
  }

  private void writeAuction(
      long auction, long startMicros, SplittableRandom random, CsvBuffer output) {
    long group = auction / AUCTIONS_PER_GROUP;
    long event = group * GROUP_SIZE + 1 + auction % AUCTIONS_PER_GROUP;
    output.appendLong(auction);
    output.appendText("Item " + random.nextInt(10_000));
    output.appendLong(drawPrice(random));
    output.appendLong(drawRecentId(group, ACTIVE_PERSON_COUNT, 0.75, random));
    output.appendLong(10L + random.nextInt(5));
    output.appendTimestamp(
        startMicros
            + getMicros(
                event
                    + 1
                    + random.nextInt(2 * OPEN_AUCTION_COUNT * GROUP_SIZE / AUCTIONS_PER_GROUP)));
    output.appendTimestamp(startMicros + getMicros(event));
  }

  private void writeBid(long bid, long startMicros, SplittableRandom random, CsvBuffer output) {
    long group = bid / BIDS_PER_GROUP;
    int channel = random.nextInt(random.nextBoolean() ? MAIN_CHANNELS.length : 10_000);
    output.appendLong(
        drawRecentId((group + 1) * AUCTIONS_PER_GROUP - 1, OPEN_AUCTION_COUNT, 0.5, random));
    output.appendLong(drawRecentId(group, ACTIVE_PERSON_COUNT, 0.75, random));
    output.appendLong(drawPrice(random));
    output.appendText(
        channel < MAIN_CHANNELS.length ? MAIN_CHANNELS[channel] : "channel-" + channel);
    output.appendText("/shop/c" + channel % 100 + "/item?channel_id=" + channel);
    output.appendTimestamp(
        startMicros
            + getMicros(group * GROUP_SIZE + 1 + AUCTIONS_PER_GROUP + bid % BIDS_PER_GROUP));
  }

  /**
   * Returns the hot id, which is the latest multiple of 100, or one of the last {@code activeCount}
   * ids.
   */
  private static long drawRecentId(
      long latestId, int activeCount, double hotShare, SplittableRandom random) {
    return random.nextDouble() < hotShare
        ? latestId / 100 * 100
        : Math.max(0, latestId - random.nextInt(activeCount));
  }

  private static long drawPrice(SplittableRandom random) {
    return Math.round(100 * Math.pow(10, 6 * random.nextDouble()));
  }

  private long getMicros(long event) {
    return event * 1_000_000 / eventsPerSecond;
  }
}
