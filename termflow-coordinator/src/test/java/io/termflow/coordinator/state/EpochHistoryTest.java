package io.termflow.coordinator.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.coordinator.state.RetainedEpochs.PastEpoch;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class EpochHistoryTest {
  private static final List<String> WORKER_IDS = List.of("worker-0", "worker-1", "worker-2");

  private static PastEpoch createEpoch(long epoch, long timeMicros) {
    List<Checkpoint> checkpoints =
        LongStream.range(0, WORKER_IDS.size())
            .mapToObj(
                task ->
                    new Checkpoint(
                        List.of(new Checkpoint.ChunkRange(1, epoch, epoch + task + 1, WORKER_IDS)),
                        4096 * task))
            .toList();
    return new PastEpoch(
        1, new CommittedEpoch(1, epoch, 0, List.of(), checkpoints, WORKER_IDS), timeMicros, false);
  }

  @Test
  void fullHistoryIsCompressed() {
    EpochHistory history = new EpochHistory();
    LongStream.rangeClosed(1, 12_000)
        .forEach(n -> history.appendEpoch(createEpoch(n, n * 9973), NeededEpochs.NONE, true));
    assertEquals(RetainedEpochs.MAX_HISTORY_COUNT, history.getEpochCount());
    assertEquals(createEpoch(2001, 0).epoch(), history.findFirstEpoch(0));
    long epochBytes = history.estimateCompressedBytes() / history.getEpochCount();
    assertTrue(epochBytes > 0 && epochBytes < 50, epochBytes + " bytes per epoch");
  }

  @Test
  void randomOperationsMatchUncompressedMap() {
    Random random = new Random(1);
    EpochHistory history = new EpochHistory();
    TreeMap<Long, PastEpoch> expected = new TreeMap<>();
    long timeMicros = 0;
    for (long epoch = 1; epoch < 6000; epoch += 1 + random.nextInt(2)) {
      timeMicros += random.nextInt(300) == 0 ? random.nextInt(150_000_000) : 300_000;
      long nowMicros = timeMicros;
      history.appendEpoch(createEpoch(epoch, nowMicros), NeededEpochs.NONE, true);
      expected.put(epoch, createEpoch(epoch, nowMicros));
      // The epochs that follow an unexpired, renewed one are kept for ten minutes.
      long retentionMicros = 120_000_000;
      for (PastEpoch past : List.copyOf(expected.values())) {
        if (nowMicros - past.supersededMicros() > retentionMicros) {
          expected.remove(past.epoch().epoch());
        } else if (past.isRenewed()) {
          retentionMicros = 600_000_000;
        } else {
          break;
        }
      }
      long first = epoch - random.nextInt(700);
      List<Long> numbers = LongStream.range(first, first + random.nextInt(150)).boxed().toList();
      if (random.nextInt(40) == 0) {
        history.updateEpochs(numbers, _ -> null);
        numbers.forEach(expected::remove);
      } else if (random.nextInt(40) == 0) {
        history.updateEpochs(numbers, past -> new PastEpoch(1, past.epoch(), nowMicros, true));
        for (long number : numbers) {
          expected.computeIfPresent(
              number, (_, past) -> new PastEpoch(1, past.epoch(), nowMicros, true));
        }
      }
      List<CommittedEpoch> epochs = expected.values().stream().map(PastEpoch::epoch).toList();
      assertEquals(epochs, history.streamEpochs().toList());
      assertEquals(epochs.size(), history.getEpochCount());
      assertEquals(ChunkLocations.mergeSpans(epochs, List.of()), history.listSpans(List.of()));
      Map.Entry<Long, PastEpoch> next = expected.ceilingEntry(first);
      assertEquals(next == null ? null : next.getValue().epoch(), history.findFirstEpoch(first));
    }
  }
}
