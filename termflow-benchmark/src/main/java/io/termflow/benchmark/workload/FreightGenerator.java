package io.termflow.benchmark.workload;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The freight events, in either schema. A payload depends only on the seed, the rate, the step and
 * the start time.
 */
public final class FreightGenerator implements StepSource {
  private final SeededHash hash;
  private final FreightTraffic traffic;
  private final FreightRows rows;

  /** Generates the reference workload at a constant rate. */
  public FreightGenerator(long seed, int eventsPerSecond, int seconds) {
    this(FreightWorkload.FREIGHT, seed, eventsPerSecond, seconds, 0);
  }

  /** During the first {@code rampSeconds}, the rate rises from a tenth. */
  public FreightGenerator(
      FreightWorkload workload, long seed, int eventsPerSecond, int seconds, double rampSeconds) {
    hash = new SeededHash(seed);
    traffic = new FreightTraffic(hash, eventsPerSecond);
    rows =
        switch (workload) {
          case FREIGHT, EXAMPLES -> new IntegerKeyRows(hash, traffic);
          case UNTUNED, OPERATIONS, IDIOMS, HOLDOUT -> new TextKeyRows(hash, traffic);
        };
    rows.getReferenceTables()
        .forEach(table -> traffic.scheduleReferenceCopy(table.name(), table.rowCount()));
    traffic.scheduleRounds(rows.getEventTables(), rows.getUpdatedTables(), seconds, rampSeconds);
  }

  @Override
  public List<Step> getSteps() {
    return traffic.getSteps();
  }

  @Override
  public boolean hasIndependentStatements() {
    return true;
  }

  @Override
  public void writePayload(Step step, Instant loadStart, CsvBuffer output) {
    output.clear();
    var random = new SplittableRandom(hash.getBits(step.index(), 0));
    if (!step.isCopy()) {
      output.appendRaw(rows.createUpdate(step.table(), random).getBytes(StandardCharsets.UTF_8));
      return;
    }
    double elapsedSeconds = step.scheduledNanos() / 1e9;
    long firstId = traffic.getFirstEventId(step);
    long nowMicros = FreightTraffic.getScheduledMicros(step, loadStart);
    int eventTableIndex = rows.getEventTables().indexOf(step.table());
    long[] trackers =
        traffic.drawTrackers(eventTableIndex == 0 ? step.rowCount() : 0, elapsedSeconds, random);
    for (int row = 0; row < step.rowCount(); row++) {
      switch (eventTableIndex) {
        case 0 -> rows.writePosition(firstId + row, trackers[row], elapsedSeconds, random, output);
        case 1 -> rows.writeShipmentEvent(firstId + row, nowMicros, output);
        case 2 -> rows.writeCustomsEvent(firstId + row, random, output);
        default -> rows.writeReferenceRow(step.table(), row, output);
      }
      if (!step.isBeforeLoad()) {
        output.appendTimestamp(FreightTraffic.drawEventMicros(nowMicros, random));
      }
      output.endRow();
    }
  }
}
