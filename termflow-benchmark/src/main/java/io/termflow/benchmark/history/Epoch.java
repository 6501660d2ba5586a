package io.termflow.benchmark.history;

import java.time.Instant;
import java.util.List;

/** A committed epoch, as {@code termflow.get_epoch} reports it. */
public record Epoch(long number, Instant time, List<Position> positions) {
  /**
   * The end of the prefix of one input partition. For an input that is a view, {@code endOffset} is
   * its epoch.
   */
  public record Position(String input, int partition, long endOffset) {}

  public long getEndOffset(String input, int partition) {
    for (Position position : positions) {
      if (position.partition() == partition && position.input().equals(input)) {
        return position.endOffset();
      }
    }
    return 0;
  }

  public List<String> getInputs() {
    return positions.stream().map(Position::input).distinct().toList();
  }
}
