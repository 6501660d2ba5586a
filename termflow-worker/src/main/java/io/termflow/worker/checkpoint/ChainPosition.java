package io.termflow.worker.checkpoint;

import io.termflow.protocol.model.Checkpoint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A point in the committed chain of a task: before chunk {@code sequence} of {@code term}. */
public record ChainPosition(long term, long sequence) {
  /**
   * Returns the chunks from this position to the end of a later committed checkpoint of the same
   * task, or null if they cannot be named. They may begin before the checkpoint's first chunk,
   * because holders keep obsolete chunks for a while.
   */
  public @Nullable Checkpoint findRemainder(Checkpoint checkpoint) {
    List<Checkpoint.ChunkRange> ranges = checkpoint.ranges();
    for (int index = 0; index < ranges.size(); index++) {
      Checkpoint.ChunkRange range = ranges.get(index);
      if (range.term() == term && sequence <= range.endSequence()) {
        List<Checkpoint.ChunkRange> remainder =
            new ArrayList<>(ranges.subList(index + 1, ranges.size()));
        if (sequence < range.endSequence()) {
          remainder.addFirst(
              new Checkpoint.ChunkRange(term, sequence, range.endSequence(), range.holders()));
        }
        return new Checkpoint(remainder, checkpoint.stateBytes());
      }
    }
    return null;
  }
}
