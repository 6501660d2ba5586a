package io.termflow.benchmark.report;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.benchmark.history.Epoch;
import io.termflow.benchmark.history.History;
import io.termflow.benchmark.history.Read;
import io.termflow.benchmark.history.ViewHistory;
import io.termflow.benchmark.history.Write;
import io.termflow.benchmark.history.WriteIndex;
import io.termflow.benchmark.workload.Step;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class StalenessTest {
  private final History history = new History(List.of("v"));

  @Test
  void stalenessCountsFromTheOldestMissingWriteAndGrowsThroughFailedReads() {
    List<Step> steps =
        IntStream.range(0, 4)
            .mapToObj(index -> new Step(index, "t", true, 10, 100L * (index + 1)))
            .toList();
    // Step 2 overtakes step 1 in the log, and step 3 is never sent.
    history.addWrite(new Write(steps.get(0), 0, 10, 0));
    history.addWrite(new Write(steps.get(2), 0, 20, 0));
    history.addWrite(new Write(steps.get(1), 0, 30, 0));
    List<Read> reads =
        List.of(
            new Read(150, 155, createEpoch(1, 10), false),
            new Read(310, 320, createEpoch(2, 20), false),
            new Read(500, 510, null, false),
            new Read(600, 610, createEpoch(3, 30), false));
    List<Staleness> series = Staleness.computeSeries(reads, new WriteIndex(history, steps));
    assertEquals(List.of(5L, 120L, 310L, 210L), series.stream().map(Staleness::nanos).toList());
    assertEquals(410, series.getLast().beforeResponseNanos());
  }

  @Test
  void backwardEpochsAndPartialStatementsAreWrongAnswers() {
    ViewHistory view = history.getView("v");
    history.addWrite(new Write(new Step(0, "t", true, 10, 0), 0, 10, 0));
    view.addEpoch(createEpoch(5, 10), -1);
    // A read that was sent before the previous one returned may see an earlier epoch.
    view.addEpoch(createEpoch(4, 0), -1);
    new WriteIndex(history, List.of()).checkStatementBoundaries();
    assertEquals(List.of(), history.getWrongAnswers());

    view.addEpoch(createEpoch(4, 0), view.getHighestEpoch());
    view.addEpoch(createEpoch(5, 0), 5);
    view.addEpoch(createEpoch(6, 7), 5);
    new WriteIndex(history, List.of()).checkStatementBoundaries();
    assertEquals(4, history.getWrongAnswers().size(), history.getWrongAnswers()::toString);
  }

  private static Epoch createEpoch(long number, long endOffset) {
    return new Epoch(number, Instant.EPOCH, List.of(new Epoch.Position("t", 0, endOffset)));
  }
}
