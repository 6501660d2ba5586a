package io.termflow.coordinator.cut;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InputCandidatesTest {
  private static Candidate createCandidate(long viewId, long epoch, Cut cut) {
    CommittedEpoch committed =
        new CommittedEpoch(1, epoch, cut.timeMicros(), cut.listOffsets(), List.of(), List.of());
    return new Candidate(new PinnedEpoch(viewId, committed, 0), cut);
  }

  private static Cut createCut(long timeMicros, int partitionCount, long endOffset) {
    return Cut.create(
        timeMicros,
        timeMicros,
        IntStream.range(0, partitionCount)
            .mapToObj(partition -> new PartitionRange(1000, partition, 0, endOffset)));
  }

  private static Cut createRandomCut(Random random) {
    List<PartitionRange> ranges = new ArrayList<>();
    for (long tableId = 0; tableId < 2; tableId++) {
      for (int partition = 0; partition < 3; partition++) {
        if (random.nextInt(4) > 0) {
          ranges.add(new PartitionRange(tableId, partition, 0, random.nextInt(2)));
        }
      }
    }
    return Cut.create(random.nextInt(8) / 7, 0, ranges.stream());
  }

  @Test
  void cutExceedsTheLowerBoundExactlyIfItExceedsOneOfItsCuts() {
    Random random = new Random(1);
    for (int iteration = 0; iteration < 20_000; iteration++) {
      List<Cut> cuts =
          Stream.generate(() -> createRandomCut(random)).limit(1 + random.nextInt(3)).toList();
      Cut cut = createRandomCut(random);

      assertEquals(
          cuts.stream().anyMatch(cut::exceedsCut),
          cut.exceedsCut(Cut.createLowerBound(cuts)),
          () -> cut + " and " + cuts);
    }
  }

  @Test
  void searchFindsTheNewestMatchAfterTheOldestEpochs() {
    InputCandidates candidates = new InputCandidates(List.of(1L, 2L));
    Candidate first = createCandidate(1, 1, createCut(10, 2, 5));
    Candidate second = createCandidate(2, 1, createCut(10, 2, 5));
    Candidate laterOffsets = createCandidate(1, 2, createCut(10, 2, 6));
    Candidate laterTime = createCandidate(2, 2, createCut(20, 2, 6));
    Stream.of(first, second, laterOffsets, laterTime)
        .forEach(candidate -> candidates.addCandidate(candidate, _ -> false));

    assertEquals(List.of(first, second), candidates.findMatchingEpochs(_ -> true, List.of()));
    assertNull(candidates.findMatchingEpochs(_ -> true, List.of(first, second)));
    assertNull(candidates.findMatchingEpochs(candidate -> !candidate.equals(first), List.of()));
  }

  @Test
  void commitsOfManyInputsAreMatchedWithoutComparingAllPairs() {
    List<Long> inputIds = LongStream.range(0, 300).boxed().toList();
    InputCandidates candidates = new InputCandidates(inputIds);
    assertTimeoutPreemptively(
        Duration.ofSeconds(20),
        () -> {
          List<Candidate> chosenEpochs = List.of();
          for (long epoch = 1; epoch <= 4; epoch++) {
            Cut cut = createCut(epoch, 256, epoch);
            List<Candidate> epochs = new ArrayList<>();
            for (long inputId : inputIds) {
              assertNull(candidates.findMatchingEpochs(_ -> true, chosenEpochs));
              epochs.add(createCandidate(inputId, epoch, cut));
              candidates.addCandidate(epochs.getLast(), _ -> false);
            }
            chosenEpochs = candidates.findMatchingEpochs(_ -> true, chosenEpochs);
            assertEquals(epochs, chosenEpochs);
          }
        });
  }
}
