package io.termflow.worker.checkpoint;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.termflow.protocol.model.Checkpoint;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChainPositionTest {
  private static final Checkpoint CHECKPOINT =
      createCheckpoint(createRange(2, 10, 20), createRange(2, 20, 30), createRange(5, 0, 4));

  @Test
  void continuesInsideAndBetweenRanges() {
    assertEquals(
        createCheckpoint(createRange(2, 25, 30), createRange(5, 0, 4)),
        new ChainPosition(2, 25).findRemainder(CHECKPOINT));
    assertEquals(
        createCheckpoint(createRange(5, 0, 4)), new ChainPosition(2, 30).findRemainder(CHECKPOINT));
    assertEquals(createCheckpoint(), new ChainPosition(5, 4).findRemainder(CHECKPOINT));
  }

  @Test
  void includesChunksThatLeftTheChainInTheSameTerm() {
    assertEquals(
        createRange(2, 3, 20),
        requireNonNull(new ChainPosition(2, 3).findRemainder(CHECKPOINT)).ranges().getFirst());
  }

  @Test
  void refusesPositionsOutsideTheChain() {
    assertNull(new ChainPosition(1, 7).findRemainder(CHECKPOINT));
    assertNull(new ChainPosition(2, 31).findRemainder(CHECKPOINT));
    assertNull(new ChainPosition(5, 5).findRemainder(CHECKPOINT));
  }

  private static Checkpoint createCheckpoint(Checkpoint.ChunkRange... ranges) {
    return new Checkpoint(List.of(ranges), 0);
  }

  private static Checkpoint.ChunkRange createRange(
      long term, long firstSequence, long endSequence) {
    return new Checkpoint.ChunkRange(term, firstSequence, endSequence, List.of("worker-0"));
  }
}
