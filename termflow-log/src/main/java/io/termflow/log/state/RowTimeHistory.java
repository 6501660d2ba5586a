package io.termflow.log.state;

import io.termflow.protocol.model.RowTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Maintains the {@link RowTimes} of a partition in bounded space: one per second with writes, of
 * which older ones are merged. Offsets that none covers, as those of earlier releases, are unknown.
 */
final class RowTimeHistory {
  /** After a day of writes, each spans at most a second and a sixteenth of its age. */
  private static final int MAX_COUNT = 256;

  private static final long SECOND_MICROS = 1_000_000;

  /** A merge would extend the effect of a row that is dated in the future to its neighbors. */
  private static final double FUTURE_PENALTY = 1000;

  private RowTimeHistory() {}

  /** The result depends only on the arguments, so all replicas agree. */
  static List<RowTimes> appendTimes(List<RowTimes> history, RowTimes added) {
    List<RowTimes> result = new ArrayList<>(history);
    RowTimes last = history.isEmpty() ? null : history.getLast();
    if (last != null
        && last.endOffset() == added.startOffset()
        && (last.writeMicros() / SECOND_MICROS == added.writeMicros() / SECOND_MICROS
            || last.maxMicros().equals(added.maxMicros()))) {
      result.set(result.size() - 1, last.mergeWith(added));
      return result;
    }
    result.add(added);
    if (result.size() > MAX_COUNT) {
      mergeCheapestPair(result, added.writeMicros());
    }
    return result;
  }

  private static void mergeCheapestPair(List<RowTimes> history, long nowMicros) {
    int bestIndex = -1;
    double bestCost = Double.POSITIVE_INFINITY;
    for (int index = 0; index + 1 < history.size(); index++) {
      RowTimes first = history.get(index);
      RowTimes second = history.get(index + 1);
      double ageMicros = Math.max(SECOND_MICROS, nowMicros - second.writeMicros());
      // The start of the oldest range is unknown, so it counts as one of a typical length.
      double startMicros =
          index == 0 ? first.writeMicros() - ageMicros / 32 : history.get(index - 1).writeMicros();
      double cost =
          Math.abs(second.writeMicros() - startMicros)
              / ageMicros
              * (differsInFuture(first, second, nowMicros) ? FUTURE_PENALTY : 1);
      if (first.endOffset() == second.startOffset() && cost < bestCost) {
        bestIndex = index;
        bestCost = cost;
      }
    }
    if (bestIndex < 0) {
      history.removeFirst();
    } else {
      RowTimes second = history.remove(bestIndex + 1);
      history.set(bestIndex, history.get(bestIndex).mergeWith(second));
    }
  }

  private static boolean differsInFuture(RowTimes first, RowTimes second, long nowMicros) {
    return IntStream.range(0, Math.max(first.maxMicros().size(), second.maxMicros().size()))
        .anyMatch(
            index ->
                (first.getMaxMicros(index) > nowMicros)
                    != (second.getMaxMicros(index) > nowMicros));
  }
}
